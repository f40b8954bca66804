package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// L2022: the leader has stored no receipt of its last write, so its disk ranks no higher than the backups.
func TestNoBaseOverrulesASurvivorThatHasReturned(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backups := map[charter.ID]*disk.Memory{a: s.backUp(a), b: s.backUp(b), c: s.backUp(c)}
		s.put(alice, "k", "new")
		s.Kill(a, b, c)
		own := s.Image(a)
		for _, id := range union.Home(0) {
			s.StartOn(id, backups[id])
		}
		advised := s.advice()
		if err := s.checkRecovery(advised); err != nil {
			s.Fatal(err)
		}
		s.Kill(a)
		s.StartOn(a, own)
		s.Wait(3 * second)
		if s.checkRecovery(advised) == nil {
			s.Fatal("the leader is back with a later write, and that may be given up")
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// L2022: such a `recover` would strike once a survivor had closed the present epoch.
func TestARecoverOfALaterEpochIsHeldBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		mistyped := s.advice()
		mistyped[0].Epoch++
		if s.checkRecovery(mistyped) == nil {
			s.Fatal("a `recover` may lie in wait for the next epoch")
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}
