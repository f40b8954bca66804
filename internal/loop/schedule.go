package loop

import (
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/admission"
)

// With calls of mostWaiting in weight waiting at a server, a firm's next frame of them is turned away unread.
// So a flood costs little, and fills no queue but its own firm's.
const mostWaiting = 4096

// A reservation is a frame's part of that.
type reservation struct {
	waiting *atomic.Int64
	weight  int64
}

// reserve returns nil if too many of a firm's calls wait.
func (l *Loop) reserve(firm charter.Firm, weight int) *reservation {
	waiting, ok := l.waiting.Load(firm)
	if !ok {
		waiting, _ = l.waiting.LoadOrStore(firm, new(atomic.Int64))
	}
	r := &reservation{waiting.(*atomic.Int64), int64(weight)}
	if r.waiting.Add(r.weight)-r.weight >= mostWaiting {
		r.cancel()
		return nil
	}
	return r
}

func (r *reservation) cancel() { r.waiting.Add(-r.weight) }

// Schedule is [Event.Run] for a server. It leaves the event's frames to a scheduler, and has that serve what it will at once.
// A frame keeps its place until it has been handled, which holds back its senders.
func (l *Loop) Schedule(e Event, s *admission.Scheduler, handle Handler) {
	switch {
	case e.Sweep:
		for i := range e.events {
			l.add(&e.events[i], s)
		}
		defer func() { <-e.unrun }()
	case e.Call != nil:
		e.Call()
	default:
		l.add(&e, s)
	}
	s.Serve(handle)
}

func (l *Loop) add(e *Event, s *admission.Scheduler) {
	s.Add(l.Checker.Charter().Member(e.From.Member), admission.Job{From: e.From, Frame: e.Frame, At: e.at, Done: e.end})
}

// end gives up all that a frame has held, once it has been handled in some time.
func (e *Event) end(took time.Duration) {
	if e.source != nil {
		e.source.charge(took)
	}
	e.release()
	if e.handled != nil {
		close(e.handled)
	}
}

// release gives up a frame's place, or its room.
func (e *Event) release() {
	switch {
	case e.source != nil:
		e.source.giveUp(e.large)
	case e.reserved != nil:
		e.reserved.cancel()
	}
}
