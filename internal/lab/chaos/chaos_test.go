package chaos_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/chaos"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestASeedFixesTheSchedule(t *testing.T) {
	d, err := lab.Prepare(t.TempDir(), lab.Terms{Servers: 24})
	if err != nil {
		t.Fatal(err)
	}
	const duration = 20 * time.Minute
	schedule := chaos.Schedule(d.Charter, 1, duration)
	if !reflect.DeepEqual(schedule, chaos.Schedule(d.Charter, 1, duration)) || reflect.DeepEqual(schedule, chaos.Schedule(d.Charter, 2, duration)) {
		t.Error("the schedule does not follow from the seed")
	}
	kinds := map[chaos.Kind]bool{}
	for _, f := range schedule {
		if kinds[f.Kind] = true; f.At < 0 || f.At+f.For > duration {
			t.Errorf("%v starts at %v", f, f.At)
		}
	}
	if len(kinds) != 12 {
		t.Errorf("it draws only %v", kinds)
	}
}

func TestLongChaos(t *testing.T) {
	labtest.Long(t)
	for seed, absence := range map[uint64]time.Duration{1: 0, 2: 0, 3: 4 * time.Second} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cfg := lab.Config{Dir: labtest.Dir(t), Procs: 2, Terms: lab.Terms{Servers: 8, Shards: 8, Clients: 4, Absence: absence}}
			report, err := chaos.Run(t.Context(), cfg, chaos.Load{Seed: seed, Rate: 400}, 20*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			if t.Log(report); report.Err() != nil {
				t.Fail()
			}
		})
	}
}

// A trial must be able to fail. Wiping every disk and beginning each shard empty is outside P1, and loses writes.
func TestLongSeenToFailWhenWritesAreLost(t *testing.T) {
	labtest.Long(t)
	u := labtest.Up(t, lab.Config{Terms: lab.Terms{Servers: 4, Shards: 4, Clients: 2}})
	trial, err := chaos.Begin(u.Directory, chaos.Load{Seed: 1, Rate: 300, Recovery: 5 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer trial.Close()
	serve := func() {
		if trial.Mark(); err == nil {
			err = u.Await(labtest.Context(t), func() error { return trial.Served(25) })
		}
	}
	serve()
	for _, fault := range []func(string) error{u.Pause, u.Wipe, u.Start} {
		for _, s := range u.Manifest().Servers {
			err = errors.Join(err, fault(s.Name))
		}
	}
	var changes []charter.Change
	for _, h := range u.Status(t.Context()).Shards {
		ch := charter.Change{Kind: charter.Recover, Shard: h.Shard, Epoch: h.Epoch, Term: time.Now().Add(time.Second).Format(time.RFC3339), Base: "empty"}
		for _, id := range h.Members {
			ch.Seats = append(ch.Seats, u.Charter.Called(id))
		}
		changes = append(changes, ch)
	}
	err = errors.Join(err, u.Amend(labtest.Context(t), changes...))
	if serve(); err != nil {
		t.Fatal(err)
	}
	if report := trial.Judge(t.Context()); !errors.Is(report.Err(), history.ErrNotLinearizable) || !errors.Is(report.Err(), history.ErrLost) {
		t.Errorf("every disk was wiped, yet %v", report)
	}
	if _, err := os.Stat(filepath.Join(u.Path, "history.json")); err != nil {
		t.Error(err)
	}
}
