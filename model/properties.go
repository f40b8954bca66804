package model

import (
	"slices"
	"strings"
)

// A property is one that README.md states, or a set of them.
type property uint8

const (
	final property = 1 << iota
	linearizable
	blameless
	durable
	live
	distinctEras

	safe       = final | linearizable | blameless | durable | distinctEras
	everything = safe | live
)

// A violation is a way to break a property.
type violation uint8

const (
	none violation = iota
	lost
	split
	stale
	lie
	fork
	deviation
	retraction
	gone
	deadEnd
	repeatedRevision
	appliedTwice
)

var violations = [...]struct {
	breaks property
	text   string
}{
	lost:             {final, "an accepted value is missing from a later base or ledger"},
	split:            {linearizable, "accepted values lie on two branches"},
	stale:            {linearizable, "a read is stale"},
	lie:              {linearizable, "a false result is accepted"},
	fork:             {blameless, "an honest process is proved to have forked"},
	deviation:        {blameless, "an honest process is proved to have given a false result"},
	retraction:       {blameless, "an honest process is proved to have gone back on its word"},
	gone:             {durable, "an accepted write cannot be rebuilt"},
	deadEnd:          {live, "the shard can never serve again"},
	repeatedRevision: {distinctEras, "one revision names two accepted writes"},
	appliedTwice:     {distinctEras, "one request is applied in two eras"},
}

func (p property) String() string {
	var names []string
	for i, name := range [...]string{"final", "linearizable", "blameless", "durable", "live", "distinct eras"} {
		if p>>i&1 != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func (w *world) failIf(bad bool, v violation) {
	if bad && w.violation == none && w.check&violations[v].breaks != 0 {
		w.violation = v
	}
}

// verdict adds the one check that is too slow to make at every step.
func (w *world) verdict() violation {
	if w.violation == none && w.check&live != 0 && !w.hasWayOut() {
		return deadEnd
	}
	return w.violation
}

// judgeStatement takes a vouch or an answer about a ledger as evidence against the process that signs it.
func (w *world) judgeStatement(p *process, l ledger) {
	w.failIf(p.said&w.forks[l] != 0, fork)
	w.failIf(p.signedSuccessor, retraction)
	w.failIf(w.without(ownRoot) && w.isFull(p) && p.disk.corrupt, deviation)
}

// settle follows each step. It does all that is most dangerous when done at once: nonces, claims to be full,
// receipts and acceptance. It reports whether the state is within the scenario's assumptions.
func (w *world) settle() bool {
	var accepted versions // in the epochs so far
	for number := range w.last + 1 {
		e := &w.epochs[number]
		before := accepted[w.history(e)]
		w.settleMembers(number, before)
		w.collect(e)
		w.failIf(!w.extends(e.base, before), lost)
		accepted[w.history(e)] = max(before, e.accepted)
		if w.isOver(number) && !w.without(keepNumber) {
			w.forget(e)
		}
	}
	w.checkDurable()
	w.compareEras()
	w.countHurt()
	return w.hurt.size() <= w.maxHurt && (!w.roguesApart || w.roguesIn(&w.epochs[w.last]) < 2)
}

func (w *world) settleMembers(number uint8, acceptedBefore ledger) {
	e := &w.epochs[number]
	for seat, m := range e.seats {
		claimsFull := w.isRogue(m) && number == w.last
		if p := w.processOf(m); p != nil && p.disk.epoch == number {
			w.failIf(!w.extends(p.head, acceptedBefore), lost)
			w.release(p, e, seat)
			claimsFull = w.isFull(p)
		}
		if claimsFull && w.deletes && number > 0 {
			e.full = e.full.with(uint8(seat))
		}
	}
}

// isOver reports whether no honest member can speak in an epoch again.
func (w *world) isOver(number uint8) bool {
	for _, m := range w.epochs[number].seats {
		if p := w.processOf(m); p != nil && p.disk.epoch <= number {
			return false
		}
	}
	return number < w.last
}

// forget drops the detail of an epoch that is over, so that more states are alike.
func (w *world) forget(e *epoch) {
	if mayNeedTails := w.strands && w.epochs[w.last].era == 0; mayNeedTails {
		e.right, e.wrong, e.released = [3]set{}, [3]set{}, [3]set{}
		return
	}
	if e.seats[leader].incarnation == forgotten {
		return
	}
	kept := epoch{seats: e.seats, base: e.base, accepted: e.accepted, era: e.era}
	if e.full == allSeats {
		kept.full = allSeats
	}
	for seat := range kept.seats {
		kept.seats[seat].incarnation = forgotten
	}
	slices.SortFunc(kept.seats[:], byServer)
	*e = kept
}

func (w *world) checkDurable() {
	var synced, frozen set
	for p := range w.eachProcess {
		synced |= p.disk.entries
		frozen |= p.disk.frozen
	}
	current := w.history(&w.epochs[w.last])
	for history, newest := range w.newest {
		kept := synced
		if history < int(current) {
			kept |= frozen
		}
		w.failIf(newest != empty && !kept.covers(w.prefixes[newest]), gone)
	}
}

// countHurt keeps track of the faulty servers, if the scenario bounds them.
func (w *world) countHurt() {
	if w.maxHurt == 0 {
		w.hurt = 0
		return
	}
	whole := true
	for _, m := range w.epochs[w.last].seats {
		if w.isRogue(m) {
			w.hurt = w.hurt.with(m.server)
		}
		p := w.processOf(m)
		whole = whole && p != nil && p.disk.epoch == w.last && w.isFull(p)
	}
	if whole {
		w.hurt = 0
	}
	if p := &w.processes[twin]; p.running {
		w.hurt = w.hurt.with(p.server)
	}
}
