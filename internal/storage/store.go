package storage

import (
	"encoding/binary"
	"time"
	"unsafe"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Store holds the records of all of a server's shards. It writes to the Disk's
// pending batch and never commits.
type Store struct {
	disk         Disk
	nodes        *cache.Cache[trie.Node] // by place
	records      *cache.Cache[knownRecord]
	values       *cache.Cache[[]byte]
	states       map[charter.Shard]*State
	nextPlace    uint64     // places rise, so nodes are appended to the key space
	lives        uint64     // given out to States
	retired      [][]uint64 // the places that each of the last roots made stale, oldest first
	retiredCount int
	age          time.Duration // see [Store.Age]
	ahead        readAhead
	key, scratch []byte
}

// NewStore returns the Store on a Disk. Half of cacheBytes holds decoded nodes, a
// quarter records and a quarter values.
func NewStore(d Disk, cacheBytes int) (*Store, error) {
	s := &Store{
		disk:      d,
		nodes:     cache.New[trie.Node](cacheBytes / 2),
		records:   newRecordCache(cacheBytes / 4),
		values:    cache.New[[]byte](cacheBytes / 4),
		states:    map[charter.Shard]*State{},
		nextPlace: 1,
	}
	s.ahead.disk, _ = d.(coldDisk)
	if _, err := decode(d, placesKey, func(r *wire.Reader) { s.nextPlace = r.Uint() }); err != nil {
		return nil, err
	}
	if _, err := decode(d, ageKey, func(r *wire.Reader) { s.age = time.Duration(r.Uint()) }); err != nil {
		return nil, err
	}
	return s, nil
}

// State returns a shard's State, the same one each time. A shard that the disk
// does not know has the empty root at index 0.
func (s *Store) State(shard charter.Shard) (*State, error) {
	if s.states[shard] == nil {
		state, err := loadState(s, shard)
		if err != nil {
			return nil, err
		}
		s.states[shard] = state
	}
	return s.states[shard], nil
}

// AbandonLeftFetches frees what was staged before a restart, if no Fetch has gone
// on with it since.
func (s *Store) AbandonLeftFetches() error {
	for from := []byte{rowStaging}; ; {
		var shard *charter.Shard
		err := s.disk.Scan(from, []byte{rowStaging + 1}, func(key, _ []byte) bool {
			shard = new(charter.Shard(binary.BigEndian.Uint32(key[1:])))
			return false
		})
		if shard == nil {
			return err
		}
		state, err := s.State(*shard)
		if err != nil {
			return err
		}
		state.abandonLeftFetch()
		from = beyond(stagingKey(*shard))
	}
}

// savePlaces must be in every batch that stores a node at a new place.
func (s *Store) savePlaces() { s.disk.Set(placesKey, wire.AppendUint(nil, s.nextPlace)) }

func (s *Store) writeNode(place uint64, n *trie.Node) {
	s.scratch = appendNode(s.scratch[:0], n)
	s.disk.Set(s.nodeKey(place), s.scratch)
	s.cacheNode(place, n)
}

func (s *Store) deleteNode(place uint64) {
	s.disk.Delete(s.nodeKey(place))
	s.nodes.Remove(cache.Key{Number: place})
}

// nodeKey returns a key that is valid until the next.
func (s *Store) nodeKey(place uint64) []byte {
	s.key = numbered(append(s.key[:0], rowNode), place)
	return s.key
}

// retire notes nodes that only older roots have. Witnesses run a little behind, and
// may still read them. But left to age out they would push live nodes from the
// cache, so the oldest go when they fill about a quarter of it.
func (s *Store) retire(places []uint64) {
	const nodeBytes = 1 << 10
	if len(places) > 0 {
		s.retired, s.retiredCount = append(s.retired, places), s.retiredCount+len(places)
	}
	for s.retiredCount > s.nodes.Limit()/4/nodeBytes {
		for _, place := range s.retired[0] {
			s.nodes.Remove(cache.Key{Number: place})
		}
		s.retiredCount -= len(s.retired[0])
		s.retired[0], s.retired = nil, s.retired[1:]
	}
}

// Branches stay in the cache while leaves stream through it. A leaf outlasts one
// turn of the hand, as it may have been read ahead.
const (
	leafWorth   = 2
	branchWorth = 8
)

func (s *Store) cacheNode(place uint64, n *trie.Node) {
	size, worth := cap(n.Records)*int(unsafe.Sizeof(trie.Record{})), uint8(leafWorth)
	if n.Children != nil {
		size, worth = int(unsafe.Sizeof(*n.Children)), branchWorth
	}
	s.nodes.Put(cache.Key{Number: place}, *n, size, worth)
}
