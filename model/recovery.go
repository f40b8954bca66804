package model

// A recovery is the kind of `recover` that the firms may sign in a scenario, once. They need not be right that the other
// members are gone. The amendment has no effect but on the council's choice, so it is one step with that choice.
type recovery uint8

const (
	noRecovery recovery = iota
	soundSurvivor
	anySurvivor
	namedBase
	advisedBase // one that the servers have gathered, and that must lose nothing
	asWayOut    // of either kind, and only where liveness is judged
)

// recoveries yields each epoch with which the second era could begin.
func (w *world) recoveries(closers []signature, yield func(epoch)) {
	switch {
	case w.recovery == noRecovery, w.recovery == asWayOut, w.epochs[w.last].era > 0:
	case w.recovery == advisedBase:
		w.advise(yield)
	case w.recovery != namedBase:
		for _, s := range closers {
			if w.maySurvive(s) {
				w.seatBeside(s, yield)
			}
		}
	case w.leases:
		w.beginAfterWait(yield)
	case w.hasStoppedMember(&w.epochs[w.last]) || w.without(recoverStops):
		w.nameBases(yield)
	}
}

// nameBases yields the epochs that begin at a base which the firms may name.
func (w *world) nameBases(yield func(epoch)) {
	held := w.heldByHonest()
	if w.without(tailSeconded) { // a rogue supplies what it has invented
		held = w.all
	}
	for base := range held.each {
		isFinal := w.extends(w.newest[0], base) || w.extends(w.epochs[w.last].base, base)
		if held.covers(w.prefixes[base]) && (isFinal || w.isTail(base) || w.without(recoverFinal)) {
			w.seat(epoch{base: base, era: 1}, yield)
		}
	}
}

// isTail reports whether the last epoch's leader and one of its followers have vouched for a ledger.
// An honest leader's vouch alone is as good, but nobody can tell which leader is honest.
func (w *world) isTail(l ledger) bool {
	for number := range w.last + 1 {
		e := &w.epochs[number]
		isSeconded := (w.vouchesOf(e, 1) | w.vouchesOf(e, 2)).has(l) || !w.isRogue(e.seats[leader]) || w.without(tailSeconded)
		isLast := number == w.last || w.hasStrandedMember() && !w.hasServedSince(number) || w.without(tailOfLast)
		seemsKept := w.without(tailNotByLength) && number+1 == w.last && w.index(l) <= w.index(w.epochs[w.last].base)
		if w.vouchesOf(e, leader).has(l) && isSeconded && (isLast || seemsKept) {
			return true
		}
	}
	return false
}

// hasStrandedMember reports whether a sound member of the last epoch has stopped without its base.
// That epoch then never has a receipt, so a tail of the last that has served still holds every accepted write.
func (w *world) hasStrandedMember() bool {
	e := &w.epochs[w.last]
	for p := range w.eachProcess {
		hasStopped := p.stopped && w.epochOf(p) == e && p.head == e.base || w.without(strandedStops)
		if seat := e.seatOf(p.server); seat != noSeat && p.isSound(e.seats[seat]) && hasStopped && e.base != empty && !w.holds(p).has(e.base) {
			return true
		}
	}
	return false
}

// hasServedSince reports whether an epoch between that one and the last has all three vouches for some entry.
// The firms know that while one of its members is sound, who shows a receipt.
func (w *world) hasServedSince(number uint8) bool {
	for later := number + 1; later < w.last; later++ {
		if e := &w.epochs[later]; w.vouchesOf(e, 0)&w.vouchesOf(e, 1)&w.vouchesOf(e, 2) != 0 {
			return true
		}
	}
	return false
}

func (w *world) maySurvive(s signature) bool {
	namedEarlier := w.last > 0 && w.epochs[w.last-1].has(s.server) && !w.isRogue(s.member)
	return s.sound || w.recovery == anySurvivor || namedEarlier && w.without(recoverOnce)
}

// seatBeside yields the epochs that a survivor leads.
func (w *world) seatBeside(survivor signature, yield func(epoch)) {
	w.seat(epoch{base: survivor.base, era: 1}, func(next epoch) {
		if next.seats[leader] == survivor.member {
			yield(next)
		}
	}, survivor.member)
}

func (w *world) hasStoppedMember(e *epoch) bool {
	for _, m := range e.seats {
		if p := w.processOf(m); !w.isRogue(m) && (p == nil || p.stopped && w.epochOf(p) == e) {
			return true
		}
	}
	return false
}

// compareEras judges the writes that clients have accepted in two histories.
func (w *world) compareEras() {
	for later := range w.beyond(w.newest[1], w.newest[0]).each {
		for earlier := range w.beyond(w.newest[0], w.newest[1]).each {
			if w.isWrite(earlier) && w.isWrite(later) {
				w.failIf(w.revision[earlier] == w.revision[later], repeatedRevision)
				w.failIf(w.lastInput(earlier) == w.lastInput(later), appliedTwice)
			}
		}
	}
}
