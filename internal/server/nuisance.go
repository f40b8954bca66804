package server

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/replica"
)

// A correct run can still be a nuisance: any replica may start an election at any time, and a leader
// may be as slow as it likes. No proof comes of that. So a replica ignores a peer, for a time that
// doubles, if it keeps ending terms without then serving, or if as leader it gives no receipt for a
// request that this replica has passed on. It heeds the peer again if the shard then has no leader.
// Meanwhile the peer may still follow: one that was sent no writes could confirm none, and it may well be honest.

// A peer is ignored once its faults add up to maxFaults. An election that this replica agreed to
// beforehand counts for little, since an honest peer may have to try several times.
const invitedFault, uninvitedFault, maxFaults = 1, 3, 9

// nuisance is what a replica holds against a peer.
type nuisance struct {
	invited      uint64 // the last term for which the peer had this replica's pre-vote
	faults       int
	faultAt      time.Duration
	leadsSince   time.Duration // 0 unless it leads
	since, until time.Duration // it is ignored
	lasts        time.Duration
	readmittedAt time.Duration // when it last ended a term although it was ignored, or 0
	followedAt   time.Duration // by the third replica, while this one was ignoring it
	// unpairedUntil is how long it is ignored, with no blame, because it is the third replica's turn: pairing.go.
	unpairedUntil time.Duration
	// unserved is how long relayed calls waited for it in vain, in terms that have lately ended, and a long tail in any.
	unserved, unservedAt time.Duration
}

// termEndedBy counts a message that has raised this replica's term, if its sender started that term of
// its own accord. Otherwise a rogue leader could hand over to one honest replica until the other ignored it.
func (s *shard) termEndedBy(peer *peerReplica, m *replica.Message, now time.Duration) {
	n, theirs := &peer.nuisance, s.n.witness.Replica(peer.server.id, s.id)
	if s.ignores(peer, now) {
		n.readmittedAt = now
		return
	}
	// Only its replay can clear the peer, and a rogue can spoil that at will.
	if theirs != nil && (theirs.View().Vote != peer.seat || theirs.HandedOver() == m.Term) {
		return
	}
	if s.wantsRidOf(s.third(peer), now) {
		return
	}
	if now-n.faultAt > faultsForgotten+n.lasts {
		n.faults, n.lasts = 0, 0
	}
	fault := uninvitedFault
	if m.Term == n.invited {
		fault = invitedFault
	}
	if n.faults, n.faultAt, n.leadsSince = n.faults+fault, now, 0; n.faults >= maxFaults {
		s.ignore(peer, now, "it keeps ending terms")
	}
}

// invitesToStand reports whether a message has its receiver start a term. That is no fault of its sender's: a leader
// that hands over, or a replica that gives its pre-vote, would otherwise be blamed for the very term that it gives away.
func invitesToStand(m *replica.Message) bool {
	return m.Type == replica.TakeOver || m.Type == replica.PreVoteAck && !m.Rejected
}

// wantsRidOf reports whether this replica ignores a peer, or soon will for giving no receipts. It
// cannot then hold an election against the third replica, which has only come to the same view.
func (s *shard) wantsRidOf(peer *peerReplica, now time.Duration) bool {
	if s.ignores(peer, now) {
		return true
	}
	return len(s.relays) > 0 && s.relays[0].leader == peer && now-s.relays[0].since > s.n.charter().Limits().Patience/2
}

// leads notes that the peer is followed. One that goes on leading has not ended a term for nothing.
func (n *nuisance) leads(now time.Duration) {
	if n.leadsSince = cmp.Or(n.leadsSince, now); now-n.leadsSince > servesAfter {
		n.faults = 0
	}
}

func (s *shard) ignore(peer *peerReplica, now time.Duration, why string) {
	n := &peer.nuisance
	if now-n.until > faultsForgotten+n.lasts {
		n.lasts = 0
	}
	n.lasts = min(max(minIgnored, 2*n.lasts), maxIgnored)
	n.since, n.until, n.faults = now, now+n.lasts, maxFaults-uninvitedFault
	s.n.Logger.Warn("ignoring a peer for a while", "server", s.n.charter().Member(peer.server.id).Name, "shard", s.id, "because", why, "for", n.lasts)
}

// ignores reports whether a peer is being ignored, and the shard can do without it.
func (s *shard) ignores(peer *peerReplica, now time.Duration) bool {
	return now < max(peer.nuisance.until, peer.nuisance.unpairedUntil) && s.third(peer).server.usable()
}

// letsFollow reports whether to heed a message although its sender is ignored. That is so for an acknowledgement. But a peer that
// has stood in vain is in a later term, and can follow only once this one has ended. It may end one now and then,
// and more often if there is no caller to be held up.
func (s *shard) letsFollow(peer *peerReplica, m *replica.Message, now time.Duration) bool {
	if !m.Type.Acknowledges() {
		return false
	}
	if m.Term <= s.replica.Term() {
		return true
	}
	every, last := readmitEvery, max(peer.nuisance.since, peer.nuisance.readmittedAt)
	if now-s.calledAt > idleAfter {
		every = idleReadmitEvery
	}
	v := s.replica.View()
	return v.Lead == s.seat && v.CaughtUp && now-last > every
}

// heedAgain ends the ignoring of a peer if the shard has gone without a leader meanwhile. It must
// end, and not merely pause: the peer would be elected, be ignored at once, and be blamed for the next term.
//
// If the third replica still follows the peer, the shard has a leader, and that replica is given time to
// lose patience too. Otherwise the two would ignore a rogue in turns, and elect it in turns.
func (s *shard) heedAgain(peer *peerReplica, now time.Duration) {
	n := &peer.nuisance
	if now >= n.until {
		return
	}
	third := s.n.witness.Replica(s.third(peer).server.id, s.id)
	if third != nil && third.View().Lead == peer.seat && now-n.since < 2*s.n.charter().Limits().Patience {
		n.followedAt = now
	}
	if now-max(s.leaderlessSince, n.since, n.followedAt) > heedAfter {
		n.until, n.faults = now, 0
	}
}
