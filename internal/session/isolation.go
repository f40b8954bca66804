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
	WithoutTime           // it hears servers, but has long been without the union's time, and so cannot write
	Alone                 // it hears no server
)

// silences are how long a session has gone without each thing. A pause of its own process adds next to nothing.
type silences struct {
	anybody, servers, time time.Duration
	tickedAt               time.Duration
}

func (s *Session) endSilence(from charter.ID) {
	if s.silences.anybody = 0; s.silences.servers > 0 && s.charter().Is(from, charter.Server) {
		s.silences.servers = 0
	}
}

func (s *Session) tickSilences(now time.Duration) {
	q := &s.silences
	passed := min(now-q.tickedAt, 2*TickEvery)
	q.anybody, q.servers, q.time, q.tickedAt = q.anybody+passed, q.servers+passed, q.time+passed, now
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
	case q.time >= partlyAloneAfter:
		return WithoutTime
	}
	return InTouch
}
