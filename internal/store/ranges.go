package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// A Snapshot reads a copy's keys in order, as they were at a revision. It is valid until the copy next changes.
//
// It never takes the absence of a row for an answer. The trie has each key's newest version, and each version names
// the one before. So where a version or value has expired, or is still to be fetched, the read fails.
type Snapshot struct {
	copy     *Copy
	records  Records
	revision uint64
	unstored []*version // by key, and then by revision
}

// Snapshot returns the records at a revision, which is the clock at or before a point that has a receipt in that era.
// It is nil unless the copy has run all the writes of that ledger. The point itself may have been truncated.
func (c *Copy) Snapshot(p reference.Point, era int, revision uint64) *Snapshot {
	if c.diverged || c.ran.Index < p.Index || !c.Has(p) && c.finalIndex() < p.Index {
		return nil
	}
	s := &Snapshot{copy: c, records: c.Records(), revision: revision}
	if s.records == nil || s.records.Era() != era {
		return nil
	}
	s.unstored = slices.SortedFunc(maps.Values(c.newVersions), func(a, b *version) int { return a.compare(b.name) })
	return s
}

func (v *version) compare(n name) int {
	return cmp.Or(bytes.Compare(v.key, n.key), cmp.Compare(v.Revision, n.Revision))
}

// unstoredFrom returns the versions in memory from a key and revision on.
func (s *Snapshot) unstoredFrom(key []byte, revision uint64) []*version {
	i, _ := slices.BinarySearchFunc(s.unstored, name{Link: reference.Link{Revision: revision}, key: key}, (*version).compare)
	return s.unstored[i:]
}

// A Walk says what [Snapshot.Range] is to give, and how much more it may do.
type Walk struct {
	Since  uint64 // leaves out the keys whose version is at or below this revision
	Values bool
	// Budget falls by the bytes of each value, by KeyCost for each key, and by a little for each row of the index.
	Budget int
	Each   func(*reference.Version, reference.Value)
}

// KeyCost is what a [Walk] spends on looking up one key.
const KeyCost = 2 << 10

const (
	rowCost = KeyCost / 32
	// keysAtOnce are taken from the index before they are looked up.
	keysAtOnce = 64
)

// Range gives the version, which may be a delete, of each key in [from, to), until the budget is spent. It returns the key at which
// it has stopped, which is above from if there was any budget, or else to. It fails if the copy lacks anything that it needs.
func (s *Snapshot) Range(from, to string, w *Walk) (stop string, ok bool) {
	for from < to && w.Budget > 0 {
		keys, next, rows := s.candidates(from, to, w.Since)
		for _, key := range keys {
			if w.Budget <= 0 {
				next = key
				break
			}
			if !s.visit([]byte(key), w) {
				return "", false
			}
		}
		from, w.Budget = next, w.Budget-KeyCost-rows*rowCost
	}
	return min(from, to), s.copy.store.err == nil
}

// candidates returns, in order, at least the keys in [from, next) that have a version above a revision. It reads a bounded number of rows.
func (s *Snapshot) candidates(from, to string, since uint64) (keys []string, next string, rows int) {
	c, next := s.copy, to
	var taken []byte
	start := len(c.prefix(rowByKey))
	c.store.scan(bytes.Clone(c.byKey([]byte(from), 0)), bytes.Clone(c.byKey([]byte(to), 0)), func(row, _ []byte) bool {
		const revisionSize, endSize = 8, 2
		escaped, revision := row[start:len(row)-revisionSize-endSize], binary.BigEndian.Uint64(row[len(row)-revisionSize:])
		rows++
		isLast := len(keys) == keysAtOnce || rows*rowCost >= keysAtOnce*KeyCost
		if isLast || revision > since && !bytes.Equal(escaped, taken) {
			taken = append(taken[:0], escaped...)
			keys = append(keys, string(bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0})))
		}
		if isLast { // so the rest of a key's versions are passed over, however many they are
			next = keys[len(keys)-1] + "\x00"
		}
		return !isLast
	})
	for _, v := range s.unstoredFrom([]byte(from), 0) {
		if string(v.key) >= next {
			break
		}
		if v.Revision > since {
			keys = append(keys, string(v.key))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), next, rows
}

func (s *Snapshot) visit(key []byte, w *Walk) (ok bool) {
	w.Budget -= KeyCost
	link, ok := s.linkOf(key)
	if !ok || link.Revision <= w.Since {
		return ok
	}
	v, _, slot := s.copy.version(link)
	if v == nil {
		return false
	}
	var value reference.Value
	if w.Values && v.Write.Op == reference.Put {
		if value = s.copy.get(rowValue, slot); !v.Write.Carries(value) {
			return false
		}
	}
	w.Budget -= len(value)
	w.Each(v, value)
	return true
}

// linkOf returns the link to a key's version at the snapshot's revision, which is zero if it had none yet.
func (s *Snapshot) linkOf(key []byte) (link reference.Link, ok bool) {
	c := s.copy
	record, err := s.records.Lookup(key)
	if c.store.fail(err); record.Revision <= s.revision {
		return record.Link(), err == nil
	}
	var following versionRow
	if later := s.unstoredFrom(key, s.revision+1); len(later) > 0 && bytes.Equal(later[0].key, key) {
		following = later[0].row
	}
	c.store.scan(bytes.Clone(c.byKey(key, s.revision+1)), bytes.Clone(c.byKey(key, math.MaxUint64)), func(_, row []byte) bool {
		slot, _ := binary.Uvarint(row)
		following = c.get(rowVersion, slot)
		return false
	})
	v, err := reference.ParseVersion(following.encoded())
	if err != nil {
		return link, false
	}
	return v.OfKey, v.OfKey.Revision <= s.revision
}
