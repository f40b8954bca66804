package storage

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A replica fetches a gap from the newest version back, so a stretch that nobody supplies hides all that is older.
// But its records name some of those older versions too, and each of them names the whole chain behind it.
// So the replica splits the gap at such a version, and fetches the older part by itself.

// StoredFrom returns a link if its version is in any volume. Otherwise it returns the highest
// below that at which a stored stretch of the shard's chain ends, or zero.
func StoredFrom(r Reader, shard charter.Shard, from replica.Link) (top replica.Link, err error) {
	all, err := volumesOf(r, shard)
	if err != nil {
		return top, err
	}
	if v, _, err := all.linked(r, from); v != nil || err != nil {
		return from, err
	}
	for _, x := range append(all.spares, spare{volume: all.volume}) {
		ends, err := x.stretchEnds(r, from.Revision)
		if err != nil {
			return top, err
		}
		for _, end := range ends {
			if end <= top.Revision || end >= from.Revision {
				continue
			}
			if b, err := versionIn(r, x.volume, end); err != nil {
				return top, err
			} else if b != nil {
				top = replica.Link{Revision: end, Hash: wire.Sum(b)}
			}
		}
	}
	return top, nil
}

// stretchEnds returns the revisions at which a volume's stretches end. One that passes a revision may be of a fork's
// other branch, and still have the versions from before the fork. So it is taken to end just below.
func (x spare) stretchEnds(r Reader, revision uint64) ([]uint64, error) {
	gaps, err := gapsOf(r, x.volume)
	ends, passes := []uint64{x.newest}, x.newest >= revision
	for _, g := range gaps {
		ends, passes = append(ends, g.end.Revision), passes && !g.covers(revision)
	}
	if passes && err == nil {
		err = r.Scan(slotRow(rowVersion, x.volume, revision), beyond(Row(rowVersion, x.volume)), func(_, row []byte) bool {
			if v, err := replica.ParseVersion(row); err == nil {
				ends = append(ends, v.OfShard.Revision)
			}
			return false
		})
	}
	return ends, err
}

// MissingFrom returns a link if it is in a gap. Otherwise it returns the newest missing version below that, or zero.
func (s *State) MissingFrom(link replica.Link) replica.Link {
	for _, g := range slices.Backward(s.gaps) {
		if g.covers(link.Revision) {
			return link
		} else if g.next.Revision < link.Revision {
			return g.next
		}
	}
	return replica.Link{}
}

// Salvage is [State.FillGap] for a chain of versions that begins anywhere, newest first. It takes those
// that are missing, from the first on which is shown to be of the replica's own branch.
func (s *State) Salvage(chain []*replica.Version, versions map[wire.Hash][]byte) (taken int, err error) {
	for _, v := range chain {
		i := slices.IndexFunc(s.gaps, func(g gap) bool { return g.covers(v.Revision) })
		if i < 0 || s.gaps[i].lacksPredecessor(v, versions) {
			continue
		}
		link, newest := v.Link(), i == len(s.gaps)-1
		if g := s.gaps[i]; g.next != link || !g.proven && !newest {
			if named, err := s.names(v, link); err != nil {
				return taken, err
			} else if !named {
				continue
			}
			if s.split(i, link); s.gaps[i].next != link {
				continue
			}
		}
		more, err := s.fill(i, versions)
		if taken += more; err != nil {
			return taken, err
		}
	}
	return taken, nil
}

// maxKeySteps bounds how far a key's chain is followed to find a version.
const maxKeySteps = 4

// names reports whether the replica's records lead to a version in a gap.
func (s *State) names(v *replica.Version, link replica.Link) (bool, error) {
	if v.Revision > s.gaps[len(s.gaps)-1].held { // what is stored there came with the last snapshot, or by its links
		if b, err := versionIn(s.disk, s.volume, v.Revision); b != nil || err != nil {
			return bytes.Equal(b, v.Append(nil)), err
		}
	}
	record, err := s.Get(s.latest.Hash, wire.Sum(v.Write.Key))
	at := replica.Newest(&record)
	for steps := 0; err == nil && at.Revision > v.Revision && steps < maxKeySteps; steps++ {
		var later *replica.Version
		if later, _, err = s.linked(s.disk, at); later == nil {
			break
		}
		at = later.OfKey
	}
	return err == nil && at == link, err
}

// split makes a gap of its own of what is missing from a link back, at the same index. With too many gaps, it may be merged again at once.
func (s *State) split(index int, link replica.Link) {
	newest := s.gaps[len(s.gaps)-1]
	older, newer := s.gaps[index], &s.gaps[index]
	older.next, older.held, older.proven = link, min(newest.held, link.Revision), true
	if newer.next.Revision == link.Revision {
		*newer = older
	} else {
		newer.end, newer.proven = link, newer.proven || index == len(s.gaps)-1
		s.gaps = slices.Insert(s.gaps, index, older)
	}
	s.boundGaps()
	s.saveGaps()
}

// Floor returns the revision at or below which no gap needs any version.
func (s *State) Floor() uint64 {
	if len(s.gaps) == 0 {
		return 0
	}
	return s.gaps[0].floor
}
