package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// No leader, follower or closer takes a number above its own latest: it waits for its latest to get there.
//
// Attack: a gateway or a leader names a time in the future. Every answer about the shard would have to wait for that time.
// Defence: only the rogue's own call or entry waits. There is no tolerance, since the rogue could delay everybody by that much.

// Latest returns the upper end of the server's interval of the union's time, or 0 if it has none.
// It has none before the union is upgraded, so it dates no entry and stamps no seal.
func (s *Server) Latest() reference.Time {
	if s.Checker.Charter().AwaitsUpgrade() {
		return 0
	}
	latest, ok := s.Clock.Latest(s.Now())
	if ok {
		s.lastLatest = latest
	}
	return latest
}

// SteadyTime returns the time by which ledgers are dropped: see [clock.Steady].
// Before the sixth rules it is not ahead of the wall clock either, since a challenger may run a program that goes by that alone.
func (s *Server) SteadyTime() reference.Time {
	now, union := s.Now(), s.Checker.Charter()
	steady := s.steady.Read(now, s.Wall(), s.Clock.Earliest(now), union.Limits().Retention)
	if union.Rules() < charter.SixthRules {
		return min(steady, reference.TimeOf(s.Wall()))
	}
	return steady
}

// highestIn returns the highest time that a request could bring into the shard's state: a floor, a birth or a stamp.
func (s *Server) highestIn(q *reference.Request) reference.Time {
	if q.Step == nil {
		return q.Time
	}
	return q.Step.Highest(s.Checker, epoch.Notarize)
}

// untilReached is [clock.Reader.UntilReached], for which a latest that has since lapsed will do.
func (s *Server) untilReached(t reference.Time) (wait time.Duration, isPlausible bool) {
	if t <= s.lastLatest || t <= s.Latest() {
		return 0, true
	}
	return s.Clock.UntilReached(s.Now(), t)
}

// highestOf returns the highest time in an entry.
func (s *Server) highestOf(e *reference.Entry) reference.Time {
	highest := e.Time
	for i := range e.Requests {
		highest = max(highest, s.highestIn(&e.Requests[i]))
	}
	return highest
}

// untilTimely returns how long an entry must wait before this server looks at it again, or 0 if it has reached every time in it.
func (s *Server) untilTimely(e *reference.Entry) time.Duration {
	highest := s.highestOf(e)
	if highest <= timeless {
		return 0
	}
	wait, _ := s.untilReached(highest)
	return wait
}

// timeless is the time of an entry whose leader has no latest. It leaves the shard's clock where it is, so epochs open and gets go on.
const timeless reference.Time = 1

// latest returns the time with which a leader may date an entry, or 0. It gives up before the followers' latest can lapse, as they could not take the entry.
func (l *leader) latest() reference.Time {
	if srv := l.m.srv; srv.Clock.Silence(srv.Now()) < clock.LeaderBears {
		return srv.Latest()
	}
	return 0
}

// entryTime returns the time that an entry would have now.
func (l *leader) entryTime() reference.Time { return max(timeless, l.latest()) }

// holdBack takes over a call that cannot go into an entry at some latest, and reports whether it has.
// The call waits apart, so that it delays no other. One that no honest client can have sent is refused.
func (l *leader) holdBack(c call, latest reference.Time) bool {
	srv := l.m.srv
	highest := c.Floor
	if !c.Request.IsRead() {
		highest = max(srv.highestIn(&c.Request), l.m.watermark())
	} else if c.Floor == 0 || latest == 0 { // gets go on without the time
		return false
	}
	if latest != 0 && highest <= latest {
		return false
	}
	wait, isPlausible := clock.GatewayPace, true
	if latest != 0 {
		wait, isPlausible = srv.Clock.UntilReached(srv.Now(), highest)
	}
	if !isPlausible {
		srv.Out.Shed(c.from, c.Request.Digest(), frame.NotNow)
		return true
	}
	if due := srv.Now() + wait; l.untimely.count == 0 || due < l.timelyAt {
		l.timelyAt = due
	}
	l.untimely.add(srv, c)
	srv.StepAt(l.m.shard, l.timelyAt)
	return true
}

// releaseTimely queues the calls that have waited long enough.
func (l *leader) releaseTimely() {
	if l.untimely.count == 0 {
		return
	}
	if l.m.srv.Now() < l.timelyAt {
		l.m.srv.StepAt(l.m.shard, l.timelyAt)
		return
	}
	for _, c := range l.untimely.takeAll(l.m.srv) {
		l.take(c)
	}
}

// Inherited is [reference.Machine.Inherited], or 0 if this server lacks the records.
func (m *Member) Inherited() reference.Time {
	if records := m.copy.Records(); records != nil {
		return records.Inherited()
	}
	return 0
}

// Ahead returns how long the shard's writes must still wait for the union's time to reach the revisions that it has inherited.
func (m *Member) Ahead() time.Duration {
	inherited := m.Inherited()
	if inherited <= m.srv.lastLatest || m.srv.Latest() == 0 {
		return 0
	}
	return max(0, inherited.Sub(m.srv.lastLatest))
}
