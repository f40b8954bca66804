package storage

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// Garbage is listed when it is made, so collecting it needs no search. Places
// are listed under the ordinal of the last root that needs them, and revisions
// under the index of the first root that does not.
const (
	nodeGarbage    = 'n'
	valueGarbage   = 'v'
	versionGarbage = 'h' // see versions.go

	// maxPart is the most numbers in one stored part of a list.
	maxPart = 4096
	// maxCollect is about the most keys of a kind that one call deletes, so that
	// the garbage of a large snapshot neither stalls the server nor bloats a batch.
	maxCollect = 1 << 16
)

// A backlog tracks the lists of one kind. It starts at zero after a restart,
// which costs one longer scan.
type backlog struct {
	kind      byte
	next, due uint64 // lists at indexes below next are gone, and those below due may go
}

// DropRoots gives up the roots below a [State.Ordinal], except the latest,
// and deletes the nodes that only they need. If those are very many, later calls
// of DropRoots, DropValues and Keep delete the rest.
func (s *State) DropRoots(ordinal uint64) error {
	if ordinal = min(ordinal, s.latest.ordinal); ordinal > s.staleNodes.due {
		if err := s.deleteRoots(s.staleNodes.due, ordinal); err != nil {
			return err
		}
		s.staleNodes.due = ordinal
	}
	return s.collect()
}

func (s *State) deleteRoots(from, below uint64) error {
	err := each(s.disk, rootKey(s.shard, from), rootKey(s.shard, below), func(key, value []byte) error {
		var k keptRoot
		k.read(wire.NewReader(value))
		newest, err := findRoot(s.disk, s.shard, k.Hash)
		if err != nil {
			return err
		}
		if newest.ordinal == k.ordinal {
			s.disk.Delete(hashKey(s.shard, k.Hash))
		}
		s.disk.Delete(key)
		return nil
	})
	if err != nil {
		return err
	}
	s.recent = slices.DeleteFunc(s.recent, func(r recentRoot) bool { return r.ordinal < below })
	return s.pruneSteps()
}

// DropValues deletes the values at revisions up to R that the root at R does not
// name, where R is the latest kept index not above index. If those are very
// many, later calls of DropRoots, DropValues and Keep delete the rest.
func (s *State) DropValues(index uint64) error {
	s.staleValues.due = max(s.staleValues.due, min(index, s.latest.index)+1)
	return s.collect()
}

func (s *State) collect() error {
	return cmp.Or(s.work(&s.staleNodes, s.store.deleteNode), s.work(&s.staleValues, s.deleteValue), s.collectTries())
}

func (s *State) work(b *backlog, remove func(uint64)) error {
	if b.next >= b.due {
		return nil
	}
	next, budget := b.due, maxCollect
	err := s.scanLists(s.garbageKey(b.kind, b.next), s.garbageKey(b.kind, b.due), func(key []byte, list []uint64) bool {
		if budget <= 0 {
			next = lastNumber(key[:len(key)-8])
			return false
		}
		for _, n := range list {
			remove(n)
		}
		s.disk.Delete(key)
		budget -= len(list)
		return true
	})
	if err == nil {
		b.next = next
	}
	return err
}

func (s *State) garbageKey(kind byte, index uint64) []byte {
	if kind == valueGarbage || kind == versionGarbage {
		return numbered(Row(rowGarbage, s.volume, kind), index)
	}
	return numbered(Row(rowGarbage, s.shard, kind), index)
}

func (s *State) addGarbage(kind byte, index, part uint64, list []uint64) (nextPart uint64) {
	return s.writeList(s.garbageKey(kind, index), part, list)
}

// writeList sorts a list and stores it in parts, numbered on from part.
func (s *State) writeList(prefix []byte, part uint64, list []uint64) (nextPart uint64) {
	slices.Sort(list)
	for numbers := range slices.Chunk(list, maxPart) {
		s.disk.Set(numbered(prefix, part), encodePart(numbers))
		part++
	}
	return part
}

// encodePart encodes ascending numbers by their differences.
func encodePart(list []uint64) []byte {
	b, previous := wire.AppendCount(nil, len(list)), uint64(0)
	for _, n := range list {
		b, previous = wire.AppendUint(b, n-previous), n
	}
	return b
}

func (s *State) scanLists(lo, hi []byte, each func(key []byte, list []uint64) bool) error {
	var failed error
	err := s.disk.Scan(lo, hi, func(key, value []byte) bool {
		r, sum := wire.NewReader(value), uint64(0)
		list := wire.ReadList(r, maxPart, func(n *uint64, r *wire.Reader) {
			sum += r.Uint()
			*n = sum
		})
		if r.Done() != nil {
			failed = damaged(key, r.Err())
		}
		return failed == nil && each(key, list)
	})
	return cmp.Or(err, failed)
}

// without removes from list, in place, the numbers in the ascending spared.
func without(list, spared []uint64) []uint64 {
	return slices.DeleteFunc(list, func(n uint64) bool {
		_, found := slices.BinarySearch(spared, n)
		return found
	})
}
