// Package storage keeps all that a server has on disk: the log of its streams,
// and each shard's values and trie.
//
// Everything that a server did in a moment is one atomic batch with one sync, so
// after a crash its state is never ahead of its streams or behind them. One
// goroutine owns the [Disk], the [Store] and every [State]; others read a [View].
//
// A Disk is an ordered map, from package disk.
// On it are built the [Log] of streams (log.go), and the Store of records
// (state.go), which can also fetch a snapshot from another replica (fetch.go).
// layout.go lists the keys of both.
package storage

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
)

type (
	// Disk is [disk.Disk].
	Disk = disk.Disk
	// Reader is [disk.Reader].
	Reader = disk.Reader
	// View is [disk.View].
	View = disk.View
	// Memory is [disk.Memory].
	Memory = disk.Memory
	// Options is [disk.Options].
	Options = disk.Options
)

// These are package disk's.
var (
	ErrDamaged    = disk.ErrDamaged
	NewMemory     = disk.NewMemory
	OpenDisk      = disk.Open
	CommitAndSync = disk.CommitAndSync
	Each          = disk.Each
	Space         = disk.Space

	each             = disk.EachIn
	damage           = disk.Damage
	cannotWrite      = disk.CannotWrite
	getAll           = disk.GetAll
	rememberingPages = disk.RememberingPages
)

type (
	bulkKey = disk.BulkKey
	errand  = disk.Errand
	varints = disk.Varints
)

func bulkOf(kind byte, shard charter.Shard, number uint64) bulkKey {
	return disk.BulkOf(kind, uint32(shard), number)
}

// owned copies a value and keeps an empty one apart from an absent one.
func owned(value []byte) []byte { return append([]byte{}, value...) }

const maxBatch = disk.MaxBatch
