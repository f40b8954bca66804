package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

type network struct {
	dialled    map[route]*connection
	numbered   map[uint64]*connection // those of clients, which servers answer on
	all        []*connection          // in order of dialling
	cuts       []*cut
	strayUntil time.Duration // when the last of the late frames arrives
}

func newNetwork() network {
	return network{dialled: map[route]*connection{}, numbered: map[uint64]*connection{}}
}

type route struct {
	dialler *process
	server  *member
	lane    transport.Lane
}

// A connection delivers in order, in each direction, until it breaks.
type connection struct {
	route
	listener *process // nil if the server was down, or is a rogue
	number   uint64   // 0 between servers
	broken   bool
	clearAt  [2]time.Duration // when the last frame out, and the last back, arrives
}

// A cut loses what its inside sends out, what the outside sends in, or both.
type cut struct {
	inside  []*member
	only    *member // if set, the rest of the outside is not affected
	bridge  *member // if set, it reaches both sides
	out, in bool
}

func (n *network) blocks(from, to *member) bool {
	return slices.ContainsFunc(n.cuts, func(c *cut) bool {
		a, b := slices.Contains(c.inside, from), slices.Contains(c.inside, to)
		if c.bridge == from || c.bridge == to {
			return false
		}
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
	if !c.dialler.Server && c.lane == transport.Fast {
		c.dialler.after(w.between(0, pick(w, w.latency, 200*ms)), func() { c.dialler.session.Closed(c.server.ID) })
	}
}

// send encodes a frame and puts it on the network. A rogue server decides first what becomes of it.
func (p *process) send(out frame.Outgoing) {
	p.w.checkSent(p, out)
	p.answerIfSummoned(out)
	b, tally := frame.Encode(p.checker, out.Frame)
	p.dataSent += tally.Data
	if p.twins != nil {
		p.twins.speak(p, out, b)
	} else {
		p.transmit(out, b)
	}
}

// transmit carries b, which is the encoding of out's frame.
func (p *process) transmit(out frame.Outgoing, b []byte) {
	w := p.w
	header := binary.BigEndian.AppendUint64([]byte{byte(p.ID), byte(out.To.Member)}, uint64(w.now))
	_, _ = w.trace.Write(header) // a hash takes everything
	_, _ = w.trace.Write(b)

	c, way := w.net.numbered[out.To.Conn], 1
	if to := w.charter.Member(out.To.Member); out.To.Conn == 0 && to != nil && to.Server {
		c, way = w.dial(route{p, w.member(to.ID), frame.Lane(out.Frame)}), 0
	}
	if c == nil {
		return
	}
	arrive := func() { w.arrive(p, c, way, b) }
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
	}
	for range copies {
		if w.chance(w.stray) {
			late := w.between(0, pick(w, 300*ms, 3*sec, 8*sec))
			w.net.strayUntil = max(w.net.strayUntil, w.now+late)
			w.after(late, arrive)
		} else {
			w.after(w.between(w.latency/10, w.latency), arrive)
		}
	}
}

func (w *world) arrive(sender *process, c *connection, way int, b []byte) {
	to, peer := c.server.process, transport.Peer{Member: sender.ID, Conn: c.number}
	if way == 1 {
		to, peer = c.dialler, transport.Peer{Member: sender.ID}
	} else if c.server.twins != nil {
		if !c.broken && !w.net.blocks(sender.member, c.server) {
			c.server.twins.hear(sender, peer, b)
		} else {
			w.sever(c)
		}
		return
	}
	blocked := to != nil && w.net.blocks(sender.member, to.member)
	intact := !c.broken && (way == 1 || to == c.listener)
	switch {
	case blocked && c.number != 0 && w.chance(0.9): // a client may take long to learn that its frames go nowhere
		return
	case blocked || to == nil:
		w.sever(c)
		return
	case !intact:
		if w.sever(c); !w.datagrams { // a datagram may outlive its connection, and reach a later process
			return
		}
	}
	to.do(func() {
		if to.checker.Charter().Member(sender.ID) == nil {
			w.sever(c) // the handshake fails
		} else {
			to.receive(sender, peer, b)
		}
	})
}

// receive has a process decode a frame and handle it.
func (p *process) receive(sender *process, peer transport.Peer, b []byte) {
	f, err := frame.Decode(p.checker, sender.ID, p.ID, slices.Clone(b))
	if err != nil {
		p.w.undecodable(sender, p, b)
		return
	}
	p.w.delivered(sender, p, f, b)
	if !p.Server {
		p.session.Handle(peer, f)
		return
	}
	if !p.rogue {
		p.heardAt[sender] = p.w.now
		p.noteAnswers(sender.ID, f)
	}
	p.apply(func(q *process) {
		if q == p {
			q.core.Handle(peer, f)
		} else if again, err := frame.Decode(q.checker, sender.ID, q.ID, slices.Clone(b)); err == nil {
			q.core.Handle(peer, again)
		}
	})
}

// undecodable demands that an honest frame is sound by its sender's own charter. Its
// receiver may know an older one, or have revoked the sender.
func (w *world) undecodable(from, to *process, b []byte) {
	if from.rogue || from.standing() == charter.Revoked {
		return
	}
	if _, err := frame.Decode(from.checker, from.ID, to.ID, slices.Clone(b)); err != nil && !strings.Contains(err.Error(), "revoked") {
		w.breach(noError, "%s cannot decode what %s sent: %v", to, from, err)
	}
}

func (w *world) delivered(from, to *process, f frame.Frame, b []byte) {
	if w.Frames {
		w.logFrame(from, to, f)
	}
	if to.rogue {
		w.plunder(from.member, to.member, f, b)
	}
	if e, ok := f.(*frame.Evidence); ok {
		if proof, ok := e.Item.(evidence.Proof); ok {
			w.checkOffered(from, to, proof)
		}
	}
}
