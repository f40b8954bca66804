package storage

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A walk down a trie misses the processor's caches twice at every level, and keeps
// a whole leaf in memory for one key. So the answers are cached too.

// A knownRecord is what a key has at every kept root from an ordinal on. That is
// revision 0 if it is absent. Keep brings it up to date.
type knownRecord struct {
	trie.Record
	since uint64
}

// newRecordCache uses at most so many bytes. Its entries are all table, so it
// stops short of what would make the tables double again.
func newRecordCache(bytes int) *cache.Cache[knownRecord] {
	entries := 1 << bits.Len(uint(bytes/cache.EntryBytes[knownRecord]())) / 2
	return cache.New[knownRecord](entries * 7 / 10 * cache.Overhead)
}

func (s *State) recordKey(key *wire.Hash) cache.Key {
	return cache.Key{Series: s.life, Number: binary.BigEndian.Uint64(key[24:])}
}

func (s *State) known(key *wire.Hash) *knownRecord {
	if k := s.store.records.Get(s.recordKey(key)); k != nil && k.Key == *key {
		return k
	}
	return nil
}

// recall finds a key's record without the trie, if it can. st made root, or is nil.
func (s *State) recall(root wire.Hash, st *step, key *wire.Hash) (c trie.Record, ok bool) {
	for ; st != nil; root, st = st.base.Hash, st.parent {
		if i, found := slices.BinarySearchFunc(st.changes, trie.Record{Key: *key}, trie.Compare); found {
			return present(&st.changes[i]), true
		}
	}
	k := s.known(key)
	if k == nil {
		return c, false
	}
	ok = root == s.latest.Hash
	for i := 0; !ok && i < len(s.recent) && s.recent[i].ordinal >= k.since; i++ {
		ok = root == s.recent[i].Hash
	}
	return present(&k.Record), ok
}

func present(c *trie.Record) trie.Record {
	if c.Revision == 0 {
		return trie.Record{}
	}
	return *c
}

// remember caches what a lookup found at the latest kept root. That holds of every
// earlier root that has the lookup's last node. Within a life each root is made from
// the one before, at higher places, so those are the roots placed no lower than it.
func (s *State) remember(l *lookup) {
	k := knownRecord{l.record, s.latest.ordinal}
	k.Key = l.key
	for i := 0; i < len(s.recent) && s.recent[i].life == s.life && 0 < l.last && l.last <= s.recent[i].Place; i++ {
		k.since = s.recent[i].ordinal
	}
	s.store.records.Put(s.recordKey(&l.key), k, 0, 1)
}

// revise follows the changes that have led to the latest kept root.
func (s *State) revise(changes []trie.Record) {
	for i := range changes {
		if k := s.known(&changes[i].Key); k != nil {
			*k = knownRecord{changes[i], s.latest.ordinal}
		}
	}
}
