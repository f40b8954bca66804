package session

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// What a client makes of each reply, and of none.

// hear takes in a parcel of replies.
func (s *Session) hear(p *frame.Parcel) {
	if !chain.Accountable {
		for i := range p.Items {
			s.replied(p.Seal.Server, p, &heldReceipt{point: i})
		}
		return
	}
	if len(p.Items) == 0 || s.shunned(p.Seal.Server) {
		return
	}
	if *s.unacceptedOf(p.Seal.Server)+len(p.Items) > maxUnaccepted {
		s.hearAcceptedOnly(p.Seal.Server, p)
		return
	}
	receipts := make([]heldReceipt, len(p.Items))
	parcel := s.holdInMemory(p, receipts, false)
	for i := range receipts {
		s.replied(p.Seal.Server, p, &receipts[i])
	}
	s.spool(parcel)
	s.charge(parcel)
}

// maxUnaccepted bounds what a client holds of one firm's besides the results that it accepted. Nothing
// was done on the strength of those, and a rogue could sign any number, to crowd out the receipts that matter.
const maxUnaccepted = 1 << 15

func (s *Session) unacceptedOf(server charter.ID) *int {
	return s.ledger.unaccepted.Of(s.charter().Member(server).Firm)
}

// hearAcceptedOnly acts on a parcel's replies, and keeps only the results that it accepts.
func (s *Session) hearAcceptedOnly(bringer charter.ID, p *frame.Parcel) {
	for i := range p.Items {
		if p.Items[i].Reply != nil {
			s.hearIfAccepted(bringer, p, i)
		}
	}
}

func (s *Session) hearIfAccepted(bringer charter.ID, p *frame.Parcel, i int) {
	one := []heldReceipt{{point: i}}
	if s.replied(bringer, p, &one[0]); one[0].accepted {
		s.holdAccepted(p.Receipt(i), one)
	}
}

// signedByTwo reports whether a reply has the signatures of two of its shard's present holders.
// A former holder need not be of another firm than a present one.
func (s *Session) signedByTwo(p *frame.Parcel, item *frame.Item, h *shard) bool {
	holds := func(id charter.ID) bool { return slices.Contains(h.seats[:], id) && !s.shunned(id) }
	return holds(p.Seal.Server) && (!chain.Accountable || item.Ack != nil && holds(item.Ack.Authenticator.Stream.Server))
}

// replied acts on one item of a parcel.
func (s *Session) replied(bringer charter.ID, p *frame.Parcel, h *heldReceipt) {
	i := h.point
	item, v := &p.Items[i], s.server(p.Seal.Server)
	reply := item.Reply
	if reply == nil {
		return
	}
	q, id := &reply.Request, p.Seal.Points[i].Shard
	c := s.calls[callKey{id, q.Nonce, q.Session, q.Seq}]
	if item.Ack != nil || !reply.Status.Succeeded() || !chain.Accountable {
		s.noteFlow(id, v, reply) // even if it comes too late, as under overload all may
	}
	var mine, theirs [160]byte
	if c != nil && !bytes.Equal(c.request.AppendBody(mine[:0]), q.AppendBody(theirs[:0])) {
		c = nil
	}
	// With an acknowledgement by a former holder it may be true, from an honest server's displaced process. No one firm can make both signatures.
	if chain.Accountable && item.Ack == nil && reply.Status.Succeeded() {
		s.noteUnsigned(c, p, i)
	}
	if c == nil {
		return
	}
	switch signed := s.signedByTwo(p, item, c.shard); {
	case signed && reply.Status.Succeeded() && !item.Whole && c.fetchesValue():
		return // a rogue could repeat such a result without end
	case signed && reply.Status.Succeeded():
		if !s.follows(c, bringer, p, h) {
			return
		}
	case signed && reply.Status == replica.Expired && reply.Record.Revision > q.Seq:
		h.accepted = true
		s.renumber(c, reply.Record.Revision, h)
		return
	case signed && reply.Status == replica.Expired:
		s.expired(c, reply.Index)
		return
	case reply.Status.Succeeded():
		s.unacceptable(c, p, i)
		return
	default:
		if c.at == v {
			s.refused(c, reply)
		}
		return
	}
	c.shard.servedAt, c.shard.relayCredit = s.Host.Now(), 0
	h.accepted = true
	if item.Ack != nil {
		h.countersigner, h.signers = item.Ack.Authenticator.Stream.Server, signersOf(bringer, p, i)
	}
	h.calledAt = c.startedAt
	if reply.Status == replica.Conflict && c.after[0] != nil {
		h.after = c.after[0].point()
	}
	s.noteSequel(reply, h)
	c.shard.noteResult(p, i)
	s.spot(p, i)
	if c.shard.down {
		c.shard.down, s.sendable = false, true
	}
	v.grow(v.heardAt)
	c.shard.leader = max(0, slices.Index(c.shard.seats[:], v.id))
	if err := s.checkCondition(c); err != nil && reply.Changed() {
		s.finish(c, nil, err)
		return
	}
	result := &Result{
		Conflict: reply.Status == replica.Conflict, Found: reply.Record.Revision != 0, Revision: reply.Record.Revision, Index: reply.Index,
		Created: reply.Record.Created, Version: reply.Record.Version, Writer: charter.ID(reply.Record.Writer), Heads: reply.Heads,
		charter: s.charter(), parcel: p.Seal, point: i, entry: item.Entry, ack: item.Ack, path: item.Path, held: h, doubt: s.doubtOf(c, reply),
	}
	if !item.Whole {
		// Bytes that miss their digest are no value at all, but any replica may have it.
		c.partial, c.digest, c.why = result, reply.Record.Value, "no replica supplied the value that the reply named"
		c.partialOf = c.sentAt
		for _, id := range c.shard.seats {
			s.send(id, &frame.ValueAsk{Shard: c.shard.id, Key: q.Key, Revision: result.Revision, Digest: c.digest})
		}
		return
	}
	if reply.Found() {
		result.Value = item.Values[0]
	}
	s.finish(c, result, nil)
}

// fetchesValue reports whether the call's present attempt has had a result without its value.
func (c *call) fetchesValue() bool { return c.partial != nil && c.partialOf == c.sentAt }

func (s *Session) supplied(f *frame.Value) {
	for _, c := range s.active {
		if c.done != nil && c.partial != nil && c.digest == f.Digest {
			c.partial.Value = slices.Clone(f.Value) // each caller may change its own
			s.finish(c, c.partial, nil)
		}
	}
}

// unacceptable handles a result that lacks a second signature which this client can accept. Either the
// client has yet to hear of a move, or the server is lying, and then its witnesses can prove that.
func (s *Session) unacceptable(c *call, p *frame.Parcel, i int) {
	v, now := s.server(p.Seal.Server), s.Host.Now()
	s.inquire(v)
	if item := &p.Items[i]; len(item.Entry) <= evidence.MaxReply && now >= v.handOverAt {
		v.handOverAt = now + probeEvery // the others go with the reports
		reply := evidence.Receipt{Authenticator: p.Seal.Authenticator(i), Entry: item.Entry}
		for _, id := range s.charter().Residents(c.shard.id, v.id) {
			s.send(id, &frame.Receipts{Receipts: []evidence.Receipt{reply}})
		}
	}
	if c.at == v {
		s.land(c)
		c.why = s.name(v) + " gave a result that no second firm has signed"
		c.backOff(now)
	}
}

// refused sets when and where to try a call again, by the reason for its refusal.
func (s *Session) refused(c *call, reply *replica.Reply) {
	h, v := c.shard, c.at
	s.land(c)
	c.why = s.name(v) + " answered: " + reply.Status.String()
	if c.backOff(s.Host.Now()); c.refusals > 2 || reply.Status == replica.Waiting || reply.Status == replica.Denied {
		s.inquire(v)
	}
	switch reply.Status {
	case replica.Denied:
		s.denied(c, v)
	case replica.NotLeader, replica.Waiting:
		h.down = h.down || c.refusals+c.timeouts >= downAfter
		if hint := reply.Index; reply.Status == replica.Waiting || hint == 0 || hint > charter.Seats {
			h.moveOnFrom(v)
		} else if h.leader = int(hint - 1); c.refusals <= 2 {
			s.enqueue(c)
		}
	case replica.Busy:
		if c.refusals > 1 { // a new leader says it once
			v.shrink(c.sentAt, s.Host.Now())
		}
	case replica.Expired: // with one signature it is no more than a refusal
		h.moveOnFrom(v)
	}
}

// denied ends a call if this client's charter forbids it too. If not, one of the
// two has yet to hear of an amendment, or the server is lying.
func (s *Session) denied(c *call, v *server) {
	q := &c.request
	switch {
	case s.charter().May(q.Client, q.Op != replica.Get, q.Key):
		c.shard.moveOnFrom(v)
	case q.Op != replica.Get:
		s.giveUp(c) // it left before the amendment was known, and may have applied
	default:
		s.finish(c, nil, s.denial())
	}
}

// An ended write is one that a waiver has ended unapplied, by a receipt that is yet to be confirmed.
type ended struct {
	call    *call
	receipt *heldReceipt
}

// renumber has a write sent again under a number from after the shard's last waiver. Two firms have signed that it
// was not applied under its old number. But after a fork the third may have applied it, so the receipt must be confirmed first.
func (s *Session) renumber(c *call, first uint64, receipt *heldReceipt) {
	c.shard.firstSeq = max(c.shard.firstSeq, min(first, 1<<61))
	c.shard.water.toldOfWaiver = max(c.shard.water.toldOfWaiver, replica.WaiverOfSeq(first))
	c.shard.down, s.sendable = false, true
	again := &call{request: c.request, value: c.value, shard: c.shard, after: c.after, landmarks: c.landmarks, sighting: c.sighting, done: c.done, deadline: c.deadline, shedAt: c.shedAt, startedAt: c.startedAt, sent: true}
	again.lastReading, again.basis = c.lastReading, c.basis
	again.why = "a waiver has ended it, and that is not confirmed"
	c.done = func(*Result, error) {}
	s.underWay++
	s.finish(c, nil, nil)
	s.activate(again)
	s.ended = append(s.ended, ended{again, receipt})
	s.inquireAnywhere()
}

// tickEnded lets go the writes whose end is confirmed, and gives up those whose end never will be.
func (s *Session) tickEnded(now time.Duration) {
	all := s.ended
	s.ended = nil
	for _, e := range all {
		switch {
		case e.call.done == nil:
		case e.receipt.missed || now >= e.call.deadline:
			s.giveUp(e.call)
		case e.receipt.left == 0:
			s.queueWrite(e.call)
		default:
			s.ended = append(s.ended, e)
		}
	}
}

// expired ends a write whose session the shard has closed, to make room for others under the same
// key. A copy may have applied before that, so it is never signed anew. Later writes go in a new session,
// above the highest that the shard knows, so that it is the last to be closed.
func (s *Session) expired(c *call, highest uint64) {
	h := c.shard
	if highest = max(highest, h.session); c.request.Session == h.session && highest < 1<<62-1<<41 {
		h.session, h.next, h.numbered = highest+1+s.Host.Random()>>28, 0, nil
	}
	c.why = "the shard has closed this client's session, perhaps as over eight processes write with one key"
	s.giveUp(c)
}

// unanswered ends an attempt with a challenge (R11).
func (s *Session) unanswered(c *call, silent bool) {
	v := c.at
	s.land(c)
	c.why = s.name(v) + " did not answer"
	c.shard.moveOnFrom(v)
	if silent && !v.silent {
		v.silent, v.silentAt = true, s.Host.Now()
	}
	c.shard.down = c.shard.down || silent && c.refusals+c.timeouts >= downAfter
	s.inquireAnywhere()
	s.challenge(v, c, silent)
}

// challenge has a server log a call, unless it owes this client an answer already.
func (s *Session) challenge(v *server, c *call, silent bool) {
	if v.challenged || !chain.Accountable {
		return
	}
	q, value := c.request, c.value
	if silent && q.Op != replica.Get {
		// A challenge travels far with its value. For mere silence a read does as well.
		q, value = replica.Request{Op: replica.Get, Client: q.Client, Key: q.Key, Nonce: s.Host.Random()}, nil
	}
	in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{q}}
	demand := &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{slices.Clone(value)}}
	v.challenged = true
	s.disputes.Ask(&evidence.Challenge{Accused: v.id, Shard: c.shard.id, Send: demand}, func(*evidence.Answer, evidence.Outcome) {
		v.challenged = false
	})
}
