package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Only released history is dropped (R15). Values are no part of history, and go
// as soon as neither Raft nor a snapshot in progress is likely to need them.

// retained is what a shard needs to decide what it may drop.
type retained struct {
	// closed holds when the last few retained segments ended; those before them
	// ended in an earlier incarnation.
	closed   []time.Duration
	remindAt time.Duration
	reminded int

	dropValuesAt      time.Duration
	deadBy, droppedTo uint64 // Raft indexes

	stridesPassed, stridesDroppedTo uint64 // the indexes of roots
}

func (s *shard) checkpointed(now time.Duration) { s.closed = append(s.closed, now) }

// truncate drops the segments that two firms have released, and asks for the releases
// that are overdue.
func (s *shard) truncate(now time.Duration) {
	retention := s.n.charter().Limits().Retention
	if s.log.Refers() && s.id.HadTurn(retention/4, s.closed[len(s.closed)-1], now) {
		s.logEvent(replica.Checkpoint, 0) // or a quiet shard would never be released
	}
	s.dropValues(now)

	drop, releases := 0, s.certificates.releases(s.n.charter())
	for releases != nil && drop+1 < len(s.log.Checkpoints) && s.log.Checkpoints[drop+1].Position <= min(releases[1].Checkpoint.Position, s.peersResumeAt()) {
		drop++
	}
	dropped := s.log.DropSegments(drop)
	if dropped {
		s.closed = s.closed[max(0, len(s.closed)-len(s.log.Checkpoints)):]
		s.reminded = 0
	}
	if dropped || !s.seated { // the records of a seat that has moved take many calls to free
		if err := s.state.DropRoots(s.log.Oldest().RootOrdinal); err != nil {
			s.n.fail(err)
		}
	}
	if len(s.log.Checkpoints) > 1 && now >= s.remindAt {
		oldest := s.closed[max(0, len(s.closed)-len(s.log.Checkpoints)+1)]
		if now-oldest > retention*3/2+5*time.Second {
			s.remindAt = now + remindEvery(s.n.charter().Limits())
			s.remind()
		}
	}
}

// peersResumeAt returns the position from which the log is kept even if it is released. A peer that has been away skips only
// to a checkpoint that the other peer has certified. That one certifies none until it has joined, for which it may need the one
// that is away. So while there is no leader, or one without a follower, the log since the last such checkpoint may be the only way back for both.
func (s *shard) peersResumeAt() uint64 {
	if s.stalledSince == 0 {
		return chain.MaxPosition
	}
	for _, c := range slices.Backward(s.certificates.list) {
		if !c.Release && s.heldBy(c.Member) {
			return c.Checkpoint.Position
		}
	}
	return 0
}

func remindEvery(limits charter.Limits) time.Duration { return limits.Retention/2 + 2*time.Second }

// remind asks for overdue releases: first of the residents, and then of outside
// witnesses too, more of them the longer it takes.
func (s *shard) remind() {
	c := s.n.charter()
	outside := c.Outside(s.id)
	perGrace := int(c.Limits().Grace/remindEvery(c.Limits())) + 2
	asked := append(outside[:min(len(outside), (s.reminded+perGrace-1)/perGrace)], s.peers[0].server.id, s.peers[1].server.id)
	if !s.seated { // its successor's firm no longer gives an outside witness
		asked = append(asked, s.roster.Seats[s.seat])
	}
	s.reminded++
	tip := &frame.Tip{Why: frame.ToRelease, Authenticator: s.authenticate(s.log.Last)}
	for _, id := range asked {
		s.n.send(transport.Peer{Member: id}, tip)
	}
}

// dropValues deletes the values that were already dead when it last did, the versions that have expired, and the strides that nobody needs.
func (s *shard) dropValues(now time.Duration) {
	if now < s.dropValuesAt {
		return
	}
	v := s.replica.View()
	if to := min(s.deadBy, v.Base); to > s.droppedTo {
		if err := s.state.DropValues(to); err != nil {
			s.n.fail(err)
		}
		s.droppedTo = to
	}
	if err := s.state.ExpireVersions(s.n.charter().Limits().History); err != nil {
		s.n.fail(err)
	}
	s.dropOwnSpares(now)
	s.dropStrides()
	s.deadBy, s.dropValuesAt = v.RootIndex, now+dropValuesEvery+time.Duration(s.n.Host.Random()%uint64(dropValuesEvery/2))
}
