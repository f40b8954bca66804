// Package bench puts a union under load on a fixed schedule, checks every
// answer, and measures what the load cost.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/replica"
)

// What a run does when its Config does not say.
const (
	DefaultKeys      = 100_000
	DefaultValueSize = 1024
	DefaultTimeout   = 10 * time.Second
)

const (
	maxOperations   = 1 << 34
	preloadWindow   = 256              // unanswered inserts for each client
	readBack        = 1000             // keys read again after the run
	confirmPatience = 15 * time.Second // for witnesses to confirm the receipts
)

// Config describes the load. Only Rate and Duration are required.
type Config struct {
	Rate     int // operations a second, over all clients
	Duration time.Duration
	Mix      Mix
	// Keys is how many fresh keys are stored beforehand, for gets, puts and swaps
	// to choose from. The default is DefaultKeys, or one for each operation of a
	// run that has fewer.
	Keys      int
	Uniform   bool // choose keys evenly, and not by Zipf's law
	ValueSize int  // the mean
	Timeout   time.Duration
	// Victim, if set, is a server or a firm on this host. A third of the way through
	// the run it suffers the Fault, which is kill unless it is stop or pause.
	Victim, Fault string
	// With several hosts loading one union, this one is Share of Shares, from 1. It
	// takes that part of the load clients, and is charged that part of the servers' costs.
	Share, Shares int
	StartAt       time.Time // so that their runs coincide
	Logger        *slog.Logger
}

func (c *Config) operations() int { return int(float64(c.Rate) * c.Duration.Seconds()) }

// Check fills in the defaults, and refuses a load that cannot be run.
func (c *Config) Check() error {
	c.Mix = cmp.Or(c.Mix, PeakMix)
	c.Keys = cmp.Or(c.Keys, min(DefaultKeys, c.operations()))
	c.ValueSize = cmp.Or(c.ValueSize, DefaultValueSize)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Fault, c.Share, c.Shares = cmp.Or(c.Fault, "kill"), cmp.Or(c.Share, 1), cmp.Or(c.Shares, 1)
	switch maxMean := replica.MaxValue * 2 / 3; {
	case c.Rate < 1 || c.operations() < 1 || c.operations() > maxOperations:
		return fmt.Errorf("cannot run %d operations a second for %v: choose a rate and a duration that make from 1 to %d operations", c.Rate, c.Duration, maxOperations)
	case c.Keys < 1 || c.Keys > maxOperations || c.Timeout < 0:
		return errors.New("the number of keys or the time-out is out of range: make it positive, or leave it out")
	case c.Share < 1 || c.Share > c.Shares:
		return fmt.Errorf("there is no share %d of %d: number them from 1", c.Share, c.Shares)
	case c.Fault != "kill" && c.Fault != "stop" && c.Fault != "pause":
		return fmt.Errorf("a run cannot make the fault %q: choose kill, stop or pause", c.Fault)
	case c.ValueSize < MinValue || c.ValueSize > maxMean:
		return fmt.Errorf("values cannot average %d bytes: choose from %d to %d, as they vary by half either way", c.ValueSize, MinValue, maxMean)
	}
	return nil
}

// A run is one benchmark.
type run struct {
	Config
	checker *checker
	popular func(*rand.Rand) uint64
	keys    atomic.Uint64 // in use, inserted ones included
	drivers []*driver
	dir     *lab.Directory
	start   time.Time
	victims []*charter.Member
	outage  *outage // nil without a victim
}

// Run loads the running union in a directory, through all its load clients.
func Run(ctx context.Context, dir *lab.Directory, cfg Config) (*Report, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	r := &run{Config: cfg, dir: dir, popular: popularity(cfg.Keys, cfg.Uniform)}
	r.checker = newChecker(records{salt: rand.Uint64(), meanSize: cfg.ValueSize}, cfg.Keys+cfg.operations())
	r.keys.Store(uint64(cfg.Keys))

	if cfg.Victim != "" {
		var err error
		if r.victims, err = victims(dir.Charter, cfg.Victim); err != nil {
			return nil, err
		}
		r.outage = newOutage(dir.Charter, r.victims)
	}
	names := dir.LoadClients()
	if len(names) < cfg.Shares {
		return nil, fmt.Errorf("%d load clients cannot be dealt to %d shares: prepare the union with more --clients", len(names), cfg.Shares)
	}

	// Each run has its own disks, so that several can run at once.
	disks, err := os.MkdirTemp(dir.Path, "bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(disks)
	for _, name := range names[(cfg.Share-1)*len(names)/cfg.Shares : cfg.Share*len(names)/cfg.Shares] {
		clientCfg, err := dir.ClientConfig(name)
		if err != nil {
			return nil, err
		}
		clientCfg.Dir = filepath.Join(disks, name)
		c, err := client.Open(clientCfg)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		r.drivers = append(r.drivers, &driver{run: r, client: c, scratch: make([]byte, 2*cfg.ValueSize), outcomes: newOutcomes()})
	}
	observer, err := dir.OpenClient(lab.Observer)
	if err != nil {
		return nil, err
	}
	defer observer.Close()

	if err := r.preload(ctx); err != nil {
		return nil, fmt.Errorf("%w; check that `ledgerwatch-lab up --dir %s` is running", err, dir.Path)
	}
	if !cfg.StartAt.IsZero() && time.Until(cfg.StartAt) < 0 {
		cfg.Logger.Warn("storing the keys took until after the time to start", "late", time.Since(cfg.StartAt))
	}
	select {
	case <-time.After(time.Until(cfg.StartAt)):
	case <-ctx.Done():
	}
	report := r.measure(ctx, &meter{observer: observer, drivers: r.drivers, latest: map[string]client.ServerStatus{}})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.readBack()
	r.checker.checkChains()
	report.Wrong, report.Notes = r.checker.wrong, append(report.Notes, r.checker.examples...)
	return report, nil
}

// each runs f for every driver at once.
func (r *run) each(f func(turn int, d *driver)) {
	var running sync.WaitGroup
	for turn, d := range r.drivers {
		running.Go(func() { f(turn, d) })
	}
	running.Wait()
}

// preload stores the keys. It carries on without those of a shard that is
// down, since a union with a fault is worth measuring too.
func (r *run) preload(ctx context.Context) error {
	r.Logger.Info("storing fresh keys", "keys", r.Keys)
	var stored, failed atomic.Int64
	var failure atomic.Pointer[error]
	hopeless := func() bool { return failed.Load() > stored.Load()+int64(min(r.Keys/2, preloadWindow)) }
	r.each(func(turn int, d *driver) {
		for key := turn; key < r.Keys && ctx.Err() == nil && !hopeless(); key += len(r.drivers) {
			d.send(insert, uint64(key), func(_ *client.Result, err error) {
				if err == nil {
					stored.Add(1)
				} else {
					failure.Store(&err)
					failed.Add(1)
				}
			})
			d.drain(preloadWindow - 1)
		}
		d.drain(0)
	})
	if hopeless() {
		return fmt.Errorf("cannot store the keys: %w", *failure.Load())
	} else if failed.Load() > 0 {
		r.Logger.Warn("some keys may not be stored", "keys", failed.Load(), "why", *failure.Load())
	}
	// Or else the run would be charged for auditing these.
	if !r.confirm(ctx) && ctx.Err() == nil {
		r.Logger.Warn("witnesses have not confirmed all of the keys; starting anyway")
	}
	return nil
}

func (r *run) confirm(ctx context.Context) (all bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	var missed atomic.Bool
	r.each(func(_ int, d *driver) {
		if d.client.Confirm(ctx) != nil {
			missed.Store(true)
		}
	})
	return !missed.Load()
}

func (r *run) clientsSent() (sent client.Traffic) {
	for _, d := range r.drivers {
		sent.Add(d.client.Sent())
	}
	return sent
}

// measure follows the schedule.
func (r *run) measure(ctx context.Context, m *meter) *Report {
	r.Logger.Info("running", "rate", r.Rate, "duration", r.Duration, "mix", r.Mix, "clients", len(r.drivers))
	m.sample(ctx)
	m.worstLag = 0
	sentBefore, cpuBefore := r.clientsSent(), ownCPU()
	stop := m.watch(ctx)
	r.start = time.Now()
	struck := make(chan error, 1)
	if r.outage != nil {
		time.AfterFunc(r.Duration/3, func() { struck <- r.outage.strike(ctx, r.dir, r.Fault, r.victims) })
	}
	r.each(func(turn int, d *driver) { d.follow(ctx, turn) })
	stop()
	finalLag := m.sample(ctx).AuditLag
	stop = m.watch(ctx)
	confirmed := r.confirm(ctx)
	stop()
	status := m.sample(ctx)
	shares := uint64(r.Shares)
	m.cpu, m.sent = m.cpu/time.Duration(shares), client.Traffic{Data: m.sent.Data / shares, Commitment: m.sent.Commitment / shares, Audit: m.sent.Audit / shares}
	m.sent.Add(since(sentBefore, r.clientsSent()))

	all := newOutcomes()
	for _, d := range r.drivers {
		all.add(&d.outcomes)
	}
	report := &Report{
		OpsPerSecond: ratio(all.done, max(r.Duration, all.last.Sub(r.start)).Seconds()),
		Failed:       all.failed, Conflicts: all.conflicts, Keys: r.Keys,
		ReadP50: percentileMillis(all.reads, 50), ReadP99: percentileMillis(all.reads, 99),
		WriteP50: percentileMillis(all.writes, 50), WriteP99: percentileMillis(all.writes, 99),
		ServerCPU: ratio(micros(m.cpu), all.done), OpsPerCore: ratio(all.done, m.cpu.Seconds()),
		ClientCPU:  ratio(micros(ownCPU()-cpuBefore), all.done),
		AuditRatio: ratio(m.sent.Audit, m.sent.Data), CommitmentRatio: ratio(m.sent.Commitment, m.sent.Data),
		DataBytes: ratio(m.sent.Data, all.done),
		AuditLag:  ratio(micros(m.worstLag), 1e6), FinalAuditLag: ratio(micros(finalLag), 1e6),
	}
	if report.Slowest = all.slowest; len(all.slowest) > 0 {
		report.Worst = ratio(micros(all.slowest[0].Wait), 1000)
	}
	if r.outage != nil && ctx.Err() == nil {
		if err := <-struck; err != nil {
			report.Notes = append(report.Notes, "the fault was not made: "+err.Error())
		}
		r.outage.report(report)
	}
	if all.failure != nil {
		report.Notes = append(report.Notes, "the first failure: "+all.failure.Error())
	}
	if !confirmed {
		report.Notes = append(report.Notes, fmt.Sprintf("some receipts were unconfirmed after %v, so the costs leave out part of their audit", confirmPatience))
	}
	for _, s := range status.Servers {
		if !s.Reachable {
			report.Notes = append(report.Notes, s.Name+" did not answer at the end, so its costs count only as far as it last did")
		} else if s.State != "trusted" {
			report.Notes = append(report.Notes, s.Name+" is "+s.State)
		}
	}
	return report
}

// readBack reads a sample of all keys, because nothing else reads inserted ones.
func (r *run) readBack() {
	r.each(func(_ int, d *driver) {
		for range min(readBack, r.Keys) / len(r.drivers) {
			d.send(get, rand.Uint64N(r.keys.Load()), func(*client.Result, error) {})
		}
		d.drain(0)
	})
}
