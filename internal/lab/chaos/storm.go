package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
)

// A storm inflicts a schedule on a union.
type storm struct {
	union   *lab.Union
	note    func(string)
	victims map[string]*victim
	disks   disks

	cutting sync.Mutex
	cuts    map[*Fault]lab.Cut

	mu   sync.Mutex
	made map[Kind]int
	errs []error
}

// A victim is a process, with the number of faults that hold it down or paused.
type victim struct {
	sync.Mutex
	name         string
	down, paused int
}

// inflict returns once every fault has been made and undone, with how many of each
// kind there were. If ctx ends, it undoes them early.
func inflict(ctx context.Context, u *lab.Union, schedule []Fault, note func(string)) (map[Kind]int, error) {
	s := &storm{union: u, note: note, victims: map[string]*victim{}, disks: disks{union: u}, cuts: map[*Fault]lab.Cut{}, made: map[Kind]int{}}
	for _, f := range schedule {
		for _, name := range f.Names {
			s.victims[name] = &victim{name: name}
		}
	}
	var running sync.WaitGroup
	start := time.Now()
	for i := range schedule {
		f := &schedule[i]
		if lab.Sleep(ctx, f.At-time.Since(start)) != nil || u.Crashes() != nil {
			break
		}
		running.Go(func() {
			note(f.String())
			s.run(ctx, f)
			note("over: " + f.String())
		})
	}
	running.Wait()
	return s.made, errors.Join(s.errs...)
}

func (s *storm) run(ctx context.Context, f *Fault) {
	u, kind := s.union, f.Kind
	switch kind {
	case Cut, Mute, Deafen:
		s.check(s.cut(f, true))
		_ = lab.Sleep(ctx, f.For)
		s.check(s.cut(f, false))
	case Pause:
		s.each(f, func(v *victim) error { v.paused++; return s.settle(v) })
		_ = lab.Sleep(ctx, f.For)
		s.each(f, func(v *victim) error { v.paused--; return s.settle(v) })
	case Flap:
		for i := range time.Duration(4) {
			s.each(f, func(v *victim) error { return errors.Join(u.Kill(v.name), s.settle(v)) })
			_ = lab.Sleep(ctx, f.For>>(7-2*i))
		}
	case Backup:
		s.each(f, func(v *victim) (err error) {
			if v.down == 0 {
				err = u.Pause(v.name)
			}
			return errors.Join(err, copyDisk(s.backup(v), u.DataDir(v.name)), s.settle(v))
		})
	default:
		end := u.Kill
		if kind == Stop {
			end = u.Stop
		}
		s.each(f, func(v *victim) error { v.down++; return end(v.name) })
		_ = lab.Sleep(ctx, f.For)
		if (kind == Wipe || kind == Rollback) && !s.lose(ctx, f) {
			kind = Kill
		}
		s.each(f, func(v *victim) error { v.down--; return s.settle(v) })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.made[kind]++
}

func (s *storm) check(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.errs = append(s.errs, err)
}

// each acts on all of a fault's victims at once.
func (s *storm) each(f *Fault, act func(*victim) error) {
	var acting sync.WaitGroup
	for _, name := range f.Names {
		acting.Go(func() {
			v := s.victims[name]
			v.Lock()
			defer v.Unlock()
			s.check(act(v))
		})
	}
	acting.Wait()
}

// settle puts a victim in the state that the faults still in force call for.
func (s *storm) settle(v *victim) error {
	if v.down > 0 {
		return nil
	}
	_ = s.union.Resume(v.name) // it fails if the victim is down
	if err := s.union.Start(v.name); err != nil || v.paused == 0 {
		return err
	}
	return s.union.Pause(v.name)
}

func (s *storm) cut(f *Fault, inForce bool) error {
	s.cutting.Lock()
	defer s.cutting.Unlock()
	cut := lab.Cut{Names: f.Names, OneWay: f.Kind != Cut}
	if c := s.union.Charter; f.Kind == Deafen { // that is, everyone else is muted
		cut.Names = nil
		for _, id := range slices.Concat(c.Servers(), c.Clients()) {
			if m := c.Member(id); !slices.Contains(f.Names, m.Name) && !slices.Contains(f.Names, c.FirmName(m.Firm)) {
				cut.Names = append(cut.Names, m.Name)
			}
		}
	}
	if s.cuts[f] = cut; !inForce {
		delete(s.cuts, f)
	}
	return s.union.SetCuts(slices.Collect(maps.Values(s.cuts))...)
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

// disks keeps to the one limit that P1 puts on faults: a shard's disk may be lost
// only when the last that it lost has recovered.
type disks struct {
	union *lab.Union
	mu    sync.Mutex
	lost  []string // and not yet seen to have recovered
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
	d.lost = append(d.lost, server)
	return nil
}
