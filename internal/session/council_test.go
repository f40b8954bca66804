package session_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// changeCouncil retires two councillors of four, and so every certificate.
func (b *bank) changeCouncil() {
	c := b.union.Charter()
	b.amend(chartertest.RotateKey(c, "council-f1"), chartertest.RotateKey(c, "council-f2"))
	b.run(3 * time.Second)
}

// H2061. No shard here ends a transaction by itself.
func TestPaymentsGoOnOnceNewCouncillorsHaveCertifiedTheEpochs(t *testing.T) {
	b := newBank(t, 3)
	b.changeCouncil()
	for _, l := range b.shards {
		l.epoch = b.certify(l.epoch.Epoch)
	}
	b.run(2 * time.Second)
	if took := b.end(b.begin(b.payment(2, "after")), nil).took; took > 0 {
		t.Errorf("a payment waited for %v", took)
	}
	b.expectBalances("99", "101")
}

// H2062. No block of the larger council is certified here.
func TestPaymentsGoOnWhileAFirmJoins(t *testing.T) {
	b := newBank(t, 3)
	b.amend(chartertest.AddFirm("f5"), chartertest.AddCouncillor("f5"))
	b.restart(nil)
	b.run(3 * time.Second)
	b.end(b.begin(b.payment(2, "pay")), nil)
	b.expectBalances("99", "101")
}

// H2062.
func TestAChangeOfCouncillorsThatWouldStopPaymentsIsRefused(t *testing.T) {
	old, _ := chartertest.New(4, 4, 1, 1)
	fourth := chartertest.Amended(old, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(charter.FourthRules)})
	join := []charter.Change{chartertest.AddFirm("f5"), chartertest.AddCouncillor("f5")}
	rotations := []charter.Change{chartertest.RotateKey(old, "council-f1"), chartertest.RotateKey(old, "council-f2")}
	for name, c := range map[string]struct {
		next      *charter.Charter
		down      string
		isRefused bool
	}{
		"a firm joins":                          {chartertest.Amended(old, join...), "", false},
		"a firm joins beside a dead councillor": {chartertest.Amended(old, join...), "council-f4", true},
		"the same under rules 4":                {chartertest.Amended(fourth, join...), "council-f4", false},
		"a dead councillor is replaced":         {chartertest.Amended(fourth, rotations[0]), "council-f1", false},
		"another is replaced beside it":         {chartertest.Amended(fourth, rotations[1]), "council-f1", true},
		"two are replaced":                      {chartertest.Amended(fourth, rotations...), "", true},
	} {
		var status session.Status
		for _, id := range old.Councillors() {
			status.Councillors = append(status.Councillors, session.CouncillorStatus{ID: id, Reachable: old.Member(id).Name != c.down})
		}
		if err := status.CheckCouncil(c.next); (err != nil) != c.isRefused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// H2920. The fourth councillor answers the client, and is cut off from the others.
func TestACouncillorThatDoesNotVoteIsNotCountedOn(t *testing.T) {
	old, _ := chartertest.New(4, 4, 1, 1)
	status := session.Status{Voting: 3}
	var rotations []charter.Change
	for i, id := range old.Councillors() {
		status.Councillors = append(status.Councillors, session.CouncillorStatus{ID: id, Reachable: true, Voting: i < 3})
		rotations = append(rotations, chartertest.RotateKey(old, old.Member(id).Name))
	}
	if status.CheckCouncil(chartertest.Amended(old, rotations[0])) == nil {
		t.Error("another may be replaced, which leaves two that can vote")
	}
	if chartertest.Amended(old, rotations[:3]...).CheckHandover(status.AbsentCouncillors()...) == nil {
		t.Error("the others may be replaced in place, which leaves none with the table")
	}
	if err := status.CheckCouncil(chartertest.Amended(old, rotations[3])); err != nil {
		t.Errorf("it may not be replaced itself: %v", err)
	}
}

// H2762. The councillor that stays has failed between the check and the block.
func TestStatusNamesTheRetiredCouncillorsThatAloneHaveTheTable(t *testing.T) {
	old, _ := chartertest.New(4, 4, 1, 1)
	changed := chartertest.Amended(old, chartertest.RotateKey(old, "council-f1"), chartertest.RotateKey(old, "council-f2"), chartertest.RotateKey(old, "council-f3"))
	later := chartertest.Amended(changed, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "2h"})
	block := changed.Certificate().Height
	for name, c := range map[string]struct {
		charter *charter.Charter
		heights []uint64 // of those that answer
		want    []charter.ID
	}{
		"none has the block":       {changed, []uint64{block - 1, 0, 0}, old.Councillors()[:3]},
		"one has it":               {changed, []uint64{block, 0, 0}, nil},
		"they lack only a later":   {later, []uint64{block, block, block}, nil},
		"most have yet to start":   {changed, []uint64{0}, nil},
		"the council is the first": {old, []uint64{0, 0, 0}, nil},
	} {
		var status session.Status
		for _, height := range c.heights {
			status.Councillors = append(status.Councillors, session.CouncillorStatus{Reachable: true, Height: height})
		}
		if got := status.AwaitedPredecessors(c.charter); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are awaited", name, got)
		}
	}
}

// H2062.
func TestAPaymentThatAChangedCouncilHoldsUpIsRefusedAndLocksNothing(t *testing.T) {
	b := newBank(t, 3)
	b.changeCouncil()
	held := b.begin(b.payment(2, "pay"))
	b.end(b.begin(session.Txn{Then: []session.Action{b.add(0, 5)}}), nil)
	b.end(held, session.ErrRefused)
	b.expectBalances("105", "100")
	held = b.begin(b.payment(2, "pay"))
	b.run(time.Second)
	if b.s.Abandon(); !errors.Is(held.err, session.ErrClosed) {
		t.Errorf("once the client is closed, a payment that waited has %v", held.err)
	}
}

// H2062.
func TestAPaymentWaitsForAChangedCouncil(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		b := newBank(t, 3)
		b.changeCouncil()
		for _, id := range b.union.Charter().Councillors() {
			b.dead[id] = isCutOff
		}
		held := b.begin(b.payment(2, "pay"))
		const pause = 1200 * time.Millisecond
		b.run(pause)
		for _, l := range b.shards {
			l.epoch = b.certify(l.epoch.Epoch)
		}
		if took := b.end(held, nil).took; took > pause+pause/8 {
			t.Errorf("it took %v, after a pause of %v", took, pause)
		}
		b.expectBalances("99", "101")
	}
}

func TestPaymentsGoOnWhileAChangedCouncilLacksItsQuorum(t *testing.T) {
	knownbug.Open(t, "H2062", "a quorum of the new council")
	b := newBank(t, 3)
	b.changeCouncil()
	b.end(b.begin(b.payment(2, "pay")), nil)
	b.expectBalances("99", "101")
}

// W2065. The one councillor that answers is as far behind as the client.
func TestAPollLearnsTheAmendmentsOfAServerThatIsAhead(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	w.amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "2h"})
	for _, id := range w.union.Charter().Servers() {
		w.statuses[id] = &frame.Status{Charter: 1}
	}
	w.script = func(to charter.ID, _ frame.Frame) bool {
		isCouncillor := w.union.Charter().Is(to, charter.Councillor)
		if isCouncillor {
			w.tell(to, &frame.Decisions{Polled: true})
		}
		return isCouncillor
	}
	since := w.s.Poll()
	if w.settle(); !w.s.Polled(since) || w.checker.Charter().Version() != 1 {
		t.Errorf("after a poll the client has %d amendments, and every server has 1", w.checker.Charter().Version())
	}
}

// H2120.
func TestAClientDoesNotStartUnderRulesThatItLacks(t *testing.T) {
	w := newWorld(t, 1)
	w.amend(charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules + 1)})
	if _, err := session.New(session.Config{Host: w, Checker: w.union, Key: chartertest.Key("c1")}); !errors.Is(err, reference.ErrUnknownRules) {
		t.Errorf("it starts with %v", err)
	}
}
