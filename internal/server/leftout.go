package server

import (
	"time"

	"quayside.example/ledgerwatch/replica"
)

// A leader may be unable to reach one follower, or unwilling: that takes no deviation. The shard would go on with two copies,
// and no receipt could be confirmed. So the other follower takes over, and for a while neither of the two votes for the
// old leader. They hold no more than that against it, since a rogue follower can pretend to be left out.

// leftOut is a watch on a follower whose commit index is behind that of the other follower. It goes on
// from term to term, or a leader would only need to have itself elected anew.
type leftOut struct {
	commit, target      uint64        // what it has committed, and what the other had when it fell behind
	stuckFor, behindFor time.Duration // at that commit index, and short of that target
	// The time in which it has had a snapshot to fetch is counted apart, since a refill may well be long. But a leader can
	// offer what nobody will supply. So that is an excuse only for a while, and after each take-over for as long again.
	refillingFor, excusedFor time.Duration
}

func (l *leftOut) note(commit, others uint64, refilling bool, elapsed time.Duration) {
	if commit >= min(l.target, others) {
		*l = leftOut{commit: commit, target: others}
		return
	}
	if refilling {
		l.refillingFor += elapsed
		return
	}
	if commit != l.commit {
		l.commit, l.stuckFor = commit, 0
	}
	l.stuckFor, l.behindFor = l.stuckFor+elapsed, l.behindFor+elapsed
}

// lasted reports whether the follower has got nowhere for so long, or has had only a trickle for three times as long, or offers for six times.
func (l *leftOut) lasted(d time.Duration) bool {
	return l.stuckFor >= d || l.behindFor >= 3*d || l.refillingFor >= max(6*d, l.excusedFor)
}

// actedOn gives the next leader its own time.
func (l *leftOut) actedOn() { l.stuckFor, l.behindFor, l.excusedFor = 0, 0, 2*l.refillingFor }

// watchThird deposes a leader that leaves the third replica out, and reports whether it did.
func (s *shard) watchThird(v *replica.View, third *peerReplica, now time.Duration) bool {
	if !s.isLeftOut() {
		s.third(third).leftOneOutAt = 0 // it leads again. Or a rogue that pretends could have each of the other two pass over the other
	}
	l, theirs := &third.leftOut, s.n.witness.Replica(third.server.id, s.id)
	if theirs == nil || third.server.returning(now) {
		*l = leftOut{}
		return false
	}
	// One that has stood in vain has left itself out, and an honest leader may ignore it until it is readmitted: see letsFollow.
	if theirs.Term() > max(v.Term, third.stoodIn) {
		third.stoodIn, third.stoodAt = theirs.Term(), now
	}
	if theirs.Term() > v.Term && now-third.stoodAt < readmitEvery {
		*l = leftOut{}
	}
	l.note(theirs.Committed().Index, v.Commit, theirs.Offered() != nil, s.n.ranSinceLastTick(now))
	if !l.lasted(leftOutAfter) || now < s.takeOverAt || s.n.witness.Behind(third.server.id, s.id) {
		return false
	}
	if l.actedOn(); theirs.View().Waiting { // which another leader would not mend
		return false
	}
	s.takeOverAt, s.transferAt, s.passLeadAt = now+takeOverEvery, now+takeOverEvery, now+deposeAfter
	s.third(third).leftOneOutAt = now
	s.logEvent(replica.Depose, 0)
	return true
}

// watchSelf notes a peer that leads the other one, and leaves this replica out. It is the
// sooner of the two watches, so that the peer does not get this replica's vote after the take-over.
func (s *shard) watchSelf(v *replica.View, now time.Duration) {
	leader, follower := s.leaderOfThird()
	if v.Waiting || v.Commit >= s.leftOut.target {
		s.leftOut = leftOut{}
	}
	if leader == nil {
		return
	}
	if s.leftOut.note(v.Commit, follower.Committed().Index, v.Offer != nil, s.n.ranSinceLastTick(now)); s.isLeftOut() {
		leader.leftOneOutAt = now
	}
}

func (s *shard) isLeftOut() bool { return s.leftOut.lasted(leftOutAfter / 2) }

// leaderOfThird returns the peer that the replays of both show leading, and the other one's replay; or nils.
func (s *shard) leaderOfThird() (leader *peerReplica, follower *replica.Replica) {
	first, second := s.n.witness.Replica(s.peers[0].server.id, s.id), s.n.witness.Replica(s.peers[1].server.id, s.id)
	switch {
	case first == nil || second == nil || first.Leader() != second.Leader():
	case first.Leader() == s.peers[0].seat:
		return &s.peers[0], second
	case first.Leader() == s.peers[1].seat:
		return &s.peers[1], first
	}
	return nil, nil
}

// passesOver reports whether a candidate for a term has lately left a follower out, and the shard can do without it.
func (s *shard) passesOver(peer *peerReplica, term uint64, now time.Duration) bool {
	if peer.leftOneOutAt == 0 || now-peer.leftOneOutAt > passedOverFor || !s.third(peer).server.dependable() {
		return false
	}
	theirs := s.n.witness.Replica(peer.server.id, s.id)
	handedTheLead := theirs != nil && theirs.HandedOver() == term
	return !handedTheLead && min(s.stalledFor(now), now-peer.leftOneOutAt) <= desperate
}
