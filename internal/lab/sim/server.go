package sim

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A machine is what a server has beyond its processes.
type machine struct {
	nextDisk *storage.Memory   // that its next process starts on
	token    chain.Incarnation // of its last planned stop, until its next start
	stamp    string            // in its memory, until it loses power
	synced   uint64            // the last batch that it has noted with that
	backups  []*storage.Memory // copies of its disks as they once were
	// behind is set from the loss of a disk, or a waiver, until the server has again,
	// on disk, all that it may have acknowledged.
	behind    bool
	lostDisk  bool                // at any time
	lostPower bool                // likewise
	summoned  bool                // see [recovery.summon]
	told      map[question]uint64 // since it last lost either
	madeGood  []rosterName        // likewise. See [world.noteMadeGood]
	slowUntil time.Duration
	lost      []lostDisk
}

func newMachine() machine { return machine{nextDisk: storage.NewMemory(), told: map[question]uint64{}} }

// forget is called when a machine loses its power or its disk.
func (m *machine) forget() {
	clear(m.told)
	m.madeGood = nil
}

// A serverProcess is the part of a process that does what server.Run does for a real server.
type serverProcess struct {
	disk              *storage.Memory
	cacheBytes        int
	core              server.Core
	node              *server.Node // nil in a scripted rogue
	replicas          map[charter.Shard]*replica.Replica
	stored            *charter.Charter // the newest on its disk
	sealing, auditing bool
	lasting           lasting
	hearsay
	recording
}

// spotScale inflates the bytes that a server believes it has sent, so that spot
// checks happen in a run of a few megabytes.
const spotScale = 8 << 10

func (p *process) nodeConfig() server.NodeConfig {
	return server.NodeConfig{
		StoppedHere: func(chain.Incarnation) bool { return true }, // as a rogue would have it
		HasStamp:    func([]byte) bool { return true },
		Checker:     p.checker, Key: p.key, Disk: p.disk, CacheBytes: p.cacheBytes, Host: p, Logger: p.logger(),
		Usage: func() (time.Duration, transport.Tally) { return 0, transport.Tally{Data: spotScale * p.dataSent} },
	}
}

func startServer(p *process) {
	p.disk, p.cacheBytes, p.replicas = p.nextDisk, pick(p.w, 1<<10, 1<<20), map[charter.Shard]*replica.Replica{}
	p.hearsay = newHearsay()
	cfg := p.nodeConfig()
	token := p.token
	cfg.Step, p.token = p.step, chain.Incarnation{}
	cfg.StoppedHere = func(last chain.Incarnation) bool { return last == token }
	cfg.NoteStop = func(this chain.Incarnation) { p.token = this }
	cfg.HasStamp = func(stamp []byte) bool { return string(stamp) == p.stamp }
	cfg.NoteStamp = func(stamp []byte) error { p.stamp = string(stamp); return nil }
	cfg.SyncedPast = func(batch uint64) bool { return p.synced > batch }
	cfg.NoteSynced = func(batch uint64) error { p.synced = batch; return nil }
	node, err := server.NewNode(cfg)
	if err != nil {
		p.failed(err)
		return
	}
	p.node, p.core = node, node
	p.run()
}

// step runs the reference unchanged, and notices when it commits a move.
func (p *process) step(shard charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	p.replicas[shard] = r
	moving, marked, committed, end := r.Vacating() != nil, r.Marked(), r.Committed(), p.w.logs[shard].learn(r)
	p.noteCommit(shard, r) // which it may have found on its disk
	outputs, err := r.Step(state, in)
	if err == nil {
		p.checkCopies(shard, r, state, in, end)
		p.checkDescent(shard, r, in, committed)
	}
	if move := r.Vacating(); err == nil && move != nil && !moving {
		p.w.logf("%s commits the move of seat %d of shard %d to %s", p, move.Seat, shard, p.w.member(move.To))
		p.w.waylay(move)
	}
	if err == nil && r.Marked() && !marked {
		p.w.noteMark(r.Vacating())
	}
	return outputs, err
}

func (p *process) status() *frame.Status { return p.node.Status(0) }

func (p *process) failed(err any) {
	if p.rogue {
		p.w.logf("%s has tripped itself up: %v", p, err)
		p.twins.end(p)
	} else {
		p.ended = true
		p.w.breach(noError, "%s stopped: %s", p, fmt.Sprint(err))
	}
}

func (p *process) run() {
	p.pump = p.drive
	p.every(server.TickEvery, func() { p.apply(func(q *process) { q.core.Tick() }) })
	p.drive()
}

func (p *process) drive() {
	if !p.sealing && !p.core.Idle() {
		p.sealing = true
		p.after(p.w.between(0, 2*ms), p.seal)
	}
	if !p.auditing {
		p.auditing = true
		p.after(p.w.between(0, p.w.job/4), p.audit)
	}
}

func (p *process) audit() {
	var more bool
	p.apply(func(q *process) { more = q.core.Audit() })
	// The pump runs next, and must not take this audit for news.
	again := more
	p.w.after(0, func() {
		if p.auditing = false; again {
			p.do(func() {})
		}
	})
}

// seal ends a moment. Its frames leave only once its batch is on disk.
func (p *process) seal() {
	w := p.w
	if p.rogue {
		p.sealAtOnce()
		return
	}
	batch, err := p.core.Seal()
	if err != nil {
		p.failed(err)
		return
	}
	sealed, version, caughtUp := p.checker.Charter(), w.charter.Version(), p.behind && p.caughtUp()
	synced, delay := p.noteSeal(), w.between(0, w.sync)
	if w.now < p.slowUntil {
		delay = w.between(0, 1500*ms)
	}
	p.after(delay, func() {
		if err := batch.Synced(); err != nil {
			p.failed(err)
			return
		}
		p.sealing = false
		synced()
		w.noteMoves(p, sealed)
		if caughtUp && version == w.charter.Version() {
			w.recovered(p.member)
		}
		for _, out := range frame.Sendable(p.checker.Charter(), batch.Frames) {
			p.send(out)
		}
	})
}

// caughtUp reports whether a server knows where its shards are, and has their records.
func (p *process) caughtUp() bool {
	for _, shard := range p.w.charter.EverHeld(p.ID) {
		if p.checker.Charter().Roster(shard) != p.w.charter.Roster(shard) {
			return false
		}
	}
	status := p.status()
	return status.Waiting == 0 && status.Recovering == 0
}
