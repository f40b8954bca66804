package loop

import (
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// turnAwayPause bounds what a connection that ignores Busy can make a server read.
const turnAwayPause = time.Millisecond

// receive runs on a connection's goroutine, and holds the sender back while it waits.
func (l *Loop) receive(from transport.Peer, _ transport.Lane, b []byte) {
	e, sender := Event{From: from}, l.Checker.Charter().Member(from.Member)
	if l.self.Server && !l.putOut(sender) {
		if batch, calls, ok := frame.PeekRequests(b); ok {
			l.request(sender, waiter{Event: e, weight: weight(calls, len(b)), since: l.Now()}, batch, b)
			return
		}
	}
	source, large := l.sourceOf(sender), len(b) > largeFrame
	if l.self.Server || !frame.Routine(b) || l.putOut(sender) { // a client's routine frames take longer to decode than to handle
		if e.source, e.large = source, large; !source.enter(large) {
			return
		}
	}
	source.inTurn(large, func() { e.Frame = l.decode(sender, b) })
	switch {
	case e.Frame != nil && len(b) > hugeFrame:
		l.postAndWait(e)
	case e.Frame != nil:
		l.Post(e)
	case e.source != nil:
		e.source.giveUp(e.large)
	}
}

// postAndWait returns once a frame has been handled. Until then the transport counts it against its firm.
func (l *Loop) postAndWait(e Event) {
	e.handled = make(chan struct{})
	l.Post(e)
	select {
	case <-e.handled:
	case <-l.stop:
	}
}

// putOut reports whether a member takes nothing from its firm's shares. Its key may be in a thief's hands.
func (l *Loop) putOut(m *charter.Member) bool {
	return m.Standing != charter.Active && frame.PutOut(l.Checker.Charter(), m.ID)
}

// request puts a batch of requests in its firm's queue, or turns it away before any of its signatures
// or digests is checked. That is if the queue is long, if there might be no room for the replies, or if
// it is several times as large as any that a correct client makes.
func (l *Loop) request(sender *charter.Member, w waiter, batch uint64, b []byte) {
	<-l.opened
	if len(b) <= hugeFrame && !l.net.Congested(w.From) {
		if queue := l.admission.reserve(sender.Firm, w.weight, w.since); queue != nil {
			w.Frame = l.decode(sender, b)
			l.admission.join(queue, w)
			return
		}
	}
	l.Send(w.From, &frame.Busy{Batch: batch})
	time.Sleep(turnAwayPause)
}

// decode returns nil for a bad frame.
func (l *Loop) decode(sender *charter.Member, b []byte) frame.Frame {
	f, err := frame.Decode(l.Checker, sender.ID, l.self.ID, b)
	if err != nil && l.bad.allow() {
		l.logger.Warn("dropping a bad frame", "from", sender.Name, "error", err)
	}
	return f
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
