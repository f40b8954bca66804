package clock

import (
	"time"

	"quayside.example/ledgerwatch/reference"
)

// leastJump is far more than the estimate of the time wavers by, and far less than any term.
const leastJump = time.Second

// Steady is the union's time without its recent jumps. Whatever is dated a term before it has been kept for that term by this
// machine's own timer, however the clocks have behaved. A process cannot know what came before it, so it takes any
// lead of the union's time over its wall clock for a jump at its start. The zero value is ready for use.
type Steady struct {
	// levels are by how much the time has been ahead of the timer. Each is at least leastJump above the one before.
	levels []level
}

type level struct {
	lead  time.Duration
	since time.Duration
}

// Read takes the timer, the wall clock and a time that the union's has reached, or 0.
// It returns that time, less what it has jumped by within a term. With none it goes by the wall clock, so that a full disk is freed without the councillors.
func (s *Steady) Read(now time.Duration, wall time.Time, earliest reference.Time, term time.Duration) reference.Time {
	if earliest == 0 {
		return reference.TimeOf(wall)
	}
	lead := time.Duration(earliest) - now
	if len(s.levels) == 0 {
		s.levels = []level{{min(lead, time.Duration(reference.TimeOf(wall))-now), now}}
	}
	if lead >= s.levels[len(s.levels)-1].lead+leastJump {
		s.levels = append(s.levels, level{lead, now})
	}
	for len(s.levels) > 1 && now-s.levels[1].since >= term {
		s.levels = s.levels[1:]
	}
	if len(s.levels) == 1 {
		return earliest
	}
	return min(earliest, reference.Time(max(0, now+s.levels[0].lead)))
}
