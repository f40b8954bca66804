package witness

import (
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
)

// A witness that skips leaves a gap in its verified log. The other witness has replayed that part, but the two
// servers may have lied together. So the gap is backfilled: replayed from the compact feed, both peers'
// streams side by side, so that each one's pointers find the other's messages (past.go).
//
// No shard waits for this, so all of it has one budget for the whole server: one job at a time, a rest
// after each in proportion to how long it took, and a bound on memory. A server that is short of
// processors therefore backfills more slowly, and does no more work for that. Only a server's silence
// is timed. If it does not oblige, or its feed is false, it is challenged for the gap (challenges.go).

// Bounds on backfilling.
const (
	// Above maxBackfillBytes only the largest backfill goes on, and one replay may hold maxPastBytes.
	maxBackfillBytes, maxPastBytes = 80 << 20, 48 << 20
	// jobInputs makes a job about ten milliseconds long. Shorter ones spend most of their time being handed over.
	jobInputs = 1024
	// maxBackfillsAsking is how many shards may await or hold a feed at once, and maxBackfillAsks how often one is asked for.
	maxBackfillsAsking, maxBackfillAsks = 3, 3
	// maxAskingOneFirm leaves a place for the others, since a rogue can feed a gap an entry at a time.
	maxAskingOneFirm = maxBackfillsAsking - 1
)

// A gap is what a witness knows of the entries that it skipped to begin a run. It is not stored.
type gap struct {
	after        uint64        // the last position before it, at first
	began, ended time.Duration // when that was verified, and when the run began
	// challenged says that it cannot be backfilled from the feed.
	challenged bool
}

// loggedAt estimates when a position of the gap before a run was logged.
func (r *run) loggedAt(position uint64) time.Duration { return r.spread(position, r.gap.ended) }

// spread returns the time of a position, if the gap's were logged evenly from its beginning to an end.
func (r *run) spread(position uint64, end time.Duration) time.Duration {
	g := &r.gap
	if position <= g.after || r.first <= g.after {
		return g.began
	}
	return g.began + time.Duration(float64(end-g.began)*float64(position-g.after)/float64(r.first-g.after))
}

// priority orders the gaps of all shards by how far they are filled up to a position, the oldest history first. Gaps
// that began together advance together, though their shards caught up in turn, and a restart has forgotten when they began.
func (r *run) priority(position uint64, now time.Duration) time.Duration {
	return r.spread(position, now)
}

// backfillable reports whether the run at an index follows a gap that is to be replayed from the feed.
func (a *audit) backfillable(i int) bool {
	runs := a.verified.runs
	return i > 0 && runs[i].origin == skipped && !runs[i].gap.challenged && runs[i-1].last.stream == runs[i].last.stream && a.present()
}

// nextGap returns the runs on either side of the first such gap that does not end before a position, or nil.
func (a *audit) nextGap(from uint64) (before, after *run) {
	for i, r := range a.verified.runs {
		if a.backfillable(i) && r.first > from {
			return a.verified.runs[i-1], r
		}
	}
	return nil, nil
}

// postponed returns the positions of a stream that this witness knows of, and will replay in its own
// time: those in gaps, and those that it is about to skip to. Nobody need show it any of them meanwhile.
func (a *audit) postponed(stream chain.Stream) frame.Span {
	span := a.gaps(stream)
	if a.current(stream) && a.needsSegment() && a.replay.state != contradicted {
		reached := max(a.verified.tip().last.Position, a.replay.head.Position)
		if signed := a.inbox.last().Position; signed > reached {
			span = frame.Span{From: min(span.From, reached+1), Through: signed}
		}
	}
	return span
}

// gaps returns the span from the first position of a stream that is to be backfilled to the last. It may be empty.
func (a *audit) gaps(stream chain.Stream) frame.Span {
	span := frame.Span{From: chain.MaxPosition}
	for i, r := range a.verified.runs {
		if a.backfillable(i) && r.last.stream == stream {
			span = frame.Span{From: min(span.From, a.verified.runs[i-1].last.Position+1), Through: r.first - 1}
		}
	}
	return span
}

// backfills are those of a whole server.
type backfills struct {
	open    []*backfill
	current *backfill // whose job ran last
	working bool
	paidAt  time.Duration // when the rests will have made up for the jobs so far
}

// A backfill is the replay of one shard's gaps.
type backfill struct {
	audits  [2]*audit
	replays [2]*pastReplay // either may be nil
	bytes   int
	// arrived holds answers while a worker has the replays.
	arrived [2]*frame.Backfill
}

func (b *backfill) has(state pastState) bool {
	return slices.ContainsFunc(b.replays[:], func(p *pastReplay) bool { return p != nil && p.state == state })
}

// backfill starts the next job, if it is time to.
func (w *Witness) backfill(now time.Duration) {
	all := &w.backfills
	if all.working {
		return
	}
	for _, b := range all.open {
		b.review(now)
	}
	all.open = slices.DeleteFunc(all.open, func(b *backfill) bool { return !b.replays[0].active() && !b.replays[1].active() })
	if !slices.Contains(all.open, all.current) {
		all.current = nil
	}
	w.askForBackfill(now)
	if b := all.next(); b != nil && now >= all.paidAt {
		w.startJob(b, now)
	}
}

// next returns a backfill that can be stepped, or nil.
func (all *backfills) next() *backfill {
	if all.current != nil && all.current.has(hasFeed) { // it has the records at hand
		return all.current
	}
	if i := slices.IndexFunc(all.open, func(b *backfill) bool { return b.has(hasFeed) }); i >= 0 {
		return all.open[i]
	}
	return nil
}

// askForBackfill asks for the feed of the shard that is next, so that it travels while another is replayed.
// The oldest history goes first, for as long as memory allows.
func (w *Witness) askForBackfill(now time.Duration) {
	all := &w.backfills
	bytes, asking := 0, 0
	var largest *backfill
	for _, b := range all.open {
		if bytes += b.bytes; largest == nil || b.bytes > largest.bytes {
			largest = b
		}
		if b.has(awaitsFeed) || b.has(hasFeed) {
			asking++
		}
	}
	candidates := all.open
	if bytes > maxBackfillBytes {
		candidates = []*backfill{largest}
	}
	if asking >= maxBackfillsAsking && bytes <= maxBackfillBytes {
		return
	}
	var oldest *audit
	since := now + 1
	for _, a := range w.audits {
		before, after := a.nextGap(0)
		if before == nil || after.priority(before.last.Position, now) >= since {
			continue
		}
		if all.awaitsEnoughOf(a) || all.awaitsEnoughOf(a.third()) {
			continue
		}
		b := all.of(a)
		mayBegin := b == nil && bytes <= maxBackfillBytes && a.mayBackfill(now, after)
		if mayBegin || slices.Contains(candidates, b) && b.mayAsk() {
			oldest, since = a, after.priority(before.last.Position, now)
		}
	}
	if oldest != nil {
		all.openFor(oldest).ask(now)
	}
}

// awaitsEnoughOf reports whether as many shards await a feed from an audited server's firm as may.
func (all *backfills) awaitsEnoughOf(a *audit) bool {
	awaited := 0
	for _, b := range all.open {
		for i, p := range b.replays {
			if p != nil && p.state == awaitsFeed && b.audits[i].quota == a.quota {
				awaited++
			}
		}
	}
	return awaited >= maxAskingOneFirm
}

// mayBackfill reports whether to begin with a gap. Catching up with the present goes first, and the other
// peer's gap is worth waiting for, unless a displaced stream of that peer's waits for this one (displaced.go).
func (a *audit) mayBackfill(now time.Duration, after *run) bool {
	theirs := a.third().verified.tip()
	thirdIsBack := theirs == nil || after.gap.ended-theirs.currentAt < awayAfter && !a.third().needsSegment()
	settled, wait := !a.w.turns.busy() && a.quota.segments == 0 && !a.needsSegment() && thirdIsBack, backfillAfter
	if len(a.w.turns.waiting) > 0 {
		wait = backfillAfterTurns
	}
	awaited := slices.ContainsFunc(a.third().verified.runs, func(r *run) bool { return r.rest.refusedAt != 0 && !r.rest.unshown })
	return !a.over() && a.w.Reachable(a.server) && (settled || awaited || now-after.gap.ended > wait)
}

func (all *backfills) of(a *audit) *backfill {
	if i := slices.IndexFunc(all.open, func(b *backfill) bool { return slices.Contains(b.audits[:], a) }); i >= 0 {
		return all.open[i]
	}
	return nil
}

func (all *backfills) openFor(a *audit) *backfill {
	b := all.of(a)
	if b == nil {
		b = &backfill{audits: [2]*audit{a, a.third()}}
		all.open = append(all.open, b)
	}
	for i, a := range b.audits {
		if b.replays[i] == nil {
			b.replays[i] = a.newPastReplay()
		}
	}
	return b
}

// newPastReplay returns a replay for the audit's first gap, or nil. It starts where this server's own
// replica had committed as much as that stream, and so has the records.
func (a *audit) newPastReplay() *pastReplay {
	before, after := a.nextGap(0)
	if before == nil || a.over() {
		return nil
	}
	if before.committed <= before.first {
		after.gap.challenged = true
		return nil
	}
	return &pastReplay{stream: before.last.stream, gate: a.gate, seat: a.seat, witness: a.shard.seat, from: min(before.committed, before.last.Position), gapEnd: after.first}
}

// mayAsk reports whether to ask for more. Not while either replay can be stepped, or the other would run too far ahead.
func (b *backfill) mayAsk() bool {
	if b.has(hasFeed) {
		return false
	}
	for i, p := range b.replays {
		if p != nil && p.state == needsFeed && b.audits[i].w.Reachable(p.stream.Server) {
			return true
		}
	}
	return false
}

func (b *backfill) ask(now time.Duration) {
	for i, p := range b.replays {
		if p == nil || p.state != needsFeed {
			continue
		}
		if p.replica != nil {
			p.from = p.head.Position + 1
		}
		p.state, p.askedAt, p.inline = awaitsFeed, now, p.inline || !b.replays[1-i].active()
		ask := &frame.BackfillAsk{FeedAsk: frame.FeedAsk{Stream: p.stream, From: p.from, Inline: p.inline}, Start: p.replica == nil}
		b.audits[i].w.send(p.stream.Server, ask)
	}
}

// Backfill takes in a server's answer to a request for a part of its feed that was skipped.
func (w *Witness) Backfill(from charter.ID, f *frame.Backfill) {
	a := w.find(from, f.End.Stream.Shard)
	if b := w.backfills.of(a); b != nil {
		b.arrived[slices.Index(b.audits[:], a)] = f
		w.backfill(w.World.Now())
	}
}

// review takes in what has happened to a backfill since it was last looked at.
func (b *backfill) review(now time.Duration) {
	b.bytes = 0
	for i, p := range b.replays {
		a, f := b.audits[i], b.arrived[i]
		if b.arrived[i] = nil; p == nil {
			continue
		}
		if p.verified != nil {
			a.fillGap(p)
		}
		if p.active() {
			b.follow(a, p, f, now)
		}
		if p.state == failed && p.gate.Checker != nil {
			a.giveUpBackfill(p, now)
		}
		b.bytes += p.bytes()
	}
	for i, p := range b.replays {
		// The third replica must not be able to hold this replay up, by its silence or by a feed that waits for this one.
		third := b.replays[1-i]
		thirdGoesOn := third.active() && third.state != awaitsThird && b.audits[i].w.Reachable(third.stream.Server)
		if p != nil && p.state == awaitsThird && !thirdGoesOn {
			p.state = p.wantInline()
		}
	}
}

// follow moves a replay to the state that the verified log, an answer or the time calls for.
func (b *backfill) follow(a *audit, p *pastReplay, answer *frame.Backfill, now time.Duration) {
	position := max(p.from, p.head.Position+1-uint64(len(p.links))) - 1
	before, _ := a.nextGap(position)
	switch {
	case before == nil || a.over() || before.last.stream != p.stream:
		p.finish(filled)
	// Skips that came soon after each other are filled in one go, as only the first has records to start from.
	case p.replica != nil && before.committed > position+frame.FarBehind:
		p.finish(filled)
	// Alone it would need the next gap inlined. It starts afresh once the other peer's is known.
	case position >= p.gapEnd && before.committed > before.first && !b.replays[1-slices.Index(b.audits[:], a)].active():
		p.finish(filled)
	case p.bytes() > maxPastBytes:
		p.state = failed
	case p.state != awaitsFeed:
	case answer != nil && p.askedFor(answer):
		p.state, p.answer, p.asks = hasFeed, answer, 0
	case !a.w.Reachable(a.server):
		p.state = needsFeed
	case now-p.askedAt > a.w.charter().Limits().Patience/2:
		if p.state, p.asks = needsFeed, p.asks+1; p.asks == maxBackfillAsks {
			p.state = failed
		}
	}
}

func (w *Witness) startJob(b *backfill, now time.Duration) {
	all := &w.backfills
	if last := all.current; last != nil && last != b {
		for _, p := range last.replays {
			if p != nil {
				p.records.Shrink()
			}
		}
	}
	all.current, all.working = b, true
	replays, shard := b.replays, b.audits[0].shard.id
	w.inBackground(loop.Own, func(view storage.Reader) func() {
		began := w.World.Now()
		replayPast(replays, w.Checker, storage.Nodes(view, shard), jobInputs)
		took := w.World.Now() - began // without the handing over, which on a busy server takes several times as long
		return func() {
			all.working, all.paidAt = false, max(all.paidAt, now-backfillSaved)+w.backfillCycle(took)
			w.backfill(w.World.Now())
		}
	})
}

// backfillCycle returns the time from the start of a job to that of the next. A job on a full machine takes several
// times its processor time, and a rest in proportion to that would leave backfilling no faster than the log grew.
func (w *Witness) backfillCycle(took time.Duration) time.Duration {
	const roomyShare, fullShare = 1.5, 6
	cycle := time.Duration(float64(took) * roomyShare * math.Pow(fullShare/roomyShare, w.fullness()))
	return min(cycle, max(backfillEvery, 2*took))
}

// fillGap adds what a replay has verified to the verified log.
func (a *audit) fillGap(p *pastReplay) {
	s := p.verified
	if p.verified = nil; a.exposeFork([]stretch{*s}) {
		p.state = failed
		return
	}
	for i, after := range a.verified.runs {
		if !a.backfillable(i) {
			continue
		}
		switch before := a.verified.runs[i-1]; {
		case !s.covers(before.last.stream, before.last.Position) || s.end.Position == before.last.Position:
		case s.end.Position >= after.first:
			a.lengthen(after, s)
		default:
			a.forgetUnverified(before)
			a.verified.extendEnded(before, s.links[before.last.Position+1-s.first:], signatureOf(new(*s.end)))
		}
	}
	a.save()
}

// giveUpBackfill leaves a gap to challenges. The segment in which the replay failed comes first, as it may hold a lie.
func (a *audit) giveUpBackfill(p *pastReplay, now time.Duration) {
	if _, after := a.nextGap(0); after != nil {
		after.gap.challenged = true
	}
	if p.end != nil {
		a.offerStray(&pendingAuth{signature: signatureOf(new(*p.end)), at: now - strayWait})
	}
	p.finish(failed)
}
