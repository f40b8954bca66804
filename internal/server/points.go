package server

import (
	"slices"
	"time"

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
	ask    frame.PointAsk
	peer   charter.ID
}

// detours are those of one firm's clients.
type detours struct {
	awaited []detour
	since   time.Duration // when the present second began
	passed  int           // asks in that second
}

// maxDetours bounds how many asks of a firm are passed on in a second, since the peers take them for this server's own.
// It also bounds the statements that are awaited. The oldest is forgotten.
const maxDetours = 1 << 10

// admit counts an ask, unless the firm has had its share.
func (d *detours) admit(now time.Duration) bool {
	if now-d.since >= time.Second {
		d.since, d.passed = now, 0
	}
	d.passed++
	return d.passed <= maxDetours
}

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
	all := s.n.detours.Of(s.n.charter().Member(client.Member).Firm)
	if !all.admit(s.n.Host.Now()) {
		return
	}
	for i := range s.peers {
		peer := s.peers[i].server
		if d := (detour{client, ask, peer.id}); !slices.Contains(all.awaited, d) {
			all.awaited = append(all.awaited[max(0, len(all.awaited)+1-maxDetours):], d)
		}
		s.n.send(peer.address(), &ask)
	}
}

// passBack hands a peer's statement to the client that it was asked for. A rogue knows the ID, and can have another point asked about under it.
func (n *Node) passBack(from charter.ID, f *frame.PointStatement) {
	for firm := range charter.Firm(n.charter().Firms()) {
		all := n.detours.Of(firm)
		i := slices.IndexFunc(all.awaited, func(d detour) bool { return d.ask.ID == f.ID && d.peer == from })
		if i >= 0 && f.Answers(n.Checker, &all.awaited[i].ask) {
			n.send(all.awaited[i].client, f)
			all.awaited = slices.Delete(all.awaited, i, i+1)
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
