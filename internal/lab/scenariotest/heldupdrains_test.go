package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// H3401.
func TestASlandererKeepsNoDrainingServerSeated(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Order("slander")
		s.expectDrain()
	})
}

// It complains of nobody, so the shard works and the rogue keeps its seat.
func TestAMemberThatMarksAllItsPairsKeepsNoDrainingServerSeated(t *testing.T) {
	knownbug.Open(t, "H3401", "the drain has ended")
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
			report, ok := said.(*closing.Report)
			if !ok {
				return said
			}
			lie := *report
			lie.Marks = nil
			for _, id := range s.Charter().Candidates(0) {
				lie.Marks = append(lie.Marks, closing.Mark{Server: id, Epoch: 1 << 60})
			}
			return &lie
		})
		s.expectDrain()
	})
}

func (s *scene) expectDrain() {
	s.Wait(2 * second)
	s.drain(b, c)
	s.await("the drain has ended", time.Minute, func() bool { return !s.isSeated(b) && !s.isSeated(c) })
	s.expect(bob, "k", "old")
}
