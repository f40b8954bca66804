package session

import (
	"time"

	"quayside.example/ledgerwatch/reference"
)

// eagerReads is how often a read that has met a transaction goes again at once. One that is not stalled ends in a few round trips.
const eagerReads = 8

// A freshness is what a read needs of a key that is never free of transactions. It takes no lock, so it holds up no payment.
//
// Each answer shows the key at the revision through which its versions are complete. That is a fresh snapshot once the revision
// has reached a latest from after the read began, since nothing that was answered earlier lies above that.
// The shard's own clock would not do: another shard may have decided a payment above it, and told its caller.
type freshness struct {
	revision  reference.Time // or 0 while it is not known
	isAwaited bool
}

// isClear reports whether, by a result, no transaction is in the call's way.
func (c *call) isClear(p *reference.Result) bool {
	isFresh := c.fresh.revision != 0 && p.Clock >= c.fresh.revision
	return p.Status != reference.Locked && (p.Ahead == 0 || isFresh)
}

// seekFreshness asks the councillors for the revision that a read must reach, unless it has. A shard that has inherited a clock
// which is ahead of the union's time may have answered up to that clock.
func (s *Session) seekFreshness(c *call, shardClock reference.Time) {
	if c.fresh != (freshness{}) {
		return
	}
	round := s.clock().Demand()
	c.fresh.isAwaited = true
	s.addWait(&s.time.forLatest, timeWait{uint64(round), c.deadline, nil, func(error) {
		c.fresh.isAwaited = false
		if latest, ok := s.clock().LatestFrom(s.host.Now(), round); ok {
			c.fresh.revision = max(latest, shardClock)
		}
	}})
}

// await takes a call out of the window while a transaction is in its way. The leader answers a write again when the lock has ended.
// It is repeated now and then all the same, since the leader may have had no room for it, or may have been replaced.
func (s *Session) await(c *call, p *reference.Result, now time.Duration) {
	if p.Ahead != 0 {
		s.seekFreshness(c, p.Ahead)
	}
	switch c.last.metLock = true; {
	case c.state != flying:
	case c.request.IsRead() && c.tries < eagerReads:
		s.resend(c)
	default:
		c.shard.move(c, locked)
		c.lockedAt = now
	}
	if c.step != nil {
		c.step.wait(now)
	}
}

func (s *Session) resendLocked(h *shard, now time.Duration) {
	for c := range h.calls[locked].all {
		wait := lockedFor + time.Duration(len(c.value))*time.Second>>20
		if c.request.IsRead() {
			wait = min(wait, (now-c.startedAt)/4)
		} else if c.step != nil { // so that it hears of the abort while its caller still waits
			wait = min(wait, c.step.lapsesAt-c.lockedAt)
		}
		if now-c.lockedAt >= wait {
			s.resend(c)
		}
	}
}
