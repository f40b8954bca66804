package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// A txnGate lets no more transactions across shards be under way than have ended lately, so that each takes about that long at most.
//
// Among many accounts no one shard has much to do, however great the overload, and so the waits of txnqueue.go hold nothing back.
// Votes would then come after their deadlines, and all work would be in vain. Only first attempts count, which never wait for a lock.
type txnGate struct {
	waiting  []gated
	passed   []gated // until the tick after they end, or seem to have stalled
	ended    float64 // about so many have, lately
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

// hasRoom always has some. It has less while one step takes longer than a whole transaction has: the first few of all clients can then be too many.
func (g *txnGate) hasRoom(latency time.Duration) bool {
	least := fewCalls
	if latency > max(clientWindow.Target, g.quickest) {
		least /= 4
	}
	return len(g.passed) < max(int(g.ended), least)
}

// admit decides whether a new transaction across shards may come to the gate. It is asked before any shard is: in an overload
// many seem quiet, and reading their clocks for transactions that are then refused would crowd out the others.
func (g *txnGate) admit(timeout, now time.Duration) error {
	// While all that are under way are young, the gate is still opening, and its rate says nothing of the union's.
	if len(g.waiting) == 0 || len(g.passed) > 0 && now-g.passed[0].since < lately(g.quickest)/2 {
		g.backlog.Emptied(now)
	}
	if len(g.waiting) > 0 && g.flow.isAtWork(now) && !g.backlog.Admits(len(g.waiting), g.flow.last-g.waiting[0].since, timeout, false, now) {
		g.backlog.Refused(timeout, now)
		return errGated
	}
	return nil
}

func (g *txnGate) enter(a *txnAttempt) {
	if len(a.parts) == 1 || a.aborts > 0 {
		a.begin()
		return
	}
	now := a.s.host.Now()
	g.waiting = append(g.waiting, gated{a, now})
	g.release(now)
}

func (g *txnGate) release(now time.Duration) {
	for len(g.waiting) > 0 && g.hasRoom(g.waiting[0].s.latency) {
		a := g.waiting[0].txnAttempt
		g.waiting[0], g.waiting, g.passed = gated{}, g.waiting[1:], append(g.passed, gated{a, now})
		a.begin()
	}
}

func (g *txnGate) tick(now time.Duration) {
	g.ended *= 1 - float64(TickEvery)/float64(lately(g.quickest))
	g.passed = slices.DeleteFunc(g.passed, func(a gated) bool {
		if a.isOver && a.tally.IsDecided() {
			g.ended, g.quickest = g.ended+1, min(cmp.Or(g.quickest, MaxTimeout), now-a.since)
			g.backlog.Resumed(now-max(g.flow.last, a.since), len(g.waiting), now)
			g.backlog.Served(1, now)
			g.flow.goesOn(now)
		}
		return a.isOver || now-a.since > max(longestLife, 8*a.s.latency) || a.isInOutage(now)
	})
	g.refuse(errGated, func(a gated) bool {
		isShed := g.flow.hasOutlasted(a.since, a.deadline)
		if isShed {
			g.backlog.Refused(a.deadline-a.since, now)
		}
		return isShed || now >= a.deadline
	})
	g.release(now)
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
