package archive

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReceiptsAreFoundAcrossDaysUntilTheyExpire(t *testing.T) {
	a, err := Open(t.TempDir(), 5*day, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	receipt := func(revision uint64) []byte { return bytes.Repeat([]byte{byte(revision)}, 900) }
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	var uptime time.Duration
	a.expiry.uptime = func() time.Duration { return uptime }
	for i, days := range []int{0, 0, 3, 3, 1} { // the clock went back
		var entries []Receipt
		revision := uint64(i + 1)
		uptime = max(uptime, time.Duration(days)*day)
		for _, key := range []string{"j", "k", "l"} {
			entries = append(entries, Receipt{Key: []byte(key), Revision: revision, Time: noon.AddDate(0, 0, days), Receipt: receipt(revision)})
		}
		if err := a.Add(entries); err != nil || a.db.Flush() != nil {
			t.Fatal(err)
		}
	}
	want := func(key string, before uint64, limit int, want string) {
		t.Helper()
		found, err := a.Find([]byte(key), before, limit)
		var got []uint64
		for _, e := range found {
			if got = append(got, e.Revision); !bytes.Equal(e.Receipt, receipt(e.Revision)) {
				t.Errorf("receipt %d changed", e.Revision)
			}
		}
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s before %d: got %v, %v, want %s", key, before, got, err, want)
		}
	}
	want("k", math.MaxUint64, 10, "[5 4 3 2 1]")
	want("k", 5, 3, "[4 3 2]")
	want("k", 0, 3, "[]")
	want("m", math.MaxUint64, 10, "[]")
	uptime = 6 * day
	if err := a.Add([]Receipt{{Key: []byte("m"), Revision: 6, Time: noon.Add(6 * day)}}); err != nil {
		t.Fatal(err)
	}
	want("k", math.MaxUint64, 10, "[5 4 3]")
}

// Clocks need not agree, and a gateway keeps the receipt of every write for as long as it was told to.
func TestBugOneWrongReadingOfTheClockDeletesKeptReceipts(t *testing.T) {
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for name, clock := range map[string][3]time.Time{
		"it is a year ahead for one write": {noon, noon.AddDate(1, 0, 0), noon.Add(time.Minute)},
		"it is set only after a start":     {time.Unix(60, 0), noon, noon.Add(time.Minute)},
	} {
		t.Run(name, func(t *testing.T) {
			a, err := Open(t.TempDir(), 30*day, slog.Default())
			if err != nil {
				t.Fatal(err)
			}
			defer a.Close()
			for i, at := range clock {
				if err := a.Add([]Receipt{{Key: []byte("k"), Revision: uint64(i + 1), Op: "put", Time: at, Receipt: []byte("receipt")}}); err != nil {
					t.Fatal(err)
				}
			}
			found, err := a.Find([]byte("k"), math.MaxUint64, 10)
			if err != nil || len(found) != len(clock) {
				t.Fatalf("of %d receipts that were added within a minute, to be kept for 30 days, %d are left (%v)", len(clock), len(found), err)
			}
		})
	}
}

// The clock runs backwards, so only the time for which the archive was open can tell.
func TestReceiptsAgeAcrossRestarts(t *testing.T) {
	dir, noon := t.TempDir(), time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for run, want := range []int{1, 2, 3, 3} {
		a, err := Open(dir, 5*day, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		a.expiry.uptime = func() time.Duration { return 2 * day }
		err = a.Add([]Receipt{{Key: []byte("k"), Revision: uint64(run + 1), Time: noon.AddDate(0, 0, -run)}})
		found, _, searchErr := a.Since(time.Time{}, nil, 10)
		if err := errors.Join(err, searchErr, a.Close()); err != nil || len(found) != want {
			t.Fatalf("run %d has %d receipts, and should have %d (%v)", run, len(found), want, err)
		}
	}
}

// The clock jumps about, and the gateway stops and crashes. No receipt may go before it has been kept for the term, nor stay for ever.
func TestNoClockAndNoCrashShortensTheTerm(t *testing.T) {
	const term = 5 * day
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	clocks := []time.Time{{}, time.Unix(-1, 0), time.Unix(0, 0), time.Unix(18e8, 0), time.Unix(1<<40, 0), time.Unix(1<<50, 0)}
	var addedAt []time.Duration // by revision, less one
	var served time.Duration
	var found []Receipt
	for range 12 {
		a, err := Open(dir, term, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		opened := served
		a.expiry.uptime = func() time.Duration { return served - opened }
		for range 10 {
			served += []time.Duration{0, time.Second, time.Hour, day}[random.IntN(4)]
			addedAt = append(addedAt, served)
			at := clocks[random.IntN(len(clocks))].AddDate(0, 0, random.IntN(20))
			err = errors.Join(err, a.Add([]Receipt{{Key: []byte("k"), Revision: uint64(len(addedAt)), Time: at}}))
		}
		a.stopScrub() // a crash ends that too
		stop := []func() error{a.Close, a.db.Close}[random.IntN(2)]
		found, _ = a.Find([]byte("k"), math.MaxUint64, len(addedAt))
		if err := errors.Join(err, stop()); err != nil {
			t.Fatal(err)
		}
		for i, at := range addedAt {
			kept := slices.ContainsFunc(found, func(r Receipt) bool { return r.Revision == uint64(i+1) })
			if !kept && served-at <= term {
				t.Fatalf("receipt %d is gone after %v", i+1, served-at)
			}
		}
	}
	if len(found) == len(addedAt) {
		t.Errorf("after %v none has expired", served)
	}
}

// A power cut keeps any part of what was not synced. It comes before each sync and each removal in turn.
func TestReceiptsSurviveAPowerCutAtAnyMoment(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, memory, quiet := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	var mu sync.Mutex
	var kept int
	cuts := map[*vfs.MemFS]int{}
	cutting := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRemove {
			for range 8 {
				cuts[memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})] = kept
			}
		}
		return nil
	}))
	for revision := range uint64(3) {
		a, err := open(cutting, "", day, quiet)
		if err != nil {
			t.Fatal(err)
		}
		err = a.Add([]Receipt{{Key: []byte("k"), Revision: revision + 1, Time: time.Now()}})
		mu.Lock()
		kept++
		mu.Unlock()
		if err := errors.Join(err, a.Close()); err != nil {
			t.Fatal(err)
		}
	}
	for left, want := range cuts {
		a, err := open(left, "", day, quiet)
		if err != nil {
			t.Fatalf("with %d receipts kept: %v", want, err)
		}
		found, err := a.Find([]byte("k"), math.MaxUint64, 10)
		if err := errors.Join(err, a.Close()); err != nil || len(found) < want {
			t.Fatalf("%d receipts were kept, and %d are left: %v", want, len(found), err)
		}
	}
}
