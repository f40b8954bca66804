package server

import (
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// answerPoint tells a client whether this replica's committed log passes through a point that the client was once shown.
// A replica that has not committed so far says nothing, and is asked again.
func (n *Node) answerPoint(to transport.Peer, ask *frame.PointAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !s.seated || s.replica.Committed().Index < ask.Point.Index {
		return
	}
	n.send(to, &frame.PointAnswer{ID: ask.ID, Finding: s.findPoint(ask.Point)})
}

func (s *shard) findPoint(p replica.Point) frame.Finding {
	passed, known, err := s.replica.HasCommitted(p), true, error(nil)
	if !passed && p.Index <= s.replica.Committed().Root() {
		passed, known, err = s.state.Passed(p)
	}
	switch {
	case err != nil:
		s.n.fail(err)
	case passed:
		return frame.Passes
	case known:
		return frame.Misses
	}
	return frame.Forgotten
}
