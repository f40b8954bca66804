//go:build !linux

package tuning

import "time"

// An Alarm wakes one goroutine.
type Alarm struct{}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() *Alarm { return new(Alarm) }

// Sleep is [time.Sleep].
func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (*Alarm) Close() {}
