package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A fill fetches the records under a checkpoint. It edits a draft, which begins as the stored trie and is a sound
// trie at all times, until that has the checkpoint's root. It fetches only the subtrees in which the two differ.
// So an old copy, a restart and a turn to a newer checkpoint are all one case: compare again from the top.
type fill struct {
	target     Final
	draft      trie.Ref
	firstPlace uint64 // the nodes from here on belong to the draft alone

	// These are only in memory. What is lacking is worked out when the comparison is over.
	*round
	lacking  []reference.Unfinished
	failedAt uint64 // the entry that could not be run on the old records, or 0
}

func (f *fill) append(b []byte) []byte {
	return wire.AppendUint(appendRef(f.target.append(b), f.draft), f.firstPlace)
}

func (f *fill) read(r *wire.Reader) {
	f.target.read(r)
	f.draft, f.firstPlace = readRef(r), r.Uint()
	f.round = newRound(f.target.Checkpoint.Root, true)
}

func (c *Copy) loadFill() {
	if row := c.store.get(c.prefix(rowFill)); row != nil {
		c.fill = new(fill)
		c.decode("the fill", row, c.fill.read)
	}
}

func (c *Copy) saveFill() {
	c.store.disk.Set(c.prefix(rowFill), c.fill.append(nil))
	c.touch()
}

// FillTo begins to fetch the records under f's checkpoint, or turns to it from an older one and keeps what has
// come. It does nothing unless the checkpoint is above [Copy.Ran], nor while [Copy.Run] is on its way to that of
// a fill which it gave up. The old records stay whole until the fill ends, and the fill goes on after a restart.
// A copy that [Copy.AwaitsLaterRoot] is sound again once it has turned to one.
func (c *Copy) FillTo(f Final) {
	index := f.Checkpoint.Index
	// The versions of a fill that was given up belong to no record until running has reached them.
	replacesFill := c.fill == nil && c.stored.Index < c.fetchedTo
	if c.diverged && c.fill == nil || index <= c.ran.Index || replacesFill {
		return
	}
	if c.beginFill(); index > c.fill.target.Checkpoint.Index {
		f.Proof = bytes.Clone(f.Proof)
		c.fill.target, c.fill.round, c.fill.lacking = f, newRound(f.Checkpoint.Root, true), nil
		c.fetchedTo, c.diverged = max(c.fetchedTo, index), false
		c.saveFill()
	}
}

func (c *Copy) beginFill() {
	if c.fill == nil {
		c.fill = &fill{draft: c.stored.ref, firstPlace: c.lastPlace + 1, round: new(round)}
	}
}

// IsFilling reports whether a fill is under way.
func (c *Copy) IsFilling() bool { return c.fill != nil && !c.diverged }

// MayFetch reports whether the disk keeps up with what has been fetched. More would hold up the syncs of all shards.
func (c *Copy) MayFetch() bool { return !c.store.disk.IsBehind() }

// FillWant returns what to ask another server's [Copy.Supply] for, or nil if no fill is under way.
func (c *Copy) FillWant() []byte {
	if !c.IsFilling() {
		return nil
	}
	if c.fill.isOver() {
		return preparedWant(c.fill.lacking)
	}
	if c.fill.own != nil {
		return c.fill.own.Want()
	}
	w := recordsWant{at: c.fill.target.Checkpoint}
	for _, s := range c.fill.nextSubtrees() {
		if s.node == nil {
			w.paths = append(w.paths, s.path)
		}
	}
	for _, d := range c.fill.nextRecords() {
		w.links = append(w.links, d.link)
	}
	return w.append(nil)
}

// FillTake takes a reply to [Copy.FillWant]. It keeps whatever is of use, even if it returns an error, which
// says only that the next want should go to another server. When the fill ends, [Copy.Ran] is its checkpoint,
// which is then on the line. Entries that are not final are set aside, unless the line led there already.
func (c *Copy) FillTake(reply []byte) error {
	f := c.fill
	if !c.IsFilling() {
		return nil
	}
	p, err := readReply(reply)
	if err != nil {
		return err
	}
	if f.own != nil {
		err = f.own.take(p)
	} else {
		err = c.takeCompared(p)
	}
	if c.fill != f || c.diverged || c.store.err != nil {
		return cmp.Or(c.store.err, err)
	}
	if c.chooseWant(); f.isOver() && len(f.lacking) == 0 {
		c.endFill()
	}
	return cmp.Or(c.store.err, err)
}

func (c *Copy) takeCompared(p *pieces) error {
	f := c.fill
	hasNodes, hasPrepared := f.takeNodes(p), c.takePrepared(p)
	changes, hasRecords := c.takeRecords(&f.comparison, p)
	more, err := f.advance(source{c}, f.draft)
	if c.stopFor(err); err != nil {
		return err
	}
	c.editDraft(append(changes, more...))
	return p.verdict(hasNodes && hasRecords && hasPrepared)
}

// takeRecords stores the versions and values that have come, and returns their records, for the draft.
func (c *Copy) takeRecords(m *comparison, p *pieces) (changes []trie.Item, complete bool) {
	wanted, lacking := m.nextRecords(), 0
	replaced := replacements{copy: c, index: c.fill.target.Checkpoint.Index}
	changes = make([]trie.Item, 0, len(wanted))
	for _, d := range wanted {
		v, ok := p.fetch(d.link, true)
		if !ok {
			wanted[lacking], lacking = d, lacking+1
			continue
		}
		d.item.Notes = c.writeFetched(v).notes()
		changes = append(changes, d.item)
		c.fetchedClock = max(c.fetchedClock, d.old.Revision)
		replaced.add(d.old, v.key, 0, d.link.Revision)
	}
	replaced.flush()
	m.records = slices.Delete(m.records, lacking, len(wanted))
	return changes, lacking == 0
}

func (c *Copy) editDraft(changes []trie.Item) {
	if len(changes) == 0 {
		return
	}
	slices.SortFunc(changes, trie.Compare)
	e := &draftEditor{source: source{c}, retired: garbage{index: c.fill.target.Checkpoint.Index}}
	draft, err := trie.Apply(e, c.fill.draft, changes)
	c.store.fail(err)
	if len(e.retired.places) > 0 {
		c.discard(ofFill, &e.retired)
	}
	c.fill.draft = draft
	c.saveFill()
}

// A draftEditor writes a draft's nodes at once, since they may be far more than memory holds.
type draftEditor struct {
	source
	written writtenNodes
	retired garbage
}

func (e *draftEditor) Add(_ wire.Hash, n *trie.Node) uint64 {
	e.lastPlace++
	e.written.write(e.Copy, e.lastPlace, n, disk.Lasting)
	return e.lastPlace
}

func (e *draftEditor) Retire(ref trie.Ref) {
	e.store.nodes.Remove(e.cacheKey(ref.Place))
	if ref.Place >= e.fill.firstPlace {
		e.remove(rowNode, ref.Place)
	} else {
		e.retired.places = append(e.retired.places, ref.Place)
	}
}

func (*draftEditor) Displace(*trie.Item) {}

// endFill makes the draft the stored checkpoint, once the copy has all the transactions that are unfinished there.
func (c *Copy) endFill() {
	f, old := c.fill, c.stored.Index
	h, err := reference.Summarize(source{c}, f.draft)
	for i := 1; i < len(h.Unfinished); i++ {
		if h.Unfinished[i-1].Proposal >= h.Unfinished[i].Proposal { // two with one proposal would take each other's row for ever
			err = errors.New("the fetched state has its transactions out of order")
		}
	}
	if err != nil {
		c.refuseRoot(err)
		return
	}
	if f.lacking = c.lacking(h.Unfinished); c.store.err != nil || len(f.lacking) > 0 {
		return
	}
	// A false root may miscount a subtree that the copy had already. The draft then has its items, but not its hash.
	if f.draft.Hash != f.target.Checkpoint.Root || h.Point.Index != f.target.Checkpoint.Index || !c.join(h.Point) {
		c.refuseRoot(errors.New("the fetched records do not fit their receipt, or the ledger"))
		return
	}
	for _, s := range c.line {
		if unrun := (span{max(s.after.Index, old), min(s.last.Index, h.Point.Index)}); unrun.after < unrun.last {
			c.discard(ofLedger, &garbage{index: h.Point.Index, unrun: unrun})
		}
	}
	c.discardFinished(&h)
	c.missVersions(h.Newest, old)
	c.fetchedClock = max(c.fetchedClock, uint64(c.stored.clock), uint64(h.Clock))
	c.storeRoot(root{h.Point, f.draft, h.Clock})
	c.running, c.tracing = running{ran: h.Point}, tracing{}
	c.forgetFill()
	if c.Has(f.target.Point) {
		c.Settle(f.target)
	}
}

// refuseRoot has the copy diverge, but keeps its draft, which is a sound trie, and its old records.
//
// Attack: two colluders have it fill from a root that is no state at all. Defence: it turns to a later root.
func (c *Copy) refuseRoot(why error) {
	if c.store.err != nil {
		return
	}
	if c.fill == nil { // the root is that of its own records
		c.beginFill()
		c.fill.failedAt = c.ran.Index + 1
	}
	c.diverged, c.divergence = true, why
	c.saveFill()
}

// HasRun reports whether the copy has run an entry since the Store was opened, even if it has undone that to await a later root.
func (c *Copy) HasRun(index uint64) bool {
	return c.ran.Index >= index || c.fill != nil && c.fill.failedAt > index
}

// AwaitsLaterRoot reports whether the copy has diverged only by a fill from a root that is no state.
func (c *Copy) AwaitsLaterRoot() bool { return c.diverged && c.fill != nil }

// needsFill reports whether a fill is under way whose checkpoint cannot be reached by running final entries.
func (c *Copy) needsFill() bool {
	if c.fill == nil {
		return false
	}
	i, _ := c.locate(c.ran.Index)
	return c.fill.failedAt > 0 || min(c.line[i].last.Index, c.finalIndex()) < c.fill.target.Checkpoint.Index
}

// abandonFill drops the draft, if there is one. The versions that came with it stay, but are in no index.
func (c *Copy) abandonFill() {
	if c.fill != nil {
		c.touch()
		c.store.disk.DeleteRange(c.key(rowNode, c.fill.firstPlace), c.end(rowNode))
		c.store.disk.DeleteRange(c.queueKey(ofFill, c.stored.Index+1), c.queueKey(ofFill+1, 0))
		c.forgetFill()
	}
}

func (c *Copy) forgetFill() {
	c.store.disk.Delete(c.prefix(rowFill))
	c.fill = nil
}
