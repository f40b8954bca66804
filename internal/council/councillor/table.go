package councillor

import (
	"cmp"
	"slices"
	"sort"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A summary is the council's whole state after a block.
type summary struct {
	height      uint64
	version     int    // of the charter
	term, index uint64 // the next block comes in that term, after that index
	seated      uint64 // the height of the last block that changed the councillors
	table       wire.Hash
}

func (s *summary) append(b []byte) []byte {
	b = wire.AppendCount(wire.AppendUint(b, s.height), s.version)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, s.term), s.index), s.seated)
	return append(b, s.table[:]...)
}

func (s *summary) read(r *wire.Reader) {
	*s = summary{r.Uint(), int(r.UintBelow(1 << 31)), r.Uint(), r.Uint(), r.Uint(), r.Hash()}
}

func (s *summary) leaf() wire.Hash { return merkle.Leaf(s.append([]byte{'T'})) }

// A row is a shard's present epoch. It never changes once it is in the table.
type row struct {
	epoch.Certified
	former [charter.Seats]charter.ID // the servers of the epoch before
	height uint64
}

func (w *row) append(b []byte) []byte {
	b = w.Epoch.Append(b)
	for _, id := range w.former {
		b = wire.AppendUint(b, id)
	}
	return wire.AppendUint(b, w.height)
}

func (w *row) read(r *wire.Reader) {
	w.Epoch.Read(r)
	for i := range w.former {
		w.former[i] = charter.ID(r.Uint32())
	}
	w.height = r.Uint()
}

// byHeight is the order in which rows are sent, as neighbours share their certificate.
func byHeight(a, b *row) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.Shard, b.Shard))
}

// concerned returns the servers that should know of the row: its own, those before, and those of its home.
func (w *row) concerned(c *charter.Charter) []charter.ID {
	seated, home := w.Seats.Servers(), c.Home(w.Shard)
	all := slices.Concat(seated[:], w.former[:], home[:])
	slices.Sort(all)
	return slices.Compact(all)
}

// concerns reports whether a server is among those. It allocates nothing, as a server that starts has every row looked at.
func (w *row) concerns(c *charter.Charter, server charter.ID) bool {
	home := c.Home(w.Shard)
	return w.Seats.Has(server) || slices.Contains(w.former[:], server) || slices.Contains(home[:], server)
}

// A table is all that the council has certified, but for the amendments.
type table struct {
	summary
	decision charter.Decision // on the summary; it has no certificate at height 0
	rows     []*row           // by shard; nil in epoch 0
	sorted   []*row           // the same by height, or nil if some have changed since
	digests  []byte           // of the rows
	blocks   map[uint64]*use  // by height, those that have rows in the table
}

// A use counts the rows that stand on a certificate.
type use struct {
	certificate *charter.Certificate
	rows        int
}

func newTable(c *charter.Charter) *table {
	return &table{
		summary: summary{version: c.Founding().Version()},
		rows:    make([]*row, c.Shards()), digests: make([]byte, c.Shards()*len(wire.Hash{})), blocks: map[uint64]*use{},
	}
}

func (t *table) present(c *charter.Charter, s charter.Shard) *epoch.Epoch {
	if w := t.rows[s]; w != nil {
		return &w.Epoch
	}
	return new(epoch.First(c, s))
}

func writeDigest(digests []byte, w *row) {
	var buf [192]byte
	digest := wire.Sum(w.append(buf[:0]))
	copy(digests[int(w.Shard)*len(digest):], digest[:])
}

// hashWith returns the hash that the table would have with some new rows.
func (t *table) hashWith(rows []*row) wire.Hash {
	digests := slices.Clone(t.digests)
	for _, w := range rows {
		writeDigest(digests, w)
	}
	return wire.Sum(digests)
}

// put replaces a shard's row, and returns the old one, if any.
func (t *table) put(w *row) (old *row) {
	if t.blocks[w.height] == nil {
		t.blocks[w.height] = &use{certificate: w.Decision.Certificate}
	}
	t.blocks[w.height].rows++
	if old = t.rows[w.Shard]; old != nil {
		if t.blocks[old.height].rows--; t.blocks[old.height].rows == 0 {
			delete(t.blocks, old.height)
		}
	}
	t.rows[w.Shard], t.sorted = w, nil
	writeDigest(t.digests, w)
	return old
}

// certificate returns the one that is kept for a height, or nil.
func (t *table) certificate(height uint64) *charter.Certificate {
	if u := t.blocks[height]; u != nil {
		return u.certificate
	} else if height == t.height {
		return t.decision.Certificate
	}
	return nil
}

// hasStale reports whether some row is certified by councillors that have since changed.
func (t *table) hasStale() bool {
	for height := range t.blocks {
		if height <= t.seated {
			return true
		}
	}
	return false
}

// after returns the rows that were decided after a height, in order of height. The caller must not change the list.
func (t *table) after(height uint64) []*row {
	if t.sorted == nil {
		t.sorted = slices.DeleteFunc(slices.Clone(t.rows), func(w *row) bool { return w == nil })
		slices.SortFunc(t.sorted, byHeight)
	}
	return t.sorted[sort.Search(len(t.sorted), func(i int) bool { return t.sorted[i].height > height }):]
}

// since returns the wanted rows that were decided after one height and through another, in order of height.
// It stops short of the newest once it has as many as a block can hold.
func (t *table) since(height uint64, isWanted func(*row) bool) (rows []*row, through uint64) {
	if height >= t.height {
		return nil, t.height
	}
	for _, w := range t.after(height) {
		if isWanted(w) {
			rows = append(rows, w)
		}
	}
	for i := BlockRows; i < len(rows); i++ {
		if rows[i].height != rows[i-1].height {
			return rows[:i], rows[i-1].height
		}
	}
	return rows, t.height
}
