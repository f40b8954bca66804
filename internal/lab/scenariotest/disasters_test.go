package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/fetch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/store"
)

func (s *scene) openStore(d *disk.Memory) *store.Store {
	opened, err := store.Open(d, charter.NewChecker(s.Charter()), 0)
	if err != nil {
		s.Fatal(err)
	}
	return opened
}

// expectWhole demands that the shard comes to serve at home, with three full members and no frozen copy.
func (s *scene) expectWhole() {
	s.Helper()
	s.Wait(15 * second)
	if h := s.status().Shards[0]; !h.Serving || h.Members != union.Home(0) || len(h.Frozen)+len(h.StandIns) > 0 {
		s.Fatalf("the shard is not whole: %+v", h)
	}
}

// The rogue has kept the branch that a restore gave up. It supplies that, with its true receipts, to a server that is behind.
func TestAReceiptOfALostBranchLeadsNoCopyAstray(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		behind := s.backUp(c)
		var abandoned *store.Copy
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			s.Wait(2 * second)
			abandoned = s.openStore(s.Image(a)).Copy(0)
		})
		s.Wait(10 * second)
		s.Kill(c)
		for range 80 {
			s.put(alice, "later", "kept")
		}
		s.Wait(2 * second)
		wants, lies := map[uint64]*frame.Want{}, 0
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && from == c && to == a && w.Need != frame.NeedNewest {
				wants[w.ID] = w
			}
			if honest, ok := f.(*frame.Supply); ok && from == a && wants[honest.ID] != nil {
				if lie := fetch.Supply(abandoned, wants[honest.ID]); len(lie.Bytes)+len(lie.Entries) > 0 {
					lies++
					return lie
				}
			}
			return f
		})
		s.StartOn(c, behind)
		if s.expectWhole(); lies == 0 {
			s.Fatal("the rogue was never asked")
		}
		s.Kill(a)
		s.expect(bob, "k", "old")
	})
}
