package loop

import (
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// Clients' requests wait in a server's admission queue, in a queue for each firm, until the
// owner has room for them. A batch that finds its queue long is turned away unread,
// so a flood costs little, and fills no queue but its own firm's.
const (
	maxQueueWait   = 150 * time.Millisecond
	maxQueueWeight = 4096
	// quantum is the weight that a queue is served in one turn.
	quantum = 16
	// A batch that takes the owner longer than weightTime for each of its weight counts by its time, so no kind of request
	// is cheaper for its firm than for the server. The process may have been stopped meanwhile, so that has a bound.
	weightTime, maxOvertime = 10 * time.Microsecond, 1024
)

// weight is about what a batch of requests costs a server, in reads.
func weight(calls, bytes int) int { return 1 + calls + bytes>>10 }

type admissionQueue struct {
	knock chan struct{} // signalled when the admission queue stops being empty

	mu     sync.Mutex
	queues map[charter.Firm]*firmQueue
	turns  []*firmQueue // those in which something waits, the next first
}

type firmQueue struct {
	waiting []waiter
	weight  int // of those, and of the batches that are being decoded
	credit  int // below zero after a batch that was more than a quantum
}

type waiter struct {
	Event  // with no Frame if it was bad, which takes its turn all the same
	weight int
	since  time.Duration
	queue  *firmQueue // in which room is reserved, if it is a batch of requests
}

// reserve returns a firm's queue with room made in it, or nil if it is too long.
func (y *admissionQueue) reserve(firm charter.Firm, weight int, now time.Duration) *firmQueue {
	y.mu.Lock()
	defer y.mu.Unlock()
	l := y.queues[firm]
	if l == nil {
		l = new(firmQueue)
		y.queues[firm] = l
	}
	if l.weight >= maxQueueWeight || len(l.waiting) > 0 && now-l.waiting[0].since > maxQueueWait {
		return nil
	}
	l.weight += weight
	return l
}

// cancel gives back the room that was reserved.
func (y *admissionQueue) cancel(l *firmQueue, weight int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	l.weight -= weight
}

// join takes up the room that was reserved.
func (y *admissionQueue) join(l *firmQueue, w waiter) {
	y.mu.Lock()
	first := len(y.turns) == 0
	w.queue = l
	if l.waiting = append(l.waiting, w); len(l.waiting) == 1 {
		y.turns = append(y.turns, l)
	}
	y.mu.Unlock()
	if first {
		select {
		case y.knock <- struct{}{}:
		default:
		}
	}
}

// next returns the batch whose turn it is, by deficit round robin.
func (y *admissionQueue) next() (w waiter, ok bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if len(y.turns) == 0 {
		return w, false
	}
	for y.turns[0].credit <= 0 {
		l := y.turns[0]
		l.credit += quantum
		y.turns[copy(y.turns, y.turns[1:])] = l
	}
	l := y.turns[0]
	w, l.waiting[0], l.waiting = l.waiting[0], waiter{}, l.waiting[1:]
	l.weight, l.credit = l.weight-w.weight, l.credit-w.weight
	if len(l.waiting) == 0 {
		l.credit, y.turns = min(l.credit, 0), y.turns[:copy(y.turns, y.turns[1:])]
	}
	return w, true
}

// charge takes a further weight from a firm's turns.
func (y *admissionQueue) charge(l *firmQueue, weight int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	l.credit -= weight
}

// Knock is signalled when requests begin to wait in a server's admission queue.
func (l *Loop) Knock() <-chan struct{} { return l.admission.knock }

// Admit passes waiting requests to handle, the firms' in turn, until their weight
// reaches room. It reports whether it did, in which case more may wait with no Knock to say so.
func (l *Loop) Admit(room int, handle Handler) (filled bool) {
	for room > 0 {
		w, ok := l.admission.next()
		if !ok {
			return false
		}
		began := l.Now()
		if room -= w.weight; w.Frame != nil {
			handle(w.From, w.Frame)
		}
		if overtime := min(int((l.Now()-began)/weightTime)-w.weight, maxOvertime); overtime > 0 {
			room -= overtime
			l.admission.charge(w.queue, overtime)
		}
	}
	return true
}
