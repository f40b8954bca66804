package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A watching client asks only some servers at a time, and the rest when somebody
// wants to know. Any server knows of a proof, but only those near a suspect know of
// that, so in a large union the client asks more: each server once in maxTurns.
const (
	pollEvery  = time.Second
	pollAtOnce = 16
	maxTurns   = 7
	answerIn   = time.Second     // is expected of a server that was asked
	statusFor  = 3 * time.Second // a status counts as fresh
)

// watching is a session's place in its polling.
type watching struct {
	pollAt time.Duration
	round  uint64
	turn   int
}

// polled is what a client has asked one server about itself, and been told.
type polled struct {
	status            *frame.Status
	statusAt, askedAt time.Duration
	dueAt             time.Duration // when the first unanswered ask is late; 0 if there is none
	awaitedUntil      time.Duration // by Refreshed
}

func (p *polled) answered(f *frame.Status, now time.Duration) {
	if p.status == nil || f.Round >= p.status.Round {
		p.status, p.statusAt, p.dueAt, p.awaitedUntil = f, now, 0, 0
	}
}

func (p *polled) disconnected(now time.Duration) { p.dueAt, p.awaitedUntil = now, 0 }

// reachable is true of a server that answered when last asked, however long ago.
func (p *polled) reachable(now time.Duration) bool {
	return p.status != nil && (p.dueAt == 0 || now < p.dueAt || now-p.statusAt < statusFor)
}

func (s *Session) ask(v *server, now time.Duration) {
	if v.dueAt == 0 {
		v.dueAt = now + answerIn
	}
	if v.askedAt == 0 || now-v.askedAt >= statusFor { // what is known of it is not fresh
		v.awaitedUntil = now + answerIn
	}
	v.askedAt = now
	s.send(v.id, &frame.StatusAsk{Round: s.round})
}

// serving returns the servers that have not retired.
func (s *Session) serving() []charter.ID {
	c := s.charter()
	return slices.DeleteFunc(slices.Clone(c.Servers()), c.Retired)
}

// watched adds the retired servers that may keep versions for an export. Each is asked once, and then for as long as it says so.
func (s *Session) watched(now time.Duration) []charter.ID {
	return slices.DeleteFunc(slices.Clone(s.charter().Servers()), func(id charter.ID) bool {
		v := s.server(id)
		mayKeep := v.askedAt == 0 || v.reachable(now) && len(v.status.Spares)+len(v.status.Kept) > 0
		return s.charter().Retired(id) && (!mayKeep || s.shunned(id))
	})
}

// watch asks the servers whose turn it is, and those whose traffic belies their
// status. A turn takes servers from all over the list, and so from many firms.
func (s *Session) watch(now time.Duration) {
	if !s.Watch || now < s.pollAt {
		return
	}
	s.pollAt, s.round, s.turn = now+pollEvery, s.round+1, s.turn+1
	servers := s.watched(now)
	turns := min(maxTurns, (len(servers)+pollAtOnce-1)/pollAtOnce)
	for i, id := range servers {
		v := s.server(id)
		up := v.reachable(now)
		if belied := up && v.silent || !up && v.heardAt > v.askedAt; belied || i%turns == s.turn%turns {
			s.ask(v, now)
		}
	}
}

// Poll asks every server for its status, and returns the round's number.
func (s *Session) Poll() uint64 {
	s.round++
	now := s.Host.Now()
	for _, id := range s.charter().Servers() {
		s.ask(s.server(id), now)
	}
	return s.round
}

// Refresh asks every server that was not asked lately.
func (s *Session) Refresh() {
	now := s.Host.Now()
	for _, id := range s.serving() {
		if v := s.server(id); v.askedAt == 0 || now-v.askedAt > pollEvery+2*TickEvery {
			s.ask(v, now)
		}
	}
}

// Refreshed reports whether, after a Refresh, all that is known of the servers is fresh.
func (s *Session) Refreshed() bool {
	now := s.Host.Now()
	for _, id := range s.charter().Servers() {
		if now < s.server(id).awaitedUntil {
			return false
		}
	}
	return true
}

// StatusOf returns a server's last status or nil, its age, and whether the server
// answered when it was last asked.
func (s *Session) StatusOf(id charter.ID) (status *frame.Status, age time.Duration, reachable bool) {
	v, now := s.server(id), s.Host.Now()
	return v.status, now - v.statusAt, v.reachable(now)
}
