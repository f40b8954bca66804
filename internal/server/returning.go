package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A peer that returns from a long absence skips to the newest certified checkpoint, and needs all from there
// on as a self-contained segment, perhaps several times before it has the records. That is by far the dearest
// form of the log. So its return closes the open segment, and its request waits the moment that the third
// replica takes to certify the new checkpoint. What it is then sent is little more than that checkpoint.

// worthClosing is the length in entries from which a segment is closed for a peer that returns.
const worthClosing = 256

// returning is where a peer that has returned is to resume.
type returning struct {
	checkpoint uint64            // the newest at its return, or 0
	certifyBy  time.Duration     // when to stop waiting for that one's certificate
	ask        *frame.SegmentAsk // that waits meanwhile
}

// skips reports whether a peer that has verified up to a position had better skip to its checkpoint.
func (r *returning) skips(position uint64) bool { return position+frame.FarAway <= r.checkpoint }

// expect prepares for a server's return, if it has just been heard after a long absence.
func (n *Node) expect(id charter.ID) {
	p, now := n.byPeer[id], n.Host.Now()
	if p != nil && p.upSince == 0 && now-max(p.expectedAt, p.since) > longAbsence {
		p.expectedAt = now
		n.eachSeatOf(p, func(s *shard, peer *peerReplica) { s.closeFor(peer, now) })
	}
}

func (s *shard) closeFor(peer *peerReplica, now time.Duration) {
	if !s.seated || !s.third(peer).server.usable() {
		return
	}
	if s.log.Head.Position-s.log.Checkpoints[len(s.log.Checkpoints)-1].Position >= worthClosing {
		s.logEvent(replica.Checkpoint, 0)
	}
	peer.returning.checkpoint, peer.returning.certifyBy = s.log.Checkpoints[len(s.log.Checkpoints)-1].Position, now+certifyWithin
}

// awaitsCertificate reports whether the checkpoint that was made for a peer is about to be certified.
func (s *shard) awaitsCertificate(peer *peerReplica, now time.Duration) bool {
	r := &peer.returning
	return now < r.certifyBy && !slices.ContainsFunc(s.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position >= r.checkpoint })
}

// resumeAsks takes up the requests that need wait no longer.
func (s *shard) resumeAsks(now time.Duration) {
	for i := range s.peers {
		if peer := &s.peers[i]; peer.returning.ask != nil && !s.awaitsCertificate(peer, now) {
			ask := peer.returning.ask
			peer.returning.ask = nil
			s.n.askedForSegment(peer.server.address(), ask)
		}
	}
}

// holdsBack keeps a returning peer's request until it can be answered cheaply, and reports whether it did.
// Messages from before its return are not worth verifying, as they are sent again.
func (s *shard) holdsBack(peer *peerReplica, ask *frame.SegmentAsk) bool {
	r := &peer.returning
	if ask.Stream != s.stream() || !r.skips(ask.Have) {
		return false
	}
	if s.awaitsCertificate(peer, s.n.Host.Now()) {
		r.ask = ask
		return true
	}
	ask.Need, ask.Reach = max(ask.Need, r.checkpoint), 0
	return false
}
