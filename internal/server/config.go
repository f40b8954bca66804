package server

import (
	"context"
	"log/slog"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/keys"
)

// DefaultRefillMiB is how much a server fetches in a second. Nodes and versions count as well as values.
const DefaultRefillMiB = 160

// Config describes a server process.
type Config struct {
	Charter *charter.Charter
	Key     *keys.Private
	Dir     string
	// Archive is the directory of the server's archive, if it keeps one.
	Archive string
	// Listen and Routes are as in package transport.
	Listen, Routes string
	CacheBytes     int // for records and values, and a quarter more for the index; 128 MiB if zero
	RefillBytes    int // of records fetched in a second; [DefaultRefillMiB] if zero
	MemoryBytes    int // that the process may use, from which the bounds on its queues follow; no limit if zero
	Logger         *slog.Logger
	// Generation optionally names a file whose contents change when the machine is resumed from a snapshot.
	Generation string
	// Processors is set if the server has its process to itself.
	Processors *tuning.Server
	// Beside, if set, runs on its own goroutine until its context ends. take reports false once the server is stopping.
	Beside func(ctx context.Context, take func() (Snapshot, bool))
	// NewCore is NewNode if nil, as it is in the unmodified program.
	NewCore func(Setup) (Core, error)
}

// IndexBytes is the memory of the disk's index, which is not Go's if the program is built with cgo.
func (cfg *Config) IndexBytes() int { return cfg.diskOptions().MemoryBytes() }

func (cfg *Config) diskOptions() disk.Options {
	return disk.Options{CacheBytes: int64(cfg.CacheBytes / 4), Logger: cfg.Logger, Holding: cfg.Processors.Single}
}
