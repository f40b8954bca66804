package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

var lateSeeds = []uint64{20, 21, 22, 23, 24, 25, 26, 27}

// expectNothingLost signs whatever status advises until the shard serves, and starts the servers that were gone. Each write must be served, or come back from a salvage file.
func (s *scene) expectNothingLost(gone ...charter.ID) {
	s.Helper()
	for round := 0; ; round++ {
		if _, err := s.try(bob, get("k"), 20*second); err == nil {
			s.Start(gone...)
			s.Wait(10 * second)
			s.applySalvage()
			s.expect(bob, "k", "new")
			s.expect(bob, "last", "acked")
			return
		}
		if round == 6 {
			s.Fatalf("no advice makes the shard serve: %+v", s.status().Shards[0])
		}
		if changes := s.advice(gone...); changes != nil {
			s.Log("signing round", round, "with", len(changes), "changes")
			s.amend(changes...)
			s.Wait(30 * second)
		}
	}
}

func (s *scene) standInWrites(away charter.ID, more func()) {
	s.isBeyondPromise = true
	s.Wait(2 * second)
	s.Kill(away)
	s.put(alice, "k", "new")
	if more != nil {
		more()
	}
	s.Wait(2 * second)
	s.put(alice, "last", "acked")
	for _, id := range (ids{a, b, c, x}) {
		if id != away {
			s.Kill(id)
		}
	}
}

func playLate(t *testing.T, name string, f func(*scene)) {
	t.Run(name, func(t *testing.T) { play(t, sim.Setting{Lease: shortLease}, f, lateSeeds...) })
}

// The records and the stand-in both start as the council decides on an older base. "early" is the control.
func TestRecordsAndALedgerThatBothComeLateLoseNothing(t *testing.T) {
	labtest.Thorough(t)
	for _, base := range []string{"empty", "backup"} {
		for _, when := range []string{"early", "late"} {
			playLate(t, base+"-"+when, func(s *scene) {
				older := s.backUp(b)
				for i := range 5 {
					s.put(alice, "k", fmt.Sprint("middle", i))
					s.Wait(2 * second)
				}
				s.standInWrites(c, nil)
				if s.wipe(a, b); base == "backup" {
					s.StartOn(b, older)
				}
				if when == "early" {
					s.Start(c, x)
				} else {
					s.certifyLate(s.advice(c, x)[:1], func(ids) { s.Start(c, x) })
				}
				s.expectNothingLost()
			})
		}
	}
}

// H3605. A status that is asked of a dead server must not be awaited once that is back.
func TestARestoreIsAdvisedPromptlyAfterAStandInIsGone(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.standInWrites(a, nil)
		s.Start(a)
		s.wipe(b)
		s.wipe(c)
		s.advice(x)
	}, lateSeeds...)
}

func TestALateStandInLosesNothingWhateverFailsNext(t *testing.T) {
	labtest.Thorough(t)
	begin := func(s *scene, away charter.ID, more func()) {
		s.standInWrites(away, more)
		s.Start(away)
		for _, id := range (ids{a, b, c}) {
			if id != away {
				s.wipe(id)
			}
		}
		s.certifyLate(s.advice(x)[:1], func(ids) { s.Start(x) })
	}
	for name, away := range map[string]charter.ID{"a": a, "b": b, "c": c} {
		playLate(t, "away-"+name, func(s *scene) { begin(s, away, nil); s.expectNothingLost() })
	}
	playLate(t, "long", func(s *scene) {
		begin(s, c, func() {
			for i := range 300 {
				s.put(alice, fmt.Sprint("big", i), strings.Repeat("v", 30000))
			}
		})
		s.expectNothingLost()
		s.expect(bob, "big299", strings.Repeat("v", 30000))
	})
	playLate(t, "standin-lost-after-join", func(s *scene) { begin(s, c, nil); s.Wait(20 * second); s.wipe(x); s.expectNothingLost() })
	playLate(t, "standin-lost-joiner-restarts", func(s *scene) {
		begin(s, c, nil)
		s.Wait(20 * second)
		s.wipe(x)
		s.Kill(c)
		s.Start(c)
		s.expectNothingLost()
	})
	playLate(t, "standin-down-joiner-restarts", func(s *scene) {
		begin(s, c, nil)
		s.Wait(20 * second)
		s.Kill(c, x)
		s.Start(c)
		s.expectNothingLost(x)
	})
	playLate(t, "all-restart", func(s *scene) {
		begin(s, c, nil)
		s.Wait(20 * second)
		s.Kill(servers...)
		s.Start(servers...)
		s.expectNothingLost()
	})
	playLate(t, "joiner-wiped", func(s *scene) { begin(s, c, nil); s.Wait(20 * second); s.wipe(c); s.expectNothingLost() })
	playLate(t, "joiner-dead", func(s *scene) { begin(s, c, nil); s.Wait(20 * second); s.Kill(c); s.expectNothingLost(c) })
	playLate(t, "withheld-then-supplied", func(s *scene) {
		begin(s, c, nil)
		s.Tamper(drop[*frame.Supply](x, servers...))
		s.Wait(3 * time.Minute)
		s.status()
		s.Log("REASON", s.status().Shards[0].Reason)
		s.Tamper(nil)
		s.expectNothingLost()
	})
	playLate(t, "withheld-then-evicted", func(s *scene) {
		begin(s, c, nil)
		s.Tamper(drop[*frame.Supply](x, servers...))
		s.Wait(time.Minute)
		s.amend(charter.Change{Kind: charter.EvictServer, Name: union.Called(x), Key: union.Member(x).Key.String()})
		if _, err := s.try(bob, get("k"), 30*second); err != nil {
			s.Tamper(nil)
			s.recoverAsAdvised(x)
		}
	})
}

// Two restores from one base. The first has never served.
func TestTwoLateRestoresFromOneBaseLoseNothing(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older := s.backUp(b)
		s.put(alice, "k", "new")
		s.put(alice, "last", "acked")
		s.Wait(2 * second)
		newest := s.backUp(a)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		first := changes[0].Base
		again := s.backUp(b)
		s.certifyLate(changes, func(ids) { s.Kill(b, x, y) })
		s.wipe(x, y)
		s.StartOn(b, again)
		changes = s.advice()
		if changes[0].Base != first {
			s.Skip("another base")
		}
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		s.certifyLate(changes, func(ids) { s.StartOn(a, newest) })
		s.expectNothingLost()
	}, lateSeeds...)
}

// L3323: no write in a late stand-in's ledger is lost. The seed chooses who restarts.
func TestAStandInsLedgerOutlastsALateEraAndRestarts(t *testing.T) {
	seeds := []uint64{20, 21, 22, 23}
	for more := range *sequences {
		seeds = append(seeds, 24+more)
	}
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		chance := rand.New(rand.NewPCG(s.seed, 3323))
		s.Wait(2 * second)
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.put(alice, "last", "acked")
		s.Kill(a, b, x)
		s.Start(c)
		s.wipe(a, b)
		s.certifyLate(s.advice(x)[:1], func(ids) { s.Start(x) })
		for range chance.IntN(3) {
			s.Wait(time.Duration(chance.IntN(4000)) * time.Millisecond)
			id := ids{a, b, c, x}[chance.IntN(4)]
			s.Log("restarting", id)
			s.Kill(id)
			s.Start(id)
		}
		s.expectNothingLost()
	}, seeds...)
}

// A better disk starts as the council decides, twice in a row. The first era has never served.
func TestASecondLateEraLosesNothingOfABetterDisk(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		oldest := s.backUp(b)
		s.put(alice, "k", "middle")
		s.Wait(2 * second)
		middle := s.backUp(c)
		s.put(alice, "k", "newest")
		s.Wait(2 * second)
		newest := s.backUp(a)
		s.wipe(a, b, c)
		s.StartOn(b, oldest)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		s.certifyLate(changes, func(ids) { s.StartOn(c, middle) })
		s.expectEraToAwait(c)
		changes = s.advice()
		changes[0].Seats = append(changes[0].Seats[:1], union.Called(x), union.Called(y))
		s.certifyLate(changes, func(ids) { s.StartOn(a, newest) })
		if _, err := s.try(bob, get("k"), 20*second); err != nil {
			s.recoverAsAdvised()
		}
		s.Wait(10 * second)
		s.applySalvage()
		s.expect(bob, "k", "newest")
	}, 20, 21, 22, 23)
}

// No race: a frozen copy is left from one restore, which has served, when a second is needed.
func TestACopyFromBeforeOneRestoreHoldsUpNoSecond(t *testing.T) {
	labtest.Thorough(t)
	finish := func(s *scene) {
		s.put(alice, "k", "kept")
		s.Wait(3 * second)
		backup := s.backUp(b)
		members := s.Epoch().Seats
		for _, m := range members {
			s.wipe(m.Server)
		}
		s.StartOn(b, backup)
		for range 4 {
			if changes := s.adviceWithin(time.Minute); changes != nil {
				s.amend(changes...)
				s.Log("signed")
			}
			s.Wait(time.Minute)
			if r, err := s.try(bob, get("k"), 20*second); err == nil {
				if string(r.Value) != "kept" || len(s.must(bob, get("another")).Value) > 0 {
					s.Fatalf("WRONG: k=%q", r.Value)
				}
				return
			}
		}
		s.Fatal("no advice makes the shard serve")
	}
	playLate(t, "member", func(s *scene) {
		s.isBeyondPromise = true
		var late *disk.Memory
		s.loseAllSince(func() { late = s.backUpAfter(200) })
		s.StartOn(c, late)
		s.expectFrozen(c)
		s.Wait(20 * second)
		finish(s)
	})
	playLate(t, "standin", func(s *scene) {
		s.standInWrites(c, func() {
			for range 200 {
				s.put(alice, "another", "given up")
			}
		})
		s.Start(c)
		s.wipe(a, b)
		s.amend(s.advice(x)[:1]...)
		s.Wait(time.Minute)
		s.expect(bob, "k", "old")
		s.Start(x)
		s.expectFrozen(x)
		s.awaitHome()
		s.Wait(20 * second)
		finish(s)
	})
}
