package loop

import (
	"slices"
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
	// A firm's debt is repaid by at least one part in leastRepaid of each seal's room.
	leastRepaid = 8
)

// weight is about what a batch of requests costs a server, in reads.
func weight(calls, bytes int) int { return 1 + calls + bytes>>10 }

type admissionQueue struct {
	knock chan struct{} // signalled when the admission queue stops being empty

	mu      sync.Mutex
	queues  map[charter.Firm]*firmQueue
	turns   []*firmQueue // those in which something waits, the next first
	last    *firmQueue   // that was served
	debtors []*firmQueue // these have no turns
}

type firmQueue struct {
	waiting []waiter
	weight  int // of those, and of the batches that are being decoded
	credit  int // below zero after a batch that was more than a quantum
	debt    int // see Charge
}

type waiter struct {
	Event  // with no Frame if it was bad, which takes its turn all the same
	weight int
	since  time.Duration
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

// join takes up the room that was reserved.
func (y *admissionQueue) join(l *firmQueue, w waiter) {
	y.mu.Lock()
	first := len(y.turns) == 0
	if l.waiting = append(l.waiting, w); len(l.waiting) == 1 && l.debt == 0 {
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
	y.last = l
	w, l.waiting[0], l.waiting = l.waiting[0], waiter{}, l.waiting[1:]
	l.weight, l.credit = l.weight-w.weight, l.credit-w.weight
	if len(l.waiting) == 0 {
		l.credit, y.turns = min(l.credit, 0), y.turns[:copy(y.turns, y.turns[1:])]
	}
	return w, true
}

// Knock is signalled when requests begin to wait in a server's admission queue.
func (l *Loop) Knock() <-chan struct{} { return l.admission.knock }

// Waiting reports whether requests wait in a server's admission queue.
func (l *Loop) Waiting() bool {
	l.admission.mu.Lock()
	defer l.admission.mu.Unlock()
	return len(l.admission.turns) > 0 || slices.ContainsFunc(l.admission.debtors, func(q *firmQueue) bool { return len(q.waiting) > 0 })
}

// Charge makes a debt of the weight by which the last batch that was admitted exceeded the owner's room.
// Its firm has no turn until that is repaid. If all firms had to wait, one could shut out the others with large batches.
func (l *Loop) Charge(excess int) {
	y := &l.admission
	y.mu.Lock()
	defer y.mu.Unlock()
	q := y.last
	if q.debt == 0 {
		y.debtors = append(y.debtors, q)
		y.turns = slices.DeleteFunc(y.turns, func(o *firmQueue) bool { return o == q })
	}
	q.debt, q.credit = q.debt+excess, min(0, q.credit+excess) // or it would pay twice
}

// Repay divides the room that a seal has left unused among the firms that are in debt.
func (l *Loop) Repay(unused, room int) {
	y := &l.admission
	y.mu.Lock()
	defer y.mu.Unlock()
	each := max(unused/max(1, len(y.debtors)), room/leastRepaid, 1)
	y.debtors = slices.DeleteFunc(y.debtors, func(q *firmQueue) bool {
		if q.debt = max(0, q.debt-each); q.debt == 0 && len(q.waiting) > 0 {
			y.turns = append(y.turns, q)
		}
		return q.debt == 0
	})
}

// Admit passes waiting requests to handle, the firms' in turn, until their weight
// reaches room. It returns that weight, and the number of batches.
func (l *Loop) Admit(room int, handle Handler) (weight, batches int) {
	for ; weight < room; batches++ {
		w, ok := l.admission.next()
		if !ok {
			break
		}
		if weight += w.weight; w.Frame != nil {
			handle(w.From, w.Frame)
		}
	}
	return weight, batches
}
