package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// After the storm, every shard must take a write and give all its keys within serveWithin. It must be at home within homeWithin,
// which allows for the marks that a storm can leave.
const serveWithin, homeWithin = 20 * time.Second, 150 * time.Second

// heal ends the storm, but for a last fault that the shards must bear.
func (w *world) heal() {
	w.logf("== the storm is over")
	mend := w.leaveFault()
	comeHome := func() {
		mend()
		w.until(500*time.Millisecond, w.awaitHome)
	}
	w.demandService(w.stormFor, func() {
		if w.result.Served = w.now - w.stormFor; !w.RandomRogue {
			comeHome()
			return
		}
		w.tryHabits(habitsAfterStorm, func() {
			w.stormFor = w.now // the way home counts from the last
			comeHome()
		})
	})
}

// demandService has each shard take a write and give all its keys, within serveWithin of some time.
func (w *world) demandService(since time.Duration, then func()) {
	open := make([]int, w.shards)
	for _, key := range w.load.keys {
		w.insist(session.Op{Kind: reference.Get, Key: []byte(key)}, open)
	}
	for _, l := range w.ledgers {
		w.insist(session.Op{Kind: reference.Put, Key: []byte(referencetest.Key(w.charter, l.shard, "last"))}, open)
	}
	if w.Readers && !slices.ContainsFunc(w.servers, func(m *machine) bool { return m.skew != 0 }) { // a listing waits for the slowest clock
		w.insistOnListing(open)
	}
	w.until(100*time.Millisecond, func() bool {
		w.discardFrozen()
		stalled := slices.IndexFunc(open, func(calls int) bool { return calls > 0 })
		if stalled < 0 {
			then()
		} else if w.now-max(since, w.storm.discardedAt) > serveWithin {
			w.breach(serves, "%v", w.ledgers[stalled])
		}
		return stalled < 0
	})
}

// leaveFault begins, in most runs, as much as the shards must serve under: under a third of the councillors are away,
// and one server is away, cut off, wrong about the time or a rogue, if none is lost already.
func (w *world) leaveFault() (mend func()) {
	const forGood = time.Hour
	var absent []*machine
	for range w.rand.IntN(1 + len(w.charter.Councillors()) - w.charter.Quorum()) {
		if more := append(absent, pick(w, w.councillors...)); w.canHandOverWithout(more) {
			absent = more
		}
	}
	isBearable := len(w.storm.hurt) == 0 && (w.RandomRogue || !w.oneIn(4))
	if !isBearable {
		w.retireRogue()
	}
	switch m := w.victim(0); {
	case !isBearable:
	case w.theme.rogue:
		w.note("healings beside a rogue")
	case w.oneIn(2):
		w.note("healings without a server", m)
		absent = append(absent, m)
		w.onceNeeded(m, func() {
			m.isAbsent = false
			w.start(m)
		})
	default:
		w.note("healings with a cut or a wrong clock", m)
		pick(w, w.cutPair, w.isolate, w.skewClock)(m, forGood)
		w.onceNeeded(m, w.mendLinks)
	}
	for _, m := range absent {
		m.isAbsent = true
		w.crash(m, 0)
	}
	return func() {
		w.retireRogue()
		w.mendLinks()
		for _, m := range w.everyone() {
			m.isAbsent, m.skew = false, 0
			w.start(m)
		}
	}
}

// canHandOverWithout reports whether each earlier council that may still keep the union's time has its quorum, which the manual demands.
func (w *world) canHandOverWithout(absent []*machine) bool {
	oldest := w.charter.Version()
	for _, id := range w.charter.Councillors() {
		if m := w.machines[id]; m != nil && m.timeRecord.State != clock.Joining {
			oldest = min(oldest, max(m.timeRecord.List, 0))
		}
	}
	for version := oldest; version < w.charter.Version(); version++ {
		terms := w.charter.At(version)
		isAbsent := func(id charter.ID) bool { return slices.Contains(absent, w.machines[id]) }
		if len(slices.DeleteFunc(slices.Clone(terms.Councillors()), isAbsent)) < terms.Quorum() {
			return false
		}
	}
	return true
}

// onceNeeded ends a server's last fault if its epoch turns out to have a lost member. That may have been signed before the disk was lost, and certified since.
func (w *world) onceNeeded(m *machine, end func()) {
	w.after(time.Second, func() {
		if slices.ContainsFunc(w.ledgers, func(l *ledger) bool { return l.present.Seats.Has(m.ID) && l.hasLostOtherThan(m) }) {
			end()
		}
	})
}

func (w *world) mendLinks() {
	for _, l := range w.links {
		l.cutUntil, l.arrival = 0, arrivals{}
	}
}

func (l *ledger) hasLostOtherThan(m *machine) bool {
	return slices.ContainsFunc(l.present.Seats[:], func(seat chain.Process) bool { return seat.Server != m.ID && l.isLost(seat) })
}

// retireRogue has the rogue mend its ways, or else switches it off. It is evicted only once the shards serve without it.
func (w *world) retireRogue() {
	for _, m := range w.everyone() {
		for _, p := range m.running {
			w.checkDocket(p)
		}
	}
	if m := w.machines[w.storm.rogue]; w.storm.rogueIsLost {
		m.kill()
		m.isGone = true
	} else if m != nil {
		if w.storm.rogueHasFalseTime { // no process takes back a time that it has believed
			w.storm.rogueHasFalseTime = false
			m.kill()
			w.start(m)
		}
		w.order(rogue.Honest)
	}
}

// insist makes a call until it is answered, and counts it as open in its shard meanwhile.
func (w *world) insist(op session.Op, open []int) {
	s := w.charter.ShardOf(op.Key)
	if open[s]++; op.Kind == reference.Put {
		op.Value = fmt.Append(nil, len(w.load.calls))
	}
	w.call(op, 3*time.Second, func(isAnswered bool) {
		w.after(50*time.Millisecond, func() {
			if open[s]--; !isAnswered {
				w.insist(op, open)
			}
		})
	})
}

func (w *world) awaitHome() (isDone bool) {
	w.retireRogue()
	w.replaceGone()
	w.discardFrozen()
	w.result.Home = w.now - w.stormFor
	if away := slices.IndexFunc(w.ledgers, (*ledger).isAway); away >= 0 {
		if w.result.Home > homeWithin {
			w.breach(comesHome, "%v", w.ledgers[away])
		}
		return false
	}
	if (w.Payments || w.Deals) && slices.ContainsFunc(w.ledgers, (*ledger).hasLeftovers) {
		if w.result.Home > homeWithin+reference.Memory {
			w.breach(locksEnd, "a transaction still holds a lock, or has not been forgotten")
		}
		return false
	}
	if w.Keeping {
		w.outlastTerms()
	} else {
		w.end()
	}
	return true
}

func (w *world) end() {
	for _, m := range w.everyone() {
		m.kill()
	}
	w.storm.hurt, w.hasEnded = nil, true
	w.auditCopies()
}

// isAway reports whether anything is amiss: that the shard does not serve, or not with its three home servers, all full, under their leader.
func (l *ledger) isAway() bool {
	home, e := l.w.charter.Home(l.shard), l.present
	isServing := l.end() != e.Base && (l.w.now-l.movedAt < 2*time.Second || l.isAsleep())
	return !isServing || e.Leader() != home[0] || !e.Seats.Has(home[1]) || !e.Seats.Has(home[2]) || l.isShort() || (l.w.Upkeep || l.w.Keeping) && l.isFilling()
}

// isAsleep reports whether the shard has had its pulse, its leader says that it serves, and no member has anything else to say.
func (l *ledger) isAsleep() bool {
	for seat, id := range l.present.Seats.Servers() {
		running := l.w.machines[id].running
		if len(running) == 0 {
			return false
		}
		status := running[0].node().Status()
		isStalled := slices.ContainsFunc(status.Seats, func(s frame.SeatStatus) bool { return s.Shard == l.shard && s.Stalled > 0 })
		if status.Starting || isStalled || seat == 0 && !slices.Contains(status.Serving, l.shard) {
			return false
		}
	}
	return l.w.now-l.movedAt < 65*time.Second
}

// String says where the shard is, and what each server says and holds of it.
func (l *ledger) String() string {
	e := l.present
	text := fmt.Appendf(nil, "shard %d, whose home is %v, is in epoch %d of era %d with %v, from entry %d to %d",
		l.shard, l.w.charter.Home(l.shard), e.Number, e.Era, e.Seats.Servers(), e.Base.Index, l.end().Index)
	for _, m := range l.w.servers {
		for _, p := range m.running {
			for _, seat := range p.node().Status().Seats {
				if c := l.synced(m.disk); seat.Shard == l.shard {
					text = fmt.Appendf(text, "; server %d is %s in %d (full %t, ran %d, floor %d, final %d, head %d, complains of %v)",
						m.ID, seat.State, seat.Epoch, seat.Full, c.Ran().Index, c.Floor().Index, c.Final().Index, c.Head().Index, seat.Complains)
				}
			}
		}
	}
	return string(text)
}

// discardFrozen does as an operator would with a frozen copy that may have writes which a `recover` has lost. One that is merely stale must heal by itself.
func (w *world) discardFrozen() {
	for _, m := range w.servers {
		for _, p := range m.running {
			for _, seat := range p.node().Status().Seats {
				if seat.State == member.Frozen.String() && w.ledgers[seat.Shard].needsOperator(m.disk) {
					w.note("frozen copies", m, seat.Shard)
					w.crash(m, 100*time.Millisecond)
					if err := server.WithOfflineDisk(m.disk, func(o *server.Offline) error { return o.Discard(seat.Shard) }); err != nil {
						w.logf("discarding gives: %v", err)
						return // which earns the union no more time
					}
					w.storm.hurt, w.storm.discardedAt = append(w.storm.hurt, m), w.now
					if l := w.ledgers[seat.Shard]; l.present.Seats.Has(m.ID) {
						l.discarded = append(l.discarded, l.present.Seats[l.present.Seats.Of(m.ID)])
					}
					return
				}
			}
		}
	}
}
