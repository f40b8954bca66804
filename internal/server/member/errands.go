package member

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An errand is a step that a server sends in its own name. The member that gets its result sends the receipt back in another.
// So the asker needs to know nothing of the other shard's epoch. Its nonce has the shard to send that to, a kind, and random bytes.
type errand struct {
	request  reference.Request
	isWanted func() bool
	done     func(*reply) // with nil if it is no longer wanted, and then it must add no errand

	order   reference.Time // the lowest goes first
	since   time.Duration  // when it joined its lane
	digests []wire.Hash    // of the requests that were sent for it
	size    int
	tries   int
	dueAt   time.Duration
	budget  *int // in which it counts while it is under way
	isOver  bool
}

// A reply is what a shard has said to an errand.
type reply struct {
	*reference.Vote
	era     int
	receipt reference.Receipt
}

// The kinds of errand.
const (
	plainErrand   byte = iota // asks for a report, or brings one into a ledger
	awaitedErrand             // a courier awaits its receipt
	errandReply               // brings that, with no transaction, and is never ordered
	agingErrand               // a leader's to its own shard (aging.go)

	kindAt = 4 // in the nonce
)

// newErrand returns one that brings a shard some receipts, or none, and hears its vote.
//
// Attack: steps are unsigned, so that shard's leader orders the errand in advance, and later answers with the old receipt. Defence: it cannot guess the nonce.
func (m *Member) newErrand(t *reference.Txn, to charter.Shard, receipts []reference.Receipt, isWanted func() bool, done func(*reply)) *errand {
	e := &errand{request: t.Ask(m.srv.Self.Server, to, receipts...), isWanted: isWanted, done: done}
	e.size = replyBytes + e.request.Step.Size()
	if len(receipts) == 0 {
		e.order = t.Deadline
	}
	back := m.shard
	if back == to { // no plain reply goes from a shard to itself, and any shard will do for the courier
		back = charter.Shard((int(to) + 1) % m.srv.Checker.Charter().Shards())
	}
	binary.BigEndian.PutUint32(e.request.Nonce[:], uint32(back))
	e.request.Nonce[kindAt] = awaitedErrand
	m.srv.Random(e.request.Nonce[kindAt+1:])
	return e
}

// post takes an errand, which leaves at the next dispatch.
func (s *Server) post(e *errand) { s.courier.queue(e, s.Now()) }

// deliver sends an errand once.
func (s *Server) deliver(e *errand, tries int) {
	step := e.request.Step
	if len(e.digests) == 0 {
		s.courier.await(e, &e.request)
	}
	for _, id := range s.addressees(step.Shard, tries) {
		s.sendErrand(id, e.request)
	}
}

func (c *courier) await(e *errand, q *reference.Request) {
	if digest := q.Digest(); c.open[digest] == nil {
		c.open[digest], e.digests = e, append(e.digests, digest)
	}
}

// addressees returns a shard's leader for a first try, and after that all its members. If no epoch is known it goes by the home.
// The shard may have moved, so a repeat has the council asked too. Later ones try the candidates in turn, in case no councillor answers.
func (s *Server) addressees(shard charter.Shard, tries int) []charter.ID {
	c, union := &s.courier, s.Checker.Charter()
	members := c.lane(shard).members
	if c.lane(shard).epoch == 0 {
		members = union.Home(shard)
	}
	if tries == 0 {
		return members[:1]
	}
	if !slices.Contains(c.sought, shard) {
		c.sought = append(c.sought, shard)
	}
	candidates := union.Candidates(shard)
	if further := candidates[tries%len(candidates)]; tries > 1 && !slices.Contains(members[:], further) {
		return append(members[:], further)
	}
	return members[:]
}

// TakeSought returns the shards to which errands were repeated since it was last called. The council is to be asked where they sit.
func (s *Server) TakeSought() (shards []charter.Shard) {
	shards, s.courier.sought = s.courier.sought, nil
	return shards
}

// Locate has errands go by an epoch, if it is news and is certified.
func (s *Server) Locate(e *epoch.Certified) {
	if e.Number > s.courier.lane(e.Shard).epoch && e.CheckNew(s.Checker) == nil {
		s.courier.redirect(&e.Epoch)
	}
}

// redirect takes a certified epoch. What is under way to an earlier one is sent again at the next tick.
func (c *courier) redirect(to *epoch.Epoch) {
	if l := c.lane(to.Shard); l.learn(to) {
		for _, e := range l.underWay {
			e.dueAt = 0
		}
	}
}

func (s *Server) sendErrand(to charter.ID, q reference.Request) {
	c := &frame.Call{Request: q, Shard: q.Step.Shard}
	if to != s.Self.Server {
		s.Out.Forward(to, c)
	} else if from := (transport.Peer{Member: to}); !s.TakeReply(from, &q) {
		s.MemberOf(c.Shard).Call(from, c)
	}
}

func (s *Server) isErrand(q *reference.Request) bool {
	return q.Step != nil && s.Checker.Charter().Is(q.Client, charter.Server)
}

// TakeReply reports whether a request is a server's reply about a transaction, and if so gives it to the courier. No Member is to get it.
func (s *Server) TakeReply(from transport.Peer, q *reference.Request) (isReply bool) {
	if from.Member != q.Client || !s.isErrand(q) || len(q.Step.Receipts) != 1 {
		return false
	}
	if kind := q.Nonce[kindAt]; kind == errandReply || kind == plainErrand && q.Step.Txn != nil {
		s.hearReply(q.Step.Receipts[0])
		return true
	}
	return false
}

// takeErrand takes one from the server that has made it.
func (m *Member) takeErrand(c call) {
	switch {
	case m.state == Joining:
		m.early.add(m.srv, c)
	case m.state != Open:
	case m.leader != nil:
		m.leader.queue.add(m.srv, c)
	case c.from.Member == m.srv.Self.Server: // the leader will not see it as forwarded, and so owes no reply
		if c.Request.Nonce[kindAt] == plainErrand { // a courier sends to the leader itself
			m.srv.Out.Forward(m.epoch.Leader(), c.Call)
		}
	default:
		m.follower.forward(c)
	}
}

// answer sends a result to whoever has brought the request.
func (m *Member) answer(to transport.Peer, q *reference.Request, v *epoch.Vouches, a frame.Answer, load func(*reference.Record) reference.Value) {
	if to.Member != q.Client || !m.srv.isErrand(q) {
		m.srv.Out.Answer(to, v, a, load)
		return
	}
	if q.Nonce[kindAt] == agingErrand {
		if to.Member == m.srv.Self.Server && m.leader != nil {
			m.leader.aging.hear(q, &a.Result, epoch.Carry(m.epoch, v, a.Encoded, a.Path))
		}
		return
	}
	asker, isAwaited := charter.Shard(binary.BigEndian.Uint32(q.Nonce[:])), q.Nonce[kindAt] == awaitedErrand
	isInquiry := len(q.Step.Receipts) == 0 && asker != m.shard
	if int(asker) >= m.srv.Checker.Charter().Shards() || !isAwaited && !isInquiry {
		return
	}
	back := q.Step.Txn.Ask(m.srv.Self.Server, asker, epoch.Carry(m.epoch, v, a.Encoded, a.Path))
	if isAwaited {
		back.Step.Txn, back.Nonce[kindAt] = nil, errandReply
	}
	m.srv.sendErrand(to.Member, back)
}
