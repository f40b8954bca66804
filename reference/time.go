package reference

import "time"

// A Time is nanoseconds since 2026 began. Revisions are on the same scale.
type Time uint64

// EndOfTime is above every time and revision. It falls in the year 2099.
const EndOfTime = 1 << 61

var beginning = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// TimeOf returns the nearest Time that is at least 1 and below [EndOfTime].
func TimeOf(t time.Time) Time { return Time(min(max(t.Sub(beginning), 1), EndOfTime-1)) }

// Wall returns the moment that t names.
func (t Time) Wall() time.Time { return beginning.Add(time.Duration(t)) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t) - time.Duration(u) }
