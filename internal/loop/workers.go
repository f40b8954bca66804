package loop

import (
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// A job cannot be stopped once it has begun, and one that another member has caused may take seconds. So a
// firm's jobs take at most half of the workers, and one more worker does nothing but answer challenges.

// A Payer says whose share of the workers a job takes up.
type Payer int

const (
	// Own is for work whose amount this member chooses.
	Own Payer = iota
	// Defence is for showing this server's own log.
	Defence
	// Disk is for reading the disk. Such jobs mostly wait, so they need no worker.
	Disk
	firstFirm
)

// ForFirm is the payer of work that a firm's members ask for, or that is as long as they choose.
func ForFirm(firm charter.Firm) Payer { return firstFirm + Payer(firm) }

// Each of these channels holds a token for every job that has a place in it.
type workers struct {
	shared, reserved chan struct{}

	mu     sync.Mutex
	shares map[Payer]chan struct{}
}

func newWorkers(shared int) *workers {
	return &workers{shared: make(chan struct{}, shared), reserved: make(chan struct{}, 1), shares: map[Payer]chan struct{}{}}
}

// run does a job once a worker is free for its payer.
func (w *workers) run(payer Payer, job func()) {
	if payer == Disk {
		job()
		return
	}
	if payer >= firstFirm {
		share := w.shareOf(payer)
		share <- struct{}{}
		defer func() { <-share }()
	}
	var reserved chan struct{}
	if payer == Defence {
		reserved = w.reserved
	}
	select {
	case w.shared <- struct{}{}:
		job()
		<-w.shared
	case reserved <- struct{}{}:
		job()
		<-reserved
	}
}

func (w *workers) shareOf(payer Payer) chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.shares[payer] == nil {
		w.shares[payer] = make(chan struct{}, cap(w.shared)/2)
	}
	return w.shares[payer]
}

// Go runs job on a worker, and posts what it returns. Its callers bound their jobs.
func (l *Loop) Go(payer Payer, job func() func()) {
	l.jobs.Go(func() {
		var then func()
		l.workers.run(payer, func() {
			began := l.Now()
			then = job()
			l.worked.Add(int64(l.Now() - began))
		})
		if then != nil {
			l.Post(Event{Call: then})
		}
	})
}

// Worked returns how long all the jobs that have ended took.
func (l *Loop) Worked() time.Duration { return time.Duration(l.worked.Load()) }
