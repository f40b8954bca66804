package clock

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// lapsed is the upper bound of a number that may have reached its reserve, and so may have jumped.
const lapsed reference.Time = math.MaxInt64

// A sample is a reply, and when it came. The zero sample bounds nothing.
type sample struct {
	Reply
	received time.Duration
}

// lower runs slow from when the reply came, and stops at the reserve.
func (s *sample) lower(now time.Duration) reference.Time {
	d := max(now-s.received, 0)
	return min(s.Number+reference.Time(d-d/margin), s.Reserve)
}

// upper runs fast from when the poll was sent, and lapses at the reserve.
func (s *sample) upper(now time.Duration) reference.Time {
	d := max(now, s.received) - s.Ask.Sent
	if bound := s.Number + reference.Time(d+d/margin); bound < s.Reserve {
		return bound
	}
	return lapsed
}

// bounds holds the most useful of one councillor's promises. An older one is tighter than the newest if its round trip was much shorter.
type bounds struct{ newest, bestLower, bestUpper sample }

func (b *bounds) add(s sample) {
	now := s.received
	if s.Ask.Round > b.newest.Ask.Round {
		b.newest = s
	}
	if s.lower(now) >= b.bestLower.lower(now) {
		b.bestLower = s
	}
	// A bound that the number has already passed is false, as after this machine's timer has stood still.
	if best := b.bestUpper.upper(now); s.upper(now) <= best || s.lower(now) > best {
		b.bestUpper = s
	}
}

func (b *bounds) lower(now time.Duration) reference.Time {
	return max(b.newest.lower(now), b.bestLower.lower(now))
}

// upper goes only by the polls from some round on.
func (b *bounds) upper(now time.Duration, from Round) reference.Time {
	bound := lapsed
	for _, s := range [...]*sample{&b.newest, &b.bestUpper} {
		if s.Ask.Round >= from {
			bound = min(bound, s.upper(now))
		}
	}
	return bound
}
