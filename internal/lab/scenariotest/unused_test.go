package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// H1201.
func TestARecoverThatCannotTakeEffectIsHeldBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		changes := s.advice()
		changes[0].Base = "empty"
		if s.checkRecovery(changes, servers...) == nil {
			s.Fatal("it may be signed")
		}
	})
}

// H2247.
func TestARestoreWhoseThirdServerFailsIsAdvisedAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		changes := s.advice()
		third := union.Named(changes[0].Seats[2]).ID
		s.Kill(third)
		s.amend(changes...)
		if s.adviceWithin(15*second, third) == nil {
			s.Fatal("no second recover is advised")
		}
	})
}

// H2252.
func TestMembersThatAreBackServeDespiteAnUnusedRecover(t *testing.T) {
	play(t, sim.Setting{}, (*scene).leaveARecoverUnused)
}

func (s *scene) leaveARecoverUnused() {
	old := s.backUp(b)
	s.put(alice, "k", "new")
	s.Wait(3 * second)
	own := []*disk.Memory{s.Image(a), s.Image(b), s.Image(c)}
	s.wipe(a, b, c)
	s.StartOn(b, old)
	changes := s.advice()
	third := union.Named(changes[0].Seats[2]).ID
	s.Kill(third)
	s.amend(changes...)
	s.Kill(a, b, c)
	for seat, id := range union.Home(0) {
		s.StartOn(id, own[seat])
	}
	if r, err := s.try(bob, get("k"), 20*second); err != nil || string(r.Value) != "new" {
		s.Fatal("the shard does not serve its last write")
	}
}
