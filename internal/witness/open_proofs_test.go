package witness_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
)

func TestAForkOfOlderSealsIsProven(t *testing.T) {
	knownbug.Open(t, "K12", "nothing is proven")
	r := newRig(t)
	show := func(p *evidencetest.Process, v *epoch.Vouch) {
		by := p.Say(v)
		r.Sealed(by.Head(v.Append(nil)))
	}
	for range 1000 {
		show(r.rogue, new(epoch.Vouch))
	}
	show(evidencetest.NewProcess(r.shard.Checker.Charter(), r.rogue.Server, 1), &epoch.Vouch{Epoch: 1})
	if r.wait(time.Minute); !r.isProven() {
		t.Error("nothing is proven")
	}
}

func TestAFalseClaimAboutVersionsFromBeforeItsEpochIsProven(t *testing.T) {
	knownbug.Open(t, "K11", "nothing is proven")
	r := newRig(t)
	put := r.run(r.honest.Put("k", "old")).Changes[0]
	for !r.runLater(r.honest.Put("k", "new")).IsCheckpoint() {
	}
	r.nextEpoch()
	r.grow(0)
	claim := r.shard.Claim(r.rogue, r.last, reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision})
	r.Disputed(r.honest.Signer.Member, &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: put.Record.Revision}})
	if r.wait(time.Minute); !r.isProven() {
		t.Error("nothing is proven")
	}
}
