// Package pacing holds a firm's flood back while it starves other firms' transactions. It does no I/O and is given its time.
//
// Equal turns give each firm its calls, but a flood still makes every round long. A plain call only takes longer then.
// A lock passes on once in a few rounds, so its key serves a tenth of what it did, and those who need it run out of time.
//
// So a server limits the rate of each firm's new calls while two things hold: a firm that makes few calls has transactions that wait
// for locks, and most of the server's entries are late. The limit falls until they are not. If those transactions starve all the same,
// it falls until entries are nearly as quick as can be. At any other time there is none, since long rounds serve the most calls (journal/doors-and-shares.md).
//
// No limit speeds up a slow disk, so the time that an entry waits for the server's slow syncs does not count.
// For any other cause, a limit that does not help is lifted.
//
// Attack: a firm feigns waits, and delays its vouches, to have another held back. Defence: the limit is never
// below an eighth of what the server has lately taken, which is about an equal share.
//
// Attack: a flood poses as renewals of leases, which wait behind no other call. Defence: they have the same limit, and the firm's other calls pay for them.
package pacing

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/window"
	"quayside.example/ledgerwatch/reference"
)

const (
	// The limit is reviewed so often, and then falls or rises by a factor.
	reviewEvery, fall, rise = 100 * time.Millisecond, 0.7, 1.04
	// An entry is slow if it takes twice as long as its shard's quickest, and slowSlack more. With lateSlack more it is late, as under no healthy load.
	slowSlack, lateSlack = 8 * time.Millisecond, 32 * time.Millisecond
	// A firm counts as waiting for locks for so long after it was seen to.
	waitsFor = 3 * time.Second
	// It starves for starvesFor once three of its transactions have come with a seniority of longWait, within seniorsWithin.
	longWait, seniorsWithin, starvesFor = 500 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// No firm is held below lightPart times the rate of one that waits, or below one part in leastPart of the peak.
	lightPart, leastPart = 4, 8
	// Pacing begins only if one firm has so much weight under way, on average over about floodReviews. One slow sync must not begin it.
	floodWeight, floodReviews = 16 * orderedWeight, 4
	// Once entries have been late at floodReviews in a row, it is no slow sync, and this much is enough.
	lastingFloodWeight = floodWeight / 2
	// If the least limit has not helped at so many reviews in a row, the delay has another cause, and there is no limit for restsFor.
	// Each further rest is twice as long, up to longestRest, until entries are on time with no limit.
	mostInVain, restsFor, longestRest = 20, 10 * time.Second, 80 * time.Second
	// A sync of slowSync or more is remembered for syncsFor, and then until another ends. An entry may wait for two: the one under way, and its own.
	slowSync, syncsFor, syncsAwaited = 20 * time.Millisecond, 500 * time.Millisecond, 2
	// The peak takes about peakFor to be forgotten.
	peakFor = time.Minute
	// A firm may save up its rate for so long.
	burst = 40 * time.Millisecond
	// So many bytes of one firm's calls may be held, and as many of its renewals.
	mostBytes = 8 << 20
	// An ordered call counts for so many direct reads.
	orderedWeight = 4
)

// A Pacer is for one goroutine. The zero value is ready.
type Pacer struct {
	firms               []*firm
	limit               float64       // of each firm's weight in a second, or 0 for none
	peak                float64       // of all firms' together
	entries, slow, late int           // since the last review
	took                time.Duration // by those, in sum
	lateReviews         int           // in a row at which most entries were late. Those with no entry do not count
	inVain              int           // reviews in a row at which the least limit did not help. Those with no entry do not count
	rest, restsUntil    time.Duration // the last rest's length and end
	reviewedAt          time.Duration
	creditedAt          time.Duration
	slowestSync, syncAt time.Duration // of late, and when it ended
}

type firm struct {
	id                       charter.Firm
	taken                    float64 // since the last review
	rate, underWay           float64
	seniors                  [2]senior // the last two
	waitsUntil, starvesUntil time.Duration
	renewals, calls          lane
}

// A lane holds calls until its credit covers them.
type lane struct {
	credit float64
	// The steps of transactions go first, since those may hold locks on other shards. So do the reads by which their clients find out that the shard serves.
	steps, others []Held
	bytes         int
}

type senior struct {
	began reference.Time // the same for all its attempts
	at    time.Duration
}

// A Held call waits for its firm's rate to cover it.
type Held struct {
	From transport.Peer
	Call frame.Call
	at   time.Duration
}

// A Verdict says what is to become of a call.
type Verdict uint8

// A call is to be handled now, or is kept for [Pacer.Release], or is to be turned away.
const (
	Pass Verdict = iota
	Keep
	Shed
)

func weight(q *frame.Call) float64 {
	if q.Direct {
		return 1
	}
	return float64(orderedWeight * window.Weight(len(q.Value)))
}

func (p *Pacer) firm(id charter.Firm) *firm {
	i := slices.IndexFunc(p.firms, func(f *firm) bool { return f.id == id })
	if i < 0 {
		i, p.firms = len(p.firms), append(p.firms, &firm{id: id})
	}
	return p.firms[i]
}

// Take judges a call of some firm's client. A step passes if it ends a transaction, or if that has met locks, which hold it back already.
// Seniority earns no pass: a flood's transactions gain it by being held here.
func (p *Pacer) Take(id charter.Firm, from transport.Peer, q *frame.Call, now time.Duration) Verdict {
	if q.IsFinishing() {
		return Pass
	}
	f, step := p.firm(id), q.Request.Step
	if step != nil && step.Txn != nil {
		if f.noteWaits(step.Txn, now); hasMetLocks(step.Txn) {
			return Pass
		}
	}
	l := &f.calls
	if mayRenewALease(q) {
		l = &f.renewals
	}
	switch {
	case l.bytes == 0 && p.covers(l):
		f.charge(l, q)
		return Pass
	case l.bytes >= mostBytes:
		return Shed
	}
	kept := Held{from, *q, now}
	if l.bytes += q.Size(); step != nil || q.Request.Op == reference.GetClock {
		l.steps = append(l.steps, kept)
	} else {
		l.others = append(l.others, kept)
	}
	return Keep
}

// mayRenewALease reports whether a call has the form of a renewal, of the get before it, or of a notice that it is late.
func mayRenewALease(q *frame.Call) bool {
	r := &q.Request
	isGrant := r.If && r.Expect == 0
	return charter.IsLeaseKey(r.Key) && r.Step == nil && !q.Direct && !isGrant
}

func (p *Pacer) covers(l *lane) bool { return p.limit == 0 || l.credit > 0 }

// NoteFollowed learns who waits for locks from an entry that another server leads.
// A starved firm sends few steps, and this server may lead none of them. Yet the calls that it takes delay that entry too.
func (p *Pacer) NoteFollowed(union *charter.Charter, e *reference.Entry, now time.Duration) {
	for i := range e.Requests {
		if q := &e.Requests[i]; q.Step != nil && q.Step.Txn != nil && q.Step.Prepare && union.Is(q.Client, charter.Client) {
			p.firm(union.Member(q.Client).Firm).noteWaits(q.Step.Txn, now)
		}
	}
}

// hasMetLocks reports whether a transaction has an unusual decider. A client that has met a lock has that key's shard decide.
func hasMetLocks(t *reference.Txn) bool {
	return len(t.Consents) == 0 && t.HasDecider() && !bytes.Equal(t.DecidingKey, t.UsualDecidingKey())
}

// noteWaits takes any sign in a transaction that its firm waits for locks.
func (f *firm) noteWaits(t *reference.Txn, now time.Duration) {
	isSenior := t.Seniority >= longWait
	if isSenior {
		f.noteSenior(t, now)
	}
	if isSenior || hasMetLocks(t) {
		f.waitsUntil = now + waitsFor
	}
}

// noteSenior takes a step of a transaction that has long been trying. One or two may just be unlucky.
func (f *firm) noteSenior(t *reference.Txn, now time.Duration) {
	began := t.Birth - min(t.Birth, reference.Time(t.Seniority))
	if slices.ContainsFunc(f.seniors[:], func(s senior) bool { return s.began == began }) {
		return
	}
	if oldest := f.seniors[1]; oldest.began != 0 && now-oldest.at < seniorsWithin {
		f.starvesUntil = now + starvesFor
	}
	f.seniors = [...]senior{{began, now}, f.seniors[0]}
}

// charge counts a call against its lane. A renewal counts against both, so the firm's rate is no higher for it.
func (f *firm) charge(l *lane, q *frame.Call) {
	w := weight(q)
	f.taken, f.calls.credit = f.taken+w, f.calls.credit-w
	if l == &f.renewals {
		l.credit -= w
	}
}

// Quickest is about the least time that one shard's entries take. It creeps up, so that a slower disk or way is learned.
type Quickest struct{ took, at time.Duration }

// NoteSync learns how long the disk took over a sync that has just ended. That must leave out any wait for the server's goroutine, which a flood lengthens.
func (p *Pacer) NoteSync(took, now time.Duration) {
	if took >= p.slowestSync || now-p.syncAt >= syncsFor {
		p.slowestSync, p.syncAt = took, now
	}
}

// NoteEntry learns how long an entry took that the server has led.
func (p *Pacer) NoteEntry(q *Quickest, took, now time.Duration) {
	q.took += time.Duration(float64(q.took) * (now - q.at).Seconds() / peakFor.Seconds())
	q.took, q.at = min(cmp.Or(q.took, took), took), now
	if p.slowestSync >= slowSync {
		took = max(took-syncsAwaited*p.slowestSync, q.took)
	}
	p.took += took
	if p.entries++; took > 2*q.took+slowSlack {
		p.slow++
	}
	if took > 2*q.took+lateSlack {
		p.late++
	}
}

// Release lets time pass, and hands over the calls that may go. It drops those whose callers have given up.
func (p *Pacer) Release(now time.Duration, handle func(Held)) {
	if now-p.reviewedAt >= reviewEvery {
		p.review(now)
	}
	earned := p.limit * (now - p.creditedAt).Seconds()
	p.creditedAt = now
	for _, f := range p.firms {
		lanes := [...]*lane{&f.renewals, &f.calls}
		for _, l := range lanes {
			if l.credit = min(l.credit+earned, p.limit*burst.Seconds()); p.limit == 0 {
				l.credit = 0
			}
		}
		for _, l := range lanes {
			for l.bytes > 0 && p.covers(l) {
				if h := l.pop(); h.Call.Spend(now - h.at) {
					f.charge(l, &h.Call)
					handle(h)
				}
			}
		}
	}
}

func (l *lane) pop() (h Held) {
	queue := &l.steps
	if len(l.steps) == 0 {
		queue = &l.others
	}
	h, (*queue)[0], *queue = (*queue)[0], Held{}, (*queue)[1:]
	l.bytes -= h.Call.Size()
	return h
}

// measure updates the rates. It returns the highest, and the lowest of a firm that waits for locks, or -1.
func (p *Pacer) measure(now time.Duration) (heaviest, waiter float64) {
	elapsed, all := (now - p.reviewedAt).Seconds(), 0.0
	entryTime := p.took.Seconds() / float64(max(p.entries, 1))
	waiter = -1
	for _, f := range p.firms {
		f.underWay += (f.taken/elapsed*entryTime - f.underWay) / floodReviews
		f.rate, f.taken = (2*f.rate+f.taken/elapsed)/3, 0
		all, heaviest = all+f.rate, max(heaviest, f.rate)
		if now < f.waitsUntil && (waiter < 0 || f.rate < waiter) {
			waiter = f.rate
		}
	}
	if p.limit == 0 { // or else the least limit would follow the limit down
		p.peak *= 1 - elapsed/peakFor.Seconds()
	}
	p.peak = max(all, p.peak)
	if 2*p.late > p.entries {
		p.lateReviews++
	} else if p.entries > 0 {
		p.lateReviews = 0
	}
	return heaviest, waiter
}

// floods reports whether a firm has enough under way to be the cause of late entries.
func (p *Pacer) floods(f *firm) bool {
	return f.underWay >= floodWeight || p.lateReviews >= floodReviews && f.underWay >= lastingFloodWeight
}

func (p *Pacer) review(now time.Duration) {
	heaviest, waiter := p.measure(now)
	least := max(p.peak/leastPart, lightPart*waiter)
	isHolding := slices.ContainsFunc(p.firms, func(f *firm) bool { return f.calls.bytes+f.renewals.bytes > 0 })
	isStarving := slices.ContainsFunc(p.firms, func(f *firm) bool { return now < f.starvesUntil && lightPart*f.rate < heaviest })
	isHarmed := waiter >= 0 && (2*p.late > p.entries || isStarving && 2*p.slow > p.entries)
	isFlooded := heaviest > least && slices.ContainsFunc(p.firms, p.floods)
	hasBeenLeast := p.inVain > 0 || p.limit*fall <= least // the least moves with the waiting firm's rate
	if p.limit == 0 || p.lateReviews == 0 {
		p.inVain = 0
	} else if p.entries > 0 && hasBeenLeast {
		p.inVain++
	}
	if p.limit == 0 && p.lateReviews == 0 {
		p.rest = 0
	}
	switch {
	case p.inVain > mostInVain:
		p.rest = min(max(2*p.rest, restsFor), longestRest)
		p.limit, p.restsUntil = 0, now+p.rest
	case p.limit == 0:
		if isHarmed && isFlooded && now >= p.restsUntil {
			p.limit = max(heaviest*fall, least)
		}
	case isHarmed:
		p.limit = max(min(p.limit, heaviest)*fall, least)
	case !isHolding && p.limit > 2*heaviest && !isStarving:
		p.limit = 0
	case waiter < 0:
		p.limit /= fall
	case isHolding && (p.entries > 0 || p.lateReviews == 0):
		p.limit *= rise
	}
	p.entries, p.slow, p.late, p.took, p.reviewedAt = 0, 0, 0, 0, now
}
