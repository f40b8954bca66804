// Package loop gives the deterministic core of a server or a client its real
// surroundings: a clock, randomness, worker goroutines and the network.
package loop

import (
	crand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// An Event is a frame that arrived, or else a function to call.
type Event struct {
	From  transport.Peer
	Frame frame.Frame
	Call  func()
}

// queued bounds the events that wait. When it is reached, connections stop being read.
const queued = 256

// A Loop feeds one owning goroutine, which reads Events. It is a witness.Host.
type Loop struct {
	Events  chan Event
	Checker *chain.Checker

	net     *transport.Transport
	start   time.Time
	random  *rand.ChaCha8
	workers chan struct{}
	jobs    sync.WaitGroup
	stop    chan struct{}
}

// Config says who the loop's owner is. Listen and Routes are as in package transport.
type Config struct {
	Charter        *charter.Charter
	Key            *keys.Private
	Listen, Routes string
	Logger         *slog.Logger
	// Closed, if set, is called by way of Events when a connection ends.
	Closed func(transport.Peer)
}

// Open connects a member to its union.
func Open(cfg Config) (*Loop, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	l := &Loop{
		Events: make(chan Event, queued), Checker: chain.NewChecker(cfg.Charter),
		start: time.Now().Add(-time.Second), random: rand.NewChaCha8(seed),
		workers: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)), stop: make(chan struct{}),
	}
	var self charter.ID
	if m := cfg.Charter.WithKey(cfg.Key.Public().Bytes()); m != nil {
		self = m.ID
	}
	var complaints rateLimit
	net := transport.Config{
		Charter: cfg.Charter, Amended: l.Checker.Charter, Key: cfg.Key, Listen: cfg.Listen, Routes: cfg.Routes, Logger: cfg.Logger,
		Receive: func(from transport.Peer, _ transport.Lane, b []byte) {
			if f, err := frame.Decode(l.Checker, from.Member, self, b); err == nil {
				l.Post(Event{From: from, Frame: f})
			} else if complaints.allow() {
				cfg.Logger.Warn("dropping a bad frame", "from", l.Checker.Charter().Member(from.Member).Name, "error", err)
			}
		},
	}
	if cfg.Closed != nil {
		net.Closed = func(peer transport.Peer) { l.Post(Event{Call: func() { cfg.Closed(peer) }}) }
	}
	var err error
	l.net, err = transport.Open(net)
	return l, err
}

// Post hands the owner an event, from any other goroutine. It reports whether the
// loop was still open.
func (l *Loop) Post(e Event) bool {
	select {
	case l.Events <- e:
		return true
	case <-l.stop:
		return false
	}
}

// Now returns the monotonic time.
func (l *Loop) Now() time.Duration { return time.Since(l.start) }

// Random returns unpredictable bits, to the owner only.
func (l *Loop) Random() uint64 { return l.random.Uint64() }

// Go runs job on a worker, and posts what it returns. Its callers bound their jobs.
func (l *Loop) Go(job func() func()) {
	l.jobs.Go(func() {
		l.workers <- struct{}{}
		then := job()
		if <-l.workers; then != nil {
			l.Post(Event{Call: then})
		}
	})
}

// Send encodes and sends a frame, from any goroutine.
func (l *Loop) Send(to transport.Peer, f frame.Frame) {
	b, tally := frame.Encode(l.Checker, f)
	l.net.Send(to, frame.Lane(f), b, tally)
}

// Sent returns the bytes written so far, by class.
func (l *Loop) Sent() transport.Tally { return l.net.Sent() }

// Close disconnects and waits for the jobs. The owner must have stopped.
func (l *Loop) Close() error {
	close(l.stop)
	err := l.net.Close()
	l.jobs.Wait()
	return err
}

// rateLimit keeps a member that sends garbage from filling the operator's log.
type rateLimit struct {
	mu   sync.Mutex
	next time.Time
}

func (r *rateLimit) allow() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Before(r.next) {
		return false
	}
	r.next = now.Add(time.Second)
	return true
}
