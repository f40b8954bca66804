package session

import (
	"time"

	"quayside.example/ledgerwatch/internal/window"
	"quayside.example/ledgerwatch/wire"
)

// expiredCalls remembers calls that ran out of time in flight, so that the bound learns from their answers.
// Behind a queue that is longer than the time-outs there are no others, and it would see an outage.
type expiredCalls struct {
	newer, older map[wire.Hash]expiredCall
	turnAt       time.Duration // when the older are forgotten
}

type expiredCall struct {
	place    window.Ticket
	deadline time.Duration
}

// Of those that expire in each expiredKeptFor, so many are remembered.
const mostExpired = 1 << 14

func (e *expiredCalls) add(request wire.Hash, c expiredCall) {
	if e.newer == nil {
		e.newer = map[wire.Hash]expiredCall{}
	}
	if len(e.newer) < mostExpired {
		e.newer[request] = c
	}
}

func (e *expiredCalls) tick(now time.Duration) {
	if now >= e.turnAt {
		*e = expiredCalls{older: e.newer, turnAt: now + expiredKeptFor}
	}
}

// noteLateAnswer tells the bound of the first answer to a call that has expired.
func (s *Session) noteLateAnswer(request wire.Hash, now time.Duration) {
	for _, calls := range [...]map[wire.Hash]expiredCall{s.expired.newer, s.expired.older} {
		if c, ok := calls[request]; ok {
			delete(calls, request)
			s.bound.Answered(c.place, c.deadline, now)
		}
	}
}
