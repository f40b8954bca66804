package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// The wait between failed attempts doubles. While nothing listens it stays short, because such an attempt
// costs little and the server may return at any moment. One that reaches TLS costs both sides a handshake.
const (
	minBackoff     = 20 * time.Millisecond
	maxDialBackoff = 80 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond
)

var (
	errRerouted  = errors.New("the route changed")
	errBackwards = errors.New("the server wrote on a connection that it did not dial")
)

// A link sends to one server on one lane, and dials whenever it has to.
type link struct {
	t     *Transport
	to    *charter.Member
	lane  Lane
	queue *queue
	retry chan struct{} // a reason to think that a dial would now succeed
	turn  int           // which of a name's addresses is tried first; the next, after one that connects but is not the server

	mu      sync.Mutex
	address string                  // of the latest attempt
	abort   context.CancelCauseFunc // ends the latest attempt
	calling time.Time               // since when that has had no answer from the server's machine, or zero
}

type linkName struct {
	to   charter.ID
	lane Lane
}

// link returns nil if nothing has been sent to that server on that lane.
func (t *Transport) link(to charter.ID, lane Lane) *link {
	found, _ := t.links.Load(linkName{to, lane})
	l, _ := found.(*link)
	return l
}

// startLink returns nil if the member cannot be dialled, or the transport is closed.
func (t *Transport) startLink(to charter.ID, lane Lane) *link {
	member := t.charter().Member(to)
	if member == nil || !listens(member) {
		return nil
	}
	t.starting.Lock()
	defer t.starting.Unlock()
	l := t.link(to, lane)
	if l == nil && t.ctx.Err() == nil {
		l = &link{t: t, to: member, lane: lane, queue: newQueue(&t.accountsOf(member).sending), retry: make(chan struct{}, 1)}
		t.links.Store(linkName{to, lane}, l)
		t.running.Go(l.run)
	}
	return l
}

func (l *link) run() {
	defer l.queue.close()
	var backoff time.Duration
	for rerouted := false; rerouted || l.awaitFrames(); {
		lasted, err := l.attempt()
		if l.t.ctx.Err() != nil {
			return
		}
		rerouted = errors.Is(err, errRerouted)
		if lasted == 0 && !rerouted {
			l.queue.drop()
		}
		if lostNothing := errors.Is(err, errIdle) || rerouted && lasted == 0; !lostNothing {
			l.t.reportClosed(Peer{Member: l.to.ID}, l.lane)
		}
		// A server refuses a key only after the dialler's side of the handshake
		// has succeeded, so a short-lived connection counts as a failure.
		if rerouted || lasted > maxBackoff {
			l.t.log.Debug("connection ended", "to", l.to.Name, "lane", l.lane, "why", err)
			backoff = 0
			continue
		}
		if backoff == 0 { // once for each outage
			l.t.log.Info("cannot reach a peer; will keep trying", "to", l.to.Name, "lane", l.lane, "why", err)
		}
		backoff = min(max(2*backoff, minBackoff), longestBackoff(err))
		select {
		case <-time.After(backoff):
		case <-l.retry:
			backoff = minBackoff / 2
		case <-l.t.ctx.Done():
		}
	}
}

func longestBackoff(after error) time.Duration {
	if failure, ok := errors.AsType[*net.OpError](after); ok && failure.Op == "dial" {
		return maxDialBackoff
	}
	return maxBackoff
}

// awaitFrames returns when there is something to send, or false on Close.
func (l *link) awaitFrames() bool {
	for {
		select {
		case <-l.queue.wake:
			if !l.queue.empty() { // or else the frames behind the signal were dropped
				signal(l.queue.wake)
				return true
			}
		case <-l.t.ctx.Done():
			return false
		}
	}
}

// attempt dials, and uses the connection until it ends. It returns how long the
// connection lasted, which is 0 only if there was none, and why it ended.
func (l *link) attempt() (lasted time.Duration, why error) {
	t := l.t
	ctx, end := context.WithCancelCause(t.ctx)
	defer end(nil)
	l.mu.Lock()
	address := t.route(l.to)
	l.address, l.abort = address, end
	l.mu.Unlock()
	failed := func(err error) (time.Duration, error) {
		end(err)
		return 0, context.Cause(ctx)
	}

	raw, err := l.dial(ctx, address)
	if err != nil {
		return failed(err)
	}
	s := newSocket(raw, t.timing.stall)
	defer s.Close()
	context.AfterFunc(ctx, func() { _ = s.Close() })
	c := &conn{t: t, peer: Peer{Member: l.to.ID}, lane: l.lane, account: &t.accountsOf(l.to).receiving, socket: s, ctx: ctx, end: end}
	c.tls = tls.Client(c.socket, t.tlsConfig([]string{t.protocols()[l.lane]}, l.to))
	handshaking, cancel := context.WithTimeout(ctx, t.timing.handshake)
	defer cancel()
	if err := c.tls.HandshakeContext(handshaking); err != nil {
		l.turn++
		return failed(err)
	}
	if err := t.admit(l.to, c.tls.ConnectionState()); err != nil {
		return failed(err)
	}
	cancel()

	var idle time.Duration // a client keeps its Fast connection, whose end means trouble
	if l.lane == Bulk {
		idle = t.timing.bulkIdle
	} else if listens(t.self) {
		idle = t.timing.fastIdle
	}
	if c.sendOnly = listens(t.self) && !c.carriesBack(); listens(t.self) && !c.sendOnly {
		c.back = c.backName()
		l.queue.dialled.Store(c)
		defer l.queue.dialled.Store(nil)
	}
	c.dialledAt = time.Now()
	c.endOnSilence()
	why = c.exchange(l.queue, idle)
	return max(time.Since(c.dialledAt), 1), why
}

func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	addresses, err := l.t.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	l.noteCalling(time.Now())
	defer l.noteCalling(time.Time{})
	return l.t.connect(ctx, addresses, l.turn)
}

func (l *link) noteCalling(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calling = since
}

// hurry says that the server has just connected, so the way to it is open. A call that was made while
// it was not is begun again: the kernel repeats one only after seconds, and its frames would be lost with it.
func (l *link) hurry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.calling.IsZero() && time.Since(l.calling) > maxBackoff/2 {
		l.abort(errRerouted)
	}
	signal(l.retry)
}

// reroute ends the connection or the back-off, if the route has changed.
func (l *link) reroute() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.abort != nil && l.address != l.t.route(l.to) {
		l.abort(errRerouted)
		signal(l.retry)
	}
}
