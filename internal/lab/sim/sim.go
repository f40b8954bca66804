// Package sim runs a whole union on one goroutine, from a seed. The same seed always gives the same run.
//
// The servers, clients and councillors are the unmodified code, and speak in real frames. Only their surroundings are
// simulated (process.go, network.go), and the council's consensus library. The seed picks a union (plan.go). Clients work
// (load.go) during a storm, in which things go wrong (faults.go, disks.go) and the firms amend the charter (firms.go).
//
// No storm goes beyond what the design promises to bear, so the oracle accepts no excuse. It reads every frame that is sent.
// It demands one ledger for each shard (ledger.go), on three firms' disks (copies.go), answers that are linearizable
// (load.go), and that nobody could convict an honest server (blame.go). After the storm the union must heal (healing.go).
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Options say what a run tells. Log and Frames change nothing that happens in it.
type Options struct {
	Log         io.Writer // if set, gets the faults and the members' logs
	Frames      bool      // adds each frame that is delivered
	StillAbsent bool      // has clients create keys on that condition too, as imports do
	Readers     bool      // has clients take snapshots, list and watch too (readers.go)
	Payments    bool      // has clients make payments across shards too (payments.go, books.go)
	Deals       bool      // has them make transactions of every width and manner, amid pauses, leaps of time and all amendments (deals.go, upheavals.go)
	Upkeep      bool      // has the firms keep amending, and a client challenge old vouches (upkeep.go)
	Keeping     bool      // has narrow links and changing terms, and judges what disks keep and free (keeping.go)
	Lulls       bool      // has clients call only in bursts, so that faults and readers meet sleeping shards (lulls.go)
	RandomRogue bool      // has a rogue with random habits in every seed, beside which the shards must serve again and again (rogues.go)
}

// A Result is what came of one seed.
type Result struct {
	Seed   uint64
	Trace  uint32  // a checksum of every frame that was sent
	Broken *Breach // nil if every promise was kept
	Counts map[string]int
	// Served and Home are how long after the storm every shard had served, and was at home.
	Served, Home time.Duration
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

// The promises.
const (
	final        = "final"
	linearizable = "linearizable"
	durable      = "durable"
	blameless    = "blameless"
	distinctEras = "distinct-eras"
	noCrash      = "no-crash"
	serves       = "serves"
	comesHome    = "comes-home"
)

// mostEvents is far beyond what any run takes, so reaching it means that something spins.
const mostEvents = 5_000_000

var dawn = time.Date(2027, 1, 31, 6, 0, 0, 0, time.UTC)

type world struct {
	Options
	plan
	result Result
	rand   *rand.Rand

	now      time.Duration
	leapt    time.Duration // by how much the true time has, while no machine ran
	queue    queue
	serial   uint64 // orders simultaneous events, and names connections
	hasEnded bool
	failure  error // the first of any process

	horizon        reference.Horizon // see keeping.go
	hasLostEntries bool              // final ones, to a `recover`

	charter *charter.Charter // the newest that is certified
	checker *charter.Checker // lends its memory to every member's, so that each signature is verified once

	machines                      map[charter.ID]*machine
	servers, clients, councillors []*machine
	processes                     map[chain.Process]*process // of servers, ended ones too

	links    map[[2]charter.ID]*link
	tamper   Tamper // or nil
	council  council
	storm    storm
	load     load
	readers  readers
	payments payments
	dealings dealings
	upkeep   upkeep
	ledgers  []*ledger // by shard
	words    map[tenure]*words
	results  results
	direct   directReads
}

// Run plays one seed.
func Run(seed uint64, opts Options) Result {
	w := newWorld(seed, opts)
	w.play()
	return w.result
}

func newWorld(seed uint64, opts Options) *world {
	return &world{
		Options: opts, rand: rand.New(rand.NewPCG(seed, 0x6c6564676572)), result: Result{Seed: seed, Counts: map[string]int{}},
		machines: map[charter.ID]*machine{}, processes: map[chain.Process]*process{}, links: map[[2]charter.ID]*link{},
		direct: directReads{map[wire.Hash]*reference.Request{}, map[reference.Point][]*epoch.SignedVouch{}},
		words:  map[tenure]*words{}, results: results{}, load: load{seen: map[string]uint64{}, revisions: map[uint64]bool{}},
	}
}

func (w *world) play() {
	defer func() {
		if p := recover(); p != nil {
			w.breach(noCrash, "panic: %v", p)
			w.logf("%s", debug.Stack())
		}
	}()
	w.drawPlan()
	w.found()
	w.beginLoad()
	if w.Readers {
		w.beginReaders()
	}
	if w.Payments {
		w.beginPayments()
	}
	if w.Deals {
		w.beginDeals()
	}
	if w.Upkeep {
		w.beginUpkeep()
	}
	if w.Keeping {
		w.beginKeeping()
	}
	w.beginStorm()
	for events := 0; !w.hasEnded; events++ {
		e := heap.Pop(&w.queue).(*event)
		w.now = e.at
		if e.do(); events == mostEvents {
			w.breach(serves, "something spins")
		}
	}
	for _, l := range w.ledgers {
		l.checkHistory()
	}
	w.checkReaders()
	w.checkPayments()
	if w.Deals {
		w.checkDeals()
	}
	if w.Deals || w.Payments {
		w.checkNoTears()
	}
}

// wall returns the true time.
func (w *world) wall() time.Time { return dawn.Add(w.now + w.leapt) }

// breach ends the run, at the first promise that is broken.
func (w *world) breach(promise, format string, args ...any) {
	if w.hasEnded = true; w.result.Broken == nil {
		w.result.Broken = &Breach{promise, fmt.Sprintf(format, args...), w.now}
	}
}

func (w *world) logf(format string, args ...any) {
	if w.Log != nil {
		_, _ = fmt.Fprintf(w.Log, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...)) // the run does not depend on its story
	}
}

// note counts something that has happened, and tells of it.
func (w *world) note(what string, details ...any) {
	w.result.Counts[what]++
	w.logf("== %s %v", what, details)
}

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// spread returns a time up to d, in which each of so many halvings is as likely as the others.
func (w *world) spread(d time.Duration, halvings int) time.Duration {
	d >>= w.rand.IntN(halvings)
	return d/2 + w.upTo(d/2)
}

func pick[T any](w *world, among ...T) T { return among[w.rand.IntN(len(among))] }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.queue, &event{w.now + d, w.serial, do})
}

// until calls isDone after each period, until it returns true.
func (w *world) until(period time.Duration, isDone func() bool) {
	var again func()
	again = func() {
		if !isDone() {
			w.after(period, again)
		}
	}
	w.after(period, again)
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type queue []*event

func (q *queue) Len() int      { return len(*q) }
func (q *queue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *queue) Push(e any)    { *q = append(*q, e.(*event)) }

func (q *queue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
