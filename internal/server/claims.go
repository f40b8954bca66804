package server

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// readers are the clients that wait for claims. The store belongs to the server's goroutine, so claims are made
// there, for a bounded time in each batch and a bounded share of all time. The firms take turns.
type readers struct {
	n        *Node
	firms    []*firmAsks // that have any, the next first
	share    loop.TimeShare
	isWaking bool
	walks    sharedWalks
	warmers  warmers
}

type firmAsks struct {
	firm    charter.Firm
	asks    []*claimsAsk // the next first
	bytes   int
	warming int // how many of its asks are
}

// A claimsAsk is one that has parts left to answer.
type claimsAsk struct {
	*frame.ClaimsAsk
	of           *firmAsks
	from         transport.Peer
	query        wire.Hash
	bytes        int
	at, lookedAt time.Duration
	lookedIn     uint64           // the first of the shards' steps that the last look has not seen
	hasCome      bool             // the revision had, by then
	allowedBy    *charter.Charter // the last version that was found to let the client read it all

	waiting, ready []frame.Part
	gathered       int // the last so many that wait do so only for the others

	warmth warmth
}

func (r *readers) take(from transport.Peer, f *frame.ClaimsAsk) {
	now, firm := r.n.setup.Now(), r.n.charter().Member(from.Member).Firm
	query := f.Query.Append(nil)
	a := &claimsAsk{ClaimsAsk: f, from: from, query: wire.Sum(query), at: now, lookedAt: now, waiting: slices.Clone(f.Parts), bytes: bytesOf(f, len(query))}
	if f.Detour.IsTaken() { // only a member that holds a shard itself is believed about who reads it
		a.waiting = slices.DeleteFunc(a.waiting, func(p frame.Part) bool { return !r.n.sharesShard(p.Shard, from.Member) })
	}
	i := slices.IndexFunc(r.firms, func(q *firmAsks) bool { return q.firm == firm })
	if i < 0 {
		i, r.firms = len(r.firms), append(r.firms, &firmAsks{firm: firm})
	}
	if q := r.firms[i]; q.bytes < mostAskBytes { // or else the client asks again
		if a.of = q; a.isPage() && (now < r.warmers.until || r.n.setup.Disk.ReadsWait()) {
			a.warmth = cold
		}
		q.dropRepeated(a)
		q.asks, q.bytes = append(q.asks, a), q.bytes+a.bytes
	}
}

// bytesOf returns what an ask counts for, given the length of its query.
func bytesOf(f *frame.ClaimsAsk, query int) int {
	bytes := askBytes + query
	for i := range f.Parts {
		bytes += partBytes + len(f.Parts[i].Start)
	}
	return bytes
}

// dropRepeated forgets the parts that an impatient client now asks for again. To answer both would make it wait longer still.
func (q *firmAsks) dropRepeated(a *claimsAsk) {
	var shards map[charter.Shard]bool
	for _, old := range q.asks {
		if old.from != a.from || old.ID != a.ID {
			continue
		}
		if shards == nil {
			shards = map[charter.Shard]bool{}
			for i := range a.Parts {
				shards[a.Parts[i].Shard] = true
			}
		}
		old.ready = slices.DeleteFunc(old.ready, func(p frame.Part) bool { return shards[p.Shard] })
	}
}

// step makes the claims that can be made, as far as the pace allows.
func (r *readers) step() {
	if len(r.firms) == 0 && r.walks.isEmpty() {
		return
	}
	began, clock := r.n.setup.Now(), r.n.shared.Latest()
	r.walks.expire(began)
	r.firms = slices.DeleteFunc(r.firms, func(q *firmAsks) bool {
		q.dropEnded(began)
		for _, a := range q.asks {
			r.look(a, began, clock)
		}
		return len(q.asks) == 0
	})
	if r.warm(); !r.share.Allows(began) {
		return
	}
	isLate := func() bool { return r.n.setup.Now()-began >= claimSlice }
	for a := r.next(); a != nil; a = r.next() {
		// A walk that began late would be cut short, and the other member's longer claim would be wasted.
		if r.n.store.WalkMany(func() { r.answer(a, clock, isLate) }); r.n.setup.Now()-began >= claimSlice/2 {
			r.wake()
			break
		}
	}
	r.share.Charge(began, r.n.setup.Now())
}

func (q *firmAsks) dropEnded(now time.Duration) {
	q.asks = slices.DeleteFunc(q.asks, func(a *claimsAsk) bool {
		hasEnded := len(a.waiting)+len(a.ready) == 0 || now-a.at > askFor
		if hasEnded {
			q.bytes -= a.bytes
		}
		return hasEnded
	})
}

// wake brings about another batch, even if nothing arrives.
func (r *readers) wake() {
	if !r.isWaking {
		r.isWaking = true
		r.n.setup.Go(loop.Own, func() func() { return func() { r.isWaking = false } })
	}
}

// look hurries the shards for which an ask waits. The others' parts become ready only with those, or after a while, so that they share a seal.
func (r *readers) look(a *claimsAsk, now time.Duration, clock reference.Time) {
	ahead := aheadOf(clock, a.Query.Through)
	if !a.Quiet && 0 < ahead && ahead <= farthestAhead {
		a.lookedAt = now
		r.n.time.flushAt(now + ahead)
	}
	isDue := now-a.lookedAt >= gatherFor
	if !isDue && ahead > 0 {
		return
	}
	// All are looked at first, once more when the revision has come, and from then on now and again. In between only those with news are.
	isFull := a.lookedIn == 0 || ahead <= 0 && (isDue || !a.hasCome)
	since, waits := a.lookedIn, 0
	a.lookedIn, a.hasCome = r.n.shards.steps+1, ahead <= 0
	for i := range len(a.waiting) - a.gathered {
		p := &a.waiting[i]
		sh := r.n.shards.byShard[p.Shard]
		isUnchanged := !isFull && sh != nil && !sh.isTouched && sh.steppedIn < since && (ahead > 0 || !sh.IsWatermarked(a.Query.Through))
		if isUnchanged || r.await(a, p, clock) && (!isDue || r.isWorthWaiting(a, p, clock)) {
			a.waiting[i], a.waiting[waits] = a.waiting[waits], *p
			waits++
		}
	}
	if a.gathered = len(a.waiting) - waits; isDue || waits == 0 {
		a.lookedAt, a.ready, a.waiting, a.gathered = now, append(a.ready, a.waiting[waits:]...), a.waiting[:waits], 0
		slices.SortFunc(a.ready, func(p, q frame.Part) int { return cmp.Compare(p.Shard, q.Shard) })
	}
}

// aheadOf returns how far a revision is ahead of the server's latest. With no latest it cannot tell, and claims whatever is settled.
func aheadOf(latest reference.Time, revision uint64) time.Duration {
	if latest == 0 {
		return 0
	}
	return reference.Time(revision).Sub(latest)
}

// await hurries a part's shard, and reports whether that has yet to be settled.
func (r *readers) await(a *claimsAsk, p *frame.Part, clock reference.Time) bool {
	m := r.n.shards.find(p.Shard)
	if m == nil {
		return false
	}
	if m.Hurry(a.Query.Through, clock, a.MayShare) {
		r.n.shards.touch(p.Shard)
	}
	receipt, settled := m.Settled(a.Query.Spans)
	return receipt == nil || settled < a.Query.Through || m.Epoch().Number < p.Epoch
}

// isWorthWaiting reports whether a part may yet get a claim.
func (r *readers) isWorthWaiting(a *claimsAsk, p *frame.Part, clock reference.Time) bool {
	return r.n.shards.find(p.Shard).Epoch().Number < p.Epoch || r.decline(a, p, clock).Why == 0
}

// decline returns why a part is to get no claim, if there is a reason other than that it must wait.
func (r *readers) decline(a *claimsAsk, p *frame.Part, clock reference.Time) frame.Decline {
	m, q, d := r.n.shards.find(p.Shard), &a.Query, frame.Decline{Shard: p.Shard}
	if m == nil || m.Epoch().Number != p.Epoch || !m.MayClaim() {
		return frame.Decline{Shard: p.Shard, Why: frame.Unable}
	}
	c := r.n.store.Copy(p.Shard)
	switch _, settled := m.Settled(a.Query.Spans); {
	case a.Fresh && q.Through < uint64(m.Inherited()):
		d.Why, d.Revision = frame.Stale, uint64(m.Inherited())
	case q.Oldest() < max(c.Compacted(), m.ReadableFrom()) || q.After != 0 && q.After < m.ReadableFrom():
		d.Why, d.Revision = frame.Compacted, max(c.Compacted(), m.ReadableFrom())
	case settled >= q.Through:
	case aheadOf(clock, q.Through) > farthestAhead:
		d.Why = frame.Future
	case a.Quiet:
		if d.Revision = m.FirstChange(q); d.Revision != 0 {
			d.Why = frame.Stirred
		}
	}
	return d
}

// next returns the ask whose turn it is, or nil if none is ready.
func (r *readers) next() *claimsAsk {
	for i, q := range r.firms {
		if j := slices.IndexFunc(q.asks, func(a *claimsAsk) bool { return len(a.ready) > 0 && r.isWarm(a) && !r.n.setup.Congested(a.from) }); j >= 0 {
			a := q.asks[j]
			q.asks, r.firms = append(slices.Delete(q.asks, j, j+1), a), append(slices.Delete(r.firms, i, i+1), q)
			return a
		}
	}
	return nil
}

// isAllowed reports whether the access rules let the client read all that it asks for.
func (r *readers) isAllowed(a *claimsAsk) bool {
	terms := r.n.charter()
	if a.allowedBy != terms && a.Query.Spans.AreReadable(terms, cmp.Or(a.Detour.Reader.Member, a.from.Member)) {
		a.allowedBy = terms
	}
	return a.allowedBy == terms
}

// answer makes one frame, of at least one part.
func (r *readers) answer(a *claimsAsk, clock reference.Time, isLate func() bool) {
	f := &frame.Claims{ID: a.ID, Query: &a.Query, Detour: a.Detour}
	isAllowed := r.isAllowed(a)
	for size, again := 0, true; again; again = len(a.ready) > 0 && size < frame.MaxPartBytes && !isLate() {
		p := &a.ready[0]
		a.ready = a.ready[1:]
		d := r.decline(a, p, clock)
		if !isAllowed {
			d = frame.Decline{Shard: p.Shard, Why: frame.Denied}
		}
		if d.Why == 0 {
			if claim, ok := r.claim(a, p, isLate); ok {
				f.Claims, size = append(f.Claims, claim), size+claim.Size()
				continue
			}
			d.Why = frame.Unable
		}
		if m := r.n.shards.find(p.Shard); m != nil && m.Epoch().Number > p.Epoch {
			r.n.shared.Out.Tell(a.from, m.Epoch())
		}
		f.Declines = append(f.Declines, d)
	}
	r.n.shared.Out.Claim(a.from, f)
}

func (r *readers) claim(a *claimsAsk, p *frame.Part, isLate func() bool) (frame.Claim, bool) {
	receipt, settled := r.n.shards.find(p.Shard).Settled(a.Query.Spans)
	if receipt == nil || settled < a.Query.Through {
		return frame.Claim{}, false
	}
	claim, ok := r.walks.find(a, p)
	if claim.Detail = p.Detail; !ok {
		began := r.n.setup.Now()
		claim.Extract, claim.Rows, ok = r.n.store.Copy(p.Shard).Walk(store.Walk{
			Query: &a.Query, Detail: p.Detail, Start: p.Start, Stop: a.Stop, Lines: p.Lines, Bytes: p.Bytes, Advances: p.Advances, IsLate: isLate,
		})
		now := r.n.setup.Now()
		if ok {
			r.walks.keep(a, p, claim, now)
		}
		if a.isPage() {
			r.warmers.noteWalk(len(claim.Lines), now-began, now)
		}
	}
	claim.Claim, claim.Settled = evidence.NewBackedClaim(receipt, &a.Query, claim.Extract), settled
	if !a.Receipts {
		claim.Receipt = nil
	}
	return claim, ok
}
