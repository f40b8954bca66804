package loop

import (
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
)

// A crowded owner answers in batches, so it may as well hear in batches. At each step
// of a round, one goroutine sweeps: it reads all that has come, and checks its signatures together. It does
// a bounded amount for each firm. The rest is left to the connections' own goroutines,
// where it holds up nobody else.
const (
	bytesEach      = 512 << 10
	signaturesEach = 128
	// A frame that is not routine has its signatures checked singly. One of this size holds about a firm's time in a sweep of them.
	smallFrame = 4 << 10
	// A bad signature spoils the batch, so its sender is kept out of sweeps for a while.
	keptOutFor = 10 * time.Second
)

// A client of a large union finds about two signatures with each reply, as few replies share a seal. That can be more than one
// processor can check. So a batch of fullBatch is checked by another goroutine, while the sweep reads on. A larger one would be no cheaper.
const fullBatch = 48

type sweeper struct {
	*Loop
	conns *transport.Sweeper
	alarm *tuning.Alarm
	begun chan struct{} // signalled when rounds begin
	// unrun has a token for each sweep that the owner has yet to run. A server's sweeps wait for
	// it, so that its senders are held back. A client's may be one ahead, and overlap with its work.
	unrun chan struct{}

	// These belong to the goroutine that sweeps.
	step    Step
	batch   *charter.Batch
	heard   []heard
	spent   transport.PerFirm[spent]
	keptOut map[charter.ID]time.Duration

	// Other goroutines check the first few of these.
	others    []*charter.Batch
	handedOff int
	checking  sync.WaitGroup
	isSpoilt  atomic.Bool
}

type heard struct {
	Event
	bytes []byte
}

type spent struct{ bytes, signatures int }

func (l *Loop) startSweeper() {
	ahead := 2
	if l.isServer() {
		ahead = 1
	}
	l.sweeper = &sweeper{
		Loop: l, conns: l.net.Sweeper(), begun: make(chan struct{}, 1), unrun: make(chan struct{}, ahead),
		alarm: tuning.NewAlarm(), batch: l.Checker.NewBatch(), keptOut: map[charter.ID]time.Duration{},
	}
	l.jobs.Go(l.sweeper.run)
}

// take reports whether a frame could be given a place and be decoded, with no waiting and within its firm's part of the sweep.
func (b *sweeper) take(from transport.Peer, bytes []byte) bool {
	sender := b.Checker.Charter().Member(from.Member)
	h := heard{Event: Event{From: from, at: b.Now()}, bytes: bytes}
	spent := b.spent.Of(sender.Firm)
	if admission.IsPutOut(sender) || !b.maySweep(bytes) || h.at < b.keptOut[sender.ID] {
		return false
	}
	if spent.bytes += len(bytes); spent.bytes > bytesEach || !b.place(sender, &h) {
		return false
	}
	before := b.batch.Len()
	h.Frame = b.decodeOnTrust(&h)
	if spent.signatures += b.batch.Len() - before; h.Frame == nil || spent.signatures > signaturesEach {
		b.batch.Truncate(before)
		h.release()
		return false
	}
	b.heard = append(b.heard, h)
	if !b.isServer() && b.batch.Len() >= fullBatch {
		b.handOff()
	}
	return true
}

// handOff has another goroutine check the batch, and begins an empty one.
func (b *sweeper) handOff() {
	if b.handedOff == len(b.others) {
		b.others = append(b.others, b.Checker.NewBatch())
	}
	full := b.batch
	b.batch, b.others[b.handedOff] = b.others[b.handedOff], full
	b.handedOff++
	b.checking.Go(func() {
		if !full.Verify() {
			b.isSpoilt.Store(true)
		}
	})
}

// verifyAll empties the sweep's batches, and reports whether all their signatures were good.
func (b *sweeper) verifyAll() (good bool) {
	good = b.batch.Verify()
	b.checking.Wait()
	b.handedOff = 0
	return !b.isSpoilt.Swap(false) && good
}

// maySweep reports whether a frame is fit for a sweep. One that is not takes its connection away, and all replies behind it are then checked singly.
// The later a client is, the more of those there are. So it also sweeps the small frames that answer its questions, doubts and hand-ins.
func (b *sweeper) maySweep(bytes []byte) bool {
	return frame.Routine(bytes) || !b.isServer() && len(bytes) <= smallFrame
}

func (b *sweeper) place(sender *charter.Member, h *heard) bool {
	if !b.isServer() && frame.Routine(h.bytes) {
		return true
	}
	if weight, ok := b.weighRequests(sender, h.bytes); ok {
		h.reserved = b.reserveFor(sender, h.From, weight)
		return h.reserved != nil
	}
	h.source = b.sourceOf(sender, h.bytes)
	return h.source.enterNow()
}

// decodeOnTrust leaves a routine frame's signatures to the batch. It returns nil for a bad frame.
func (b *sweeper) decodeOnTrust(h *heard) frame.Frame {
	checker := b.Checker
	if frame.Routine(h.bytes) {
		checker = b.batch.Checker()
	}
	f, _ := b.decodeWith(checker, h.From.Member, h.bytes) // it is decoded again, and the error logged then
	return f
}

// deliver checks the signatures that take assumed, before anything is acted on.
func (b *sweeper) deliver() {
	good, events := b.verifyAll(), make([]Event, 0, len(b.heard))
	for i := range b.heard {
		h := &b.heard[i]
		if !good {
			b.decodeAgain(h)
		}
		if h.Frame == nil {
			h.release()
		} else {
			events = append(events, h.Event)
		}
	}
	clear(b.heard)
	b.heard = b.heard[:0]
	b.Post(Event{Sweep: true, Step: b.step, events: events, unrun: b.unrun})
}

// decodeAgain looks for the frames that spoiled a batch. Such a frame may be valid, as an entry can hold a badly signed request.
func (b *sweeper) decodeAgain(h *heard) {
	if h.Frame = b.decodeOnTrust(h); !b.batch.Verify() {
		h.Frame = b.decode(b.Checker.Charter().Member(h.From.Member), h.bytes)
		b.keptOut[h.From.Member] = b.Now() + keptOutFor
	}
}
