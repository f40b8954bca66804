package reference

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Each process of a client begins sessions, and cannot be relied on to end them. So one that has begun under the fourth rules is
// looked at once in each idleFor, and is forgotten if it has decided nothing meanwhile. It then no longer counts against anything.
//
// Attack: a leader keeps a signed write until its session is forgotten, and orders it again. Defence: the shard remembers
// the latest time that the client has signed in any forgotten session, and decides no write of that client with that time or an earlier one.
// So no clock bears on "at most once". Limit: a client whose clock goes back by more than idleFor may be unable to write until it is set right.
const idleFor = 7 * 24 * time.Hour

// A visit is a session's place in the queue of those to be looked at.
type visit struct {
	due     Time
	session wire.Hash
	client  charter.ID
	next    uint64 // the session's, when it was queued
	counts  uint64 // see [Machine.admitSession]
}

var visitsKey = kindHeader.mark(wire.Hash{3})

func forgottenKey(client charter.ID) wire.Hash {
	var buf [16]byte
	return kindVisit.mark(wire.Sum(wire.AppendUint(append(buf[:0], "forgotten"...), client)))
}

// mayBeForgotten reports whether a write may have been decided in a session that is gone.
func (m *Machine) mayBeForgotten(q *Request) bool {
	return m.terms.Rules() >= charter.FourthRules && uint64(q.Time) < wire.NewReader(m.state.get(forgottenKey(q.Client))).Uint()
}

// An invented root could have any numbers in these items, so none is malformed.
func (m *Machine) visits() queue { return readQueue(wire.NewReader(m.state.get(visitsKey))) }

// discountLeap keeps a step of the clock from counting as more than an hour of idleness, under the fourth rules. The queue's last number sums up the rest.
func (m *Machine) discountLeap(from Time) {
	excess := m.header.clock.Sub(from) - time.Hour
	if m.terms.Rules() != charter.FourthRules || excess <= 0 {
		return
	}
	if q := m.visits(); q.first != q.next {
		q.oldest = min(q.oldest+Time(excess), m.header.clock)
		m.state.set(visitsKey, q.append(nil))
	}
}

// idleClock is the clock by which visits are dated.
func (m *Machine) idleClock(q queue) Time {
	if m.goesByAge() {
		return m.header.clock
	}
	return m.header.clock - min(m.header.clock, q.oldest)
}

// isIdleBy reports whether a time has come that lies idleFor after some date. Earlier rules judge that by the clock which they give.
func (m *Machine) isIdleBy(due, clock Time) bool {
	if m.goesByAge() {
		ripe := m.aging().sessions
		return ripe != 0 && due < ripe+Time(idleFor)
	}
	return clock >= due
}

func (m *Machine) queueVisit(v visit) {
	q := m.visits()
	item := append(wire.AppendUint(nil, m.idleClock(q)+Time(idleFor)), v.session[:]...)
	m.state.set(kindVisit.numbered(q.next), wire.AppendUint(wire.AppendUint(wire.AppendUint(item, v.client), v.next), v.counts))
	q.next++
	m.state.set(visitsKey, q.append(nil))
}

// visitSession takes one step with the session that is due first.
//
// By age, only the items that it reads can make one due. So if none is, it need not look again until an item of their kinds changes,
// or the next segment has to pay for them.
func (m *Machine) visitSession() {
	if m.terms.Rules() < charter.FourthRules || m.state.cost >= segmentCost || m.state.hasNoVisitDue && m.goesByAge() {
		return
	}
	q := m.visits()
	if m.state.hasNoVisitDue = m.goesByAge(); q.first == q.next {
		return
	}
	r := wire.NewReader(m.state.get(kindVisit.numbered(q.first)))
	v := visit{Time(r.Uint()), kindSession.mark(r.Hash()), charter.ID(r.Uint32()), r.Uint(), r.Uint()}
	if !m.isIdleBy(v.due, m.idleClock(q)) {
		return
	}
	m.state.hasNoVisitDue = false
	s := m.loadSession(session{key: v.session})
	isIdle := s.next == v.next && m.isIdleBy(s.latest+Time(idleFor), m.header.clock) // or a fast clock would bar its client's other processes
	if isIdle && !m.forgetSession(&s, &v) {
		return
	}
	m.state.remove(kindVisit.numbered(q.first))
	q.first++
	if m.state.set(visitsKey, q.append(nil)); !isIdle {
		v.next = s.next
		m.queueVisit(v)
	}
}

// forgetSession removes a few of a session's decisions, or else the session itself. It reports whether that is gone.
func (m *Machine) forgetSession(s *session, v *visit) bool {
	key := forgottenKey(v.client)
	m.state.set(key, wire.AppendUint(nil, max(wire.NewReader(m.state.get(key)).Uint(), uint64(s.latest)+1)))
	s.done = s.next
	if m.sweep(s); s.swept < s.done {
		m.saveSession(s)
		return false
	}
	m.state.remove(s.key)
	m.releaseSession(v)
	return true
}
