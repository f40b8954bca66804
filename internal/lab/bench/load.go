package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/tuning"
)

const (
	preloadWindow = 256  // unanswered inserts for each door
	sampledKeys   = 1000 // read again after a run, unless all are
	progressEvery = 10 * time.Second
)

// A Door is one client's way into a store. Start is as that of [client.Client].
type Door interface {
	Start(op client.Op, timeout time.Duration, done func(*client.Result, error))
}

// A namedDoor leads to one of several endpoints, whose waits are also reported apart.
type namedDoor interface{ Endpoint() string }

// A Load is a set of fresh keys in some store, and all that has been seen of them.
// Its Rate, Duration and Stop may be changed between runs.
type Load struct {
	Config
	checker *checker
	popular func(*rand.Rand) uint64
	keys    atomic.Uint64 // in use, inserted ones included
	drivers []*driver
	lone    *driver // or nil
	books   *books  // nil unless the load is of payments

	// These are set by whoever knows the store's shards.
	groupOf func(request) group
	place   func(key uint64) string
}

// NewLoad returns a load that is shared among doors. blind says that they cannot
// tell which revision a put without a condition replaced.
func NewLoad(cfg Config, doors []Door, blind bool) (*Load, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	l := &Load{Config: cfg, popular: popularity(cfg.Keys, cfg.Uniform)}
	l.checker = newChecker(records{salt: rand.Uint64(), meanSize: cfg.ValueSize, spread: cfg.Shifting}, maxOperations)
	l.checker.blind = blind
	l.place = func(key uint64) string { return fmt.Sprint("key ", key) }
	l.keys.Store(l.hotKey() + 1)
	if cfg.Accounts > 0 {
		l.books = newBooks(l)
	}
	for _, door := range doors {
		if _, pays := door.(txnDoor); l.books != nil && !pays {
			return nil, errors.New("payments need adds, which this API lacks: use the Go client")
		}
		l.drivers = append(l.drivers, l.newDriver(door))
	}
	return l, nil
}

func (l *Load) newDriver(door Door) *driver {
	return &driver{Load: l, door: door, scratch: make([]byte, 4*l.ValueSize)}
}

// AddLoneCaller has each run also make one call after another through a door of its own, in the
// same mix and on the same keys. Those are checked like the rest, and reported apart.
func (l *Load) AddLoneCaller(door Door) { l.lone = l.newDriver(door) }

// hotKey is stored like the others, but is not among those that are drawn.
func (l *Load) hotKey() uint64 { return uint64(l.Keys) }

// each runs f for every driver at once.
func (l *Load) each(f func(turn int, d *driver)) {
	var running sync.WaitGroup
	for turn, d := range l.drivers {
		running.Go(func() { f(turn, d) })
	}
	running.Wait()
}

// Preload stores the keys. It carries on without those of a shard that is down,
// since a union with a fault is worth measuring too.
func (l *Load) Preload(ctx context.Context) error {
	if found, err := l.restoreKeys(); found || err != nil {
		return err
	}
	l.Logger.Info("storing fresh keys", "keys", l.Keys)
	var stored, failed atomic.Int64
	var failure atomic.Pointer[error]
	hopeless := func() bool { return failed.Load() > stored.Load()+int64(min(l.Keys/2, preloadWindow)) }
	told := time.Now()
	l.each(func(turn int, d *driver) {
		for key := uint64(turn); key <= l.hotKey() && ctx.Err() == nil && !hopeless(); key += uint64(len(l.drivers)) {
			d.send(insert, key, func(_ *client.Result, err error) {
				if err == nil {
					stored.Add(1)
				} else {
					failure.Store(new(err))
					failed.Add(1)
				}
			})
			if d.drain(preloadWindow - 1); turn == 0 && time.Since(told) > progressEvery {
				l.Logger.Info("still storing", "stored", stored.Load(), "of", l.Keys)
				told = time.Now()
			}
		}
		d.drain(0)
	})
	if hopeless() || l.books != nil && failed.Load() > 0 {
		return fmt.Errorf("cannot store the keys: %w", *failure.Load())
	} else if failed.Load() > 0 {
		l.Logger.Warn("some keys may not be stored", "keys", failed.Load(), "why", *failure.Load())
	}
	return ctx.Err()
}

// Run follows the schedule from start on, and reports what the clients saw. The
// caller adds what the servers used, and then calls Verify.
func (l *Load) Run(ctx context.Context, start time.Time) (*Report, error) {
	if err := new(l.Config).Check(); err != nil { // on a copy, which the goroutines beside a run do not read
		return nil, err
	}
	if l.checker.issued.Load() > maxOperations/2 {
		return nil, fmt.Errorf("more than %d writes have been checked: start afresh", maxOperations/2)
	}
	l.Logger.Info("running", "rate", l.Rate, "duration", l.Duration, "mix", l.Mix, "clients", len(l.drivers))
	if l.Began != nil {
		l.Began()
	}
	cpuBefore, total := tuning.ProcessorTime(), newOutcomes(start, l.Timeout)
	var adding sync.Mutex
	var length time.Duration
	var calling sync.WaitGroup
	alone, byEndpoint := newOutcomes(start, l.Timeout), map[string]*tally{}
	if l.lone != nil {
		calling.Go(func() { l.lone.callAlone(ctx, alone) })
	}
	l.each(func(turn int, d *driver) {
		o := newOutcomes(start, l.Timeout)
		reached := d.follow(ctx, o, turn)
		adding.Lock()
		defer adding.Unlock()
		total.add(o)
		length = max(length, reached)
		if door, ok := d.door.(namedDoor); ok {
			if byEndpoint[door.Endpoint()] == nil {
				byEndpoint[door.Endpoint()] = new(newTally(3))
			}
			byEndpoint[door.Endpoint()].add(&o.all)
		}
	})
	r := l.report(total, length)
	for _, name := range slices.Sorted(maps.Keys(byEndpoint)) {
		r.Endpoints = append(r.Endpoints, byEndpoint[name].waits(name))
	}
	if calling.Wait(); l.lone != nil {
		r.Lone = new(alone.all.waits(""))
		r.answered += r.Lone.Answered // the servers worked for those too
	}
	own, _ := usageOf(os.Getpid())
	r.ClientCPU, r.ClientMemory = ratio(micros(tuning.ProcessorTime()-cpuBefore), r.answered), mebibytes(own.memory)
	return r, ctx.Err()
}

func (l *Load) report(o *outcomes, length time.Duration) *Report {
	all, hot, other, took := &o.all, &o.groups[hotShard], &o.groups[otherShards], max(length, o.last).Seconds()
	r := &Report{
		Rate: l.Rate, Seconds: seconds(length), Keys: l.Keys,
		answered: all.done, OpsPerSecond: ratio(all.done, took), Failed: all.failed, Conflicts: o.conflicts,
		ReadP50: percentileMillis(all.reads, 50), ReadP99: percentileMillis(all.reads, 99), DirectShare: ratio(o.direct, int(all.reads.TotalCount())),
		WriteP50: percentileMillis(all.writes, 50), WriteP99: percentileMillis(all.writes, 99),
		Overloaded: int(o.refusals.TotalCount()), Unsent: o.unsent, RefusalP99: percentileMillis(o.refusals, 99),
		Worst: all.slowestMillis(), Timeline: o.timeline(),
		HotOpsPerSecond: ratio(hot.done, took), HotReadP99: percentileMillis(hot.reads, 99), HotWriteP99: percentileMillis(hot.writes, 99),
		OthersP99: other.worseP99(), calmP99: o.groups[calm].worseP99(), returnedP99: o.groups[returned].worseP99(),
		othersDone: other.done, othersFailed: other.failed,
	}
	for _, second := range r.Timeline {
		if time.Duration(second.At+1)*time.Second > l.FaultAt+failuresEndAfter {
			r.lateFailures += second.Failed
		}
	}
	for _, s := range o.stragglers {
		end := "answered"
		if s.failed {
			end = "failed"
		}
		r.Stragglers = append(r.Stragglers, fmt.Sprintf("%.1f ms: %s, %s, due at %.3f s, %s", micros(s.wait)/1000, s.kind, l.place(s.key), s.due.Seconds(), end))
	}
	if o.failure != nil {
		r.Notes = append(r.Notes, "the first failure: "+o.failure.Error())
	}
	return r
}

// Verify makes the checks that need all answers, and reports every wrong one so far.
func (l *Load) Verify(r *Report) {
	if l.books == nil {
		l.readBack(r)
		l.checker.checkChains()
	}
	r.Wrong, r.Notes = l.checker.wrong, append(r.Notes, l.checker.examples...)
}

// readBack reads every key again, or an even sample of them. Nothing else reads the keys that were inserted.
func (l *Load) readBack(r *Report) {
	keys, step := l.keys.Load(), uint64(1)
	if !l.ReadAll {
		step = max(1, keys/uint64(min(sampledKeys, l.Keys)))
	}
	var read, unread atomic.Int64
	l.each(func(turn int, d *driver) {
		for key := uint64(turn) * step; key < keys; key += uint64(len(l.drivers)) * step {
			d.send(get, key, func(_ *client.Result, err error) {
				if err == nil {
					read.Add(1)
				} else {
					unread.Add(1)
				}
			})
			if l.ReadAll {
				d.drain(preloadWindow - 1)
			}
		}
		d.drain(0)
	})
	if r.ReadBack, r.Unread = int(read.Load()), int(unread.Load()); l.ReadAll && r.Unread > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d keys could not be read again, so their last writes are unchecked", r.Unread))
	}
}
