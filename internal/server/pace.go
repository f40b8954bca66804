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
	// Hurried says to keep the batch interval short however full the machine is, because some shard is
	// committing so many writes that they may run out of room. Each waits for the interval three times.
	Hurried bool
}

type pacing struct {
	tickIn     time.Duration
	activeAt   time.Duration // the last step, or the last return of a peer
	caughtUpAt time.Duration // when Audit last found nothing left
	// backlogAt is since when the streams of two firms or more have waited to be replayed, or 0. A backlog
	// of only one firm's must not slow the clients, or a rogue could do that with an endless correct run.
	backlogAt    time.Duration
	unstuckAt    time.Duration // when the witness last had nothing to catch up on, or had snapshots to wait for
	hurriedUntil time.Duration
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

// A commitRate is how many entries a shard has lately committed in a tick.
type commitRate struct{ index, perTick uint64 }

// hurriedFrom commits in a tick are a quarter of the writes that a shard may have uncommitted.
const hurriedFrom = 128

// note takes in the commit index at a Tick. One leap, as after a restart or a snapshot, counts for little.
func (r *commitRate) note(index uint64) {
	const mostCounted, ticks = 4 * hurriedFrom, 8
	r.index, r.perTick = index, ((ticks-1)*r.perTick+min(index-min(index, r.index), mostCounted))/ticks
}

func (s *shard) notePace(now time.Duration) {
	if s.commitRate.note(s.replica.Committed().Index); s.commitRate.perTick >= hurriedFrom {
		s.n.hurriedUntil = now + hurriedFor
	}
}

func (n *Node) setPace(now time.Duration) {
	if n.Pace != nil {
		strained := n.heedWitnesses(now-n.lastTick) || n.backlogFor(behindAfter, now)
		n.tickIn = n.nextTick(now)
		n.Pace(Pace{TickIn: n.tickIn, Strained: strained, Swamped: n.backlogFor(4*auditFirst, now), Hurried: now < n.hurriedUntil})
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
