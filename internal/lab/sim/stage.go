package sim

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// A Stage is a simulated union with no load and no storm, in which a script says what happens. Time passes only while the script waits.
// The oracle watches as in any run, but a breach does not end the play, since a script may go beyond what the design bears.
type Stage struct{ w *world }

// A Setting is the union of a [Stage]. It has two clients.
type Setting struct {
	Retention time.Duration // an hour, if zero
	Absence   time.Duration // ten minutes, if zero
	Lease     time.Duration // ten minutes, if zero
	Firms     int           // seven, if zero
	Servers   int           // one for each firm, if zero
	Sites     int           // none, if zero
	Shards    int           // one, if zero
	Rules     uint16        // the newest, if zero. Under earlier ones it serves nothing until it is upgraded
	Cache     int           // each server's, in bytes: 1 MiB if zero. With less, its disk says that reads wait, and it reads ahead
	Rogue     charter.ID    // the server that can be given orders, if any. The oracle never counts on it
}

// A Tamper sees each frame as it leaves, and returns the one that travels in its place, or nil. It must not change the one that it is given.
type Tamper func(from, to charter.ID, f frame.Frame) frame.Frame

// NewStage starts a union. The seed decides its delays.
func NewStage(seed uint64, setting Setting, opts Options) *Stage {
	const ms = time.Millisecond
	w := newWorld(seed, opts)
	w.plan = plan{
		firms: cmp.Or(setting.Firms, 7), size: cmp.Or(setting.Servers, setting.Firms, 7), shards: cmp.Or(setting.Shards, 1), latency: 2 * ms, syncIn: 4 * ms, roundEvery: 50 * ms,
		retention: cmp.Or(setting.Retention, time.Hour), absence: cmp.Or(setting.Absence, 10*time.Minute), cacheBytes: cmp.Or(setting.Cache, 1<<20),
	}
	w.rules, w.sites = setting.Rules, setting.Sites
	w.lease, w.storm.rogue = setting.Lease, setting.Rogue
	w.found()
	return &Stage{w}
}

// Await lets time pass until something holds, and reports whether it did within the limit.
func (s *Stage) Await(limit time.Duration, holds func() bool) bool {
	w := s.w
	for end := w.now + limit; !holds(); {
		if w.queue[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.queue).(*event)
		w.now = e.at
		e.do()
	}
	return true
}

// Wait lets time pass.
func (s *Stage) Wait(d time.Duration) { s.Await(d, func() bool { return false }) }

// Wall returns the true time.
func (s *Stage) Wall() time.Time { return dawn.Add(s.w.now) }

// Charter returns the newest that is certified.
func (s *Stage) Charter() *charter.Charter { return s.w.charter }

// Epoch returns the shard's newest.
func (s *Stage) Epoch() epoch.Epoch {
	newest := *s.w.ledgers[0].present // the oracle does not follow an epoch that breaks a promise
	for _, m := range s.w.councillors {
		for _, p := range m.running {
			if e := p.councillor.Epoch(0); e != nil && e.Number > newest.Number {
				newest = e.Epoch
			}
		}
	}
	return newest
}

// EpochOf returns the newest that the first councillor knows of any shard.
func (s *Stage) EpochOf(shard charter.Shard) *epoch.Certified {
	return s.w.councillors[0].running[0].councillor.Epoch(shard)
}

func (s *Stage) process(id charter.ID) *process { return s.w.machines[id].running[0] }

// Node returns that of a server which runs.
func (s *Stage) Node(id charter.ID) *server.Node { return s.process(id).node() }

// Session returns that of a client which runs.
func (s *Stage) Session(id charter.ID) *session.Session { return s.process(id).session }

// Call has a client begin a call, which the oracle records.
func (s *Stage) Call(client charter.ID, op session.Op, timeout time.Duration, done func(*session.Result, error)) {
	s.process(client).call(op, timeout, done)
}

// Do has a client begin something that the oracle does not record.
func (s *Stage) Do(client charter.ID, begin func(*session.Session)) {
	p := s.process(client)
	p.do(func() { begin(p.session) })
}

// Transact has a client begin a transaction that may compare values. The oracle does not record it.
func (s *Stage) Transact(client charter.ID, t session.Txn, timeout time.Duration, done func(*session.TxnResult, error)) {
	p := s.process(client)
	p.do(func() { p.startTxn(t, timeout, done) })
}

// HasForgottenAll reports whether no shard's final ledger still knows of a transaction.
func (s *Stage) HasForgottenAll() bool {
	return !slices.ContainsFunc(s.w.ledgers, (*ledger).hasLeftovers)
}

// Age returns a shard's, by its final ledger.
func (s *Stage) Age(shard charter.Shard) time.Duration { return s.w.ledgers[shard].book().Age() }

// HasLocks reports whether a transaction is unfinished at the end of a shard's final ledger.
func (s *Stage) HasLocks(shard charter.Shard) bool { return s.w.ledgers[shard].book().HasLocks() }

// Order gives the rogue a behaviour.
func (s *Stage) Order(behaviour string) { s.w.order(behaviour) }

// Dictate has the rogue sign what say returns in place of each of its statements, or nothing for nil.
func (s *Stage) Dictate(say func(to charter.ID, said epoch.Statement) epoch.Statement) {
	p := s.process(s.w.storm.rogue)
	p.do(func() { p.server.(*rogue.Rogue).Dictate(say) })
}

// Smuggle is [rogue.Rogue.Smuggle]. It returns what reports whether the rogue has tried.
func (s *Stage) Smuggle(call *frame.Call, atClosing bool) (hasTried func() bool) {
	p := s.process(s.w.storm.rogue)
	r := p.server.(*rogue.Rogue)
	p.do(func() { r.Smuggle(call, atClosing) })
	return r.Struck
}

// Send sends any frame in the name of a member that runs.
func (s *Stage) Send(from, to charter.ID, f frame.Frame) { s.process(from).Send(s.process(to).peer, f) }

// Tamper puts all frames through t from now on, unless that is nil.
func (s *Stage) Tamper(t Tamper) { s.w.tamper = t }

// Cut loses all that passes between some members and others, until [Stage.Heal].
func (s *Stage) Cut(some, others []charter.ID) {
	for _, a := range some {
		for _, b := range others {
			s.w.link(a, b).cutUntil, s.w.link(b, a).cutUntil = math.MaxInt64, math.MaxInt64
		}
	}
}

// Isolate cuts some members off from all the rest.
func (s *Stage) Isolate(some ...charter.ID) {
	for _, m := range s.w.everyone() {
		if !slices.Contains(some, m.ID) {
			s.Cut(some, []charter.ID{m.ID})
		}
	}
}

// SetLatency has each frame take up to so long from now on, and at least half of that.
func (s *Stage) SetLatency(d time.Duration) { s.w.latency = d }

// Heal ends every cut.
func (s *Stage) Heal() {
	for _, l := range s.w.links {
		l.cutUntil = 0
	}
}

// Kill ends the processes of some members.
func (s *Stage) Kill(ids ...charter.ID) {
	for _, id := range ids {
		s.w.machines[id].kill()
	}
}

// Start starts those of some members that do not run.
func (s *Stage) Start(ids ...charter.ID) {
	for _, id := range ids {
		s.w.start(s.w.machines[id])
	}
}

// Pause freezes a member's processes for a while.
func (s *Stage) Pause(id charter.ID, d time.Duration) { s.w.pause(s.w.machines[id], d) }

// SlowDisk makes a server's syncs slow for a while.
func (s *Stage) SlowDisk(id charter.ID, d time.Duration) { s.w.machines[id].slowUntil = s.w.now + d }

// SetSyncTime has each of a server's syncs take at least so long from now on.
func (s *Stage) SetSyncTime(id charter.ID, d time.Duration) { s.w.machines[id].leastSync = d }

// FillDisk leaves a server no room for a new seat for a while.
func (s *Stage) FillDisk(id charter.ID, d time.Duration) { s.w.machines[id].fullUntil = s.w.now + d }

// SpendDisk is FillDisk with next to nothing left.
func (s *Stage) SpendDisk(id charter.ID, d time.Duration) {
	s.FillDisk(id, d)
	s.w.machines[id].spentUntil = s.w.now + d
}

// SetClock puts a machine's wall clock so far ahead of the true time. A server's is also its firm's councillor's.
func (s *Stage) SetClock(id charter.ID, ahead time.Duration) { s.w.setClock(s.w.machines[id], ahead) }

// Mislead has a member take the union's time to be so far behind, or ahead if that is negative, as only a faulty one can.
func (s *Stage) Mislead(id charter.ID, behind time.Duration) { s.w.machines[id].misledBy = behind }

// Image returns a copy of all that a server has synced, which nothing marks as a copy.
func (s *Stage) Image(id charter.ID) *disk.Memory { return s.w.machines[id].disk.Crash() }

// OwnReads returns how many rows a server's own goroutine has read since it started. What it has had read ahead does not count.
func (s *Stage) OwnReads(id charter.ID) int { return s.process(id).ownReads }

// Salvaged returns the files that a server has written.
func (s *Stage) Salvaged(id charter.ID) salvage.Memory { return s.w.machines[id].salvaged }

// StartOn kills a server, and starts it on a copy of another disk.
func (s *Stage) StartOn(id charter.ID, d *disk.Memory) {
	s.Kill(id)
	s.swapDisk(s.w.machines[id], d.Crash())
	s.Start(id)
}

func (s *Stage) swapDisk(m *machine, d *disk.Memory) {
	s.w.hurt(m)
	m.disk = d
}

// Found kills every member, and starts the councillors and clients of a successor union. The script starts the servers, on adopted disks.
func (s *Stage) Found(successor *charter.Charter) {
	w := s.w
	for _, m := range w.everyone() {
		m.kill()
		m.file = successor
	}
	w.council, w.councillors, w.checker = council{}, nil, charter.NewChecker(successor)
	w.words = map[tenure]*words{}
	for _, l := range w.ledgers {
		first := epoch.First(successor, l.shard)
		l.present, l.epochs, l.vouched, l.line = &first, map[uint64]*epoch.Epoch{}, map[claim][charter.Seats]bool{}, l.line[:1]
		l.extend(first.Base)
	}
	w.adopt(successor)
	for _, m := range w.clients {
		w.start(m)
	}
}

// Resume takes a server back to a snapshot of its memory and its disk. The snapshot is the same server on another stage, which
// has had the same seed and the same script up to that moment, and is of no use afterwards. The server is not told that its
// connections are gone. If hidesPause is set, its own clock does not show that any time has passed.
func (s *Stage) Resume(id charter.ID, snapshot *Stage, hidesPause bool) {
	m, p := s.w.machines[id], snapshot.process(id)
	age := p.Now()
	snapshot.Isolate(id)
	p.pausedUntil = math.MaxInt64
	snapshot.Wait(time.Second) // so that it holds the syncs and jobs that were under way

	m.kill()
	s.swapDisk(m, p.ownDisk)
	p.w, p.machine, p.pausedUntil, p.isResumed, m.running = s.w, m, 0, true, []*process{p}
	if hidesPause {
		p.began = s.w.now - age
	}
	p.pause(0)
	p.tickEvery(server.TickEvery)
}

// Failure returns the first error by which a process would have ended, or nil. No harm that a script does excuses one.
func (s *Stage) Failure() error { return s.w.failure }

// End stops every member, and returns the first promise that was broken, or nil.
func (s *Stage) End() *Breach {
	for _, m := range s.w.everyone() {
		m.kill()
	}
	if s.w.result.Broken == nil {
		s.w.ledgers[0].checkHistory()
		s.w.checkReaders()
	}
	return s.w.result.Broken
}
