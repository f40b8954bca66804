package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
)

// A seal costs a signature and a sync here, and a verification at every receiver,
// however little it covers. So on a crowded machine many clients are served in batches:
// the server sleeps for the batch interval, reads all that has come, and answers it under one seal.
const (
	loneFrames = 3 // as many as a lone client causes between two seals

	// Bounds on the weight of the requests that one seal takes in.
	minRoom, maxRoom = 16, 1024
	// A batch is full at maxHandled frames, or fullBatch bytes. If the disk stalls, the server then stops reading.
	// Whatever can wait for the next batch, and may write megabytes, must also wait then.
	maxHandled, fullBatch = 4096, 32 << 20
)

// A driver is the server's one goroutine. Other servers' frames come first, then
// the audit, and clients' requests get the room that is left. It builds the next
// batch while the last one syncs, so the slower the disk, the more each sync covers.
type driver struct {
	core       Core
	loop       *loop.Loop
	batchBytes func() int // that the core has written since its last seal

	stirred    bool           // since the last Tick
	processors *tuning.Server // or nil

	batches  chan Batch
	synced   chan error
	syncing  bool
	syncTime atomic.Int64 // a time.Duration: of all batches so far

	sealedAt         time.Duration
	tickAt, tickedAt time.Duration
	unauditedSince   time.Duration // 0 if the audit has caught up
	handled          int           // frames and calls since the last seal
	answering        int           // frames among them that call for an answer

	intervals loop.Pace
	interval  time.Duration // 0 while each frame is answered at once
	longest   time.Duration // that the interval may be
	busyUntil time.Duration // when batching stops, unless a busy seal comes first
	swept     bool          // a sweep has come since the last seal

	swamped bool // as of the last Tick
	room    int  // for the next seal's requests
	taken   int  // of that room, by them and by what earlier seals took beyond theirs
	pressed bool // more were waiting when the last turn of requests ran out of time
	used    int  // the most that a seal has taken in since the last Tick
}

func newDriver(l *loop.Loop, processors *tuning.Server) *driver {
	return &driver{
		loop: l, processors: processors, room: maxRoom, longest: longestInterval, batches: make(chan Batch, 1), synced: make(chan error, 1),
		batchBytes: func() int { return 0 },
		intervals:  loop.Pace{Shortest: shortestInterval, Longest: longestInterval},
	}
}

// drive runs until ctx ends and the server has left, or until a batch fails. Each turn
// handles what has arrived, and Ticks if that is due and no sweep awaits its seal. It then
// seals if it may, or else does some audit, or else sleeps.
func (d *driver) drive(ctx context.Context) error {
	go d.dispatch()
	defer func() {
		close(d.batches)
		for range d.synced { // until dispatch has left the disk alone
		}
	}()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for stop := ctx.Done(); ; {
		if len(d.synced) > 0 {
			if err := d.endSync(<-d.synced); err != nil {
				return err
			}
		}
		d.handleArrived()
		now := d.loop.Now()
		if now >= d.tickAt && (!d.swept || now >= d.tickAt+d.interval) { // a sweep's seal comes first
			d.tickedAt, d.tickAt = now, now+TickEvery
			if ctx.Err() != nil && d.core.Leave() {
				return nil
			}
			d.core.Tick()
			d.mayAudit()
		}
		wakeAt, knock, synced := d.tickAt, d.loop.Knock(), d.synced
		switch due := d.interval == 0 || d.swept || d.pressed || d.batchIsFull(); {
		case !due: // the next sweep will do for all three
			wakeAt, knock, synced = wakeAt+d.interval, nil, nil
		case d.syncing && d.pressed:
			d.admit()
			continue
		case d.syncing:
			knock = nil
		case d.core.Idle() && !d.loop.Waiting():
			d.keepTime(0)
		case now < d.sealedAt+d.auditTime(now):
		default:
			if err := d.seal(); err != nil {
				return err
			}
			continue
		}
		if d.unauditedSince != 0 {
			if !d.core.Audit() {
				d.unauditedSince = 0
			}
			continue
		}
		if d.events() != nil && d.loop.RunEarly(d.handleFrame) {
			continue
		}
		timer.Reset(max(wakeAt-now, time.Millisecond))
		select {
		case e := <-d.events():
			d.handle(e)
		case err := <-synced:
			if err := d.endSync(err); err != nil {
				return err
			}
		case <-knock:
		case <-timer.C:
		case <-stop:
			stop = nil
			d.stir()
		}
	}
}

func (d *driver) endSync(err error) error {
	d.syncing = false
	return err
}

func (d *driver) handleArrived() {
	if d.events() != nil {
		d.loop.RunDue(d.handleFrame)
	}
	for n := len(d.loop.Events); n > 0 && d.events() != nil; n-- {
		d.handle(<-d.loop.Events)
	}
}

func (d *driver) batchIsFull() bool { return d.handled >= maxHandled || d.batchBytes() >= fullBatch }

// events is nil while the batch is full.
func (d *driver) events() <-chan loop.Event {
	if d.batchIsFull() && !d.core.Idle() {
		return nil
	}
	return d.loop.Events
}

func (d *driver) handle(e loop.Event) {
	d.loop.RunInTurn(e, d.handleFrame)
	if d.swept = d.swept || e.Sweep; e.Call != nil {
		d.handled++
		d.stir()
	}
}

func (d *driver) handleFrame(from transport.Peer, f frame.Frame) {
	d.core.Handle(from, f)
	d.handled++
	switch f := f.(type) {
	case *frame.Ping, *frame.StatusAsk:
		return
	case *frame.Parcel:
		if f.CarriesEntry() {
			d.answering++
		}
	}
	d.stir()
}

// keepTime starts or stops batching, by how many frames a seal has just answered.
func (d *driver) keepTime(frames int) {
	now := d.loop.Now()
	if frames > loneFrames {
		d.busyUntil = now + calmFor
	}
	if d.interval = 0; now < d.busyUntil {
		d.intervals.Measure(now)
		d.interval = min(d.intervals.Interval(), d.longest)
	}
	d.swept = false
	d.loop.SetInterval(d.interval)
}

// stir ends a quiet spell.
func (d *driver) stir() {
	d.tickAt, d.stirred = min(d.tickAt, d.tickedAt+TickEvery), true
	d.mayAudit()
}

func (d *driver) mayAudit() {
	if d.unauditedSince == 0 {
		d.unauditedSince = d.loop.Now()
	}
}

func (d *driver) auditTime(now time.Duration) time.Duration {
	if d.unauditedSince == 0 {
		return 0
	}
	return min(auditFirst, (now-d.unauditedSince)/4)
}

// roomNow returns the weight of requests that a seal may take in.
func (d *driver) roomNow() int {
	if d.swamped && d.unauditedSince != 0 {
		return minRoom // so that it takes other servers' traffic to leave this one behind
	}
	return d.room
}

// admit gives the waiting requests a turn. Most are only queued for the seal, which takes no time. But those of
// a busy shard are served as they come, and its acknowledgements must not wait long for that: it may have only so many
// writes uncommitted, so the slower each is committed, the fewer it can take.
func (d *driver) admit() {
	room, began := d.roomNow(), d.loop.Now()
	for d.pressed = false; d.taken < room && d.loop.Waiting(); {
		if d.pressed = d.loop.Now()-began >= requestsTurn; d.pressed {
			return
		}
		weight, batches := d.loop.Admit(min(room-d.taken, minRoom), d.core.Handle)
		if batches == 0 { // those that wait are in debt
			return
		}
		d.core.ServeFull()
		d.taken, d.answering = d.taken+weight, d.answering+batches
		if excess := d.taken - 2*room; excess > 0 { // at once, as the room may shrink before the seal
			d.loop.Charge(excess)
			d.taken -= excess
		}
		d.stir()
	}
}

// seal takes in the requests that there is room and time for, and hands the batch to dispatch.
func (d *driver) seal() error {
	room := d.roomNow()
	d.admit()
	d.loop.Repay(room-d.taken, room)
	d.used, d.taken = max(d.used, d.taken), min(room, max(0, d.taken-room)) // all firms make up for one seal's room at most
	if d.room < maxRoom && d.loop.Waiting() {
		d.answering += loneFrames + 1 // or less room would only mean more seals
	}
	d.keepTime(d.answering)
	batch, err := d.core.Seal()
	if err == nil {
		d.batches <- batch
		d.sealedAt = d.loop.Now()
		d.syncing, d.handled, d.answering = true, 0, 0
		if d.processors.Single() {
			runtime.Gosched() // or the batch would wait for the audit
		}
	}
	return err
}

// measureLoad is the Node's way to find out how full the processors are.
func (d *driver) measureLoad() float64 {
	d.intervals.Measure(d.loop.Now())
	return d.intervals.Load()
}

// pace is the Node's way to set the next Tick, and the room for requests.
func (d *driver) pace(p Pace) {
	d.tickAt = d.tickedAt + p.TickIn
	if d.processors != nil {
		d.processors.Follow(d.loop.Now(), tuning.Activity{
			Quiet: p.TickIn > TickEvery && !d.stirred, Batching: d.interval != 0,
			Processor: tuning.ProcessorTime(), Syncing: time.Duration(d.syncTime.Load()), Background: d.loop.Worked(),
		})
	}
	if d.longest = longestInterval; p.Hurried {
		d.longest = hurriedInterval
	}
	if p.Strained {
		d.room = max(minRoom, min(d.room, max(d.used, d.room/2))*7/8)
	} else {
		d.room = min(maxRoom, d.room+d.room/4)
	}
	d.used, d.stirred, d.swamped = 0, false, p.Swamped
}

// dispatch sends each batch's frames once it is on disk (R5).
func (d *driver) dispatch() {
	defer close(d.synced)
	for batch := range d.batches {
		began := d.loop.Now()
		err := batch.Synced()
		d.syncTime.Add(int64(d.loop.Now() - began))
		if d.synced <- err; err == nil {
			d.loop.SendAll(frame.Sendable(d.loop.Checker.Charter(), batch.Frames))
		}
	}
}
