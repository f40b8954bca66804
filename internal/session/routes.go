package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A link that is narrow, long or cut is a server's trouble, and not a shard's. So once a follower has brought an answer well before
// the leader, all of that leader's calls go round it. The link is left to the shards that have no other way.
//
// A copy whose answer comes by another way counts in no window, as its call has ended. So a server that is bypassed gets only a few,
// which find out when its link is good again.
//
// Attack: a follower wins once, and then withholds. Defence: a call that is late goes to all three, and the leader's answer ends the bypass.

// A route is the way that a call takes to the leader.
type route uint8

const (
	direct route = iota
	// A detour goes through both followers too, so that a leader can neither be cut off from this client nor ignore it unseen.
	detour
	// A bypass goes only through the followers that are not bypassed themselves.
	bypass
)

// detourEvery is how often a call may be turned away before it takes a detour, since a leader could say Busy to censor.
const detourEvery = 4

// A link is what detours have shown of the direct way to a server.
type link struct {
	bypassedUntil time.Duration
	nextRaceAt    time.Duration // for a shard that is merely late
	trialsPaidAt  time.Duration // when their pace will have covered the copies that it has been sent meanwhile
	// A follower has brought the answer to this request first. If the server's own comes by graceUntil, that was chance.
	lostRace   wire.Hash
	graceUntil time.Duration
}

func (p *peer) isBypassed(now time.Duration) bool { return now < p.link.bypassedUntil }

func (p *peer) mayCarry(now time.Duration) bool { return !p.down && !p.isBypassed(now) }

// hasCarrier reports whether one of a shard's followers can be reached in good time.
func (s *Session) hasCarrier(h *shard, now time.Duration) bool {
	servers := h.epoch().Seats.Servers()
	return slices.ContainsFunc(servers[1:], func(id charter.ID) bool { return s.peer(id).mayCarry(now) })
}

// chooseRoute returns the route of a call's next attempt.
func (s *Session) chooseRoute(c *call, now time.Duration) route {
	leader := s.peer(c.shard.epoch().Leader())
	hasTriedOnlyLeader := c.last.route == direct && c.last.overdue <= 1 && c.turnedAway == 0
	haveFollowersFailed := !hasTriedOnlyLeader && !c.last.metLock
	isLate := c.step == nil && s.isLaterThanOthers(c.shard.flow.took) // steps are often late for a lock
	isLinkSuspect := leader.isBypassed(now) || isLate && now >= leader.link.nextRaceAt
	mayGoRound := !haveFollowersFailed && isLinkSuspect && s.hasCarrier(c.shard, now)
	switch {
	case leader.down, mayGoRound && leader.link.takeTrial(weight(c), now):
		return detour
	case mayGoRound && leader.isBypassed(now):
		return bypass
	case c.last.overdue > 0, c.turnedAway > 0 && c.turnedAway%detourEvery == 0:
		return detour
	}
	return direct
}

func (l *link) takeTrial(weight int, now time.Duration) (ok bool) {
	if l.trialsPaidAt > now+trialBurst*trialEvery {
		return false
	}
	l.nextRaceAt = now + raceEvery
	l.trialsPaidAt = max(l.trialsPaidAt, now) + trialEvery + time.Duration(weight-1)*patiencePerWeight
	return true
}

// goesTo reports whether a route has a copy for the member in a seat.
func (s *Session) goesTo(r route, seat int, member charter.ID, now time.Duration) bool {
	return r == detour || r == direct && seat == 0 || r == bypass && seat > 0 && s.peer(member).mayCarry(now)
}

// noteRace learns from the member that has first brought the answer to a call on a detour. A race among slow links shows nothing.
func (s *Session) noteRace(c *call, winner *peer, now time.Duration) {
	leader := s.peer(c.shard.epoch().Leader())
	switch l := &leader.link; {
	case winner == leader && s.hasCarrier(c.shard, now):
		l.bypassedUntil = 0
	case winner != leader && winner.mayCarry(now):
		l.bypassedUntil, l.lostRace, l.graceUntil = now+bypassFor, c.digest, now+max((now-c.last.at)/2, TickEvery)
	}
}

// noteRunnerUp learns from the server's answer to a call that has ended.
func (l *link) noteRunnerUp(request wire.Hash, now time.Duration) {
	if now <= l.graceUntil && request == l.lostRace {
		l.bypassedUntil = 0
	}
}
