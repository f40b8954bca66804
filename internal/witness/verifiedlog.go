package witness

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A verifiedLog is what a witness has verified of one server's log of one shard. It holds each entry's
// digest, and enough of the server's signatures that any hash in it can be shown to be signed. So
// a fork can be proven with no help from the server, which might rather plead a lost disk.
//
// On disk a run is a series of trails. A trail's row lacks its first digests if batches have written
// those already, as pieces (journal.go).
type verifiedLog struct {
	w     *Witness
	audit *audit
	runs  []*run       // in the order of the log; the last is the tip
	line  replica.Line // as at the tip

	// The end of the tip is in memory too.
	base     uint64
	hashes   []wire.Hash   // of the positions after base, for the reports that are to come
	digests  []wire.Hash   // of the positions after logged
	stored   chain.Head    // how far the tip is in trails
	logged   uint64        // and how far in those or in pieces
	loggedIn uint64        // the journal's row with the signature for the last piece
	trimTo   uint64        // what may leave memory
	trimAt   time.Duration // and when
	changed  bool          // since the audit's row was written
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
	// doubted are positions up to there for which that is not known, since the stream installed a snapshot after them.
	doubted frame.Span
	// swaps has the other witnesses. Only who they are is stored, so a restart compares the run again.
	swaps []swapProgress

	// The rest is not stored.
	wanted  uint64        // the lowest position before first that anyone has asked about, or 0
	movedAt time.Duration // when last changed
	// currentAt is when it last reached a signature that had just come. A segment can move it, and leave it far behind.
	currentAt time.Duration
	gap       gap         // before it, while its origin is skipped
	spans     []*hashSpan // see oldHashes
	copied    int         // the digests in its rows, if it is inherited
	// unsigned is the replay beyond last when the stream ended. A client may yet bring a signature for it.
	unsigned []evidence.Link
	rest     pursuit // of what follows last, once it is displaced
	tipUntil uint64  // its last position when it ceased to be the tip, or 0
	// beforeWaiver is what was committed of it when this witness learnt of the last waiver, or nil (beforewaiver.go).
	beforeWaiver *frame.Span
}

// An origin says what a witness knows of the log just before a run.
type origin byte

const (
	joined    origin = iota // the run before leads up to it, hash for hash
	skipped                 // it starts at a certified checkpoint, and what was skipped must still be replayed
	unseen                  // likewise, but this witness never had what precedes it, and replays that only if asked
	beginning               // there is no more to be had: a blank opening, or history that is released or lost
	shelved                 // it has left the verified log, and is kept for a witness that is away (shelving.go)
)

func (r *run) covers(stream chain.Stream, position uint64) bool {
	return r.last.stream == stream && r.first <= position && position <= r.last.Position
}

// follows reports whether the run is later in its server's log than a position of a stream.
func (r *run) follows(stream chain.Stream, position uint64) bool {
	return stream.Number < r.last.stream.Number || stream == r.last.stream && position < r.first
}

// precedes reports whether the run ends earlier in its server's log than a position of a stream.
func (r *run) precedes(stream chain.Stream, position uint64) bool {
	return r.last.stream.Number < stream.Number || r.last.stream == stream && r.last.Position < position
}

// incomplete reports whether there is history before the run that is due to be replayed.
func (r *run) incomplete() bool {
	return r.origin == skipped || r.origin == unseen && r.wanted != 0 && r.wanted < r.first
}

// Trails and pieces are found by their last position.
func (r *run) row(end uint64) []byte   { return r.appendKey(nil, storage.RowDigests, end) }
func (r *run) piece(end uint64) []byte { return r.appendKey(nil, storage.RowNewDigests, end) }

func (r *run) appendKey(b []byte, kind byte, end uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(b, kind), r.id), end)
}

// tip returns the newest run, or nil.
func (c *verifiedLog) tip() *run {
	if len(c.runs) == 0 {
		return nil
	}
	return c.runs[len(c.runs)-1]
}

// covering returns the run that has a position of a stream, or nil.
func (c *verifiedLog) covering(stream chain.Stream, position uint64) *run {
	for _, r := range slices.Backward(c.runs) {
		if r.covers(stream, position) {
			return r
		}
	}
	return nil
}

// uncommitted reports whether a position of a stream is verified, and has yet to be found committed.
func (c *verifiedLog) uncommitted(stream chain.Stream, position uint64) bool {
	r := c.covering(stream, position)
	return r != nil && r.committed < position
}

// gapHolds reports whether a position of a stream lies between the run at an index and the one before.
func (c *verifiedLog) gapHolds(i int, stream chain.Stream, position uint64) bool {
	return c.runs[i].follows(stream, position) && (i == 0 || c.runs[i-1].precedes(stream, position))
}

// maxRuns bounds a verified log. A server that opens streams faster than they are released loses its
// oldest, but only once those are compared: see [audit.hasRoom].
const maxRuns = 256

// insert adds a run, with the trail that is all of it so far, at an index.
func (c *verifiedLog) insert(i int, t *evidence.Trail, from origin) *run {
	if c.flush(); c.tip() != nil {
		c.tip().last.detach() // only the tip's is detached in time
	}
	r := &run{id: c.w.nextRun, first: t.From.Position, last: signatureOf(new(t.To)), origin: from, movedAt: c.w.World.Now()}
	r.currentAt = r.movedAt
	c.w.nextRun++
	if i > 0 {
		r.gap = gap{after: c.runs[i-1].last.Position, began: c.runs[i-1].currentAt, ended: r.movedAt}
	}
	if i > 0 && i == len(c.runs) {
		c.tip().tipUntil = c.tip().last.Position
	}
	c.store(r, t)
	if c.runs = slices.Insert(c.runs, i, r); r == c.tip() {
		c.restartMemory()
	}
	if c == &c.audit.verified && len(c.runs) > maxRuns { // an inheritance is bounded by those who add to it
		c.audit.shelveCrowdedOut(c.runs[0])
		c.audit.keepForClients(c.runs[0])
		c.dropBefore(c.runs[1], c.runs[1].first)
	}
	return r
}

func (c *verifiedLog) restartMemory() {
	head := c.tip().last.Head
	c.base, c.hashes, c.digests, c.stored, c.logged = head.Position, nil, nil, head, head.Position
}

func (c *verifiedLog) store(r *run, t *evidence.Trail) { c.storeUnder(r, t.To.Position, t) }

// storeUnder writes the row in which the positions up to end are looked for.
func (c *verifiedLog) storeUnder(r *run, end uint64, t *evidence.Trail) {
	c.w.row = t.Append(c.w.row[:0])
	c.w.Disk.Set(r.row(end), c.w.row)
	c.w.rows, c.changed = rowCache{}, true
	if c != &c.audit.inherited.verifiedLog {
		c.w.journal.note(c.audit)
	}
}

// maxUnstored bounds the digests in a trail, but for those of one step or one segment.
const maxUnstored = 512

// extend adds to the tip the links that lead to a signature.
func (c *verifiedLog) extend(links []evidence.Link, to signature, now time.Duration) {
	tip := c.tip()
	c.remember(links)
	tip.last, tip.movedAt = to, now
	if to.Position-c.stored.Position >= maxUnstored {
		c.flush()
	}
}

func (c *verifiedLog) remember(links []evidence.Link) {
	for i := range links {
		c.hashes, c.digests = append(c.hashes, links[i].Hash), append(c.digests, links[i].Digest)
	}
}

// extendEnded is extend for a run that is not the tip.
func (c *verifiedLog) extendEnded(r *run, links []evidence.Link, to signature) {
	c.store(r, &evidence.Trail{From: r.last.Head, Digests: digestsOf(links), To: to.authenticator()})
	c.w.oldHashes.keep(r, r.last.Position+1, hashesOf(links), c.w.World.Now())
	r.last, r.movedAt = to, c.w.World.Now()
}

func digestsOf(links []evidence.Link) []wire.Hash {
	digests := make([]wire.Hash, len(links))
	for i := range links {
		digests[i] = links[i].Digest
	}
	return digests
}

// writePiece stores the tip's new digests, whose signature is in a row of the journal. It returns
// the buffer that it used.
func (c *verifiedLog) writePiece(buf []byte, journalRow uint64) []byte {
	tip := c.tip()
	buf = tip.appendKey(buf, storage.RowNewDigests, tip.last.Position)
	key := len(buf)
	for i := range c.digests {
		buf = append(buf, c.digests[i][:]...)
	}
	c.w.Disk.Set(buf[:key], buf[key:])
	c.logged, c.loggedIn, c.digests = tip.last.Position, journalRow, c.digests[:0]
	return buf
}

// readPieces returns the digests after one position of a run, up to another, and in how many pieces they were.
func (c *verifiedLog) readPieces(r *run, after, through uint64) (digests []wire.Hash, pieces int, err error) {
	err = c.w.Disk.Scan(r.piece(after+1), r.piece(through+1), func(_, piece []byte) bool {
		for pieces++; len(piece) >= len(wire.Hash{}); piece = piece[len(wire.Hash{}):] {
			digests = append(digests, wire.Hash(piece))
		}
		return true
	})
	if err == nil && uint64(len(digests)) != through-after {
		err = fmt.Errorf("the verified log of an audit has a hole: %w", storage.ErrDamaged)
	}
	return digests, pieces, err
}

// flush ends the tip's last trail.
func (c *verifiedLog) flush() {
	if tip := c.tip(); tip != nil && tip.last.Position > c.stored.Position {
		c.store(tip, &evidence.Trail{From: c.stored, Digests: c.digests, To: tip.last.authenticator()})
		c.stored, c.logged, c.digests = tip.last.Head, tip.last.Position, c.digests[:0]
	}
}

// trim forgets the hashes that have been in memory for long enough. Their memory is used again,
// unless the stream has slowed down.
func (c *verifiedLog) trim(now time.Duration) {
	if now < c.trimAt {
		return
	}
	slowed := len(c.hashes) < cap(c.hashes)/4
	if c.trimTo > c.base && c.trimTo <= c.stored.Position {
		c.base, c.hashes = c.trimTo, c.hashes[:copy(c.hashes, c.hashes[c.trimTo-c.base:])]
	}
	if slowed {
		c.hashes, c.digests = append([]wire.Hash(nil), c.hashes...), append([]wire.Hash(nil), c.digests...)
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
func (c *verifiedLog) atHand(r *run, position uint64) bool {
	_, kept := r.oldHash(position)
	return kept || position == r.last.Position || r == c.tip() && position > c.base || c.w.rows.holds(r, position)
}

// rowCost and pieceCost are what reading a trail and each of its pieces costs beyond their hashes, in hashes.
const (
	rowCost   = 256
	pieceCost = 32
)

// readRow reads the trail that has a position of a run, without its pieces.
func (c *verifiedLog) readRow(r *run, position uint64) (t evidence.Trail, found bool) {
	err := c.w.Disk.Scan(r.row(position), r.row(chain.MaxPosition), func(_, value []byte) bool {
		in := wire.NewReader(value)
		t.Read(in)
		found = in.Done() == nil && t.From.Position <= position
		return false
	})
	if err != nil {
		c.w.Fail(err)
	}
	return t, found
}

// load reads the trail that has a position of a run, and returns the work that took.
func (c *verifiedLog) load(r *run, position uint64) (row *rowCache, cost int) {
	row = &c.w.rows
	if row.holds(r, position) {
		return row, 0
	}
	t, found := c.readRow(r, position)
	if !found {
		return nil, rowCost
	}
	var pieces int
	if through := t.To.Position - uint64(len(t.Digests)); through > t.From.Position {
		first, n, err := c.readPieces(r, t.From.Position, through)
		if err != nil {
			c.w.Fail(err)
			return nil, rowCost
		}
		t.Digests, pieces = append(first, t.Digests...), n
	}
	*row = rowCache{run: r, trail: t}
	head := row.trail.From
	row.hashes = append(make([]wire.Hash, 0, 1+len(row.trail.Digests)), head.Hash)
	for _, digest := range row.trail.Digests {
		head = head.Next(digest)
		row.hashes = append(row.hashes, head.Hash)
	}
	c.w.oldHashes.keep(r, row.trail.From.Position, row.hashes, c.w.World.Now())
	return row, rowCost + pieces*pieceCost + len(row.hashes)
}

// hashAt returns the hash at a position that a run covers, and the work that took. It fails only if the disk does.
func (c *verifiedLog) hashAt(r *run, position uint64) (hash wire.Hash, cost int, ok bool) {
	switch {
	case position == r.last.Position:
		return r.last.Hash, 0, true
	case r == c.tip() && position > c.base:
		return c.hashes[position-c.base-1], 0, true
	}
	if hash, kept := r.oldHash(position); kept {
		return hash, 0, true
	}
	row, cost := c.load(r, position)
	if row == nil {
		return hash, cost, false
	}
	return row.hashes[position-row.trail.From.Position], cost, true
}

// trail shows that the server signed the hash at a position that a run covers.
func (c *verifiedLog) trail(r *run, position uint64) (t evidence.Trail, ok bool) {
	c.flush()
	row, _ := c.load(r, position)
	if row == nil {
		return t, false
	}
	skip := position - row.trail.From.Position
	return evidence.Trail{From: chain.Head{Position: position, Hash: row.hashes[skip]}, Digests: row.trail.Digests[skip:], To: row.trail.To}, true
}

// commitThrough notes that a run is committed up to a position, and with it those that lead up to it. installed is
// where the stream had last installed a snapshot by then. It reports whether any more positions are doubted.
func (c *verifiedLog) commitThrough(r *run, position, installed uint64) (doubts bool) {
	doubts = r.commitThrough(position, installed)
	for i := slices.Index(c.runs, r); i > 0 && c.runs[i].origin == joined && c.runs[i].committed >= c.runs[i].first; i-- {
		before, after := c.runs[i-1], c.runs[i]
		if before.committed >= before.last.Position {
			continue // by its own commits, perhaps before it was joined to a run that still needs them
		}
		if installed = 0; after.doubted.From <= after.first {
			installed = after.doubted.Through
		}
		doubts = before.commitThrough(before.last.Position, installed) || doubts
	}
	return doubts
}

func (r *run) commitThrough(position, installed uint64) (doubts bool) {
	if doubts = installed > r.committed; doubts {
		from := min(cmp.Or(r.doubted.From, chain.MaxPosition), r.committed+1)
		r.doubted = frame.Span{From: from, Through: max(r.doubted.Through, installed)}
	}
	r.committed = max(r.committed, position)
	return doubts
}

// dropBefore forgets all that precedes a position of a run.
func (c *verifiedLog) dropBefore(r *run, position uint64) {
	c.flush()
	i := slices.Index(c.runs, r)
	for _, old := range c.runs[:i] {
		c.deleteRows(old, chain.MaxPosition, chain.MaxPosition)
	}
	var piecesBelow uint64
	if kept, found := c.readRow(r, position); found {
		piecesBelow = kept.From.Position + 1
	}
	c.deleteRows(r, position, piecesBelow)
	c.runs, r.first, r.origin, c.changed = slices.Delete(c.runs, 0, i), position, beginning, true
}

func (c *verifiedLog) append(b []byte) []byte {
	return wire.AppendList(c.line.Append(b), c.runs, func(each **run, b []byte) []byte {
		r := *each
		b = wire.AppendUint(wire.AppendUint(append(wire.AppendUint(b, r.id), byte(r.origin)), r.first), min(r.committed, r.last.Position))
		b = wire.AppendUint(wire.AppendUint(b, r.doubted.From), r.doubted.Through)
		b = wire.AppendList(b, r.swaps, func(p *swapProgress, b []byte) []byte { return wire.AppendUint(b, p.witness) })
		return new(r.last.authenticator()).Append(b)
	})
}

func (c *verifiedLog) read(in *wire.Reader) {
	c.line.Read(in)
	c.runs = wire.ReadList(in, len(in.Rest()), func(each **run, in *wire.Reader) {
		r := &run{id: in.Uint32(), origin: origin(in.Byte()), first: in.Uint(), committed: in.Uint(), movedAt: c.w.World.Now()}
		r.doubted = frame.Span{From: in.Uint(), Through: in.Uint()}
		r.swaps = wire.ReadList(in, len(in.Rest()), func(p *swapProgress, in *wire.Reader) { p.witness = charter.ID(in.Uint32()) })
		r.currentAt, r.gap = r.movedAt, gap{began: r.movedAt, ended: r.movedAt}
		last := new(chain.Authenticator)
		last.Read(in)
		r.last, *each, c.w.nextRun = signatureOf(last), r, max(c.w.nextRun, r.id+1)
	})
	if c.tip() != nil {
		c.restartMemory()
	}
}
