package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// Settled returns the highest revision through which some archive's server says that it has archived each of some shards.
func (a *Archives) Settled(shards []charter.Shard) (uint64, error) {
	lowest := uint64(reference.EndOfTime)
	for _, shard := range shards {
		s, highest := a.shards[shard], uint64(0)
		if s == nil || len(s.settled) == 0 {
			return 0, errAbsent(shard, a.Charter())
		}
		end := s.end()
		for at, revision := range s.settled {
			if at.compare(end) <= 0 { // a writer that lags writes marks without their entries
				highest = max(highest, revision)
			}
		}
		lowest = min(lowest, highest)
	}
	return lowest, nil
}

func errAbsent(shard charter.Shard, c *charter.Charter) error {
	home := c.Home(shard)
	return fmt.Errorf("no archive here has shard %d: add that of %s, %s or %s", shard, c.Called(home[0]), c.Called(home[1]), c.Called(home[2]))
}

// Records returns the newest version at a revision of each of a shard's keys with a prefix, deletes included, in order of keys.
// It fails unless the archives have all of them, and some server's word that no more can come.
func (a *Archives) Records(shard charter.Shard, prefix []byte, revision uint64) ([]Version, error) {
	if a.shards[shard] == nil {
		return nil, errAbsent(shard, a.Charter())
	}
	err := fmt.Errorf("the archives do not go back to revision %d in shard %d", revision, shard)
	lostIn := a.lostIn(shard, revision)
	for _, m := range append(a.starts(shard), nil) {
		g := &gathering{prefix: prefix, revision: revision, lostIn: lostIn, newest: map[string]Version{}}
		var at place
		if m != nil {
			var ok bool
			if m.hasAbove(prefix, revision) {
				continue
			} else if at, ok = a.openImage(m, g.takePiece); !ok {
				continue
			}
			g.settle(m.parts[0].era, a.shards[shard].settledBy(spot{m.parts[0].era, at.Index}))
		}
		reached := a.gather(shard, at, g)
		if g.settled >= revision {
			return slices.SortedFunc(maps.Values(g.newest), func(x, y Version) int { return bytes.Compare(x.Write.Key, y.Write.Key) }), nil
		} else if g.hasMetLoss {
			return nil, fmt.Errorf("a restore may have GIVEN UP writes of shard %d at revision %d: ask for a later one, or for none above %d, or see `archive history`", shard, revision, g.settled)
		} else if reached > 0 {
			return nil, fmt.Errorf("the archives have shard %d only through revision %d, at entry %d: ask for no later one, or add another server's archive", shard, g.settled, reached)
		}
	}
	return nil, err
}

// settledBy returns the highest revision through which the shard was settled at a spot or before it. An idle shard's marks trail its image.
func (s *shelf) settledBy(end spot) (settled uint64) {
	for at, revision := range s.settled {
		if at.era == end.era && at.index <= end.index {
			settled = max(settled, revision)
		}
	}
	return settled
}

// hasAbove reports whether an image is too new for a revision. It is quicker than to check the image.
func (m *image) hasAbove(prefix []byte, revision uint64) bool {
	for p, err := range m.pieces {
		if err != nil { // which the check will meet too
			return false
		}
		if v, err := parseVersion(p.Version, nil); err == nil && v.Revision > revision && bytes.HasPrefix(v.Write.Key, prefix) {
			return true
		}
	}
	return false
}

// A gathering is the records of a shard as of a revision, so far.
type gathering struct {
	prefix            []byte
	revision, settled uint64
	newest            map[string]Version
	// lostIn is the first era that a restore has begun after the revision. Its marks, and later ones, say nothing of what that gave up.
	lostIn     int
	hasMetLoss bool
}

func (a *Archives) lostIn(shard charter.Shard, revision uint64) int {
	era := math.MaxInt
	for _, r := range ranking.Restores(a.Charter(), shard) {
		if revision < a.beginningOf(shard, r) {
			era = r.Era
		}
	}
	return era
}

// beginningOf returns a revision by which a restore's era had begun: the time of the first entry that the archives have of it.
// The restore's own date is only a lower bound. The old members may have served beyond it, and revisions may be ahead of wall clocks.
func (a *Archives) beginningOf(shard charter.Shard, r *charter.Recovery) uint64 {
	for _, k := range a.shards[shard].sections {
		if k.era < r.Era {
			continue
		}
		if s := a.openSection(k); s != nil {
			first := s.clock
			if i := slices.IndexFunc(s.Entries, func(e *reference.Entry) bool { return e.Index > r.BaseIndex && e.Time != 0 }); i >= 0 {
				first = s.Entries[i].Time
			}
			return uint64(max(reference.TimeOf(r.Time), first))
		}
	}
	return reference.EndOfTime
}

// settle takes a mark of an era.
func (g *gathering) settle(era int, through uint64) {
	if era >= g.lostIn {
		g.hasMetLoss = true
	} else {
		g.settled = max(g.settled, through)
	}
}

func (g *gathering) takePiece(p *store.Piece) {
	if v, err := parseVersion(p.Version, p.Value); err == nil && len(p.Item.Value) > 0 && reference.IsRecordKey(p.Item.Key) {
		g.take(v)
	}
}

func (g *gathering) take(v Version) {
	if v.Revision <= g.revision && bytes.HasPrefix(v.Write.Key, g.prefix) {
		g.newest[string(v.Write.Key)] = v.detached()
	}
}

// gather follows the ledger as far as it goes, and returns the entry that it has reached.
//
// Attack: one firm's marks say too early that the shard is settled, to hide the versions that follow. Defence: no mark ends the walk.
func (a *Archives) gather(shard charter.Shard, at place, g *gathering) (reached uint64) {
	reached = at.Index
	_ = a.walk(shard, at, func(s step) error { // which fails only if this does
		for _, v := range s.Versions {
			if s.from < v.Index && v.Index <= s.to {
				g.take(v)
			}
		}
		for index := s.from + 1; index <= s.to; index++ {
			g.settle(s.era, a.shards[shard].settled[spot{s.era, index}])
		}
		reached = s.to
		return nil
	})
	if g.hasMetLoss { // the walk may have taken the entries before the base from a later era's sections, and so passed their marks by
		for _, k := range a.shards[shard].sections {
			if k.to.Index <= reached && a.kept(&k.block) == k.to.Index {
				g.settle(k.era, a.shards[shard].settled[spot{k.era, k.to.Index}])
			}
		}
	}
	return reached
}
