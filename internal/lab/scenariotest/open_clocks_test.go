package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// W3400. A transfer is prepared on one account, whose next credit is answered. Only then is the other account read, and the transfer brought there.
func TestAGetFollowsAnAnsweredAddThoughALeaderHoldsItsClockBack(t *testing.T) {
	knownbug.Open(t, "W3400", "lacks a transfer")
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		s.passes = func(charter.ID, *reference.Step) bool { return true }
		s.openAccounts("10", debtor, creditor)
		s.Mislead(twoShards.Home(1)[0], 15*moment) // as a rogue can pretend to be
		s.Wait(3 * second)
		transfer := []*reference.Txn{s.signed(reference.Txn{Actions: []reference.Action{credit(debtor, -1), credit(creditor, 1)}})}
		votes := s.carry(0, transfer, nil)
		deposit, err := s.beginTxn(session.Txn{Then: []session.Action{addOf(debtor)}})()
		if err != nil {
			s.Fatal(err)
		}
		seen := s.must(bob, get(creditor))
		s.carry(1, transfer, votes)
		if later := s.must(bob, get(creditor)); later.Revision > seen.Revision && later.Revision < deposit.Revision {
			s.Error("a get lacks a transfer that lies before a deposit which was answered before it began")
		}
	})
}
