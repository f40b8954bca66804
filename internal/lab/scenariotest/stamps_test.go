package scenariotest

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// W3400. A transfer is prepared on one account, whose next credit is answered. Only then is the other account read, and the transfer brought there.
func TestAGetFollowsAnAnsweredAddThoughALeaderHoldsItsClockBack(t *testing.T) {
	for decider, key := range []string{debtor, creditor} {
		t.Run(fmt.Sprint("shard ", decider, " decides"), func(t *testing.T) {
			playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) { s.transferBesideALateLeader(key) })
		})
	}
}

func (s *wideScene) transferBesideALateLeader(decidingKey string) {
	s.passes = func(charter.ID, *reference.Step) bool { return true }
	s.openAccounts("10", debtor, creditor)
	s.Mislead(twoShards.Home(1)[0], 15*moment) // as a rogue can pretend to be
	s.Wait(3 * second)
	transfer := []*reference.Txn{s.signed(reference.Txn{Actions: []reference.Action{credit(debtor, -1), credit(creditor, 1)}, DecidingKey: []byte(decidingKey)})}
	first := s.carry(0, transfer)
	deposit, err := s.beginTxn(session.Txn{Then: []session.Action{addOf(debtor)}})()
	if err != nil {
		s.Fatal(err)
	}
	seen := s.must(bob, get(creditor))
	last, decider := s.carry(1, transfer), transfer[0].Decider(s.Charter())
	s.carry(1-decider, transfer, s.carry(decider, transfer, first, last))
	switch later := s.must(bob, get(creditor)); {
	case string(seen.Value) != "10" || string(later.Value) != "11":
		s.Errorf("the gets before and after the transfer give %s and %s", seen.Value, later.Value)
	case later.Revision < deposit.Revision:
		s.Error("a get lacks a transfer that lies before a deposit which was answered before it began")
	}
}

// H3740. The leader reaches each birth only after the deadline, though its shard's clock is no further behind than an idle one's may be.
func TestALeaderThatHoldsItsClockBackKeepsNoPaymentOut(t *testing.T) {
	playCarried(t, 2, func(s *wideScene) {
		s.openAccounts("10", debtor, creditor)
		s.Mislead(twoShards.Home(1)[0], 9*second/5)
		s.Wait(3 * second)
		if _, err := s.beginTxn(paymentOfOne)(); err != nil {
			s.Error("the payment fails:", err)
		}
	})
}
