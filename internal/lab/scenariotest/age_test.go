package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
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

// L3000. The notes are those that 63a61d31 left when a leap under rules 3 had ended a memo.
func TestARepeatWhoseMemoALeapHadEndedIsNotApplied(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		repeat := session.Op{Kind: reference.Put, Key: []byte("k"), Value: []byte("again"), IdempotencyKey: "once"}
		s.put(alice, "k", "first")
		q := reference.Request{Op: reference.Put, Client: alice, Key: repeat.Key, Idempotency: reference.NewIdempotency("once")}
		memo, _ := s.storedCopy(a).Records().MemoOf(&q)
		s.Kill(a, b, c)
		for _, id := range []charter.ID{a, b, c} {
			image, ofShard := s.Image(id), []byte{'M', 0, 0, 0, 0}
			image.Set(append(ofShard, 'l'), []byte{1, 1})
			image.Set(slices.Concat(ofShard, []byte{'m'}, memo[:]), []byte{1})
			if sync, err := image.Commit(); err != nil || sync() != nil {
				s.Fatal("the notes cannot be stored")
			}
			s.StartOn(id, image)
		}
		s.awaitHome()
		s.Call(alice, repeat, 2*second, func(*session.Result, error) {})
		s.Wait(3 * second)
		s.expect(bob, "k", "first")
		repeat.IdempotencyKey = "another"
		s.must(alice, repeat)
	})
}

func TestAnIdleShardForgetsItsLastTransactionInFewStepsOfAge(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("k"), Value: []byte("v")}}})
		ages := map[time.Duration]bool{}
		s.await("the transaction is forgotten", 2*reference.Memory, func() bool {
			ages[s.Age(0)] = true
			return s.HasForgottenAll()
		})
		if steps := len(ages) - 1; steps < 2 || steps > 3 {
			s.Errorf("the shard has taken %d steps", steps)
		}
	})
}
