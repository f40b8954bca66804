package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
)

// disks keeps to the one limit that P1 puts on faults: a shard's disk may be lost
// only when the last that it lost has recovered.
type disks struct {
	union *lab.Union
	mu    sync.Mutex
	lost  []string // and not yet seen to have recovered
	ever  []string // lost at any time
}

// claim records that a server, which is down, loses its disk, or says why it may not.
func (d *disks) claim(ctx context.Context, server string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.union.Charter
	if c.Limits().Absence < charter.DefaultAbsence { // seats may have moved
		c = d.union.Current(ctx)
	}
	shares := func(other string) bool {
		return other != server && slices.ContainsFunc(c.EverHeld(c.Named(server).ID), func(shard charter.Shard) bool {
			_, held := c.Held(shard, c.Named(other).ID)
			return held
		})
	}
	if slices.ContainsFunc(d.lost, shares) {
		for _, s := range d.union.Status(ctx).Servers {
			// One whose old disk knows of no seat that has moved to it has nothing to recover, yet.
			if s.Reachable && s.Recovering == 0 && s.Digest == c.Digest() {
				d.lost = slices.DeleteFunc(d.lost, func(name string) bool { return name == s.Name })
			}
		}
	}
	if i := slices.IndexFunc(d.lost, shares); i >= 0 {
		return fmt.Errorf("%s is not seen to have recovered", d.lost[i])
	}
	d.lost, d.ever = append(d.lost, server), append(d.ever, server)
	return nil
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
