package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// LongFrom is the first seed of the long runs. Their storms last for over a minute, which is time for every seat
// of a shard to move away and come home. Some have neither a rogue nor a lost disk, so that nothing is conceded.
const LongFrom = 2_000_000

func (w *world) long() bool { return w.result.Seed >= LongFrom && !w.aimed() }

var (
	inTurn   = &fault{"holders leave and come home in turn", (*world).leaveInTurn}
	orphaned = &fault{"stayers lose their disks as a seat moves", (*world).orphanMove}
)

// longScenarios is indexed by the last digit of a long run's seed.
var longScenarios = [10]struct {
	scenario
	saga *fault
}{
	0: {},
	1: {},
	2: {scenario{losses: true}, inTurn},
	3: {scenario{losses: true}, inTurn},
	4: {scenario{losses: true}, orphaned},
	5: {scenario{losses: true}, orphaned},
	6: {scenario{losses: true}, nil},
	7: {scenario{rogueFirms: 1}, nil},
	8: {scenario{rogueFirms: 1, losses: true}, nil},
	9: {scenario{rogueFirms: 1, losses: true}, inTurn},
}

func (w *world) drawLongPlan() {
	p, drawn := &w.plan, longScenarios[w.result.Seed%10]
	p.scenario, p.saga = drawn.scenario, drawn.saga
	p.firms = pick(w, 4, 5, 5, 6)
	if p.saga != nil { // which takes spare servers
		p.firms = pick(w, 6, 6, 7)
	}
	p.serverCount, p.shards = p.firms+pick(w, 0, 0, 1), pick(w, 1, 1, 1, 2)
	p.storm, p.faultGap = w.between(61*sec, 80*sec), pick(w, 2*sec, 4*sec, 8*sec)
	w.drawLimits()
	p.limits.Absence = 2 * sec
	if p.saga == nil {
		w.drawLongFaults()
	} else if w.chance(0.5) { // or the saga would seldom get to its end
		p.faults, p.faultGap = some(w, 0.3, faults), 2*p.faultGap
	}
	w.drawSurroundings(0.2)
	p.think, p.bursts = pick(w, 2*sec, 4*sec), pick(w, 0, 0, 1, 2)
	p.linger = p.limits.Retention < time.Hour && w.chance(0.1)
}

func (w *world) drawLongFaults() {
	p := &w.plan
	p.limits.Absence = pick(w, 2*sec, 2*sec, 4*sec)
	p.faults = append(some(w, 0.4, faults), fault{"long absence", (*world).absent})
	p.faults, p.waylaying = append(p.faults, some(w, 0.25, upheavals)...), pick(w, 0, 0.2, 0.6)
	if p.losses {
		p.faults = append(p.faults, some(w, 0.5, diskFaults)...)
		p.faults = append(p.faults, fault{"lost disk with no seat", func(w *world) { w.wipeSeatless(pick(w, w.servers...), w.spell()) }})
	}
}

// once acts as soon as something holds, if that is before the healing.
func (w *world) once(holds func() bool, act func()) { w.onceEvery(50*ms, holds, act) }

// onceEvery is once, given how often to look.
func (w *world) onceEvery(d time.Duration, holds func() bool, act func()) {
	w.after(d, func() {
		switch {
		case w.healedAt != 0:
		case holds():
			act()
		default:
			w.onceEvery(d, holds, act)
		}
	})
}

// whole reports whether every honest holder of a shard runs, and has caught up.
func (w *world) whole(shard charter.Shard) bool {
	return !slices.ContainsFunc(w.honest(w.seats(shard)), func(m *member) bool { return m.behind || m.process == nil || !m.process.caughtUp() })
}

// isSpare reports whether a server has no seat, and every shard that it has left is whole without it.
func (w *world) isSpare(m *member) bool {
	needs := func(shard charter.Shard) bool { return !w.whole(shard) }
	return len(w.charter.ShardsOf(m.ID)) == 0 && !slices.ContainsFunc(w.charter.EverHeld(m.ID), needs)
}

// wipeSeatless takes the disk of a server that no shard needs. That is not a failed seat, so nothing is conceded for it.
func (w *world) wipeSeatless(m *member, down time.Duration) {
	if m.rogue || m.retired || !w.isSpare(m) || w.isInvited(m) {
		return
	}
	w.crash(m, down)
	w.replaceDisk(m, w.chance(0.15))
	w.count("lost disks of servers with no seat")
}

// isInvited reports whether the replicas of some shard have committed a move to a server.
func (w *world) isInvited(m *member) bool {
	for shard := range charter.Shard(w.shards) {
		if move := w.committedMove(shard); move != nil && move.To == m.ID {
			return true
		}
	}
	return false
}

// A step is part of a saga. It calls next when it is over.
type step func(next func())

// maxRounds is how often a saga is played. Seats that leave home more often, or as soon as they are back, are
// kept away for minutes by design.
const maxRounds = 2

// stepByStep takes each step once the last is over and a shard is whole. Then the saga begins again.
func (w *world) stepByStep(shard charter.Shard, steps ...step) {
	w.once(func() bool { return w.whole(shard) }, func() {
		if len(steps) > 0 {
			steps[0](func() { w.stepByStep(shard, steps[1:]...) })
			return
		}
		w.count("sagas played to the end: " + w.saga.name)
		if w.rounds++; w.rounds < maxRounds {
			w.after(3*w.limits.Absence, func() { w.saga.strike(w) })
		}
	})
}

// leaveInTurn restarts the honest holders of a shard a few times. Then each stays down until its seat has moved, and
// most lose their disks meanwhile. They come back in the same order, or in any.
func (w *world) leaveInTurn() {
	shard := w.anyShard()
	holders := shuffled(w, w.honest(w.seats(shard)))
	var restarts, departures, returns []step
	for i, m := range holders {
		for range pick(w, 0, 1, 2, 3) {
			restarts = append(restarts, func(next func()) {
				w.crash(m, 0)
				w.after(100*ms, next)
			})
		}
		wiped := w.chance(0.85) == (i < len(holders)-1) // the last one mostly remembers the others
		departures = append(departures, func(next func()) { w.leave(m, wiped, next) })
		returns = append(returns, func(next func()) {
			m.start()
			w.once(func() bool {
				return slices.Contains(w.seats(shard), m) || !slices.Contains(new(w.charter.Home(shard))[:], m.ID)
			}, next)
		})
	}
	if w.chance(0.4) {
		returns = shuffled(w, returns)
	}
	w.stepByStep(shard, slices.Concat(restarts, departures, returns)...)
}

// leave keeps a server down, and goes on once it has lost its seats.
func (w *world) leave(m *member, wiped bool, next func()) {
	w.crash(m, w.storm)
	w.once(func() bool { return w.isSpare(m) }, func() {
		if wiped {
			w.wipeSeatless(m, w.storm)
		}
		next()
	})
}

// orphanMove has a holder drained or absent, and empties the disks of both stayers about when its seat moves.
// The leaver may then have the only copy. Some time later the firms sign a waiver.
func (w *world) orphanMove() {
	shard := w.anyShard()
	w.stepByStep(shard, func(next func()) { w.after(w.between(0, 10*sec), next) }, func(next func()) {
		roster, seat := w.charter.Roster(shard), w.rand.IntN(charter.Seats)
		leaver := w.member(roster.Seats[seat])
		if drained := w.chance(0.3) && w.amend(w.naming(charter.DrainServer, leaver)); !drained {
			w.crash(leaver, w.between(7*sec, 15*sec))
		}
		w.once(func() bool { return w.firstToKnow[moveName{shard, roster.Number, seat}] != nil }, func() {
			w.after(w.between(0, pick(w, ms, 100*ms, sec)), func() { w.wipeStayers(shard, roster.Seats, leaver, next) })
		})
	})
}

func (w *world) wipeStayers(shard charter.Shard, seats [charter.Seats]charter.ID, leaver *member, next func()) {
	for _, id := range seats {
		if id != leaver.ID && w.healedAt == 0 {
			w.loseDiskBeside(1, w.member(id), false, w.spell()/4)
		}
	}
	w.after(w.between(sec, 25*sec), func() {
		if w.healedAt == 0 {
			w.waive(shard, w.withBestCopy(shard, seats, leaver))
			next()
		}
	})
}

// withBestCopy returns a shard's present seats, or its former ones if the leaver has a longer log than any holder.
func (w *world) withBestCopy(shard charter.Shard, former [charter.Seats]charter.ID, leaver *member) [charter.Seats]charter.ID {
	left := leaver.lastingLog(shard)
	if left == nil || slices.ContainsFunc(w.seats(shard), func(m *member) bool { return m.lastingLog(shard).includes(left) }) {
		return w.charter.Seats(shard)
	}
	w.count("waivers that name a leaver's copy")
	return former
}
