package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A server answers every valid challenge, whoever sends it and however busy it is
// (R11). It serves the members who deliver them in turn, and each member's in
// order, so that a flood only ever delays the flooder (R12).

const (
	maxAnswering = 2  // full forms being built
	maxRecent    = 16 // answers kept, as many members may deliver one challenge
	recentFor    = 3 * time.Second
)

type defence struct {
	turns      []*challenger // those who wait, the next first
	answering  int
	recent     []recentAnswer
	forms      []*fullForm // oldest first
	formsBytes int
}

type challenger struct {
	member charter.ID
	queue  []delivery
	served bool // the first of the queue is being answered
}

type delivery struct {
	from      transport.Peer
	id        wire.Hash
	challenge *evidence.Challenge
}

type recentAnswer struct {
	answer *evidence.Answer
	at     time.Duration
}

// challenged answers a send challenge at once, and queues an audit challenge behind the
// others of the member who delivered it.
func (n *Node) challenged(from transport.Peer, item evidence.Item) {
	ch, ok := item.(*evidence.Challenge)
	if !ok {
		return
	}
	q := delivery{from: from, id: ch.ID(), challenge: ch}
	if ch.Send == nil {
		n.lineUp(q)
		return
	}
	answer := n.recentAnswer(q.id) // it is no dearer than the input itself, so it need not wait
	if answer == nil {
		answer = n.byShard[ch.Shard].logDemanded(ch.Send)
	}
	n.give(q, answer)
}

func (n *Node) lineUp(q delivery) {
	d := &n.defence
	i := slices.IndexFunc(d.turns, func(c *challenger) bool { return c.member == q.from.Member })
	if i < 0 {
		i, d.turns = len(d.turns), append(d.turns, &challenger{member: q.from.Member})
	}
	repeated := func(o delivery) bool { return o.id == q.id && o.from == q.from }
	if c := d.turns[i]; len(c.queue) < dispute.MaxDelivered && !slices.ContainsFunc(c.queue, repeated) {
		c.queue = append(c.queue, q)
	}
	n.defend()
}

// defend starts on as many challenges as there is room for.
func (n *Node) defend() {
	d := &n.defence
	for d.answering < maxAnswering && n.err == nil {
		i := slices.IndexFunc(d.turns, func(c *challenger) bool { return !c.served })
		if i < 0 {
			return
		}
		c := d.turns[i]
		c.served = true
		d.answering++
		if answer, later := n.answer(c.queue[0]); later == nil {
			n.served(c, answer)
		} else {
			later(func(answer *evidence.Answer) {
				n.served(c, answer)
				n.defend()
			})
		}
	}
}

// served sends the answer to a challenger's first challenge, if there is one, and
// sends the challenger to the back.
func (n *Node) served(c *challenger, answer *evidence.Answer) {
	d := &n.defence
	n.give(c.queue[0], answer)
	d.answering--
	d.turns = slices.DeleteFunc(d.turns, func(o *challenger) bool { return o == c })
	if c.queue, c.served = c.queue[1:], false; len(c.queue) > 0 {
		d.turns = append(d.turns, c)
	}
}

func (n *Node) give(q delivery, answer *evidence.Answer) {
	if answer == nil {
		return
	}
	if d := &n.defence; n.recentAnswer(q.id) == nil {
		answer.Challenge = q.id
		d.recent = append(d.recent[max(0, len(d.recent)+1-maxRecent):], recentAnswer{answer, n.Host.Now()})
	}
	n.send(q.from, &frame.Evidence{Item: n.recentAnswer(q.id)})
}

func (n *Node) recentAnswer(id wire.Hash) *evidence.Answer {
	for _, r := range n.defence.recent {
		if r.answer.Challenge == id {
			return r.answer
		}
	}
	return nil
}

func (d *defence) forget(now time.Duration) {
	d.forgetForms(now)
	d.recent = slices.DeleteFunc(d.recent, func(r recentAnswer) bool { return now-r.at > recentFor })
}

// answer returns the answer to a valid audit challenge, or a function that will make it.
func (n *Node) answer(q delivery) (now *evidence.Answer, later func(done func(*evidence.Answer))) {
	if answer := n.recentAnswer(q.id); answer != nil {
		return answer, nil
	}
	s := n.byShard[q.challenge.Shard]
	demand := q.challenge.Audit
	stream := demand.Target.Stream
	_, last, known := s.log.Span(stream.Incarnation)
	if !known || demand.From >= last.Position {
		return &evidence.Answer{Loss: evidence.NewLoss(n.signer, stream, last.Position)}, nil
	}
	start, end, retained := s.segmentAfter(stream.Incarnation, demand.From)
	if !retained {
		return &evidence.Answer{Releases: s.bestReleases(stream.Incarnation)}, nil
	}
	answer := new(evidence.Answer)
	if end.Position == last.Position && end.Position < demand.Target.Position {
		answer.Loss = evidence.NewLoss(n.signer, stream, end.Position)
	}
	return nil, func(done func(*evidence.Answer)) {
		s.log.Flush()
		n.afterCommit = append(n.afterCommit, func() { s.buildFullForm(stream, start, end, answer, done) })
	}
}

// logDemanded logs the input of a send challenge, again if it was logged before.
func (s *shard) logDemanded(demand *evidence.SendDemand) *evidence.Answer {
	in, _ := replica.ParseInput(demand.Entry) // the challenge is valid
	var from arrival
	if demand.Sender != nil {
		sender, _ := s.replica.Gate().Sender(in, demand.Sender.Path, demand.Sender.Signature)
		s.prepare(in, s.n.witness.Heeds(&sender) && !s.n.docket.Shunned(in.From))
		from = alone(demand.Sender)
	}
	logged := s.stepWith(in, from, demand.Values)
	if s.n.err != nil {
		return nil
	}
	return &evidence.Answer{Logged: new(s.authenticate(s.n.incarnation, logged))}
}

func (s *shard) authenticate(incarnation chain.Incarnation, p chain.Point) chain.Authenticator {
	return s.n.signer.Authenticate(s.stream(incarnation), p.Position, p.Prev, p.Digest)
}
