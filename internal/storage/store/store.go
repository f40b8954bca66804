package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/cache"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// A Store is all of a server's copies, and its own log.
//
// A failure is sticky, whether it is the disk's or a call that breaks its method's rules. The method returns
// its zero value, and the owner asks [Store.Err] before it commits, signs or sends anything.
type Store struct {
	walking disk.Reader // during [Store.WalkMany]

	disk    disk.Disk
	checker *charter.Checker
	err     error

	hasEarlierFormat bool // see [Store.Upgrade]
	renewalTurn      int
	isRenewing       bool

	byShard map[charter.Shard]*Copy
	copies  []*Copy // in a fixed order, so that a simulation repeats
	turn    int     // of the copy that Maintain visited last
	changed []*Copy // since the last EndBatch
	lives   uint64  // the last that was given to a copy

	nodes     *cache.Cache[*trie.Node]
	entries   entryCache
	values    *cache.Cache[cachedValue]
	currents  *cache.Cache[Current]
	sightings sightings
	ahead     ahead
	caughtUp  caughtUp

	hasMissed bool // something that it was to supply

	logStart uint64   // the log has no row below this,
	logKept  []uint64 // but for these
	key, row []byte   // scratch
	current  Current  // likewise
}

// Open returns the Store on a disk. Its caches take about cacheBytes.
func Open(d disk.Disk, c *charter.Checker, cacheBytes int) (*Store, error) {
	s := newStore(d, c, cacheBytes)
	s.claimDisk()
	s.scan([]byte{rowState}, []byte{rowState + 1}, func(key, row []byte) bool {
		s.Copy(charter.Shard(binary.BigEndian.Uint32(key[1:]))).load(row)
		return true
	})
	if s.err != nil {
		return nil, fmt.Errorf("cannot use the server's data: %w", s.err)
	}
	return s, nil
}

func newStore(d disk.Disk, c *charter.Checker, cacheBytes int) *Store {
	return &Store{
		disk: d, checker: c, byShard: map[charter.Shard]*Copy{},
		nodes:     cache.New[*trie.Node](cacheBytes / 16 * 9),
		currents:  cache.New[Current](cacheBytes / 16),
		entries:   entryCache{limit: cacheBytes / 8},
		values:    cache.New[cachedValue](cacheBytes / 4),
		sightings: newSightings(cacheBytes),
	}
}

// Err returns the first failure. After one, the server must stop.
func (s *Store) Err() error { return s.err }

func (s *Store) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// Copy returns a shard's copy, and the same one each time. It is empty if the disk has none.
func (s *Store) Copy(shard charter.Shard) *Copy {
	c := s.byShard[shard]
	if c == nil {
		c = &Copy{store: s, shard: shard}
		c.reset()
		s.byShard[shard], s.copies = c, append(s.copies, c)
	}
	return c
}

// Shards returns those whose copies are not empty.
func (s *Store) Shards() (shards []charter.Shard) {
	for _, c := range s.copies {
		if !c.IsEmpty() {
			shards = append(shards, c.shard)
		}
	}
	return shards
}

// EndBatch writes the state of each copy that has changed. Call it before each commit.
func (s *Store) EndBatch() {
	for _, c := range s.changed {
		if c.isChanged {
			s.row = c.state.append(s.row[:0])
			s.disk.Set(c.prefix(rowState), s.row)
			c.isChanged = false
		}
	}
	s.changed = s.changed[:0]
}

// Maintain takes a bounded step of freeing garbage, of tracing fetched versions, and of finding runs of deleted keys. Call it each 50 ms.
func (s *Store) Maintain(now reference.Time) {
	budget := stepCost
	for range min(len(s.copies), max(256, len(s.copies)/20)) { // thousands of idle copies each get a turn a second
		if budget <= 0 || s.err != nil {
			return
		}
		s.turn = (s.turn + 1) % len(s.copies)
		c := s.copies[s.turn]
		budget -= c.storeFinalSegments()
		budget -= c.sweep(now, budget)
		budget -= c.traceWithin(budget)
		budget -= c.surveyWithin(now, budget)
	}
}

// LedgerBytes returns about the size of all the entries that have not been freed, with their values.
func (s *Store) LedgerBytes() (sum uint64) {
	for _, c := range s.copies {
		sum += c.bytes
	}
	return sum
}

// AppendLog adds a row to the server's own log. The numbers rise by one.
func (s *Store) AppendLog(number uint64, row []byte) {
	s.logStart = min(s.logStart, number)
	s.disk.Set(logKey(number), row)
}

// ReadLog returns a row of the server's own log, or nil.
func (s *Store) ReadLog(number uint64) []byte { return s.get(logKey(number)) }

// TruncateLog drops the rows below a number, except some, which are given in order. Those go with a later call that leaves them out.
//
// No range is deleted twice, since the disk's index takes memory by the square of the number of ranges that overlap.
func (s *Store) TruncateLog(before uint64, except ...uint64) {
	if before <= s.logStart {
		return
	}
	for _, number := range s.logKept {
		if _, stays := slices.BinarySearch(except, number); !stays {
			s.disk.Delete(logKey(number))
		}
	}
	below, _ := slices.BinarySearch(except, before)
	s.logKept = slices.Clone(except[:below])
	for _, kept := range append(s.logKept, before) {
		if s.logStart < kept {
			s.disk.DeleteRange(logKey(s.logStart), logKey(kept))
		}
		s.logStart = max(s.logStart, min(kept+1, before))
	}
}
