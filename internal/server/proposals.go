package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// The reference takes only so many writes beyond a shard's commit index, and holds only so many results for a
// follower to sign. It takes them first come first served, and logs a refusal of each of the others, which costs
// nearly as much as an answer. So those that would not fit wait here, unlogged, in a queue for each firm. Nothing
// else waits behind them, so a shard that is hot or stalled costs the server's other shards nothing.

// maxQueuedWeight bounds the writes that one firm has waiting for all of a server's shards, and
// likewise its reads. A call, or a KiB, is one.
const maxQueuedWeight = 1 << 15

// While writes wait, reads leave them half of the room for results. Every read that is under way makes a commit
// take longer, and writes would otherwise get an ever smaller share of a shard that is overloaded.
const keptForWrites = replica.MaxResultRoom / 2

// A proposalQueue is the requests that wait for room in one shard.
type proposalQueue struct {
	writes, reads fairQueue
	cutShort      bool // the last turn ended by its length, and not for want of room
}

// A fairQueue serves the firm that has had least.
type fairQueue struct {
	queues charter.PerFirm[firmProposals]
	level  int                   // how much the firm that was served last had had
	weight *charter.PerFirm[int] // that waits in all the server's queues of this kind
}

type firmProposals struct {
	waiting []proposal
	had     int // of the shard's room
}

type proposal struct {
	frame.Call
	since time.Duration
}

func proposalWeight(call *frame.Call) int { return 1 + (len(call.Request.Key)+len(call.Value))>>10 }

// admit returns the calls to step the reference on now, and keeps the others.
func (s *shard) admit(calls []frame.Call) []frame.Call {
	n := s.n
	if s.proposals == nil {
		if s.fit(calls) {
			return calls
		}
		s.proposals = &proposalQueue{writes: fairQueue{weight: &n.queuedWeight}, reads: fairQueue{weight: &n.queuedReads}}
		n.queueing = append(n.queueing, s)
	}
	now := n.Host.Now()
	n.activeAt = now
	var excess []frame.Call
	for _, call := range calls {
		q := &s.proposals.writes
		if call.Request.Op == replica.Get {
			q = &s.proposals.reads
		}
		if !q.add(n.charter().Member(call.Request.Client).Firm, proposal{call, now}) {
			excess = append(excess, call)
		}
	}
	clear(calls)
	return append(s.callUp(calls[:0], len(calls)+replica.MaxRequests, now), excess...)
}

func (s *shard) fit(calls []frame.Call) bool {
	weight, size := 0, 0
	for i := range calls {
		weight, size = weight+s.replica.Weigh(&calls[i].Request), size+replica.ResultSize(&calls[i].Request)
	}
	return size <= s.replica.ResultRoom() && (weight == 0 || weight <= s.room())
}

// callUp appends the calls that fit, and then those that have waited too long, up to a number. Were all the room
// filled at once, it would all come free at once, and the leader and its followers would take turns at being idle.
func (s *shard) callUp(calls []frame.Call, most int, now time.Duration) []frame.Call {
	writes, reads := &s.proposals.writes, &s.proposals.reads
	room, resultRoom := s.room(), s.replica.ResultRoom()
	calls = writes.serve(calls, most, func(q *replica.Request) (cost int, fits bool) {
		weight, size := s.replica.Weigh(q), replica.ResultSize(q)
		if fits = weight <= room && size <= resultRoom; fits {
			room, resultRoom = room-weight, resultRoom-size
		}
		return weight, fits
	})
	if writes.next() >= 0 && !s.rationed {
		resultRoom -= keptForWrites
	}
	calls = reads.serve(calls, most, func(q *replica.Request) (cost int, fits bool) {
		cost = replica.ResultSize(q)
		resultRoom -= cost
		return cost, resultRoom >= 0
	})
	if !s.rationed { // the reference has room for those, so it would not refuse them
		calls = writes.expire(calls, most, now)
	}
	calls = reads.expire(calls, most, now)
	if s.proposals.cutShort = len(calls) == most; writes.next() < 0 && reads.next() < 0 {
		s.proposals = nil
	}
	return calls
}

// add puts a call in its firm's queue, and reports whether it had a place.
func (q *fairQueue) add(firm charter.Firm, p proposal) bool {
	if *q.weight.Of(firm) >= maxQueuedWeight {
		return false
	}
	// A call points into its frame, which may be thousands of times its weight.
	p.Value, p.Request.Key, p.Request.Signature = slices.Clone(p.Value), slices.Clone(p.Request.Key), slices.Clone(p.Request.Signature)
	l := q.queues.Of(firm)
	l.waiting, l.had = append(l.waiting, p), max(l.had, q.level)
	*q.weight.Of(firm) += proposalWeight(&p.Call)
	return true
}

// serve appends calls, each from the firm that has had least, until there are most or reserve finds no room.
func (q *fairQueue) serve(calls []frame.Call, most int, reserve func(*replica.Request) (cost int, fits bool)) []frame.Call {
	for firm := q.next(); firm >= 0 && len(calls) < most; firm = q.next() {
		l := q.queues[firm]
		cost, fits := reserve(&l.waiting[0].Request)
		if !fits {
			break
		}
		q.level, l.had = l.had, l.had+cost
		calls = append(calls, q.take(firm))
	}
	return calls
}

// expire appends the calls that have waited too long.
func (q *fairQueue) expire(calls []frame.Call, most int, now time.Duration) []frame.Call {
	for firm, l := range q.queues {
		for len(calls) < most && len(l.waiting) > 0 && now-l.waiting[0].since >= maxProposalWait {
			calls = append(calls, q.take(firm))
		}
	}
	return calls
}

func (q *fairQueue) take(firm int) frame.Call {
	l := q.queues[firm]
	call := l.waiting[0].Call
	*(*q.weight)[firm] -= proposalWeight(&call)
	l.waiting[0], l.waiting = proposal{}, l.waiting[1:]
	return call
}

// next returns the firm whose turn it is, or -1 if nothing waits.
func (q *fairQueue) next() (firm int) {
	firm = -1
	for i, l := range q.queues {
		if len(l.waiting) > 0 && (firm < 0 || l.had < q.queues[firm].had) {
			firm = i
		}
	}
	return firm
}

// requeueCutShort sees to it that the next seal is not put off, if some calls could be served now.
func (n *Node) requeueCutShort() {
	for _, s := range n.queueing {
		if s.proposals != nil && s.proposals.cutShort {
			n.queue(s)
		}
	}
}

// serveQueuedProposals gives a turn to the shards that have calls waiting, and no new ones.
func (n *Node) serveQueuedProposals() {
	n.queueing = slices.DeleteFunc(n.queueing, func(s *shard) bool { return s.proposals == nil })
	for _, s := range n.queueing {
		n.queue(s)
	}
}
