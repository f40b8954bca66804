// Package bench puts a union under load on a fixed schedule, checks every
// answer, and measures what the load cost. A [Load] is the part that any store
// with revisions can take, and a [Bench] adds what only a union can tell.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/wire"
)

// confirmPatience is how long witnesses get to confirm the receipts.
const confirmPatience = 15 * time.Second

// A Bench is a load on a running union, through all its load clients.
type Bench struct {
	*Load
	dir      *lab.Directory
	disks    string
	clients  []*client.Client
	observer *client.Client
}

// Open connects to the running union in a directory, and stores the keys.
func Open(ctx context.Context, dir *lab.Directory, cfg Config) (*Bench, error) {
	b := &Bench{dir: dir}
	if err := b.open(ctx, cfg); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func (b *Bench) open(ctx context.Context, cfg Config) (err error) {
	if err := cfg.Check(); err != nil {
		return err
	}
	if cfg.Victim != "" && len(victims(b.dir.Charter, cfg.Victim)) == 0 {
		return fmt.Errorf("the union has no server or firm %q: name one like s1 or f1", cfg.Victim)
	}
	names := b.dir.LoadClients()
	if len(names) < cfg.Shares {
		return fmt.Errorf("%d load clients cannot be dealt to %d shares: prepare the union with more --clients", len(names), cfg.Shares)
	}
	// Each run has its own disks, so that several can run at once.
	if b.disks, err = os.MkdirTemp(b.dir.Path, "bench-"); err != nil {
		return err
	}
	var doors []Door
	for _, name := range names[(cfg.Share-1)*len(names)/cfg.Shares : cfg.Share*len(names)/cfg.Shares] {
		clientCfg, err := b.dir.ClientConfig(name)
		if err != nil {
			return err
		}
		if clientCfg.Dir = filepath.Join(b.disks, name); len(b.clients) > 0 {
			clientCfg.Beside = b.clients[0]
		}
		c, err := client.Open(clientCfg)
		if err != nil {
			return err
		}
		b.clients, doors = append(b.clients, c), append(doors, c)
	}
	observer, err := b.dir.ClientConfig(lab.Observer)
	if err != nil {
		return err
	}
	if cfg.Fault == "cut" { // or else it would carry challenges and their answers across
		observer.Routes = b.dir.RoutesFile(names[0])
	}
	if b.observer, err = client.Open(observer); err != nil {
		return err
	}
	if b.Load, err = NewLoad(cfg, doors, false); err != nil {
		return err
	}
	b.place = func(key uint64) string { return fmt.Sprint("shard ", b.shardOf(key)) }
	if err := b.Preload(ctx); err != nil {
		return fmt.Errorf("%w; check that `ledgerwatch-lab up --dir %s` is running", err, b.dir.Path)
	}
	// Or else the run would be charged for auditing these.
	if !b.confirm(ctx) && ctx.Err() == nil {
		b.Logger.Warn("witnesses have not confirmed all of the keys; starting anyway")
	}
	if !cfg.StartAt.IsZero() && time.Until(cfg.StartAt) < 0 {
		b.Logger.Warn("storing the keys took until after the time to start", "late", time.Since(cfg.StartAt))
	}
	sleepUntil(ctx, cfg.StartAt)
	return nil
}

// Close disconnects. The clients keep nothing that is of use afterwards.
func (b *Bench) Close() {
	for _, c := range append(b.clients, b.observer) {
		if c != nil {
			_ = c.Close()
		}
	}
	_ = os.RemoveAll(b.disks)
}

func (b *Bench) shardOf(key uint64) charter.Shard {
	return b.dir.Charter.ShardOf(wire.Sum(b.checker.key(key)))
}

func (b *Bench) confirm(ctx context.Context) (all bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	var missed atomic.Bool
	b.each(func(turn int, _ *driver) {
		if b.clients[turn].Confirm(ctx) != nil {
			missed.Store(true)
		}
	})
	return !missed.Load()
}

func (b *Bench) clientsSent() (sent client.Traffic) {
	for _, c := range b.clients {
		sent.Add(c.Sent())
	}
	return sent
}

func (b *Bench) groupByHeat() {
	hot := b.shardOf(b.hotKey())
	b.groupOf = func(q request) group {
		if q.key == b.hotKey() || b.shardOf(q.key) == hot {
			return hotShard
		}
		return otherShards
	}
}

// Measure follows the schedule once.
func (b *Bench) Measure(ctx context.Context) (*Report, error) {
	var f *fault
	if b.Victim != "" {
		f = b.planFault()
	} else if b.HotRate > 0 {
		b.groupByHeat()
	}
	m := &meter{observer: b.observer, clients: b.clients, dir: b.dir, victims: victims(b.dir.Charter, b.Victim), latest: map[string]client.ServerStatus{}}
	m.sample(ctx)
	m.worstLag = 0
	sentBefore, stop, start := b.clientsSent(), m.watch(ctx), time.Now()
	struck := make(chan error, 1)
	go func() { struck <- f.run(ctx, start) }()
	r, err := b.Run(ctx, start)
	stop()
	if err = errors.Join(err, <-struck); err != nil {
		return nil, err
	}
	finalLag := m.sample(ctx).AuditLag
	// A witness that stays dead confirms nothing, and the wait would be charged to the run.
	confirmed := false
	if f == nil || b.RestartAfter > 0 {
		stop = m.watch(ctx)
		confirmed = b.confirm(ctx)
		stop()
	}
	status := m.sample(ctx)
	m.divide(b.Shares)
	m.sent.Add(since(sentBefore, b.clientsSent()))

	r.Servers, r.Shards, r.FinalAuditLag = len(status.Servers), b.dir.Charter.Shards(), seconds(finalLag)
	m.report(r, start, b.Shares)
	if f != nil {
		r.Failover, r.Restart, r.Notes = seconds(f.failover), seconds(f.restart), append(r.Notes, f.notes...)
	}
	if f != nil && b.RestartAfter > 0 {
		r.Comeback = f.comeback(r, m.samples, start)
	}
	if !confirmed {
		r.Notes = append(r.Notes, "some receipts were unconfirmed at the end, so the costs leave out part of their audit")
	}
	for _, s := range status.Servers {
		if !s.Reachable {
			r.Notes = append(r.Notes, s.Name+" did not answer at the end, so its costs count only as far as it last did")
		} else if s.State != "trusted" {
			r.Notes = append(r.Notes, s.Name+" is "+s.State)
		}
	}
	b.Verify(r)
	return r, ctx.Err()
}
