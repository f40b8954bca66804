package witness

import (
	"testing"

	"pgregory.net/rapid"
)

// ticks returns a run with an input at each of some positions.
func ticks(positions ...uint64) []byte {
	var feed Feed
	for _, position := range positions {
		feed.Add(1, position, tick, Source{}, nil)
	}
	return feed.Take()
}

func always(*fed) bool { return true }

func TestFeedQueueGivesEachPositionWhateverOrderItsRunsCameIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := []uint64{1, 2, 5, 6, 7, 30, 31, 40, 41, 42}
		var runs [][]uint64
		for rest := positions; len(rest) > 0; {
			n := rapid.IntRange(1, len(rest)).Draw(t, "length")
			runs, rest = append(runs, rest[:n]), rest[n:]
		}
		for range rapid.IntRange(0, 20).Draw(t, "repeats") {
			from := rapid.IntRange(0, len(positions)-1).Draw(t, "from")
			runs = append(runs, positions[from:rapid.IntRange(from+1, len(positions)).Draw(t, "to")])
		}
		q := feedQueue{quota: newQuota()}
		for _, run := range rapid.Permutation(runs).Draw(t, "order") {
			q.add(ticks(run...), 1, 0, 0)
		}
		for _, position := range positions {
			if item := q.next(position, always); item == nil || item.position != position {
				t.Fatalf("for position %d it gives %+v", position, item)
			}
		}
		if q.next(43, always) != nil || !q.empty() || q.bytes != 0 || q.quota.bytes != 0 {
			t.Fatalf("%d runs and %d bytes are left", len(q.runs), q.quota.bytes)
		}
	})
}

func TestFeedQueueWaitsAtAGap(t *testing.T) {
	q := feedQueue{quota: newQuota()}
	if q.add(ticks(5, 6), 1, 0, 0); q.next(4, always) != nil || q.reaches(4) || q.next(5, always) == nil {
		t.Fatal("a run must wait for the replay to reach it")
	}
}

// The salt tells the runs apart: only the one that is fed again can be resolved.
func TestRunThatIsFedAgainIsTriedThoughManyAreStuck(t *testing.T) {
	q := feedQueue{quota: newQuota()}
	for range 2 * maxOverlap {
		q.add(ticks(5, 6, 9), 1, 0, 0)
	}
	if q.add(ticks(5), 1, 1, 0); q.next(5, func(item *fed) bool { return item.salt == 1 }) == nil {
		t.Error("it is never tried")
	}
}

func TestFeedQueueIsBounded(t *testing.T) {
	firm := newQuota()
	q, other := feedQueue{quota: firm}, feedQueue{quota: firm}
	for i := range uint64(2 * maxQueuedRuns) {
		q.add(ticks(10+i), 1, 0, 0)
	}
	if len(q.runs) > maxQueuedRuns {
		t.Errorf("it holds %d runs", len(q.runs))
	}
	long := make([]uint64, 20_000)
	for i := range long {
		long[i] = uint64(10 + i)
	}
	for range 10 {
		if other.add(ticks(long...), 1, 0, 0); other.bytes > 2*maxQueuedBytes {
			t.Fatalf("one stream holds %d MiB", other.bytes>>20)
		}
	}
	q.clear()
	if other.clear(); firm.bytes != 0 {
		t.Errorf("%d bytes of the firm's quota are never given back", firm.bytes)
	}
	firm.bytes = maxQuotaBytes + maxQueuedBytes
	if q.add(ticks(1), 1, 0, 0); !q.empty() {
		t.Error("a firm can go beyond its quota")
	}
}
