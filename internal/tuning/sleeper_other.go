//go:build !linux

package tuning

import "time"

// A Sleeper lets one goroutine sleep.
type Sleeper struct{}

// NewSleeper returns a Sleeper.
func NewSleeper() *Sleeper { return new(Sleeper) }

// Sleep returns after d.
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (*Sleeper) Close() {}
