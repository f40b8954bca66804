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

func (g *txnGate) hasRoom() bool { return len(g.passed) < max(int(g.ended), fewCalls) }

func (g *txnGate) enter(a *txnAttempt) {
	if len(a.parts) == 1 || a.aborts > 0 && !a.wasLate {
		a.begin()
		return
	}
	now := a.s.host.Now()
	if len(g.waiting) == 0 {
		g.backlog.Emptied(now)
	}
	if g.flow.isAtWork(now) && !g.backlog.Admits(len(g.waiting), a.deadline-now, false, now) {
		g.backlog.Refused(now)
		a.fail(errGated)
		return
	}
	g.waiting = append(g.waiting, gated{a, now})
	g.release(now)
}

func (g *txnGate) release(now time.Duration) {
	for len(g.waiting) > 0 && g.hasRoom() {
		a := g.waiting[0].txnAttempt
		g.waiting[0], g.waiting, g.passed = gated{}, g.waiting[1:], append(g.passed, gated{a, now})
		a.begin()
	}
}

// mostWorth bounds how fast a gate opens, since the first of a burst are quick however little room the union has.
const mostWorth = 4

// worth returns the room that an attempt earns by ending now. That is more than its own place while others wait and even the oldest
// under way is young: then it is the gate that holds them up, and not the union.
func (g *txnGate) worth(now time.Duration) float64 {
	if len(g.waiting) == 0 || len(g.passed) == 0 {
		return 1
	}
	oldest := max(now-g.passed[0].since, TickEvery)
	return min(max(float64(lately(g.quickest)-oldest)/float64(oldest), 1), mostWorth)
}

func (g *txnGate) tick(now time.Duration) {
	worth := g.worth(now)
	if worth > 1 { // the rate so far is the gate's own, and no ground for a refusal
		g.backlog.Emptied(now)
	}
	g.ended *= 1 - float64(TickEvery)/float64(lately(g.quickest))
	g.passed = slices.DeleteFunc(g.passed, func(a gated) bool {
		if a.isOver && a.tally.IsDecided() && a.tally.Cause != reference.CauseLate {
			g.ended, g.quickest = g.ended+worth, min(cmp.Or(g.quickest, MaxTimeout), now-a.since)
			g.backlog.Served(1, now-max(g.flow.last, a.since), now)
			g.flow.goesOn(now)
		}
		return a.isOver || now-a.since > longestLife || a.isInOutage(now)
	})
	g.refuse(errGated, func(a gated) bool {
		isShed := g.flow.hasOutlasted(a.since, a.deadline)
		if isShed {
			g.backlog.Refused(now)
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
