package member

import (
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/pacing"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/window"
	"quayside.example/ledgerwatch/reference"
)

// A leader puts calls into entries, and turns three vouches for each into receipts. Its step, tick and end may be called on nil.
type leader struct {
	m         *Member
	loadValue func(*reference.Record) reference.Value // the copy's
	followers [2]*policy.Peer
	queue     fairQueue
	untimely  fairQueue     // the calls that wait for this server's latest
	timelyAt  time.Duration // when the first of those may go
	window    window.Window
	quickest  pacing.Quickest
	lobby     lobby
	aging     aging
	forwarded [2]queue   // by follower. These go first, since a follower complains if they are not answered
	pending   []*pending // the entries with no receipt yet, in order
	bytes     int        // of those
	hasServed bool       // the entry that opens the epoch has its receipt
	hasRoll   bool       // an entry has named the epoch's processes

	version     int            // of the charter, in the last entry with a time
	timedAt     reference.Time // when that was made, by this server's own clock
	latestThen  reference.Time // and by the union's
	lacksDate   bool           // this server had no latest then
	storedIn    uint64         // the batch of the last entry that needs a sync
	passed      *epoch.Vouches // the last receipt that the followers were given
	passedIn    int64          // the beat
	passedBytes int            // since then
	sentAt      time.Duration
	inUseUntil  time.Duration
	newest      epoch.Vouches // the last receipt that is synced
	newestClock uint64        // the shard's, there

	checkpointed []change // by the last checkpoint's own entry

	firstWanted, wanted uint64 // readers wait for revisions between these, or last did
}

type pending struct {
	entry   *reference.Entry
	outcome *reference.Outcome
	own     epoch.Vouch
	callers []transport.Peer // by request
	riders  []rider
	vouches epoch.Vouches // those that have come
	weight  int
	sent    window.Ticket
}

func (p *pending) has(seat int) bool { return p.vouches[seat].By.Seal != nil }

func newLeader(m *Member) *leader {
	l := &leader{m: m, loadValue: m.copy.Value, lobby: newLobby(m), window: window.New(leaderWindow)}
	l.aging.m = m
	for i := range l.followers {
		l.followers[i] = m.srv.Peers.Watch(m.epoch.Seats[1+i].Server, m.srv.Now())
	}
	return l
}

// step appends entries while there are calls and the window has room. The epoch opens with an empty entry, and nothing
// follows until that has its receipt. So epochs that never serve leave next to nothing for a stand-in to fetch.
func (l *leader) step() {
	if l == nil || !l.m.srv.HasLease() {
		return
	}
	l.releaseTimely()
	for l.m.copy.Ran() == l.m.copy.Head() && !l.m.standing.sawStop && reference.Knows(l.m.srv.Checker.Charter().Rules()) == nil {
		hasRoom := l.hasServed && len(l.pending) < windowEntries && l.bytes < windowBytes && l.room() > 0 && l.isInReach()
		switch {
		case l.m.copy.Head() == l.m.epoch.Base:
			l.append(&reference.Entry{}, nil, l.latest())
		case hasRoom && len(l.lobby.ready)+l.queue.count+len(l.forwarded[0].calls)+len(l.forwarded[1].calls) > 0:
			latest := l.latest()
			e, callers := l.gather(latest)
			l.append(e, callers, latest)
		case hasRoom && len(l.pending) == 0 && l.isTickDue():
			l.append(&reference.Entry{}, nil, l.latest())
		default:
			l.queue.noteWaits(l.m.srv)
			return
		}
	}
}

// isInReach is [follower.isInReach]. The followers are given a checkpoint's receipt before any entry that has waited for it.
func (l *leader) isInReach() bool {
	checkpoints := 0
	for _, p := range l.pending {
		if p.own.IsCheckpoint() {
			checkpoints++
		}
	}
	return checkpoints < evidence.Reach
}

// room returns the weight of the calls that may still be put in entries.
func (l *leader) room() int { return l.window.Room() + spareEach*l.queue.firmsWaiting() }

// isTickDue reports whether the ledger needs an entry though there is no call.
//
// At a beat it does if the shard is in use, the followers await a receipt or have cause for doubt, or a lock's deadline may have passed. Otherwise it does once in each pulse.
func (l *leader) isTickDue() bool {
	m := l.m
	if l.timedAt == 0 || m.srv.Checker.Charter().Version() != l.version || l.isClockAwaited() {
		return true
	}
	if records := m.copy.Records(); l.isInUse() || l.owesReceipt() || m.standing.wasTroubled && !m.srv.Peers.IsBehind() || records != nil && records.AwaitsEntries() {
		return l.isDateDue()
	}
	every, phase := reference.Time(m.srv.pulseEvery()), reference.Time(m.shard)*reference.Time(beatEvery)
	return (m.clock()+phase)/every != (l.timedAt+phase)/every && l.isDateDue()
}

// isInUse reports whether a client's call was ordered lately. Another is then likely, so the members go on testing each other.
func (l *leader) isInUse() bool { return l.m.srv.Now() < l.inUseUntil }

// wake counts as a call. However often it is called, the ledger gains one entry at each beat.
func (l *leader) wake() {
	l.m.noteRest()
	l.inUseUntil = max(l.inUseUntil, l.m.srv.Now()+2*beatEvery)
}

// owesReceipt reports whether the followers lack the receipt of the last entry, or have only one with no time.
func (l *leader) owesReceipt() bool {
	return l.passed == nil || l.passed[0].Point != l.m.copy.Head() || l.lacksDate && l.latest() != 0
}

// isDateDue reports whether the next entry must have a time, even if it only reads.
func (l *leader) isDateDue() bool {
	const every = reference.Time(beatEvery)
	now := l.m.clock()
	isNewBeat := now/every != l.timedAt/every && now.Sub(l.timedAt).Abs() >= tickGrace
	hasLeapt := l.m.srv.lastLatest.Sub(l.latestThen) > 2*beatEvery
	return l.timedAt == 0 || isNewBeat || hasLeapt || l.m.srv.Checker.Charter().Version() != l.version || l.isClockAwaited()
}

// take queues a call from a client, or one that a follower has forwarded.
func (l *leader) take(c call) {
	l.m.noteRest()
	switch srv := l.m.srv; {
	case (!c.Request.IsRead() || c.Floor != 0) && l.holdBack(c, l.latest()):
	case c.from.Member != c.Request.Client:
		l.takeForwarded(c)
	default:
		l.queue.add(srv, c)
	}
}

func (l *leader) takeForwarded(c call) {
	if seat := l.m.epoch.Seats.Of(c.from.Member); seat > 0 && l.forwarded[seat-1].bytes < 2*forwardedBytes {
		l.forwarded[seat-1].push(l.m.srv, c)
	}
}

// gather takes as many calls as fit in an entry. Each follower's may take a quarter of it, so that they cannot shut the clients' own out.
func (l *leader) gather(latest reference.Time) (*reference.Entry, []transport.Peer) {
	n := min(l.queue.count+len(l.forwarded[0].calls)+len(l.forwarded[1].calls), reference.MaxRequests)
	e := &reference.Entry{Requests: make([]reference.Request, 0, n), Values: make([]reference.Value, 0, n)}
	callers, bytes, weight := make([]transport.Peer, 0, n), 0, 0
	var copies []call // of writes in this entry, which they can join once it has run
	take := func(pop func(*Server, int) (call, bool), quarters, mostWeight int) {
		for len(callers) < quarters*reference.MaxRequests/4 && bytes < quarters*reference.MaxValues/4 && weight < mostWeight && !l.lobby.isFull() {
			c, ok := pop(l.m.srv, reference.MaxValues-bytes)
			if !ok {
				return
			}
			if !l.m.mayOrder(&c.Request, e.Requests) || l.join(c) || l.holdBack(c, latest) {
				continue
			}
			if copyIn(e, &c) >= 0 {
				copies, weight = append(copies, c), weight+c.weight()
				continue
			}
			q, goes := l.lobby.admit(c)
			if !goes {
				continue
			}
			if c.Floor != 0 {
				e.Time = latest
			}
			e.Requests, e.Values = append(e.Requests, q), append(e.Values, c.Value)
			callers, bytes, weight = append(callers, c.from), bytes+len(c.Value), weight+c.weight()
		}
	}
	take(l.lobby.pop, 4, math.MaxInt)
	take(l.forwarded[0].pop, 1, math.MaxInt)
	take(l.forwarded[1].pop, 2, math.MaxInt)
	take(l.queue.pop, 4, max(l.room(), 2*weight, turnWeight))
	l.lobby.ready = append(l.lobby.ready, copies...)
	return e, callers
}

// append completes an entry's head, stores and runs it, and sends it with this server's vouch.
func (l *leader) append(e *reference.Entry, callers []transport.Peer, latest reference.Time) {
	m, head := l.m, l.m.copy.Head()
	m.noteRest()
	if len(e.Requests) > 1 || len(e.Requests) == 1 && !m.srv.isErrand(&e.Requests[0]) {
		l.inUseUntil = m.srv.Now() + inUseFor
	}
	e.Shard, e.Index, e.Prev = m.shard, head.Index+1, head.Hash
	if e.NeedsSync() || l.isDateDue() {
		union := m.srv.Checker.Charter()
		e.Time, e.Charter, e.CharterHash, e.Era = max(timeless, latest), union.Version(), union.Hash(), m.epoch.Era
		l.version, l.timedAt, l.latestThen, l.storedIn = e.Charter, m.clock(), m.srv.lastLatest, m.srv.Batch()
		if !l.hasRoll && reference.HasRolls(union) {
			e.Roll, l.hasRoll = m.epoch.Roll(), true
		}
	}
	m.copy.Append(e, store.Note{Said: m.srv.Batch()})
	m.noteVouched(e)
	o := m.nextOutcome()
	if o == nil { // the disk has failed, and the server is about to stop
		return
	}
	p := &pending{entry: e, outcome: o, callers: callers, own: epoch.Vouch{
		Shard: m.shard, Epoch: m.epoch.Number, Point: e.Point(), Results: o.Root, Checkpoint: o.Checkpoint, NeedsNonce: l.storedIn > m.srv.Synced(),
	}}
	for _, value := range e.Values {
		p.weight += window.Weight(len(value))
	}
	p.sent = l.window.Take(p.weight, m.srv.Now())
	l.pending, l.bytes, m.srv.backlog = append(l.pending, p), l.bytes+e.Size(), m.srv.backlog+e.Size()
	l.lobby.ran(p)
	l.noteChanges(o)
	l.send(p)
}

func (l *leader) send(p *pending) {
	l.m.must(l.m.state == Open, "only an open member vouches")
	l.m.srv.Out.Lead([2]charter.ID{l.followers[0].ID, l.followers[1].ID}, p.entry, p.own)
}

// hear takes a member's vouch, this server's own included. A leader that has stopped still completes the receipts of what it had vouched for.
func (l *leader) hear(seat int, v *epoch.SignedVouch) {
	if isRepeated := seat > 0 && len(l.pending) == 0 && l.passed != nil && l.passed[0].Point == v.Point; isRepeated {
		l.m.srv.Out.Pass(l.followers[seat-1].ID, l.passed)
	}
	if len(l.pending) == 0 || v.Point.Index-l.pending[0].entry.Index >= uint64(len(l.pending)) {
		return
	}
	p, now := l.pending[v.Point.Index-l.pending[0].entry.Index], l.m.srv.Now()
	if seat > 0 && v.Contradicts(&p.own) {
		l.m.srv.Contradicted(l.m.epoch, new(*v))
		return
	}
	if !v.Counts() || !v.NeedsNonce && p.entry.NeedsSync() || p.vouches[seat].HasResults() {
		return
	}
	if seat > 0 && !p.has(seat) && l.hasServed {
		l.followers[seat-1].Vouched(now, l.m.srv.Peers.Waited(p.sent.At, now))
	}
	p.vouches[seat] = *v
	l.complete()
}

// holdsReceipt reports whether the oldest entry has all its vouches.
func (l *leader) holdsReceipt() bool {
	if len(l.pending) == 0 {
		return false
	}
	first := l.pending[0]
	return first.has(0) && first.has(1) && first.has(2) && first.vouches.Agree() == nil
}

// complete gives out the receipts that are due.
func (l *leader) complete() {
	for l.holdsReceipt() {
		first, now := l.pending[0], l.m.srv.Now()
		l.pending[0] = nil
		l.pending, l.bytes, l.m.srv.backlog = l.pending[1:], l.bytes-first.entry.Size(), l.m.srv.backlog-first.entry.Size()
		if l.window.Give(first.weight); first.weight > 0 {
			l.window.Answered(first.sent, first.weight, now)
		}
		l.lobby.holders.measure(now - first.sent.At)
		if slices.ContainsFunc(first.entry.Requests, func(q reference.Request) bool { return !q.IsRead() }) { // others wait for no disk
			l.m.srv.Pacer.NoteEntry(&l.quickest, now-first.sent.At, now)
		}
		l.answer(first)
		l.pass(first)
		l.m.srv.outcomes.give(first.outcome)
		first.outcome = nil
		if l.hasServed, l.m.servedAt = true, now; first.entry.Time != 0 {
			l.lacksDate = first.entry.Time == timeless
		}
	}
}

func (l *leader) answer(p *pending) {
	for i, caller := range p.everyCaller {
		a := frame.Answer{Encoded: slices.Clone(p.outcome.Encoded(i)), Path: p.outcome.Path(i), Result: p.outcome.Results[i]}
		var load func(*reference.Record) reference.Value
		if a.Result.ShowsValue() {
			load = l.loadValue
			l.m.copy.PrefetchValue(&a.Result.Record)
		}
		l.m.answer(caller, &p.entry.Requests[i], &p.vouches, a, load)
	}
}

// pass gives the followers the first receipt of each beat, by which they know how much of the ledger is final.
func (l *leader) pass(p *pending) {
	l.passedBytes += p.entry.Size()
	isDue := l.passed == nil || Beat(l.m.srv.Wall()) != l.passedIn || l.passedBytes >= passBytes || p.entry.Index-l.passed[0].Point.Index >= passEntries
	if !p.vouches.Synced() {
		return
	}
	l.newest, l.newestClock = p.vouches, uint64(p.outcome.Clock)
	if isDue || p.outcome.IsCheckpoint() || l.isReceiptAwaited() { // a checkpoint is stored then, and not with all the others at the next beat
		l.passOn()
	}
}

func (l *leader) passOn() {
	vouches := l.newest
	l.passed, l.passedIn, l.passedBytes = &vouches, Beat(l.m.srv.Wall()), 0
	l.m.settle(&epoch.Final{Epoch: l.m.epoch, Vouches: vouches})
	l.sendPassed()
}

// passNewest passes the newest receipt on, unless it has. It may be called on nil.
func (l *leader) passNewest() {
	if l != nil && l.passed != nil && l.passed[0].Point != l.newest[0].Point {
		l.passOn()
	}
}

func (l *leader) sendPassed() {
	for _, f := range l.followers {
		if l.passed != nil {
			l.m.srv.Out.Pass(f.ID, l.passed)
		}
	}
}

// tick sends again what a broken connection may have lost.
func (l *leader) tick() {
	if l == nil {
		return
	}
	l.queue.expire(l.m.srv)
	l.untimely.expire(l.m.srv)
	l.lobby.tick()
	l.aging.tick()
	now := l.m.srv.Now()
	if len(l.pending) == 0 || l.followers[0].IsSilent(now) && l.followers[1].IsSilent(now) {
		return
	}
	stuckSince := max(l.pending[0].sent.At, l.m.servedAt)
	if now-max(stuckSince, l.sentAt) > max(l.m.srv.Peers.Timeout()/2, min(l.sentAt-stuckSince, repeatLast)) {
		l.sentAt = now
		l.sendPassed()
		for _, p := range l.pending {
			l.send(p)
		}
	}
}

// waitsFor returns since when the leader has been held up by the member in a seat, if it is. One that says that it is full owes results too.
func (l *leader) waitsFor(seat int, owesResults bool) (since time.Duration, waits bool) {
	if len(l.pending) == 0 {
		return 0, false
	}
	p := l.pending[0]
	return max(p.sent.At, l.m.servedAt), !p.has(seat) || owesResults && !p.vouches[seat].HasResults() && p.has(3-seat)
}

// end has every caller that still waits told of the next epoch.
func (l *leader) end() {
	if l == nil {
		return
	}
	l.lobby.end()
	l.forwarded[0].takeAll(l.m.srv)
	l.forwarded[1].takeAll(l.m.srv)
	for _, c := range append(l.queue.takeAll(l.m.srv), l.untimely.takeAll(l.m.srv)...) {
		l.m.notify(c.from)
	}
	for _, p := range l.pending {
		for _, caller := range p.everyCaller {
			l.m.notify(caller)
		}
	}
	l.m.srv.backlog -= l.bytes
}
