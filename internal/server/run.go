package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// Config describes a server process.
type Config struct {
	Charter *charter.Charter
	Key     *keys.Private
	Dir     string
	// Listen and Routes are as in package transport.
	Listen, Routes string
	CacheBytes     int // for records and values; 64 MiB if zero
	Logger         *slog.Logger
	// NewCore is NewNode if nil, as it is in the released program.
	NewCore func(NodeConfig) (Core, error)
}

// A seal costs a signature and a sync here, and a verification at every receiver,
// however little it covers. So the more frames the last one answered, the longer
// the next one waits: a lone client is served at once, and a crowd in batches.
const (
	sealGapPerFrame = 400 * time.Microsecond
	maxSealGap      = 5 * time.Millisecond
)

// Run serves until ctx ends, or until the server must not go on.
func Run(ctx context.Context, cfg Config) (err error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.CacheBytes = cmp.Or(cfg.CacheBytes, 64<<20)
	if cfg.NewCore == nil {
		cfg.NewCore = func(c NodeConfig) (Core, error) { return NewNode(c) }
	}
	if self := cfg.Charter.WithKey(cfg.Key.Public().Bytes()); self == nil || !self.Server {
		return errNotServer
	}
	disk, err := storage.OpenDisk(cfg.Dir, storage.Options{CacheBytes: int64(cfg.CacheBytes), Logger: cfg.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	l, err := loop.Open(loop.Config{Charter: cfg.Charter, Key: cfg.Key, Listen: cfg.Listen, Routes: cfg.Routes, Logger: cfg.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	core, err := cfg.NewCore(NodeConfig{
		Checker: l.Checker, Key: cfg.Key, Disk: disk, CacheBytes: cfg.CacheBytes, Host: l, Logger: cfg.Logger,
		Usage: func() (time.Duration, transport.Tally) { return processorTime(), l.Sent() },
		Space: func() (free, size uint64) { return storage.Space(cfg.Dir) },
	})
	if err != nil {
		return err
	}
	cfg.Logger.Info("serving", "union", cfg.Charter.Name(), "server", cfg.Charter.WithKey(cfg.Key.Public().Bytes()).Name)

	batches, synced := make(chan Batch), make(chan error, 1)
	go dispatch(l, batches, synced)
	defer func() {
		close(batches)
		for range synced { // until dispatch has left the disk alone
		}
	}()
	if err := drive(ctx, core, l, batches, synced); err != nil {
		return fmt.Errorf("the server has stopped signing: %w", err)
	}
	return nil
}

// dispatch sends each batch's frames once it is on disk (R5).
func dispatch(l *loop.Loop, batches <-chan Batch, synced chan<- error) {
	defer close(synced)
	for batch := range batches {
		err := batch.Synced()
		if err == nil {
			for _, out := range batch.Frames {
				l.Send(out.To, out.Frame)
			}
		}
		synced <- err
	}
}

// maxHandled bounds a batch. If the disk stalls, the server stops reading.
const maxHandled = 4096

// drive is the server's one goroutine. It builds the next batch while the last
// one syncs, so the slower the disk, the more each sync covers.
func drive(ctx context.Context, core Core, l *loop.Loop, batches chan<- Batch, synced <-chan error) error {
	ticker, timer := time.NewTicker(TickEvery), time.NewTimer(0)
	defer ticker.Stop()
	always := make(chan struct{})
	close(always)
	var sealAt time.Duration
	var syncing, timed, unaudited bool
	for handled := 0; ; {
		if !syncing && !timed && !core.Idle() {
			if wait := sealAt - l.Now(); wait > 0 {
				timer.Reset(wait)
				timed = true
			} else {
				batch, err := core.Seal()
				if err != nil {
					return err
				}
				batches <- batch
				sealAt = l.Now() + min(maxSealGap, time.Duration(handled)*sealGapPerFrame)
				syncing, handled, unaudited = true, 0, true
			}
		}
		events, audit := l.Events, always
		if handled >= maxHandled && !core.Idle() {
			events = nil
		}
		if !unaudited {
			audit = nil
		}
		select {
		case e := <-events:
			if handled++; e.Call != nil {
				e.Call()
			} else {
				core.Handle(e.From, e.Frame)
			}
			unaudited = unaudited || core.Idle()
		case <-audit:
			unaudited = core.Audit()
		case err := <-synced:
			if syncing = false; err != nil {
				return err
			}
		case <-timer.C:
			timed = false
		case <-ticker.C:
			core.Tick()
			unaudited = true
		case <-ctx.Done():
			return nil
		}
	}
}
