package scenariotest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// L3002, which is the rest of L2008. After a day's outage, the clocks of two firms of four, and the client's, are where they stopped.
func TestARepeatAppliesOnceThoughHalfOfTheClocksWereSlow(t *testing.T) {
	playOn(t, sim.Setting{Firms: 4, Shards: 1}, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		client, payee := s.Charter().Clients()[0], []byte("payee")
		commit := func(name string, action session.Action) (result *session.TxnResult) {
			s.Helper()
			var err error
			s.Do(client, func(c *session.Session) {
				c.StartTxn(session.Txn{Then: []session.Action{action}, IdempotencyKey: name}, 20*second, func(r *session.TxnResult, failure error) { result, err = r, failure })
			})
			s.await("the transaction has ended", 21*second, func() bool { return result != nil || err != nil })
			if err != nil {
				s.Fatal(err)
			}
			return result
		}
		commit("", session.Action{Kind: reference.Put, Key: payee, Value: []byte("0")})
		setRight := func(members ...charter.ID) {
			for _, id := range members {
				s.SetClock(id, 25*time.Hour)
			}
		}
		all := s.Charter().Candidates(0)
		s.Kill(all...)
		setRight(all[2:]...)
		s.Start(all...)
		s.Wait(10 * second)
		s.Do(client, func(c *session.Session) {
			c.StartTxn(session.Txn{Then: []session.Action{addOf("payee")}, IdempotencyKey: "once"}, 5*second, func(*session.TxnResult, error) {})
		})
		s.Wait(6 * second)
		setRight(all[0], all[1], client)
		s.Wait(15 * second)
		s.forget(client)
		commit("once", addOf("payee"))
		if has := commit("", session.Action{Kind: reference.Get, Key: payee}).Effects[0].Value; string(has) != "1" {
			s.Errorf("one payment and its repeat have left %s", has)
		}
	})
}

// W3003. A right server is down for a while, beside two fast clocks.
func TestRevisionsKeepTheirOrderWhenARightClockReturns(t *testing.T) {
	playOn(t, sim.Setting{Firms: 5, Shards: 8}, func(s *wideScene) {
		all := s.Charter().Servers()
		for _, id := range all[:2] {
			s.SetClock(id, 150*time.Millisecond)
		}
		s.Wait(2 * second)
		s.Kill(all[4])
		s.Wait(3 * second)
		s.Start(all[4])
		for began := s.Wall(); s.Wall().Sub(began) < 2*second; {
			s.expectPutsInOrder()
		}
	})
}

// W3043. No majority of the clocks that run agrees.
func TestRevisionsKeepTheirOrderBesideTwoFastClocksOfFour(t *testing.T) {
	playOn(t, sim.Setting{Firms: 5, Shards: 8}, func(s *wideScene) {
		all := s.Charter().Servers()
		s.SetClock(all[0], 5*second)
		s.SetClock(all[1], 5*second)
		s.Wait(2 * second)
		s.Kill(all[4])
		for range 20 {
			s.expectPutsInOrder()
		}
	})
}

// H3045. Only half of the slow clocks are set right, and one of those restarts.
func TestEpochsStayOnceAShardsSlowClocksAreSetRight(t *testing.T) {
	playOn(t, sim.Setting{Firms: 6}, func(s *wideScene) {
		all := s.Charter().Candidates(0)
		for _, id := range all {
			s.SetClock(id, -10*second)
		}
		s.Wait(15 * second)
		s.Kill(all[5])
		for _, id := range all[:3] {
			s.SetClock(id, 0)
		}
		s.Wait(3 * second)
		s.Kill(all[0])
		s.Start(all[0])
		s.Wait(5 * second)
		before := s.Epoch().Number
		if s.Wait(20 * second); s.Epoch().Number > before+2 {
			s.Error(s.Epoch().Number-before, "epochs have passed")
		}
	})
}

// H3180. A shard can open before its leader has heard most clocks. No deadline may be taken from the time that it has until then.
func TestAUnionsFirstTransactionIsNotDatedBeforeItsTimeIsKnown(t *testing.T) {
	t.Parallel()
	for seed := range labtest.Seeds(uint64(6)) {
		s := &scene{T: t, Stage: sim.NewStage(seed, sim.Setting{}, sim.Options{})}
		s.Isolate(servers[3:]...)
		s.Wait(2*second + time.Duration(seed)*8*moment)
		s.Heal()
		if _, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("first")}}})(); err != nil {
			t.Error("seed", seed, err)
		}
		s.Wait(second)
		if _, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("second")}}})(); err != nil {
			t.Error("seed", seed, err)
		}
		s.End()
	}
}

// H2016.
func TestStatusShowsThatRevisionsHaveRunAhead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		for _, ahead := range []time.Duration{0, 8 * time.Hour} {
			s.leapTo(ahead)
			s.leapTo(0)
			s.put(alice, "k", "new")
			if shown := s.status().RevisionsAhead; shown.Round(time.Minute) != ahead {
				s.Errorf("revisions are %v ahead, and status shows %v", ahead, shown)
			}
		}
	})
}

// W3181. Most clocks have once run ahead, so that a `recover` with the true time is hours before the writes that it loses.
func TestARestoreHidesNothingWhileRevisionsAreAhead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.leapTo(8 * time.Hour)
		s.leapTo(0)
		var cut uint64
		s.loseAllSince(func() { cut = s.put(alice, "k", "lost") })
		if again := s.put(alice, "k", "new"); again <= cut {
			s.Error("a lost revision may come again")
		}
		if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: cut}); !errors.Is(err, session.ErrCompacted) {
			s.Errorf("a listing at the revision of the lost write gives %+v, %v", l, err)
		}
		s.expectListing(0, "k=new")
	})
}

// W3300, W3380 and H3301. One shard's servers go down first, and come back first, or its leader stays. They see the same after a short outage
// as after a longer one with slow clocks, in which others have given out later revisions. The councillors tell them, so their writes need not wait.
func TestServersThatAreBackFirstBackdateNoWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		outage, slow time.Duration
		stay         int
	}{
		"at once": {}, "after minutes": {outage: 2 * time.Minute}, "after an hour": {outage: time.Hour},
		"slow": {slow: 30 * second}, "a little slow": {slow: 5 * second}, "slow beside their leader": {slow: time.Hour, stay: 1},
	} {
		t.Run(name, func(t *testing.T) {
			playCarried(t, 2, func(s *wideScene) {
				s.isBeyondPromise = true // the oracle judges by the true time
				first, key := new(s.Charter().Home(0))[c.stay:], s.key(0, 0)
				s.put(alice, key, "old")
				s.Kill(first...)
				s.Wait(15 * second)
				earlier := s.put(alice, s.key(1, 0), "earlier")
				s.Kill(slices.DeleteFunc(slices.Clone(servers), func(id charter.ID) bool { return id == s.Charter().Home(0)[0] })...)
				s.leapTo(c.outage)
				for _, id := range first {
					s.SetClock(id, c.outage-c.slow)
				}
				s.Start(first...)
				s.Wait(3 * second)
				s.expect(bob, key, "old")
				early := s.put(alice, key, "early")
				if early < earlier {
					s.Error("the first put's revision is lower by", time.Duration(earlier-early))
				}
				earlier = early
				s.Start(servers...)
				if later := s.put(alice, key, "later"); later < earlier {
					s.Error("the later put's revision is lower by", time.Duration(earlier-later))
				}
				s.expect(bob, key, "later")
			})
		})
	}
}

// H3563. The time is ahead of all clocks. Two servers stay up through an outage, after which one firm stays down.
func TestWritesDoNotWaitOutAnOutageAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.runAhead(servers, time.Hour)
		earlier := s.put(alice, "k", "old")
		s.Kill(servers[2:]...)
		s.Wait(45 * second)
		s.Start(servers[2:6]...)
		if later := s.put(alice, "k", "new"); later < earlier {
			s.Error("the later put's revision is lower")
		}
	})
}

func (s *scene) expectWritesToWait(key string) {
	s.Helper()
	client := s.Charter().Clients()[0]
	if _, err := s.try(client, put(key, "early"), 8*second); err == nil {
		s.Error("a put is answered")
	}
	s.must(client, get(key))
}

// H3302. A shard's three servers are back alone, and one has kept an earlier time than the others. Each is only half of its firm.
func TestThreeServersWithDifferentTimesMakeTransactions(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Firms: 4, Servers: 8, Shards: 1}, func(s *wideScene) {
		home := s.Charter().Home(0)
		s.Kill(s.Charter().Councillors()...) // so that it keeps its seat
		s.Kill(home[1])
		s.Wait(30 * second)
		s.Kill(s.Charter().Servers()...)
		s.Start(slices.Concat(home[:], s.Charter().Councillors())...)
		s.Wait(3 * second)
		s.expectPutsInOrder() // H3301
		s.Start(slices.DeleteFunc(slices.Clone(s.Charter().Servers()), func(id charter.ID) bool {
			return !slices.ContainsFunc(home[:], func(member charter.ID) bool { return s.Charter().Member(member).Firm == s.Charter().Member(id).Firm })
		})...)
		s.Wait(5 * second)
		s.expectATransaction()
	})
}

// H3302.
func TestThreeServersMakeTransactionsThoughOneHasKeptNoTime(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(servers...)
		s.Start(a, b)
		s.wipe(c)
		s.Wait(4 * second)
		s.Wait(3 * second)
		s.expectPutsInOrder() // H3301
		s.Start(servers[3:5]...)
		s.expectATransaction()
	})
}

func (s *scene) expectATransaction() {
	s.Helper()
	isMade := false
	s.Do(s.Charter().Clients()[0], func(c *session.Session) {
		c.StartTxn(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("paid")}}}, 5*second, func(_ *session.TxnResult, err error) { isMade = err == nil })
	})
	s.await("the transaction is made", 5*second, func() bool { return isMade })
}
