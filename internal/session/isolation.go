package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
)

// An Isolation says how a watching client is cut off from the union. Another client may then fare better.
type Isolation uint8

// The isolations.
const (
	InTouch     Isolation = iota
	WithoutTime           // it hears servers, but has lost the councillors or has long been without the union's time, and so cannot write
	Alone                 // it hears no server
)

// silences are how long a session has gone without each thing. A pause of its own process adds next to nothing.
type silences struct {
	anybody, servers, council, time time.Duration
	tickedAt                        time.Duration
	// An idle session hears the councillors ten times a second, and the servers only once. So when all fall silent it asks the servers
	// at once, to learn whether it has lost only the councillors. These say that it has asked and been answered, since it last heard one.
	hasCalledOut, wasAnswered bool
}

func (s *Session) endSilence(from charter.ID) {
	q := &s.silences
	if q.anybody = 0; (q.servers > 0 || q.hasCalledOut) && s.charter().Is(from, charter.Server) {
		q.servers, q.wasAnswered = 0, q.hasCalledOut
	}
	if q.council > 0 && s.charter().Is(from, charter.Councillor) {
		q.council, q.hasCalledOut, q.wasAnswered = 0, false, false
	}
}

func (s *Session) tickSilences(now time.Duration) {
	q := &s.silences
	passed := min(now-q.tickedAt, 2*TickEvery)
	q.anybody, q.servers, q.council, q.time, q.tickedAt = q.anybody+passed, q.servers+passed, q.council+passed, q.time+passed, now
	if q.anybody >= aloneAfter/2 && !q.hasCalledOut {
		q.hasCalledOut, s.watching.dueAt = true, now
	}
	if s.knowsTime() {
		q.time = 0
	}
}

// Isolation is InTouch unless the session watches, since it may otherwise have asked nothing.
func (s *Session) Isolation() Isolation {
	switch q := &s.silences; {
	case !s.watching.on:
	case q.anybody >= aloneAfter && !q.wasAnswered || q.servers >= partlyAloneAfter:
		return Alone
	case q.time >= partlyAloneAfter || q.wasAnswered && q.council >= aloneAfter: // what it knows of the time is about to lapse
		return WithoutTime
	}
	return InTouch
}
