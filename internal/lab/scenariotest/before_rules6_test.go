package scenariotest

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
)

// Until the switch a firm may run ead48d02, which cannot decode such a transaction.
func TestBeforeTheSwitchNoFollowerTakesATransactionOfRules6(t *testing.T) {
	for _, isOfRules6 := range []bool{true, false} {
		t.Run(fmt.Sprint(isOfRules6), func(t *testing.T) {
			play(t, sim.Setting{Rogue: a, Rules: charter.FifthRules}, func(s *scene) {
				f := s.forger()
				s.Pause(a, 3*moment)
				s.Wait(moment)
				now, head := reference.TimeOf(s.Wall().Add(-moment)), f.vouched[b]
				txn := &reference.Txn{Client: alice, Birth: now, Blind: isOfRules6, Actions: []reference.Action{{Op: reference.Get, Key: []byte("k")}}}
				if err := txn.Close(); err != nil {
					s.Fatal(err)
				}
				e := &reference.Entry{
					Index: head.Index + 1, Prev: head.Hash, Time: now, CharterHash: s.Charter().Hash(), Values: []reference.Value{nil},
					Requests: []reference.Request{{Op: reference.Transact, Client: alice, Step: &reference.Step{Txn: txn, Prepare: true}}},
				}
				offer := s.sealedBy(f.process, &epoch.Vouch{Epoch: s.Epoch().Number, Point: e.Point(), NeedsNonce: true})
				offer.Entries = []*reference.Entry{e}
				s.Send(a, b, offer)
				if s.Wait(moment); (f.vouched[b] == e.Point()) == isOfRules6 {
					s.Error("that the follower has taken the entry is", isOfRules6)
				}
				s.Tamper(nil)
				s.Kill(a)
				s.put(alice, "k", "newer")
			})
		})
	}
}
