package councillor

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A deposit is the newest seal that one incarnation of a server has left here, so that a later one
// can tell whether its disk is old. Deposits are no part of the log, and councillors need not agree on them.
type deposit struct {
	order uint64 // among the server's, by when each was last renewed
	head  chain.Head
}

func depositKey(head chain.Head) []byte { return head.Seal.Process.Append([]byte{depositRow}) }

// deposit keeps a genuine seal. A tick soon syncs it.
func (n *Node) deposit(from transport.Peer, head chain.Head) {
	held, next := n.deposits[head.Seal.Server], deposit{head: head}
	if len(held) > 0 {
		next.order = held[len(held)-1].order + 1
	}
	switch i := slices.IndexFunc(held, func(d deposit) bool { return d.head.Seal.Process == head.Seal.Process }); {
	case i >= 0 && held[i].head.Seal.Number >= head.Seal.Number:
		return
	case i >= 0:
		held = slices.Delete(held, i, i+1)
	case len(held) == frame.MaxSeals:
		n.charge(from, rowPrice*len(n.table.rows))
		i = n.leastNeeded(held)
		n.disk.Delete(depositKey(held[i].head))
		held = slices.Delete(held, i, i+1)
	}
	n.deposits[head.Seal.Server] = append(held, next)
	n.disk.Set(depositKey(head), head.Append(wire.AppendUint(nil, next.order)))
}

// leastNeeded returns the oldest of a server's deposits whose incarnation has no seat, or else the oldest of all.
// A server that crashes again and again would otherwise push out the very seal which keeps an old disk from closing its epoch.
func (n *Node) leastNeeded(held []deposit) int {
	server, seated := held[0].head.Seal.Server, map[chain.Process]bool{}
	for _, w := range n.table.rows {
		if w != nil && w.Seats.Has(server) {
			seated[w.Seats[w.Seats.Of(server)]] = true
		}
	}
	return max(0, slices.IndexFunc(held, func(d deposit) bool { return !seated[d.head.Seal.Process] }))
}

func (n *Node) onSealsAsk(from transport.Peer, f *frame.SealsAsk) {
	if !n.canAfford(from) {
		return
	}
	reply := &frame.Seals{Incarnation: f.Incarnation}
	for _, d := range n.deposits[from.Member] {
		reply.Heads = append(reply.Heads, d.head)
	}
	n.charge(from, 256*len(reply.Heads))
	n.answer(from, reply)
}
