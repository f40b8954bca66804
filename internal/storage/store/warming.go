package store

import (
	"bytes"
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// A Warming reads, on another goroutine, the rows that a [Walk] by key is about to. Those lie scattered, and the owner would wait for the
// device for each. It only fills caches: the walk looks everything up again, and nodes are checked by hash, so no claim rests on a warming.
type Warming struct {
	walk         Walk
	view         disk.View
	shard        charter.Shard
	from, to     []byte // in the index by key
	fetchedClock uint64

	// The walk finds a fetched key through the trie, whose upper nodes only the owner has. So that takes a second Read.
	copy        *Copy
	life        uint64
	fetchedKeys [][]byte
	searches    []*search
}

// BeginWarming returns one for a walk, or nil if there is nothing to read. It goes no further than the first span.
func (c *Copy) BeginWarming(walk Walk) *Warming {
	spans := walk.Query.Spans.From(walk.Start)
	if walk.Query.Changes || len(spans) == 0 {
		return nil
	}
	from := bytes.Clone(c.byKey([]byte(max(spans[0].From, walk.Start)), 0))
	to := bytes.Clone(c.byKey([]byte(spans[0].To), 0))
	return &Warming{walk: walk, view: c.store.disk.Older(), shard: c.shard, from: from, to: to, fetchedClock: c.fetchedClock, copy: c, life: c.life}
}

// Read waits for the disk. Call it on any goroutine, and then [Warming.GoOn]. It passes over errors, as a [Reading] does.
func (w *Warming) Read() {
	defer w.view.Close()
	if w.searches != nil {
		searchAll(w.view, w.searches)
	} else {
		w.readRows()
	}
}

func (w *Warming) readRows() {
	slots := w.findVersions()
	_ = disk.GetAll(w.view, w.rows(rowVersion, slots), func(_ int, stored []byte) bool {
		if w.fetchedClock == 0 || stored == nil {
			return true
		}
		if row, err := reference.NewRow(versionRow(stored).encoded()); err == nil && row.Record.Revision <= w.fetchedClock {
			w.fetchedKeys = append(w.fetchedKeys, bytes.Clone(row.Key))
		}
		return true
	})
	if room := w.walk.Bytes; w.walk.Detail >= reference.WithValues {
		_ = disk.GetAll(w.view, w.rows(rowValue, slots), func(_ int, value []byte) bool {
			room -= len(value)
			return room > 0
		})
	}
}

// findVersions returns the slots of the versions that the walk will probably take.
func (w *Warming) findVersions() (slots []uint64) {
	const revisionSize = 8
	var lastTaken []byte // that key's part of its rows
	q, steps := w.walk.Query, 0
	_ = w.view.Scan(w.from, w.to, func(row, filed []byte) bool {
		key, revision := row[:len(row)-revisionSize], binary.BigEndian.Uint64(row[len(row)-revisionSize:])
		if q.After < revision && revision <= q.Through {
			if bytes.Equal(key, lastTaken) { // a newer version follows the older
				slots = slots[:len(slots)-1]
			}
			slot, _ := binary.Uvarint(filed)
			slots, lastTaken = append(slots, slot), append(lastTaken[:0], key...)
		}
		steps++
		return len(slots) <= w.walk.Lines+1 && steps < mostSteps // the walk looks one key further, and the last here may have a newer version
	})
	return slots
}

func (w *Warming) rows(kind byte, slots []uint64) []disk.BulkKey {
	keys := make([]disk.BulkKey, len(slots))
	for i, slot := range slots {
		keys[i] = disk.BulkOf(kind, uint32(w.shard), slot)
	}
	return keys
}

// GoOn follows each Read, on the owner's goroutine, and reports whether another is needed.
// It shares no [Reading] with calls, which would then wait for a whole page's nodes.
func (w *Warming) GoOn() bool {
	c := w.copy
	if c.life != w.life || c.machine == nil || c.fill != nil {
		return false
	}
	if w.searches != nil {
		for _, s := range w.searches {
			c.cachePath(s, false)
		}
		return false
	}
	for _, key := range w.fetchedKeys {
		if s := c.searchInMemory(reference.RecordKey(key)); !s.isOver() {
			w.searches = append(w.searches, &s)
		}
	}
	if w.searches != nil {
		w.view = c.store.disk.Older()
	}
	return w.searches != nil
}
