package store

import (
	"time"

	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// running is all that the entries after the stored checkpoint have changed. It is only in memory.
type running struct {
	ran     reference.Point
	machine *reference.Machine // nil until it is needed, and then opened at the newest checkpoint
	closed  []*segment         // those that end in a checkpoint, oldest first
	open    segment

	machineLife uint64 // tells its records in the cache from those of any other machine
	plainFrom   uint64 // no later entry has changed the charter, or had a transaction's step

	expectedTo uint64 // the last entry that [Copy.ExpectNext] has looked at
	nextTicket Ticket // for those

	settlings   []settling // from that of the newest Final on
	mostSettled uint64
	stocks      stocks
	holds       holds
	recent      recentEntries
	deleted     deletedRuns
	pastEdits   pastEdits

	newNodes    map[uint64]*trie.Node      // of those segments, by place
	newVersions map[wire.Hash]*version     // of those segments
	newValues   map[uint64]reference.Value // of their versions that transactions left, by slot

	// stillPrepared are those of the stored segments that are likely to finish soon, by proposal.
	stillPrepared map[uint64]prepared
}

// A segment is what the entries from one checkpoint to the next have changed.
type segment struct {
	root      root     // at its end
	places    []uint64 // of the nodes that it made
	versions  []*version
	edits     []entryEdits
	displaced map[wire.Hash]address // of the versions in the items that have left the trie
	prepared  map[uint64]prepared   // those of its transactions that are unfinished at its end, by proposal
	garbage   garbage               // what can go when truncation reaches its end
}

// Ran returns the last entry that the records reflect. After a restart it is back at a checkpoint.
func (c *Copy) Ran() reference.Point { return c.ran }

// Run runs the entry after [Copy.Ran]. It returns nil if that is not on the line, if its charter or rules are
// unknown, or if the copy has diverged. While a fill is under way it runs nothing, unless the line has become
// whole and final up to the fill's checkpoint. Then it gives up the fill, which is no longer needed.
func (c *Copy) Run() *reference.Outcome { return c.RunInto(new(reference.Outcome)) }

// RunInto is Run by [reference.Machine.RunInto].
func (c *Copy) RunInto(spare *reference.Outcome) *reference.Outcome {
	if c.diverged || c.needsFill() {
		return nil
	}
	row := c.entryRow(c.ran.Index + 1)
	if row == nil || !c.openMachine() {
		return nil
	}
	c.abandonFill()
	c.lookAhead(row.Requests)
	terms := c.machine.Charter()
	o, err := c.machine.RunInto(spare, row.Entry)
	if c.succeeded(err) && c.contradicts(o) {
		c.diverge(errOtherCheckpoint)
	}
	if c.diverged {
		c.undoAfter(c.stored.Index)
	}
	if err != nil || c.store.err != nil || c.diverged {
		return nil
	}
	if c.ran = o.Point; row.StepBytes() > 0 || c.machine.Charter() != terms {
		c.plainFrom = o.Point.Index
	}
	if row.note == (Note{}) || o.Point.Index <= c.final.Index || o.Point != c.Head() {
		c.store.caughtUp.note(o)
	}
	c.noteEdits(o)
	c.noteSettled(o)
	c.checkStocks(o)
	c.noteChanges(row, o)
	if o.IsCheckpoint() {
		closed := c.open
		closed.root.Point, closed.root.clock = o.Point, o.Clock
		c.closed, c.open = append(c.closed, &closed), segment{}
	}
	c.storeFinalSegments()
	return o
}

// mostPending is the bytes in the disk's pending batch at which copies that are behind stop adding to it.
const mostPending = 16 << 20

// AwaitsCommit reports whether the owner should commit before it calls [Copy.Run] again. Each final checkpoint is stored
// as running reaches it, so a copy that is far behind would make a batch larger than memory, or than the disk takes.
func (c *Copy) AwaitsCommit() bool {
	return c.ran.Index < c.final.Checkpoint.Index && c.store.disk.Pending() >= mostPending
}

// Records are a shard's state after some entry.
type Records interface {
	MemoOf(*reference.Request) (wire.Hash, bool)
	Age() time.Duration
	Pace() time.Duration
	Clock() reference.Time
	Inherited() reference.Time
	Recovered() reference.Time
	HasOpened(era int) bool
	Roll() (names []byte, index uint64, err error)
	Charter() int
	Checkpoint() reference.Checkpoint
	Lookup(key []byte) (reference.Record, error)
	KeyState(key []byte) (reference.KeyState, error)

	HasLocks() bool
	AwaitsEntries() bool
	Settled() reference.Time
	Unfinished() []reference.Unfinished
	Unopened(*reference.Txn) []reference.Record
	Kept() (count int, oldest reference.Time)
	Unreported(few int) []charter.Shard
}

// Records returns the state after [Copy.Ran], which is valid until the copy next changes. It is nil if the
// charter or the rules of that state are unknown.
func (c *Copy) Records() Records {
	if !c.openMachine() {
		return nil
	}
	return c.machine
}

// Clock returns the shard's, after [Copy.Ran] or else at the stored checkpoint.
func (c *Copy) Clock() reference.Time {
	if records := c.Records(); records != nil {
		return records.Clock()
	}
	return c.stored.clock
}

// LastDated returns about how far the shard's clock has got, without running anything: the time of the last entry that is dated after the stored checkpoint.
func (c *Copy) LastDated() reference.Time { return c.DatedThrough(c.Head().Index) }

// DatedThrough is [Copy.LastDated] of the entries up to an index.
func (c *Copy) DatedThrough(last uint64) reference.Time {
	const timeless = 1 // the time of an entry whose leader has none
	for index := min(last, c.Head().Index); index > max(c.stored.Index, c.Floor().Index); index-- {
		if e := c.Entry(index); e != nil && e.Time > max(c.stored.clock, timeless) {
			return e.Time
		}
	}
	return c.stored.clock
}

func (c *Copy) openMachine() bool {
	var err error
	if c.machine == nil {
		c.forgetAllCurrents()
		c.pastEdits = pastEdits{knownFrom: c.newestRoot().Index}
		c.machine, err = reference.Open(c.store.checker, c.shard, runningTrie{source{c}}, c.newestRoot().checkpoint(), epoch.Notarize)
	}
	return c.succeeded(err)
}

// succeeded takes an error of the reference. To lack a charter or rules is no failure of the Store.
func (c *Copy) succeeded(err error) bool {
	isBeingReplaced := c.fill != nil && c.fill.failedAt > 0
	if !isBeingReplaced && !errors.Is(err, reference.ErrUnknownCharter) && !errors.Is(err, reference.ErrUnknownRules) {
		c.stopFor(err)
	}
	return err == nil && c.store.err == nil
}

// noteChanges gives each version the slot of its write, or a new one if a transaction left it. Any other value goes with its entry.
func (c *Copy) noteChanges(row *entryRow, o *reference.Outcome) {
	var slots [reference.MaxRequests]uint64
	for i, slot := range row.slots() {
		slots[i] = slot
	}
	c.notePrepared(row, o.Prepared)
	for i := range o.Changes {
		change := &o.Changes[i]
		if at := change.Record.Position; at < reference.MaxRequests {
			c.noteVersion(change, slots[at], row.salt(slots[at]), row.hint(slots[at]))
			c.renewCached(change, row.Entry)
			slots[at] = 0
		} else {
			c.notePart(change)
		}
	}
	c.noteHolds(o)
	c.recent.note(o)
	c.noteFinished(o.Finished)
	c.open.garbage.bytes += uint64(row.Size())
	for _, slot := range slots[:len(row.Requests)] {
		if slot != 0 {
			c.open.garbage.slots = append(c.open.garbage.slots, slot)
		}
	}
}

func (c *Copy) noteVersion(change *reference.Change, slot uint64, salt []byte, value disk.Hint) {
	v := &version{
		name: name{change.Record.Link(), keyApart(change), slot}, salt: [reference.SaltSize]byte(salt), encoded: change.Version,
		replaces: change.Old, highest: change.Record.Revision, isDelete: !change.Record.Exists(), valueHint: value,
	}
	c.deleted.note(v)
	if n := len(c.open.versions); n > 0 {
		v.highest = max(v.highest, c.open.versions[n-1].highest)
	}
	if c.newVersions == nil {
		c.newVersions = map[wire.Hash]*version{}
	}
	c.newVersions[v.Hash], c.open.versions = v, append(c.open.versions, v)
}

// keyApart returns a change's key in memory that does not keep the entry's values.
func keyApart(change *reference.Change) []byte {
	if at := bytes.Index(change.Version, change.Key); at >= 0 {
		return slices.Clip(change.Version[at : at+len(change.Key)])
	}
	return bytes.Clone(change.Key)
}

// undoAfter goes back to the newest checkpoint at or before an index.
func (c *Copy) undoAfter(index uint64) {
	c.forget(&c.open)
	for c.newestRoot().Index > index {
		last := len(c.closed) - 1
		c.forget(c.closed[last])
		c.closed = slices.Delete(c.closed, last, last+1)
	}
	c.ran, c.machine, c.open = c.newestRoot().Point, nil, segment{}
	c.settlings, c.mostSettled, c.stocks, c.holds, c.recent = nil, 0, stocks{}, holds{}, recentEntries{}
	c.deleted = deletedRuns{}
}

func (c *Copy) forget(s *segment) {
	for _, place := range s.places {
		delete(c.newNodes, place)
	}
	for _, v := range s.versions {
		delete(c.newVersions, v.Hash)
		if delete(c.newValues, v.slot); v.replaces.Exists() {
			c.store.values.Remove(c.valueKey(&v.replaces))
		}
	}
	// A map never shrinks, and a server has hundreds of shards that were once busy.
	if len(c.newNodes) == 0 {
		c.newNodes = nil
	}
	if len(c.newVersions) == 0 {
		c.newVersions, c.newValues = nil, nil
	}
}

// storeFinalSegments stores the checkpoints that are final, as far as one step allows, and returns the cost.
// A fill shares nodes with the stored checkpoint, which must therefore stay as it is meanwhile.
func (c *Copy) storeFinalSegments() (cost int) {
	if c.diverged || c.fill != nil {
		return 0
	}
	for cost < stepCost && len(c.closed) > 0 && c.closed[0].root.Index <= c.finalIndex() {
		s := c.closed[0]
		c.storeSegment(s)
		c.forget(s)
		c.closed = slices.Delete(c.closed, 0, 1)
		cost += writeCost * (len(s.places) + len(s.versions))
	}
	return cost
}

func (c *Copy) storeSegment(s *segment) {
	replaced := replacements{copy: c, index: s.root.Index}
	for i, v := range s.versions {
		prefetchVersions(s.versions[i:])
		c.writeRun(v)
		slot := s.displaced[v.replaces.History].slot
		if old := c.newVersions[v.replaces.History]; old != nil {
			slot = old.slot
		}
		replaced.add(v.replaces.Link(), v.key, slot, v.Revision)
	}
	replaced.flush()
	c.storeNodes(s)
	c.storePrepared(s)

	s.garbage.index, s.garbage.entries = s.root.Index, span{c.stored.Index, s.root.Index}
	c.discard(ofLedger, &s.garbage)
	// Only those who catch up or build proofs will still ask for these.
	for _, place := range s.garbage.places {
		c.store.nodes.Remove(c.cacheKey(place))
	}
	c.cached.dropBelow(s.root.Index)
	c.storeRoot(s.root)
}

// hintedAhead is how many later segments get the hints of one that is stored. They may have copied its nodes without them.
const hintedAhead = 4

// storeNodes stores those of the oldest segment, after its versions.
func (c *Copy) storeNodes(s *segment) {
	written := writtenNodes{hints: make([]disk.Hint, 0, len(s.places))}
	for _, place := range s.places {
		n := c.newNodes[place]
		c.giveAddresses(s, n)
		written.write(c, place, n, disk.Brief)
	}
	c.stale.nodes -= min(c.stale.nodes, uint64(len(s.places)))
	for _, later := range c.closed[1:min(len(c.closed), 1+hintedAhead)] {
		for _, place := range later.places {
			c.giveAddresses(s, c.newNodes[place])
			written.giveHints(c.newNodes[place])
		}
	}
}

// runningTrie is the trie as the machine sees it, which is only under its newest checkpoint.
type runningTrie struct{ source }

func (t runningTrie) Get(_, key wire.Hash) (trie.Found, error) {
	found, item, err := trie.LookupItem(t.source, t.newestRoot().ref, key)
	if item != nil {
		t.noteSighting(item)
	}
	return found, err
}

func (t runningTrie) Advance(_ wire.Hash, changes []trie.Item) (wire.Hash, error) {
	t.loadChanged(changes)
	ref, err := trie.Apply(t, t.newestRoot().ref, changes)
	t.open.root.ref = ref
	return ref.Hash, err
}

func (t runningTrie) Add(_ wire.Hash, n *trie.Node) uint64 {
	if t.newNodes == nil {
		t.newNodes = map[uint64]*trie.Node{}
	}
	t.lastPlace++
	t.newNodes[t.lastPlace], t.open.places = n, append(t.open.places, t.lastPlace)
	return t.lastPlace
}

func (t runningTrie) Retire(ref trie.Ref) {
	t.open.garbage.places = append(t.open.garbage.places, ref.Place)
}

func (t runningTrie) Displace(old *trie.Item) {
	if a := addressOf(old); a.slot != 0 {
		if t.open.displaced == nil {
			t.open.displaced = map[wire.Hash]address{}
		}
		t.open.displaced[linkIn(old).Hash] = a
	}
}
