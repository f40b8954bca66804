package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

// A plan is what a seed fixes before its run begins. Each seed leaves some kinds
// of trouble out altogether: with all of them always on, the union would seldom
// get far enough to do anything delicate.
type plan struct {
	scenario
	firms, serverCount, shards int
	limits                     charter.Limits

	storm    time.Duration // how long faults and load go on
	faultGap time.Duration
	faults   []fault

	// Without datagrams, frames keep their order and are lost only when their
	// connection breaks, as with the real transport.
	datagrams           bool
	loss, repeat, stray float64
	latency, sync, job  time.Duration // the usual upper bounds
	skewed              bool

	think  time.Duration // between one worker's operations
	bursts int

	// linger makes the run go on until the history of its storm has been dropped.
	linger bool

	// waylaying is the chance that a fault is aimed at each step of a move.
	waylaying float64

	// A saga is a fault of many steps, which goes on beside the others. Only long and aimed runs have one.
	saga *fault
}

// A scenario says who fails in a run, beyond crashes and the network.
type scenario struct {
	rogueFirms int
	// losses lets honest servers lose their disks, and the firms reseat shards for no reason.
	losses bool
	// scripted lets the rogues also use the behaviours of package rogue.
	scripted bool
	// splits begins with a long partition in which seats can move on both sides, and the rogue is on both.
	splits bool
	// waylays has seats move often in half of its runs, with a fault aimed at many of the moves.
	waylays bool
	// turnsAway has a rogue that behaves after the storm go on ignoring clients' requests, and nothing else.
	turnsAway bool
}

// scenarios is indexed by a seed's last digit.
var scenarios = [10]scenario{
	0: {losses: true},
	1: {rogueFirms: 1},
	2: {rogueFirms: 1},
	3: {rogueFirms: 1},
	4: {rogueFirms: 1, turnsAway: true},
	5: {losses: true, waylays: true},
	6: {rogueFirms: 1, splits: true},
	7: {rogueFirms: 1, scripted: true},
	8: {rogueFirms: 1, losses: true},
	9: {rogueFirms: 2, scripted: true},
}

// HeavyFrom is the first seed of the heavy runs, which have larger unions, longer storms, more
// kinds of fault at once, more load, and audits on demand. The light ones before it are quicker.
const HeavyFrom = 1_000_000

func (w *world) heavy() bool { return w.result.Seed >= HeavyFrom && w.result.Seed < LongFrom }

func (w *world) drawPlan() {
	p := &w.plan
	p.scenario = scenarios[w.result.Seed%10]
	switch {
	case w.aimed():
		w.drawAimedPlan()
	case w.long():
		w.drawLongPlan()
	case w.heavy():
		w.drawHeavyPlan()
	default:
		w.drawLightPlan()
	}
	if p.splits {
		w.allowForSplits()
	}
	if p.waylays && w.chance(0.5) {
		p.limits.Absence, p.waylaying = 2*sec, 0.4
		p.faults = append(some(w, 0.3, p.faults), fault{"long absence", (*world).absent})
	}
	var names []string
	for _, f := range p.faults {
		names = append(names, f.name)
	}
	if p.saga != nil {
		names = append(names, "all along, "+p.saga.name)
	}
	w.result.Plan = fmt.Sprintf("%+v, %d firms, %d servers, %d shards, %+v; for %.0f s, every %v, %q; datagrams %t (lost %g, repeated %g, late %g); %d bursts",
		p.scenario, p.firms, p.serverCount, p.shards, p.limits, p.storm.Seconds(), p.faultGap, names, p.datagrams, p.loss, p.repeat, p.stray, p.bursts)
}

func (w *world) drawLightPlan() {
	p := &w.plan
	p.firms = max(3+p.rogueFirms, pick(w, 4, 4, 4, 4, 4, 5, 5, 7)) // three honest firms can always take a shard
	p.serverCount = p.firms + pick(w, 0, 0, 0, 1)
	p.shards = pick(w, 1, 1, 1, 1, 1, 2, 2, 3)
	p.storm, p.faultGap = w.between(6*sec, pick(w, 12*sec, 16*sec, 30*sec)), pick(w, 700*ms, 2*sec, 4*sec, 8*sec)
	w.drawLimits()

	// A rogue has the most freedom in a union that works, so it often has one to itself.
	if p.rogueFirms == 0 || w.chance(0.6) {
		p.faults = some(w, 0.4, faults)
	}
	if p.losses {
		p.faults = append(p.faults, some(w, 0.6, diskFaults)...)
	}
	if w.chance(0.35) {
		p.limits.Absence, p.waylaying = pick(w, 2*sec, 2*sec, 4*sec, time.Hour), pick(w, 0, 0.2, 0.6)
		p.faults = append(p.faults, some(w, 0.4, upheavals)...)
	}
	w.drawSurroundings(0.3)
	p.think, p.bursts = pick(w, 400*ms, sec, sec, 2*sec), pick(w, 0, 0, 0, 0, 1, 1, 1, 4)
	p.linger = p.limits.Retention < time.Hour && p.rogueFirms < 2 && w.chance(0.1)
}

func (w *world) drawHeavyPlan() {
	p := &w.plan
	p.firms = max(3+p.rogueFirms, pick(w, 4, 4, 4, 5, 5, 6, 7, 8))
	p.serverCount = p.firms + pick(w, 0, 0, 1, 2)
	p.shards = pick(w, 1, 1, 2, 2, 3, 4)
	p.storm, p.faultGap = w.between(10*sec, 35*sec), pick(w, 700*ms, 2*sec, 4*sec, 8*sec)
	w.drawLimits()
	p.faults = some(w, 0.5, faults)
	if p.losses {
		p.faults = append(p.faults, some(w, 0.6, diskFaults)...)
	}
	if w.chance(0.5) {
		p.limits.Absence, p.waylaying = pick(w, 2*sec, 2*sec, 4*sec, time.Hour), pick(w, 0, 0.2, 0.6)
		p.faults = append(p.faults, some(w, 0.4, upheavals)...)
	}
	w.drawSurroundings(0.4)
	p.think, p.bursts = pick(w, 300*ms, 800*ms, 2*sec), pick(w, 0, 0, 2, 6)
	p.linger = p.limits.Retention < time.Hour && p.rogueFirms < 2 && w.chance(1.0/3)
}

// allowForSplits gives the union two spare servers, and the time for an absent server to lose its seat.
func (w *world) allowForSplits() {
	p := &w.plan
	p.firms = max(p.firms, pick(w, 4, 5, 5, 5))
	p.serverCount = max(p.serverCount, p.firms, pick(w, 5, 6))
	p.storm = max(p.storm, w.between(12*sec, 20*sec))
	w.drawLimits()
	p.limits.Absence, p.limits.Patience = 2*sec, 2*sec
	p.linger = p.linger && p.limits.Retention < time.Hour
}

// drawSurroundings draws the network, the disks and the clocks, given the chance of datagrams.
func (w *world) drawSurroundings(datagrams float64) {
	p := &w.plan
	if p.datagrams = w.chance(datagrams); p.datagrams {
		p.loss, p.repeat, p.stray = pick(w, 0, 0.005, 0.03, 0.1), pick(w, 0, 0.01, 0.1), pick(w, 0, 0.005, 0.05)
	}
	p.latency, p.sync, p.job = pick(w, ms, 5*ms, 40*ms), pick(w, ms, 5*ms, 30*ms), pick(w, ms, 20*ms, 150*ms)
	p.skewed = w.chance(0.5)
}

func (w *world) drawLimits() {
	l := &w.limits
	l.Retention, l.Patience = pick(w, 6*sec, 8*sec, 12*sec, time.Hour, time.Hour), pick(w, 2*sec, 2*sec, 3*sec, 5*sec)
	l.Grace = l.Retention * time.Duration(pick(w, 2, 3))
	if w.rogueFirms > 0 {
		// The promises about a rogue assume that honest replicas meet within grace, by the fastest clock.
		l.Grace = max(l.Grace, (w.storm+10*sec).Round(sec)*5/4)
	}
}

// some returns each item of a list with the given chance.
func some[T any](w *world, chance float64, list []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(T) bool { return !w.chance(chance) })
}

// shuffled returns the items of a list in a random order.
func shuffled[T any](w *world, list []T) []T {
	list = slices.Clone(list)
	w.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// clientCount gives a client to each of the first firms.
const clientCount = 4

// found makes the union and starts its members.
func (w *world) found() {
	w.charter, _ = chartertest.New(w.firms, w.serverCount, clientCount, w.shards, func(d *charter.Draft) {
		d.Limits = charter.DraftLimits{
			Retention: charter.Duration(w.limits.Retention), Grace: charter.Duration(w.limits.Grace), Patience: charter.Duration(w.limits.Patience),
			Absence: charter.Duration(w.limits.Absence),
		}
	})
	w.founding, w.checker = w.charter, chain.NewChecker(w.charter)
	w.enrol()
	w.net, w.firstToKnow, w.damage = newNetwork(), map[moveName]*member{}, make([]damage, w.shards)
	for shard := range w.shards {
		w.logs, w.damage[shard].leftOutAt = append(w.logs, logTree{}), map[*member]time.Duration{}
	}
	w.heldMoves, w.markedSeats = map[rosterName]heldMove{}, map[rosterName]int{}
	w.recruit()
	w.logf("%s", w.result.Plan)
	w.steward = pick(w, w.honest(w.clients)...)
	for shard := range charter.Shard(w.shards) {
		w.logf("shard %d is on %v", shard, w.seats(shard))
		w.assess(shard)
	}
	w.planLoad()
	for _, m := range w.members {
		w.after(w.between(0, 300*ms), m.start)
	}
}

func (w *world) member(id charter.ID) *member { return w.members[id-1] }

func (w *world) seats(shard charter.Shard) (seats []*member) {
	for _, id := range w.charter.Seats(shard) {
		seats = append(seats, w.member(id))
	}
	return seats
}

// honest returns the members that keep the rules and are still listened to.
func (w *world) honest(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.rogue || m.standing() == charter.Evicted })
}
