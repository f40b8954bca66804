package server

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A stillness measures how long the whole process stands still, as when its host withholds the processors.
// It naps on a goroutine of its own, so the server's work does not count. The naps differ in length, so that no rhythm hides a stall.
type stillness struct{ total atomic.Int64 }

const (
	shortestNap, longestNap = 10 * time.Millisecond, 50 * time.Millisecond
	// wakesWithin is how long Go may keep a goroutine waiting while the others are busy.
	wakesWithin = 10 * time.Millisecond
)

// watch measures until stop is called.
func (s *stillness) watch() (stop func()) {
	var isStopped atomic.Bool
	go func() {
		for !isStopped.Load() {
			began, nap := time.Now(), shortestNap+rand.N(longestNap-shortestNap)
			time.Sleep(nap)
			s.total.Add(int64(max(0, time.Since(began)-nap-wakesWithin)))
		}
	}()
	return func() { isStopped.Store(true) }
}

func (s *stillness) soFar() time.Duration { return time.Duration(s.total.Load()) }
