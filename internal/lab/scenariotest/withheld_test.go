package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// H1400. The three catch up with each other, and one has a tail of an earlier epoch, which is no base.
func TestThreeMembersOnBackupsGetAdvice(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true
		ofA, ofB := s.backUp(a), s.backUp(b)
		s.put(alice, "in a tail", "1")
		ofC, before := s.backUp(c), s.Epoch().Number
		s.Kill(b)
		s.Start(b)
		s.await("the epoch has changed", 10*second, func() bool { return s.Epoch().Number > before })
		s.awaitHome()
		s.put(alice, "in no backup", "1")
		s.Wait(5 * second)
		s.Kill(a, b, c)
		s.StartOn(a, ofA)
		s.StartOn(b, ofB)
		s.StartOn(c, ofC)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expect(alice, "k", "old")
	})
}

// H1402. The reserve has the last records and has truncated its ledger. Only the stand-in after it has the entries since.
func TestAFormerReserveWithTheLastRecordsIsGivenTheLedger(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, Stage: sim.NewStage(0, sim.Setting{Servers: 14, Retention: second, Absence: 12 * second}, sim.Options{})}
	client, candidates := s.Charter().Clients()[0], s.Charter().Candidates(0)
	writeFor := func(seconds int, value string) {
		for range seconds {
			s.put(client, "k", value)
			s.Wait(second)
		}
	}
	s.Wait(second)
	writeFor(2, "at home")
	s.Kill(candidates[2:]...)
	writeFor(25, "with the reserve")
	reserve := s.Epoch().Seats[2].Server
	s.Kill(reserve)
	s.Start(candidates[3:]...)
	writeFor(8, "new")
	s.wipe(candidates[:2]...)
	s.Start(reserve, candidates[2])

	advice := ""
	for tries := 0; advice == ""; tries++ {
		since := s.Session(client).Poll()
		s.Wait(second)
		status := s.Session(client).Status(since)
		if advice = status.NeededAmendment(s.Charter()); tries == 20 {
			t.Fatal("status advises nothing:", status.Shards[0].CheckGathered(s.Charter()))
		}
	}
	s.Session(client).Publish(chartertest.Propose(s.Charter(), s.changesOf(advice)...))
	s.expect(client, "k", "new")
	if breach := s.End(); breach != nil {
		t.Error(breach)
	}
}

// H1201. A copy with a ledger never begins an empty era, so the stand-in must not be the first of the three.
func TestAShardBeginsEmptyBesideAStandInsLedger(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.isBeyondPromise = true
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Kill(a, b)
		s.Wait(10 * second)
		s.recoverAsAdvised(a, b, c)
		s.put(alice, "k", "afresh")
	})
}

// H1204. Each question to a server that answers only pings takes a time-out.
func TestAStandInFillsWithoutGleaningFirst(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		gleanings := 0
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if want, ok := f.(*frame.Want); ok && from == x && want.AsksForStamp() {
				gleanings++
			}
			return drop[*frame.Supply](a, x)(from, to, f)
		})
		s.Kill(b)
		if s.Wait(10 * second); gleanings > 0 {
			s.Errorf("it has asked %d questions whose answers it could not use", gleanings)
		}
		s.Tamper(nil)
		s.expect(bob, "k", "new")
	})
}

// H1205. The survivor has no receipt as new as c's, but its ledger passes through a later base.
func TestACopyIsKnownToBeKeptByALaterBase(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			supply, isSupply := f.(*frame.Supply)
			if _, isReceipt := f.(*frame.Finals); to == b && (isReceipt || isSupply && len(supply.Entries) == 0) {
				return nil
			}
			return f
		})
		s.put(alice, "k", "new")
		s.Wait(3 * second)
		s.Kill(c)
		s.await("c is replaced", 10*second, func() bool { return !s.isSeated(c) })
		members := new(s.Epoch().Seats).Servers()
		s.Wait(moment)
		s.wipe(slices.DeleteFunc(members[:], func(id charter.ID) bool { return id == b })...)
		s.Tamper(nil)
		s.recoverAsAdvised()
		for range 10 {
			s.put(alice, "k", "newer")
			s.Wait(second)
		}
		s.Start(c)
		s.awaitHome()
	})
}
