package store

import (
	"unsafe"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An entryCache bounds the entries that all copies keep in memory. An entry is wanted when it is run, and seldom later. So the
// first to come is the first to go, and each copy finds its own by their index, in memory that it has just used.
type entryCache struct {
	limit, size int
	queue       []queuedEntry // oldest first. Some may have left their copies already
}

type queuedEntry struct {
	in    *cachedEntries
	index uint64
	size  int
}

// cachedEntries are one copy's. They are a run of the line with no gap.
type cachedEntries struct {
	first uint64
	rows  []*entryRow
}

// put adds a row. One that does not follow the copy's others takes their place, unless they are to run before it.
func (c *entryCache) put(in *cachedEntries, row *entryRow, runsNext uint64) {
	const perEntry = unsafe.Sizeof(*row) + unsafe.Sizeof(*row.Entry) + 4*unsafe.Sizeof(queuedEntry{})
	const perRequest = unsafe.Sizeof(reference.Request{}) + unsafe.Sizeof(wire.Hash{})
	switch end := in.first + uint64(len(in.rows)); {
	case row.Index > end && in.at(runsNext) != nil:
		return
	case row.Index != end:
		*in = cachedEntries{first: row.Index}
	}
	size := row.Size() + int(perEntry) + len(row.Requests)*int(perRequest)
	in.rows, c.queue = append(in.rows, row), append(c.queue, queuedEntry{in, row.Index, size})
	for c.size += size; c.size > c.limit; c.queue = c.queue[1:] {
		oldest := c.queue[0]
		oldest.in.dropBelow(oldest.index + 1)
		c.size -= oldest.size
	}
}

// at returns the row at an index, or nil.
func (c *cachedEntries) at(index uint64) *entryRow {
	if i := index - c.first; i < uint64(len(c.rows)) {
		return c.rows[i]
	}
	return nil
}

func (c *cachedEntries) dropBelow(index uint64) {
	n := min(index-min(index, c.first), uint64(len(c.rows)))
	clear(c.rows[:n])
	c.first, c.rows = c.first+n, c.rows[n:]
}
