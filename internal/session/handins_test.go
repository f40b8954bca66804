package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A2077.
func TestAStrayIsHandedInUntilAnotherFirmHasJudgedIt(t *testing.T) {
	w, shelf := newWorld(t, 1), docket.Memory{}
	restart := func() {
		var err error
		w.s, err = session.New(session.Config{Host: w, Checker: w.checker, Key: chartertest.Key("c1"), Shelf: shelf})
		w.must(err)
	}
	liar, witness := w.members(0)[0], w.members(0)[1]
	stray := evidencetest.NewProcess(w.union.Charter(), liar, 1).Sign(epoch.Vouch{Epoch: 1, Results: wire.Hash{1}})
	id, isSent := (&frame.Sighting{Said: &stray.Vouch, By: stray.By}).ID(), false
	w.script = func(to charter.ID, f frame.Frame) bool {
		seen, ok := f.(*frame.Sightings)
		isSent = isSent || ok && to == witness && seen.AreKept && seen.Statements[0].ID() == id
		return ok
	}
	hear := func(from charter.ID, f frame.Frame) func() {
		return func() { w.s.Handle(transport.Peer{Member: from}, f) }
	}
	restart()
	for _, step := range []struct {
		after  string
		do     func()
		isSent bool
	}{
		{"it came", hear(liar, &frame.Replies{Strays: []epoch.SignedVouch{*stray}}), true},
		{"silence", func() {}, true},
		{"its signer's word", hear(liar, &frame.Judged{IDs: []wire.Hash{id}}), true},
		{"a restart", restart, true},
		{"another firm's word", hear(witness, &frame.Judged{IDs: []wire.Hash{id}}), false},
		{"another restart", restart, false},
	} {
		isSent = false
		step.do()
		if w.run(20 * time.Second); isSent != step.isSent {
			t.Errorf("after %s, it is sent: %v", step.after, isSent)
		}
	}
}

// A702.
func TestALieAmongManyStraysIsHandedIn(t *testing.T) {
	w, isSent := newWorld(t, 1), false
	w.script = func(_ charter.ID, f frame.Frame) bool {
		seen, ok := f.(*frame.Sightings)
		isSent = isSent || ok && seen.Statements[0].Said.(*epoch.Vouch).HasResults()
		return ok
	}
	liar := evidencetest.NewProcess(w.union.Charter(), w.members(0)[0], 1)
	for _, v := range append(make([]epoch.Vouch, 200), epoch.Vouch{Epoch: 1, Results: wire.Hash{1}}) {
		w.s.Handle(transport.Peer{Member: liar.Server}, &frame.Replies{Strays: []epoch.SignedVouch{*liar.Sign(v)}})
	}
	if w.run(time.Minute); !isSent {
		t.Error("the lie is dropped")
	}
}
