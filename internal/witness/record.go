package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A record is what a witness has verified of one server's log of one shard. It holds each entry's
// digest, and enough of the server's signatures that any hash in it can be shown to be signed. So
// a fork can be proven with no help from the server, which might rather plead a lost disk.
type record struct {
	w    *Witness
	runs []*run       // in the order of the log; the last is the tip
	line replica.Line // as at the tip

	// The end of the tip is in memory too: links are for the positions after base.
	base    chain.Head
	links   []evidence.Link
	stored  chain.Head    // how far the tip is in its own rows
	logged  uint64        // and how far in those or in the journal
	trimTo  uint64        // what may leave memory
	trimAt  time.Duration // and when
	changed bool          // since the audit's row was written
}

// A run is a stretch of one stream that was verified without a break.
type run struct {
	id     uint32 // names its rows
	first  uint64
	last   signature
	origin origin
	// committed is the position up to which this server's replica has committed all that the
	// stream had. A reply up to there can no longer be undone.
	committed uint64
	// swaps has the other witnesses. Only who they are is stored, so a restart compares the run again.
	swaps []swapProgress

	// The rest is not stored.
	term    uint64        // of the message in its RowTerm
	wanted  uint64        // the lowest position before first that anyone has asked about, or 0
	movedAt time.Duration // when last changed
	// unsigned is the replay beyond last when the stream ended. A client may yet bring a signature for it.
	unsigned []evidence.Link
	// exhausted says that its server was challenged for what follows last, and had no more to show.
	exhausted bool
}

// An origin says what a witness knows of the log just before a run.
type origin byte

const (
	joined    origin = iota // the run before leads up to it, hash for hash
	skipped                 // it starts at a certified checkpoint, and what was skipped must still be replayed
	unseen                  // likewise, but this witness never had what precedes it, and replays that only if asked
	beginning               // there is no more to be had: a blank opening, or history that is released or lost
)

func (r *run) covers(stream chain.Stream, position uint64) bool {
	return r.last.stream == stream && r.first <= position && position <= r.last.Position
}

// follows reports whether the run is later in its server's log than a position of a stream.
func (r *run) follows(stream chain.Stream, position uint64) bool {
	return stream.Number < r.last.stream.Number || stream == r.last.stream && position < r.first
}

// cutShort returns the run that a new line has ended before a position of its stream was verified,
// or nil. A server opens blank for other reasons than a lost disk, as when it has left the shard,
// and so it may still have the rest to show.
func (c *record) cutShort(stream chain.Stream, position uint64) *run {
	for i, r := range c.runs[:max(len(c.runs)-1, 0)] {
		next := c.runs[i+1]
		lastOfLine := next.last.stream != stream && (next.origin == beginning || next.origin == unseen)
		if lastOfLine && r.last.stream == stream && position > r.last.Position && !r.exhausted {
			return r
		}
	}
	return nil
}

// precedes reports whether the run ends earlier in its server's log than a position of a stream.
func (r *run) precedes(stream chain.Stream, position uint64) bool {
	return r.last.stream.Number < stream.Number || r.last.stream == stream && r.last.Position < position
}

// incomplete reports whether there is history before the run that is due to be replayed.
func (r *run) incomplete() bool {
	return r.origin == skipped || r.origin == unseen && r.wanted != 0 && r.wanted < r.first
}

func (r *run) row(end uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{storage.RowDigests}, r.id), end)
}

// tip returns the newest run, or nil.
func (c *record) tip() *run {
	if len(c.runs) == 0 {
		return nil
	}
	return c.runs[len(c.runs)-1]
}

// covering returns the run that has a position of a stream, or nil.
func (c *record) covering(stream chain.Stream, position uint64) *run {
	for _, r := range slices.Backward(c.runs) {
		if r.covers(stream, position) {
			return r
		}
	}
	return nil
}

// maxRuns bounds a record. A server that opens streams faster than they are released loses its
// oldest, but only once those are compared: see [audit.hasRoom].
const maxRuns = 256

// insert adds a run, with the trail that is all of it so far, at an index.
func (c *record) insert(i int, t *evidence.Trail, from origin) *run {
	if c.flush(); c.tip() != nil {
		c.tip().last.detach() // only the tip's is detached in time
	}
	r := &run{id: c.w.nextRun, first: t.From.Position, last: signatureOf(new(t.To)), origin: from, movedAt: c.w.World.Now()}
	c.w.nextRun++
	c.store(r, t)
	if c.runs = slices.Insert(c.runs, i, r); r == c.tip() {
		c.restartMemory()
	}
	if len(c.runs) > maxRuns {
		c.dropBefore(c.runs[1], c.runs[1].first)
	}
	return r
}

func (c *record) restartMemory() {
	head := c.tip().last.Head
	c.base, c.links, c.stored, c.logged = head, nil, head, head.Position
}

func (c *record) store(r *run, t *evidence.Trail) { c.storeUnder(r, t.To.Position, t) }

// storeUnder writes the row in which the positions up to end are looked for.
func (c *record) storeUnder(r *run, end uint64, t *evidence.Trail) {
	c.w.Disk.Set(r.row(end), t.Append(nil))
	c.w.rows, c.changed = rowCache{}, true
}

// maxUnstored bounds the digests in a row, but for those of one step or one segment.
const maxUnstored = 1024

// extend adds to the tip the links that lead to a signature.
func (c *record) extend(links []evidence.Link, to signature, now time.Duration) {
	tip := c.tip()
	c.links, tip.last, tip.movedAt = append(c.links, links...), to, now
	if to.Position-c.stored.Position >= maxUnstored {
		c.flush()
	}
}

// extendEnded is extend for a run that is not the tip.
func (c *record) extendEnded(r *run, links []evidence.Link, to signature) {
	c.store(r, &evidence.Trail{From: r.last.Head, Digests: digestsOf(links), To: to.authenticator()})
	r.last, r.movedAt = to, c.w.World.Now()
}

func digestsOf(links []evidence.Link) []wire.Hash {
	digests := make([]wire.Hash, len(links))
	for i := range links {
		digests[i] = links[i].Digest
	}
	return digests
}

// since returns the trail from a position that is in memory to the end of the tip.
func (c *record) since(position uint64) *evidence.Trail {
	from := c.base
	if position > from.Position {
		from = chain.Head{Position: position, Hash: c.links[position-c.base.Position-1].Hash}
	}
	return &evidence.Trail{From: from, Digests: digestsOf(c.links[position-c.base.Position:]), To: c.tip().last.authenticator()}
}

// flush writes the end of the tip to its rows.
func (c *record) flush() {
	if tip := c.tip(); tip != nil && tip.last.Position > c.stored.Position {
		c.store(tip, c.since(c.stored.Position))
		c.stored = tip.last.Head
	}
}

// trim frees the links that have been in memory for long enough.
func (c *record) trim(now time.Duration) {
	if now < c.trimAt {
		return
	}
	if c.trimTo > c.base.Position && c.trimTo <= c.stored.Position {
		n := c.trimTo - c.base.Position
		c.base, c.links = chain.Head{Position: c.trimTo, Hash: c.links[n-1].Hash}, slices.Clone(c.links[n:])
	}
	c.trimTo, c.trimAt = c.stored.Position, now+linksFor
}

// A rowCache is the row of digests that was last read, with the hashes that they lead to.
type rowCache struct {
	run    *run
	trail  evidence.Trail
	hashes []wire.Hash // from trail.From on
}

func (row *rowCache) holds(r *run, position uint64) bool {
	return row.run == r && row.trail.From.Position <= position && position <= row.trail.To.Position
}

// atHand reports whether the hash at a position that a run covers is in memory.
func (c *record) atHand(r *run, position uint64) bool {
	return position == r.last.Position || r == c.tip() && position > c.base.Position || c.w.rows.holds(r, position)
}

// rowCost is what reading a row costs beyond its hashes, in hashes.
const rowCost = 256

// load reads the row that has a position of a run, and returns the work that took.
func (c *record) load(r *run, position uint64) (row *rowCache, cost int) {
	row = &c.w.rows
	if row.holds(r, position) {
		return row, 0
	}
	*row = rowCache{}
	err := c.w.Disk.Scan(r.row(position), r.row(chain.MaxPosition), func(_, value []byte) bool {
		in := wire.NewReader(value)
		if row.trail.Read(in); in.Done() == nil && row.trail.From.Position <= position {
			row.run = r
		}
		return false
	})
	if err != nil {
		c.w.Fail(err)
	}
	if row.run == nil {
		return nil, rowCost
	}
	head := row.trail.From
	row.hashes = append(make([]wire.Hash, 0, 1+len(row.trail.Digests)), head.Hash)
	for _, digest := range row.trail.Digests {
		head = head.Next(digest)
		row.hashes = append(row.hashes, head.Hash)
	}
	return row, rowCost + len(row.hashes)
}

// hashAt returns the hash at a position that a run covers, and the work that took. It fails only if the disk does.
func (c *record) hashAt(r *run, position uint64) (hash wire.Hash, cost int, ok bool) {
	switch {
	case position == r.last.Position:
		return r.last.Hash, 0, true
	case r == c.tip() && position > c.base.Position:
		return c.links[position-c.base.Position-1].Hash, 0, true
	}
	row, cost := c.load(r, position)
	if row == nil {
		return hash, cost, false
	}
	return row.hashes[position-row.trail.From.Position], cost, true
}

// trail shows that the server signed the hash at a position that a run covers.
func (c *record) trail(r *run, position uint64) (t evidence.Trail, ok bool) {
	c.flush()
	row, _ := c.load(r, position)
	if row == nil {
		return t, false
	}
	skip := position - row.trail.From.Position
	return evidence.Trail{From: chain.Head{Position: position, Hash: row.hashes[skip]}, Digests: row.trail.Digests[skip:], To: row.trail.To}, true
}

// commitThrough notes that a run is committed up to a position, and with it those that lead up to it.
func (c *record) commitThrough(r *run, position uint64) {
	r.committed = max(r.committed, position)
	for i := slices.Index(c.runs, r); i > 0 && c.runs[i].origin == joined && c.runs[i].committed >= c.runs[i].first; i-- {
		before := c.runs[i-1]
		if before.committed >= before.last.Position {
			return
		}
		before.committed = before.last.Position
	}
}

// dropBefore forgets all that precedes a position of a run.
func (c *record) dropBefore(r *run, position uint64) {
	c.flush()
	i := slices.Index(c.runs, r)
	for _, old := range c.runs[:i] {
		c.w.Disk.DeleteRange(old.row(0), old.row(chain.MaxPosition))
		c.w.Disk.Delete(old.termRow())
	}
	c.w.Disk.DeleteRange(r.row(0), r.row(position))
	c.runs, r.first, r.origin, c.changed = slices.Delete(c.runs, 0, i), position, beginning, true
}

func (c *record) append(b []byte) []byte {
	return wire.AppendList(c.line.Append(b), c.runs, func(each **run, b []byte) []byte {
		r := *each
		b = wire.AppendUint(wire.AppendUint(append(wire.AppendUint(b, r.id), byte(r.origin)), r.first), min(r.committed, r.last.Position))
		b = wire.AppendList(b, r.swaps, func(p *swapProgress, b []byte) []byte { return wire.AppendUint(b, p.witness) })
		return new(r.last.authenticator()).Append(b)
	})
}

func (c *record) read(in *wire.Reader) {
	c.line.Read(in)
	c.runs = wire.ReadList(in, maxRuns, func(each **run, in *wire.Reader) {
		r := &run{id: in.Uint32(), origin: origin(in.Byte()), first: in.Uint(), committed: in.Uint(), movedAt: c.w.World.Now()}
		r.swaps = wire.ReadList(in, len(in.Rest()), func(p *swapProgress, in *wire.Reader) { p.witness = charter.ID(in.Uint32()) })
		last := new(chain.Authenticator)
		last.Read(in)
		r.last, *each, c.w.nextRun = signatureOf(last), r, max(c.w.nextRun, r.id+1)
	})
	if c.tip() != nil {
		c.restartMemory()
	}
}
