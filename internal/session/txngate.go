package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/session/door"
	"quayside.example/ledgerwatch/reference"
)

// A txnGate lets no more transactions across shards be under way than have ended lately, so that each takes about that long at most.
//
// Otherwise votes would come after their deadlines, and all work would be in vain. An attempt has its place before it waits for room at
// any shard (txnqueue.go), so the excess waits only here, where the door sees it. An attempt that follows a conflict does not count, as it waits for locks.
type txnGate struct {
	waiting  []gated
	passed   []gated // until the tick after they end, or seem to have stalled
	weight   int     // of those
	ended    float64 // about so many have, lately
	late     int     // attempts, less those that were quick since
	quickest time.Duration
	flow     flow
	door     door.Door
}

// A gated attempt has been in its list since some time.
type gated struct {
	*txnAttempt
	since time.Duration
}

var errGated = fmt.Errorf("%w (the union is sent more transactions than it can make)", ErrOverloaded)

// weight returns for how many plain payments an attempt counts.
func (a *txnAttempt) weight() int { return max(len(a.parts)/plainActions, 1) }

// leastGated may be under way however slow they are, and leastInVain even if they miss their deadlines.
const leastGated, leastInVain = 8, 3

// hasRoom has some for a few in any case, but for fewer while attempts are late: the first few of all clients can be too many.
func (g *txnGate) hasRoom() bool { return g.weight < max(int(g.ended), fewCalls-g.late) }

// admit decides whether a new transaction across shards may wait at its busiest key, and at the gate. It is asked before any shard is: in an overload
// many seem quiet, and reading their clocks for transactions that are then refused would crowd out the others.
func (t *coordination) admit(q *keyQueue, timeout, now time.Duration) error {
	all := t.begun - t.ended
	if q != nil && !q.door.Admits(door.Load{Waiting: len(q.waiting), All: all}, timeout, now) {
		return errBusyKey
	}
	if !t.gate.door.Admits(door.Load{Waiting: len(t.gate.waiting), All: all}, timeout, now) {
		return errGated
	}
	return nil
}

func (g *txnGate) enter(a *txnAttempt) {
	if len(a.parts) == 1 || a.aborts > 0 && !a.hasLapsed {
		a.enqueue(0)
		return
	}
	now := a.s.host.Now()
	place := len(g.waiting)
	if a.hasLapsed { // it has waited its turn
		place = 0
	}
	g.waiting = slices.Insert(g.waiting, place, gated{a, now})
	g.release(now)
}

func (g *txnGate) release(now time.Duration) {
	for len(g.waiting) > 0 && g.hasRoom() {
		a := g.waiting[0].txnAttempt
		g.waiting[0], g.waiting, g.passed = gated{}, g.waiting[1:], append(g.passed, gated{a, now})
		g.weight += a.weight()
		a.enqueue(0)
	}
}

func (g *txnGate) tick(now time.Duration) {
	g.ended *= 1 - float64(TickEvery)/float64(lately(g.quickest))
	overdue := 0
	g.passed = slices.DeleteFunc(g.passed, func(a gated) bool {
		switch took := now - a.since; {
		case a.hasWaited: // for a lock, which says nothing of the load
		case a.isOver || took > max(longestLife, 8*a.s.latency):
			g.learn(a.txnAttempt, took, now)
		case !a.isInOutage(now):
			if took > lately(g.quickest) {
				overdue += a.weight()
			}
			return false
		}
		g.weight -= a.weight()
		return true
	})
	if float64(overdue) > max(g.ended, leastInVain) { // to wait until they have ended would let in seconds of work meanwhile
		g.late = max(g.late, fewCalls-leastGated)
	}
	g.refuse(errGated, func(a gated) bool { return g.flow.hasOutlasted(a.since, a.deadline) || now >= a.deadline })
	g.release(now)
}

// learn takes note of an attempt that has ended or stalled. One that has missed its deadline earns no room.
func (g *txnGate) learn(a *txnAttempt, took, now time.Duration) {
	isDecided, hasLapsed := a.isOver && a.tally.IsDecided(), a.tally.Cause == reference.CauseLate
	switch {
	case hasLapsed:
		g.late = min(g.late+a.weight(), fewCalls-leastInVain)
	case took > lately(g.quickest):
		g.late = min(g.late+a.weight(), max(g.late-1, fewCalls-leastGated))
	case took <= lately(g.quickest)/2:
		g.late = max(g.late-a.weight(), 0)
	}
	if isDecided {
		g.flow.goesOn(now)
		g.flow.took = took
	}
	if isDecided && !hasLapsed && len(g.waiting) > 0 { // and not when one passes, since none does while the gate narrows
		g.door.Served(now)
	}
	if isDecided && !hasLapsed {
		// A slow one earns less, or the gate would grow without end when all its attempts end together.
		part := min(float64(lately(g.quickest))/float64(took), 1)
		g.ended, g.quickest = g.ended+part*part*float64(a.weight()), min(cmp.Or(g.quickest, MaxTimeout), took)
	}
}

// isInOutage reports whether an attempt waits for a shard that has many calls, and answers none. Such attempts would take
// all the room and cost the union nothing. In an overload a shard with so many calls answers some.
func (a *txnAttempt) isInOutage(now time.Duration) bool {
	for i := range a.parts {
		if p := &a.parts[i]; (p.call != nil || a.decider == nil) && p.shard.count+len(p.shard.doubters) > fewCalls/4 && !a.s.seemsToServe(p.shard, now) {
			return true
		}
	}
	return false
}

// refuse fails some of those that wait. Their callers may start others meanwhile.
func (g *txnGate) refuse(err error, isRefused func(gated) bool) {
	var refused []gated
	g.waiting = slices.DeleteFunc(g.waiting, func(a gated) bool {
		if !isRefused(a) {
			return false
		}
		refused = append(refused, a)
		return true
	})
	for _, a := range refused {
		a.fail(err)
	}
}
