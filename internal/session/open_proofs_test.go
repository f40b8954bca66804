package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

func TestALieAmongManyStraysIsHandedIn(t *testing.T) {
	knownbug.Open(t, "A702", "the lie is dropped")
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
