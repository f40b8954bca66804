package store

import (
	"math/rand/v2"
	"testing"

	"quayside.example/ledgerwatch/reference"
)

func rowAt(index uint64) *entryRow { return &entryRow{Entry: &reference.Entry{Index: index}} }

func TestCachedEntriesAreTheNewestAtTheirIndexAndBounded(t *testing.T) {
	cache, random := entryCache{limit: 16 << 10}, rand.New(rand.NewPCG(1, 2))
	var copies [4]cachedEntries
	var heads [len(copies)]uint64
	written := map[[2]uint64]*entryRow{}
	for range 10_000 {
		i := random.Uint64N(uint64(len(copies)))
		if heads[i]++; random.IntN(20) == 0 { // a gap, or entries that were set aside
			heads[i] = 1 + random.Uint64N(heads[i]+9)
		}
		row := rowAt(heads[i])
		cache.put(&copies[i], row, random.Uint64N(heads[i]+1))
		written[[2]uint64{i, row.Index}] = row
		held := 0
		for i := range copies {
			for j, row := range copies[i].rows {
				if held += row.Size(); row != written[[2]uint64{uint64(i), copies[i].first + uint64(j)}] {
					t.Fatalf("copy %d has a stale entry at %d", i, row.Index)
				}
			}
		}
		if held > cache.limit {
			t.Fatalf("entries of %d bytes are kept", held)
		}
	}
}

func TestEntriesBeyondAGapDoNotDisplaceThoseThatRunNext(t *testing.T) {
	cache, in := entryCache{limit: 1 << 20}, new(cachedEntries)
	for _, index := range []uint64{100, 1, 2, 101, 3} {
		cache.put(in, rowAt(index), 1)
	}
	if in.at(1) == nil || in.at(3) == nil {
		t.Errorf("it has %d entries from %d", len(in.rows), in.first)
	}
}
