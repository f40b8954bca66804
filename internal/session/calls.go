package session

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

const (
	maxCalls   = 1 << 17                // under way at once; more are refused
	firstWait  = 700 * time.Millisecond // for a reply, before trying elsewhere; it grows
	maxPause   = 200 * time.Millisecond // after a refusal
	probeEvery = 200 * time.Millisecond
)

const whyUnanswered = "no server answered"

// shard is a client's knowledge of one shard.
type shard struct {
	id          charter.Shard
	seats       [charter.Seats]charter.ID
	leader      int // a guess
	down        bool
	tryAt       time.Duration // while it is down
	flow        flow
	servedAt    time.Duration // when a receipt last came
	relayAt     time.Duration // when a call may next be relayed
	relayCredit int           // calls that may be relayed before then
	water       highWater
	landmarks   landmarks
	survey      *survey // the last, or nil

	session, next uint64  // the next write's name (R3)
	numbered      []*call // this session's writes, from the first that is undecided
	firstSeq      uint64  // the lowest number for a write, by a receipt that tells of a waiver
	waiting       []*call // for a number
	backlog       []*call // for room in a server's window

	// A client with thousands of shards finds each cold, and what lies elsewhere in memory
	// colder still. So short lists start here, beside what nearly every reply needs.
	few     struct{ numbered, waiting, backlog [2]*call }
	sighted *sighted // that was used last, or nil
}

type callKey struct {
	shard               charter.Shard
	nonce, session, seq uint64
}

// A call is an operation under way. A retry sends the very same signed request, so
// it is always safe.
type call struct {
	request   replica.Request
	value     []byte
	shard     *shard
	done      func(*Result, error) // nil once it is called
	deadline  time.Duration
	shedAt    time.Duration // half way there
	startedAt time.Duration
	queued    bool          // in its shard's backlog
	after     [2]*milestone // the highest of its shard when it began, and the highest that was confirmed; or nil
	landmarks landmarks     // of its shard, when it was first sent
	sighting  sighting      // and the heads that its witnesses had shown

	lastReading    uint64 // the number of the Session's, when it began
	unseen         bool   // these three are its Op's
	basis          *Result
	awaitsPremises bool

	active, dormant bool // listed as such in the Session

	at         *server       // where the attempt in flight went, or nil
	sentAt     time.Duration // and when
	actAt      time.Duration // when that attempt times out or the next begins; 0 if neither is due
	batch      uint64        // that it went in
	turnedAway int           // times, by a Busy
	detour     bool          // the next attempt avoids the likely leader
	refusals   int
	timeouts   int
	why        string // the last reason for not being done
	sent       bool   // it has left this client, so a write may be in a log whatever any server says

	partial   *Result // a reply whose value is being fetched
	digest    wire.Hash
	partialOf time.Duration // when the attempt was sent during which that came
}

// push appends a call to a list that is used up from its front.
func push(list []*call, c *call, few *[2]*call) []*call {
	if len(list) == 0 {
		list = few[:0]
	}
	return append(list, c)
}

func (c *call) key() callKey {
	return callKey{c.shard.id, c.request.Nonce, c.request.Session, c.request.Seq}
}

// inDoubt reports whether the call is a write that may have applied.
func (c *call) inDoubt() bool { return c.sent && c.request.Op != replica.Get }

// attemptWait returns how long to wait for a reply before trying elsewhere. That doubles with each time-out, but a long
// wait takes only half of the time that is left. Followers replace a leader that gives no receipts after about
// seven seconds, and a call that was still waiting for that one would fail although the shard serves again.
func (c *call) attemptWait(now time.Duration) time.Duration {
	return min(firstWait<<min(c.timeouts, 3), max(2*firstWait, (c.deadline-now)/2))
}

// backOff counts a refusal, and puts off the next attempt for longer with each.
func (c *call) backOff(now time.Duration) {
	c.actAt = now + min(maxPause, time.Millisecond<<min(2*c.refusals, 10))
	c.refusals++
}

// MaxTimeout stands for any longer one, whose deadline could overflow.
const MaxTimeout = 100 * 365 * 24 * time.Hour

// Start begins an operation that has passed its Check, and calls done exactly once.
func (s *Session) Start(op Op, timeout time.Duration, done func(*Result, error)) {
	if err := replica.Knows(s.charter().Rules()); err != nil { // it could not judge a server's log
		done(nil, fmt.Errorf("%w: the union has switched to an %w", ErrRefused, err))
		return
	}
	if s.underWay >= maxCalls {
		done(nil, fmt.Errorf("%w: too many operations are under way; send fewer", ErrRefused))
		return
	}
	h := s.shard(s.charter().ShardOf(wire.Sum(op.Key)))
	if len(h.waiting)+len(h.backlog) >= maxBacklog {
		done(nil, fmt.Errorf("%w: too many operations wait for shard %d; send fewer", ErrRefused, h.id))
		return
	}
	s.begin(h, op, min(timeout, MaxTimeout), done)
}

func (s *Session) shard(id charter.Shard) *shard {
	if s.shards[id] == nil {
		s.shards[id] = &shard{id: id, seats: s.charter().Seats(id), session: s.first}
	}
	return s.shards[id]
}

// begin starts a call. Its done is called later, and never before begin returns.
func (s *Session) begin(h *shard, op Op, timeout time.Duration, done func(*Result, error)) {
	now := s.Host.Now()
	c := &call{
		request: replica.Request{Op: op.Kind, Client: s.signer.Member, Key: op.Key, If: op.If, Heads: op.Heads},
		value:   op.Value, shard: h, after: [...]*milestone{h.water.reached, h.water.confirmed}, done: done, deadline: now + timeout, shedAt: now + timeout/2, startedAt: now, why: whyUnanswered,
		lastReading: s.readings.last, unseen: op.Unseen, basis: op.Basis, awaitsPremises: op.AwaitsPremises,
	}
	s.underWay++
	s.activate(c)
	if !c.request.IsPlainGet() {
		c.request.SetTime(s.Clock().UnixMilli())
	}
	if op.If {
		c.request.Expect = op.Expect
	}
	if op.Kind == replica.Put {
		c.request.Value, c.request.Size = wire.Sum(op.Value), uint32(len(op.Value))
	}
	switch {
	case op.Kind == replica.Get && s.revoked():
		s.endRevoked(c)
	case op.Kind == replica.Get:
		c.request.Nonce = s.Host.Random()
		s.launch(c)
	case s.charter().May(s.signer.Member, true, op.Key):
		s.admitWrite(c)
	default:
		s.holdForbidden(c)
	}
}

func (s *Session) queueWrite(c *call) {
	c.shard.waiting = push(c.shard.waiting, c, &c.shard.few.waiting)
	s.number(c.shard)
}

func (s *Session) activate(c *call) {
	if !c.active {
		c.active, s.active = true, append(s.active, c)
	}
}

func (s *Session) launch(c *call) {
	s.calls[c.key()] = c
	s.enqueue(c)
}

// number gives sequence numbers to as many of a shard's waiting writes as its window allows.
func (s *Session) number(h *shard) {
	for len(h.numbered) > 0 && h.numbered[0].done == nil {
		h.numbered[0], h.numbered = nil, h.numbered[1:]
	}
	if first := max(h.firstSeq, replica.FirstSeq(s.charter().Roster(h.id))); h.next < first {
		// A write from after a waiver says that the client is done with all before it. The shard could then no longer tell that one of those was never applied.
		if len(h.numbered) > 0 {
			return
		}
		h.next = first
	}
	for len(h.waiting) > 0 && len(h.numbered) < replica.Window {
		c := h.waiting[0]
		if h.waiting[0], h.waiting = nil, h.waiting[1:]; c.done == nil {
			continue
		}
		q := &c.request
		q.Session, q.Seq, q.Done, q.Signature = h.session, h.next, h.next-uint64(len(h.numbered)), nil
		h.next, h.numbered = h.next+1, push(h.numbered, c, &h.few.numbered)
		s.launch(c)
	}
}

// route returns the server in a seat, or the next if that one is no use.
func (s *Session) route(h *shard, seat int, now time.Duration) *server {
	var fallback *server
	for i := range h.seats {
		v := s.server(h.seats[(seat+i)%len(h.seats)])
		switch {
		case s.shunned(v.id):
		case !v.silent:
			return v
		case now >= v.probeAt:
			v.probeAt = now + probeEvery
			s.send(v.id, &frame.StatusAsk{})
			fallthrough
		default:
			if fallback == nil {
				fallback = v
			}
		}
	}
	if fallback == nil {
		return s.server(h.seats[0])
	}
	return fallback
}

func (h *shard) moveOnFrom(v *server) {
	h.leader = (slices.Index(h.seats[:], v.id) + 1) % len(h.seats)
}

func (s *Session) finish(c *call, result *Result, err error) {
	done := c.done
	s.underWay--
	s.land(c)
	if s.calls[c.key()] == c {
		delete(s.calls, c.key())
	}
	if c.done, c.value = nil, nil; c.request.Op != replica.Get {
		s.number(c.shard)
	}
	if result != nil && !c.unseen {
		s.Shown(result)
	}
	done(result, err)
}

func (s *Session) giveUp(c *call) {
	kind := ErrRefused
	if c.inDoubt() {
		kind = ErrUnknown
	}
	if s.goneBack(c.shard) {
		c.why = c.shard.water.whyGoneBack()
	} else if s.stopped(c.shard, s.Host.Now()) {
		c.why = whyStopped
	}
	s.finish(c, nil, fmt.Errorf("%w (shard %d: %s)", kind, c.shard.id, c.why))
}

// Abandon fails every call that is under way.
func (s *Session) Abandon() {
	for _, d := range s.dormant {
		s.activate(d.call)
	}
	for _, c := range s.active {
		if c.done != nil {
			c.why = "the client was closed"
			s.giveUp(c)
		}
	}
}

// tickCalls retries the calls whose attempt or pause is over, and gives up those whose
// time is.
func (s *Session) tickCalls(now time.Duration) {
	s.active = slices.DeleteFunc(s.active, func(c *call) bool {
		if c.active = c.done != nil && (c.at != nil || c.actAt != 0); !c.active && c.done != nil && !c.dormant {
			c.dormant, s.dormant = true, append(s.dormant, dormantCall{c, now})
		}
		return !c.active
	})
	for _, c := range s.active {
		switch {
		case c.done == nil:
		case s.endIfTurnedAway(c, now):
			s.retry(c, now)
		case now >= c.deadline:
			s.giveUp(c)
		case c.at != nil && c.at.silent && c.sentAt < c.at.silentAt && now < c.actAt:
			// Another call has waited for that server in vain, so this one need not.
			s.land(c)
			s.retry(c, now)
		case c.actAt == 0 || now < c.actAt:
		case s.revoked():
			s.endRevoked(c)
		case c.at != nil:
			c.timeouts++
			c.at.shrink(c.sentAt, now)
			s.unanswered(c, c.at.heardAt <= c.sentAt)
			fallthrough
		default:
			s.retry(c, now)
		}
	}
	for _, v := range s.servers {
		v.busy = v.busy[:0]
	}
	s.tickBacklogs(now)
}

// Closed tells the session that its connection to a server broke.
func (s *Session) Closed(id charter.ID) {
	v := s.server(id)
	v.disconnected(s.Host.Now())
	s.hurryReports(v)
	for _, c := range s.active {
		if c.done != nil && c.at == v {
			s.unanswered(c, true)
			c.backOff(s.Host.Now())
		}
	}
}
