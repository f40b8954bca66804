package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/wire"
)

// maxInFlight bounds one driver's unanswered operations, and so its memory.
const maxInFlight = 1 << 16

var errOverrun = errors.New("not sent, because too many operations were unanswered")

// A driver sends one client's share of the load.
type driver struct {
	*run
	client   *client.Client
	inFlight atomic.Int64

	mu      sync.Mutex
	scratch []byte
	outcomes
}

// outcomes counts what became of the operations on the schedule.
type outcomes struct {
	reads, writes           *hdrhistogram.Histogram // waits in microseconds, failures included
	done, failed, conflicts int
	last                    time.Time // of the last answer
	failure                 error     // the first
	slowest                 []Slow
}

const longestWait = time.Hour

func newWaits() *hdrhistogram.Histogram { return hdrhistogram.New(1, longestWait.Microseconds(), 3) }

func newOutcomes() outcomes { return outcomes{reads: newWaits(), writes: newWaits()} }

func (o *outcomes) add(other *outcomes) {
	o.reads.Merge(other.reads)
	o.writes.Merge(other.writes)
	o.done, o.failed, o.conflicts = o.done+other.done, o.failed+other.failed, o.conflicts+other.conflicts
	if o.slowest = slower(o.slowest, other.slowest...); other.last.After(o.last) {
		o.last = other.last
	}
	if o.failure == nil {
		o.failure = other.failure
	}
}

// send starts an operation, and calls then, under the driver's lock, once its
// outcome has been checked.
func (d *driver) send(k kind, key uint64, then func(*client.Result, error)) {
	began, op := d.checker.begin(k, key)
	d.inFlight.Add(1)
	d.client.Start(op, d.Timeout, func(r *client.Result, err error) {
		d.mu.Lock()
		d.checker.finish(began, r, err, d.scratch)
		then(r, err)
		d.mu.Unlock()
		d.inFlight.Add(-1)
	})
}

// drain waits until at most so many operations are in flight. The client ends
// each by its time-out.
func (d *driver) drain(to int64) {
	for d.inFlight.Load() > to {
		time.Sleep(time.Millisecond)
	}
}

// follow sends every operation of the schedule whose number is turn modulo the
// number of drivers. A driver that falls behind catches up and skips nothing,
// and its lateness counts as wait.
func (d *driver) follow(ctx context.Context, turn int) {
	rng := rand.New(rand.NewPCG(d.checker.salt, uint64(turn)))
	for n := turn; n < d.operations() && ctx.Err() == nil; n += len(d.drivers) {
		due := d.start.Add(time.Duration(float64(n) / float64(d.Rate) * float64(time.Second)))
		time.Sleep(time.Until(due))
		k := d.Mix.draw(rng)
		var key uint64
		if k == insert {
			key = d.keys.Add(1) - 1
		} else {
			key = d.popular(rng)
		}
		shard := d.dir.Charter.ShardOf(wire.Sum(d.checker.key(key)))
		if d.inFlight.Load() >= maxInFlight {
			d.mu.Lock()
			d.count(k, shard, due, nil, errOverrun)
			d.mu.Unlock()
			continue
		}
		d.send(k, key, func(r *client.Result, err error) { d.count(k, shard, due, r, err) })
	}
	d.drain(0)
}

func (d *driver) count(k kind, shard charter.Shard, due time.Time, r *client.Result, err error) {
	now := time.Now()
	wait := now.Sub(due)
	if err != nil {
		// Otherwise a union could shorten its waits by refusing quickly.
		wait = max(wait, d.Timeout)
		if d.failed++; d.failure == nil {
			d.failure = err
		}
	} else {
		d.done, d.last = d.done+1, now
		if r.Conflict {
			d.conflicts++
		}
	}
	waits := d.writes
	if k == get {
		waits = d.reads
	}
	_ = waits.RecordValue(min(wait, longestWait).Microseconds()) // always in range
	if len(d.slowest) < slowestKept || wait > d.slowest[slowestKept-1].Wait {
		d.slowest = slower(d.slowest, Slow{Wait: wait, Due: due.Sub(d.start), Shard: shard, Write: k != get, Failed: err != nil})
	}
	if d.outage != nil {
		d.outage.count(shard, due, wait, err == nil)
	}
}
