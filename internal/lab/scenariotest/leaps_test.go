package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H2016. A client that has not heard of a leap must not give its next transaction a deadline that is long past.
func TestTheFirstPaymentAfterALeapIsMade(t *testing.T) {
	payOnceClocksAreRight(t, servers, false)
}

var keyedCredit = session.Txn{Then: []session.Action{addOf("payee")}, IdempotencyKey: "once"}

// L3000.
func TestARepeatAppliesOnceThoughMostClocksRanAhead(t *testing.T) {
	t.Parallel()
	repeatAfterClocksRanAhead(t, func(s *wideScene) { s.mustCommit(keyedCredit) })
}

// L3000. One entry ends only so many memos, and the repeat can be in the next, or in that which leaps.
func TestARepeatDuringALeapAppliesOnce(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 1}, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		revisions := map[int]uint64{}
		send := func(n int) {
			s.Call(alice, session.Op{Kind: reference.Put, Key: []byte("k"), IdempotencyKey: fmt.Sprint(n)}, second, func(r *session.Result, err error) {
				if err == nil && revisions[n] == 0 {
					revisions[n] = r.Revision
				}
			})
			s.Wait(5 * time.Millisecond)
		}
		const memos = 300
		for n := range memos {
			send(n)
		}
		s.await("all are made", second, func() bool { return len(revisions) == memos })
		for _, id := range servers {
			s.SetClock(id, 25*time.Hour)
		}
		for n := range memos {
			send(n * 37 % memos)
		}
		s.Wait(2 * second)
		if puts := s.must(bob, get("k")).Version; puts != memos {
			s.Error(puts-memos, "repeats have applied")
		}
	})
}

// L3000. A member that has filled since the leap cannot know which memos that has ended.
func TestARefilledLeaderAppliesNoRepeatAfterALeap(t *testing.T) {
	t.Parallel()
	repeatAfterClocksRanAhead(t, func(s *wideScene) {
		s.Wait(25 * second)
		s.wipe(a)
		s.Wait(5 * second)
		s.awaitHome()
		_, _ = s.beginTxn(keyedCredit)()
	})
}

func repeatAfterClocksRanAhead(t *testing.T, repeat func(*wideScene)) {
	playOn(t, sim.Setting{Shards: 1}, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.openAccounts("0", "payee")
		s.mustCommit(keyedCredit)
		s.runAhead(servers, 25*time.Hour)
		s.forget(alice)
		s.put(alice, "k", "new")
		repeat(s)
		s.forget(alice)
		if has := s.onAccount(get("payee"), 5); has != "1" {
			s.Errorf("one payment and its repeat have left %s", has)
		}
	})
}
