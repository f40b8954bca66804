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
	queues  []*queue
	quantum time.Duration // in this round
	count   int           // of their parts
}

type queue struct {
	owner  owner
	parts  []part
	taken  int           // of those, at the front
	usedIn uint64        // the round in which a part last came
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
	round uint64 // in which it came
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

func (c *class) queueOf(sender *charter.Member) *queue {
	o := owner{firm: sender.Firm}
	if IsPutOut(sender) {
		o = owner{isPutOut: true}
	}
	for _, q := range c.queues {
		if q.owner == o {
			return q
		}
	}
	c.queues = append(c.queues, &queue{owner: o, credit: c.quantum})
	return c.queues[len(c.queues)-1]
}

// usedSince counts the queues that have had a part in some round or after it.
func (c *class) usedSince(round uint64) (n int) {
	for _, q := range c.queues {
		if q.usedIn >= round || !q.isEmpty() {
			n++
		}
	}
	return n
}

func (q *queue) isEmpty() bool { return q.taken == len(q.parts) }
func (q *queue) add(p part)    { q.parts, q.usedIn = append(q.parts, p), p.round }

func (q *queue) pop() part {
	p := q.parts[q.taken]
	q.parts[q.taken] = part{}
	if q.taken++; 2*q.taken >= len(q.parts) {
		q.parts, q.taken = slices.Delete(q.parts, 0, q.taken), 0
	}
	return p
}

// prepare takes the wait off the time that some new calls have left, drops those that have none, and returns the weight of the rest.
func (p *part) prepare(now time.Duration, round uint64) (weight int) {
	f, bytes, kept := p.frame.(*frame.Requests), 0, 0
	for i := range f.Calls {
		if q := &f.Calls[i]; q.Spend(now - p.at) {
			if kept != i {
				f.Calls[kept] = *q
			}
			if !q.Direct {
				weight += orderedWeight - 1
			}
			kept, bytes = kept+1, bytes+len(q.Value)+q.Request.Step.Size()
		}
	}
	f.Calls, f.HasWaited = f.Calls[:kept], round > p.round+1
	return weight + Weight(kept, bytes)
}
