package store

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/cache"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Copy is one shard's ledger and records.
//
// The ledger is a line of entries that may have gaps. It is final through [Copy.Final], through each [Copy.Skip],
// and through the checkpoint of a fill that has ended. What follows all three may still be set aside.
type Copy struct {
	store *Store
	shard charter.Shard
	life  uint64 // tells its entries in the caches from those of any other copy, or of this one before a Delete

	state
	isChanged  bool  // the state differs from its row
	divergence error // see [Copy.TakeDivergence]

	final     Final  // the newest
	expected  Final  // the lowest that is kept at or above the last entry run, or any older one
	lastWrite uint64 // no later entry has a write
	cached    cachedEntries

	running
	fill         *fill             // nil unless one is under way
	followed     uint64            // the revision of the last version by which the gap has shrunk, or 0
	passedOver   reference.Horizon // see [Copy.PassOver]
	storedExpiry *reference.Expiry // nil until it is needed
	tracing      tracing
	saltSweep    saltSweep

	stale    staleHints
	renewal  *renewalPass // nil unless one is under way
	isViewed bool         // the disk's older views have all that was before that pass

	nextRootClock reference.Time // at most that of the next stored checkpoint to which Truncate may go
	queueHeads    [queues]due    // no later than those of the first lists of garbage
}

// state is what a copy keeps in one row, which it writes once in each batch that changes it, other than by [Copy.Append].
type state struct {
	line      []stretch // ascending, with gaps between them; never empty
	skippedTo uint64    // the index after the newest gap, even if that has been closed
	stored    root      // the newest checkpoint whose records are on the disk
	oldest    uint64    // the index of the oldest one that is kept
	bytes     uint64    // of the entries that have not been freed
	diverged  bool

	lastSlot, lastPlace, lastSerial uint64 // that were given out

	fetchedTo    uint64     // a fill may have brought the versions of entries up to here
	missing      versionGap // the versions that fills have left out
	fetchedClock uint64     // above this revision, the copy knows versions only from entries that it has run
	compacted    uint64     // see [Copy.Compacted]
}

func (t *state) append(b []byte) []byte {
	b = t.stored.append(wire.AppendList(b, t.line, (*stretch).append))
	b = appendNumbers(b, t.skippedTo, t.oldest, t.bytes, t.lastSlot, t.lastPlace, t.lastSerial, t.fetchedTo, t.fetchedClock, t.compacted)
	return t.missing.append(wire.AppendBool(b, t.diverged))
}

func (t *state) read(r *wire.Reader) {
	t.line = wire.ReadList(r, maxList, (*stretch).read)
	t.stored.read(r)
	readNumbers(r, &t.skippedTo, &t.oldest, &t.bytes, &t.lastSlot, &t.lastPlace, &t.lastSerial, &t.fetchedTo, &t.fetchedClock, &t.compacted)
	t.diverged = r.Bool()
	t.missing.read(r)
}

func (c *Copy) reset() {
	c.store.lives++
	*c = Copy{store: c.store, shard: c.shard, life: c.store.lives, state: state{line: make([]stretch, 1)}}
}

func (c *Copy) load(row []byte) {
	if c.decode("the state", row, c.state.read) {
		c.loadAppended()
		c.ran, c.lastWrite = c.stored.Point, c.Head().Index
		c.saltSweep.high = c.fetchedClock
		c.loadFinal()
		c.loadFill()
		c.loadRenewal()
	}
}

// touch has the state written at the end of the batch.
func (c *Copy) touch() {
	if !c.isChanged {
		c.isChanged = true
		c.store.changed = append(c.store.changed, c)
	}
}

func (c *Copy) cacheKey(number uint64) cache.Key { return cache.Key{Series: c.life, Number: number} }

// require reports whether a call may go on. It stops the Store if the caller has broken a rule.
func (c *Copy) require(holds bool, rule string) bool {
	if !holds {
		c.store.fail(fmt.Errorf("in shard %d the server broke its own rule that %s; restart it, and report this", c.shard, rule))
	}
	return c.store.err == nil
}

// IsEmpty reports whether the disk has nothing of the shard.
func (c *Copy) IsEmpty() bool { return c.Head().Index == 0 && c.lastSerial == 0 && c.fill == nil }

// Delete makes the copy empty, at once and whatever its size.
func (c *Copy) Delete() {
	if c.IsEmpty() {
		return
	}
	for _, kind := range rowsOfCopy {
		c.store.disk.DeleteRange(c.prefix(kind), c.end(kind))
	}
	c.reset()
}
