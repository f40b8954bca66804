//go:build !linux

package tuning

import "time"

// An Alarm wakes one goroutine.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() *Alarm { return &Alarm{time.NewTimer(time.Hour)} }

// Set has the alarm ring after some time, and not when it was to. Any goroutine may call it.
func (a *Alarm) Set(d time.Duration) { a.timer.Reset(d) }

// Wait returns once the alarm has rung.
func (a *Alarm) Wait() { <-a.timer.C }

// Close stops the alarm.
func (a *Alarm) Close() { a.timer.Stop() }
