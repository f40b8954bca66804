package session

import (
	"time"

	"quayside.example/ledgerwatch/reference"
)

// eagerReads is how often a read that has met a transaction goes again at once. One that is not stalled ends in a few round trips.
const eagerReads = 8

// mustWait takes a result, and reports whether a transaction is in the call's way.
func (c *call) mustWait(p *reference.Result) bool {
	return p.Status == reference.Locked || !c.freshness.Take(p)
}

// await takes a call out of the window while a transaction is in its way. The leader answers a write again when the lock has ended.
// It is repeated now and then all the same, since the leader may have had no room for it, or may have been replaced.
func (s *Session) await(c *call, now time.Duration) {
	switch {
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
