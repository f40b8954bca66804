package scenariotest

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// takesAll plays a script with all of its parts, when it must do harm, and without each in turn, when it must do none.
func takesAll(t *testing.T, parts []string, script func(s *scene, has func(part string) bool) (isHarmed bool)) {
	t.Parallel()
	for _, without := range append(parts, "nothing") {
		t.Run("without "+without, func(t *testing.T) {
			play(t, sim.Setting{Rogue: a}, func(s *scene) {
				s.isBeyondPromise = true
				if isHarmed := script(s, func(part string) bool { return part != without }); isHarmed != (without == "nothing") {
					s.Fatalf("that harm is done is %t", isHarmed)
				}
			})
		})
	}
}

// A harm is the script of an open bug, and the parts that it takes. The test with all of them is in open_recovery_test.go.
type harm struct {
	parts  []string
	script func(s *scene, has func(part string) bool) (isHarmed bool)
}

func (h harm) needsEachPart(t *testing.T) {
	t.Parallel()
	for _, without := range h.parts {
		t.Run("without "+without, func(t *testing.T) { h.isAvertedWithout(t, without) })
	}
}

func (h harm) isAvertedWithout(t *testing.T, without string) {
	play(t, sim.Setting{Rogue: a, Lease: shortLease}, func(s *scene) {
		s.isBeyondPromise = true
		if h.script(s, func(part string) bool { return part != without }) {
			s.Fatal("harm is done")
		}
	})
}

func (s *scene) readsOld(client charter.ID) bool {
	r, err := s.try(client, get("k"), 8*second)
	return err == nil && string(r.Value) != "new"
}

func (s *scene) expectFrozen(id charter.ID) {
	s.Helper()
	s.Wait(3 * second)
	if !s.isReported(id) {
		s.Fatalf("the copy of %d is neither frozen nor salvaged", id)
	}
}

// tellOnlyTheTime loses all else that passes between a server and the councillors. Without the time it would be unseated within two seconds.
func tellOnlyTheTime(server charter.ID) sim.Tamper {
	return func(from, to charter.ID, f frame.Frame) frame.Frame {
		switch f.(type) {
		case *frame.TimeAsk, *frame.Time:
			return f
		}
		if from == server && slices.Contains(union.Councillors(), to) || to == server && slices.Contains(union.Councillors(), from) {
			return nil
		}
		return f
	}
}

func TestWhatAnOldDiskTakesToLoseAWrite(t *testing.T) {
	const rogue, unseen, cut = "a rogue", "the disk going back unseen", "the third member out of reach"
	takesAll(t, []string{rogue, unseen, cut}, func(s *scene, has func(string) bool) bool {
		if has(unseen) { // otherwise it can go back unseen only by under a second
			s.Cut(ids{b}, servers[charter.Seats:])
			s.Tamper(tellOnlyTheTime(b))
		}
		imageA, imageB := s.Image(a), s.Image(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.Kill(b)
		s.Tamper(nil)
		if s.Heal(); has(cut) {
			s.Isolate(c)
		}
		if has(rogue) {
			s.feignIgnorance(a)
			s.StartOn(a, imageA)
		}
		s.StartOn(b, imageB)
		if !s.readsOld(bob) {
			return false
		}
		if _, err := s.try(alice, get("k"), 5*second); !errors.Is(err, session.ErrGoneBack) {
			s.Fatalf("the client that has the receipt gets %v", err)
		}
		s.Heal()
		s.expectFrozen(c)
		return true
	})
}

func TestWhatAResumedMachineTakesToGiveAStaleRead(t *testing.T) {
	resumeBesideARogue().needsEachPart(t)
}

func resumeBesideARogue() harm {
	const rogue, memory, cut = "a rogue", "the memory", "the third member cut off"
	return harm{[]string{rogue, memory, cut}, func(s *scene, has func(string) bool) bool {
		snapshotA, snapshotB, imageB := newScene(s.T, s.seed, s.setting), newScene(s.T, s.seed, s.setting), s.Image(b)
		s.Isolate(c, bob)
		s.put(alice, "k", "new")
		if s.Heal(); !has(cut) {
			s.Isolate(bob)
			s.Wait(2 * second)
			s.Heal()
		}
		s.Isolate(a, b, c, bob)
		if has(rogue) {
			s.feignIgnorance(a)
			s.Resume(a, snapshotA.Stage, true)
		}
		if has(memory) {
			s.Resume(b, snapshotB.Stage, false)
		} else {
			s.StartOn(b, imageB)
		}
		return s.readsOld(bob)
	}}
}

func TestWhatARogueSurvivorTakesToLoseAWrite(t *testing.T) {
	const rogue, both = "a rogue", "a second lost disk"
	takesAll(t, []string{rogue, both}, func(s *scene, has func(string) bool) bool {
		image := s.Image(a)
		s.put(alice, "k", "new")
		if s.wipe(b); has(both) {
			s.wipe(c)
		}
		if has(rogue) {
			s.feignIgnorance(a)
			s.StartOn(a, image)
		}
		if changes := s.advice(); changes != nil {
			s.amend(changes...)
		}
		return s.readsOld(bob)
	})
}

// The firms take three members for gone that are only cut off, and begin the shard again without them.
func TestWhatAMistakenRecoverTakesToGiveAStaleRead(t *testing.T) { recoverByMistake().needsEachPart(t) }

func recoverByMistake() harm {
	const members, client = "all three members cut off", "the client cut off with them"
	return harm{[]string{members, client}, func(s *scene, has func(string) bool) bool {
		gone := ids{a, b}
		if has(members) {
			gone = append(gone, c)
		}
		if has(client) {
			s.Isolate(append(ids{bob}, gone...)...)
		} else {
			s.Isolate(gone...)
		}
		s.recoverAsAdvised(gone...)
		s.put(alice, "k", "new")
		return s.readsOld(bob)
	}}
}

// The firms sign a `recover` for members that are only cut off, and think better of it. A rogue publishes it later.
func TestWhatAnAbandonedRecoverTakesToLoseAWrite(t *testing.T) {
	publishAbandonedRecover().needsEachPart(t)
}

func publishAbandonedRecover() harm {
	const sameEpoch, sameCharter = "the same epoch", "the same charter"
	return harm{[]string{sameEpoch, sameCharter}, func(s *scene, has func(string) bool) bool {
		abandoned := chartertest.Propose(s.Charter(), s.emptying())
		if !has(sameEpoch) {
			s.Kill(b)
			s.Start(b)
		}
		if !has(sameCharter) {
			s.amend(charter.Change{Kind: charter.SetTerm, Name: "absence", Term: "11m"})
		}
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.publish(abandoned)
		s.Wait(5 * second)
		if !s.readsOld(bob) {
			return false
		}
		s.expectFrozen(c)
		return true
	}}
}

// Revisions never repeat, but before rules 4 a count of puts does.
func TestWhatAVersionTakesToRepeat(t *testing.T) { repeatAVersion().needsEachPart(t) }

func repeatAVersion() harm {
	const third = "a third lost disk"
	return harm{[]string{third}, func(s *scene, has func(string) bool) bool {
		backup := s.backUp(b)
		s.put(alice, "k", "seen")
		seen := s.must(bob, get("k"))
		if s.wipe(a, b); has(third) {
			s.wipe(c)
		}
		s.StartOn(b, backup)
		s.recoverAsAdvised()
		s.put(alice, "k", "unseen")
		return s.must(bob, get("k")).Version == seen.Version
	}}
}
