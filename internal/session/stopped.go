package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A replica logs every call that it refuses, and while its peers are away it can drop none of its log. So once a shard
// has long been waiting for a server or a waiver, a client keeps its calls back, and asks for statuses, which nobody logs.
//
// Attack: a rogue says that its shard has stopped, so that it is sent no calls and no challenges.
//
// Defence: every holder that the client hears must say so, and the client goes on asking those that it does not hear.

// stoppedAfter is how long a shard must have been without a leader.
const stoppedAfter = 30 * time.Second

const whyStopped = "it has no leader, and waits for a server or a waiver; see `ledgerwatch status`"

// longDown reports whether this client has itself found no leader for a shard, and has had no receipt from it lately.
func (s *Session) longDown(h *shard, now time.Duration) bool {
	return h.down && !s.Credulous && (h.servedAt == 0 || now-h.servedAt >= stoppedAfter)
}

// watchStopped keeps fresh what the holders of such a shard say of it.
func (s *Session) watchStopped(h *shard, now time.Duration) {
	if !s.longDown(h, now) {
		return
	}
	for _, id := range h.seats {
		if v := s.server(id); !s.shunned(id) && now-v.askedAt >= probeEvery {
			s.ask(v, now)
		}
	}
}

// stopped reports whether a shard has long been down, and all its holders that are heard say that no call can be served for now.
func (s *Session) stopped(h *shard, now time.Duration) bool {
	if !s.longDown(h, now) {
		return false
	}
	heard := 0
	for _, id := range h.seats {
		v := s.server(id)
		if v.silent || s.shunned(id) {
			continue
		}
		if heard++; !v.saysStopped(h.id, now) {
			return false
		}
	}
	return heard > 0
}

// saysStopped leaves out the causes that a call may help to end, as when followers depose a leader that answers none.
func (p *polled) saysStopped(id charter.Shard, now time.Duration) bool {
	return p.status != nil && now-p.statusAt < answerIn && slices.ContainsFunc(p.status.Stalls, func(stall frame.Stall) bool {
		return stall.Shard == id && stall.For >= stoppedAfter && (stall.Cause == frame.PeerUnreachable || stall.Cause == frame.EntriesLost)
	})
}
