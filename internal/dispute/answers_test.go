package dispute

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
)

// A slowWorld is a world in which every job takes a second.
type slowWorld struct {
	*member
	working bool
	jobs    int
}

func (w *slowWorld) Now() time.Duration {
	if w.working {
		w.union.now += time.Second
	}
	return w.union.now
}

func (w *slowWorld) Go(job func() func()) {
	w.jobs, w.working = w.jobs+1, true
	then := job()
	w.working = false
	then()
}

func TestFalseAnswersGetOnlyTheirSendersShare(t *testing.T) {
	u := newUnion(t, 8)
	w := &slowWorld{member: u.member(1)}
	w.World = w
	target := u.signed(2, "entry")
	ch := &evidence.Challenge{Accused: 2, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target}}
	w.Ask(ch, func(*evidence.Answer, evidence.Outcome) { t.Error("a false answer settled the challenge") })
	segment := &evidence.Answer{Challenge: ch.ID(), Segment: &evidence.Segment{Entries: [][]byte{{0}, {0}}, End: target}}
	expect := func(what string, from charter.ID, answer *evidence.Answer, checked bool) {
		t.Helper()
		before := w.jobs
		if w.receiveAnswer(transport.Peer{Member: from}, answer); w.jobs > before != checked {
			t.Fatalf("%s was checked: %t", what, !checked)
		}
	}
	expect("the first", 2, segment, true)
	expect("a repeat", 2, segment, false)
	expect("another sender's", 3, segment, true)
	u.now += wasteShare * time.Second
	expect("a later one", 2, segment, true)
	expect("one with no segment", 2, &evidence.Answer{Challenge: ch.ID()}, true)
}
