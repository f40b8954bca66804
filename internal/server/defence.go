package server

import (
	"slices"
	"time"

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
//
// Honest members also relay the challenges of others, a rogue's included. An audit that is relayed for another
// firm therefore has a turn apart from the deliverer's own. And a send challenge waits for no segment.

const (
	maxBuilding = 2  // segments being built, and likewise send challenges being logged
	maxRecent   = 16 // answers kept, as many members may deliver one challenge; and no more than about maxBuiltBytes

	// A send challenge carries its values. A party may have so many bytes of them waiting, and small ones besides.
	maxSendBytes, smallSend = 16 << 20, 16 << 10
)

// defence is a server's queues of what others demand, and its latest answers.
type defence struct {
	segments, sends demandQueue
	// smallSends are apart for each firm. A server with a slow disk is challenged by all at once, and makes few batches.
	smallSends charter.PerFirm[demandQueue]
	sendBytes  map[party]int
	recent     []recentAnswer
	built      builtSegments
}

type demandQueue struct {
	turns   []*asker // those who wait, the next first
	serving int
}

// A party is the askers that share one turn: a firm's members, for themselves or as relays.
type party struct {
	firm    charter.Firm
	relayed bool
}

type asker struct {
	member charter.ID
	party  party
	queue  []demand
	served bool // the first of the queue is being answered
}

// A demand is a challenge, or a witness's plain request for a segment.
type demand struct {
	from transport.Peer
	id   wire.Hash // the same for one that is repeated
	// shows is the shard whose log it asks for, or nil.
	shows *shard
	// meet sends the answer, at once or later, and then calls done.
	meet func(done func())
}

type recentAnswer struct {
	answer *evidence.Answer
	bytes  int
	at     time.Duration
}

// challenged queues a challenge behind the others of the member who delivered it.
func (n *Node) challenged(from transport.Peer, item evidence.Item) {
	ch, ok := item.(*evidence.Challenge)
	if !ok {
		return
	}
	id, firm := ch.ID(), n.charter().Member(from.Member).Firm
	origin := n.charter().Member(ch.Origin) // nil only for what a rogue of the lab hands its own Node
	deliverer := party{firm, origin != nil && origin.Firm != firm}
	if ch.Send != nil {
		n.queueSend(from, deliverer, id, ch)
		return
	}
	n.queueIn(&n.defence.segments, deliverer, demand{from, id, n.byShard[ch.Shard], func(done func()) { n.answerAudit(from, id, ch, done) }})
}

// queueSend queues a send challenge, unless it is large and its party has many that wait. It is then delivered again later.
func (n *Node) queueSend(from transport.Peer, deliverer party, id wire.Hash, ch *evidence.Challenge) {
	waiting, size := n.defence.sendBytes, frame.Size(&frame.Evidence{Item: ch})
	if size > smallSend && waiting[deliverer] >= maxSendBytes {
		return
	}
	meet := func(done func()) {
		waiting[deliverer] -= size
		n.answerSend(from, id, ch, done)
	}
	queue := &n.defence.sends
	if size <= smallSend {
		queue = n.defence.smallSends.Of(deliverer.firm)
	}
	waiting[deliverer] += size
	if !n.queueIn(queue, party{firm: deliverer.firm}, demand{from, id, nil, meet}) {
		waiting[deliverer] -= size
	}
}

// answerSend logs the input of a send challenge. It keeps its turn until that is on disk, so no batch logs more than maxBuilding of one queue.
func (n *Node) answerSend(to transport.Peer, id wire.Hash, ch *evidence.Challenge, done func()) {
	answer := n.recentAnswer(id)
	if answer == nil {
		answer = n.byShard[ch.Shard].logDemanded(ch.Send)
	}
	n.give(to, id, answer)
	n.nextBatch(done)
}

// queueDemand queues a member's own request for a part of the log.
func (n *Node) queueDemand(next demand) {
	n.queueIn(&n.defence.segments, party{firm: n.charter().Member(next.from.Member).Firm}, next)
}

// queueIn reports whether the demand is new, and its asker has room for it.
func (n *Node) queueIn(q *demandQueue, p party, next demand) (queued bool) {
	i := slices.IndexFunc(q.turns, func(a *asker) bool { return a.member == next.from.Member && a.party == p })
	if i < 0 {
		i, q.turns = len(q.turns), append(q.turns, &asker{member: next.from.Member, party: p})
	}
	repeated := func(o demand) bool { return o.id == next.id && o.from == next.from }
	if a := q.turns[i]; len(a.queue) < dispute.MaxDelivered && !slices.ContainsFunc(a.queue, repeated) {
		a.queue, queued = append(a.queue, next), true
	}
	n.defend(q)
	return queued
}

// defend starts on as many demands as there is room for. An asker that has been served goes to
// the back, behind the rest of its party, which gains no turns by having more members.
func (n *Node) defend(q *demandQueue) {
	for q.serving < maxBuilding && n.err == nil {
		i := slices.IndexFunc(q.turns, func(a *asker) bool { return !a.served })
		if i < 0 {
			return
		}
		a := q.turns[i]
		a.served = true
		q.serving++
		n.meet(a.queue[0], func() {
			q.serving--
			q.turns = slices.DeleteFunc(q.turns, func(o *asker) bool { return o == a })
			q.sendToBack(a.party)
			a.queue[0] = demand{}
			if a.queue, a.served = a.queue[1:], false; len(a.queue) > 0 {
				q.turns = append(q.turns, a)
			}
			n.defend(q)
		})
	}
}

// meet drops a demand for a log if its asker was put out while it waited. The answer would have what was written since.
func (n *Node) meet(d demand, done func()) {
	if d.shows != nil && !frame.MayAudit(n.charter(), d.from.Member, d.shows.id) {
		done()
		return
	}
	d.meet(done)
}

func (q *demandQueue) sendToBack(p party) {
	var others, its []*asker
	for _, a := range q.turns {
		if a.party == p {
			its = append(its, a)
		} else {
			others = append(others, a)
		}
	}
	q.turns = append(others, its...)
}

func (n *Node) give(to transport.Peer, challenge wire.Hash, answer *evidence.Answer) {
	if answer == nil {
		return
	}
	if d := &n.defence; n.recentAnswer(challenge) == nil {
		if answer.Challenge != challenge { // one that was given before may still be being encoded
			answer.Challenge = challenge
		}
		d.recent = append(d.recent[max(0, len(d.recent)+1-maxRecent):], recentAnswer{answer, frame.Size(&frame.Evidence{Item: answer}), n.Host.Now()})
		for bytes, i := 0, len(d.recent)-1; i > 0; i-- {
			if bytes += d.recent[i].bytes; bytes > maxBuiltBytes {
				d.recent = slices.Delete(d.recent, 0, i)
				break
			}
		}
	}
	n.send(to, &frame.Evidence{Item: n.recentAnswer(challenge)})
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
	d.built.forget(now)
	d.recent = slices.DeleteFunc(d.recent, func(r recentAnswer) bool { return now-r.at > recentFor })
}

// nextBatch puts off an answer that is in memory already. It costs nothing to find, but megabytes to encode
// and send. So it keeps its turn for one batch, and no batch has more than maxBuilding of them.
func (n *Node) nextBatch(answer func()) { n.afterCommit = append(n.afterCommit, answer) }

// answerAudit answers a valid audit challenge: with the segment, or the releases that let this
// server drop it, or an admission that it is lost.
func (n *Node) answerAudit(to transport.Peer, id wire.Hash, ch *evidence.Challenge, done func()) {
	give := func(answer *evidence.Answer) {
		n.give(to, id, answer)
		done()
	}
	s, stream, from := n.byShard[ch.Shard], ch.Audit.Target.Stream, ch.Audit.From
	first, last, known := s.log.Span(stream.ID())
	if answer := n.recentAnswer(id); answer != nil {
		n.nextBatch(func() { give(answer) })
		return
	}
	if !known || from >= last.Position {
		give(&evidence.Answer{Loss: evidence.NewLoss(n.signer, stream, last.Position)})
		return
	}
	if !s.log.OpeningAt(first).Blank {
		first-- // the opening is in a segment of the stream before
	}
	start, end, retained := s.segmentAt(max(from, first), last)
	giveReleases := func() { give(&evidence.Answer{Releases: s.certificates.releases(n.charter())}) }
	if !retained {
		giveReleases()
		return
	}
	answer := new(evidence.Answer)
	if end.Position == last.Position && end.Position < ch.Audit.Target.Position {
		answer.Loss = evidence.NewLoss(n.signer, stream, end.Position)
	}
	s.buildSegment(start, end, 0, func(segment *evidence.Segment) {
		switch {
		case segment != nil:
			answer.Segment = segment
			give(answer)
		case s.log.Checkpoints[0].Position > start.Position: // dropped meanwhile
			giveReleases()
		default:
			done()
		}
	})
}

// logDemanded logs the input of a send challenge, again if it was logged before. A message
// is logged as unverified, and so has no effect.
func (s *shard) logDemanded(demand *evidence.SendDemand) *evidence.Answer {
	in, _ := replica.ParseInput(demand.Entry) // the challenge is valid
	var from arrival
	if demand.Sender != nil {
		sender, _ := s.replica.Gate().Sender(in, demand.Sender.Path, demand.Sender.Signature)
		s.n.witness.Compare(&sender)
		from = alone(demand.Sender)
	}
	logged := s.stepWith(in, from, demand.Values)
	if s.n.err != nil {
		return nil
	}
	return &evidence.Answer{Logged: new(s.authenticate(logged))}
}
