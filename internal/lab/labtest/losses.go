package labtest

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/transport"
)

// Lose has servers miss the frames that isLost picks, in place of any earlier choice. It is called on each server's goroutine.
func (l *Local) Lose(isLost func(server string, f frame.Frame) bool) { l.isLost.Store(&isLost) }

// Alter has each frame that a server sends by itself pass through change, in place of any earlier choice.
func (l *Local) Alter(change func(server string, f frame.Frame) frame.Frame) { l.change.Store(&change) }

type alteringHost struct {
	loop.Host
	union *Local
	name  string
}

func (h alteringHost) Send(to transport.Peer, f frame.Frame) {
	if change := h.union.change.Load(); change != nil {
		f = (*change)(h.name, f)
	}
	h.Host.Send(to, f)
}

type lossyNode struct {
	*server.Node
	union *Local
	name  string
}

func (l *Local) lossyCore(name string) func(server.Setup) (server.Core, error) {
	return func(setup server.Setup) (server.Core, error) {
		setup.Host = alteringHost{setup.Host, l, name}
		setup.Interpose = func(s *member.Server) { s.IsSound = l.isSound }
		node, err := server.NewNode(setup)
		return lossyNode{node, l, name}, err
	}
}

func (l *Local) isSound(server charter.ID) bool {
	_, runs := l.sound.Load(server)
	return runs && l.isLost.Load() == nil
}

func (n lossyNode) Handle(from transport.Peer, f frame.Frame) {
	if isLost := n.union.isLost.Load(); isLost == nil || !(*isLost)(n.name, f) {
		n.Node.Handle(from, f)
	}
}
