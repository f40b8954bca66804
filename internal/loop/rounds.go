package loop

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/transport"
)

// Busy processes work in rounds, which begin at the same moments of the wall clock everywhere. Clients send just before a round
// begins. Servers then take all those calls together, then all the entries that the calls have caused, and sync once for both.
// So a write takes a round or two, where it would wait at each hop for batches that begin at any time (journal/rounds.md).
//
// Clocks bear only on speed. A frame that misses its step is read at a later one.

// A timetable has the moments of a round's steps, in hundredths of it.
type timetable struct {
	// A server sweeps for calls as the round begins, then for entries and late calls, and then for vouches.
	entriesAt, vouchesAt moment
	// A client sends its calls, and hears replies.
	sendsAt, hearsAt []moment
	// These steps come in every round.
	server, client []moment
}

const callsAt moment = 0

var (
	// Rounds are short while processors have room. Steps then end soon, and further ones are worth their cost.
	roomy = timetable{
		entriesAt: 34, vouchesAt: 72, sendsAt: []moment{80}, hearsAt: []moment{4, 30, 54, 80},
		server: []moment{callsAt, 34, 72}, client: []moment{4, 30, 54, 80},
	}
	// In long rounds they would cost a tenth more and save no time. So a server sweeps for vouches only if its owner asks.
	crowded = timetable{
		entriesAt: 38, vouchesAt: 84, sendsAt: []moment{68}, hearsAt: []moment{2, 36},
		server: []moment{callsAt, 38}, client: []moment{2, 36, 68},
	}
	// A large union spans many machines, whose frames come too late for the step that was meant for them. So a server has one step, which
	// does everything. A client's frame seldom holds two calls there, so holding calls back saves little (journal/the-full-shape-with-dated-gets.md).
	roomyAndLarge   = timetable{sendsAt: twice, hearsAt: twice, server: once, client: twice}
	crowdedAndLarge = timetable{sendsAt: once, hearsAt: twice, server: once, client: twice}
	once, twice     = []moment{callsAt}, []moment{callsAt, 50}
)

// A union of largeFrom servers is large.
const largeFrom = 96

func timetableOf(round time.Duration, servers int) *timetable {
	switch isRoomy, isLarge := round < longestRound, servers >= largeFrom; {
	case isRoomy && isLarge:
		return &roomyAndLarge
	case isLarge:
		return &crowdedAndLarge
	case isRoomy:
		return &roomy
	}
	return &crowded
}

func (l *Loop) timetable(round time.Duration) *timetable {
	return timetableOf(round, len(l.Checker.Charter().Servers()))
}

// steps returns the moments at which a sweeper wakes unasked.
func (t *timetable) steps(isServer bool) []moment {
	if isServer {
		return t.server
	}
	return t.client
}

// A moment recurs in every round.
type moment int

// since returns how long ago it last came.
func (m moment) since(round time.Duration, wall time.Time) time.Duration {
	return (time.Duration(wall.UnixNano()) + round - round*time.Duration(m)/100) % round
}

// untilNext returns how long it is until the next of some moments.
func untilNext(round time.Duration, wall time.Time, moments ...moment) time.Duration {
	wait := round
	for _, m := range moments {
		wait = min(wait, round-m.since(round, wall))
	}
	return wait
}

// A Step is what is due at one sweep. A sweep that is late has all that it has missed.
type Step struct {
	// Sends says that a client is to send its calls.
	Sends bool
	// HoldsSync says that the entries of other leaders are about to come to a server, and that one sync will do for all.
	HoldsSync bool

	hearsServers, hearsClients bool
}

func (s Step) hears(sender *charter.Member) bool {
	return s.hearsServers && (s.hearsClients || sender.Role != charter.Client)
}

// stepBetween returns what has fallen due since the last sweep. If the clock has gone back, everything has.
func (t *timetable) stepBetween(last, now time.Time, round time.Duration, isServer bool) Step {
	elapsed := time.Duration(now.UnixNano() - last.UnixNano())
	hasCome := func(moments ...moment) bool {
		for _, m := range moments {
			if elapsed < 0 || m.since(round, now) < elapsed {
				return true
			}
		}
		return false
	}
	if !isServer {
		return Step{Sends: hasCome(t.sendsAt...), hearsServers: hasCome(t.hearsAt...)}
	}
	s := Step{HoldsSync: hasCome(callsAt) && !hasCome(t.entriesAt), hearsClients: hasCome(callsAt, t.entriesAt)}
	s.hearsServers = s.hearsClients || hasCome(t.vouchesAt)
	return s
}

// SetRound has most frames come together, in events with Sweep set. The sweeper posts one at
// every step, even if it is empty. With 0, frames come as they arrive.
func (l *Loop) SetRound(round time.Duration) {
	if was := l.round.Swap(int64(round)); was != 0 || round == 0 {
		return
	}
	select {
	case l.sweeper.begun <- struct{}{}:
	default:
	}
}

// SweepForVouches asks for one more sweep at a server, if its moment comes before the next step.
func (l *Loop) SweepForVouches() {
	round, wall := time.Duration(l.round.Load()), l.Wall()
	if round == 0 {
		return
	}
	t := l.timetable(round)
	if wait := untilNext(round, wall, t.vouchesAt); wait < untilNext(round, wall, t.server...) {
		l.sweeper.alarm.Set(wait)
	}
}

// run sweeps at each step.
func (b *sweeper) run() {
	defer b.conns.End()
	defer b.alarm.Close()
	take, deliver := b.take, b.deliver
	hears := func(from transport.Peer) bool { return b.step.hears(b.Checker.Charter().Member(from.Member)) }
	for last := b.Wall(); b.awaitRounds(); {
		select {
		case <-b.stop:
			return
		case b.unrun <- struct{}{}:
		}
		round, now := time.Duration(b.round.Load()), b.Wall()
		if b.step = (Step{}); round != 0 {
			t := b.timetable(round)
			b.step, last = t.stepBetween(last, now, round, b.isServer()), now
			b.alarm.Set(untilNext(round, now, t.steps(b.isServer())...)) // before the owner can ask for an earlier one
		}
		if b.step == (Step{}) {
			<-b.unrun
		} else {
			b.spent.Clear()
			b.conns.Sweep(hears, take, deliver)
		}
		if round != 0 {
			b.alarm.Wait()
		}
	}
}

// awaitRounds leaves the connections to their own goroutines while there are no rounds. It reports whether the loop is still open.
func (b *sweeper) awaitRounds() bool {
	for b.round.Load() == 0 {
		b.conns.End()
		select {
		case <-b.stop:
			return false
		case <-b.begun:
		}
	}
	return true
}
