package loop

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
)

// A server cannot meter other servers as it does clients: in a small union one honest firm may bring most of
// its work. But a frame can take tens of milliseconds, and a source has many places. So a source that has had its
// share of the owner's time is put off, until that has been made up for or the owner has nothing else to do. Its
// events keep their places meanwhile, which holds back its senders.
const (
	// While there is other work, a source gets one part in contendedShare of the time, and may save up turnSaved.
	contendedShare = 2
	turnSaved      = 40 * time.Millisecond
	// maxPutOff bounds what one event costs its source, as the whole process may have been stopped meanwhile.
	maxPutOff = 100 * time.Millisecond
)

// A turn is a source's claim on the owner's time. Only the owner touches it.
type turn struct {
	dueAt  time.Duration
	putOff []Event // in the order that they came
}

// RunInTurn is [Event.Run] for a server, which may put frames off. Its owner must also call RunDue and RunEarly.
func (l *Loop) RunInTurn(e Event, handle Handler) {
	bundle, _ := e.Frame.(*frame.Bundle)
	switch s := e.source; {
	case bundle != nil: // each part takes its own turn
		for i, part := range bundle.Parts {
			e.Frame, e.hasMore = part, i+1 < len(bundle.Parts)
			l.RunInTurn(e, handle)
		}
	case e.Sweep:
		for _, each := range e.events {
			l.RunInTurn(each, handle)
		}
		<-e.unrun
	case s == nil:
		e.Run(handle)
	case len(s.putOff) > 0:
		s.putOff = append(s.putOff, e)
	default:
		if now := l.Now(); s.dueAt <= now {
			s.run(e, handle, now)
		} else {
			s.putOff, l.behind = append(s.putOff, e), append(l.behind, s)
		}
	}
}

// RunDue runs the events that were put off, as far as their sources' shares now allow.
func (l *Loop) RunDue(handle Handler) {
	l.behind = slices.DeleteFunc(l.behind, func(s *source) bool {
		for now := l.Now(); len(s.putOff) > 0 && s.dueAt <= now; now = l.Now() {
			s.runNext(handle, now)
		}
		return len(s.putOff) == 0
	})
}

// RunEarly is for an owner that has nothing else to do. It runs one event that was put off, and reports whether there was any.
func (l *Loop) RunEarly(handle Handler) bool {
	if len(l.behind) == 0 {
		return false
	}
	s, now := l.behind[0], l.Now()
	s.dueAt = min(s.dueAt, now) // time that nobody else wants is not owed
	s.runNext(handle, now)
	if l.behind = slices.Delete(l.behind, 0, 1); len(s.putOff) > 0 {
		l.behind = append(l.behind, s)
	}
	return true
}

func (s *source) runNext(handle Handler, now time.Duration) {
	e := s.putOff[0]
	s.putOff = slices.Delete(s.putOff, 0, 1)
	s.run(e, handle, now)
}

func (s *source) run(e Event, handle Handler, began time.Duration) {
	e.handFrameTo(handle)
	s.leave(began, e)
	ended := s.loop.Now()
	s.dueAt = min(max(s.dueAt, began-turnSaved)+contendedShare*(ended-began), ended+maxPutOff)
}
