package server

import (
	"context"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
)

// A seal costs a signature and a sync here, and a verification at every receiver,
// however little it covers. So the more frames the last one answered, the longer
// the next one waits: a lone client is served at once, and a crowd in batches.
const (
	sealGapPerFrame = 2 * time.Millisecond
	maxSealGap      = 6 * time.Millisecond
	loneFrames      = 3 // as many as a lone client causes between two seals

	// Bounds on the weight of the requests that one seal takes in.
	minRoom, maxRoom = 16, 1024
	// An audit that has gone unfinished for so long gets as long between two seals.
	auditFirst = 20 * time.Millisecond
	// maxHandled bounds a batch. If the disk stalls, the server stops reading.
	maxHandled = 4096
)

// A driver is the server's one goroutine. Other servers' frames come first, then
// the audit, and clients' requests get the room that is left. It builds the next
// batch while the last one syncs, so the slower the disk, the more each sync covers.
type driver struct {
	core Core
	loop *loop.Loop

	quiet   bool
	stirred bool // since the last Tick
	onQuiet func(bool)

	batches chan Batch
	synced  chan error
	syncing bool

	sealAt, sealedAt time.Duration
	tickAt, tickedAt time.Duration
	unauditedSince   time.Duration // 0 if the audit has caught up
	handled          int           // events since the last seal
	answering        int           // those of them that are not mere pings and the like

	room int // for the next seal's requests
	owed int // by which earlier seals exceeded theirs
	used int // the most that a seal has taken in since the last Tick
}

func newDriver(l *loop.Loop, onQuiet func(bool)) *driver {
	return &driver{loop: l, onQuiet: onQuiet, room: maxRoom, batches: make(chan Batch, 1), synced: make(chan error, 1)}
}

// drive runs until ctx ends and the server has left, or until a batch fails. Each turn
// handles what has arrived, and then does the first of these that is due: a Tick, a
// seal, some audit. If none is, it sleeps.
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
		for n := len(d.events()); n > 0; n-- {
			d.handle(<-d.loop.Events)
		}
		now := d.loop.Now()
		if now >= d.tickAt {
			d.tickedAt, d.tickAt = now, now+TickEvery
			if ctx.Err() != nil && d.core.Leave() {
				return nil
			}
			d.core.Tick()
			d.mayAudit()
		}
		wakeAt, knock := d.tickAt, d.loop.Knock()
		if d.syncing {
			knock = nil
		} else if !d.core.Idle() || d.loop.Waiting() {
			if d.sealDue(now) {
				if err := d.seal(now); err != nil {
					return err
				}
				continue
			}
			wakeAt, knock = min(wakeAt, d.sealAt), nil
		}
		if d.unauditedSince != 0 {
			if !d.core.Audit() {
				d.unauditedSince = 0
			}
			continue
		}
		timer.Reset(wakeAt - now)
		select {
		case e := <-d.events():
			d.handle(e)
		case err := <-d.synced:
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

// events is nil while the batch is full.
func (d *driver) events() <-chan loop.Event {
	if d.handled >= maxHandled && !d.core.Idle() {
		return nil
	}
	return d.loop.Events
}

func (d *driver) handle(e loop.Event) {
	e.Run(d.core.Handle)
	d.handled++
	switch e.Frame.(type) {
	case *frame.Ping, *frame.StatusAsk:
	default:
		d.answering++
		d.stir()
	}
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

func (d *driver) auditLate(now time.Duration) bool {
	return d.unauditedSince != 0 && now-d.unauditedSince > auditFirst
}

func (d *driver) sealDue(now time.Duration) bool {
	if d.auditLate(now) {
		return now >= max(d.sealAt, d.sealedAt+auditFirst)
	}
	return now >= d.sealAt
}

// seal takes in as many requests as there is room for, hands the batch to dispatch, and
// sets the earliest time for the next.
func (d *driver) seal(now time.Duration) error {
	room := d.room
	if d.auditLate(now) {
		room = minRoom // so that it takes other servers' traffic to leave this one behind
	}
	weight, batches := d.loop.Admit(room-d.owed, d.core.Handle)
	if batches > 0 {
		d.stir()
	}
	gap := min(maxSealGap, time.Duration(max(0, d.answering+batches-loneFrames))*sealGapPerFrame)
	d.used, d.owed = max(d.used, weight), max(0, d.owed+weight-room)
	if d.room < maxRoom && d.loop.Waiting() {
		gap = maxSealGap // or less room would only mean more seals
	}
	batch, err := d.core.Seal()
	if err == nil {
		d.batches <- batch
		d.sealedAt = d.loop.Now()
		d.sealAt, d.syncing, d.handled, d.answering = now+gap, true, 0, 0
	}
	return err
}

// pace is the Node's way to set the next Tick, and the room for requests.
func (d *driver) pace(p Pace) {
	d.tickAt = d.tickedAt + p.TickIn
	if quiet := p.TickIn > TickEvery && !d.stirred; quiet != d.quiet && d.onQuiet != nil {
		d.quiet = quiet
		d.onQuiet(quiet)
	}
	if p.Strained {
		d.room = max(minRoom, min(d.room, max(d.used, d.room/2))*7/8)
	} else {
		d.room = min(maxRoom, d.room+d.room/4)
	}
	d.used, d.stirred = 0, false
}

// dispatch sends each batch's frames once it is on disk (R5).
func (d *driver) dispatch() {
	defer close(d.synced)
	for batch := range d.batches {
		err := batch.Synced()
		if d.synced <- err; err == nil {
			d.loop.SendAll(batch.Frames)
		}
	}
}
