package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// The shard wanders over servers that go down and return, until its records and its ledger lie scattered. Then two members
// return with empty disks, or are gone for good. The added seeds have each lost writes.
func TestScatteredCopiesSurviveTwoLostDisks(t *testing.T) {
	t.Parallel()
	t.Run("wiped", func(t *testing.T) { scatter(t, false) })
	t.Run("gone", func(t *testing.T) { scatter(t, true) })
}

func scatter(t *testing.T, areGone bool) {
	play(t, sim.Setting{Retention: second, Absence: 6 * second}, func(s *scene) {
		chance, down, steps := rand.New(rand.NewPCG(s.seed, 0)), ids{}, 2+int(s.seed%5)
		var written uint64
		for step := range steps {
			member := s.Epoch().Seats[chance.IntN(charter.Seats)].Server
			switch {
			case len(down) == 3 || len(down) > 0 && chance.IntN(4) == 0:
				s.Start(down[0])
				down = down[1:]
			case s.Charter().Version() == 0 && chance.IntN(4) == 0:
				s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(member)})
			default:
				s.Kill(member)
				down = append(down, member)
			}
			written = s.must(alice, put(fmt.Sprint(step), "kept")).Signed().Vouches[0].Point.Index
			s.Wait(moment << chance.IntN(10))
		}
		members, spared := new(s.Epoch().Seats).Servers(), chance.IntN(charter.Seats)
		gone := slices.Delete(members[:], spared, spared+1)
		var left []*disk.Memory
		for _, id := range servers {
			if !slices.Contains(gone, id) {
				left = append(left, s.Image(id))
			}
		}
		if base := s.successorsBase(left...); base.Index < written {
			s.Errorf("if the council were lost too, a successor would begin at entry %d, before the write in %d", base.Index, written)
		}
		if s.Kill(gone...); !areGone {
			s.wipe(gone...)
			gone = nil
		}
		s.Start(down...)
		s.Wait(20 * second)
		if changes := s.adviceWithin(15*second, gone...); changes != nil {
			s.amend(changes...)
		}
		s.expect(bob, "k", "old")
		for step := range steps {
			s.expect(bob, fmt.Sprint(step), "kept")
		}
	}, 4, 36, 147, 162, 209)
}
