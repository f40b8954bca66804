package loop

import (
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
)

// A busy owner answers in batches, so it may as well hear in batches. Once in each batch
// interval, one goroutine sweeps: it reads all that has come, and checks its signatures together. It does
// a bounded amount for each firm. The rest is left to the connections' own goroutines,
// where it holds up nobody else.
const (
	bytesEach      = 512 << 10
	signaturesEach = 128
	// A bad signature spoils the batch, so its sender is kept out of sweeps for a while.
	keptOutFor = 10 * time.Second
)

type sweeper struct {
	every   atomic.Int64
	changed chan struct{}
	unrun   atomic.Bool // the owner has yet to run the last one

	// These belong to the goroutine that sweeps.
	batch   *chain.Batch
	heard   []heard
	spent   charter.PerFirm[spent]
	keptOut map[charter.ID]time.Duration
}

type heard struct {
	waiter
	bytes []byte
	line  *line // in which room is reserved, if it is a server's batch of requests
}

type spent struct{ bytes, signatures int }

// SetInterval has most frames come together, in an event with Sweep set, once in every so
// long. Such an event comes even if it is empty. With 0, frames come as they arrive.
func (l *Loop) SetInterval(every time.Duration) {
	if was := l.sweeper.every.Swap(int64(every)); was == 0 && every != 0 {
		select {
		case l.sweeper.changed <- struct{}{}:
		default:
		}
	}
}

func (l *Loop) sweep() {
	defer l.net.EndSweeps()
	b, sleeper, take, deliver := &l.sweeper, tuning.NewSleeper(), l.take, l.deliver
	defer sleeper.Close()
	for last := l.Now(); ; {
		if every := time.Duration(b.every.Load()); every == 0 {
			l.net.EndSweeps()
			select {
			case <-l.stop:
			case <-b.changed:
				last = l.Now()
			}
		} else {
			sleeper.Sleep(last + every - l.Now())
			if last = l.Now(); b.every.Load() != 0 && !b.unrun.Load() {
				b.spent.Clear()
				l.net.Sweep(take, deliver)
			}
		}
		select {
		case <-l.stop:
			return
		default:
		}
	}
}

// take decodes a frame on the assumption that its signatures are good.
func (l *Loop) take(from transport.Peer, bytes []byte) bool {
	b, sender, now := &l.sweeper, l.Checker.Charter().Member(from.Member), l.Now()
	spent, before := b.spent.Of(sender.Firm), b.batch.Len()
	if spent.bytes += len(bytes); spent.bytes > bytesEach || !frame.Routine(bytes) || now < b.keptOut[sender.ID] {
		return false
	}
	f, err := frame.Decode(b.batch.Checker(), sender.ID, l.self.ID, bytes)
	h := heard{waiter: waiter{Event: Event{From: from, Frame: f}, since: now}, bytes: bytes}
	spent.signatures += b.batch.Len() - before
	ok := err == nil && spent.signatures <= signaturesEach
	if requests, is := f.(*frame.Requests); ok && l.self.Server && is {
		h.weight = weight(len(requests.Calls), len(bytes))
		h.line = l.admission.reserve(sender.Firm, h.weight, now)
		ok = h.line != nil
	} else if ok && l.self.Server {
		h.source = l.sourceOf(sender)
		ok = h.source.enterNow()
	}
	if !ok {
		b.batch.Truncate(before)
		return false
	}
	b.heard = append(b.heard, h)
	return true
}

// deliver checks the signatures that take assumed, before anything is acted on.
func (l *Loop) deliver() {
	b := &l.sweeper
	good, events := b.batch.Verify(), make([]Event, 0, len(b.heard))
	for i := range b.heard {
		h := &b.heard[i]
		if !good {
			l.decodeAgain(h)
		}
		switch {
		case h.line != nil:
			l.admission.join(h.line, h.waiter)
		case h.Frame != nil:
			events = append(events, h.Event)
		case h.source != nil:
			h.source.giveUp(false)
		}
	}
	clear(b.heard)
	b.heard = b.heard[:0]
	b.unrun.Store(true)
	l.Post(Event{Sweep: true, events: events, unrun: &b.unrun})
}

func (l *Loop) decodeAgain(h *heard) {
	sender := l.Checker.Charter().Member(h.From.Member)
	h.Frame = l.decode(sender, h.bytes)
	if !frame.Sound(h.Frame) {
		l.sweeper.keptOut[sender.ID] = l.Now() + keptOutFor
	}
}
