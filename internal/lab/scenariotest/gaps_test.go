package scenariotest

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// missEpochs has alice write, and then miss two epochs, in the first of which the ledger grows past her mark.
func (s *scene) missEpochs(losesTheWrite bool) {
	s.isBeyondPromise = losesTheWrite
	s.Isolate(a, b, c, alice)
	images := []*disk.Memory{s.Image(a), s.Image(b), s.Image(c)}
	for range 20 {
		s.put(alice, "k", "new")
	}
	if s.Wait(second); !losesTheWrite {
		images = []*disk.Memory{s.Image(a), s.Image(b), s.Image(c)}
	}
	s.Kill(a, b, c)
	s.Heal()
	s.Isolate(alice)
	for i, id := range (ids{a, b, c}) {
		s.StartOn(id, images[i])
	}
	for range 40 {
		s.put(bob, "other", "x")
	}
	s.Kill(c)
	s.put(bob, "other", "y")
	s.Start(c)
	s.Wait(30 * second)
	s.Heal()
}

// K5.
func TestAClientThatWasAwayNoticesALossOfAnEpochThatItMissed(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.missEpochs(true)
		if _, err := s.try(alice, get("k"), 10*second); !errors.Is(err, session.ErrGoneBack) {
			s.Fatalf("the client that has the receipt gets %v", err)
		}
	})
}

// lieOnBases has one member give a base of its choice.
func (s *scene) lieOnBases(index uint64) (lies *int) {
	lies = new(int)
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if base, ok := f.(*frame.Base); ok && from == a {
			*lies++
			return &frame.Base{BaseAsk: base.BaseAsk, Epoch: base.Epoch, Index: index}
		}
		return f
	})
	return lies
}

func TestOneMemberCannotHideALossFromAClientThatWasAway(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.missEpochs(true)
		lies := s.lieOnBases(1 << 30)
		if _, err := s.try(alice, get("k"), 10*second); *lies == 0 || !errors.Is(err, session.ErrGoneBack) {
			s.Fatalf("after %d lies, the client gets %v", *lies, err)
		}
	})
}

func TestOneMemberCannotAlarmAClientThatWasAway(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.missEpochs(false)
		lies := s.lieOnBases(0)
		if s.expect(alice, "k", "new"); *lies == 0 {
			s.Fatal("the member was not asked")
		}
	})
}
