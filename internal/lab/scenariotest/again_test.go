package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestABackupFromBeforeARecoverIsStillABase(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		nightly := s.backUp(b)
		s.put(alice, "later", "lost")
		s.Wait(5 * second)
		s.wipe(a, b)
		s.recoverAsAdvised()
		s.awaitHome()
		s.Wait(10 * second)

		s.wipe(a, b, c)
		s.StartOn(b, nightly)
		s.Wait(30 * second) // it has long since given up proving that its records were kept
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}

// Two servers crash again and again, until their operators put them on last night's snapshots.
func TestAnOldDiskIsKnownAfterManyRestarts(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		imageA, imageB := s.Image(a), s.Image(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.Kill(a, b, c)
		for range frame.MaxSeals {
			for _, id := range (ids{a, b}) {
				s.Start(id)
				s.Wait(10 * moment)
				s.Kill(id)
			}
		}
		s.StartOn(a, imageA)
		s.StartOn(b, imageB)
		s.expectNoAnswer(bob, "k")
		s.Start(c)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
