package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func TestResetReusesIndexesAndFreesTheOldTrieInSteps(t *testing.T) {
	old := newHistory(1, 300, 32)
	r := newHolder(t, old, false).applyTo(5)
	var many []trie.Record
	for i := range 17 * (maxFelled + 100) { // 17 to a branch
		key := wire.Hash{byte(i / 17 >> 8), byte(i / 17), byte(i % 17 * 15)}
		many = append(many, trie.Record{Key: key, Revision: uint64(1000 + i)})
	}
	large := got(r.Advance(r.latest.Hash, many))
	orPanic(r.Keep(1<<20, large, replica.Link{}))

	orPanic(r.Reset())
	if value := got(r.Value(slices.Max(slices.Collect(maps.Keys(old.values))))); value != nil {
		t.Fatalf("the value %q outlived the reset", value)
	}
	r.h = newHistory(2, 300, 32)
	r.applyTo(7).checkValues(t, r.h.at(7))
	r.checkRecords(t, r, old.at(3))

	orPanic(r.DropRoots(r.Ordinal(0)))
	if !r.staleTries {
		t.Fatal("one call deleted the whole trie")
	}
	flush(r.disk)
	r.disk.crash(vfs.CrashCloneCfg{})
	r.load()
	_, err := r.Get(large, testKey(0))
	wantError(t, "dropped", err, trie.ErrMissing)
	r.checkRecords(t, r, r.h.at(2))
	r.checkNothingLeaks(t, nil)
}
