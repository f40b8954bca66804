package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

type network struct {
	dialled    map[route]*connection
	numbered   map[uint64]*connection // those of clients, which servers answer on
	all        []*connection          // in order of dialling
	cuts       []*cut
	dataSent   map[charter.ID]uint64
	strayUntil time.Duration // when the last of the late frames arrives
}

func newNetwork() network {
	return network{dialled: map[route]*connection{}, numbered: map[uint64]*connection{}, dataSent: map[charter.ID]uint64{}}
}

type route struct {
	dialler *process
	server  *member
	lane    transport.Lane
}

// A connection delivers in order, in each direction, until it breaks.
type connection struct {
	route
	listener *process // nil if the server was down
	number   uint64   // 0 between servers
	broken   bool
	clearAt  [2]time.Duration // when the last frame out, and the last back, arrives
}

// A cut loses what its inside sends out, what the outside sends in, or both.
type cut struct {
	inside  []*member
	only    *member // if set, the rest of the outside is not affected
	out, in bool
}

func (n *network) blocks(from, to *member) bool {
	return slices.ContainsFunc(n.cuts, func(c *cut) bool {
		a, b := slices.Contains(c.inside, from), slices.Contains(c.inside, to)
		return (a && !b && c.out || !a && b && c.in) && (c.only == nil || c.only == from || c.only == to)
	})
}

func (w *world) dial(r route) *connection {
	c := w.net.dialled[r]
	if c == nil {
		c = &connection{route: r, listener: r.server.process}
		w.net.dialled[r], w.net.all = c, append(w.net.all, c)
		if !r.dialler.Server {
			w.serial++
			c.number, w.net.numbered[w.serial] = w.serial, c
		}
	}
	return c
}

// sever breaks a connection, with all that is on its way.
func (w *world) sever(c *connection) {
	if c.broken {
		return
	}
	c.broken = true
	delete(w.net.dialled, c.route)
	delete(w.net.numbered, c.number)
	w.net.all = slices.DeleteFunc(w.net.all, func(o *connection) bool { return o == c })
	if c.dialler.closed != nil && c.lane == transport.Fast {
		c.dialler.after(w.between(0, pick(w, w.latency, 200*ms)), func() { c.dialler.closed(c.server.ID) })
	}
}

func (p *process) send(out frame.Outgoing) {
	w := p.w
	b, tally := frame.Encode(w.checker, out.Frame)
	w.net.dataSent[p.ID] += tally.Data
	header := binary.BigEndian.AppendUint64([]byte{byte(p.ID), byte(out.To.Member)}, uint64(w.now))
	_, _ = w.trace.Write(append(header, b...)) // a hash takes everything
	w.sent(p.member, out)

	c, way := w.net.numbered[out.To.Conn], 1
	if to := w.charter.Member(out.To.Member); out.To.Conn == 0 && to != nil && to.Server {
		c, way = w.dial(route{p, w.member(to.ID), frame.Lane(out.Frame)}), 0
	}
	if c == nil {
		return
	}
	sentAt := w.now
	arrive := func() { w.arrive(c, way, b, sentAt) }
	if !w.datagrams || w.healedAt != 0 {
		c.clearAt[way] = max(c.clearAt[way], w.now+w.between(w.latency/10, w.latency))
		w.after(c.clearAt[way]-w.now, arrive)
		return
	}
	copies := 1
	if w.chance(w.loss) {
		copies = 0
	} else if w.chance(w.repeat) {
		copies = 2
		w.repeated(out.Frame)
	}
	for range copies {
		if w.chance(w.stray) {
			late := w.between(0, pick(w, 300*ms, 3*sec, 15*sec))
			w.net.strayUntil = max(w.net.strayUntil, w.now+late)
			w.after(late, arrive)
		} else {
			w.after(w.between(w.latency/10, w.latency), arrive)
		}
	}
}

func (w *world) arrive(c *connection, way int, b []byte, sentAt time.Duration) {
	from, to, peer := c.dialler.member, c.server.process, transport.Peer{Member: c.dialler.ID, Conn: c.number}
	if way == 1 {
		from, to, peer = c.server, c.dialler, transport.Peer{Member: c.server.ID}
	}
	// A datagram may outlive its connection, and reach a later incarnation.
	intact := !c.broken && (way == 1 || to == c.listener)
	if to == nil || w.net.blocks(from, to.member) || !intact {
		// A client may take long to learn that its frames go nowhere.
		if c.number == 0 || to == nil || !w.net.blocks(from, to.member) || w.chance(0.1) {
			w.sever(c)
		}
		if to == nil || w.net.blocks(from, to.member) || !w.datagrams {
			return
		}
	}
	to.do(func() {
		if to.checker.Charter().Member(from.ID) == nil {
			w.sever(c) // the handshake fails
			return
		}
		f, err := frame.Decode(to.checker, from.ID, to.ID, slices.Clone(b))
		if err != nil {
			// It must be sound by all that anyone knows, unless it is a revoked client's audit.
			_, err := frame.Decode(w.checker, from.ID, to.ID, b)
			if err != nil && !from.rogue && (from.standing() != charter.Revoked || !strings.Contains(err.Error(), "revoked")) {
				w.breach(noError, "%s cannot decode what %s sent: %v", to.member, from, err)
			} else if err == nil {
				w.count("frames dropped for want of news")
			}
			return
		}
		w.delivered(from, to.member, f, sentAt)
		to.handle(peer, f)
	})
}
