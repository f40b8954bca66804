package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
)

// Peers pass the time on to the server that is cut off, but no lease.
func TestFourFirmsBearACutFromTheCouncillorsAndACrashBeyondALease(t *testing.T) {
	knownbug.Open(t, "four-firms-stop-after-a-lease", "the shard stops once the lease has run out")
	const lease = time.Minute
	playOn(t, sim.Setting{Firms: 4, Shards: 1, Lease: lease}, func(s *wideScene) {
		home := s.Charter().Home(0)
		s.Cut(home[:1], s.Charter().Councillors())
		s.Kill(home[1])
		s.Wait(lease / 4)
		s.expectWrites(5*second, s.everyShard())
		s.Wait(lease)
		if _, err := s.try(s.Charter().Clients()[0], put("k", "late"), 10*second); err != nil {
			s.Error("the shard stops once the lease has run out:", err)
		}
	})
}

// A put still takes one round, and is made.
func TestAPaymentIsMadeThoughEachSyncTakesASecond(t *testing.T) {
	knownbug.Open(t, "slow-rounds-refuse-transactions", "the payment fails")
	playCarried(t, 2, func(s *wideScene) {
		s.openAccounts("10", debtor, creditor)
		for _, id := range s.Charter().Servers() {
			s.SetSyncTime(id, second)
		}
		s.Wait(20 * second)
		s.put(alice, "k", "new")
		if _, err := s.beginTxn(paymentOfOne)(); err != nil {
			s.Error("the payment fails:", err)
		}
	})
}

// K23. The transaction only reads the key.
func TestAReaderWhoseDeciderIsStoppedHoldsUpNoWrite(t *testing.T) {
	knownbug.Open(t, "K23", "the key stays locked")
	playCarried(t, 2, func(s *wideScene) {
		key, decider, home := s.key(0, 0), []byte(s.key(1, 0)), s.Charter().Home(0)
		s.Kill(without(s.Charter().Servers(), home[:])...)
		s.Wait(3 * second)
		s.put(bob, key, "before")
		read := s.signed(reference.Txn{DecidingKey: decider, Actions: []reference.Action{{Op: reference.Get, Key: []byte(key)}, {Op: reference.Get, Key: decider}}})
		s.carry(0, []*reference.Txn{read}, nil)
		if _, err := s.try(bob, put(key, "after"), 20*second); err != nil {
			s.Error("the key stays locked:", err)
		}
	})
}

func TestALeaderWithoutTheTimeStallsItsShardOnlyOnce(t *testing.T) {
	knownbug.Open(t, "timeless-rogue-stalls-a-shard", "it stalls the shard again")
	s := newScene(t, 0, sim.Setting{Rogue: a})
	s.Order("freeze-clock")
	var stalls []time.Duration
	for range 300 {
		began := s.Wall()
		s.put(alice, "k", "new")
		if took := s.Wall().Sub(began); took > second {
			stalls = append(stalls, took)
		}
		s.Wait(second / 4)
	}
	if len(stalls) > 1 {
		s.Error("it stalls the shard again:", stalls)
	}
}
