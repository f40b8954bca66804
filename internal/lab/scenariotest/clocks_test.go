package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// K4 and W2202. Reads at a revision, watches and the order of adds all go by revisions.
func TestOneSlowClockPutsNoWriteBeforeAnEarlierOne(t *testing.T) {
	for seat := range charter.Seats {
		t.Run(fmt.Sprint("seat", seat), func(t *testing.T) {
			play(t, sim.Setting{Shards: 2}, func(s *scene) {
				slow, prompt := s.retardOneShard(seat)
				earlier, began := s.put(alice, prompt, "first"), s.Wall()
				if later := s.put(bob, slow, "second"); later < earlier {
					s.Errorf("the later write's revision is %v before the earlier one's", time.Duration(earlier-later))
				}
				if took := s.Wall().Sub(began); took > 100*time.Millisecond || s.Epoch().Number > 1 {
					s.Errorf("it took %v, in epoch %d", took, s.Epoch().Number)
				}
			})
		})
	}
}

// K4. A gateway serves STM's first read as a transaction, and the others at that one's revision.
func TestSTMMissesNoWriteBesideSlowClocks(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		first, written := s.retardOneShard(0, 1, 2)
		firstRead := session.AtPresent(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte(first)}}})
		earlier := s.beginTxn(firstRead) // whose round the next must not share
		s.put(alice, written, "new")
		read, err := s.beginTxn(firstRead)()
		if _, failure := earlier(); err != nil || failure != nil {
			s.Fatal(err, failure)
		}
		page, err := outcomeOf(s, s.Session(alice).Range, session.Range{Span: reference.Only([]byte(written)), Revision: read.Revision})
		if err != nil || len(page.Records) == 0 {
			s.Errorf("an acknowledged write is missed: %v", err)
		}
	})
}

// H2442. No spare server can take the slow member's seat.
func TestAClockThatIsSecondsSlowStopsNoIdempotentWrite(t *testing.T) {
	playUnderRules(t, 1, func(s *wideScene) {
		s.Kill(servers[3:]...)
		s.SetClock(c, -3*second)
		s.Wait(10 * second)
		s.must(alice, session.Op{Kind: reference.Put, Key: []byte("k"), IdempotencyKey: "once"})
	})
}

// L2008. After a day's outage, two members' clocks are where they stopped.
func TestARepeatAppliesOnceThoughTwoClocksWereADayBehind(t *testing.T) {
	playUnderRules(t, 1, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.openAccounts("0", "payee")
		s.Kill(servers...)
		setRight := func(members ...charter.ID) {
			for _, id := range members {
				s.SetClock(id, 25*time.Hour)
			}
		}
		setRight(alice, bob, a)
		s.Start(a, b, c)
		s.forget(alice)
		s.Wait(5 * second)
		payment := session.Txn{Then: []session.Action{{Kind: reference.Add, Key: []byte("payee"), By: 1}}, IdempotencyKey: "once"}
		s.begin(payment)
		s.Wait(6 * second)
		setRight(servers...)
		s.Wait(5 * second)
		s.forget(alice)
		s.mustCommit(payment)
		if has := s.onAccount(get("payee"), 5); has != "1" {
			s.Errorf("one payment and its repeat have left %s", has)
		}
	})
}

// W185.
func TestNoVersionRepeatsAfterARestore(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Rules: charter.FourthRules}, func(s *scene) {
		s.isBeyondPromise = true
		s.put(alice, "other", "old")
		if repeatAVersion().script(s, func(string) bool { return true }) {
			s.Error("a version has come again for another value")
		}
		s.put(alice, "new", "1")
		if s.put(alice, "new", "2"); s.must(bob, get("new")).Version != 2 {
			s.Error("a key that is created after the restore does not count its puts")
		}
		key := []byte("other")
		r, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: key}, {Kind: reference.Get, Key: key}}})()
		if err != nil || len(r.Uncounted()) != 1 {
			s.Errorf("a get after the put at which a version leaps gives %+v, %v", r, err)
		}
	})
}
