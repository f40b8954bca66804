package storage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A shard's versions are kept by revision, like its values. A record's newest version stays as
// long as the record, and comes with every snapshot. Any other is listed as garbage when it is
// replaced, under the Store's age at that time, and is deleted once that is long enough ago.

// ageSavedEvery is how much of its age a Store may forget in a crash.
const ageSavedEvery = time.Minute

// Age adds to the time for which this disk has been in service. Versions expire by that alone, so
// neither a writer's false clock nor a jump of the server's own can destroy them early.
func (s *Store) Age(elapsed time.Duration) {
	before := s.age
	if s.age += elapsed; s.age/ageSavedEvery > before/ageSavedEvery {
		s.saveAge()
	}
}

func (s *Store) saveAge() { s.disk.Set(ageKey, wire.AppendUint(nil, uint64(s.age))) }

// PutVersion stores the version that a committed write has left, unless it has it already.
// It replaces the version of an earlier revision, or of 0.
func (s *State) PutVersion(revision, replaced uint64, version []byte) {
	if revision <= max(s.versioned, s.latest.index) {
		return
	}
	s.mustClaimSlots(revision)
	s.disk.Set(s.rowKey(rowVersion, revision), version)
	if s.versioned = revision; replaced != 0 {
		s.replaced = append(s.replaced, replaced)
	}
}

// listReplaced lists versions as garbage from now on. part tells the list from others of the same second.
func (s *State) listReplaced(part uint64, revisions []uint64) {
	s.addGarbage(versionGarbage, uint64(s.store.age/time.Second), part, revisions)
}

// ExpireVersions deletes the versions that were replaced more than term ago, and spares as old. It stops
// looking for any that have been missing for as long.
func (s *State) ExpireVersions(term time.Duration) error {
	if s.store.age <= term {
		return nil
	}
	cutoff := s.store.age - term
	for len(s.gaps) > 0 && s.gaps[0].since < cutoff {
		s.gaps = s.gaps[1:]
		s.saveGaps()
	}
	s.dropSpares(func(x spare) bool { return x.since < cutoff })
	if err := s.expireDiscarded(cutoff); err != nil {
		return err
	}
	s.staleVersions.due = uint64(cutoff / time.Second)
	return s.work(&s.staleVersions, func(revision uint64) { s.disk.Delete(s.rowKey(rowVersion, revision)) })
}

// Version returns the encoding of a shard's version at a revision, or nil. The caller checks it
// against its link.
func Version(r Reader, shard charter.Shard, revision uint64) ([]byte, error) {
	volume, err := volumeOf(r, shard)
	if err != nil {
		return nil, err
	}
	return versionIn(r, volume, revision)
}

func versionIn(r Reader, volume charter.Shard, revision uint64) ([]byte, error) {
	return r.Get(slotRow(rowVersion, volume, revision))
}

// linkedIn returns the version that a link names, and its encoding, or nil if one volume lacks it.
func linkedIn(r Reader, volume charter.Shard, link replica.Link) (*replica.Version, []byte, error) {
	b, err := versionIn(r, volume, link.Revision)
	if v, wrong := link.Open(b); wrong == nil {
		return v, b, nil
	}
	return nil, nil, err // expired, not fetched yet, or of another branch
}

// Versions returns up to limit versions above a revision, from a link back along one of its chains,
// as far as they are stored. With replaced, it adds the versions above that revision which those replaced.
func Versions(r Reader, shard charter.Shard, from replica.Link, along replica.Along, above uint64, limit int, replaced bool) ([][]byte, error) {
	all, err := volumesOf(r, shard)
	if err != nil {
		return nil, err
	}
	return all.follow(r, from, along, above, limit, replaced)
}

// OwnVersions is [Versions] without the spares, and so only of the branch that the replica follows.
func OwnVersions(r Reader, shard charter.Shard, from replica.Link, along replica.Along, above uint64, limit int, replaced bool) ([][]byte, error) {
	volume, err := volumeOf(r, shard)
	if err != nil {
		return nil, err
	}
	return (&volumes{volume: volume}).follow(r, from, along, above, limit, replaced)
}

func (v *volumes) follow(r Reader, from replica.Link, along replica.Along, above uint64, limit int, replaced bool) ([][]byte, error) {
	var list [][]byte
	var earlier []replica.Link
	for len(list) < limit && from.Revision > above {
		version, b, err := v.linked(r, from)
		if err != nil {
			return nil, err
		} else if version == nil {
			break
		}
		list, earlier, from = append(list, b), append(earlier, version.OfKey), version.Before(along)
	}
	for i := 0; replaced && i < len(earlier); i++ {
		if revision := earlier[i].Revision; revision > above && revision <= from.Revision {
			_, b, err := v.linked(r, earlier[i])
			if err != nil {
				return nil, err
			} else if b != nil {
				list = append(list, b)
			}
		}
	}
	return list, nil
}

// A gap is a stretch of a shard's chain of versions that a snapshot has skipped.
type gap struct {
	next replica.Link // the newest that is still to be fetched
	end  replica.Link // the newest from before the snapshot
	// held is the highest revision at which a version from before the snapshot may still be stored.
	held  uint64
	since time.Duration
	// floor is the revision of end before any split (salvage.go). A version comes with the one that it replaced, if that is above.
	floor uint64
	// proven says that next is on the replica's present branch. For the newest gap that goes without saying.
	proven bool
}

func (g *gap) covers(revision uint64) bool {
	return g.end.Revision < revision && revision <= g.next.Revision
}

// maxGaps bounds the list. Beyond it, two gaps and all between them are fetched as one.
const maxGaps = 64

// skipVersions notes that a snapshot leads from the latest kept root to a newest version.
func (s *State) skipVersions(newest replica.Link) {
	g := gap{next: newest, end: s.newest, held: max(s.versioned, s.latest.index), since: s.store.age, floor: s.newest.Revision}
	if g.next == g.end {
		return
	}
	for i := range s.gaps {
		s.gaps[i].proven = false // the snapshot may be of another branch
	}
	s.gaps = append(s.gaps, g)
	s.boundGaps()
	s.settleGap(len(s.gaps) - 1)
}

func (s *State) boundGaps() {
	if len(s.gaps) > maxGaps {
		older, newest := s.gaps[maxGaps-1], s.gaps[maxGaps]
		newest.end, newest.floor = older.end, older.floor
		s.gaps = append(s.gaps[:maxGaps-1], newest)
	}
}

// Missing returns the newest stretch of the shard's chain that is missing: the versions from a link
// back to just above a revision. The link is zero if none is.
func (s *State) Missing() (from replica.Link, above uint64) {
	if len(s.gaps) == 0 {
		return from, 0
	}
	g := &s.gaps[len(s.gaps)-1]
	return g.next, g.floor
}

// Lack returns what is missing from all of the shard's chain.
func (s *State) Lack() Lack {
	if len(s.gaps) == 0 {
		return Lack{}
	}
	return Lack{s.gaps[len(s.gaps)-1].next, s.gaps[0].end.Revision}
}

// lastVersion returns the revision of the newest version that is stored.
func (s *State) lastVersion() uint64 { return max(s.versioned, s.newest.Revision) }

// HeldAtOrBelow returns the highest revision, up to one, that is neither in a gap nor beyond the newest version.
// What has been salvaged from within a gap does not count.
func (s *State) HeldAtOrBelow(revision uint64) uint64 {
	revision = min(revision, s.lastVersion())
	for _, g := range slices.Backward(s.gaps) {
		if g.covers(revision) {
			revision = g.floor
		}
	}
	return revision
}

// FillGap stores as much of what is [State.Missing] as it finds among versions, which are by
// their hashes and may come from anybody. It returns how many it has gone back.
//
// It takes a version only together with the one that it replaced. That may be far older, beyond
// where the shard's chain has expired, and its sender could otherwise leave it out unnoticed.
func (s *State) FillGap(versions map[wire.Hash][]byte) (taken int, err error) {
	if len(s.gaps) == 0 {
		return 0, nil
	}
	return s.fill(len(s.gaps)-1, versions)
}

// lacksPredecessor reports whether a version has come without the one that it replaced.
func (g *gap) lacksPredecessor(v *replica.Version, versions map[wire.Hash][]byte) bool {
	return v.OfKey.Revision > g.floor && versions[v.OfKey.Hash] == nil
}

// fill is [State.FillGap] for the gap at an index.
func (s *State) fill(index int, versions map[wire.Hash][]byte) (taken int, err error) {
	g := &s.gaps[index]
	first, earlier, chain := g.next.Revision, []replica.Link(nil), map[uint64][]byte{}
	for ; g.next.Revision > g.end.Revision && taken < maxPart; taken++ {
		b := versions[g.next.Hash]
		v, err := replica.ParseVersion(b)
		if err != nil || v.Revision != g.next.Revision || g.lacksPredecessor(v, versions) {
			break
		}
		if chain[v.Revision], g.next = b, v.OfShard; v.OfKey.Revision != 0 {
			earlier = append(earlier, v.OfKey)
		}
	}
	if taken == 0 {
		return 0, nil
	}
	if err := s.setAsideOthers(chain, g.next.Revision, g.held); err != nil {
		return 0, err
	}
	g.held = min(g.held, g.next.Revision)
	for _, revision := range slices.Sorted(maps.Keys(chain)) {
		s.disk.Set(s.rowKey(rowVersion, revision), chain[revision])
	}
	replaced := make([]uint64, len(earlier))
	for i, l := range earlier {
		if replaced[i] = l.Revision; l.Revision > g.floor && l.Revision <= g.next.Revision {
			err = cmp.Or(err, s.overwriteVersion(l.Revision, versions[l.Hash], g.held))
		}
	}
	s.listReplaced(first, replaced)
	s.settleGap(index)
	return taken, err
}

// settleGap ends the gap at an index if it has been fetched. If it has missed the version at which it
// was to end, then the snapshot was of another branch of a fork, and all that is older must be fetched anew.
func (s *State) settleGap(index int) {
	if g := s.gaps[index]; g.next == g.end {
		s.gaps = slices.Delete(s.gaps, index, index+1)
	} else if g.next.Revision <= g.end.Revision {
		s.gaps = slices.Replace(s.gaps, 0, index+1, gap{next: g.next, held: g.held, since: g.since, proven: true})
		s.gaps = slices.DeleteFunc(s.gaps, func(g gap) bool { return g.next.Revision == 0 })
	}
	s.saveGaps()
}

func (s *State) saveGaps() {
	if len(s.gaps) == 0 {
		s.disk.Delete(gapsKey(s.volume))
		return
	}
	s.disk.Set(gapsKey(s.volume), wire.AppendList(nil, s.gaps, func(g *gap, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(g.end.Append(g.next.Append(b)), g.held), uint64(g.since))
		return wire.AppendBool(wire.AppendUint(b, g.floor), g.proven)
	}))
}

func (s *State) loadGaps() (err error) {
	s.gaps, err = gapsOf(s.disk, s.volume)
	return err
}

func gapsOf(d Reader, volume charter.Shard) (gaps []gap, err error) {
	_, err = decode(d, gapsKey(volume), func(r *wire.Reader) {
		gaps = wire.ReadList(r, maxGaps, func(g *gap, r *wire.Reader) {
			g.next.Read(r)
			g.end.Read(r)
			g.held, g.since, g.floor, g.proven = r.Uint(), time.Duration(r.Uint()), r.Uint(), r.Bool()
		})
	})
	return gaps, err
}
