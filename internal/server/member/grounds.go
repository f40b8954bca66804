package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/server/policy"
)

// The grounds that a busy server gives as well as a faulty one.
const (
	noConsent   = "it gives no consent"
	noSignature = "it does not sign the successor"
	noVouch     = "it does not vouch"
	noReceipts  = "it passes on no receipts"
	noAnswer    = "it does not answer a call"
)

var overdue = []string{noConsent, noSignature, noVouch, noReceipts, noAnswer}

// The grounds against a server that works, but slowly.
const (
	stalls        = "it or its disk keeps stalling"
	vouchesLag    = "its vouches lag"
	vouchesLagToo = "its vouches lag too"
)

var slowness = []string{stalls, vouchesLag, vouchesLagToo}

// guilty is the one ground that a slow machine cannot give.
const guilty = "it is exposed or evicted"

// complain finds the servers of which this member has cause to complain, at first hand. While the shard works,
// it looks only at its members, its home and those that it has asked, so that the loss of a spare server costs nothing.
func (s *standing) complain(now policy.Lineup, at time.Duration) {
	for i, p := range s.places {
		p.stutters.runWhile(i != s.self && now.Seats.Has(i) && p.peer.Stutters(), at)
	}
	s.complainOf(now.Seats, now, at)
	others := policy.Home
	for i, p := range s.places {
		if now.Seats.Has(i) && s.isFailing(now.Leader, i, at) || s.sawStop {
			others = policy.Only(len(s.places)) - 1
		} else if p.asked.isRunning {
			others |= policy.Only(i)
		}
	}
	s.complainOf(others&^now.Seats, now, at)
}

func (s *standing) complainOf(places policy.Set, lineup policy.Lineup, now time.Duration) {
	for i := range (places &^ policy.Only(s.self)).All() {
		p := s.places[i]
		// A restart is a ground once, unless this member has restarted too.
		isAlone := lineup.Seats.Has(i) && (p.is(closing.Alone) || p.isSudden) && !p.seenAlone && !s.isAlone
		p.seenAlone = p.seenAlone || isAlone
		ground := s.ground(i, lineup, now)
		if isSound := s.m.srv.IsSound; isSound != nil && ground != guilty && isSound(p.id) {
			ground = ""
		}
		if ground != "" && lineup.Seats.Has(i) && s.m.epoch.Number > 0 && !p.peer.IsLeaving() {
			s.m.srv.Unanswered(p.id, s.m.shard)
		}
		if ground != p.ground && slices.Contains(overdue, ground) {
			p.peer.Overdue()
		}
		if p.peer.Stutters() { // that is no ground while the shard does not serve, but others are tried first
			p.mark.Strike(now, s.m.epoch.Number, false)
		}
		if isAlone {
			ground = "it has restarted, or stopped by itself"
		}
		if ground != "" {
			s.complaints = append(s.complaints, p.id)
		}
		if ground != "" && ground != p.ground {
			s.m.srv.Logger.Debug("complaint", "shard", s.m.shard, "epoch", s.m.epoch.Number, "server", p.id, "ground", ground)
		}
		p.ground = ground
	}
	s.note(s.self, s.complaints, now)
	for i := range (places & lineup.Seats).All() {
		if p := s.places[i]; slices.Contains(slowness, p.ground) {
			p.mark.ForSlowness(now, len(s.m.srv.Checker.Charter().Servers()))
		}
	}
}

// judgeFirstStop decides whether the members that have just stopped count as alone, whatever they say.
//
// Attack: a member stops in every epoch, and claims a peer's wish. With no complaint, the same three are seated each time, and never serve.
// Defence: an honest pair stops only for a cause, which the third member sees too, or to go home, which a shard does only once.
func (s *standing) judgeFirstStop(lineup policy.Lineup, now time.Duration) {
	v := s.view(lineup, now)
	next, _ := policy.Decide(v)
	v.Stopped = false
	_, choice := policy.Decide(v)
	hasCause := choice != policy.Stay || next.IsNearerHome(lineup) || slices.ContainsFunc(s.places, func(p *place) bool { return p.asked.isRunning })
	for i := range lineup.Seats.All() {
		hasCause = hasCause || s.places[i].is(closing.Alone)
	}
	for _, p := range s.places {
		p.isSudden = !hasCause && p.is(knowsOfStop)
	}
}

// isLate reports whether this server has been waiting for a peer so many times as long as its patience, and an allowance besides.
//
// Nothing that a peer can repeat may restart a wait for it. So since must be when this server began to wait, or when the shard last made progress,
// and never when some frame came. Only here is a wait begun again, and only once for each peer (journal/waits-for-a-peer.md).
func (s *standing) isLate(p *place, since, now time.Duration, times int, allowance time.Duration) bool {
	since = max(since, s.began)
	from := since
	for _, q := range s.places { // a member's silence was a ground already, and does not count again once it is back
		if q.peer != nil && (q == p || s.m.epoch.Seats.Has(q.id)) {
			from = max(from, q.peer.WaitsFrom(since))
		}
	}
	each := (s.m.srv.Peers.Waited(from, now) - allowance) / time.Duration(times)
	return each > s.m.srv.Peers.Timeout() && each > s.patience(p, now)
}

// patience gives a peer the benefit of being busy only while no member has it marked, so that a rogue gets that once.
func (s *standing) patience(p *place, now time.Duration) time.Duration {
	if p.mark.Epoch(now) != 0 || s.isMarkedByAnother(p) {
		return s.m.srv.Peers.Timeout()
	}
	return p.peer.Patience(now)
}

func (s *standing) isMarkedByAnother(p *place) bool {
	return slices.ContainsFunc(s.places, func(q *place) bool {
		return q.report.Report != nil && slices.ContainsFunc(q.report.Marks, func(k closing.Mark) bool { return k.Server == p.id })
	})
}

// keepsStalling reports whether a server's stalls are a ground. The first member to find that it stutters only marks it, and gives
// the other a while to agree. One complaint alone would only move the lead, and the slow server would take part in that change too.
func (s *standing) keepsStalling(i int, now time.Duration) bool {
	p := s.places[i]
	if p.stutters.isRunning && now-p.stutters.since > secondsWithin {
		return true
	}
	return p.peer.BeginsToStutter() && (s.isAccused(i, now) || s.isMarkedByAnother(p))
}

// ground returns the cause for complaining of the server in a place, or "".
func (s *standing) ground(i int, lineup policy.Lineup, now time.Duration) string {
	m, p := s.m, s.places[i]
	// Lag counts only while the shard serves. Otherwise a poor line-up would be given up for none.
	serves := m.state == Open && now-m.workedAt() < receiptEvery && m.servedAt > s.began
	p.timeless.runWhile(p.peer.LacksTime && m.srv.Latest() != 0, now)
	switch {
	case p.peer.IsSilent(now):
		return "it is silent"
	case p.peer.IsLeaving():
		return "it is stopping, as planned"
	case p.peer.KeepsRestarting(now):
		return "it keeps restarting"
	case p.peer.Exposed || m.srv.Checker.Charter().Member(p.id).Standing == charter.Evicted:
		return guilty
	case p.asked.isRunning && !p.hasConsented() && s.isLate(p, p.asked.since, now, 1, 0):
		return noConsent
	case p.owed.isRunning && s.isLate(p, p.owed.since, now, 2, 0):
		return noSignature
	case p.timeless.isRunning && m.srv.Peers.Waited(p.timeless.since, now) > policy.SeldomEvery+m.srv.Peers.Timeout():
		return "it lacks the union's time"
	case serves && s.keepsStalling(i, now) && !s.isNeededFirst(p):
		return stalls
	case s.sawStop || !lineup.Seats.Has(i):
	case serves && p.peer.BeginsToLag(now) && s.isAccused(i, now) && !s.areAllAsSlow(p, now):
		return vouchesLagToo
	case m.leader != nil:
		return s.groundAgainstFollower(p, serves, now)
	case i == lineup.Leader:
		return s.groundAgainstLeader(lineup, serves, now)
	}
	return ""
}

// isNeededFirst reports whether a member is needed to replace another: one that is worse than slow, or one in a later seat which stutters.
// To complain of both would leave no pair to close the epoch.
func (s *standing) isNeededFirst(p *place) bool {
	seats := &s.m.epoch.Seats
	goesFirst := func(q *place) bool {
		if q == p || q.peer == nil || !seats.Has(q.id) {
			return false
		}
		return q.ground != "" && !slices.Contains(slowness, q.ground) || seats.Of(q.id) > seats.Of(p.id) && q.peer.Stutters()
	}
	return seats.Has(p.id) && slices.ContainsFunc(s.places, goesFirst)
}

// areAllAsSlow reports whether each server that could take a member's seat has just lost it for much the same lag. They would only take turns.
//
// Attack: a rogue drags beside slow stand-ins. Defence: it is borne only up to twice their delay, and only while their marks stand.
func (s *standing) areAllAsSlow(member *place, now time.Duration) (are bool) {
	for _, p := range s.places {
		if p.peer == nil || s.m.epoch.Seats.Has(p.id) || p.peer.IsSilent(now) || p.peer.Exposed {
			continue
		}
		if are = p.mark.Epoch(now) != 0 && p.peer.HasLaggedLike(member.peer); !are {
			break
		}
	}
	return are
}

// isAccused reports whether another member complains of a place. Half a ground then does for this one.
// Otherwise the first complaint would only move the lead, and the slow server would take part in that change too.
func (s *standing) isAccused(i int, now time.Duration) bool {
	return slices.ContainsFunc(s.places, func(by *place) bool { return by.peer != nil && now < by.complained[i] })
}

func (s *standing) groundAgainstFollower(p *place, serves bool, now time.Duration) string {
	since, waits := s.m.leader.waitsFor(s.m.epoch.Seats.Of(p.id), p.is(closing.Full) && s.isLate(p, p.full.since, now, 1, 0))
	switch {
	case waits && s.isLate(p, since, now, 1, 0):
		return noVouch
	case serves && p.peer.LagsAsFollower() && !s.areAllAsSlow(p, now):
		return vouchesLag
	}
	return ""
}

// leavesClockBehind reports whether the leader's last entry had no time though the clock was old, or had an old one.
func (s *standing) leavesClockBehind(p *place, now time.Duration) bool {
	f, srv := s.m.follower, s.m.srv
	return f.clockLag > clockLag+2*s.patience(p, now) || f.timeLag > max(entryLag, 2*srv.Peers.Timeout()) && now-f.takenAt < 2*clockLag
}

// groundAgainstLeader allows the leader twice as long as that allows a follower, so that it can blame the third member first.
func (s *standing) groundAgainstLeader(lineup policy.Lineup, serves bool, now time.Duration) string {
	m, f, p := s.m, s.m.follower, s.places[lineup.Leader]
	third := s.placeOf(m.epoch.Seats[3-m.seat()].Server)
	if waitsForFill := !m.isFull() && !s.places[third].is(closing.Full); waitsForFill || s.isFailing(lineup.Leader, third, now) {
		s.excusedAt = now
		p.peer.Excuse()
	}
	// During a stall the complaint may have been withdrawn, by a report that is still queued.
	hasReceipts := serves && now-m.servedAt < receiptEvery
	s.atFault.runWhile((hasReceipts || s.atFault.isRunning) && m.srv.Peers.HasPaused() && s.isAccused(s.self, now), now)
	hasTime := m.srv.Latest() != 0
	s.clockBehind.runWhile(f != nil && serves && hasTime && s.leavesClockBehind(p, now), now)
	switch {
	case s.isLate(p, max(m.workedAt(), s.excusedAt), now, 2, receiptEvery), (f == nil || !f.hasServed) && s.isLate(p, s.excusedAt, now, 2, 0):
		return noReceipts
	case f == nil:
	case len(f.forwarded) > 0 && s.isLate(p, max(f.forwarded[0].at, s.excusedAt), now, 2, 0):
		return noAnswer
	case hasTime && f.clockLag > 0 && m.srv.Latest().Sub(f.time) > clockLag/2 && s.isAccused(lineup.Leader, now): // as a follower it would stop the next epoch too
		return "it leaves the shard's clock behind too"
	case !serves || s.excusedAt == now:
	case s.atFault.isRunning && now-s.atFault.since > policy.ConcedeAfter: // a leader that pauses too cannot see it
		return "it keeps this server, which keeps pausing"
	case p.peer.LagsAsLeader():
		return "its receipts lag"
	case s.clockBehind.isRunning && f.takenAt > s.clockBehind.since && s.isLate(p, s.clockBehind.since, now, 1, receiptEvery): // the first entry after a stall is old
		return "it leaves the shard's clock behind"
	case min(m.srv.Peers.Waited(f.currentAt, now), f.takenAt-f.currentAt) > 2*(clockLag+m.srv.Peers.Timeout()):
		return "it keeps to an old charter"
	case f.ageWatch.isOverdue():
		return "it lets nothing expire"
	}
	return ""
}
