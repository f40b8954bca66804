package councillor_test

import (
	"errors"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// The rogue keeps its endorsement back, so it alone has the certificate. It gives out nothing but the amendment, and falls silent.
func TestAnAmendmentThatOutrunsItsBlockStopsNobodyFromCatchingUp(t *testing.T) {
	for name, toAll := range map[string]bool{"all hear of it": true, "only the one that is behind does": false} {
		t.Run(name, func(t *testing.T) {
			k := newCouncil(t, 4, 2)
			late, rogue := k.seats[2], k.seats[3]
			late.crash()
			k.decide(k.atHome(0, 2, 1)...)
			k.passes = func(m *message) bool { return m.from != rogue.id }
			k.amend(chartertest.RotateKey(k.charter(), "council-f4"))
			rogue.crash()
			late.start()
			if amendment := (&frame.Decisions{Amendments: k.charter().Amendments(0)}); toAll {
				k.tell(k.client(), amendment)
			} else {
				k.tell(k.client(), amendment, late)
			}
			k.run(40)
			k.decide(k.atHome(0, 2, 2)...)
		})
	}
}

func TestTheKeysOfRetiredCouncillorsHaltNobody(t *testing.T) {
	for name, forge := range map[string]func(*council) *frame.Decisions{
		"a second root for an old block": func(k *council) *frame.Decisions {
			kept := k.seats[4].Epoch(0)
			rival := rivalOf(kept.Epoch)
			return &frame.Decisions{Epochs: []*epoch.Certified{{Epoch: rival, Decision: chartertest.Decide(k.founding, kept.Decision.Certificate.Height, rival.Leaf())[0]}}}
		},
		"an amendment that the firms had abandoned": func(k *council) *frame.Decisions {
			return &frame.Decisions{Amendments: chartertest.Amended(k.founding, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "2h"}).Amendments(0)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newCouncil(t, 4, 1)
			k.decide(k.atHome(0, 1, 1)...)
			var changes []charter.Change
			for f := range 4 {
				changes = append(changes, k.move(f))
			}
			k.amend(changes...)
			for _, id := range k.charter().Councillors() {
				s := k.join(id)
				k.run(20)
				if k.tell(k.client(), forge(k), s); s.Err() != nil {
					t.Fatalf("%.200v", s.Err())
				}
			}
			k.decide(k.atHome(0, 1, 2)...)
		})
	}
}

// W2065. The network lets no councillor hear one whose key it does not know.
func TestACouncillorThatMissedTheOthersNewKeysLearnsThemFromAServer(t *testing.T) {
	k := newCouncil(t, 4, 1)
	away, server := k.seats[3], k.founding.Servers()[0]
	away.crash()
	for f := range 3 {
		k.amend(chartertest.RotateKey(k.charter(), fmt.Sprint("council-f", f+1)))
		k.join(k.charter().Named(fmt.Sprint("council-f", f+1)).ID)
		k.run(20)
		k.seats[f].crash()
	}
	knowsThem := false
	k.passes = func(m *message) bool { return knowsThem || m.to != away.id || m.from == server }
	away.start()
	for _, f := range k.tell(server, &frame.Poll{Charter: k.charter().Version()}, away) {
		if asked, is := f.(*frame.Poll); is {
			k.tell(server, &frame.Decisions{Amendments: k.charter().Amendments(asked.Charter)}, away)
			knowsThem = true
		}
	}
	if k.run(40); !k.poll(server, &frame.Poll{}, away).Voting {
		t.Error("it does not vote")
	}
}

// H2120.
func TestACouncillorDoesNotStartUnderRulesThatItLacks(t *testing.T) {
	k := newCouncil(t, 4, 1)
	k.amend(charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules + 1)})
	k.seats[0].crash()
	if err := k.seats[0].open(); !errors.Is(err, reference.ErrUnknownRules) {
		t.Errorf("it starts with %v", err)
	}
}
