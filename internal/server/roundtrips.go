package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/replica"
)

// An election takes several round trips, and a leader needs one to learn that it is still followed. Among slow replicas
// fixed waits would end each attempt just before its answer came. So those waits follow the time that answers really take.
//
// They go by the quicker peer, as one answer makes a majority. A rogue that answers late can thus lengthen no wait while
// the honest peer is heard. Nor do they grow with failures, which a rogue could cause.

// maxTimed is how many unanswered questions to one peer are remembered. It is enough for heartbeats throughout maxRoundTrip.
const maxTimed = 32

// A stopwatch times a peer's answers to requests for votes and to heartbeats, until they have been verified.
type stopwatch struct {
	asked []question    // oldest first
	last  time.Duration // or 0 if none has been timed
}

type question struct {
	position uint64
	at       time.Duration
}

func (w *stopwatch) sent(m *replica.Message, position uint64, now time.Duration) {
	if m.Type == replica.PreVote || m.Type == replica.Vote || m.Type == replica.Round && m.Heartbeat {
		w.asked = append(w.asked[max(0, len(w.asked)+1-maxTimed):], question{position, now})
	}
}

func (w *stopwatch) heard(m *replica.Message, now time.Duration) {
	if i := slices.IndexFunc(w.asked, func(q question) bool { return q.position == m.Answers }); i >= 0 {
		w.last, w.asked = min(max(1, now-w.asked[i].at), maxRoundTrip), w.asked[i+1:]
	}
}

// roundTrip returns how long the quicker of the peers that this replica heeds last took to answer, or 0.
func (s *shard) roundTrip(now time.Duration) (quickest time.Duration) {
	for i := range s.peers {
		peer := &s.peers[i]
		counts := peer.stopwatch.last != 0 && peer.server.usable() && !s.ignores(peer, now)
		if counts && (quickest == 0 || peer.stopwatch.last < quickest) {
			quickest = peer.stopwatch.last
		}
	}
	return quickest
}
