package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// A rogue's timer gains a day in each second, while the union's time leaps by more than a memo's life.
func TestAFalseAgeLetsNoRepeatPayTwice(t *testing.T) {
	for _, rogue := range []charter.ID{a, b} {
		t.Run(fmt.Sprint("rogue", rogue), func(t *testing.T) {
			t.Parallel()
			playOn(t, sim.Setting{Shards: 1, Rogue: rogue}, func(s *wideScene) {
				s.isBeyondPromise = true // the oracle judges by the true time
				s.openAccounts("0", "payee")
				s.mustCommit(keyedCredit)
				s.Order("false-age")
				s.runAhead(servers, 25*time.Hour)
				s.await("the shard has aged all the same", 10*time.Minute, s.HasForgottenAll)
				s.mustCommit(keyedCredit)
				if has := s.onAccount(get("payee"), 5); has != "1" {
					s.Errorf("one payment and its repeat have left %s", has)
				}
			})
		})
	}
}

func TestOnlyALeaderThatLetsNothingExpireIsReplaced(t *testing.T) {
	for _, rogue := range []charter.ID{a, b} {
		t.Run(fmt.Sprint("rogue", rogue), func(t *testing.T) {
			t.Parallel()
			playOn(t, sim.Setting{Shards: 1, Rogue: rogue}, func(s *wideScene) {
				s.Order("stop-age")
				s.openAccounts("0", "payee")
				s.mustCommit(keyedCredit)
				before := s.Epoch()
				s.await("the payment is forgotten", 10*time.Minute, s.HasForgottenAll)
				if isReplaced := s.Epoch().Number != before.Number; isReplaced != (before.Leader() == rogue) {
					s.Errorf("the epoch was %+v, and is %+v", before, s.Epoch())
				}
			})
		})
	}
}

func TestAShardWithNothingToExpireTakesNoStepOfAge(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		if s.Wait(30 * second); s.Age(0) != 0 {
			s.Error("a shard that was never written has the age", s.Age(0))
		}
		s.amend(setTerm("history", "2s"))
		s.put(alice, "k", "v")
		s.await("the shard ages", 5*second, func() bool { return s.Age(0) != 0 })
		s.Wait(20 * second)
		age := s.Age(0)
		if s.Wait(time.Minute); s.Age(0) != age {
			s.Error("the shard ages quickly, though only a session awaits expiry")
		}
	})
}
