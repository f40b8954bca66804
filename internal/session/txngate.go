package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/window"
	"quayside.example/ledgerwatch/reference"
)

// A txnGate lets no more transactions across shards be under way than have ended lately, so that each takes about that long at most.
//
// Among many accounts no one shard has much to do, however great the overload, and so the waits of txnqueue.go hold nothing back.
// Votes would then come after their deadlines, and all work would be in vain. An attempt that follows a conflict does not count, as it waits for locks.
type txnGate struct {
	waiting  []gated
	passed   []gated // until the tick after they end, or seem to have stalled
	ended    float64 // about so many have, lately
	late     int     // attempts, less those that were quick since
	quickest time.Duration
	flow     flow
	backlog  window.Backlog
}

// A gated attempt has been in its list since some time.
type gated struct {
	*txnAttempt
	since time.Duration
}

var errGated = fmt.Errorf("%w (the union is sent more transactions than it can make)", ErrOverloaded)

// leastGated may always be under way.
const leastGated = 8

// hasRoom has some for a few in any case, but for fewer while attempts are late: the first few of all clients can be too many.
func (g *txnGate) hasRoom() bool { return len(g.passed) < max(int(g.ended), fewCalls-g.late) }

// admit decides whether a new transaction across shards may come to the gate. It is asked before any shard is: in an overload
// many seem quiet, and reading their clocks for transactions that are then refused would crowd out the others.
func (g *txnGate) admit(timeout, now time.Duration) error {
	var waiting int
	var waited time.Duration
	// While all that are under way are young, the gate is still opening, and its rate says nothing of the union's.
	if isOpening := len(g.passed) > 0 && now-g.passed[0].since < lately(g.quickest)/2; len(g.waiting) > 0 && !isOpening {
		waiting, waited = len(g.waiting), g.flow.last-max(g.waiting[0].since, g.flow.since)
	}
	g.backlog.Came(1, waiting, waited, now)
	if waiting > 0 && g.flow.isAtWork(now) && !g.backlog.Admits(waiting, waited, window.MayWait(timeout, g.flow.took)) {
		return errGated
	}
	return nil
}

func (g *txnGate) enter(a *txnAttempt) {
	if len(a.parts) == 1 || a.aborts > 0 && !a.hasLapsed {
		a.begin()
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
		a.begin()
	}
}

func (g *txnGate) tick(now time.Duration) {
	g.ended *= 1 - float64(TickEvery)/float64(lately(g.quickest))
	g.passed = slices.DeleteFunc(g.passed, func(a gated) bool {
		took := now - a.since
		if a.hasWaited { // for a lock, which says nothing of the load
			return true
		}
		if !a.isOver && took <= max(longestLife, 8*a.s.latency) {
			return a.isInOutage(now)
		}
		g.learn(a.txnAttempt, took, now)
		return true
	})
	g.refuse(errGated, func(a gated) bool { return g.flow.hasOutlasted(a.since, a.deadline) || now >= a.deadline })
	g.release(now)
}

// learn takes note of an attempt that has ended or stalled. One that has missed its deadline earns no room.
func (g *txnGate) learn(a *txnAttempt, took, now time.Duration) {
	isDecided, hasLapsed := a.isOver && a.tally.IsDecided(), a.tally.Cause == reference.CauseLate
	switch {
	case hasLapsed || took > lately(g.quickest):
		g.late = min(g.late+1, fewCalls-leastGated)
	case took <= lately(g.quickest)/2:
		g.late = max(g.late-1, 0)
	}
	if isDecided {
		g.flow.goesOn(now)
		g.flow.took = took
	}
	if isDecided && !hasLapsed {
		g.ended, g.quickest = g.ended+1, min(cmp.Or(g.quickest, MaxTimeout), took)
		g.backlog.Served(1, took, now)
	}
}

// isInOutage reports whether an attempt waits for a shard that has many calls, and answers none. Such attempts would take
// all the room and cost the union nothing. In an overload a shard with so many calls answers some.
func (a *txnAttempt) isInOutage(now time.Duration) bool {
	for i := range a.parts {
		if p := &a.parts[i]; p.call != nil && p.shard.count > fewCalls/4 && !a.s.seemsToServe(p.shard, now) {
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
