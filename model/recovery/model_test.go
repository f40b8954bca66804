package recovery_test

import (
	"flag"
	"os"
	"strings"
	"testing"

	. "quayside.example/ledgerwatch/model/recovery"
)

var writes = flag.Uint("writes", 1, "search with up to so many writes; 2 takes minutes, and gigabytes")

func search(t *testing.T, w World, until Property) Property {
	w.Writes = uint8(*writes)
	r := w.Search(until)
	t.Log(r.States, "states")
	for p, attack := range r.Attacks {
		t.Logf("%v: %s", p, strings.Join(attack, "; "))
	}
	return r.Broken
}

// These are all that each procedure breaks. journal/one-recovery.md has the attacks.
func TestWhatEachProcedureGivesUp(t *testing.T) {
	for name, c := range map[string]struct {
		World
		broken Property
	}{
		"product":                           {World{Rules: Product}, Evident},
		"product, rogue":                    {World{Rules: Product, RogueBoasts: true}, Evident | Unhindered},
		"product, lost council":             {World{Rules: Product, LosesCouncil: true}, Evident | NoReturn},
		"product with delivery, rogue":      {World{Rules: Product | Delivered, RogueBoasts: true}, Evident},
		"fenced":                            {World{Rules: Fenced}, NoOverrun},
		"fenced, rogue":                     {World{Rules: Fenced, RogueBoasts: true}, NoOverrun},
		"fenced, lost council":              {World{Rules: Fenced, LosesCouncil: true}, NoOverrun | Finishes},
		"fenced, no carrying, lost council": {World{Rules: Fenced &^ CarryDecisions, LosesCouncil: true}, NoOverrun | NoReturn},
		"fenced with a census":              {World{Rules: Fenced | Census}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var until Property
			if c.LosesCouncil && c.Rules&Fence != 0 && os.Getenv("LEDGERWATCH_LONG") == "" { // these have two million states
				until = c.broken
			}
			if broken := search(t, c.World, until); broken != c.broken {
				t.Errorf("it breaks %v, and should break %v", broken, c.broken)
			}
		})
	}
}

// The procedure with the rule keeps each of these properties, as the test above shows.
func TestEachRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		World
		broken Property
	}{
		"product/lease":       {World{Rules: Product &^ WaitOutLease}, Fresh},
		"product/lineage":     {World{Rules: Product &^ Lineage}, NoReturn},
		"product/salvage":     {World{Rules: Product &^ Salvage}, ServedOrListed},
		"product/councillors": {World{Rules: Product &^ StopCouncillors, LosesCouncil: true}, Fresh},
		"product/void":        {World{Rules: Product &^ Void}, Fresh},
		"product/census":      {World{Rules: Product &^ Census}, NoOverrun},
		"fenced/lease":        {World{Rules: Fenced &^ WaitOutLease}, Fresh},
		"fenced/lineage":      {World{Rules: Fenced &^ Lineage}, NoReturn},
		"fenced/salvage":      {World{Rules: Fenced &^ Salvage}, ServedOrListed},
		"fenced/councillors":  {World{Rules: Fenced &^ StopCouncillors, LosesCouncil: true}, Fresh},
		"fenced/current":      {World{Rules: Fenced &^ FenceIsCurrent}, Fresh},
		"fenced/ends-epochs":  {World{Rules: Fenced &^ FenceEndsEpochs}, Fresh},
		"fenced/delivered":    {World{Rules: Fenced &^ Delivered, RogueBoasts: true}, Unhindered},
	} {
		t.Run(name, func(t *testing.T) {
			if broken := search(t, c.World, c.broken); broken&c.broken == 0 {
				t.Errorf("it breaks %v, and should break %v", broken, c.broken)
			}
		})
	}
}
