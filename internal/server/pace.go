package server

import (
	"time"

	"quayside.example/ledgerwatch/charter"
)

// A Pace is how a Node wants to be driven. Nothing but speed depends on it.
type Pace struct {
	// TickIn is when the next Tick is needed, unless a frame other than a ping or a
	// question about status comes first. It is at least TickEvery.
	TickIn time.Duration
	// Strained says to take in fewer requests, because an audit is falling behind.
	Strained bool
	// Swamped says to take in next to none, until this server's own audit has caught up.
	Swamped bool
}

type pacing struct {
	tickIn     time.Duration
	activeAt   time.Duration // the last step, or the last return of a peer
	caughtUpAt time.Duration // when Audit last found nothing left
	// backlogAt is since when the streams of two firms or more have waited to be replayed, or 0. A backlog
	// of only one firm's must not slow the clients, or a rogue could do that with an endless correct run.
	backlogAt time.Duration
	unstuckAt time.Duration // when the witness last had nothing to catch up on, or had snapshots to wait for
}

// complaints is what a peer has said of its own backlog.
type complaints struct {
	behind bool
	heeded time.Duration // lately
}

// noteBacklog is told how many firms' streams wait to be replayed.
func (p *pacing) noteBacklog(firms int, now time.Duration) {
	if firms == 0 {
		p.caughtUpAt = now
	}
	if firms < 2 {
		p.backlogAt = 0
	} else if p.backlogAt == 0 {
		p.backlogAt = now
	}
}

func (p *pacing) backlogFor(d, now time.Duration) bool {
	return p.backlogAt != 0 && now-p.backlogAt > d
}

func (n *Node) behind(now time.Duration) bool {
	// Audit follows every Tick, so a quiet server was last caught up that long ago.
	return n.caughtUpAt != 0 && now-n.caughtUpAt > n.tickIn+behindAfter
}

func (n *Node) setPace(now time.Duration) {
	if n.Pace != nil {
		strained := n.heedWitnesses(now-n.lastTick) || n.backlogFor(behindAfter, now)
		n.tickIn = n.nextTick(now)
		n.Pace(Pace{TickIn: n.tickIn, Strained: strained, Swamped: n.backlogFor(4*auditFirst, now)})
	}
}

// heedWitnesses charges the peers that say they are behind for the time that has passed, and reports whether to slow down for them.
func (n *Node) heedWitnesses(elapsed time.Duration) (slow bool) {
	var last *charter.Member
	for _, p := range n.peers {
		p.heeded = max(0, p.heeded-elapsed/heedShare)
		if !p.behind || !p.usable() {
			continue
		}
		m := n.charter().Member(p.id)
		if p.heeded < heedFor {
			p.heeded, slow = p.heeded+elapsed, true
		}
		slow, last = slow || last != nil && last.Firm != m.Firm, m
	}
	return slow
}

// nextTick lets a quiet server sleep until it must ping, or a peer may be dead.
func (n *Node) nextTick(now time.Duration) time.Duration {
	if now-n.activeAt < quietAfter || n.leaving() || len(n.learning.queue) > 0 {
		return TickEvery
	}
	// The dispute tracker takes a fifth of its patience without a Tick for a pause.
	wait := min(quietPingEvery, n.charter().Limits().Patience/10)
	for _, p := range n.peers {
		if p.heard(now) {
			wait = min(wait, p.heardAt+deadAfter-now)
		}
	}
	return max(wait, TickEvery)
}
