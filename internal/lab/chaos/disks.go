package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

// disks keeps to the one limit that P1 puts on faults: a shard may lose a disk only when the last that
// it lost has recovered. Any server may stand in anywhere, so that is asked of the whole union.
type disks struct {
	union *lab.Union
	mu    sync.Mutex
	ever  []string // lost, in order
}

// claim records that a server, which is down, loses its disk, or says why it may not.
func (d *disks) claim(ctx context.Context, server string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := len(d.ever); n > 0 && d.ever[n-1] != server && !d.hasRecovered(ctx, d.ever[n-1]) {
		return fmt.Errorf("%s is not seen to have recovered", d.ever[n-1])
	}
	d.ever = append(d.ever, server)
	return nil
}

// hasRecovered reports whether a server runs, has fetched its shards, and has no seat in an epoch that has stopped.
func (d *disks) hasRecovered(ctx context.Context, server string) bool {
	id, status := d.union.Charter.Named(server).ID, d.union.Status(ctx)
	return slices.ContainsFunc(status.Servers, func(s client.ServerStatus) bool { return s.ID == id && s.Reachable && !s.Starting && s.Filling == 0 }) &&
		!slices.ContainsFunc(status.Stopped(), func(h client.ShardStatus) bool { return slices.Contains(h.Members[:], id) })
}

func (s *storm) backup(v *victim) string { return filepath.Join(s.union.Path, "backups", v.name) }

// lose wipes or rolls back the disk of a server that is down, if that is allowed.
func (s *storm) lose(ctx context.Context, f *Fault) (lost bool) {
	if err := s.disks.claim(ctx, f.Names[0]); err != nil {
		s.note(fmt.Sprintf("the disk of %s is spared: %v", f.Names[0], err))
		return false
	}
	s.each(f, func(v *victim) error {
		disk := s.union.DataDir(v.name)
		if _, err := os.Stat(s.backup(v)); err == nil && f.Kind == Rollback {
			return copyDisk(disk, s.backup(v))
		}
		return os.RemoveAll(disk)
	})
	return true
}

func copyDisk(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, os.ErrNotExist) {
		return nil // it has just been wiped
	}
	return os.CopyFS(to, os.DirFS(from))
}
