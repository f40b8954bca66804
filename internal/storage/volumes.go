package storage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Each time that a replica gives up its records, it uses the same revisions again. So the rows that go by revision
// are in volumes, and it turns to a new one. Trie nodes never collide.
//
// The versions in the volume that it leaves are kept, as a spare. A snapshot brings no history, and the only peer that has
// that may be a rogue. Whoever asks for a version by its hash is served from any volume. A spare goes
// once its versions have been fetched again, by this replica or by the shard's holders, or have expired.

// maxVolumes is how many numbers can stand for one shard in a key. They are [charter.MaxShards] apart, from the shard's own.
const maxVolumes = 1 << 32 / charter.MaxShards

// volumes lists those of one shard.
type volumes struct {
	volume charter.Shard // the present one
	spares []spare       // newest first, with that of a fallback
}

type spare struct {
	volume charter.Shard
	newest uint64        // the revision of its last version
	since  time.Duration // the Store's age when its records were given up
}

func volumesOf(r Reader, shard charter.Shard) (v volumes, err error) {
	v.volume = shard
	_, err = decode(r, volumesKey(shard), func(r *wire.Reader) {
		v.volume = charter.Shard(r.Uint32())
		v.spares = wire.ReadList(r, maxVolumes, func(x *spare, r *wire.Reader) {
			x.volume, x.newest, x.since = charter.Shard(r.Uint32()), r.Uint(), time.Duration(r.Uint())
		})
	})
	return v, err
}

// volumeOf returns the number that stands for a shard in the keys of its present values, versions and strides.
func volumeOf(r Reader, shard charter.Shard) (charter.Shard, error) {
	v, err := volumesOf(r, shard)
	return v.volume, err
}

func (s *State) saveVolumes() {
	if s.volume == s.shard && len(s.spares) == 0 {
		s.disk.Delete(volumesKey(s.shard))
		return
	}
	s.disk.Set(volumesKey(s.shard), wire.AppendList(wire.AppendUint(nil, s.volume), s.spares, func(x *spare, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, x.volume), x.newest), uint64(x.since))
	}))
}

func (v *volumes) findSpare(volume charter.Shard) int {
	return slices.IndexFunc(v.spares, func(x spare) bool { return x.volume == volume })
}

// linked returns the version that a link names, and its encoding, or nil.
func (v *volumes) linked(r Reader, link replica.Link) (*replica.Version, []byte, error) {
	version, b, err := linkedIn(r, v.volume, link)
	for i := 0; version == nil && err == nil && i < len(v.spares); i++ {
		version, b, err = linkedIn(r, v.spares[i].volume, link)
	}
	return version, b, err
}

// Linked returns the version that a link names, or nil if it is in no volume.
func (s *State) Linked(link replica.Link) (*replica.Version, error) {
	version, _, err := s.linked(s.disk, link)
	return version, err
}

// turnTo makes a spare of the present volume, and goes on in another.
func (s *State) turnTo(volume charter.Shard) {
	if i := s.findSpare(volume); i >= 0 {
		s.spares = slices.Delete(s.spares, i, i+1)
	}
	s.spares = slices.Insert(s.spares, 0, spare{s.volume, s.lastVersion(), s.store.age})
	s.volume = volume
	s.saveVolumes()
}

// turnToNew is turnTo a volume that is empty.
func (s *State) turnToNew() error {
	for i := range charter.Shard(maxVolumes) {
		if volume := s.shard + i*charter.MaxShards; volume != s.volume && s.findSpare(volume) < 0 {
			s.turnTo(volume)
			return nil
		}
	}
	return fmt.Errorf("shard %d has used up its volumes; keep the data directory, and report this", s.shard)
}

// HasSpares reports whether versions are kept of records that were given up.
func (s *State) HasSpares() bool { return len(s.spares) > 0 }

// A Lack says which versions a replica is missing. The zero Lack says that it is missing none.
type Lack struct {
	Newest replica.Link
	Above  uint64 // it is missing none at or below this revision
}

// Supplies reports whether the newest version that a replica is missing is here, with all that [State.FillGap] demands beside it.
func (s *State) Supplies(l Lack) (bool, error) { return s.supplies(s.disk, l) }

func (v *volumes) supplies(r Reader, l Lack) (bool, error) {
	version, _, err := v.linked(r, l.Newest)
	if version != nil && version.OfKey.Revision > l.Above {
		version, _, err = v.linked(r, version.OfKey)
	}
	return version != nil, err
}

// DropSpares deletes each spare that is of no more use to so many of some replicas. Each of those must have the records.
func (s *State) DropSpares(enough int, lacks ...Lack) (dropped bool, err error) {
	before := len(s.spares)
	s.dropSpares(func(x spare) bool {
		done := 0
		for _, l := range lacks {
			useful, readErr := x.isOfUse(s.disk, l)
			if err = cmp.Or(err, readErr); !useful && err == nil {
				done++
			}
		}
		return done >= enough
	})
	return len(s.spares) < before, err
}

// dropSpares drops none while there is a fallback. The replica may go back to that, and then lack other versions than it does now.
func (s *State) dropSpares(due func(spare) bool) {
	for _, x := range slices.Clone(s.spares) {
		if s.hasFallback || !due(x) {
			continue
		}
		s.discardVersions(x.volume)
		s.spares = slices.DeleteFunc(s.spares, func(other spare) bool { return other == x })
		s.saveVolumes()
	}
}

// isOfUse reports whether a spare may have an unexpired version that a replica is missing.
// That one fetches from the newest back, so it may be unable to take the version for now.
func (x spare) isOfUse(r Reader, l Lack) (bool, error) {
	at := l.Newest.Revision
	if at == 0 || x.newest <= l.Above {
		return false, nil
	}
	if supplies, err := (&volumes{volume: x.volume}).supplies(r, l); supplies || at > x.newest || err != nil {
		return true, err
	}
	gaps, err := gapsOf(r, x.volume)
	if i := slices.IndexFunc(gaps, func(g gap) bool { return g.covers(at) }); i >= 0 || err != nil {
		return err != nil || gaps[i].end.Revision > l.Above, err
	}
	// If the version has expired, so have the older ones, but for those that come with a record or with a later version.
	// But if the spare is of a fork's other branch, it may be all that has those from before the fork.
	passes, err := x.passesThrough(r, l.Newest)
	return !passes, err
}

// passesThrough reports whether nothing shows that a spare's chain of versions leaves out a link.
func (x spare) passesThrough(r Reader, link replica.Link) (passes bool, err error) {
	err = r.Scan(slotRow(rowVersion, x.volume, link.Revision), beyond(Row(rowVersion, x.volume)), func(_, row []byte) bool {
		v, err := replica.ParseVersion(row)
		passes = err == nil && (v.Link() == link || v.OfShard == link || v.OfShard.Revision > link.Revision)
		return false
	})
	return passes, err
}
