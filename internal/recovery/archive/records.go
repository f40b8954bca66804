package archive

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// Settled returns the highest revision through which some archive's server says that it has archived each of some shards.
func (a *Archives) Settled(shards []charter.Shard) (uint64, error) {
	lowest := uint64(reference.EndOfTime)
	for _, shard := range shards {
		if a.shards[shard] == nil || len(a.shards[shard].settled) == 0 {
			return 0, errAbsent(shard, a.Charter())
		}
		lowest = min(lowest, slices.Max(slices.Collect(maps.Values(a.shards[shard].settled))))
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
	for _, m := range append(a.starts(shard), nil) {
		g := &gathering{prefix: prefix, revision: revision, newest: map[string]Version{}}
		var at place
		if m != nil {
			var ok bool
			if m.hasAbove(prefix, revision) {
				continue
			} else if at, ok = a.openImage(m, g.takePiece); !ok {
				continue
			}
			g.settled = a.shards[shard].settledBy(spot{m.parts[0].era, at.Index})
		}
		reached := a.gather(shard, at, g)
		if g.settled >= revision {
			return slices.SortedFunc(maps.Values(g.newest), func(x, y Version) int { return bytes.Compare(x.Write.Key, y.Write.Key) }), nil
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
			g.settled = max(g.settled, a.shards[shard].settled[spot{s.era, index}])
		}
		reached = s.to
		return nil
	})
	return reached
}
