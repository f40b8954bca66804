package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// The reference takes only so many writes beyond a shard's commit index, first come
// first served, and logs a refusal of each of the others. So those that would not fit
// wait here, unlogged, in a queue for each firm. Nothing else waits behind them, so a shard
// that is hot or stalled costs the server's other shards nothing.

// maxQueuedWeight bounds what one firm has waiting for all of a server's shards. A call, or a KiB, is one.
const maxQueuedWeight = 1 << 15

// A proposalQueue is the writes that wait for room in one shard.
type proposalQueue struct {
	queues charter.PerFirm[firmProposals]
	level  int // how much the firm that was served last had had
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
	if s.proposals == nil {
		if s.fit(calls) {
			return calls
		}
		s.proposals = new(proposalQueue)
		s.n.queueing = append(s.n.queueing, s)
	}
	now := s.n.Host.Now()
	s.n.activeAt = now
	calls, excess := s.queueWrites(calls, now)
	return append(s.callUp(calls, now), excess...)
}

func (s *shard) fit(calls []frame.Call) bool {
	weight := 0
	for i := range calls {
		weight += s.replica.Weigh(&calls[i].Request)
	}
	return weight == 0 || weight <= s.room()
}

// queueWrites puts writes in their firms' queues, and returns the reads and the writes with no place.
func (s *shard) queueWrites(calls []frame.Call, now time.Duration) (reads, excess []frame.Call) {
	reads = calls[:0]
	for _, call := range calls {
		switch firm := s.n.charter().Member(call.Request.Client).Firm; {
		case call.Request.Op == replica.Get:
			reads = append(reads, call)
		case *s.n.queuedWeight.Of(firm) >= maxQueuedWeight:
			excess = append(excess, call)
		default:
			l := s.proposals.queues.Of(firm)
			l.waiting, l.had = append(l.waiting, proposal{call, now}), max(l.had, s.proposals.level)
			*s.n.queuedWeight.Of(firm) += proposalWeight(&call)
		}
	}
	clear(calls[len(reads):])
	return reads, excess
}

// callUp appends the writes that fit, each from the firm that has had least, and then
// those that have waited too long.
func (s *shard) callUp(calls []frame.Call, now time.Duration) []frame.Call {
	queues := s.proposals.queues
	take := func(firm int) {
		l := queues[firm]
		*s.n.queuedWeight[firm] -= proposalWeight(&l.waiting[0].Call)
		calls, l.waiting[0], l.waiting = append(calls, l.waiting[0].Call), proposal{}, l.waiting[1:]
	}
	for room := s.room(); ; {
		firm := s.proposals.next()
		if firm < 0 {
			s.proposals = nil
			return calls
		}
		l := queues[firm]
		weight := s.replica.Weigh(&l.waiting[0].Request)
		if room -= weight; room < 0 {
			break
		}
		s.proposals.level, l.had = l.had, l.had+weight
		take(firm)
	}
	if s.rationed { // the reference has room for them, so it would not refuse them
		return calls
	}
	for firm := range queues {
		for l := queues[firm]; len(l.waiting) > 0 && now-l.waiting[0].since >= maxProposalWait; {
			take(firm)
		}
	}
	return calls
}

// next returns the firm whose turn it is, or -1 if nothing waits.
func (c *proposalQueue) next() (firm int) {
	firm = -1
	for i := range c.queues {
		if l := c.queues[i]; len(l.waiting) > 0 && (firm < 0 || l.had < c.queues[firm].had) {
			firm = i
		}
	}
	return firm
}

// serveQueuedProposals gives a turn to the shards that have writes waiting, and no new calls.
func (n *Node) serveQueuedProposals() {
	n.queueing = slices.DeleteFunc(n.queueing, func(s *shard) bool { return s.proposals == nil })
	for _, s := range n.queueing {
		n.queue(s)
	}
}
