package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/knownbug"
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
	repeatAfterClocksRanAhead(t, charter.FourthRules, func(s *wideScene) { s.mustCommit(keyedCredit) })
}

// L3000. The memos have ended, so repeats must be refused, also after restarts, a further leap and the switch of rules. Other calls go on.
func TestFastClocksLetNoRepeatApplyUnderEarlierRules(t *testing.T) {
	t.Parallel()
	repeatAfterClocksRanAhead(t, thirdRules, func(s *wideScene) {
		keyedPut := session.Op{Kind: reference.Put, Key: []byte("k"), Value: []byte("first"), IdempotencyKey: "put"}
		s.must(alice, keyedPut)
		s.put(alice, "k", "second")
		s.runAhead(servers, 60*time.Hour)
		for _, upset := range []func(){
			func() {},
			func() { s.Kill(servers...); s.Start(servers...) },
			func() { s.Kill(a) },
			func() { s.Start(a); s.amend(setTerm("rules", "4")) },
		} {
			upset()
			s.forget(alice)
			s.put(alice, "other", "v")
			s.expectNoRepeat()
			if _, err := s.try(alice, keyedPut, second); err == nil {
				s.Error("the put's repeat is answered")
			}
			s.expect(bob, "k", "second")
		}
	})
}

// L3000. One entry ends only so many memos, and the repeat can be in the next, or in that which leaps.
func TestARepeatDuringALeapAppliesOnceUnderEarlierRules(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 1, Rules: thirdRules}, func(s *wideScene) {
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
func TestARefilledLeaderAppliesNoRepeatAfterALeapUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L3000", "one payment and its repeat have left 2")
	repeatAfterClocksRanAhead(t, thirdRules, func(s *wideScene) {
		s.Wait(25 * second)
		s.wipe(a)
		s.Wait(5 * second)
		s.awaitHome()
		_, _ = s.beginTxn(keyedCredit)()
	})
}

// L3000. The refusal ends when the memo would have. Here the memo is as good as over when the leap comes.
func TestAKeyThatALeapHasEndedIsFreeInTimeUnderEarlierRules(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 1, Rules: thirdRules}, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.openAccounts("0", "payee")
		s.mustCommit(keyedCredit)
		s.elapseTo(reference.LongestMemo - time.Minute)
		s.leapTo(reference.LongestMemo + 2*time.Minute)
		s.expectNoRepeat()
		s.Wait(30 * second)
		s.forget(alice)
		if s.mustCommit(keyedCredit); s.onAccount(get("payee"), 5) != "2" {
			s.Error("the key cannot be used anew")
		}
	})
}

// elapseTo is leapTo for time that is meant to have really passed: the servers lose their notes of the leap.
func (s *scene) elapseTo(d time.Duration) {
	s.leapTo(d)
	for until := s.Wall().Add(12 * second); s.Wall().Before(until); s.Wait(second) { // for a checkpoint, or they would run it again
		s.put(bob, "elapsed", "v")
	}
	s.Kill(servers...)
	for _, id := range servers {
		image := s.Image(id)
		if image.DeleteRange([]byte{'M'}, []byte{'N'}); disk.CommitAndSync(image) != nil {
			s.Fatal("the notes stay")
		}
		s.StartOn(id, image)
	}
	s.put(bob, "elapsed", "v")
}

func (s *scene) expectNoRepeat() {
	s.Helper()
	var failure error
	s.Do(alice, func(c *session.Session) {
		c.StartTxn(keyedCredit, 2*second, func(_ *session.TxnResult, err error) { failure = err })
	})
	s.await("the repeat has failed", 3*second, func() bool { return failure != nil })
}

func repeatAfterClocksRanAhead(t *testing.T, rules uint16, repeat func(*wideScene)) {
	playOn(t, sim.Setting{Shards: 1, Rules: rules}, func(s *wideScene) {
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
