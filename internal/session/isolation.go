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
	anybody, servers, time time.Duration
	tickedAt               time.Duration
	// lostCouncil says that it has heard no councillor since it was alone. What it knows of the time is then about to lapse.
	lostCouncil bool
}

func (s *Session) endSilence(from charter.ID) {
	if s.silences.anybody = 0; s.silences.servers > 0 && s.charter().Is(from, charter.Server) {
		s.silences.servers = 0
	}
	if s.silences.lostCouncil && s.charter().Is(from, charter.Councillor) {
		s.silences.lostCouncil = false
	}
}

func (s *Session) tickSilences(now time.Duration) {
	q := &s.silences
	passed := min(now-q.tickedAt, 2*TickEvery)
	q.anybody, q.servers, q.time, q.tickedAt = q.anybody+passed, q.servers+passed, q.time+passed, now
	q.lostCouncil = q.lostCouncil || q.anybody >= aloneAfter
	if s.knowsTime() {
		q.time = 0
	}
}

// Isolation is InTouch unless the session watches, since it may otherwise have asked nothing.
func (s *Session) Isolation() Isolation {
	switch q := &s.silences; {
	case !s.watching.on:
	case q.anybody >= aloneAfter || q.servers >= partlyAloneAfter:
		return Alone
	case q.time >= partlyAloneAfter || q.lostCouncil:
		return WithoutTime
	}
	return InTouch
}
