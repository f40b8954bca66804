package scenariotest

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// certifyLate publishes a restore, and has the council decide on its proposal only after something else has happened.
func (s *scene) certifyLate(changes []charter.Change, meanwhile func(named ids)) {
	s.Helper()
	s.isBeyondPromise = true // the oracle knows of no write that returns
	held := s.holdProposals()
	s.amend(changes...)
	s.await("the epoch is signed", 4*shortLease, func() bool { return *held != nil })
	r, proposal := s.Charter().NewestRecovery(0), *held
	meanwhile(r.Seats[:])
	s.Tamper(nil)
	s.Send(servers[6], s.Charter().Councillors()[0], proposal)
	s.await("the era is certified", 10*second, func() bool { return s.Epoch().Era == r.Era })
}

func (s *scene) expectEraToAwait(id charter.ID) {
	s.Helper()
	if _, err := s.try(bob, get("k"), 20*second); err == nil {
		s.Fatal("the era has begun beside a better disk")
	}
	if why := s.status().Shards[0].Reason; !strings.Contains(why, " says that it has survived") && !strings.Contains(why, " has its last records") {
		s.Fatalf("status does not wait for %d: %s", id, why)
	}
}

// L3323. The seed chooses the base, the better disk, and who restarts.
func TestNoEraBeginsOnAProposalFromBeforeABetterDiskStarted(t *testing.T) {
	seeds := []uint64{20, 21, 22, 23}
	for more := range *sequences {
		seeds = append(seeds, 24+more)
	}
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		chance := rand.New(rand.NewPCG(s.seed, 3323))
		upset := func(some ids) {
			for _, id := range some {
				if chance.IntN(3) == 0 {
					s.Kill(id)
					s.Start(id)
				}
			}
			if chance.IntN(4) == 0 {
				s.amend(setTerm("retention", (2*time.Hour + time.Duration(s.Charter().Version())*time.Hour).String()))
			}
			s.Wait(time.Duration(1+chance.IntN(12)) * second)
		}
		older := s.backUp(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.put(alice, "last", "with no stored receipt")
		better := []func(charter.ID) *disk.Memory{s.backUp, s.Image}[chance.IntN(2)](c)
		if s.wipe(a, b, c); chance.IntN(2) == 0 {
			s.StartOn(b, older)
		}
		changes := s.advice()
		if chance.IntN(2) == 0 || changes[0].Seats[0] == union.Called(c) {
			changes[0].Seats = append(changes[0].Seats[:1], union.Called(x), union.Called(y))
		}
		s.certifyLate(changes, func(named ids) {
			s.StartOn(c, better)
			upset(named)
		})
		upset(servers)
		s.expectEraToAwait(c)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
		s.expect(bob, "last", "with no stored receipt")
	}, seeds...)
}

// L3323, where the better disk has the shorter ledger.
func TestNoLateEraBeginsBesideABackupOfAShorterBranch(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		var longer *disk.Memory
		s.loseAllSince(func() { longer = s.backUpLongAfter(200) })
		s.expectWhole()
		s.put(alice, "k", "newest")
		s.Wait(2 * second)
		better := s.backUp(a)
		s.wipe(servers...)
		s.StartOn(c, longer)
		s.Wait(10 * second)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(c), union.Called(x), union.Called(y)}
		s.certifyLate(changes, func(ids) { s.StartOn(a, better) })
		s.expectEraToAwait(a)
		s.recoverAsAdvised()
		s.expect(bob, "k", "newest")
	})
}

// L3323.
func TestALateEraBeginsOnceTheBetterDiskIsEvictedOrLongSilent(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		backup := s.backUp(a)
		s.wipe(a, b, c)
		s.Wait(2 * second)
		s.certifyLate([]charter.Change{s.emptying()}, func(ids) {
			s.Kill(b, c, x, y, servers[5]) // or they would fetch those writes too
			s.StartOn(a, backup)
			s.Wait(12 * second)
		})
		s.Start(x, y, servers[5])
		if s.expectEraToAwait(a); s.seed < 20 {
			s.amend(charter.Change{Kind: charter.EvictServer, Name: union.Called(a), Key: union.Member(a).Key.String()})
		} else {
			s.Kill(a)
			s.expectEraToAwait(a)
			s.Wait(time.Minute)
		}
		if _, err := s.try(bob, put("k", "afresh"), 15*second); err != nil {
			s.Fatal(err, s.status().Shards[0].Reason)
		}
	}, 20, 21)
}
