package sim

import (
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A machine is what a server has beyond its processes.
type machine struct {
	disk    *storage.Memory
	backups []backup
	// behind is set from the loss of a disk until the server has again, on disk,
	// all that it may have acknowledged.
	behind   bool
	lostDisk bool
	lostAt   time.Duration // the last time
	amnesia  []span        // what each loss undid
	// regaining holds the time from each loss until the server said that it had recovered.
	regaining []span
	crashes   int
	slowUntil time.Duration
	node      *server.Node                       // of the running process, if it is honest
	replicas  map[charter.Shard]*replica.Replica // of the running process, if it is honest
	onVouched map[charter.Shard]func()
}

type backup struct {
	disk *storage.Memory
	at   time.Duration
}

type span struct{ from, to time.Duration }

const forever = time.Duration(math.MaxInt64)

func (m *machine) stillRegaining() bool {
	return len(m.regaining) > 0 && m.regaining[len(m.regaining)-1].to == forever
}

func newMachine() machine {
	return machine{disk: storage.NewMemory(), onVouched: map[charter.Shard]func(){}}
}

// A driver does for a simulated server what server.Run does for a real one.
type driver struct {
	*process
	core              server.Core
	node              *server.Node
	sealing, auditing bool
	heard             *frame.Parcel // that is being handled
}

// spotScale inflates the bytes that a server believes it has sent, so that spot
// checks happen in a run of a few megabytes.
const spotScale = 8 << 10

func startServer(p *process) {
	w, d := p.w, &driver{process: p}
	p.replicas = map[charter.Shard]*replica.Replica{}
	sentBefore := w.net.dataSent[p.ID]
	cfg := server.NodeConfig{
		Checker: p.checker, Key: p.key, Disk: p.disk, CacheBytes: pick(w, 1<<10, 1<<20), Host: p, Logger: p.logger(),
		Usage: func() (time.Duration, transport.Tally) {
			return 0, transport.Tally{Data: spotScale * (w.net.dataSent[p.ID] - sentBefore)}
		},
	}
	var err error
	if p.rogue {
		err = d.startRogue(cfg)
	} else {
		cfg.Step = d.step
		d.node, err = server.NewNode(cfg)
		d.core = d.node
	}
	if err != nil {
		w.breach(noError, "%s cannot start: %v", p.member, err)
		return
	}
	p.docket = func() *dispute.Tracker { return d.node.Disputes() }
	p.machine.node = d.node
	p.handle, p.pump, p.leave = d.receive, d.drive, d.core.Leave
	p.every(server.TickEvery, d.core.Tick)
	d.drive()
}

func (d *driver) receive(from transport.Peer, f frame.Frame) {
	d.heard, _ = f.(*frame.Parcel)
	d.core.Handle(from, f)
	d.heard = nil
}

// checkHeeded demands that a replica is not given a message that its witness has struck out
// of the parcel. Nearly all of those are honest and merely late, so no other check would tell.
func (d *driver) checkHeeded(shard charter.Shard, in *replica.Input) {
	if d.heard != nil && in.Message != nil && !slices.ContainsFunc(d.heard.Items, func(item frame.Item) bool { return item.Input == in }) {
		d.w.breach(heeded, "%s was given position %d of %s on shard %d", d.member, in.Position, d.w.member(in.From), shard)
	}
}

// step runs the reference unchanged, and lets the observer look.
func (d *driver) step(shard charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	d.replicas[shard] = r
	d.checkHeeded(shard, in)
	d.w.oracle.actingOn(d.process, shard, in)
	foreseen := d.w.foresee(r, state, in)
	lacked := d.behind && in.Message != nil && in.Message.Type == replica.Voucher && !r.View().Peers[third(in)].Vouched
	outputs, err := r.Step(teeState{state.(replica.Keeper), &d.w.oracle}, in)
	if err == nil {
		// A voucher that is skipped for any other reason than a proof excuses nothing.
		if lacked && r.View().Peers[third(in)].Vouched && d.w.exposed(d.w.member(r.Edition().Roster.Seats[third(in)])) {
			d.w.mayLose(shard, "a replica lost its disk, and a proof waived the voucher of the only other that held them", d.w.now, 0)
		}
		d.w.replying(r, outputs)
		d.w.stepped(d.member, shard, r, in, outputs)
		d.w.lettingGo(d.member, shard, in, outputs, foreseen)
	}
	return outputs, err
}

// third returns the seat that neither sends nor receives a message.
func third(in *replica.Input) replica.Seat { return in.Seat.Third(in.Message.Seat) }

func (d *driver) failed(err error) {
	if d.rogue {
		d.w.logf("%s has tripped itself up: %v", d.member, err)
		d.w.crash(d.member, 0)
	} else {
		d.w.breach(noError, "%s stopped: %v", d.member, err)
	}
}

func (d *driver) drive() {
	d.w.learn(d.process)
	if !d.sealing && !d.core.Idle() {
		d.sealing = true
		d.after(d.w.between(0, 2*ms), d.seal)
	}
	if !d.auditing {
		d.auditing = true
		d.after(d.w.between(0, d.w.job/4), d.audit)
	}
}

func (d *driver) audit() {
	more := d.core.Audit()
	// The pump runs next, and must not take this audit for news.
	d.w.after(0, func() {
		if d.auditing = false; more {
			d.do(func() {})
		}
	})
}

// caughtUp reports whether the server knows where its shards are, and is at its floors.
func (m *member) caughtUp() bool {
	return !slices.ContainsFunc(m.w.charter.EverHeld(m.ID), func(shard charter.Shard) bool {
		r, v := m.replicas[shard], m.view(shard)
		return r == nil || r.Edition().Roster != m.w.charter.Roster(shard) || slices.Contains(m.w.seats(shard), m) && (v.Waiting || v.BelowFloor)
	})
}

// replicaOf returns a server's replica, which it lacks until it hears of its seat. A
// rogue's is what the reference made of its log when the oracle last read that.
func (m *member) replicaOf(shard charter.Shard) *replica.Replica {
	if m.rogue {
		return m.w.oracle.latest[seat{m.ID, shard}]
	}
	return m.replicas[shard]
}

func (m *member) view(shard charter.Shard) replica.View {
	if r := m.replicaOf(shard); r != nil {
		return r.View()
	}
	return replica.View{Lead: replica.NoSeat, Waiting: true}
}

// seal ends a moment. Its frames leave only once its batch is on disk.
func (d *driver) seal() {
	w := d.w
	batch, err := d.core.Seal()
	if err != nil {
		d.failed(err)
		return
	}
	if w.learn(d.process); d.rogue {
		d.watchRogue()
	}
	caughtUp, knew := d.behind && !d.rogue && d.caughtUp(), w.charter
	regained := d.stillRegaining() && !d.rogue && d.checker.Charter().Digest() == w.charter.Digest() && d.node.Status(0).Recovering == 0
	sealed, delay := d.checker.Charter(), w.between(0, w.sync)
	if w.now < d.slowUntil {
		delay = w.between(0, 1500*ms)
	}
	d.after(delay, func() {
		if err := batch.Synced(); err != nil {
			d.failed(err)
			return
		}
		w.synced(d.process, sealed)
		d.sealing, d.behind = false, d.behind && (!caughtUp || w.charter.Version() != knew.Version())
		if regained {
			d.regaining[len(d.regaining)-1].to = w.now
		}
		for _, out := range batch.Frames {
			d.send(out)
		}
	})
}
