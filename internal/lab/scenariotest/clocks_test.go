package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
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
		first, written := s.misleadOneShard()
		firstRead := session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte(first)}}}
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
	playCarried(t, 1, func(s *wideScene) {
		s.Kill(servers[3:]...)
		s.SetClock(c, -3*second)
		s.Wait(10 * second)
		s.must(alice, session.Op{Kind: reference.Put, Key: []byte("k"), IdempotencyKey: "once"})
	})
}

// L2008. After a day's outage, two members' clocks are where they stopped.
func TestARepeatAppliesOnceThoughTwoClocksWereADayBehind(t *testing.T) {
	playCarried(t, 1, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.openAccounts("0", "payee")
		s.Kill(servers...)
		setRight := func(members ...charter.ID) {
			for _, id := range members {
				s.SetClock(id, 25*time.Hour)
			}
		}
		setRight(alice, bob, a)
		s.payAfterAnOutageAndRepeat(func() {
			setRight(servers...)
			s.Start(servers...) // three firms cannot tell an outage from their own fast clocks
			s.Wait(5 * second)
		})
	})
}

// W185.
func TestNoVersionRepeatsAfterARestore(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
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

// W2202. All the clocks of one shard are slow. A transfer is prepared on both accounts. One deposit is answered, and only then is another sent.
func TestAddsKeepTheirRealOrderBesideASlowClock(t *testing.T) {
	playCarried(t, 2, func(s *wideScene) {
		s.openAccounts("0", debtor, creditor)
		for _, id := range twoShards.Home(1) {
			s.SetClock(id, -15*moment)
		}
		s.Wait(2 * second)
		transfer := []*reference.Txn{s.signed(reference.Txn{Actions: []reference.Action{credit(debtor, -1), credit(creditor, 1)}})}
		deposit := func(key string) uint64 {
			r, err := s.beginTxn(session.Txn{Then: []session.Action{addOne(key)}})()
			if err != nil {
				s.Fatal(err)
			}
			return r.Revision
		}
		outcome, _ := reference.ParseResult(s.decide(transfer, s.carry(1, transfer))[0].Result)
		if outcome.Vote.State != reference.Committed {
			s.Fatal("the transfer is", outcome.Vote.State)
		}
		if earlier, later, moved := deposit(debtor), deposit(creditor), outcome.Vote.Revision; later < moved && moved < earlier {
			s.Error("the later deposit lies before the transfer, and the earlier after it")
		}
	})
}

// H2016.
func TestPaymentsGoOnOnceClocksThatRanAheadAreRight(t *testing.T) {
	payOnceClocksAreRight(t, new(twoShards.Home(0))[:], false)
}

// runAhead sets some clocks ahead for three seconds.
func (s *scene) runAhead(fast []charter.ID, by time.Duration) {
	for _, ahead := range []time.Duration{by, 0} {
		for _, id := range fast {
			s.SetClock(id, ahead)
		}
		s.Wait(3 * second)
	}
}

func payOnceClocksAreRight(t *testing.T, fast []charter.ID, putsFirst bool) {
	playCarried(t, 2, func(s *wideScene) {
		s.isBeyondPromise = true
		s.openAccounts("10", debtor, creditor)
		if s.runAhead(fast, 8*time.Hour); putsFirst {
			s.put(alice, "k", "new") // from which the client hears of a leap
		}
		if _, err := s.beginTxn(paymentOfOne)(); err != nil {
			s.Error("the payment fails:", err)
		}
	})
}

// K22.
func TestPaymentsGoOnBetweenShardsWhoseClocksAreApart(t *testing.T) {
	playCarried(t, 2, func(s *wideScene) {
		s.openAccounts("10", debtor, creditor)
		for _, id := range twoShards.Home(0) {
			s.SetClock(id, -3*second)
		}
		s.Wait(10 * second)
		if _, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte(debtor)}, addOf(creditor)}})(); err != nil {
			s.Error("the payment fails:", err)
		}
	})
}

// W2621 and K4.
func TestRevisionsFollowRealTimeWhateverTheClocksShow(t *testing.T) {
	const ms = time.Millisecond
	for name, offsets := range map[string][]time.Duration{
		"two fast": {300 * ms, 300 * ms}, "two fast followers": {0, 400 * ms, 300 * ms}, "two slow": {-300 * ms, 0, -300 * ms},
		"one very slow": {0, -5 * second}, "three very fast": {time.Hour, time.Hour, time.Hour},
		"all differ": {450 * ms, 300 * ms, 200 * ms, -450 * ms, -300 * ms, 70 * ms, -100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Shards: 4}, func(s *scene) {
				home := s.Charter().Home(0)
				others := slices.DeleteFunc(slices.Clone(s.Charter().Servers()), func(id charter.ID) bool { return slices.Contains(home[:], id) })
				for i, id := range slices.Concat(home[:], others)[:len(offsets)] {
					s.SetClock(id, offsets[i])
				}
				s.Wait(2 * second)
				s.expectPutsInOrder()
			})
		})
	}
}

// expectPutsInOrder puts a key of each shard in turn, and returns the last revision.
func (s *scene) expectPutsInOrder() (earlier uint64) {
	s.Helper()
	shards := s.Charter().Shards()
	for i := range 24 {
		later := s.put(s.Charter().Clients()[i%2], referencetest.Key(s.Charter(), charter.Shard(i%shards), "k"), fmt.Sprint(i))
		if later < earlier {
			s.Fatalf("the revision of write %d is %v before the last one's", i, time.Duration(earlier-later))
		}
		earlier = later
	}
	return earlier
}

// W2940 and L2943. Two firms each have one slow server.
func TestAFewSlowServersMoveNoShardsTime(t *testing.T) {
	for servers, slow := range map[int]time.Duration{16: 80 * time.Millisecond, 8: time.Hour} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			t.Parallel()
			playOn(t, sim.Setting{Firms: 4, Servers: servers, Shards: 8}, func(s *wideScene) {
				s.SetClock(a, -slow)
				s.SetClock(b, -slow)
				s.Wait(4 * second)
				if last := s.expectPutsInOrder(); s.Wall().Sub(reference.Time(last).Wall()) > second {
					s.Error("the write is backdated")
				}
			})
		})
	}
}

// W2942.
func TestARestartedServerHasTheSameTimeAsTheOthers(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Firms: 5, Shards: 8}, func(s *wideScene) {
		s.SetClock(a, -80*time.Millisecond)
		s.SetClock(b, -80*time.Millisecond)
		s.Wait(2 * second)
		s.Kill(servers[3])
		s.Wait(3 * second)
		s.Kill(servers[4])
		s.Start(servers[4])
		s.Wait(20 * second)
		s.expectPutsInOrder()
	})
}

// H2941.
func TestWritesGoOnBesideASlowClockAndADeadFirm(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Firms: 4}, func(s *wideScene) {
		s.SetClock(b, -time.Hour)
		s.Wait(8 * second)
		s.Kill(servers[3])
		s.Wait(65 * second)
		s.expectPutsInOrder()
	})
}

// L3000.
func TestOneServersAbsenceHandsNoShardToFastClocks(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		for _, id := range s.Charter().Home(0) {
			s.SetClock(id, time.Hour)
		}
		s.Wait(3 * second)
		s.Kill(servers[6])
		s.Wait(5 * second)
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "2h"}) // L3005
		s.Wait(3 * second)
		if ahead := reference.Time(s.put(alice, "k", "new")).Wall().Sub(s.Wall()); ahead > second {
			s.Error("the shard has leapt by", ahead)
		}
	})
}

// H3040.
func TestAServerThatRestartsWithASlowClockBesideADeadFirmStopsNoShard(t *testing.T) {
	t.Parallel()
	for seed := range labtest.Seeds(uint64(4)) {
		s := sim.NewStage(seed, sim.Setting{Firms: 4}, sim.Options{})
		four := s.Charter().Candidates(0)
		s.Wait(3 * second)
		s.Kill(four[3], four[1])
		s.SetClock(four[1], -time.Minute)
		s.Start(four[1])
		s.Wait(15 * second)
		for i := range 10 {
			isDone := false
			s.Call(s.Charter().Clients()[0], put("k", "new"), 3*second, func(_ *session.Result, err error) { isDone = err == nil })
			if !s.Await(3*second, func() bool { return isDone }) {
				t.Fatalf("seed %d: put %d fails", seed, i)
			}
			s.Wait(second)
		}
		if breach := s.End(); breach != nil {
			t.Error(breach)
		}
	}
}

// L3000 and L3044.
func TestFastClocksThatStartFirstTakeNoShardAhead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(servers...)
		for _, id := range (ids{a, b, c}) {
			s.SetClock(id, time.Hour)
			s.Start(id)
		}
		s.Wait(10 * second)
		s.Start(servers[3:]...)
		s.Wait(10 * second)
		if ahead := reference.Time(s.put(alice, "k", "new")).Wall().Sub(s.Wall()); ahead > second {
			s.Error("the shard has leapt by", ahead)
		}
	})
}

// H3001.
func TestAShardsClockGoesOnBesideASlowClockAndADeadFirm(t *testing.T) {
	playOn(t, sim.Setting{Firms: 4}, func(s *wideScene) {
		s.SetClock(b, -time.Hour)
		s.Wait(8 * second)
		s.Kill(servers[3])
		s.Wait(20 * second)
		if behind := s.Wall().Sub(reference.Time(s.put(s.Charter().Clients()[0], "k", "new")).Wall()); behind > 5*second {
			s.Error("the shard is behind by", behind, "and so cannot reach a payment's revision")
		}
	})
}

func (s *wideScene) payAfterAnOutageAndRepeat(between func()) {
	s.Start(a, b, c)
	s.forget(alice)
	s.Wait(5 * second)
	payment := session.Txn{Then: []session.Action{{Kind: reference.Add, Key: []byte("payee"), By: 1}}, IdempotencyKey: "once"}
	s.begin(payment)
	s.Wait(6 * second)
	between()
	s.forget(alice)
	s.mustCommit(payment)
	if has := s.onAccount(get("payee"), 5); has != "1" {
		s.Errorf("one payment and its repeat have left %s", has)
	}
}
