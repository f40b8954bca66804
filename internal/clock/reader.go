package clock

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// usualFirms is room for one time from each councillor of most unions, without an allocation.
const usualFirms = 16

// A Reader polls the councillors for a server or a client, and bounds the union's time. It is for one goroutine.
type Reader struct {
	pace    time.Duration
	version int // of the charter that it follows
	start   reference.Time
	list    list
	bounds  []bounds       // in the list's order
	passed  reference.Time // an earliest that it has had
	heardAt time.Duration  // a quorum has replied since then
	took    time.Duration  // by the newest replies of a quorum

	asked      Ask // the last poll
	isDemanded bool
}

// NewReader returns a reader that knows no time yet. The number for its process must be random.
func NewReader(c *charter.Charter, pace time.Duration, process uint64) *Reader {
	r := &Reader{pace: pace, version: -1, asked: Ask{Process: process}}
	r.Follow(c)
	return r
}

// Follow takes a newer charter. If its councillors are others, there is no latest until they have started.
func (r *Reader) Follow(c *charter.Charter) {
	if c.Version() <= r.version {
		return
	}
	r.version, r.start = c.Version(), reference.TimeOf(c.StartOfTime())
	if l := listOf(c); r.bounds == nil || l.version != r.list.version {
		r.list, r.bounds = l, make([]bounds, len(l.members))
		if c.At(l.version).AwaitsUpgrade() { // nobody has handed the time over to these
			r.passed = 0
		}
	}
}

// NextPoll returns the moment at which a poll is due, which may have passed.
func (r *Reader) NextPoll(now time.Duration) time.Duration {
	switch {
	case r.asked.Round == 0:
		return now
	case r.isDemanded:
		return r.asked.Sent + DemandPace
	case r.took > Span:
		return r.asked.Sent + latePace
	case r.took > ServerPace:
		return r.asked.Sent + ServerPace
	}
	if _, lasts := r.Latest(max(now, r.asked.Sent+r.pace)); lasts {
		return r.asked.Sent + r.pace
	}
	return r.asked.Sent + GatewayPace
}

// Poll returns a poll and the councillors to send it to, or none if it is not due.
func (r *Reader) Poll(now time.Duration) (Ask, []charter.ID) {
	if now < r.NextPoll(now) {
		return Ask{}, nil
	}
	r.asked.Round++
	r.asked.Sent, r.isDemanded = now, false
	return r.asked, r.list.members
}

// Demand makes a poll due soon, and returns its round for [Reader.LatestFrom].
func (r *Reader) Demand() Round {
	r.isDemanded = true
	return r.asked.Round + 1
}

// Hear takes a councillor's reply. The timer must have been read after it came.
func (r *Reader) Hear(now time.Duration, from charter.ID, reply Reply) {
	i := slices.Index(r.list.members, from)
	if i < 0 || !r.asked.covers(reply.Ask) || !reply.serves(r.list) {
		return
	}
	r.bounds[i].add(sample{reply, now})
	received, took := make([]reference.Time, 0, usualFirms), make([]reference.Time, 0, usualFirms)
	for i := range r.bounds {
		s := &r.bounds[i].newest
		received, took = append(received, reference.Time(s.received)), append(took, reference.Time(s.received-s.Ask.Sent))
	}
	quorumTook, _ := r.list.above(took)
	r.heardAt, r.took = time.Duration(r.list.below(received)), time.Duration(quorumTook)
}

// Silence returns for how long no quorum has replied. Replies that are slow but keep coming make none.
func (r *Reader) Silence(now time.Duration) time.Duration { return now - r.heardAt }

// covers reports whether a poll can be this one, or an earlier one of the same process.
func (a Ask) covers(other Ask) bool {
	return other.Process == a.Process && other.Round <= a.Round && other.Sent <= a.Sent
}

// Earliest returns a time that the union's has reached, or 0. The reader remembers it, so that it never falls.
func (r *Reader) Earliest(now time.Duration) reference.Time {
	r.passed = r.earliest(now)
	return r.passed
}

// Recall takes an earliest that an earlier run has had, since the same start of the union's time. That stays true.
func (r *Reader) Recall(earliest reference.Time) { r.passed = max(r.passed, earliest) }

// HasPassed reports whether earliest has reached t. Most revisions are old, and need no look at the bounds.
func (r *Reader) HasPassed(now time.Duration, t reference.Time) bool {
	return t <= r.passed || t <= r.Earliest(now)
}

func (r *Reader) earliest(now time.Duration) reference.Time {
	lowers := make([]reference.Time, 0, usualFirms)
	for i := range r.bounds {
		lowers = append(lowers, r.bounds[i].lower(now))
	}
	return max(r.passed, r.list.below(lowers))
}

// Latest returns a time that no machine's earliest has passed, if the reader knows one.
func (r *Reader) Latest(now time.Duration) (t reference.Time, ok bool) { return r.LatestFrom(now, 0) }

// LatestFrom is Latest by the polls from some round on. No earliest had passed it when that round was demanded, even if this machine's timer has stood still.
func (r *Reader) LatestFrom(now time.Duration, from Round) (t reference.Time, ok bool) {
	uppers := make([]reference.Time, 0, usualFirms)
	for i := range r.bounds {
		uppers = append(uppers, r.bounds[i].upper(now, from))
	}
	// A wide interval counts for nothing, or a rogue in a bare quorum could name any future.
	// Nor does one below the start, where revisions may have been answered under earlier rules.
	if t, ok = r.list.above(uppers); !ok || t < r.start || t > r.earliest(now)+span {
		return 0, false
	}
	return t, true
}

// UntilPassed returns 0 if earliest has reached t, and otherwise how long to wait before asking again.
func (r *Reader) UntilPassed(now time.Duration, t reference.Time) time.Duration {
	wait := timeToRun(r.Earliest(now), t)
	if r.earliest(now+wait) < t { // it may have stopped at a reserve just below, so that only a reply can help
		return GatewayPace
	}
	return wait
}

// UntilReached returns 0 if latest has reached t, and otherwise how long to wait before asking again.
// It reports false if t is so far ahead that no honest machine can have given it.
func (r *Reader) UntilReached(now time.Duration, t reference.Time) (wait time.Duration, ok bool) {
	latest, ok := r.Latest(now)
	if !ok {
		return GatewayPace, true
	}
	return timeToRun(latest, t), t <= latest+span
}

// timeToRun returns how long a slow bound takes between two times, or the time to a poll that may shorten that.
func timeToRun(from, to reference.Time) time.Duration {
	if from >= to {
		return 0
	}
	d := time.Duration(min(to-from, span))
	return min(d+d/(margin-1)+1, GatewayPace)
}
