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
	// attended says that the firms mend by amendments what does not heal by itself.
	attended bool
}

func (w *world) drawPlan() {
	p := &w.plan
	p.firms = 4 + pick(w, 0, 0, 0, 1, 1, 2, 3, 4)
	p.serverCount = p.firms + pick(w, 0, 0, 1, 2)
	p.shards = pick(w, 1, 1, 2, 2, 3, 4)
	// A long retention leaves no excuse for a late receipt; a short one truncates.
	p.limits = charter.Limits{Retention: pick(w, 6*sec, 8*sec, 12*sec, time.Hour, time.Hour), Patience: pick(w, 2*sec, 3*sec, 5*sec)}
	p.limits.Grace = p.limits.Retention * time.Duration(pick(w, 2, 3))

	p.storm, p.faultGap = w.between(10*sec, 35*sec), pick(w, 700*ms, 2*sec, 4*sec, 8*sec)
	for _, f := range faults {
		if w.chance(0.5) {
			p.faults = append(p.faults, f)
		}
	}
	if p.datagrams = w.chance(0.4); p.datagrams {
		p.loss, p.repeat, p.stray = pick(w, 0, 0.005, 0.03, 0.1), pick(w, 0, 0.01, 0.1), pick(w, 0, 0.005, 0.05)
	}
	p.latency, p.sync, p.job = pick(w, ms, 5*ms, 40*ms), pick(w, ms, 5*ms, 30*ms), pick(w, ms, 20*ms, 150*ms)
	p.skewed = w.chance(0.5)
	p.think, p.bursts = pick(w, 300*ms, 800*ms, 2*sec), pick(w, 0, 0, 2, 6)

	p.linger = p.limits.Retention < time.Hour && w.result.Seed%3 == 0

	if w.result.Seed >= ChangingFrom {
		p.limits.Absence = pick(w, 2*sec, 2*sec, 4*sec, time.Hour)
		p.waylaying, p.attended = pick(w, 0, 0.2, 0.6), w.chance(0.5)
		for _, f := range upheavals {
			if w.chance(0.4) {
				p.faults = append(p.faults, f)
			}
		}
	}

	var names []string
	for _, f := range p.faults {
		names = append(names, f.name)
	}
	w.result.Plan = fmt.Sprintf("%d firms, %d servers, %d shards, %+v; for %.0f s, every %v, %q; datagrams %t (lost %g, repeated %g, late %g); %d bursts",
		p.firms, p.serverCount, p.shards, p.limits, p.storm.Seconds(), p.faultGap, names, p.datagrams, p.loss, p.repeat, p.stray, p.bursts)
	if w.result.Seed >= ChangingFrom {
		w.result.Plan += fmt.Sprintf("; moves waylaid %g, attended %t", p.waylaying, p.attended)
	}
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
	w.net, w.seen, w.oracle = newNetwork(), newObserver(), newOracle()
	if rogueFirms(w.result.Seed) > 0 {
		w.recruit()
		w.result.Plan += fmt.Sprint("; rogues ", slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return !m.rogue }))
	}
	w.logf("%s", w.result.Plan)
	if w.result.Seed >= ChangingFrom {
		w.steward = pick(w, w.honest(w.clients)...)
	}
	for shard := range charter.Shard(w.shards) {
		w.logf("shard %d is on %v", shard, w.charter.Seats(shard))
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
