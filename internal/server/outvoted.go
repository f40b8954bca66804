package server

import (
	"time"

	"quayside.example/ledgerwatch/replica"
)

// Two honest replicas can come to differ if a rogue told each something else, or if
// memory has failed. The one that the other two outvote gives up its records and
// fetches theirs. Against a lone survivor of a proven rogue, the follower yields.

// doubting is a replica's comparison of itself with its audited fellows.
type doubting struct {
	agreedAt  uint64 // its commit index when it last found no fault
	outvoted  time.Duration
	compareAt time.Duration
}

// compareWithFellows discards this replica's records if they have been outvoted for
// twice the patience. It goes only by what it has audited of the other two.
func (s *shard) compareWithFellows(now time.Duration) {
	v := s.replica.View()
	// A replica whose log cannot be continued commits nothing, so it looks now and then too.
	if v.Waiting || v.Commit == s.agreedAt && s.outvoted == 0 && now < s.compareAt {
		return
	}
	patience := s.n.charter().Limits().Patience
	s.agreedAt, s.compareAt = v.Commit, now+2*patience
	var theirs [2]*replica.Replica
	for i := range s.fellows {
		f := &s.fellows[i]
		if f.peer.shunned() {
			continue
		}
		// A follower that starts again is not hailed by the other, and knows it only by its pings.
		// Those will do where it takes both to outvote it.
		incarnation := f.peer.incarnation
		if s.third(f).peer.shunned() {
			incarnation = s.replica.Current(f.seat)
		}
		if theirs[i] = s.n.witness.Audited(f.stream(s, incarnation)); theirs[i] == nil || !f.peer.trusted() {
			return
		}
		switch agrees, known := s.replica.Agrees(theirs[i]); {
		case !known:
			return
		case agrees:
			s.outvoted = 0
			return
		}
	}
	if !s.outvotedBy(&v, theirs) {
		return
	}
	if s.outvoted == 0 {
		s.outvoted = now
		s.n.Logger.Warn("this replica's records differ from its fellows'", "shard", s.id)
	} else if now-s.outvoted > 2*patience { // time for a fork to be proven first
		s.n.Logger.Error("rebuilding a replica that differs from its fellows", "shard", s.id)
		s.outvoted = 0
		s.prompt(replica.Discard, 0)
	}
}

func (s *shard) outvotedBy(v *replica.View, theirs [2]*replica.Replica) bool {
	if theirs[0] != nil && theirs[1] != nil {
		agree, known := theirs[0].Agrees(theirs[1])
		return agree && known
	}
	for i, other := range theirs {
		if other != nil {
			w := other.View()
			return v.Lead == s.fellows[i].seat && w.Lead == v.Lead && w.Term == v.Term
		}
	}
	return false
}
