package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
)

// A client has only so many calls in flight to one server, retries included, and
// fewer once that server turns some away or lets them time out. The others wait
// (backlog.go), so the load on a server does not grow with the excess.
const (
	minWindow, maxWindow = 8, 4096
	// The window grows by one for each success, but for a while after it has shrunk
	// only for every so many. A mere hiccup must not slow a client for long.
	growEvery, waryFor = 16, 400 * time.Millisecond

	// After a Busy, a server is sent nothing for busyPause, and counts as overloaded for busyFor.
	busyPause, busyFor = 20 * time.Millisecond, 10 * time.Second
	// A server could say Busy to censor. So a call that it turns away this often tries
	// another seat, and becomes a challenge if none has in busyChallengeGap.
	turnedAwayLimit  = 3
	busyChallengeGap = time.Second
)

const overloaded = " is overloaded; send fewer operations"

// window is a client's flow of calls to one server.
type window struct {
	flying, shrunkBy int // the window is maxWindow less shrunkBy
	successes        int
	shrunkAt         time.Duration
	busyAt           time.Duration // when it last said so
	busy             []uint64      // the batches that it turned away since the last Tick, ascending
	challengeAt      time.Duration

	batch      *frame.Requests // that is being filled
	batchBytes int
	picked     int // calls for it that are in no batch yet
}

func (w *window) open(now time.Duration) bool {
	return w.flying < maxWindow-w.shrunkBy && (w.busyAt == 0 || now-w.busyAt >= busyPause)
}

// shrink answers a sign of overload, once for all that were in flight together.
func (w *window) shrink(sentAt, now time.Duration) {
	if sentAt > w.shrunkAt {
		w.shrunkAt, w.shrunkBy = now, maxWindow-max(minWindow, min(w.flying, maxWindow-w.shrunkBy)*2/3)
	}
}

func (w *window) grow(now time.Duration) {
	if w.successes++; w.shrunkBy > 0 && (w.successes%growEvery == 0 || now-w.shrunkAt > waryFor) {
		w.shrunkBy--
	}
}

// land ends a call's attempt, if one is in flight.
func (s *Session) land(c *call) {
	if c.at != nil {
		c.at.flying--
		c.at, s.sendable = nil, s.sendable || len(s.backlogged) > 0
	}
}

// endIfTurnedAway ends a call's attempt if its server has said Busy of it.
func (s *Session) endIfTurnedAway(c *call, now time.Duration) bool {
	v := c.at
	if v == nil || len(v.busy) == 0 {
		return false
	}
	if _, found := slices.BinarySearch(v.busy, c.batch); !found {
		return false
	}
	v.shrink(c.sentAt, now)
	s.land(c)
	c.why = s.name(v) + overloaded
	c.turnedAway++
	if c.detour = c.turnedAway%turnedAwayLimit == 0; c.detour && now >= v.challengeAt {
		v.challengeAt = now + busyChallengeGap
		s.challenge(v, c, false)
	}
	return true
}

// heardBusy notes a batch that a server turned away.
func (v *server) heardBusy(batch uint64, now time.Duration) {
	if i, found := slices.BinarySearch(v.busy, batch); !found && len(v.busy) < v.flying {
		v.busy, v.busyAt = slices.Insert(v.busy, i, batch), now
	}
}
