package store

import (
	"slices"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// A read of the device takes as long as ten calls, and every shard would wait for it. So the owner names the requests
// that it is about to run, and turns to other work. Other goroutines read what those need, many rows at a time, and the owner
// puts it in the caches. That is only a hint: all of it is checked by hash, and whatever it misses is read when it is needed.

// A Ticket names a [Reading]. They end in order, and the zero Ticket has always ended.
type Ticket uint64

// ahead is the state of a Store's reading ahead.
type ahead struct {
	lookups      []lookup // for the next Reading
	begun, ended Ticket
}

const (
	// mostLookups bounds a Reading. A reader takes at least lookupsEach of them, and there are at most mostReaders.
	mostLookups, lookupsEach, mostReaders = 8192, 16, 16
	// valueBytesEach bounds the values that a reader brings.
	valueBytesEach = reference.MaxValue
	// entriesAhead is how many entries of the ledger are expected at a time, unless they have keysAhead requests.
	entriesAhead, keysAhead = 64, 256
)

// A lookup is a search for a key's record, and perhaps for its value.
type lookup struct {
	search
	copy               *Copy // which only the owner may touch
	life               uint64
	fetchedClock       uint64
	isWrite, withValue bool

	record reference.Record
	at     address
	value  reference.Value
}

// Expect says that a request is about to be run or answered, with or without the values that it reads. It returns the Ticket to wait for.
func (c *Copy) Expect(q *reference.Request, withValues bool) (t Ticket) {
	if !c.store.disk.ReadsWait() || c.machine == nil || c.fill != nil {
		return 0
	}
	if q.Op != reference.Transact {
		return c.expect(q.Key, !q.IsRead(), withValues && q.Op == reference.Get)
	}
	if q.Step.Txn != nil {
		for _, need := range q.Step.Txn.Needs(c.store.checker.Charter(), c.shard) {
			t = max(t, c.expect(need.Key, true, withValues && need.Mode != reference.Exclusive))
		}
	}
	return t
}

// ExpectEntry is [Copy.Expect] for each of an entry's requests, with no values.
func (c *Copy) ExpectEntry(e *reference.Entry) (t Ticket) {
	for i := 0; i < len(e.Requests) && c.store.disk.ReadsWait(); i++ {
		t = max(t, c.Expect(&e.Requests[i], false))
	}
	return t
}

// ExpectNext is [Copy.ExpectEntry] for the entry after [Copy.Ran], and some that follow it.
func (c *Copy) ExpectNext() Ticket {
	if c.ran.Index < c.expectedTo || !c.store.disk.ReadsWait() {
		return c.nextTicket
	}
	c.expectedTo = c.ran.Index
	for keys := 0; keys < keysAhead && c.expectedTo < c.ran.Index+entriesAhead; c.expectedTo++ {
		row := c.entryRow(c.expectedTo + 1)
		if row == nil {
			break
		}
		c.nextTicket, keys = max(c.nextTicket, c.ExpectEntry(row.Entry)), keys+len(row.Requests)
	}
	return c.nextTicket
}

// HasRead reports whether a Ticket's Reading has ended.
func (c *Copy) HasRead(t Ticket) bool { return t <= c.store.ahead.ended }

func (c *Copy) expect(key []byte, isWrite, withValue bool) Ticket {
	a := &c.store.ahead
	l := lookup{search: c.searchInMemory(reference.RecordKey(key)), copy: c, life: c.life, fetchedClock: c.fetchedClock, isWrite: isWrite, withValue: withValue}
	if l.isOver() && withValue {
		l.record, _ = c.machine.Lookup(key) // the source keeps its own failure
		l.at = c.addressOfValue(&l.record)
	}
	lacksValue := l.record.Exists() && c.store.values.Get(c.valueKey(&l.record)) == nil
	if l.isOver() && !lacksValue || len(a.lookups) == mostLookups {
		return 0
	}
	a.lookups = append(a.lookups, l)
	return a.begun + 1
}

// A Reading brings what some requests need from the disk.
type Reading struct {
	view    disk.View
	lookups []lookup
}

// BeginReading returns a Reading of all that has been expected, or nil if there is nothing or the last one has not ended.
func (s *Store) BeginReading() *Reading {
	a := &s.ahead
	if len(a.lookups) == 0 || a.begun > a.ended {
		return nil
	}
	r := &Reading{s.disk.Older(), a.lookups}
	a.lookups, a.begun = make([]lookup, 0, len(r.lookups)), a.begun+1
	return r
}

// Read waits for the disk. Call it once, on any goroutine.
func (r *Reading) Read() {
	defer r.view.Close()
	var readers sync.WaitGroup
	each := max(lookupsEach, (len(r.lookups)+mostReaders-1)/mostReaders)
	own := min(each, len(r.lookups))
	for part := range slices.Chunk(r.lookups[own:], each) {
		readers.Go(func() { r.read(part) })
	}
	r.read(r.lookups[:own])
	readers.Wait()
}

// read passes over errors. The disk keeps its own, and the owner finds any other damage when it reads for itself.
func (r *Reading) read(lookups []lookup) {
	searches := make([]*search, len(lookups))
	for i := range lookups {
		searches[i] = &lookups[i].search
	}
	searchAll(r.view, searches)

	var wanting, unplaced []*lookup
	var sought []soughtVersion
	room := valueBytesEach
	for i := range lookups {
		l := &lookups[i]
		if l.withValue && !l.record.Exists() {
			item := l.item()
			l.record, _ = reference.ParseRecord(item.Value)
			l.at = addressOf(item)
		}
		if !l.record.Exists() || int(l.record.Size) > room {
			continue
		}
		if room, wanting = room-int(l.record.Size), append(wanting, l); l.at.slot == 0 {
			unplaced, sought = append(unplaced, l), append(sought, soughtVersion{l.shard, l.record.Link(), l.fetchedClock})
		}
	}
	slots, _ := findSlots(r.view, sought)
	for i, slot := range slots {
		unplaced[i].at.slot = slot
	}
	rows, hints := make([]disk.BulkKey, len(wanting)), make([]disk.Hint, len(wanting))
	for i, l := range wanting {
		rows[i], hints[i] = disk.BulkOf(rowValue, uint32(l.shard), l.at.slot), l.at.value
	}
	_ = disk.GetAllAt(r.view, rows, hints, func(i int, value []byte) bool {
		if hints[i] != wanting[i].at.value {
			wanting[i].stale.records++
		}
		if wanting[i].record.Holds(value) {
			wanting[i].value = slices.Clone(value)
		}
		return true
	})
}

// EndReading caches what a Reading has brought, and names the shards that may have waited for it. It returns its Ticket.
func (s *Store) EndReading(r *Reading, waited func(charter.Shard)) Ticket {
	s.ahead.ended++
	for i := range r.lookups {
		l := &r.lookups[i]
		if c := l.copy; c.life == l.life {
			c.cachePath(&l.search, l.isWrite)
			if l.value != nil {
				c.cacheValue(&l.record, l.value)
				s.values.Expect(c.valueKey(&l.record))
			}
		}
		waited(l.shard)
	}
	return s.ahead.ended
}

// loadChanged reads together the nodes that a checkpoint will change, if they have left the cache since their keys were written.
func (c *Copy) loadChanged(changes []trie.Item) {
	var searches []*search
	for i := 0; i < len(changes) && c.store.disk.ReadsWait(); i++ {
		if s := c.searchInMemory(changes[i].Key); !s.isOver() {
			searches = append(searches, new(s))
		}
	}
	c.loadAll(searches)
}
