// Package admission is a server's one scheduler. It decides which frame the server's goroutine handles next.
// It does no I/O and is given its time, so the simulator runs it too.
//
// A server works in rounds, each of which ends with a seal. Each firm has a queue for each [Class] of work, and each queue gets a quantum
// of time in each round. It pays for what its work is measured to take. So a flood of any kind delays the others by one quantum,
// and background work always gets its own. While work is left, the next round follows at once.
//
// New calls come last, because each brings work of all the other kinds. A firm's excess thus waits here,
// where nothing has been spent on it, and not between the members of a shard, where it would delay every firm.
// A call whose caller has given up meanwhile is dropped.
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

// quanta are the time that each of a firm's queues gets in a round. That for new calls is divided among the firms that have lately made any.
// Short rounds keep a flood from delaying the others, but cost more seals and syncs, so a firm that is alone gets long ones (journal/one-scheduler.md).
var quanta = [...]time.Duration{
	Control: 20 * time.Millisecond, Replication: 32 * time.Millisecond, Finishing: 10 * time.Millisecond,
	Background: 5 * time.Millisecond, NewCalls: 32 * time.Millisecond,
}

const (
	// One frame costs its firm at most mostOwed quanta, as the whole process may have been stopped meanwhile.
	mostOwed = 3
	// A firm has lately made calls if it has within lateRounds.
	lateRounds = 64
	// New calls are handled partCalls at a time. They pay leastCost for each unit of their [Weight], or their measured time if that is more.
	partCalls, leastCost = 32, 20 * time.Microsecond
	// orderedWeight is that of a call which is no direct read. It takes next to no time here, since its work comes later.
	orderedWeight = 4
)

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
	now     func() time.Duration
	classes [len(quanta)]class
	round   uint64
}

// New returns a scheduler that measures by a timer.
func New(now func() time.Duration) *Scheduler {
	s := &Scheduler{now: now}
	s.EndRound()
	return s
}

// Add queues a member's frame.
func (s *Scheduler) Add(sender *charter.Member, j Job) {
	class, whole := ClassOf(sender, j.Frame), &whole{done: j.Done}
	add := func(class Class, f frame.Frame) {
		whole.parts++
		s.classes[class].queueOf(sender).add(part{j.From, f, j.At, s.round, whole})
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
		if len(finishing) == 0 && len(fresh) <= partCalls {
			add(NewCalls, f)
			return
		}
		for ; len(fresh) > 0; fresh = fresh[min(len(fresh), partCalls):] {
			add(NewCalls, &frame.Requests{Calls: fresh[:min(len(fresh), partCalls)]})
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

// Serve handles all but new calls, as far as the quanta of this round go. It may be called whenever frames have come.
func (s *Scheduler) Serve(handle Handler) {
	for class := range NewCalls {
		s.serve(class, handle)
	}
}

// Admit does the same for new calls. The server then seals, and calls EndRound.
func (s *Scheduler) Admit(handle Handler) { s.serve(NewCalls, handle) }

func (s *Scheduler) serve(class Class, handle Handler) {
	c := &s.classes[class]
	for i := 0; c.count > 0 && i < len(c.queues); i++ {
		for q := c.queues[i]; !q.isEmpty() && q.credit > 0; c.count-- {
			p, began, least := q.pop(), s.now(), time.Duration(0)
			if class == NewCalls {
				least = time.Duration(max(p.prepare(began, s.round), 1)) * leastCost
			}
			handle(p.from, p.frame)
			took := s.now() - began
			q.credit -= max(least, min(took, mostOwed*c.quantum))
			p.whole.end(took)
		}
	}
}

// EndRound gives each queue its next quantum. None saves up more than one.
func (s *Scheduler) EndRound() {
	s.round++
	for class, quantum := range quanta {
		c := &s.classes[class]
		if Class(class) == NewCalls {
			quantum /= time.Duration(max(c.usedSince(s.round-min(s.round, lateRounds)), 1))
		}
		c.quantum = quantum
		for _, q := range c.queues {
			q.credit = min(q.credit+quantum, quantum)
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
