package witness_test

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server/witness"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// A rig is the witness of one follower, on a clock that moves only while it reads its disk or the test waits. The leader is the rogue.
type rig struct {
	*witness.Witness
	shard  *evidencetest.Shard
	rogue  *evidencetest.Process
	store  *store.Store
	copy   *store.Copy
	logged map[reference.Point][]*epoch.SignedVouch
	docket *docket.Docket
	// honest and accomplice are clients. The second is of the rogue's firm.
	honest, accomplice *referencetest.Client
	last               *reference.Outcome

	now       time.Duration
	reads     int
	readTakes time.Duration
	jobs      []func() func()
	stalled   loop.Payer // whose jobs never end
	sent      []frame.Frame
}

const readTakes = time.Millisecond

type slowDisk struct {
	disk.Disk
	r *rig
}

func (d slowDisk) Get(key []byte) ([]byte, error) {
	d.r.now, d.r.reads = d.r.now+d.r.readTakes, d.r.reads+1
	return d.Disk.Get(key)
}

type rows map[string][]byte

func (r rows) Set(key, value []byte) { r[string(key)] = value }
func (r rows) Delete(key []byte)     { delete(r, string(key)) }

func (r rows) Each(prefix []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if strings.HasPrefix(key, string(prefix)) && !visit([]byte(key), r[key]) {
			return
		}
	}
}

func newRig(t *testing.T, edit ...func(*charter.Draft)) *rig {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 4, 1, edit...)
	r := rigOn(evidencetest.NewShard(c, 0))
	r.readTakes = readTakes
	return r
}

func rigOn(shard *evidencetest.Shard) *rig {
	r := &rig{shard: shard, last: new(reference.Outcome), stalled: -1, logged: map[reference.Point][]*epoch.SignedVouch{}}
	c := shard.Checker.Charter()
	r.rogue = r.shard.Members[0]
	for _, id := range c.Clients() {
		if client := referencetest.NewClient(c, c.Called(id), 0); c.Member(id).Firm == c.Member(r.rogue.Server).Firm {
			r.accomplice = client
		} else {
			r.honest = client
		}
	}
	r.store = must(store.Open(slowDisk{disk.NewMemory(), r}, shard.Checker, 0))
	r.copy = r.store.Copy(0)
	r.restartWitness()
	return r
}

// restartWitness gives the copy a witness and a docket that have seen nothing.
func (r *rig) restartWitness() {
	self, checker := r.shard.Members[1], r.shard.Checker
	r.jobs, r.sent = nil, nil
	r.docket = must(docket.Open(docket.Config{
		Host: r, Checker: checker, Signer: self.Signer, Shelf: docket.Memory{}, Logger: slog.New(slog.DiscardHandler),
		Refutes: func(v *epoch.Vouch) bool { return r.Refutes(v) },
	}))
	r.Witness = witness.New(witness.Config{
		Host: r, Checker: checker, Signer: self.Signer, Self: self.Process, Store: r.store, Docket: r.docket, Rows: rows{},
		Logged:      func(_ uint64, _ charter.Shard, p reference.Point) []*epoch.SignedVouch { return r.logged[p] },
		HasCompared: func(*epoch.SignedVouch) bool { return false },
		DeletedIn:   func(charter.Shard) *epoch.Certified { return nil },
		IsHeirOf:    func(chain.Incarnation) bool { return true },
		Sent:        func() transport.Tally { return transport.Tally{} },
	})
	r.Enter(r.shard.Epoch)
}

func (r *rig) Now() time.Duration                   { return r.now }
func (r *rig) Wall() time.Time                      { return reference.Time(r.now).Wall() }
func (*rig) Random([]byte)                          {}
func (r *rig) Send(_ transport.Peer, f frame.Frame) { r.sent = append(r.sent, f) }

func (r *rig) Go(payer loop.Payer, job func() func()) {
	if payer != r.stalled {
		r.jobs = append(r.jobs, job)
	}
}

func peerOf(c *referencetest.Client) transport.Peer { return transport.Peer{Member: c.Signer.Member} }

// run appends an entry, and runs it.
func (r *rig) run(calls ...referencetest.Call) *reference.Outcome { return r.runAt(1, calls...) }

// runLater is run with a time that makes a checkpoint due.
func (r *rig) runLater(calls ...referencetest.Call) *reference.Outcome {
	return r.runAt(r.last.Clock+reference.Time(time.Minute), calls...)
}

func (r *rig) runAt(at reference.Time, calls ...referencetest.Call) *reference.Outcome {
	r.last = r.shard.Run(r.last.Point, at, calls...)
	r.copy.Append(r.shard.Find(r.last.Point), store.Note{})
	return r.copy.Run()
}

// settle gives the last entry a receipt.
func (r *rig) settle() *epoch.Final {
	f := r.shard.Final(r.last)
	r.copy.Settle(store.Final{Point: r.last.Point, Checkpoint: r.last.Checkpoint, Proof: f.Append(nil)})
	r.Settled(&f.Vouches)
	return f
}

// grow adds a put and some empty entries, with a receipt.
func (r *rig) grow(entries int) *epoch.Final {
	r.run(r.honest.Put("k", "v"))
	for range entries {
		r.run()
	}
	return r.settle()
}

// wait lets time pass, and returns the longest for which the witness has kept the server's goroutine.
func (r *rig) wait(d time.Duration) (longest time.Duration) {
	timed := func(do func()) {
		began := r.now
		do()
		longest = max(longest, r.now-began)
	}
	for end := r.now + d; r.now < end; r.now += 50 * time.Millisecond {
		timed(r.Tick)
		r.docket.Tick()
		for ; len(r.jobs) > 0; r.jobs = r.jobs[1:] {
			if then := r.jobs[0](); then != nil {
				timed(then)
			}
		}
	}
	return longest
}

// waitFor lets up to a minute pass, and reports whether something holds by then.
func (r *rig) waitFor(holds func() bool) bool {
	for end := r.now + time.Minute; r.now < end && !holds(); {
		r.wait(time.Second)
	}
	return holds()
}

// handIn has a client show the witness something that the rogue signs.
func (r *rig) handIn(by *referencetest.Client, said epoch.Statement, read *reference.Request) {
	r.Sighted(peerOf(by), &frame.Sightings{Statements: []frame.Sighting{{Said: said, By: r.rogue.Say(said), Read: read}}})
}

func (r *rig) lie() {
	v := r.shard.Vouch(r.last)
	v.Results[0]++
	r.Contradicted(r.rogue.Sign(v))
}

func (r *rig) isProven() bool { return r.docket.IsExposed(r.rogue.Server) }

// sentOf returns the frames of one type that the witness has sent.
func sentOf[F frame.Frame](r *rig) (frames []F) {
	for _, f := range r.sent {
		if f, ok := f.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}
