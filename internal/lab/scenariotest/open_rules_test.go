package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func addOf(key string) session.Action {
	return session.Action{Kind: reference.Add, Key: []byte(key), By: 1}
}

// H1502. The disks are so slow that a payment holds its locks for longer than any attempt lives.
func TestAWideTransactionIsMadeAmongBusyAccounts(t *testing.T) {
	playCarried(t, 24, func(s *wideScene) {
		var accounts []string
		var wide session.Txn
		for shard := range s.shards {
			accounts = append(accounts, s.key(shard, 0))
			wide.Then = append(wide.Then, session.Action{Kind: reference.Get, Key: []byte(accounts[shard])})
		}
		s.openAccounts("0", accounts...)
		for _, id := range s.Charter().Servers() {
			s.SlowDisk(id, time.Hour)
		}
		payment := session.Txn{Then: []session.Action{addOf(accounts[22]), addOf(accounts[23])}}
		var pay func(*session.Session)
		pay = func(c *session.Session) {
			c.StartTxn(payment, 20*second, func(_ *session.TxnResult, err error) {
				if err == nil {
					pay(c)
				}
			})
		}
		for range 8 {
			s.Do(bob, pay)
			s.Wait(3 * moment)
		}
		if _, err := s.beginTxn(wide)(); err != nil {
			s.Error("the wide transaction fails:", err)
		}
	})
}

// K4.
func TestRevisionsKeepTheirOrderOnceMostClocksAreSetBack(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.Wait(second / 4)
		s.put(alice, "first", "v")
		for _, id := range servers {
			s.SetClock(id, -time.Minute)
		}
		s.Wait(2 * second)
		s.expectPutsInOrder()
	})
}

// W2940. One leader takes the time to be earlier, by more than a write takes.
func TestRevisionsKeepTheirOrderThoughALeaderHearsAllClocksLate(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.Mislead(s.Charter().Home(1)[0], 50*time.Millisecond)
		s.Wait(2 * second)
		s.expectPutsInOrder()
	})
}

// H2016.
func TestPaymentsGoOnOnceMostClocksAreSetBack(t *testing.T) {
	payOnceClocksAreRight(t, servers, true)
}

// K23.
func TestAReaderThatNeverFinishesHoldsUpNoPayment(t *testing.T) {
	playCarried(t, 2, func(s *wideScene) {
		s.openAccounts("10", debtor, creditor)
		read := s.signed(reference.Txn{Actions: []reference.Action{{Op: reference.Get, Key: []byte(debtor)}, {Op: reference.Get, Key: []byte(creditor)}}})
		s.carry(0, []*reference.Txn{read}, nil)
		began := s.Wall()
		s.mustCommit(paymentOfOne)
		if took := s.Wall().Sub(began); took > second/2 {
			s.Error("the payment waited", took)
		}
	})
}
