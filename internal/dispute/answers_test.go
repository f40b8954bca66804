package dispute

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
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

func (w *slowWorld) Go(_ loop.Payer, job func() func()) {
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

// A heldWorld is a world whose workers are busy until the test runs their jobs.
type heldWorld struct {
	*member
	jobs []func() func()
}

func (w *heldWorld) Go(_ loop.Payer, job func() func()) { w.jobs = append(w.jobs, job) }

// openAudit has a member challenge a server, and returns an answer that has the shape of a true one.
func openAudit(u *union, by *member, accused charter.ID, entry string) *evidence.Answer {
	target := u.signed(accused, entry)
	ch := &evidence.Challenge{Accused: accused, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target}}
	by.Ask(ch, func(*evidence.Answer, evidence.Outcome) {})
	return &evidence.Answer{Challenge: ch.ID(), Segment: &evidence.Segment{Entries: [][]byte{{0}, {0}}, End: target}}
}

// An answer may have 24 MiB, and take seconds to replay. A firm must get no more room or time by having more members.
func TestOneFirmsMembersShareTheirPlaceForFalseAnswers(t *testing.T) {
	u := newUnion(t, 240)
	w := &slowWorld{member: u.member(1)}
	w.World = w
	answer := openAudit(u, w.member, 2, "entry")
	for _, id := range u.charter.Servers() {
		if w.sameFirm(id, 3) {
			w.receiveAnswer(transport.Peer{Member: id}, answer)
		}
	}
	if w.jobs > 5 { // each takes a second, in which the firm earns some time back
		t.Errorf("%d of one firm's false answers were replayed in a row", w.jobs)
	}
}

// The rogue keeps the workers busy, and sends a false answer in place of the accused, whose own then waits its turn.
func TestAnotherFirmsFalseAnswerMakesNoServerSuspected(t *testing.T) {
	u := newUnion(t, 8)
	w := &heldWorld{member: u.member(1)}
	w.World = w
	const honest, rogue = 2, 3
	answer := openAudit(u, w.member, honest, "entry")
	w.receiveAnswer(transport.Peer{Member: rogue}, &evidence.Answer{Challenge: answer.Challenge})
	w.jobs[0]()()
	w.receiveAnswer(transport.Peer{Member: honest}, answer)
	if u.run(2 * u.charter.Limits().Patience); w.State(honest) != Trusted {
		t.Error("a server is suspected while its answer waits to be checked")
	}
}

// A client takes up challenges to any server. The answer to each of these is a segment to fetch and replay.
func TestOneFirmCannotHaveAClientAuditEveryServerAtOnce(t *testing.T) {
	u := newUnion(t, 240)
	client, rogue := u.member(u.charter.Clients()[0]), u.member(2)
	handOn := func(triedBy ...charter.ID) (open int) {
		for _, id := range u.charter.Servers() {
			target := u.signed(id, "entry")
			ch := &evidence.Challenge{Accused: id, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target}}
			ch.Sign(rogue.Signer)
			for _, by := range triedBy {
				ch.Tried = append(ch.Tried, evidence.Say(u.member(by).Signer, keys.ForTried, ch.ID()))
			}
			client.Handle(transport.Peer{Member: rogue.Signer.Member}, &frame.Evidence{Item: ch})
		}
		return len(client.challenges)
	}
	if open := handOn(2, 10, 18); open != 0 {
		t.Errorf("the client has asked %d servers for a segment, on one firm's word", open)
	}
	if open := handOn(2, 3, 4); open == 0 || open > 32 {
		t.Errorf("the client has asked %d servers for a segment, on three firms' word that one has handed on", open)
	}
}

// The challenge's origin has gone, so nobody has gathered the words of those who tried it. Each hands on only its own.
func TestClientTakesUpAnAuditThatServersHaveTriedApart(t *testing.T) {
	u := newUnion(t, 240)
	client, target := u.member(u.charter.Clients()[0]), u.signed(1, "entry")
	handOn := func(by charter.ID, from uint64, tried ...charter.ID) int {
		ch := &evidence.Challenge{Accused: 1, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target, From: from}}
		ch.Sign(u.member(6).Signer)
		for _, id := range append(tried, by) {
			ch.Tried = append(ch.Tried, evidence.Say(u.member(id).Signer, keys.ForTried, ch.ID()))
		}
		client.Handle(transport.Peer{Member: by}, &frame.Evidence{Item: ch})
		return len(client.challenges)
	}
	if handOn(2, 0)+handOn(10, 0)+handOn(3, 0)+handOn(5, 1, 2) != 0 {
		t.Error("the client has taken up a challenge that only two firms have tried")
	}
	if handOn(4, 0) != 1 {
		t.Error("the client has not taken up a challenge that three firms have tried")
	}
}
