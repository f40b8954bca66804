package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// L564.
func TestAStandInThatIsCutOffShowsNoOutsiderTheLedger(t *testing.T) {
	showsNoOutsiderTheLedger(t, false)
}

// L564.
func TestAStandInOfASuccessorShowsNoOutsiderTheLedger(t *testing.T) {
	showsNoOutsiderTheLedger(t, true)
}

// L564. Server x has sat only in the earlier union, and y never.
func TestASuccessorSuppliesAServerThatSatInItsPredecessor(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		seat := s.EpochOf(0).Append(nil)
		s.Start(c)
		s.awaitHome()
		s.succeedAtHome()
		end, isSupplied := s.must(alice, put("k", "newer")).Signed().Vouches[0].Point, map[charter.ID]bool{}
		s.Kill(b, c)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && len(supply.Entries) > 0 {
				isSupplied[to] = true
			}
			return f
		})
		s.Wait(3 * second)
		for _, asker := range (ids{x, y}) {
			s.Send(asker, a, &frame.Want{Need: frame.NeedEntries, To: end, Bytes: seat})
		}
		if s.Wait(second); !isSupplied[x] || isSupplied[y] {
			s.Errorf("of the former member %d and the outsider %d, these are given the ledger: %v", x, y, isSupplied)
		}
	})
}

// succeedAtHome founds a successor on the disks of the home.
func (s *scene) succeedAtHome() {
	s.Wait(3 * second)
	disks := map[charter.ID]*disk.Memory{a: s.Image(a), b: s.Image(b), c: s.Image(c)}
	s.found(s.successorAt(s.Charter(), s.successorsBase(disks[a], disks[b], disks[c])), disks)
	s.expect(bob, "never written", "")
	s.awaitHome()
	s.Wait(3 * second)
}

func showsNoOutsiderTheLedger(t *testing.T, isSuccessor bool) {
	play(t, sim.Setting{}, func(s *scene) {
		if isSuccessor {
			s.succeedAtHome()
		}
		s.askACutOffStandInForTheLedger()
	})
}

func (s *scene) askACutOffStandInForTheLedger() {
	s.put(alice, "k", "old")
	s.Kill(c)
	s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
	end := s.must(alice, put("k", "new")).Signed().Vouches[0].Point
	others := slices.DeleteFunc(slices.Clone(servers), func(id charter.ID) bool { return id == a || id == b || id == c })
	standIn := others[slices.IndexFunc(others, s.isSeated)]
	s.Cut(ids{a}, ids{b, standIn})
	s.Cut(ids{b}, ids{standIn})
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if supply, ok := f.(*frame.Supply); ok && from == standIn && slices.Contains(others, to) && len(supply.Entries) > 0 {
			s.Error("a server that never had a seat is given the ledger")
		}
		return f
	})
	s.Wait(3 * second)
	for _, outsider := range others {
		if outsider != standIn {
			s.Send(outsider, standIn, &frame.Want{Need: frame.NeedEntries, To: end})
		}
	}
	s.Wait(second)
}
