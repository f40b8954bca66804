package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/wire"
)

func (s *scene) surviveLossOf(lost ...charter.ID) {
	s.Helper()
	s.wipe(lost...)
	s.recoverAsAdvised()
	s.expectWhole()
}

// H462.
func TestACopyThatHasMissedTwoRecoversCatchesUp(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		stale := s.backUp(a)
		for range 2 {
			s.surviveLossOf(a, b)
		}
		s.StartOn(a, stale)
		if s.Wait(60 * second); len(s.status().Shards[0].Frozen) > 0 {
			s.Fatal("a copy that is merely stale is frozen")
		}
		s.expectWhole()
	})
}

// H462: no disk has lived through them all.
func TestACopyThatHasMissedFourRecoversCatchesUp(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		stale := s.backUp(a)
		for _, lost := range []ids{{a, b}, {b, c}, {a, c}, {a, b}} {
			s.surviveLossOf(lost...)
		}
		s.StartOn(a, stale)
		s.expectWhole()
	})
}

// forgeTestimonies has a rogue raise what the reports that it hands on say was kept. It counts them.
func (s *scene) forgeTestimonies(rogue charter.ID) *int {
	forgeries, asked := new(int), map[uint64]charter.ID{}
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if w, ok := f.(*frame.Want); ok && to == rogue && w.Need == frame.NeedTestimonies {
			asked[w.ID] = from
		}
		supply, ok := f.(*frame.Supply)
		if !ok || from != rogue || asked[supply.ID] != to {
			return f
		}
		r := wire.NewReader(supply.Bytes)
		list := wire.ReadList(r, 8, func(forged *[]byte, r *wire.Reader) {
			var e epoch.Certified
			e.Read(r)
			*forged = e.Append(nil)
			for range 2 {
				p := frame.SignedReport{Report: new(closing.Report)}
				p.Read(r)
				p.By.Read(r, nil)
				p.Kept.Index = 1 << 40
				*forged = p.By.Append(p.Append(*forged), nil)
			}
		})
		*forgeries += len(list)
		return &frame.Supply{ID: supply.ID, Urgent: true, Bytes: append(wire.AppendCount(nil, len(list)), slices.Concat(list...)...)}
	})
	return forgeries
}

// H462: the first `recover` has lost one of its writes, and the rogue is the survivor of the second.
func TestNoTestimonyHasACopyOfALostWriteReplaced(t *testing.T) {
	play(t, sim.Setting{Retention: second, Rogue: a}, func(s *scene) {
		s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
			if report, ok := said.(*closing.Report); ok && report.Kept.Index > 0 {
				lie := *report
				lie.Kept.Index = 1 << 40
				return &lie
			}
			return said
		})
		image := s.loseAWriteOf(c)
		s.wipe(c)
		s.Wait(15 * second)
		s.expectWhole()
		s.surviveLossOf(b, c)
		forgeries := s.forgeTestimonies(a)
		s.StartOn(c, image)
		if s.Wait(40 * second); *forgeries == 0 {
			s.Fatal("the rogue was not asked")
		}
		if !s.listsValue(c, "lost") {
			s.Fatal("the lost write is in no salvage file")
		}
	})
}

// H462, H2742: the survivor alone has the word of the two members that have gone back.
func TestTwoStaleBackupsBesideASurvivorNeedNoDiscarding(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		ofA, ofB := s.staleBackups()
		s.Tamper(nil)
		s.StartOn(a, ofA)
		s.StartOn(b, ofB)
		s.recoverAsAdvised()
		s.expectWhole()
		s.expect(bob, "k", "new")
	})
}
