package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A witness that is far behind skips to the newest certified checkpoint, and needs all from there on as a
// self-contained segment, perhaps several times before it has the records. That is by far the dearest form
// of the log. So its request closes the open segment, and waits the moment that the third replica takes to
// certify the new checkpoint. What it is then sent is little more than that checkpoint.

// worthClosing is the length in entries from which a segment is closed for a witness that skips.
const worthClosing = 128

// returning is where a peer that is far behind is to resume.
type returning struct {
	checkpoint uint64            // the newest when it asked
	chosenAt   time.Duration     // and when that was
	ask        *frame.SegmentAsk // that waits for its certificate
}

// holdBack keeps a request to skip until it can be answered cheaply, and reports whether it did.
func (s *shard) holdBack(peer *peerReplica, ask *frame.SegmentAsk) bool {
	r, now := &peer.returning, s.n.Host.Now()
	if thirdCertifies := s.seated && s.third(peer).server.usable(); !ask.Skip || ask.Stream != s.stream() || !thirdCertifies {
		return false
	}
	switch s.closeSegmentFor(peer); {
	case ask.Have >= r.checkpoint:
	case s.isCertified(r.checkpoint):
		// Messages from before that are not worth verifying, as they are sent again.
		ask.Need, ask.Reach = max(ask.Need, r.checkpoint), 0
	case now-r.chosenAt < certifyWithin:
		r.ask = ask
		return true
	}
	return false
}

// expectRestart closes the segments that a peer's next process would have to fetch and replay.
func (n *Node) expectRestart(p *peerServer) {
	for _, s := range n.shards {
		if peer := s.peerOf(p.id); peer != nil {
			s.closeSegmentFor(peer)
		}
	}
}

// closeSegmentFor chooses a recent checkpoint for a peer's witness to resume from.
func (s *shard) closeSegmentFor(peer *peerReplica) {
	if r, now := &peer.returning, s.n.Host.Now(); s.seated && (r.chosenAt == 0 || now-r.chosenAt > closeEvery) {
		s.closeSegment()
		r.checkpoint, r.chosenAt = s.newestCheckpoint(), now
	}
}

// closeSegment logs a checkpoint, unless the last is recent.
func (s *shard) closeSegment() {
	if s.log.Head.Position-s.newestCheckpoint() >= worthClosing {
		s.logEvent(replica.Checkpoint, 0)
	}
}

func (s *shard) newestCheckpoint() uint64 {
	return s.log.Checkpoints[len(s.log.Checkpoints)-1].Position
}

func (s *shard) isCertified(checkpoint uint64) bool {
	return slices.ContainsFunc(s.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position >= checkpoint })
}

// resumeAsks takes up again the requests that were held back.
func (s *shard) resumeAsks() {
	for i := range s.peers {
		if peer := &s.peers[i]; peer.returning.ask != nil {
			ask := peer.returning.ask
			peer.returning.ask = nil
			s.n.askedForSegment(peer.server.address(), ask)
		}
	}
}
