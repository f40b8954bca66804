package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/replica"
)

// An election takes several round trips, and a leader needs one to learn that it is still followed. Among slow replicas
// fixed waits would end each attempt just before its answer came. So those waits follow the time that answers really take.
//
// A rogue can answer as quickly or as late as it likes, and a replica cannot tell which of its peers is the rogue. So an election
// always waits for the quicker peer, and also for any peer whose answer could still decide it. A quick rogue cannot shorten that wait.
// A late one can lengthen it, but only within an allowance of its own, which takes nothing from the honest peer's.

// maxTimed is how many unanswered questions to one peer are remembered. It is enough for heartbeats throughout maxRoundTrip.
const maxTimed = 32

// A stopwatch times a peer's answers to requests for votes and to heartbeats, until they have been verified.
type stopwatch struct {
	asked []question    // oldest first
	last  time.Duration // or 0 if none has been timed
	at    time.Duration // when that was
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
		w.last, w.at, w.asked = min(max(1, now-w.asked[i].at), maxRoundTrip), now, w.asked[i+1:]
	}
}

// lately returns the last time that was taken, or 0 if that is old.
func (w *stopwatch) lately(now time.Duration) time.Duration {
	if now-w.at > timedFor {
		return 0
	}
	return w.last
}

// quicker returns how long the quicker of the peers that this replica heeds last took to answer, or 0.
// One that has not been timed lately counts as quick. A replica that waits asks nothing, so a rogue could keep it waiting on an old measure.
func (s *shard) quicker(now time.Duration) time.Duration {
	var took []time.Duration
	for i := range s.peers {
		if peer := &s.peers[i]; peer.server.usable() && !s.ignores(peer, now) {
			took = append(took, peer.stopwatch.lately(now))
		}
	}
	if len(took) == 0 {
		return 0
	}
	return slices.Min(took)
}

// slower is the same for the slower peer. One that is ignored counts, since a slow one is soon blamed for the terms that fail.
func (s *shard) slower() (took time.Duration) {
	for i := range s.peers {
		if peer := &s.peers[i]; peer.server.usable() {
			took = max(took, peer.stopwatch.last)
		}
	}
	return took
}

// waitForOutcome puts off a campaign that is due, at a peer's expense, if it is too soon to give up this term's election. It reports whether it did.
func (s *shard) waitForOutcome(v *replica.View, ahead int, now time.Duration) bool {
	for i := range s.peers {
		peer := &s.peers[i]
		if now < s.termSince+s.waitFor(peer, v, ahead, now) && peer.allowance.spend(s.n.ranSinceLastTick(now), now) {
			return true
		}
	}
	return false
}

// waitFor returns how long this term's election may need on account of a peer. A candidate waits for its vote, and as long again for
// each seat that comes first, lest the votes split again. A voter waits to hear that its candidate has won. But any peer
// can win a vote and never lead, so a voter waits only once quick attempts have failed, or briefly after a hand-over.
func (s *shard) waitFor(peer *peerReplica, v *replica.View, ahead int, now time.Duration) time.Duration {
	step := peer.stopwatch.last * 3 / 2
	switch {
	case !peer.server.usable(), now < peer.nuisance.unpairedUntil:
		return 0
	case v.Vote == s.seat:
		return time.Duration(1+ahead) * step
	case v.Vote != peer.seat, s.ignores(peer, now):
		return 0
	case s.stalledFor(s.termSince) >= patientAfter:
		return step
	case s.wasHandedLead(peer, v):
		return min(step, maxWait)
	}
	return 0
}

// wasHandedLead reports whether a peer has begun this term because the last leader told it to.
func (s *shard) wasHandedLead(peer *peerReplica, v *replica.View) bool {
	theirs := s.n.witness.Replica(peer.server.id, s.id)
	return theirs != nil && theirs.HandedOver() == v.Term
}

// An allowance bounds the time for which elections wait for one peer.
type allowance struct {
	fullAt time.Duration
}

// spend takes some time from the allowance, and reports whether any was left.
func (a *allowance) spend(d, now time.Duration) bool {
	if a.fullAt > now+(allowanceShare-1)*allowanceBurst {
		return false
	}
	a.fullAt = max(a.fullAt, now) + allowanceShare*d
	return true
}

// tickGap returns the time between a leader's ticks. Ten with no answer end its term, so it waits for the slower peer.
// But ten also end a transfer, during which writes are refused.
func (s *shard) tickGap(v *replica.View, now time.Duration) time.Duration {
	if v.Transferring {
		return max(heartbeatGap, s.quicker(now)/4)
	}
	return max(heartbeatGap, s.slower()/4)
}
