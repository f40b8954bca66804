package fetch

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// mostOpen bounds the wants that are not urgent and wait for an answer, and so the memory that answers take.
const mostOpen = 16

// While answers are small, up to mostOpenIfSmall may be. A server with thousands of quiet shards would otherwise catch up with only
// mostOpen in each round trip, and they would go home in a trickle that keeps the council deciding.
const mostOpenIfSmall = 128

// mostKept bounds the bytes of the answers that wait for the server's time, if they turn out to be large after all.
const mostKept = mostOpen * Portion

// burst is how long an idle pool saves up its rate.
const burst = 100 * time.Millisecond

// A pool is busy while over busyBytes come in a second, and for up to busyFor after that.
const busyBytes, busyFor = 1 << 20, 2 * time.Second

// A Pool paces all the fetches of one server that are not urgent, so that filling does not slow the shards that serve.
type Pool struct {
	bytesPerSecond int
	lastID         uint64
	open, kept     int                            // wants, and bytes
	largest        int                            // about the largest of the last few answers
	held           map[charter.ID]int             // by source: see [MaxBytes]
	took           map[charter.Firm]time.Duration // about the longest that a firm's last few large answers have taken
	spare          spares
	busyUntil      time.Duration
	paidAt         time.Duration // when the rate will have covered all that has come
}

// NewPool returns a pool with the given rate. Its wants are numbered from above firstID, which should differ from one start to the next.
func NewPool(bytesPerSecond int, firstID uint64) *Pool {
	return &Pool{bytesPerSecond: bytesPerSecond, lastID: firstID, largest: Portion, held: map[charter.ID]int{}, took: map[charter.Firm]time.Duration{}}
}

// HasRoom reports whether another such fetch may begin.
func (p *Pool) HasRoom(now time.Duration) bool { return p.open < mostOpen && p.paidAt <= now }

// HasRoomForEntries is [Pool.HasRoom] for a stretch of a ledger. More of those may be open, while together they would bring about a [Portion].
func (p *Pool) HasRoomForEntries(now time.Duration) bool {
	return p.HasRoom(now) || p.open < mostOpenIfSmall && p.open*p.largest < Portion && p.paidAt <= now
}

// HasRoomToSpare is [Pool.HasRoom] for a shard that has a fetch under way already.
func (p *Pool) HasRoomToSpare(now time.Duration) bool { return p.HasRoom(now) && p.open < mostOpen/2 }

// IsBusy reports whether the server is catching up or filling in earnest.
func (p *Pool) IsBusy(now time.Duration) bool { return now < p.busyUntil }

// note is called as an answer comes, in time or late.
func (p *Pool) note(a *asking, now time.Duration, s *frame.Supply) {
	if a.source.Urgent {
		return
	}
	bytes := frame.Size(s)
	p.largest = max(bytes, p.largest/8*7)
	if bytes >= largeAnswer {
		p.took[a.source.Firm] = max(now-a.at, p.took[a.source.Firm]/8*7)
	}
	p.busyUntil = min(max(p.busyUntil, now-time.Second)+time.Duration(bytes)*time.Second/busyBytes, now+busyFor)
	p.paidAt = max(p.paidAt, now-burst) + time.Duration(bytes)*time.Second/time.Duration(p.bytesPerSecond)
}
