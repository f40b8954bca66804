package loop

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
)

// turnAwayPause bounds what a connection that ignores Busy can make a server read.
const turnAwayPause = time.Millisecond

// receive runs on a connection's goroutine, and holds the sender back while it waits.
func (l *Loop) receive(from transport.Peer, _ transport.Lane, b []byte) {
	e, sender := Event{From: from, at: l.Now()}, l.Checker.Charter().Member(from.Member)
	if weight, ok := l.weighRequests(sender, b); ok {
		l.request(sender, e, weight, b)
		return
	}
	source, large := l.sourceOf(sender, b), len(b) > largeFrame
	if l.isServer() || !frame.Routine(b) || admission.IsPutOut(sender) { // a client's routine frames take longer to decode than to handle
		if e.source, e.large = source, large; !source.enter(large) {
			return
		}
	}
	source.inTurn(large, func() { e.Frame = l.decode(sender, b) })
	switch {
	case e.Frame != nil && len(b) > hugeFrame:
		l.postAndWait(source.events, e)
	case e.Frame != nil:
		l.postTo(source.events, e)
	default:
		e.release()
	}
}

// postAndWait returns once a frame has been handled. Until then the transport counts it against its firm.
func (l *Loop) postAndWait(events chan<- Event, e Event) {
	e.handled = make(chan struct{})
	l.postTo(events, e)
	select {
	case <-e.handled:
	case <-l.stop:
	}
}

// weighRequests reports whether a frame has a client's calls for a server. Those that a server passes on have had their turn there.
func (l *Loop) weighRequests(sender *charter.Member, b []byte) (int, bool) {
	if !l.isServer() || sender.Role != charter.Client || admission.IsPutOut(sender) {
		return 0, false
	}
	calls, ok := frame.PeekRequests(b)
	return 1 + admission.Weight(calls, len(b)), ok
}

// reserveFor returns nil if too many of the firm's calls wait, or if there might be no room for the replies.
func (l *Loop) reserveFor(sender *charter.Member, from transport.Peer, weight int) *reservation {
	if l.net.Congested(from) {
		return nil
	}
	return l.reserve(sender.Firm, weight)
}

// request posts a frame of calls, or turns it away before any of its signatures or values is checked. No correct client makes a huge one.
// A bad frame is posted as an empty one, so that it takes its firm's turn all the same.
func (l *Loop) request(sender *charter.Member, e Event, weight int, b []byte) {
	<-l.opened
	if len(b) <= hugeFrame {
		if e.reserved = l.reserveFor(sender, e.From, weight); e.reserved != nil {
			e.Frame = cmp.Or[frame.Frame](l.decode(sender, b), new(frame.Requests))
			l.Post(e)
			return
		}
	}
	if busy := frame.Shed(b); busy != nil {
		l.Send(e.From, busy)
	}
	time.Sleep(turnAwayPause)
}

// A frame of signedManyTimes bytes may carry several receipts. Those come when sweeps are full, and are checked together all the same.
const signedManyTimes = 8 << 10

// decode returns nil for a bad frame, and for one that needs a newer charter. That is no fault of its sender's.
func (l *Loop) decode(sender *charter.Member, b []byte) frame.Frame {
	if len(b) >= signedManyTimes && frame.Routine(b) {
		batch := l.Checker.NewBatch()
		if f, err := l.decodeWith(batch.Checker(), sender.ID, b); err == nil && batch.Verify() {
			return f
		}
	}
	f, err := l.decodeWith(l.Checker, sender.ID, b)
	if err != nil && !errors.Is(err, charter.ErrEarly) && l.bad.allow() {
		l.logger.Warn("dropping a bad frame", "from", sender.Name, "error", err)
	}
	return f
}

// CheckAnswers says whether a client has all seals on answers to gets checked as they come, in batches. Otherwise it checks those of their senders that it needs.
func (l *Loop) CheckAnswers(all bool) { l.checksAnswers.Store(all) }

func (l *Loop) decodeWith(c *charter.Checker, from charter.ID, b []byte) (frame.Frame, error) {
	checksAll := l.checksAnswers.Load()
	if !checksAll && l.self.Role == charter.Client {
		return frame.DecodeByLink(c, from, b)
	}
	f, err := frame.Decode(c, from, b)
	if answers, ok := f.(*frame.Answers); ok && checksAll {
		if err := answers.Check(c); err != nil {
			return nil, err
		}
	}
	return f, err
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
