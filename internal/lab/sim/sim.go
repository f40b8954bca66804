// Package sim runs a whole union in one goroutine, from a seed.
//
// The servers and clients are the unmodified code, and speak in real frames. Only
// their surroundings are simulated: clocks, chance, disks, spare processors and
// the network. The seed picks a union and its conditions (plan.go). Clients work
// (load.go) while things go wrong (faults.go) and the firms amend the charter
// (firms.go). In most seeds a firm or two cheat: they run several processes under
// one key (twins.go), and sign whatever they like (forge.go).
//
// After every step of an honest replica, copies.go demands that it has not erased the last copy of a write.
//
// Then every fault ends, and an oracle judges the run by its outcome alone: what
// clients were told (oracle.go), and whether the union recovers (recovery.go). It
// does not know what a rogue did. Where a shard has had more failures than the
// promises allow for, damage.go says exactly what is still demanded.
//
// The same seed always gives the same run, on any machine.
package sim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Options change what a run tells, and never what happens in it.
type Options struct {
	// Log, if set, gets the faults and the members' logs.
	Log io.Writer
	// Frames adds every frame that is delivered to the log.
	Frames bool
	// StillAbsent has clients create keys on that condition too, as imports do. It makes another run of a seed.
	StillAbsent bool
}

// A Result is what came of one seed.
type Result struct {
	Seed uint64
	Plan string
	// Trace is a digest of every frame sent, with its time.
	Trace uint64
	// Broken is nil if every promise was kept.
	Broken *Breach
	// Counts says what happened.
	Counts map[string]int
	// Recovery is how long after the healing every promise had come true.
	Recovery time.Duration
}

// A Breach is a broken promise.
type Breach struct {
	Promise, Detail string
	At              time.Duration
}

// Error says which promise was broken, when and how.
func (b *Breach) Error() string {
	return fmt.Sprintf("%s (at %.3f s): %s", b.Promise, b.At.Seconds(), b.Detail)
}

type world struct {
	Options
	plan
	result Result
	rand   *rand.Rand
	trace  hash.Hash64

	now    time.Duration
	queue  queue
	serial uint64 // orders simultaneous events, and names connections
	ended  bool

	founding *charter.Charter
	charter  *charter.Charter // with every amendment, and every move that an honest server has learnt
	// checker lends its memory to every member's, so that each signature is verified once.
	checker  *chain.Checker
	verified []wire.Hash // of the proofs' files that the verifier has judged
	members  []*member   // by ID, from 1
	servers  []*member
	clients  []*member
	steward  *member // an honest client that the firms leave alone, and let read every key

	net    network
	load   load
	loot   loot
	damage []damage  // by shard
	logs   []logTree // by shard
	// oldLogs are those that blank openings have kept aside, by fallbackName. Any other fallback has nil.
	oldLogs map[string]*logEntry
	// firstToKnow holds the first honest server to store each move.
	firstToKnow map[moveName]*member
	heldMoves   map[rosterName]heldMove
	markedSeats map[rosterName]int // the seat that the last mark from each roster vacates
	rounds      int                // of the saga, that have ended
	healedAt    time.Duration      // 0 until then
}

// maxEvents is far beyond what any five simulated minutes take, so reaching it means that something spins.
func (w *world) maxEvents() int {
	if w.heavy() || w.long() {
		return 5_000_000
	}
	return 1_000_000
}

func newWorld(seed uint64, opts Options) *world {
	w := &world{Options: opts, rand: rand.New(rand.NewPCG(seed, 0x6c6564676572)), trace: crc64.New(crc64.MakeTable(crc64.ECMA)), oldLogs: map[string]*logEntry{}}
	w.result = Result{Seed: seed, Counts: map[string]int{}}
	return w
}

// Run simulates one seed.
func Run(seed uint64, opts Options) Result { return runPlanned(seed, opts, (*world).drawPlan) }

// runPlanned lets a test make the plan.
func runPlanned(seed uint64, opts Options, makePlan func(*world)) (result Result) {
	w := newWorld(seed, opts)
	defer func() {
		if p := recover(); p != nil {
			w.breach(noError, "a panic: %v\n%s", p, debug.Stack())
		}
		w.result.Trace = w.trace.Sum64()
		result = w.result
	}()
	makePlan(w)
	w.found()
	w.scheduleFaults()
	w.after(w.storm, w.heal)
	for events := 0; !w.ended; events++ {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		if e.do(); events >= w.maxEvents()*int(1+w.now/(5*time.Minute)) {
			w.breach(noSpinning, "the run has not ended after %d events", events)
		}
	}
	w.result.Counts["simulated seconds"] = int(w.now / time.Second)
	return result
}

// breach ends the run. Only the first is kept, as the rest may follow from it.
func (w *world) breach(promise, format string, args ...any) {
	if w.result.Broken == nil {
		w.result.Broken = &Breach{Promise: promise, Detail: fmt.Sprintf(format, args...), At: w.now}
	}
	w.ended = true
}

func (w *world) count(what string) { w.result.Counts[what]++ }

func (w *world) logf(format string, args ...any) {
	if w.Log != nil {
		_, _ = fmt.Fprintf(w.Log, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, list ...T) T { return list[w.rand.IntN(len(list))] }

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.queue, event{w.now + d, w.serial, do})
}

// queue is a heap of events, the earliest first.
type queue []event

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(e any)   { *q = append(*q, e.(event)) }

func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = event{}, (*q)[:last]
	return e
}
