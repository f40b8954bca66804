package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// A duty to compare belongs to the shard, and must not end with one of its servers.
//
// Attack: a rogue forks while one witness is cut off, and has that one's seat moved. The successor starts at a checkpoint
// beyond all that the leaver has verified, so the two have no position in common. Then the witness that stayed is evicted.
//
// Defence: a witness inherits from the other whatever that one has yet to compare with a former witness, and then compares
// it too. It comes as trails, the newest first, which the audited server has signed. So nothing is taken on the sender's
// word. But nobody here has replayed it, and so it serves only to prove a fork: it confirms and certifies nothing.

// An inheritance is what an audit has taken over from the other witness.
type inheritance struct {
	verifiedLog // whose runs are in no order, and wait only for the witnesses that they list

	next  *frame.TrailAsk // nil once the other witness has no more
	askAt time.Duration
	again bool // the audit has had a break since it began to ask
}

// inheritanceReserve is how much of a firm's allowance for trails is never drawn on, so that they come in short bursts.
const inheritanceReserve = allowanceSaved * 7 / 8

// beginInheriting is called when a seat has moved, and after a break in the verified log.
func (a *audit) beginInheriting() {
	h := &a.inherited
	switch {
	case !a.resident() || len(a.w.charter().Holders(a.shard.id)) == charter.Seats:
		h.next = nil
	case h.next != nil:
		h.again = true
	default:
		h.next, h.again = &frame.TrailAsk{Stream: chain.Stream{Server: a.server, Shard: a.shard.id}}, false
	}
}

// askForTrail asks for the next part, if it is time to. An evicted server answers no pings, but may still answer this.
func (a *audit) askForTrail(now time.Duration) {
	h := &a.inherited
	if h.next == nil || now < h.askAt || a.third() == nil {
		return
	}
	from := a.third().server
	mayAnswer := a.w.Reachable(from) || a.w.Disputes.Shunned(from) && !a.w.Disputes.Ended(from)
	if mayAnswer && a.w.quotaOf(from).trails.has(inheritanceReserve, now) {
		h.askAt = now + swapEvery
		a.w.send(from, new(*h.next))
	}
}

// ShowTrail answers the other witness's request for a part that a former witness has yet to compare.
func (w *Witness) ShowTrail(to charter.ID, ask *frame.TrailAsk) {
	a, payer, now := w.residentAudit(ask.Stream), &w.quotaOf(to).trails, w.World.Now()
	if a == nil || a.third() == nil || a.third().server != to || !payer.has(inheritanceReserve, now) {
		return
	}
	f := &frame.Trail{Ask: *ask}
	var log *verifiedLog
	var last *run
	var lastAt uint64
	for _, each := range a.logs() {
		payer.spend(len(each.runs), now)
		for _, r := range each.runs {
			position, before := r.lastBefore(ask)
			if !before || last != nil && compareInLog(r.last.stream, position, last.last.stream, lastAt) <= 0 {
				continue
			}
			if awaited := a.awaitedAt(r, position, to); len(awaited) > 0 {
				log, last, lastAt, f.Awaited = each, r, position, awaited
			}
		}
	}
	if last != nil {
		log.flush()
		row, cost := log.load(last, lastAt)
		if row == nil {
			return
		}
		payer.spend(max(cost, len(row.hashes)), now)
		f.Part = row.trail
	}
	w.send(to, f)
}

// logs returns all that the audit has to compare.
func (a *audit) logs() [2]*verifiedLog {
	return [...]*verifiedLog{&a.verified, &a.inherited.verifiedLog}
}

// lastBefore returns the last of a run's positions that a request is for, if there is any.
func (r *run) lastBefore(ask *frame.TrailAsk) (position uint64, found bool) {
	if ask.Before != 0 && r.last.stream == ask.Stream {
		return min(r.last.Position, ask.Before-1), r.first < ask.Before
	}
	return r.last.Position, ask.Before == 0 || compareInLog(r.last.stream, 0, ask.Stream, 0) < 0
}

// awaitedAt returns the witnesses, but for one, that have yet to match a position of a run.
func (a *audit) awaitedAt(r *run, position uint64, except charter.ID) (ids []charter.ID) {
	for _, p := range slices.Backward(r.swaps) {
		if p.witness != except && p.matched < position && a.awaits(r, p.witness) && len(ids) < frame.MaxAwaited {
			ids = append(ids, p.witness)
		}
	}
	return ids
}

// Inherit takes in the other witness's answer to a request for a trail.
func (w *Witness) Inherit(from charter.ID, f *frame.Trail) {
	a := w.residentAudit(f.Ask.Stream)
	if a == nil || a.third() == nil || a.third().server != from || a.inherited.next == nil || *a.inherited.next != f.Ask {
		return
	}
	h, t := &a.inherited, &f.Part
	if h.next, h.askAt = nil, 0; len(f.Awaited) > 0 && h.hasRoomFor(t) && answers(t, &f.Ask) {
		w.quotaOf(from).trails.spend(rowCost+len(t.Digests), w.World.Now())
		h.next = &frame.TrailAsk{Stream: t.To.Stream, Before: a.inherit(t, f.Awaited)}
	} else if h.again {
		a.beginInheriting()
	}
}

// maxCopies is how often a position may be in inherited rows, on average. An honest witness's rows overlap only at their ends.
const maxCopies = 4

// hasRoomFor reports whether a trail may be stored. A rogue could send the same long one again and again, each time one entry longer.
func (h *inheritance) hasRoomFor(t *evidence.Trail) bool {
	spans, copied := []frame.Span{{From: t.From.Position, Through: t.To.Position}}, len(t.Digests)
	for _, r := range h.runs {
		if r.last.stream == t.To.Stream {
			spans, copied = append(spans, frame.Span{From: r.first, Through: r.last.Position}), copied+r.copied
		}
	}
	return h.count(func(r *run) bool { return r.origin != shelved }) < maxRuns && uint64(copied) <= maxCopies*linksIn(spans)
}

// linksIn returns how many steps from one position to the next lie within any of some spans. Those between them do not count.
func linksIn(spans []frame.Span) (n uint64) {
	slices.SortFunc(spans, func(a, b frame.Span) int { return cmp.Compare(a.From, b.From) })
	var reached uint64
	for _, s := range spans {
		from := max(reached, s.From)
		reached = max(from, s.Through)
		n += reached - from
	}
	return n
}

// answers reports whether a trail is of the log that was asked for, and takes the asker further back.
func answers(t *evidence.Trail, ask *frame.TrailAsk) bool {
	stream := t.To.Stream
	earlier := ask.Before == 0 || compareInLog(stream, t.From.Position, ask.Stream, ask.Before) < 0
	return earlier && t.From.Position > 0 && stream.Server == ask.Stream.Server && stream.Shard == ask.Stream.Shard
}

// inherit compares a trail with all that is here, and keeps it for some former witnesses. It returns from where on the audit now has that stream.
func (a *audit) inherit(t *evidence.Trail, awaited []charter.ID) (first uint64) {
	h, s := &a.inherited, stretchOf(t)
	a.compareStrays([]stretch{s})
	if a.exposeFork([]stretch{s}) {
		return s.first
	}
	r := a.verified.covering(s.end.Stream, s.first)
	if r == nil {
		r = h.add(t)
	}
	// A former witness may have gone on beyond where this one began, so the verified log waits for it too.
	// A later stream need not: it would have been handed over first, had it begun before that witness left.
	for _, id := range awaited {
		if _, held := a.w.charter().Held(a.shard.id, id); held && id != a.server && id != a.w.Signer.Member {
			for _, each := range append(slices.Clip(a.verified.runs), r) {
				if compareInLog(each.last.stream, 0, s.end.Stream, 0) <= 0 {
					a.noteWitness(each, id)
				}
			}
		}
	}
	a.save()
	return r.first
}

// stretchOf works out the hashes of a genuine trail. The first link has no digest, which no trail from it needs.
func stretchOf(t *evidence.Trail) stretch {
	head := t.From
	links := append(make([]evidence.Link, 0, 1+len(t.Digests)), evidence.Link{Hash: head.Hash})
	for _, digest := range t.Digests {
		head = head.Next(digest)
		links = append(links, evidence.Link{Digest: digest, Hash: head.Hash})
	}
	return stretch{first: t.From.Position, links: links, end: &t.To}
}

// add stores a trail that agrees with what is inherited so far, and returns its run.
func (h *inheritance) add(t *evidence.Trail) *run {
	r := h.covering(t.To.Stream, t.To.Position)
	if r == nil {
		r = h.insert(0, t, unseen)
		r.copied = len(t.Digests)
	} else if t.From.Position < r.first {
		h.storeUnder(r, r.first, t)
		r.first, r.copied = t.From.Position, r.copied+len(t.Digests)
	}
	return r
}

// compareInherited exposes the server if a signature differs from what is inherited, or in the overflow.
func (a *audit) compareInherited(c *pendingAuth) {
	a.compareWith(&a.inherited.verifiedLog, c)
	a.compareWith(&a.overflow, c)
}

func (a *audit) compareWith(h *verifiedLog, c *pendingAuth) {
	if hash, known := h.paidHashAt(c.stream, c.Position, c.payer); known && hash != c.Hash && !a.provingFork() {
		if trail, ok := h.trail(h.covering(c.stream, c.Position), c.Position); ok {
			a.proveFork(&evidence.Fork{A: c.trail(), B: trail})
		}
	}
}

// judgeInherited returns the verdict on a server's sighting, if the inheritance settles that.
func (a *audit) judgeInherited(from charter.ID, salt uint64, s *frame.Sighting) (verdict frame.Verdict, settled bool) {
	h := &a.inherited
	if !a.w.isServer(from) || len(s.Positions) != 1 || h.covering(s.Stream, s.Positions[0]) == nil {
		return verdict, false
	}
	hash, known := h.paidHashAt(s.Stream, s.Positions[0], a.w.allowanceOf(from))
	if !known {
		return frame.Ahead, true
	}
	return frame.Differs, frame.DigestOf(salt, []wire.Hash{hash}) != s.Digest
}

// paidHashAt returns the hash at a position, if a run covers that and somebody's allowance pays for reading it.
func (c *verifiedLog) paidHashAt(stream chain.Stream, position uint64, payer *allowance) (hash wire.Hash, known bool) {
	r, now := c.covering(stream, position), c.w.World.Now()
	if r == nil || !c.atHand(r, position) && !payer.has(0, now) {
		return hash, false
	}
	hash, cost, known := c.hashAt(r, position)
	payer.spend(cost, now)
	return hash, known
}

// inheritsFor reports whether more may yet be inherited that is to be compared with a server which has no seat.
func (a *audit) inheritsFor(witness charter.ID) bool {
	_, seated := a.w.charter().SeatOf(a.shard.id, witness)
	return a.inherited.next != nil && !seated && a.w.isServer(witness)
}

// dropInherited deletes the inheritance once nobody is waited for, but for the shelved runs that still wait.
func (a *audit) dropInherited() {
	h := &a.inherited
	awaited := func(r *run) bool { return len(a.awaitedAt(r, r.last.Position, 0)) > 0 }
	if h.next != nil || slices.ContainsFunc(h.runs, func(r *run) bool { return r.origin != shelved && awaited(r) }) {
		return
	}
	for i, r := range slices.Backward(h.runs) {
		if awaited(r) {
			continue
		}
		h.runs, h.changed = slices.Delete(h.runs, i, i+1), true
		if h.free(r); len(h.runs) > 0 {
			h.restartMemory()
		}
	}
}

// saveInherited writes the row that lists the inherited runs, if they have changed.
func (a *audit) saveInherited() { a.inherited.saveAs(storage.RowInherited) }
