// Package admission is a server's one scheduler. It decides which frame the server's goroutine handles next.
// It does no I/O and is given its time, so the simulator runs it too.
//
// A server works in rounds, each of which ends with a seal. Each firm has a queue for each [Class] of work, and pays for the time
// that its work is measured to take. Every class but new calls is served as it comes, up to a quantum for each firm in each round.
// So a flood of any kind delays the others by one quantum, and background work always gets its own.
//
// New calls come last, because each brings work of all the other kinds. A round takes only as many as keep it short.
// The excess thus waits here, where the firms take turns and nothing has been spent on it, and not between the members of a shard,
// where it would delay every firm. A call whose caller has given up meanwhile is dropped.
package admission

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A Class is a kind of work. The earlier ones are served first.
type Class uint8

const (
	// Control is pings, and all that councillors send.
	Control Class = iota
	// Replication is all else that servers send.
	Replication
	// Finishing is the steps that end transactions, and so release locks.
	Finishing
	// Background is what clients send besides calls, and all that comes from members that are revoked or evicted.
	Background
	// NewCalls are the other calls of clients.
	NewCalls
)

const (
	// Round is how long a round's new calls and its seal are meant to take.
	Round = 20 * time.Millisecond
	// mostOwed bounds what one frame costs its firm, as the whole process may have been stopped meanwhile.
	mostOwed = 5 * Round

	// A round has room for calls of a weight between these. The least still pays for the round's seal and sync.
	leastRoom, mostRoom = 64, 2048
	// A firm's turn is for calls of this weight. Each unit costs it leastCost, or its measured time if that is more.
	// A write takes next to none here, since its work comes later.
	turnWeight, leastCost = 32, 10 * time.Microsecond
)

// quanta are the time that a firm gets in each round, or for new calls in each turn.
var quanta = [...]time.Duration{Control: Round, Replication: Round, Finishing: Round / 2, Background: Round / 4, NewCalls: turnWeight * leastCost}

// Weight is about what so many calls of so many bytes cost a server, in reads.
func Weight(calls, bytes int) int { return calls + bytes>>10 }

// ClassOf returns the class of a member's frame. [Scheduler.Add] itself picks the finishing steps out of new calls.
func ClassOf(sender *charter.Member, f frame.Frame) Class {
	_, isPing := f.(*frame.Ping)
	_, hasCalls := f.(*frame.Requests)
	switch {
	case IsPutOut(sender):
		return Background
	case isPing || sender.Role == charter.Councillor:
		return Control
	case sender.Role == charter.Server:
		return Replication
	case hasCalls:
		return NewCalls
	}
	return Background
}

// IsPutOut reports whether a member takes nothing from its firm's shares. Its key may be in a thief's hands.
func IsPutOut(m *charter.Member) bool {
	return m.Standing == charter.Evicted || m.Standing == charter.Revoked
}

// A Handler acts on a frame.
type Handler func(from transport.Peer, f frame.Frame)

// A Job is a frame that has been decoded.
type Job struct {
	From  transport.Peer
	Frame frame.Frame
	At    time.Duration // when it came
	// Done, if set, is told how long the frame took, once all of it has been handled. Until then it counts against its sender's bounds.
	Done func(took time.Duration)
}

// A Scheduler is for one goroutine. It holds whatever it is given, so its user bounds that.
type Scheduler struct {
	now      func() time.Duration
	classes  [len(quanta)]class
	room     int           // for the next round's new calls
	isLate   bool          // the last round has left some waiting
	admitted time.Duration // when this round began to take them
}

// New returns a scheduler that measures by a timer.
func New(now func() time.Duration) *Scheduler { return &Scheduler{now: now, room: mostRoom} }

// Add queues a member's frame.
func (s *Scheduler) Add(sender *charter.Member, j Job) {
	class, whole := ClassOf(sender, j.Frame), &whole{done: j.Done}
	add := func(class Class, f frame.Frame) {
		whole.parts++
		s.classes[class].queueOf(sender, quanta[class]).add(part{j.From, f, j.At, whole})
		s.classes[class].count++
	}
	switch f := j.Frame.(type) {
	case *frame.Bundle:
		for _, each := range f.Parts {
			add(class, each)
		}
	case *frame.Requests:
		if class != NewCalls {
			add(class, f)
			return
		}
		finishing, fresh := split(f.Calls)
		if len(finishing) > 0 {
			add(Finishing, &frame.Requests{Calls: finishing})
		}
		if len(finishing) == 0 && len(fresh) <= turnWeight {
			add(NewCalls, f)
			return
		}
		for ; len(fresh) > 0; fresh = fresh[min(len(fresh), turnWeight):] {
			add(NewCalls, &frame.Requests{Calls: fresh[:min(len(fresh), turnWeight)]})
		}
	default:
		add(class, f)
	}
}

// split parts the calls that finish transactions from the others, and keeps the order of each.
func split(calls []frame.Call) (finishing, fresh []frame.Call) {
	fresh = calls
	for i := range calls {
		switch isFinishing := calls[i].IsFinishing(); {
		case isFinishing && finishing == nil:
			finishing, fresh = append(finishing, calls[i]), append([]frame.Call(nil), calls[:i]...)
		case isFinishing:
			finishing = append(finishing, calls[i])
		case finishing != nil:
			fresh = append(fresh, calls[i])
		}
	}
	return finishing, fresh
}

// Serve handles all but new calls, as far as each firm's quantum for this round goes.
func (s *Scheduler) Serve(handle Handler) {
	for i := range NewCalls {
		c := &s.classes[i]
		for j := 0; c.count > 0 && j < len(c.queues); j++ {
			for q := c.queues[j]; !q.isEmpty() && q.credit > 0; {
				s.run(c, q, 0, handle)
			}
		}
	}
}

// Admit handles the new calls that this round has room for, the firms' in turn. The server then seals, and calls EndRound.
func (s *Scheduler) Admit(handle Handler) {
	c := &s.classes[NewCalls]
	s.admitted = s.now()
	for room := s.room; room > 0 && c.count > 0; {
		q := c.nextInTurn(quanta[NewCalls])
		weight := q.first().prepare(s.now(), s.isLate)
		s.run(c, q, time.Duration(1+weight)*leastCost, handle)
		if room -= 1 + weight; s.now()-s.admitted >= Round {
			break
		}
	}
	s.isLate = c.count > 0
}

// run handles the first part of a queue, and has its firm pay for it.
func (s *Scheduler) run(c *class, q *queue, least time.Duration, handle Handler) {
	p, began := q.pop(), s.now()
	c.count--
	handle(p.from, p.frame)
	took := s.now() - began
	q.credit -= max(least, min(took, mostOwed))
	p.whole.end(took)
}

// EndRound begins the next round. That has more room for new calls if this one was short, and less if it was long.
func (s *Scheduler) EndRound() {
	if s.admitted != 0 {
		took := min(max(s.now()-s.admitted, Round/2), 2*Round)
		s.room, s.admitted = min(max(int(time.Duration(s.room)*Round/took), leastRoom), mostRoom), 0
	}
	for i := range NewCalls {
		for _, q := range s.classes[i].queues {
			q.credit = min(q.credit+quanta[i], quanta[i])
		}
	}
}

// HasWork reports whether another round should follow at once. New calls count only if the server takes any.
func (s *Scheduler) HasWork(takesCalls bool) bool {
	for i := range s.classes {
		if s.classes[i].count > 0 && (takesCalls || Class(i) != NewCalls) {
			return true
		}
	}
	return false
}
