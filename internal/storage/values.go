package storage

import (
	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/wire"
)

// A slot is where the value written at a Raft index is kept. A record's
// revision is that index, so a value is written once, when it enters the log,
// and never moves.
func (s *State) slot(revision uint64) cache.Key { return cache.Key{Series: s.life, Number: revision} }

func (s *State) beginLife() {
	s.store.lives++
	s.life = s.store.lives
}

// PutValue stores the value of a write that has entered the Raft log, and
// replaces any earlier one at that index. A value put at an index that DropValues
// has passed is never deleted unless a record names it.
func (s *State) PutValue(index uint64, value []byte) {
	if index <= s.high { // or else it cannot have been read
		s.store.forgetValue(s.slot(index))
	}
	s.mustClaimSlots(index)
	s.disk.Set(s.slotKey(index), value)
}

// mustClaimSlots is claimSlots for a caller that cannot fail.
func (s *State) mustClaimSlots(index uint64) {
	if err := s.claimSlots(index); err != nil {
		// The log comes first. The fetch can start again, and will meet the error itself.
		s.fetch.startOver()
		s.high = index
		s.fetch.staged.save()
	}
}

// CacheValue caches the value just put at an index, if it replaces that of a key in use.
// A new key's is likely never to be read.
func (s *State) CacheValue(key []byte, index uint64, value []byte) {
	if k := s.known(new(wire.Sum(key))); k != nil && k.Revision != 0 {
		s.store.values.Put(s.slot(index), owned(value), len(value), 1)
	}
}

// Value returns the value at an index, or nil if there is none. The caller
// checks it against its digest, and must not change it.
func (s *State) Value(index uint64) ([]byte, error) {
	s.store.awaitValue(s.slot(index))
	if value := s.store.values.Get(s.slot(index)); value != nil {
		return *value, nil
	}
	value, err := s.Logged(index)
	if value != nil {
		s.store.values.Put(s.slot(index), value, len(value), 1)
	}
	return value, err
}

// Logged is Value for a write that is being passed on to another replica. That
// says nothing of who will read it, so it takes no room in the cache.
func (s *State) Logged(index uint64) ([]byte, error) {
	if index > s.high {
		return nil, nil // at most a staged value, which is not the shard's yet
	}
	return s.disk.Get(s.slotKey(index))
}

func (s *State) slotKey(revision uint64) []byte { return s.rowKey(rowValue, revision) }

// rowKey returns a key that is valid until the next.
func (s *State) rowKey(kind byte, revision uint64) []byte {
	s.store.key = bulkOf(kind, s.volume, revision).Append(s.store.key[:0])
	return s.store.key
}

func (s *State) deleteValue(revision uint64) {
	s.disk.Delete(s.slotKey(revision))
	s.store.forgetValue(s.slot(revision))
}

// claimSlots makes the slots up to index the replica's own. It can fail only
// while a snapshot is being staged.
func (s *State) claimSlots(index uint64) error {
	if index <= s.high {
		return nil
	}
	if s.fetch != nil {
		return s.fetch.staged.vacate(index)
	}
	s.high = index
	return nil
}

// scanSlots visits the filled slots above after, up to and including last.
func (s *State) scanSlots(kind byte, after, last uint64, each func(revision uint64, value []byte)) error {
	return s.disk.Scan(append(slotRow(kind, s.volume, after), 0), append(slotRow(kind, s.volume, last), 0), func(key, value []byte) bool {
		each(lastNumber(key), value)
		return true
	})
}

func (s *State) filledSlots(after, last uint64) (list []uint64, err error) {
	err = s.scanSlots(rowValue, after, last, func(revision uint64, _ []byte) { list = append(list, revision) })
	return list, err
}

// maybeFilledSlots may name empty slots too. Between two ordinary roots nearly
// all are filled, and deleting the few others costs less than looking.
func (s *State) maybeFilledSlots(after, last uint64) (list []uint64, err error) {
	if last-after > 1024 {
		return s.filledSlots(after, last)
	}
	for i := range last - after {
		list = append(list, after+1+i)
	}
	return list, nil
}
