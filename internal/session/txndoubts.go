package session

import (
	"slices"
	"time"
)

// A transaction that is sent into an outage stays in doubt, and keeps keys locked on its other shards. One that was never sent can be refused.
// So a first attempt waits until each of its shards that seems not to serve has answered a read. All that wait for one shard share
// that read: a shard is also quiet when it is slow, and a read for each would then crowd out the transactions themselves.

// soundDoubtful goes on with a first attempt once its shards seem to serve.
func (a *txnAttempt) soundDoubtful() {
	s, now := a.s, a.s.host.Now()
	var doubtful []*shard
	for i := range a.parts {
		if h := a.parts[i].shard; !s.seemsToServe(h, now) {
			doubtful = append(doubtful, h)
		}
	}
	if a.doubts = len(doubtful); a.doubts == 0 {
		a.enqueueOrHold()
	}
	for _, h := range doubtful {
		if h.doubters = append(h.doubters, a); !h.isSounded {
			s.sound(h)
		}
	}
}

// sound reads a shard's clock for as long as its newest doubter waits. A failure is that one's, and the others try again.
func (s *Session) sound(h *shard) {
	newest := h.doubters[len(h.doubters)-1]
	h.isSounded = true
	s.readClock(h.id, newest.deadline-s.host.Now(), func(_ *Result, err error) {
		h.isSounded = false
		if err == nil {
			h.endDoubts()
			return
		}
		if !newest.isOver {
			newest.fail(err)
		}
		if h.doubters = slices.DeleteFunc(h.doubters, func(a *txnAttempt) bool { return a.isOver }); len(h.doubters) > 0 && !h.isSounded {
			s.sound(h)
		}
	})
}

func (h *shard) endDoubts() {
	doubters := h.doubters
	h.doubters = nil // their callers may start others meanwhile
	for _, a := range doubters {
		if a.doubts--; a.doubts == 0 && !a.isOver {
			a.enqueueOrHold()
		}
	}
}

// expireDoubters refuses those that have waited for a shard until their time is over.
func (s *Session) expireDoubters(now time.Duration) {
	for _, h := range s.active {
		var late []*txnAttempt
		h.doubters = slices.DeleteFunc(h.doubters, func(a *txnAttempt) bool {
			if now >= a.deadline {
				late = append(late, a)
			}
			return now >= a.deadline || a.isOver
		})
		for _, a := range late {
			if !a.isOver {
				a.fail(failure(ErrRefused, h, s.whyUnanswered(&call{shard: h})))
			}
		}
	}
}
