package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
)

// With mostHeldBytes of calls waiting for the disk, a server takes no more. That is about two batches of small ones.
const mostHeldBytes = 2 << 20

// heldCalls are those whose records are being read from the disk. All others pass them.
type heldCalls struct {
	n      *Node
	frames []heldFrame // in order of tickets
	bytes  int
}

// A heldFrame is the calls of one frame that wait.
type heldFrame struct {
	from   transport.Peer
	calls  []*frame.Call
	ticket store.Ticket
	bytes  int // of the whole frame, which they keep in memory
}

// expect returns the ticket for which a call must wait. What followers forward comes whether or not there is room, so that never waits.
func (n *Node) expect(from transport.Peer, q *frame.Call) store.Ticket {
	m := n.shards.find(q.Shard)
	if !n.setup.Disk.ReadsWait() || m == nil || n.charter().Member(from.Member).Role != charter.Client {
		return 0
	}
	leads := m.Epoch().Leader() == n.shared.Self.Server
	if !leads && !q.Direct {
		return 0
	}
	return n.store.Copy(q.Shard).Expect(&q.Request, leads)
}

// add takes a call if it has a ticket, and reports whether it has.
func (f *heldFrame) add(q *frame.Call, t store.Ticket) bool {
	if t != 0 {
		f.calls, f.ticket = append(f.calls, q), t
	}
	return t != 0
}

func (h *heldCalls) keep(f heldFrame, all []frame.Call) {
	if len(f.calls) == 0 {
		return
	}
	for i := range all {
		f.bytes += all[i].Size()
	}
	h.frames, h.bytes = append(h.frames, f), h.bytes+f.bytes
}

func (h *heldCalls) isFull() bool { return h.bytes >= mostHeldBytes }

// beginReading has another goroutine read what the calls and the shards wait for.
func (h *heldCalls) beginReading() {
	if r := h.n.store.BeginReading(); r != nil {
		h.n.setup.Go(loop.Disk, func() func() {
			r.Read()
			return func() { h.endReading(r) }
		})
	}
}

func (h *heldCalls) endReading(r *store.Reading) {
	n := h.n
	ended := n.store.EndReading(r, func(s charter.Shard) { n.shards.touch(s) })
	h.beginReading()
	for len(h.frames) > 0 && h.frames[0].ticket <= ended {
		f := h.frames[0]
		h.frames[0], h.frames, h.bytes = heldFrame{}, h.frames[1:], h.bytes-f.bytes
		if n.vigil.isDeaf() {
			continue
		}
		isCongested := n.setup.Congested(f.from)
		for _, q := range f.calls {
			n.takeCall(f.from, q, isCongested)
		}
	}
}
