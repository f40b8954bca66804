package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A waiver lets each server start from any disk, and a rogue's may hold a fork that wins the election. So a waiver alone is no
// reason to give up committed writes, any of which may be confirmed. The other honest replica is bound by this one's anchor
// meanwhile, so such a leader commits nothing, and the shard waits for the firms to choose.

// waiverExplains reports whether, under a new waiver, a leader's log may take the place of this replica's.
func (s *shard) waiverExplains(leader *peerReplica, theirs *replica.Replica) bool {
	c, last := s.n.charter(), s.replica.CommittedUnder()
	// The leader's log has gone on by a move or a waiver, in which an honest replica took part.
	wentOn := theirs != nil && theirs.CommittedUnder() > last
	restored := !c.At(int(s.replica.View().Enacted)).RestoredTo().Equal(c.RestoredTo())
	return wentOn || restored || s.keepsWrites() || slices.ContainsFunc(s.holdersUnder(last), func(p *peerServer) bool {
		return p != leader.server && p.exposed() // so both logs are honest, and both have all that was confirmed
	})
}

// holdersUnder returns the other servers of a roster.
func (s *shard) holdersUnder(number uint64) (others []*peerServer) {
	roster, known := s.n.charter().Numbered(s.id, number)
	for _, id := range roster.Seats {
		if known && id != s.n.signer.Member {
			others = append(others, s.n.peer(id))
		}
	}
	return others
}

// A versionWalk follows the shard's versions back from an offer, when the leader has no strides. An old disk may be
// further behind than any that are kept, but a rogue can say the same of a fork.
type versionWalk struct {
	top   replica.Point // the offer's
	at    replica.Link
	askAt time.Duration
}

// keepsWrites reports whether the offer is seen to have every write that is committed here.
func (s *shard) keepsWrites() bool {
	w, own := &s.descent.versions, s.replica.NewestVersion()
	return own.Revision == 0 || s.replica.Offered() != nil && w.top == s.descent.top && w.at == own
}

// askForVersions takes the walk from an offer further.
func (s *shard) askForVersions(offer *replica.Input, now time.Duration) {
	w, own := &s.descent.versions, s.replica.NewestVersion()
	if w.top != s.descent.top {
		*w = versionWalk{top: s.descent.top, at: offer.Message.NewestVersion()}
	}
	if w.at.Revision > own.Revision && now >= w.askAt {
		w.askAt = now + askAgainAfter
		ask := &frame.VersionsAsk{Shard: s.id, From: w.at, Along: replica.AlongShard, Above: own.Revision, Limit: frame.MaxVersions, Replaced: true}
		s.n.send(s.peerAt(offer.Seat).server.address(), ask)
	}
}

// walkVersions takes in versions, from whomever, as their hashes vouch for them.
func (s *shard) walkVersions(f *frame.Versions) {
	w := &s.descent.versions
	if list, next := f.Follow(w.at, replica.AlongShard, s.replica.NewestVersion().Revision, frame.MaxVersions); len(list) > 0 {
		w.at, w.askAt = next, 0
	}
}

// awaitsChoice reports whether, under a new waiver, this replica cannot take the leader's log because of its own commit or the third's.
func (s *shard) awaitsChoice() bool {
	if !s.underNewWaiver() {
		return false
	}
	if s.replica.Offered() != nil {
		return s.descent.exhausted || s.descent.strayed
	}
	first, second := s.presentReplay(&s.peers[0]), s.presentReplay(&s.peers[1])
	return first != nil && second != nil && (first.Contradicts(second) || second.Contradicts(first))
}
