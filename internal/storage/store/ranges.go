package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// A Walk reads the versions that a query picks, in order, from a position on. It ends at the first that exceeds a bound.
type Walk struct {
	Query  *reference.Query
	Detail reference.Detail
	Start  string
	Stop   string // a position
	Lines  int
	Bytes  int // of the rows
	// Advances has the walk take its first version, whatever that exceeds.
	Advances bool
	// IsLate is asked now and then, and ends the walk.
	IsLate func() bool
}

type walker struct {
	Walk
	*Copy
	extract  evidence.Extract
	rows     []reference.Row
	steps    int // the rows of an index that it has looked at
	hasMoved bool
	isSpent  bool // it has used up its steps or its time
	lacks    bool

	candidates []version // the keys that it is about to visit
	passed     passedKeys
}

// passedKeys are the deleted keys that a walk for live ones has read.
type passedKeys struct {
	first, last string
	keys        int
	through     uint64 // their highest revision
}

const (
	// mostSteps bounds a walk that finds nothing to take.
	mostSteps = 16 << 10
	// A walk takes fewestChanges however late it is. One that ends early costs the watcher's whole batch another round trip.
	fewestChanges = 32
	// The rows of between fewestTogether and about mostTogether versions are read together, which takes a third of the time.
	fewestTogether, mostTogether = 4, 128
)

// Walk returns an extract, and its rows if the walk asks for any. The query's revision must be [Copy.Settled] and not
// [Copy.Compacted]. It fails if the copy has yet to fetch or trace something that it needs.
func (c *Copy) Walk(walk Walk) (x evidence.Extract, rows []reference.Row, ok bool) {
	w := &walker{Walk: walk, Copy: c}
	if ok = w.run(); w.passed.keys > 0 && !w.Query.Spans[0].IsOneKey() {
		c.deleted.meet(w.passed.first)
	}
	return w.extract, w.rows, ok
}

func (w *walker) run() (ok bool) {
	if w.extract.Start = w.Start; !w.openMachine() {
		return false
	}
	if w.Query.Changes {
		w.walkChanges()
	} else {
		w.walkKeys()
	}
	w.endAt(reference.EndOfKeys)
	return !w.lacks && w.store.err == nil
}

// expect makes room for some lines.
func (w *walker) expect(lines int) {
	if w.extract.Lines = make([]evidence.Line, 0, lines); w.Detail != reference.NoRows {
		w.rows = make([]reference.Row, 0, lines)
	}
}

func (w *walker) hasEnded() bool { return w.extract.End != "" || w.lacks || w.store.err != nil }

func (w *walker) endAt(position string) { w.extract.End = cmp.Or(w.extract.End, position) }

// checkEffort follows each group, and each row that is read by itself. So what has been read together is not wasted.
func (w *walker) checkEffort() {
	isShort := w.Query.Changes && w.steps < fewestChanges
	w.isSpent = w.steps >= mostSteps || !isShort && w.IsLate()
}

// groupSize returns how many versions may be gathered before the next ends their group.
func (w *walker) groupSize() int {
	if w.isSpent {
		return 0
	}
	return min(w.Lines-len(w.extract.Lines)+w.passed.keys, mostTogether)
}

// readRows are rows by their places in a group. One that is nil or missing has not been read.
type readRows [][]byte

func (r readRows) at(i int) []byte {
	if i >= len(r) {
		return nil
	}
	return r[i]
}

// readTogether reads ahead a kind of row for those of n versions that want it. Values are read only as far as the walk's bytes and time go.
func (w *walker) readTogether(kind byte, n int, slotOf func(i int) (slot uint64, isWanted bool)) readRows {
	if n < fewestTogether || kind == rowValue && w.Detail < reference.WithValues {
		return nil
	}
	keys, places := make([]disk.BulkKey, 0, n), make([]int, 0, n)
	for i := range n {
		if slot, isWanted := slotOf(i); isWanted && (kind != rowValue || w.newValues[slot] == nil) {
			keys, places = append(keys, disk.BulkOf(kind, uint32(w.shard), slot)), append(places, i)
		}
	}
	rows, room := make(readRows, n), w.Bytes
	w.store.fail(disk.GetAll(w.store.disk, keys, func(i int, row []byte) bool {
		rows[places[i]], room = bytes.Clone(row), room-len(row)
		return kind != rowValue || room >= 0 && (i%16 != 15 || !w.IsLate())
	}))
	return rows
}

// enter reports whether the walk goes on to a position, and otherwise ends it there.
func (w *walker) enter(position string) bool {
	isFull := position >= w.Stop || len(w.extract.Lines) >= w.Lines
	if isFull && (w.hasMoved || !w.Advances) {
		w.endAt(position)
	} else if w.hasMoved && w.isSpent {
		if w.passed.keys > 0 && len(w.extract.Lines) == 0 { // so that the reader learns after which key to go on
			position = reference.Only([]byte(w.passed.last)).To
		}
		w.endAt(position)
	}
	return !w.hasEnded()
}

// take adds the version at a position that the walk has entered, or ends the walk there if its row is too large.
// Its value is nil unless that has been read already.
func (w *walker) take(position string, row reference.Row, slot uint64, value reference.Value) {
	if p := &w.passed; w.Query.Live && !row.Record.Exists() {
		*p = passedKeys{cmp.Or(p.first, position), position, p.keys + 1, max(p.through, row.Record.Revision)}
		w.steps++ // it may be in no index yet
		return
	}
	if w.Detail != reference.NoRows {
		if row.Record.Exists() {
			row.Value = value
		}
		w.complete(&row, slot, w.Detail)
		if w.Bytes -= row.Size(); w.Bytes < 0 && (w.hasMoved || !w.Advances) {
			w.endAt(position)
			return
		}
		w.rows = append(w.rows, row)
	}
	w.extract.Lines = append(w.extract.Lines, evidence.LineOf(&row))
}

func (w *walker) complete(row *reference.Row, slot uint64, d reference.Detail) {
	if d >= reference.WithValues && row.Record.Exists() && row.Value == nil {
		row.Value = w.valueAt(slot, 0)
		w.checkEffort()
		w.lacks = w.lacks || row.Value == nil
	}
	if d == reference.WithPrevious && row.Replaces.Revision != 0 {
		previous, slot := w.follow(row.Replaces)
		w.complete(&previous, slot, reference.WithValues)
		row.Previous = &previous
	}
}

// open returns the row of a version that is in memory, or else is in an index. It has at least what a line needs.
func (w *walker) open(v *version) reference.Row { return w.openRead(v, nil) }

// openRead is open for a version whose row may have been read already.
func (w *walker) openRead(v *version, stored versionRow) reference.Row {
	if v.encoded != nil && w.Detail == reference.NoRows {
		record := reference.Record{Revision: v.Revision, Index: v.Index, Position: v.Position, History: v.Hash}
		if !v.isDelete {
			record.Version = 1 // only that it exists
		}
		return reference.Row{Key: v.key, Record: record, Replaces: v.replaces.Link()}
	}
	encoded := v.encoded
	if stored != nil {
		encoded = stored.encoded()
	} else if encoded == nil {
		encoded = versionRow(w.get(rowVersion, v.slot)).encoded()
		w.checkEffort()
	}
	row, err := reference.NewRow(encoded)
	w.lacks = w.lacks || err != nil || row.Record.Revision != v.Revision
	return row
}

func (w *walker) follow(l reference.Link) (reference.Row, uint64) {
	v := w.newVersions[l.Hash]
	if v == nil {
		v = &version{name: name{Link: l, slot: w.storedSlot(l)}}
	}
	row := w.open(v)
	w.lacks = w.lacks || row.Record.Link() != l
	return row, v.slot
}

// unstored returns the versions in memory that the query could pick.
func (w *walker) unstored(after uint64) (list []*version) {
	for _, s := range append(slices.Clip(w.closed), &w.running.open) {
		first := sort.Search(len(s.versions), func(i int) bool { return s.versions[i].highest > after })
		for _, v := range s.versions[first:] {
			if after < v.Revision && v.Revision <= w.Query.Through && w.Query.Spans.Has(v.key) {
				list = append(list, v)
			}
		}
	}
	return list
}

// walkChanges merges the index by revision with the versions in memory.
func (w *walker) walkChanges() {
	after := w.Query.Completed(w.Start)
	if gap := w.versionsWant(); gap.isOpen() && after < w.fetchedClock || !w.believes(after) {
		w.lacks = true
		return
	}
	recent := w.unstored(after)
	slices.SortFunc(recent, func(a, b *version) int { return cmp.Compare(a.Revision, b.Revision) })
	w.expect(min(len(recent), w.Lines))
	var together []*version
	last := w.Query.Completed(w.Stop) + 1
	add := func(v *version) {
		// A group ends between two revisions, once it is large or the walk may end in it.
		if n := len(together); n > 0 && together[n-1].Revision != v.Revision && (n > w.groupSize() || together[n-1].Revision > last) {
			w.visitChanges(together)
			together = together[:0]
		}
		together = append(together, v)
	}
	addRecent := func(through uint64) {
		for ; len(recent) > 0 && recent[0].Revision <= through && !w.hasEnded(); recent = recent[1:] {
			add(recent[0])
		}
	}
	if after < max(uint64(w.stored.clock), w.fetchedClock) {
		prefix := slices.Clip(w.prefix(rowByRevision))
		w.store.scan(numbered(prefix, after+1), numbered(prefix, w.Query.Through+1), func(key, row []byte) bool {
			revision := binary.BigEndian.Uint64(key[len(prefix):])
			if slot, counts := w.indexed(revision, row); counts {
				addRecent(revision)
				add(&version{name: name{Link: reference.Link{Revision: revision}, slot: slot}})
			}
			return !w.hasEnded()
		})
	}
	addRecent(w.Query.Through)
	w.visitChanges(together)
}

// visitChanges takes the versions of some whole revisions, in order.
func (w *walker) visitChanges(versions []*version) {
	if w.hasEnded() {
		return
	}
	list := w.openAll(versions)
	slices.SortFunc(list, func(a, b *opened) int {
		return cmp.Or(cmp.Compare(a.Record.Revision, b.Record.Revision), bytes.Compare(a.Key, b.Key))
	})
	values := w.readTogether(rowValue, len(list), func(i int) (uint64, bool) { return list[i].slot, list[i].Key != nil })
	for i, v := range list {
		if position := w.Query.Position(v.Key, v.Record.Revision); position >= w.Start && w.enter(position) {
			if v.Key != nil {
				w.take(position, v.Row, v.slot, values.at(i))
			}
			w.steps, w.hasMoved = w.steps+1, true
		}
	}
	w.checkEffort()
}

type opened struct {
	reference.Row
	slot uint64
}

// openAll returns the rows of some changes.
//
// Attack: a reader has each claim end at once, and so learns from the ends which keys have changed. Defence: a key outside the query's spans
// stands at the very beginning of its revision, with no name.
func (w *walker) openAll(versions []*version) []*opened {
	stored := w.readTogether(rowVersion, len(versions), func(i int) (uint64, bool) { return versions[i].slot, versions[i].encoded == nil })
	list := make([]*opened, len(versions))
	for i, v := range versions {
		if list[i] = (&opened{w.openRead(v, stored.at(i)), v.slot}); !w.Query.Spans.Has(list[i].Key) {
			list[i].Key = nil
		}
	}
	return list
}
