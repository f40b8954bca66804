package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/keys"
)

// Config describes a server process.
type Config struct {
	Charter *charter.Charter
	Key     *keys.Private
	Dir     string
	// Restores has a charter for each unpublished restore that Charter lacks, the oldest first. The disk decides which is taken (prepared.go).
	Restores []*charter.Charter
	// RunDir is where the token of a planned stop is kept, and the disk's stamp. If it is empty, every restart needs both join grants, and the arbiters.
	RunDir string
	// Listen and Routes are as in package transport.
	Listen, Routes string
	CacheBytes     int // for records and values, and a quarter more for the index; 128 MiB if zero
	RefillBytes    int // of snapshots fetched in a second; 64 MiB if zero
	MemoryBytes    int // that the process may use, from which the bounds on its queues follow; no limit if zero
	Logger         *slog.Logger
	// Processors is set if the server has its process to itself.
	Processors *tuning.Server
	// NewCore is NewNode if nil, as it is in the unmodified program.
	NewCore func(NodeConfig) (Core, error)
}

// IndexBytes is the memory of the disk's index, which is not Go's if the program is built with cgo.
func (cfg *Config) IndexBytes() int { return cfg.diskOptions().MemoryBytes() }

func (cfg *Config) diskOptions() storage.Options {
	return storage.Options{CacheBytes: int64(cfg.CacheBytes / 4), Logger: cfg.Logger, Holding: cfg.Processors.Single}
}

// Run serves until ctx ends and the server has handed over its leaderships, or until
// it must not go on.
func Run(ctx context.Context, cfg Config) error {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.CacheBytes = cmp.Or(cfg.CacheBytes, 128<<20)
	if cfg.NewCore == nil {
		cfg.NewCore = func(c NodeConfig) (Core, error) { return NewNode(c) }
	}
	if self := cfg.Charter.Owner(cfg.Key); self == nil || !self.Server {
		return errNotServer
	}
	return cfg.withDisk(func(disk storage.Disk) error { return cfg.serve(ctx, disk) })
}

// withDisk opens the data directory for as long as use runs.
func (cfg *Config) withDisk(use func(storage.Disk) error) (err error) {
	if err := storage.CheckRulesLabel(cfg.Dir); err != nil {
		return err
	}
	if err := backup.BeginUse(cfg.Dir); err != nil {
		return err
	}
	disk, err := storage.OpenDisk(cfg.Dir, cfg.diskOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	return use(disk)
}

func (cfg *Config) serve(ctx context.Context, disk storage.Disk) (err error) {
	start, leftOut, err := cfg.chooseCharter(disk)
	if err != nil {
		return err
	} else if leftOut != nil {
		cfg.Logger.Warn("leaving out a restore until another server has it, as this disk is no backup and has not just been described; "+
			"if the firms have abandoned it, start with another file", "amendment", leftOut.RestoredAt())
	}
	l, err := loop.Open(loop.Config{Charter: start, Key: cfg.Key, Listen: cfg.Listen, Routes: cfg.Routes, Logger: cfg.Logger, MemoryBytes: cfg.MemoryBytes})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	backups, stopBackups := serveBackups(cfg)
	defer stopBackups()
	d := newDriver(l, cfg.Processors)
	d.batchBytes = disk.Pending
	node := NodeConfig{
		Checker: l.Checker, Key: cfg.Key, Disk: disk, CacheBytes: cfg.CacheBytes, RefillBytes: cfg.RefillBytes, MemoryBytes: cfg.MemoryBytes,
		LeftOut: leftOut, Host: l, Backups: backups, Logger: cfg.Logger,
		Usage: func() (time.Duration, transport.Tally) { return tuning.ProcessorTime(), l.Sent() },
		Pace:  d.pace, PeakMemory: tuning.PeakMemory, Load: d.measureLoad,
		Label: func(rules int) error { return storage.WriteRulesLabel(cfg.Dir, rules) },
		Space: func() (free, size uint64) { return storage.Space(cfg.Dir) },
	}
	release, err := cfg.useToken(&node)
	if err != nil {
		return err
	}
	defer release()
	if d.core, err = cfg.NewCore(node); err != nil {
		return err
	}
	if err := backup.ForgetDescription(cfg.Dir); err != nil {
		return err
	}
	cfg.Logger.Info("serving", "union", cfg.Charter.Name(), "server", cfg.Charter.Owner(cfg.Key).Name)

	if err := d.drive(ctx); err != nil {
		return fmt.Errorf("the server has stopped signing: %w", err)
	}
	return nil
}
