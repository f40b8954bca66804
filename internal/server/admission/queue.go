package admission

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A class has a queue for each firm that has ever sent work of its kind, and one for all members that are put out.
type class struct {
	queues []*queue
	turn   int
	count  int // of their parts
}

type queue struct {
	owner  owner
	parts  []part
	taken  int           // of those, at the front
	credit time.Duration // below zero after a frame that took longer
}

type owner struct {
	firm     charter.Firm
	isPutOut bool
}

// A part is a frame, or as much of a large one as is handled at a time.
type part struct {
	from  transport.Peer
	frame frame.Frame
	at    time.Duration
	whole *whole
}

// A whole is what the parts of one frame share.
type whole struct {
	parts int // that are left
	took  time.Duration
	done  func(took time.Duration)
}

func (w *whole) end(took time.Duration) {
	w.parts, w.took = w.parts-1, w.took+took
	if w.parts == 0 && w.done != nil {
		w.done(w.took)
	}
}

func (c *class) queueOf(sender *charter.Member, quantum time.Duration) *queue {
	o := owner{firm: sender.Firm}
	if IsPutOut(sender) {
		o = owner{isPutOut: true}
	}
	for _, q := range c.queues {
		if q.owner == o {
			return q
		}
	}
	c.queues = append(c.queues, &queue{owner: o, credit: quantum})
	return c.queues[len(c.queues)-1]
}

// nextInTurn returns the queue to serve, by deficit round robin. One must have a part.
func (c *class) nextInTurn(quantum time.Duration) *queue {
	q := c.queues[c.turn]
	for q.credit <= 0 || q.isEmpty() {
		c.turn = (c.turn + 1) % len(c.queues)
		q = c.queues[c.turn]
		q.credit = min(q.credit, 0) + quantum
	}
	return q
}

func (q *queue) isEmpty() bool { return q.taken == len(q.parts) }
func (q *queue) add(p part)    { q.parts = append(q.parts, p) }
func (q *queue) first() *part  { return &q.parts[q.taken] }

func (q *queue) pop() part {
	p := *q.first()
	*q.first() = part{}
	if q.taken++; 2*q.taken >= len(q.parts) {
		q.parts, q.taken = slices.Delete(q.parts, 0, q.taken), 0
	}
	return p
}

// prepare takes the wait off the time that some new calls have left, drops those that have none, and returns the weight of the rest.
func (p *part) prepare(now time.Duration, isLate bool) (weight int) {
	f, bytes, kept := p.frame.(*frame.Requests), 0, 0
	for i := range f.Calls {
		if q := &f.Calls[i]; q.Spend(now - p.at) {
			if kept != i {
				f.Calls[kept] = *q
			}
			kept, bytes = kept+1, bytes+len(q.Value)+q.Request.Step.Size()
		}
	}
	f.Calls, f.HasWaited = f.Calls[:kept], isLate && now-p.at >= Round
	return Weight(kept, bytes)
}
