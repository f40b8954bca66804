package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/client"
)

const (
	// maxInFlight bounds one driver's unanswered operations, and so its memory.
	maxInFlight = 1 << 16
	// Waking for every operation would cost more than making it. So a driver sleeps
	// at least this long, and the operations that fall due meanwhile count it as wait.
	leastSleep = 500 * time.Microsecond
)

var errOverrun = errors.New("not sent, because too many operations were unanswered")

// A driver sends one client's share of the load.
type driver struct {
	*Load
	door     Door
	inFlight atomic.Int64

	mu      sync.Mutex
	scratch []byte
}

// send starts an operation, and calls then, under the driver's lock, once its
// outcome has been checked.
func (d *driver) send(k kind, key uint64, then func(*client.Result, error)) {
	switch {
	case k == pay:
		d.books.pay(d, key, then)
	case d.books != nil && k == insert:
		d.books.open(d, key, then)
	default:
		began, op := d.checker.begin(k, key)
		d.door.Start(op, d.Timeout, tracked(d, func(r *client.Result, err error) {
			d.checker.finish(began, r, err, d.scratch)
			then(r, err)
		}))
	}
}

// tracked counts a call as in flight until its outcome has been given to then, under the driver's lock.
func tracked[R any](d *driver, then func(R, error)) func(R, error) {
	d.inFlight.Add(1)
	return func(r R, err error) {
		d.mu.Lock()
		then(r, err)
		d.mu.Unlock()
		d.inFlight.Add(-1)
	}
}

// drain waits until at most so many operations are in flight. The door ends
// each by its time-out.
func (d *driver) drain(to int64) {
	for d.inFlight.Load() > to {
		time.Sleep(time.Millisecond)
	}
}

// follow sends every operation of the schedule whose number is turn modulo the
// number of drivers, and returns how far into the schedule it came. A driver that
// falls behind catches up and skips nothing, and its lateness counts as wait.
func (d *driver) follow(ctx context.Context, o *outcomes, turn int) (reached time.Duration) {
	defer d.drain(0)
	rng := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	gap := float64(time.Second) / float64(d.totalRate())
	var now time.Duration
	for n, end := turn, d.operations(); n < end; n += len(d.drivers) {
		due := time.Duration(float64(n) * gap)
		if due > now {
			if now = time.Since(o.start); due > now {
				time.Sleep(max(due-now, leastSleep))
				now = time.Since(o.start)
			}
			select {
			case <-ctx.Done():
				return due
			case <-d.Stop:
				return due
			default:
			}
		}
		q := d.draw(rng, due)
		if d.inFlight.Load() < maxInFlight {
			d.send(q.kind, q.key, func(r *client.Result, err error) { o.count(q, r, err) })
			continue
		}
		d.mu.Lock()
		o.count(q, nil, errOverrun)
		d.mu.Unlock()
	}
	return d.Duration
}

// callAlone makes one call after another until the schedule is over, and counts each wait from its call.
func (d *driver) callAlone(ctx context.Context, o *outcomes) {
	rng, answered := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), make(chan struct{}, 1)
	for now := time.Since(o.start); now < d.Duration && ctx.Err() == nil; now = time.Since(o.start) {
		q := d.draw(rng, now)
		d.send(q.kind, q.key, func(r *client.Result, err error) {
			o.count(q, r, err)
			answered <- struct{}{}
		})
		<-answered
	}
}

func (d *driver) draw(rng *rand.Rand, due time.Duration) request {
	q := request{kind: d.Mix.draw(rng), due: due}
	switch {
	case d.books != nil:
		q.kind, q.key = pay, d.keys.Add(1)-1
	case d.HotRate > 0 && rng.IntN(d.totalRate()) < d.HotRate:
		if q.key = d.hotKey(); q.kind == insert {
			q.kind = put
		}
	case q.kind == insert:
		q.key = d.keys.Add(1) - 1
	default:
		if q.key = d.popular(rng); d.Shifting {
			q.key = d.checker.shift(q.key, due, d.Keys)
		}
	}
	if d.groupOf != nil {
		q.group = d.groupOf(q)
	}
	return q
}
