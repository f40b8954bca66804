package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// write adds a point that writes keys [first, first+n).
func (h *history) write(first, n int) point {
	changes := make([]trie.Record, n)
	for i := range changes {
		index := h.points[len(h.points)-1].index + uint64(i) + 1
		h.values[index] = wire.AppendUint(make([]byte, h.valueSize), index)
		changes[i] = trie.Record{Key: testKey(first + i), Value: wire.Sum(h.values[index]), Revision: index, Version: 1, History: wire.Sum(testVersion(index))}
	}
	slices.SortFunc(changes, trie.Compare)
	return h.add(changes)
}

// install fetches and keeps a point, and returns the bytes that it took.
func (r *holder) install(t *testing.T, p point, from *holder) int {
	t.Helper()
	size, err := pull(got(r.Fetch(p.index, p.root)), from.disk)
	wantError(t, "fetching", err, nil)
	orPanic(r.Keep(p.index, p.root, replica.Link{}))
	r.checkRecords(t, r, p)
	r.checkValues(t, p)
	return size
}

func TestLargeSnapshotThenSmallDifferenceThenEmpty(t *testing.T) {
	t.Parallel()
	const keys = maxCollect + 2*maxPart
	h := newHistory(1, 1000, keys)
	all, few := h.write(0, keys), h.write(5, 10)
	sender, r := newHolder(t, h, false).applyTo(2), newHolder(t, h, false)
	r.install(t, all, sender)
	if size := r.install(t, few, sender); size > 64<<10 {
		t.Fatalf("ten changes took %d bytes", size)
	}
	r.checkRecords(t, r, all)
	r.install(t, point{index: few.index + 1}, sender)
	r.checkNothingLeaks(t, nil)
}

func TestFetchGoesOnAfterARestart(t *testing.T) {
	h := newHistory(1, 3000, 3000)
	h.valueSize = 4 << 10
	p := h.write(0, 3000)
	sender, r := newHolder(t, h, false).applyTo(1), newHolder(t, h, false)
	first := 0
	for f := got(r.Fetch(p.index, p.root)); first < 2*MaxSnapshotPart-1<<20; {
		reply := Supply(sender.disk, testShard, f.Want())
		first += len(reply)
		orPanic(f.Receive(reply))
		orPanic(f.Stage())
	}
	flush(r.disk)
	r.disk.crash(vfs.CrashCloneCfg{})
	r.load()
	if second := r.install(t, p, sender); first+second > 3000*h.valueSize*11/10 {
		t.Fatalf("%d bytes came before the restart and %d after", first, second)
	}
	r.checkNothingLeaks(t, nil)
}

func TestRepliesAreBounded(t *testing.T) {
	h := newHistory(1, 12, 12)
	h.valueSize = 1 << 20
	p := h.write(0, 12)
	sender, r := newHolder(t, h, false).applyTo(1), newHolder(t, h, false)
	for f := got(r.Fetch(p.index, p.root)); f.Want() != nil; {
		reply := Supply(sender.disk, testShard, f.Want())
		if orPanic(f.Receive(reply)); len(reply) > MaxSnapshotPart {
			t.Fatalf("a reply of %d bytes", len(reply))
		}
	}
}

// A delete that took the place of a put in the sender's log leaves that put's value in its slot.
func TestLeftoverValueBesideADeleteIsIgnored(t *testing.T) {
	h := newHistory(1, 10, 10)
	index := h.write(0, 5).index + 1
	h.values[index] = []byte("never committed")
	p := h.add([]trie.Record{{Key: testKey(0), Revision: index, History: wire.Sum(testVersion(index))}})
	newHolder(t, h, false).install(t, p, newHolder(t, h, false).applyTo(2))
}

// The sender overwrites and sweeps some values before any attempt can reach them.
func TestSweptValuesDoNotUndoProgress(t *testing.T) {
	h := newHistory(1, 5000, 5000)
	h.valueSize = 200
	old, next := h.write(0, 5000), h.write(0, 20)
	sender, r := newHolder(t, h, false).applyTo(2), newHolder(t, h, false)
	orPanic(sender.DropValues(next.index))
	first, err := pull(got(r.Fetch(old.index, old.root)), sender.disk)
	wantError(t, "swept values", err, ErrGone)
	if second := r.install(t, next, sender); second > first/10 {
		t.Fatalf("the first attempt took %d bytes and the second %d", first, second)
	}
	r.checkNothingLeaks(t, nil)
}

func TestCorruptRepliesChangeNothing(t *testing.T) {
	h := newHistory(1, 40, 40)
	p := h.write(0, 40)
	sender, r := newHolder(t, h, false).applyTo(1), newHolder(t, h, false)
	for f := got(r.Fetch(p.index, p.root)); f.Want() != nil; {
		request, reply := f.Want(), Supply(sender.disk, testShard, f.Want())
		for i := range reply {
			reply[i] ^= 0x10
			errFlipped := f.Receive(reply)
			reply[i] ^= 0x10
			if errCut := f.Receive(reply[:i]); errCut == nil || i >= len(wire.Hash{}) && errFlipped == nil || !bytes.Equal(f.Want(), request) {
				t.Fatalf("byte %d: %v, %v", i, errFlipped, errCut)
			}
		}
		orPanic(f.Receive(reply))
	}
	r.install(t, p, sender)
}

// forge returns a sender whose root at p's index is p's with edits made. It
// supplies the value given for the edited records.
func forge(t *testing.T, h *history, at int, value []byte, edits ...trie.Record) (*holder, wire.Hash) {
	rogue := newHolder(t, h, false).applyTo(at - 1)
	for index := h.at(at-1).index + 1; index <= h.at(at).index; index++ {
		rogue.PutValue(index, h.values[index])
		rogue.PutVersion(index, 0, testVersion(index))
	}
	for i := range edits {
		edits[i].Value, edits[i].Version, edits[i].History = wire.Sum(value), 1, wire.Sum([]byte("forged"))
		rogue.PutValue(edits[i].Revision, value)
		rogue.disk.Set(slotRow(rowVersion, testShard, edits[i].Revision), []byte("forged"))
	}
	changes := append(slices.Clone(h.at(at).changes), edits...)
	slices.SortFunc(changes, trie.Compare)
	root := got(rogue.Advance(h.at(at-1).root, changes))
	orPanic(rogue.Keep(h.at(at).index, root, replica.Link{}))
	return rogue, root
}

func TestHostileSnapshots(t *testing.T) {
	h := newHistory(1, 200, 100)
	base, honest := h.write(0, 100), h.write(100, 50)
	sender := newHolder(t, h, false).applyTo(2)
	tail := map[uint64][]byte{101: []byte("junk"), 103: h.values[103]}
	for name, c := range map[string]struct {
		edits    []trie.Record
		value    []byte
		accepted bool
	}{
		"revision after the index": {edits: []trie.Record{{Key: testKey(170), Revision: 201}}},
		"revision twice":           {edits: []trie.Record{{Key: testKey(170), Revision: 180}, {Key: testKey(171), Revision: 180}}},
		"revision of another key":  {edits: []trie.Record{{Key: testKey(170), Revision: 120}}, value: h.values[120]},
		"rewritten record":         {edits: []trie.Record{{Key: testKey(4), Revision: 5}}, value: []byte("lie"), accepted: true},
		"revision of an old key":   {edits: []trie.Record{{Key: testKey(170), Revision: 5}}, value: []byte("lie"), accepted: true},
	} {
		t.Run(name, func(t *testing.T) {
			rogue, root := forge(t, h, 2, c.value, c.edits...)
			r := newHolder(t, h, false).applyTo(1)
			for index, value := range tail {
				r.PutValue(index, value)
			}
			for _, abandon := range []bool{true, false} {
				f := got(r.Fetch(honest.index, root))
				if _, err := pull(f, rogue.disk); (err == nil) != c.accepted || errors.Is(err, ErrGone) {
					t.Fatalf("fetching: %v", err)
				}
				if r.checkValues(t, base); abandon {
					f.Abandon()
					r.checkNothingLeaks(t, maps.Clone(tail))
				}
			}
			r.install(t, honest, sender)
			r.checkNothingLeaks(t, nil)
			r.checkValues(t, honest)
		})
	}
}

// A replica that installed a rogue's snapshot is mended by an honest one, even
// though that names a value which is waiting to be swept.
func TestHonestSnapshotAfterARogues(t *testing.T) {
	h := newHistory(1, 200, 100)
	_, second, third := h.write(0, 100), h.write(100, 50), h.write(150, 10)
	rogue, root := forge(t, h, 2, []byte("lie"), trie.Record{Key: testKey(4), Revision: 190})
	r := newHolder(t, h, false).applyTo(1)
	got(pull(got(r.Fetch(second.index, root)), rogue.disk))
	orPanic(r.Keep(second.index, root, replica.Link{}))
	r.install(t, third, newHolder(t, h, false).applyTo(3))
	r.checkNothingLeaks(t, nil)
}

func TestMisshapenSnapshot(t *testing.T) {
	leaf := &trie.Node{Records: []trie.Record{{Key: wire.Hash{0xf0}, Revision: 1}}}
	top := &trie.Node{Children: &[trie.Fanout]trie.Ref{{Hash: leaf.Hash(), Count: 1}, {Hash: leaf.Hash(), Count: 16}}}
	f := got(newHolder(t, newHistory(1, 1, 1), false).Fetch(100, top.Hash()))
	answer := func(nodes ...[]byte) error {
		tag := wire.Sum(f.Want())
		return f.Receive(wire.AppendCount(wire.AppendStrings(append(tag[:], supplied), nodes), 0))
	}
	orPanic(answer(top.Append(nil)))
	wantError(t, "a misplaced leaf", answer(leaf.Append(nil), leaf.Append(nil)), trie.ErrShape)
}

func FuzzSupply(f *testing.F) {
	h := newHistory(1, 100, 100)
	p := h.write(0, 100)
	sender := newHolder(f, h, false).applyTo(1)
	f.Add((&want{p.root, []trie.Path{{}, trie.Path{}.Child(10)}, []uint64{1, 1 << 63}}).append(nil))
	f.Add((&want{p.root, []trie.Path{{Depth: trie.MaxDepth}}, nil}).append(nil))
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply := Supply(sender.disk, testShard, request); len(reply) > MaxSnapshotPart {
			t.Fatalf("a reply of %d bytes", len(reply))
		}
	})
}

// Each revision is another key's on the other branch. So a record that is replaced names a revision at which an earlier part has staged a value.
func TestSnapshotOfAnotherBranchKeepsEveryValue(t *testing.T) {
	const keys = 3 * maxWantValues
	own, other := newHistory(1, keys, keys), newHistory(1, keys, 2*keys)
	p := other.write(0, keys)
	r, sender := newHolder(t, other, false), newHolder(t, other, false).applyTo(1)
	changes := make([]trie.Record, keys)
	for i := range changes {
		revision := uint64(i + 1)
		value, version := fmt.Append(nil, "own value ", i), fmt.Append(nil, "own version ", i)
		changes[i] = trie.Record{Key: testKey(keys - 1 - i), Value: wire.Sum(value), Revision: revision, Version: 1, History: wire.Sum(version)}
		r.PutValue(revision, value)
		r.PutVersion(revision, 0, version)
	}
	slices.SortFunc(changes, trie.Compare)
	orPanic(r.Keep(own.add(changes).index, got(r.Advance(trie.Empty, changes)), replica.Link{}))
	r.install(t, p, sender)
}
