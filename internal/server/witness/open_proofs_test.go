package witness_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// K12. One witness is shown both sides, a thousand seals apart.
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
