package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// AimedFrom is the first seed of the aimed runs. Most rules have others behind them, so what random faults
// and tricks get past one rule is stopped by the next. An aimed run plays one attack that only one rule stops.
// The seed still draws the timing, the limits and the load, and the oracle is the same.
const AimedFrom = 3_000_000

func (w *world) aimed() bool { return w.result.Seed >= AimedFrom }

var bothGoBack = &fault{"stayers go back to old disks as a seat moves", (*world).undoMove}

// An aim is one kind of aimed run.
type aim struct {
	scenario
	saga *fault
}

// aims is indexed by a seed's remainder. A new one needs seeds of its own, or it would change all of these.
var aims = [4]aim{
	0: scripted(rogue.FalseResult),
	1: scripted(rogue.FalseResultOnAnotherLine),
	2: scripted(rogue.EndEveryTerm),
	3: {scenario{losses: true}, bothGoBack},
}

func scripted(name string) aim {
	return aim{scenario{rogueFirms: 1, scripted: true}, &fault{"the rogue follows " + name, func(w *world) { w.followOnly(name) }}}
}

func (w *world) drawAimedPlan() {
	p, drawn := &w.plan, aims[w.result.Seed%uint64(len(aims))]
	p.scenario, p.saga = drawn.scenario, drawn.saga
	p.firms = pick(w, 5, 6) // so that one can be drained
	p.serverCount, p.shards, p.storm = p.firms, 1, w.between(10*sec, 15*sec)
	w.drawLimits()
	w.drawSurroundings(0)
	p.think = pick(w, 400*ms, sec)
}

// followOnly has the rogue follow one script from now on. The steward keeps reading a key that nobody writes.
func (w *world) followOnly(name string) {
	for _, m := range w.seats(0) {
		if m.twins != nil {
			m.twins.order(m.twins.anyProcess(), name)
		}
	}
	p := w.steward.process
	p.every(sec, func() {
		if w.healedAt == 0 {
			p.perform(session.Op{Kind: replica.Get, Key: []byte("never written")}, 10*sec, func(*session.Result) {})
		}
	})
}

// undoMove copies the disks of two holders at one moment, so that neither copy can show the other to be old.
// Later the third is drained. As its seat moves, and before the successor has heard from them, the two go back to those copies.
func (w *world) undoMove() {
	roster, seat := w.charter.Roster(0), w.rand.IntN(charter.Seats)
	leaver, stayers := w.seats(0)[seat], slices.Delete(w.seats(0), seat, seat+1)
	var copies []*storage.Memory
	for _, m := range stayers {
		copies = append(copies, m.process.disk.Clone())
	}
	w.after(w.between(3*sec, 5*sec), func() { w.amend(w.naming(charter.DrainServer, leaver)) })
	w.onceEvery(ms, func() bool { return w.firstToKnow[moveName{0, roster.Number, seat}] != nil }, func() {
		for i, m := range stayers {
			m.backups = copies[i : i+1]
			w.loseDiskBeside(1, m, true, w.between(0, sec))
		}
		w.count("sagas played to the end: " + w.saga.name)
	})
}
