package policy

import "time"

// The policy's times. journal/who-is-replaced.md says what goes wrong without each.
const (
	// PingEvery is how often a server pings those with which it shares a shard.
	PingEvery = 100 * time.Millisecond
	// SeldomEvery is how often it pings the others, which might only have to stand in. They are three times as many.
	SeldomEvery = 500 * time.Millisecond
	// FailingFor is how long a complaint counts. It is the same everywhere, or members would choose from different facts.
	FailingFor = 500 * time.Millisecond
	// ConcedeAfter is how long a follower that keeps pausing bears the other's complaint. One pause of any length counts for less.
	ConcedeAfter = 4 * time.Second

	// A time-out and the start of lag are these, or so many times the median delay from an entry to a vouch, if that is more.
	leastTimeout = 500 * time.Millisecond
	mostTimeout  = 3 * time.Second
	leastLag     = 50 * time.Millisecond
	timesUsual   = 4

	// A server that stands still for 400 ms sends no ping for up to 500. With pingSlack that is not yet silence, so it costs callers no change of epoch.
	pingSlack = PingEvery / 2

	// On starved machines most delays are short and some are very long. So a time-out is also at least so many times
	// the longest recent wait that two firms have each caused. Such a wait fades over about stallLasts.
	timesStall = 3
	stallLasts = 15 * time.Second

	// A time-out is also at least timesStall times the wait in the queues, of which no more than longestQueue counts.
	behindFrom, longestQueue = 250 * time.Millisecond, 15 * time.Second

	// A peer that is seen to be at work is given this much longer.
	busyFor = 1500 * time.Millisecond

	// Two restarts within so many time-outs are a ground.
	timeoutsToClose = 4

	// Lag is a ground once it adds up to lagLimit in about lagWindow.
	lagLimit  = 10 * time.Second
	lagWindow = 10 * time.Minute
	// A delay is forgotten if it is not measured again in this time.
	delayLasts = 3 * time.Second

	// A delay is a stall from leastLate on, or from timesLate what a third of the servers have each been late, if that is more. That fades over about lateLasts.
	leastLate, timesLate, lateLasts = 75 * time.Millisecond, 3, 1500 * time.Millisecond
	// Stalls are a ground only against a server that has been timesLate as late as is common, on average over about meanLasts.
	// It takes leastAlike servers to make that common. With two, one that has just recovered would excuse the next in a small union.
	meanLasts, leastAlike = 15 * time.Second, 3
	// Or against one that has been late timesLate as often in that time, and byChance times more at least, since small counts prove little.
	byChance = 4
	// A stall takes stallCounts to drain away, and all together mostStalls (journal/slow-machines.md).
	stallCounts, mostStalls = 4 * time.Second, 13 * time.Second
	// A delay is no stall unless stallsInChange of them take as long as a change of epoch. That is an average of
	// about changesAveraged, which fades over about changeLasts (journal/where-the-time-goes.md).
	stallsInChange, changesAveraged = 2, 4
	longestChange, changeLasts      = time.Second, time.Minute
	// A server's pings tell of a stall for up to admitsWithin.
	admitsWithin = 900 * time.Millisecond

	// With its ticks further apart than this, a server finds all pings late.
	heldUp = leastLate + PingEvery/2
	// A server whose ticks are further apart than this was paused, and its absence is no evidence against others.
	pause = 250 * time.Millisecond
	// pausesExcused is how many of those may restart one wait. They take five seconds or more, so a server that is merely busy seldom has them all.
	pausesExcused = 20

	// A mark lasts firstMark, doubled for each earlier one up to mostStrikes. One of those is forgiven in each quiet strikeLasts.
	// The longest is 32 s, since a server that returns is promised its seats within 60 s.
	firstMark   = 4 * time.Second
	mostStrikes = 4
	strikeLasts = 10 * time.Minute
	// One for slowness is doubled from the start, once each time that the union has doubled beyond serversEachMark, up to mostSlowStrikes.
	serversEachMark, mostSlowStrikes = 16, 8
)
