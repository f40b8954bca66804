// Package stall keeps a disk, a pipe or a name server that hangs from holding up whoever needs it.
//
// A system call that hangs cannot be interrupted. So it runs on a goroutine of its own, which its
// caller waits for only so long. A [Job] and a [Writer] each leave at most one such goroutine behind.
package stall

import (
	"sync"
	"time"
)

// A Job is work that is done again and again, one run at a time. Its zero value is ready, and safe for concurrent use.
type Job struct {
	mu      sync.Mutex
	run     *run // or nil
	wasSlow bool // the last run outlasted the patience with which it began
}

type run struct {
	began time.Time
	ended chan struct{}
}

// Do begins work, unless an earlier run is under way, and waits until the run has ended or has lasted for patience.
// After a run that took longer it does not wait, until one has been prompt. It returns a channel that is closed when the run ends.
func (j *Job) Do(patience time.Duration, work func()) (ended <-chan struct{}) {
	j.mu.Lock()
	if j.run == nil {
		j.run = &run{time.Now(), make(chan struct{})}
		go j.finish(j.run, patience, work)
	}
	r, wasSlow := j.run, j.wasSlow
	j.mu.Unlock()
	if !wasSlow {
		await(r.ended, patience-time.Since(r.began))
	}
	return r.ended
}

func (j *Job) finish(r *run, patience time.Duration, work func()) {
	work()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.run, j.wasSlow = nil, time.Since(r.began) > patience
	close(r.ended)
}

// Within returns the result of work, if that ends in time. Otherwise the work is left to run.
func Within[T any](patience time.Duration, work func() T) (result T, ok bool) {
	var own T
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		own = work()
	}()
	if !await(ended, patience) {
		return result, false
	}
	return own, true
}

func await(ended <-chan struct{}, patience time.Duration) (hasEnded bool) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-ended:
		return true
	case <-timer.C:
		return false
	}
}
