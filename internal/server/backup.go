package server

import (
	"context"

	"quayside.example/ledgerwatch/internal/backup"
)

// serveBackups answers requests for a copy of the disk, from its own goroutine, until stop is called.
// The Node is to answer what comes on the channel.
func serveBackups(cfg *Config) (wanted <-chan func(backup.Snapshot), stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	asks, snapshots, stopped := make(chan func(backup.Snapshot)), make(chan backup.Snapshot, 1), make(chan struct{})
	take := func() (snapshot backup.Snapshot, ok bool) {
		select {
		case asks <- func(s backup.Snapshot) { snapshots <- s }:
			return <-snapshots, true
		case <-ctx.Done():
			return snapshot, false
		}
	}
	go func() {
		defer close(stopped)
		backup.Serve(ctx, cfg.Dir, cfg.Charter.Owner(cfg.Key).Name, take, cfg.Logger)
	}()
	return asks, func() { cancel(); <-stopped }
}

// giveSnapshot is called just after a commit, when the disk has all that the replicas have.
func (n *Node) giveSnapshot() {
	select {
	case give := <-n.Backups:
		snapshot := backup.Snapshot{View: n.Disk.View(), Charter: n.charter()}
		for _, s := range n.shards {
			if v := s.replica.View(); s.seated && !v.Waiting && !v.BelowFloor {
				snapshot.Shards = append(snapshot.Shards, backup.Shard{Shard: s.id, Roster: s.roster.Number, Seats: s.roster.Seats})
			}
		}
		give(snapshot)
	default:
	}
}
