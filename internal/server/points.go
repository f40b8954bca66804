package server

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A client asks the holders whether their log passes through a point that it was once shown, and needs two firms' word.
// One that reaches only this server can have it ask the other two. Those sign what they say, so this one can only withhold it.

// A detour is an ask that has been passed on to a peer replica, whose statement is awaited.
type detour struct {
	client transport.Peer
	id     uint64
	peer   charter.ID
}

// maxDetours bounds those of a firm. The oldest is forgotten.
const maxDetours = 1 << 10

// answerPoint answers a client, or a peer that asks for one. A replica that has not committed so far says nothing, and is asked again.
func (n *Node) answerPoint(to transport.Peer, ask *frame.PointAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !s.seated {
		return
	}
	fromPeer := s.peerOf(to.Member) != nil
	if ask.Detour && !n.charter().Member(to.Member).Server {
		s.passOn(to, *ask)
	}
	switch {
	case s.replica.Committed().Index < ask.Point.Index:
	case fromPeer && ask.Detour:
		n.send(to, frame.StateOfPoint(n.signer, ask, s.findPoint(ask.Point)))
	default:
		n.send(to, &frame.PointAnswer{ID: ask.ID, Finding: s.findPoint(ask.Point)})
	}
}

func (s *shard) passOn(client transport.Peer, ask frame.PointAsk) {
	list := s.n.detours.Of(s.n.charter().Member(client.Member).Firm)
	for i := range s.peers {
		peer := s.peers[i].server
		if d := (detour{client, ask.ID, peer.id}); !slices.Contains(*list, d) {
			*list = append((*list)[max(0, len(*list)+1-maxDetours):], d)
		}
		s.n.send(peer.address(), &ask)
	}
}

// passBack hands a peer's statement to the client that it was asked for.
func (n *Node) passBack(from charter.ID, f *frame.PointStatement) {
	for firm := range charter.Firm(n.charter().Firms()) {
		list := n.detours.Of(firm)
		if i := slices.IndexFunc(*list, func(d detour) bool { return d.id == f.ID && d.peer == from }); i >= 0 {
			n.send((*list)[i].client, f)
			*list = slices.Delete(*list, i, i+1)
		}
	}
}

func (s *shard) findPoint(p replica.ShortPoint) frame.Finding {
	switch passed, known, err := s.state.Passed(s.replica, p); {
	case err != nil:
		s.n.fail(err)
	case passed:
		return frame.Passes
	case known:
		return frame.Misses
	}
	return frame.Forgotten
}
