// Package bench puts a union under load on a fixed schedule, checks every
// answer, and measures what the load cost. A [Load] is the part that any store
// with revisions can take, and a [Bench] adds what only a union can tell.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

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
		return fmt.Errorf("the union has no server, councillor or firm %q: name one like s1, council-f1 or f1", cfg.Victim)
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
	if b.observer, err = b.dir.OpenClient(lab.Observer); err != nil {
		return err
	}
	if b.Load, err = NewLoad(cfg, doors, false); err != nil {
		return err
	}
	b.place = func(key uint64) string { return fmt.Sprint("shard ", b.shardOf(key)) }
	if err := b.Preload(ctx); err != nil {
		return fmt.Errorf("%w; check that `ledgerwatch-lab up --dir %s` is running", err, b.dir.Path)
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
	return b.dir.Charter.ShardOf(b.checker.key(key))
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
	var s *stall
	switch {
	case b.Victim != "":
		f = b.planFault()
	case b.HotRate > 0:
		b.groupByHeat()
	case b.Stall:
		if s = b.planStall(); s == nil {
			return nil, errors.New("no shard can be stopped without one that holds an account: use more servers, or fewer accounts")
		}
	}
	endLimit := b.limitFileCache(ctx)
	m := &meter{observer: b.observer, dir: b.dir, victims: victims(b.dir.Charter, b.Victim), latest: map[string]client.ServerStatus{}}
	m.sample(ctx)
	m.worstLag = 0
	sentBefore, stop, start := b.clientsSent(), m.watch(ctx), time.Now()
	struck := make(chan error, 1)
	go func() { struck <- errors.Join(f.run(ctx, start), s.begin(ctx, start)) }()
	endWatches := b.watch(ctx)
	r, err := b.Run(ctx, start)
	stop()
	if err = errors.Join(err, <-struck, endLimit(), s.end(ctx, r), endWatches(cmp.Or(r, new(Report)))); err != nil {
		return nil, err
	}
	status := m.sample(ctx)
	m.divide(b.Shares)
	m.sent.Add(since(sentBefore, b.clientsSent()))

	r.Servers, r.Shards, r.FinalAuditLag = len(status.Servers), b.dir.Charter.Shards(), seconds(status.AuditLag)
	m.report(r, start, b.Shares)
	if f != nil {
		r.Failover, r.Restart, r.Notes = seconds(f.failover), seconds(f.restart), append(r.Notes, f.notes...)
	}
	if f != nil && b.RestartAfter > 0 {
		r.Comeback = f.comeback(r, m.samples, start)
	}
	for _, s := range status.Servers {
		if !s.Reachable {
			r.Notes = append(r.Notes, s.Name+" did not answer at the end, so its costs count only as far as it last did")
		}
	}
	if b.books != nil {
		if err := b.books.close(ctx); err != nil {
			return nil, err
		}
	}
	b.Verify(r)
	if err := b.keepKeys(); err != nil {
		return nil, err
	}
	if b.Pages > 0 {
		return r, b.list(ctx, r)
	}
	return r, ctx.Err()
}
