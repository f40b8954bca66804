package bench

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"quayside.example/ledgerwatch/client"
)

const (
	longestWait   = time.Hour
	maxStragglers = 5
)

// A group is some operations that are also counted by themselves.
type group uint8

const (
	noGroup group = iota
	hotShard
	otherShards
	calm     // before a fault
	returned // once it is undone
	groups
)

// A request is an operation of the schedule.
type request struct {
	kind  kind
	group group
	key   uint64
	due   time.Duration // after the start
}

// A tally counts operations, with their waits in microseconds, failures included.
type tally struct {
	reads, writes *hdrhistogram.Histogram
	done, failed  int
}

func newTally(digits int) tally {
	waits := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, longestWait.Microseconds(), digits) }
	return tally{reads: waits(), writes: waits()}
}

func (t *tally) count(k kind, wait time.Duration, failed bool) {
	waits := t.writes
	if k == get {
		waits = t.reads
	}
	_ = waits.RecordValue(min(wait, longestWait).Microseconds()) // always in range
	if failed {
		t.failed++
	} else {
		t.done++
	}
}

func (t *tally) add(other *tally) {
	t.reads.Merge(other.reads)
	t.writes.Merge(other.writes)
	t.done, t.failed = t.done+other.done, t.failed+other.failed
}

func (t *tally) waits(endpoint string) Waits {
	return Waits{
		Endpoint: endpoint, Answered: t.done, Failed: t.failed,
		ReadP50: percentileMillis(t.reads, 50), ReadP99: percentileMillis(t.reads, 99),
		WriteP50: percentileMillis(t.writes, 50), WriteP99: percentileMillis(t.writes, 99),
	}
}

// worseP99 is that of reads or of writes.
func (t *tally) worseP99() float64 {
	return max(percentileMillis(t.reads, 99), percentileMillis(t.writes, 99))
}

func (t *tally) slowestMillis() float64 { return float64(max(t.reads.Max(), t.writes.Max())) / 1000 }

type straggler struct {
	request
	wait   time.Duration
	failed bool
}

// outcomes counts what became of the operations on a schedule.
type outcomes struct {
	start   time.Time
	timeout time.Duration

	all        tally
	groups     [groups]tally
	seconds    []tally                 // by when they were due
	stragglers []straggler             // the slowest first
	refusals   *hdrhistogram.Histogram // the true waits of those that were refused as overloaded
	unsent     int
	conflicts  int
	direct     int
	last       time.Duration // when the last answer came
	failure    error         // the first
}

func newOutcomes(start time.Time, timeout time.Duration) *outcomes {
	o := &outcomes{start: start, timeout: timeout, all: newTally(3), refusals: newTally(2).reads}
	for g := noGroup + 1; g < groups; g++ {
		o.groups[g] = newTally(3)
	}
	return o
}

func (o *outcomes) second(n int) *tally {
	for len(o.seconds) <= n {
		o.seconds = append(o.seconds, newTally(1)) // coarse, as a run may have thousands
	}
	return &o.seconds[n]
}

func (o *outcomes) count(q request, r *client.Result, err error) {
	now := time.Since(o.start)
	wait, failed := now-q.due, err != nil
	if errors.Is(err, client.ErrOverloaded) {
		_ = o.refusals.RecordValue(min(wait, longestWait).Microseconds()) // always in range
	} else if errors.Is(err, errOverrun) {
		o.unsent++
	}
	if failed {
		// Otherwise a union could shorten its waits by refusing quickly.
		wait, o.failure = max(wait, o.timeout), cmp.Or(o.failure, err)
	} else if o.last = now; r.Conflict {
		o.conflicts++
	} else if r.Direct {
		o.direct++
	}
	o.all.count(q.kind, wait, failed)
	o.second(int(q.due/time.Second)).count(q.kind, wait, failed)
	if q.group != noGroup {
		o.groups[q.group].count(q.kind, wait, failed)
	}
	if len(o.stragglers) < maxStragglers || wait > o.stragglers[maxStragglers-1].wait {
		o.straggle(straggler{q, wait, failed})
	}
}

func (o *outcomes) straggle(more ...straggler) {
	o.stragglers = append(o.stragglers, more...)
	slices.SortFunc(o.stragglers, func(a, b straggler) int { return cmp.Compare(b.wait, a.wait) })
	o.stragglers = o.stragglers[:min(len(o.stragglers), maxStragglers)]
}

func (o *outcomes) add(other *outcomes) {
	o.all.add(&other.all)
	o.refusals.Merge(other.refusals)
	o.unsent += other.unsent
	for g := noGroup + 1; g < groups; g++ {
		o.groups[g].add(&other.groups[g])
	}
	for n := range other.seconds {
		o.second(n).add(&other.seconds[n])
	}
	o.straggle(other.stragglers...)
	o.direct += other.direct
	o.conflicts, o.last, o.failure = o.conflicts+other.conflicts, max(o.last, other.last), cmp.Or(o.failure, other.failure)
}

func (o *outcomes) timeline() (timeline []Second) {
	for n, t := range o.seconds {
		timeline = append(timeline, Second{
			At: n, Answered: t.done, Failed: t.failed,
			ReadP99: percentileMillis(t.reads, 99), WriteP99: percentileMillis(t.writes, 99), Worst: t.slowestMillis(),
		})
	}
	return timeline
}
