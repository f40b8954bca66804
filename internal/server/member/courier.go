package member

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A courier sends all of a server's errands about transactions, and repeats each until it is answered or no longer wanted.
//
// It bounds the bytes under way, so that repeats cannot feed a backlog. Receipts go first, and then the oldest transaction's
// inquiries: if a backlog were served in turn, none of it would end before all did. A shard that does not answer gets one
// errand at a time, from a budget apart, and so holds up no other.
type courier struct {
	lanes   map[charter.Shard]*lane
	busy    []*lane               // those with errands
	open    map[wire.Hash]*errand // those that have been sent, by the request that a receipt will name
	bytes   int                   // under way
	probing int                   // likewise, to shards that do not answer
	hasNews bool                  // an errand has been queued since the last dispatch

	debtors []charter.ID    // the clients for whose transactions errands have waited long
	sought  []charter.Shard // see [Server.TakeSought]
}

// A lane is the errands to one shard.
type lane struct {
	shard    charter.Shard
	epoch    uint64 // the newest that is known, or 0
	members  [charter.Seats]charter.ID
	waiting  []*errand // by order
	underWay []*errand
	bytes    int // of those
	misses   int // in a row
	isBusy   bool
}

// learn takes a certified epoch, and reports whether it is news.
func (l *lane) learn(e *epoch.Epoch) (isNews bool) {
	if e.Number <= l.epoch {
		return false
	}
	l.epoch, l.members = e.Number, e.Seats.Servers()
	return true
}

// release gives back the room of an errand, if it is under way.
func (l *lane) release(e *errand) {
	if e.budget != nil {
		l.bytes -= e.size
		*e.budget -= e.size
		e.budget = nil
	}
}

func (c *courier) lane(s charter.Shard) *lane {
	if c.lanes == nil {
		c.lanes, c.open = map[charter.Shard]*lane{}, map[wire.Hash]*errand{}
	}
	if c.lanes[s] == nil {
		c.lanes[s] = &lane{shard: s}
	}
	return c.lanes[s]
}

func (c *courier) queue(e *errand, now time.Duration) {
	l := c.lane(e.request.Step.Shard)
	at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].order > e.order })
	e.since, l.waiting, c.hasNews = now, slices.Insert(l.waiting, at, e), true
	if !l.isBusy {
		l.isBusy, c.busy = true, append(c.busy, l)
	}
}

// dropIfUnwanted ends an errand that is no longer wanted, and reports whether it is over.
func (c *courier) dropIfUnwanted(e *errand) (isOver bool) {
	if !e.isOver && !e.isWanted() {
		c.end(e, nil)
	}
	return e.isOver
}

func (c *courier) end(e *errand, r *reply) {
	e.isOver = true
	for _, digest := range e.digests {
		delete(c.open, digest)
	}
	e.done(r)
}

// TickErrands follows the ticks of the Members.
func (s *Server) TickErrands() {
	c, now := &s.courier, s.Now()
	c.debtors = nil
	for _, l := range c.busy {
		c.takeBackLate(l, now, s.lastLatest)
		c.noteDebtors(l, now)
	}
	c.busy = slices.DeleteFunc(c.busy, func(l *lane) bool {
		l.isBusy = len(l.waiting)+len(l.underWay) > 0
		if !l.isBusy {
			l.misses = min(l.misses, 1) // nothing would show that it is back
		}
		return !l.isBusy
	})
	s.dispatch()
}

// SendErrands follows the steps of the Members, so that what they have posted waits for no tick.
func (s *Server) SendErrands() {
	if s.courier.hasNews {
		s.dispatch()
	}
}

// takeBackLate queues again the errands that have had no answer in time. They go last, so that one which can never be answered keeps no other back.
func (c *courier) takeBackLate(l *lane, now time.Duration, wall reference.Time) {
	hasMissed := false
	l.underWay = slices.DeleteFunc(l.underWay, func(e *errand) bool {
		if e.budget != nil && now >= e.dueAt {
			l.release(e)
			e.order, hasMissed = max(wall, e.request.Step.Txn.Deadline), true
			c.queue(e, now)
		}
		return e.budget == nil
	})
	if hasMissed {
		l.misses++
		l.waiting = slices.DeleteFunc(l.waiting, c.dropIfUnwanted)
	}
}

func (c *courier) noteDebtors(l *lane, now time.Duration) {
	for _, e := range l.waiting {
		client := e.request.Step.Txn.Client
		if l.misses > 0 { // the wait for a silent shard is nobody's debt
			e.since = now
		} else if now-e.since > debtAfter && !slices.Contains(c.debtors, client) {
			c.debtors = append(c.debtors, client)
		}
	}
}

// isInDebt reports whether a request prepares a transaction for a client whose earlier ones the server cannot end fast enough.
//
// Attack: a client only prepares, which is half the work of ending. Defence: its transactions are turned away, whoever carries them, until the server has caught up.
func (s *Server) isInDebt(q *reference.Request) bool {
	return q.Step != nil && q.Step.Prepare && q.Step.Txn != nil && slices.Contains(s.courier.debtors, q.Step.Txn.Client)
}

// budgetOf returns the count in which a lane's next errand goes, or nil if there is no room for it.
func (c *courier) budgetOf(l *lane) *int {
	budget, room := &c.bytes, laneBytes
	if l.misses > 0 {
		budget, room = &c.probing, 1
	}
	if *budget >= errandBytes || l.bytes >= room {
		return nil
	}
	return budget
}

// next returns the lane whose errand is to go first, or nil if none has both an errand and room.
func (c *courier) next() (first *lane) {
	for _, l := range c.busy {
		if len(l.waiting) > 0 && c.budgetOf(l) != nil && (first == nil || l.waiting[0].order < first.waiting[0].order) {
			first = l
		}
	}
	return first
}

// dispatch sends as many errands as there is room for.
func (s *Server) dispatch() {
	c := &s.courier
	c.hasNews = false
	for l := c.next(); l != nil; l = c.next() {
		e := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		if c.dropIfUnwanted(e) {
			continue
		}
		tries := max(e.tries, l.misses)
		e.tries++
		e.dueAt, e.budget = s.Now()+min(time.Duration(tries+1)*errandFirst, errandLast), c.budgetOf(l)
		l.underWay = append(l.underWay, e)
		l.bytes += e.size
		*e.budget += e.size
		s.deliver(e, tries)
	}
}

// hearReply ends the errand that a receipt answers, if that is open.
func (s *Server) hearReply(p reference.Receipt) {
	c := &s.courier
	shard, result, err := p.Open(s.Checker, epoch.Notarize)
	if err != nil || result.Vote == nil {
		return
	}
	e := c.open[result.Request]
	if e == nil || e.request.Step.Shard != shard {
		return
	}
	l, in := c.lane(shard), new(epoch.Epoch)
	in.Read(wire.NewReader(p.Proof))
	l.learn(in)
	l.misses = 0
	l.release(e)
	p.Result, p.Proof = slices.Clone(p.Result), slices.Clone(p.Proof) // or it would keep its whole frame
	c.end(e, &reply{result.Vote, result.Era, p})
	s.dispatch()
}
