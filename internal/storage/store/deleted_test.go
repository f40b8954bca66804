package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// live returns up to limit of the live keys at a revision. Its walks have time for so many checks.
func (s *server) live(t failer, revision uint64, limit, checks int) (keys []string) {
	q := &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: revision, Live: true}
	for start := ""; start != reference.EndOfKeys && len(keys) < limit; {
		left := checks
		isLate := func() bool { left--; return left < 0 }
		x, _, ok := s.Walk(store.Walk{Query: q, Start: start, Stop: reference.EndOfKeys, Lines: limit - len(keys), Advances: true, IsLate: isLate})
		if !ok || x.End <= start {
			t.Fatalf("the walk from %q has failed, or ended at %q", start, x.End)
		}
		for _, l := range x.Lines {
			keys = append(keys, string(l.Key))
		}
		start = x.End
	}
	return keys
}

func (s *server) upkeep(times int) {
	for i := range times {
		s.store.Maintain(s.truth.now + reference.Time(i)*reference.Time(time.Second))
	}
}

// A scannedDisk counts the rows that scans visit.
type scannedDisk struct {
	disk.Disk
	rows int
}

func (d *scannedDisk) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	return d.Disk.Scan(lo, hi, func(key, value []byte) bool {
		d.rows++
		return each(key, value)
	})
}

func TestTheHeadOfAQueueCostsNothingForWhatHasLeftIt(t *testing.T) {
	const keys = 3000
	u, d, name := newTruth(), &scannedDisk{Disk: disk.NewMemory()}, func(i int) string { return fmt.Sprintf("q/%05d", i) }
	for i := range 2*keys - 1 {
		if i < keys {
			u.add(time.Millisecond, u.client.Put(name(i), "v", referencetest.Alone))
		} else {
			u.add(time.Millisecond, u.client.Delete(name(i-keys), referencetest.Alone))
		}
	}
	u.add(time.Minute)
	s := u.serverOn(d, 1<<20).follow(u.last())
	expectHead := func(mostRows int) {
		t.Helper()
		s.upkeep(20)
		d.rows = 0
		if got := s.live(t, s.Settled(), 1, keys); !slices.Equal(got, []string{name(keys - 1)}) || d.rows > mostRows {
			t.Fatalf("the head is %q, and took %d rows", got, d.rows)
		}
	}
	expectHead(4)
	s.commit()
	s = u.serverOn(d, 1<<20)
	s.runAll()
	u.add(time.Millisecond)
	s.follow(u.last())
	expectHead(3 * keys) // the first after a restart
	expectHead(4)
}

// Keys come and go in runs, while the copy lags in settling, and is asked about the past.
func TestAWalkLeapsOverNoLiveKey(t *testing.T) {
	for seed := range uint64(20) {
		u, r := newTruth(), rand.New(rand.NewPCG(seed, 1))
		s, live := u.newServer(), map[string]bool{}
		liveAt, revisions := map[uint64][]string{}, []uint64(nil)
		for range 150 {
			var calls []referencetest.Call
			first, isPut, step := r.IntN(300), r.IntN(3) == 0, 1+r.IntN(2)
			for i := range 1 + r.IntN(1+r.IntN(60)) {
				if key := fmt.Sprintf("%03d", first+i*step); isPut {
					calls, live[key] = append(calls, u.client.Put(key, "v", referencetest.Alone)), true
				} else {
					calls = append(calls, u.client.Delete(key, referencetest.Alone))
					delete(live, key)
				}
			}
			u.add(time.Duration(1+r.IntN(3000))*time.Millisecond, calls...)
			clock := uint64(u.outcomes[u.last()].Clock)
			liveAt[clock], revisions = slices.Sorted(maps.Keys(live)), append(revisions, clock)
			s.Append(u.entries[u.last()], store.Note{})
			if s.runAll(); r.IntN(3) > 0 {
				s.Settle(u.final(u.last()))
			}
			s.upkeep(r.IntN(6))
			for _, revision := range []uint64{s.Settled(), revisions[r.IntN(len(revisions))]} {
				want, isKnown := liveAt[revision]
				if !isKnown || revision > s.Settled() {
					continue
				}
				if got := s.live(t, revision, evidence.MaxLines, r.IntN(40)); !slices.Equal(got, want) {
					t.Fatalf("seed %d: at entry %d the live keys are %q, and not %q", seed, u.last(), got, want)
				}
			}
		}
	}
}
