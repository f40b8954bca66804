package chaos

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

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
func inflict(ctx context.Context, u *lab.Union, schedule []Fault, trial *Trial) (map[Kind]int, error) {
	note := trial.Note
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
	trial.DisksLost = s.disks.ever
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
		for _, id := range slices.Concat(c.Servers(), c.Clients(), c.Councillors()) {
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
