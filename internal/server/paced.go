package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/pacing"
	"quayside.example/ledgerwatch/internal/transport"
)

// pace returns those of a frame's calls that may be taken now. It leaves the frame as it is.
func (n *Node) pace(from transport.Peer, calls []frame.Call) []frame.Call {
	sender, now, passed := n.charter().Member(from.Member), n.setup.Now(), 0
	if sender.Role != charter.Client {
		return calls
	}
	var later []frame.Call // that pass after one that does not
	for i := range calls {
		switch verdict := n.shared.Pacer.Take(sender.Firm, from, &calls[i], now); {
		case verdict == pacing.Shed:
			n.batcher.out.Shed(from, calls[i].Request.Digest(), frame.Full)
		case verdict == pacing.Keep:
			n.shared.NoteWait(from.Member)
		case passed == i:
			passed++
		default:
			later = append(later, calls[i])
		}
	}
	return append(calls[:passed:passed], later...)
}

// takePaced takes the calls that have been held back for long enough.
func (n *Node) takePaced() {
	if n.TakesCalls() && !n.vigil.isDeaf() {
		n.shared.Pacer.Release(n.setup.Now(), func(h pacing.Held) { n.takeCalls(h.From, []frame.Call{h.Call}) })
	}
}
