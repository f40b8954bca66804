package labtest

import (
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transport"
)

// Lose has servers miss the frames that isLost picks, in place of any earlier choice. It is called on each server's goroutine.
func (l *Local) Lose(isLost func(server string, f frame.Frame) bool) { l.isLost.Store(&isLost) }

type lossyNode struct {
	*server.Node
	union *Local
	name  string
}

func (l *Local) lossyCore(name string) func(server.Setup) (server.Core, error) {
	return func(setup server.Setup) (server.Core, error) {
		node, err := server.NewNode(setup)
		return lossyNode{node, l, name}, err
	}
}

func (n lossyNode) Handle(from transport.Peer, f frame.Frame) {
	if isLost := n.union.isLost.Load(); isLost == nil || !(*isLost)(n.name, f) {
		n.Node.Handle(from, f)
	}
}
