package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A watching client asks about watchAtOnce members at a time, and more if that would take over maxTurns to get round.
const watchAtOnce, maxTurns = 16, 7

// watching is a session's place in asking the members how they are.
type watching struct {
	on    bool
	dueAt time.Duration
	turn  int
	fears bool // [Session.FearsDisaster], as of this round
}

// An inquiry is what a client has asked of one member, and heard.
type inquiry struct {
	phase       phase
	hasAnswered bool // since its connection last failed

	askedAt, answeredAt, failedAt time.Duration
	awaitedSince                  time.Duration // the first ask since the last answer
}

type phase uint8

const (
	unasked phase = iota
	awaited       // an ask has had no answer
	settled
)

func (q *inquiry) asked(now time.Duration) {
	if q.phase != awaited {
		q.phase, q.awaitedSince = awaited, now
	}
	q.askedAt = now
}

func (q *inquiry) answered(now time.Duration) {
	q.phase, q.hasAnswered, q.answeredAt = settled, true, now
}

func (q *inquiry) failed(now time.Duration) { q.hasAnswered, q.failedAt = false, now }

func (q *inquiry) isLate(now, after time.Duration) bool {
	return q.phase == awaited && now-q.awaitedSince >= after
}

// isAwaited reports whether the member has been asked since that time, and has neither answered nor been found out of reach.
func (q *inquiry) isAwaited(since time.Duration) bool {
	return q.askedAt >= since && max(q.answeredAt, q.failedAt) < since
}

// isReachable is true of a member that answered when it was last asked, however long ago, or that has answered lately.
func (q *inquiry) isReachable(now time.Duration) bool {
	return q.hasAnswered && (!q.isLate(now, AnswerIn) || now-q.answeredAt < statusFor)
}

// watched returns the councillors, and the servers that have not been evicted.
func (s *Session) watched() []charter.ID {
	c := s.charter()
	return slices.DeleteFunc(slices.Concat(c.Councillors(), c.Servers()), func(id charter.ID) bool { return c.Member(id).Standing == charter.Evicted })
}

// inquire asks a member how it is. A server that is late with one status is not asked for another: that would wait behind the first,
// and all this client's calls behind both. In a union in trouble a status is large, so such a queue might never drain.
func (s *Session) inquire(id charter.ID, now time.Duration) {
	p := s.peer(id)
	if s.charter().Is(id, charter.Councillor) {
		s.pollCouncillor(p, now)
		return
	}
	isQueued := p.isLate(now, AnswerIn/2) && p.failedAt < p.statusAskAt && now-p.statusAskAt < statusLostAfter
	if p.asked(now); isQueued {
		return
	}
	if !s.council.isReachable(now) { // a status means little without the epochs that it is about
		s.askForEpochs(id, s.heldBy(id))
	}
	p.statusAskAt = now
	s.send(id, &frame.StatusAsk{Remains: p.status == nil || s.watching.fears, Clock: reference.TimeOf(s.host.Wall())})
}

// takeStatus asks a server that is ahead for its amendments, since the councillors that this client knows may be retired or behind.
func (s *Session) takeStatus(p *peer, f *frame.Status, now time.Duration) {
	p.status, p.skew = f, s.skewOf(f)
	p.answered(now)
	if p.owesAmendments = f.Charter > s.charter().Version(); p.owesAmendments {
		s.askForEpochs(p.id, s.heldBy(p.id))
	}
}

// heldBy returns the shards in which a server is at home, or is known to be seated.
func (s *Session) heldBy(server charter.ID) (list []charter.Shard) {
	for i := range s.shards {
		h := &s.shards[i]
		if members, home := s.membersOf(h), s.charter().Home(h.id); slices.Contains(members[:], server) || slices.Contains(home[:], server) {
			list = append(list, h.id)
		}
	}
	return list
}

// watch asks the members whose turn it is. A turn takes them from all over the list, and so from many firms.
func (s *Session) watch(now time.Duration) {
	w := &s.watching
	if !w.on || now < w.dueAt {
		return
	}
	w.dueAt, w.turn, w.fears = now+watchEvery, w.turn+1, s.FearsDisaster()
	members := s.watched()
	turns := min(maxTurns, (len(members)+watchAtOnce-1)/watchAtOnce)
	for i, id := range members {
		if i%turns == w.turn%turns {
			s.inquire(id, now)
		}
	}
}

// Poll asks every member how it is, and returns the time at which it did.
func (s *Session) Poll() (at time.Duration) {
	now := s.host.Now()
	s.watching.fears = s.FearsDisaster()
	for _, id := range s.watched() {
		s.inquire(id, now)
	}
	return now
}

// Polled reports whether every member has answered since that time, or has been found out of reach.
func (s *Session) Polled(since time.Duration) bool {
	return !slices.ContainsFunc(s.watched(), func(id charter.ID) bool {
		p := s.peer(id)
		return p.isAwaited(since) || p.owesAmendments && p.hasAnswered
	})
}

// Refresh asks every member that was not asked lately.
func (s *Session) Refresh() {
	now := s.host.Now()
	s.watching.fears = s.FearsDisaster()
	for _, id := range s.watched() {
		if p := s.peer(id); p.phase == unasked || now-p.askedAt > watchEvery+2*TickEvery {
			s.inquire(id, now)
		}
	}
}

// Refreshed reports whether, after a Refresh, no answer is worth waiting for.
func (s *Session) Refreshed() bool {
	now := s.host.Now()
	return !slices.ContainsFunc(s.watched(), func(id charter.ID) bool {
		p := s.peer(id)
		isFresh := p.hasAnswered && now-p.answeredAt < statusFor
		return p.phase == awaited && !isFresh && p.failedAt < p.askedAt && now-p.askedAt < AnswerIn
	})
}
