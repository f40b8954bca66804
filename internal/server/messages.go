package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Messages between the replicas of a shard: out by post, and in by receive.

// post sends the message that was just logged.
func (s *shard) post(out *replica.Output, now time.Duration) {
	m, f := out.Message, s.fellow(out.Message.Seat)
	s.n.witness.Sent(&s.log.Last, m)
	if m.Roster != s.roster.Number || f.peer.shunned() && !m.Type.Introduces() {
		return
	}
	if m.Type.Acknowledges() {
		s.n.witness.Hold(chain.Stream{Server: f.peer.id, Incarnation: m.To, Shard: s.id}, &s.log.Last, out)
		return
	}
	item := frame.Item{Entry: out.Entry, Message: m}
	for i, e := range m.Entries {
		if !e.IsWrite() {
			continue
		}
		var value []byte
		if replica.Op(e.Write[0]) == replica.Put {
			var err error
			if value, err = s.state.passOn(m.Index + 1 + uint64(i)); err != nil {
				s.n.fail(err)
			}
		}
		item.Values = append(item.Values, value)
	}
	s.urge(f)
	p := s.n.outbox.add(f.peer.address(), &s.log.Last, item)
	f.shown, f.markAt = s.log.Head.Position, 0
	f.sent.watch(p, now)
}

// acknowledge sends an acknowledgement that the witness has held. The other follower
// will need it to replay the leader, and so before it can acknowledge anything more.
func (n *Node) acknowledge(point *chain.Point, out *replica.Output) {
	s := n.byShard[point.Shard]
	if out.Message.Roster != s.roster.Number {
		return
	}
	f := s.fellow(out.Message.Seat)
	if third := s.third(f); third.peer.usable() {
		s.urge(third)
	}
	n.outbox.add(f.peer.address(), point, frame.Item{Entry: out.Entry, Message: out.Message})
	f.shown, f.markAt = max(f.shown, point.Position), 0
}

// receive handles a parcel from another server.
func (n *Node) receive(p *frame.Parcel) {
	from := n.byPeer[p.Seal.Server]
	if from == nil {
		return
	}
	n.witness.Hear(p)
	for i := range p.Items {
		in := p.Items[i].Input
		// An evicted server is shunned, but its vouchers are needed until its seats are refilled.
		if in == nil || from.shunned() && !in.Message.Type.Introduces() {
			continue
		}
		s := n.byShard[p.Seal.Points[i].Shard]
		if in.Message.Roster != s.roster.Number { // a seat has moved since it was decoded
			continue
		}
		s.prepare(in, true)
		if from.shunned() {
			s.step(in, alone(evidence.SenderOf(p.Seal.Authenticator(i))))
		} else {
			s.stepWith(in, arrival{beside: s.log.Beside(p.Seal, i), seal: p.Seal, index: i}, p.Items[i].Values)
		}
	}
}

// prepare does what must come just before a message is stepped. One that is not
// to be heeded is normally dropped, but a challenge can force it into the log.
func (s *shard) prepare(in *replica.Input, heed bool) {
	m := in.Message
	if !s.seated || m.Roster != s.roster.Number || m.Seat != s.seat || in.From != s.roster.Seats[in.Seat] {
		return // the reference refuses it
	}
	switch shuns := s.replica.Shuns(in.Seat); {
	case heed && shuns:
		s.prompt(replica.Heed, in.Seat)
	case !heed && !shuns:
		s.prompt(replica.Shun, in.Seat)
	}
	if m.Type == replica.PreVote || m.Type == replica.Vote {
		s.vet(in)
	}
	if m.To == s.n.incarnation {
		s.fellow(in.Seat).sent.answered(m.Answers)
	}
}
