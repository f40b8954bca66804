package server

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Whatever keeps a shard from having a leader, its replicas say so in their status, with the cause as far as each can see it.

// watchStall notes since when the replica has had no leader that commits.
func (s *shard) watchStall(now time.Duration) {
	if v := s.replica.View(); !s.seated || s.isLed(&v) {
		s.stalledSince = 0
	} else {
		s.stalledSince = cmp.Or(s.stalledSince, now)
	}
}

func (s *shard) stalledFor(now time.Duration) time.Duration { return now - cmp.Or(s.stalledSince, now) }

// isLed reports whether the replica has a leader that has committed an entry of its own term, and has a follower.
func (s *shard) isLed(v *replica.View) bool {
	switch v.Lead {
	case replica.NoSeat:
		return false
	case s.seat:
		return v.CaughtUp && (s.followed(v, 0) || s.followed(v, 1))
	}
	if v.CaughtUp {
		return true
	}
	theirs := s.n.witness.Replica(s.peerAt(v.Lead).server.id, s.id)
	return theirs != nil && theirs.Leader() == v.Lead && theirs.View().CaughtUp
}

func (s *shard) stallCause() frame.StallCause {
	switch v := s.replica.View(); {
	case s.peers[0].server.awaited() || s.peers[1].server.awaited():
		return frame.PeerUnreachable
	case s.needsWaiver(&v), s.nobodyReachesFloor():
		return frame.EntriesLost
	case s.compares():
		return frame.Comparing
	case s.diverged && v.Lead != replica.NoSeat, s.awaitsChoice():
		return frame.LogsDiffer
	case s.moveIsStranded(), s.peers[0].server.shunned() && s.peers[1].server.shunned(),
		v.Waiting && (s.peers[0].server.evictedOnly() || s.peers[1].server.evictedOnly()):
		return frame.Stranded
	case v.Waiting:
		return frame.NotJoined
	case v.Offer != nil:
		return frame.Refilling
	}
	return frame.NoMajority
}

// moveIsStranded reports whether this replica has parted from a leaver, and is left with a peer that nobody hears.
func (s *shard) moveIsStranded() bool {
	move := s.replica.Vacating()
	return move != nil && !s.vacates(s.seat) && s.third(s.peerAt(replica.Seat(move.Seat))).server.shunned()
}

// showsLoss reports whether a peer's present replay lacks what it should have. A rogue can leave that out of its status, but not out of its log.
func (s *shard) showsLoss(peer *peerReplica) bool {
	theirs := s.presentReplay(peer)
	return theirs != nil && peer.server.usable() && lacksData(new(theirs.View()))
}

func lacksData(v *replica.View) bool { return v.Lost || v.BelowFloor || v.Outside }

// seesDamage reports whether this replica lacks data, or both of its peers do.
func (s *shard) seesDamage() bool {
	return s.damaged() || s.showsLoss(&s.peers[0]) && s.showsLoss(&s.peers[1])
}

// damaged reports whether the replica itself lacks what it should have. No waiver is asked for unless two holders are amiss.
func (s *shard) damaged() bool {
	return lacksData(new(s.replica.View())) || s.shownOld() || s.empty() || !s.holdsMark()
}

// awaited reports whether a peer is out of reach, and would be of use if it were not.
func (p *peerServer) awaited() bool { return !p.usable() && !p.shunned() }

// evictedOnly reports whether a peer is heard no more, although no proof waives its join grant.
func (p *peerServer) evictedOnly() bool { return p.shunned() && !p.exposed() }

// nobodyReachesFloor reports whether all the logs that could be elected are seen, and this replica may vote for none.
func (s *shard) nobodyReachesFloor() bool {
	for i := range s.peers {
		p := s.peers[i].server
		if theirs := s.n.witness.Replica(p.id, s.id); !p.shunned() && (theirs == nil || s.mayVoteFor(theirs)) {
			return false
		}
	}
	return !s.mayVoteFor(s.replica)
}

func (s *shard) mayVoteFor(r *replica.Replica) bool {
	end := r.End().Index
	return r.Satisfies(s.replica) && !s.fallsShort(end) && (end > 0 || s.mayFound())
}
