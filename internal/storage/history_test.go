package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

const testShard = charter.Shard(7)

// testKey grinds every fourth key, so that small tries are deep too.
func testKey(i int) wire.Hash {
	key := wire.Sum(fmt.Append(nil, i))
	if i%4 == 0 {
		key[0], key[1] = 0xab, key[1]&15
	}
	return key
}

// testVersion stands for the version at a revision, which a snapshot checks only by its hash.
func testVersion(revision uint64) []byte { return fmt.Append(nil, "version ", revision) }

// A history is a shard's committed log, as the verifier's trie computes it.
type history struct {
	rng       *rand.Rand
	keys      int
	stride    uint64 // indexes between roots
	valueSize int
	reference trie.State
	values    map[uint64][]byte // of every write, even one that failed
	points    []point
}

// A point is a history at one root.
type point struct {
	index   uint64
	root    wire.Hash
	changes []trie.Record // since the point before
	records map[wire.Hash]trie.Record
}

func newHistory(seed uint64, keys int, stride uint64) *history {
	return &history{
		rng: rand.New(rand.NewPCG(seed, 1)), keys: keys, stride: stride, valueSize: 8,
		reference: got(trie.Open(nil)), values: map[uint64][]byte{},
		points: []point{{records: map[wire.Hash]trie.Record{}}},
	}
}

// at extends the history as far as needed.
func (h *history) at(i int) point {
	for len(h.points) <= i {
		last := h.points[len(h.points)-1]
		changes := map[wire.Hash]trie.Record{}
		mood := h.rng.IntN(12)
		for index := last.index + 1; index <= last.index+h.stride; index++ {
			key, luck := testKey(h.rng.IntN(h.keys)), h.rng.IntN(10)
			value := fmt.Appendf(nil, "%0*d", h.valueSize, h.rng.Uint32())
			if h.rng.IntN(20) == 0 {
				value = []byte{}
			}
			switch {
			case luck == 0: // not a write
			case luck == 1 || mood == 0: // a failed compare-and-swap
				h.values[index] = value
			case luck == 3:
				changes[key] = trie.Record{Key: key, Revision: index, History: wire.Sum(testVersion(index))}
			case luck == 2 || mood <= 2:
				changes[key] = trie.Record{Key: key}
			default:
				h.values[index] = value
				changes[key] = trie.Record{Key: key, Value: wire.Sum(value), Revision: index, Version: 1, History: wire.Sum(testVersion(index))}
			}
		}
		if mood == 3 && len(h.points) > 1 { // undo what can be undone, which may repeat a root
			clear(changes)
			for _, c := range last.changes {
				changes[c.Key] = trie.Record{Key: c.Key}
			}
		}
		h.add(slices.SortedFunc(maps.Values(changes), trie.Compare))
	}
	return h.points[i]
}

func (h *history) add(changes []trie.Record) point {
	last := h.points[len(h.points)-1]
	p := point{last.index + h.stride, got(h.reference.Advance(last.root, changes)), changes, maps.Clone(last.records)}
	for _, c := range changes {
		if p.records[c.Key] = c; c.Revision == 0 {
			delete(p.records, c.Key)
		}
	}
	h.points = append(h.points, p)
	return p
}

// A holder is a server that holds the shard of a history.
type holder struct {
	*State
	disk *testDisk
	h    *history
}

func newHolder(t interface{ Cleanup(func()) }, h *history, pebble bool) *holder {
	r := &holder{disk: newTestDisk(pebble), h: h}
	t.Cleanup(func() { orPanic(r.disk.Close()) })
	r.load()
	return r
}

// load uses a cache so small that most reads reach the disk.
func (r *holder) load() { r.State = got(got(NewStore(r.disk, 32<<10)).State(testShard)) }

func (r *holder) position() int { return int(r.latest.index / r.h.stride) }

// applyTo applies the history up to a point, as a replica would.
func (r *holder) applyTo(end int) *holder {
	for i := r.position() + 1; i <= end; i++ {
		from, to := r.h.at(i-1), r.h.at(i)
		for index := from.index + 1; index <= to.index; index++ {
			if value := r.h.values[index]; value != nil {
				r.PutValue(index, value)
			}
		}
		for _, c := range slices.SortedFunc(slices.Values(to.changes), func(a, b trie.Record) int { return cmp.Compare(a.Revision, b.Revision) }) {
			r.PutVersion(c.Revision, from.records[c.Key].Revision, testVersion(c.Revision))
		}
		if got(r.Advance(from.root, to.changes)) != to.root {
			panic(fmt.Sprint("wrong root at index ", to.index))
		}
		orPanic(r.Keep(to.index, to.root, replica.Link{}))
	}
	return r
}

// pull runs a fetch until it is complete or fails, and counts the bytes received.
func pull(f *Fetch, from Reader) (size int, err error) {
	for err == nil && f.Want() != nil {
		reply := Supply(from, testShard, f.Want())
		size += len(reply)
		err = f.Receive(reply)
	}
	return size, err
}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func (r *holder) checkRecords(t failer, s trie.State, p point) {
	t.Helper()
	for i := range r.h.keys {
		if c, err := s.Get(p.root, testKey(i)); err != nil || c != p.records[testKey(i)] {
			t.Fatalf("key %d at index %d: %+v, %v", i, p.index, c, err)
		}
	}
}

func (r *holder) checkValues(t failer, p point) {
	t.Helper()
	for _, c := range p.records {
		if version, err := Version(r.disk, testShard, c.Revision); !bytes.Equal(version, testVersion(c.Revision)) {
			t.Fatalf("the version at revision %d, live at index %d: %q, %v", c.Revision, p.index, version, err)
		}
		if value, err := r.Value(c.Revision); c.Exists() && (value == nil || !bytes.Equal(value, r.h.values[c.Revision])) {
			t.Fatalf("revision %d, live at index %d: %q, %v", c.Revision, p.index, value, err)
		}
	}
}

// checkNothingLeaks collects all garbage, and demands that the disk then holds
// the latest root's nodes and values, the given tail of the log, and no more.
func (r *holder) checkNothingLeaks(t failer, tail map[uint64][]byte) {
	t.Helper()
	for more := true; more; more = r.staleNodes.next < r.staleNodes.due || r.staleValues.next < r.staleValues.due || r.staleTries {
		orPanic(errors.Join(r.DropRoots(1<<64-1), r.DropValues(1<<64-1)))
	}
	if got(r.DropSpares(1, Lack{})); r.HasSpares() {
		t.Fatalf("a spare is left")
	}
	want := map[string]bool{string(placesKey): r.latest.index > 0}
	if r.volume != testShard {
		want[string(volumesKey(testShard))] = true
	}
	for _, key := range [][]byte{latestKey(testShard), rootKey(testShard, r.latest.ordinal), hashKey(testShard, r.latest.Hash)} {
		want[string(key)] = r.latest.ordinal > 0
	}
	for index := range tail {
		want[string(slotKey(r.volume, index))] = true
	}
	var walk func(trie.Ref, trie.Path)
	walk = func(ref trie.Ref, at trie.Path) {
		if ref.IsEmpty() {
			return
		}
		n := got(readNode(r.disk, ref))
		orPanic(n.Check(ref, at))
		want[string(nodeKey(ref.Place))] = true
		for _, c := range n.Records {
			want[string(slotKey(r.volume, c.Revision))] = c.Exists()
		}
		for i := 0; n.Children != nil && i < trie.Fanout; i++ {
			walk(n.Children[i], at.Child(i))
		}
	}
	walk(r.latest.Ref, trie.Path{})
	orPanic(r.disk.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
		if isHistory := bytes.HasPrefix(key, Row(rowVersion, r.volume)) || key[0] == rowDiscarded || bytes.Equal(key, ageKey) || bytes.HasPrefix(key, Row(rowGarbage, r.volume, versionGarbage)); isHistory {
			return true // versions_test.go has their expiry
		}
		if _, ok := want[string(key)]; !ok {
			t.Fatalf("leaked key %c %x", key[0], key[1:])
		}
		delete(want, string(key))
		return true
	}))
	for key, needed := range want {
		if needed {
			t.Fatalf("lost key %c %x", key[0], key[1:])
		}
	}
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}
