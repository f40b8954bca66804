package councillor_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/reference"
)

func underRules6(d *charter.Draft) { d.Rules = charter.SixthRules }

// The firms have signed it, and every honest councillor has refused it.
func TestARogueProposerForcesNoAmendmentThatStopsTheTime(t *testing.T) {
	k := newCouncilOf(t, 5, 5, 1, underRules6)
	k.decide(k.atHome(0, 1, 1)...)
	if refusal := k.amend(k.change(charter.DrainServer, k.charter().Servers()[3])); refusal != "" {
		t.Fatal(refusal)
	}
	var changes []charter.Change
	for f := range 5 {
		changes = append(changes, chartertest.RotateKey(k.charter(), fmt.Sprint("council-f", f+1)))
	}
	if k.amend(changes...) == "" {
		t.Fatal("it is not refused")
	}
	if k.force(encodeBlock(k.charter().Certificate(), chartertest.Propose(k.charter(), changes...))); k.charter().Version() != 1 {
		t.Error("a rogue proposer had it adopted")
	}
}

func TestASurvivorBeginsNoEraWithAWatermark(t *testing.T) {
	for _, watermark := range []reference.Time{0, reference.EndOfTime - 1} {
		k := newCouncilOf(t, 5, 5, 1, underRules6)
		k.decide(k.atHome(0, 1, 1)...)
		next := epochtest.AtHome(k.charter(), 0, 2)
		k.amend(k.change(charter.Recover, next.Leader()))
		next.Era, next.Watermark = 1, watermark
		k.force(encodeBlock(k.charter().Certificate(), nil, k.proposal(next).Proposals...))
		if k.isDecided(next) != (watermark == 0) {
			t.Errorf("with the watermark %d, taken is %t", watermark, k.isDecided(next))
		}
	}
}
