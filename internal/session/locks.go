package session

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// eagerReads is how often a read that has met a transaction goes again at once. One that is not stalled ends in a few round trips.
const eagerReads = 8

// isClear reports whether, by a result, no transaction is in the call's way.
func (c *call) isClear(p *reference.Result) bool {
	return p.Status != reference.Locked && (p.Ahead == 0 || c.isFenced)
}

// await takes a call out of the window while a transaction is in its way. The leader answers a write again when the lock has ended.
// It is repeated now and then all the same, since the leader may have had no room for it, or may have been replaced.
//
// A read asks for a lock only once those that it first met have ended, and others have come. So it blocks nobody behind one that has stalled.
func (s *Session) await(c *call, p *reference.Result, now time.Duration) {
	c.firstAhead = cmp.Or(c.firstAhead, p.Ahead)
	switch {
	case p.Ahead != 0 && p.Clock >= c.firstAhead:
		s.readUnderLock(c)
	case c.state != flying:
	case c.request.IsRead() && c.tries < eagerReads:
		s.resend(c)
	default:
		c.shard.move(c, locked)
		c.lockedAt = now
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
