package model

import (
	"cmp"
	"slices"
)

// mayClose reports whether p is of a server of its epoch, and does not know its disk to be empty or old.
func (w *world) mayClose(p *process) bool {
	e := w.epochOf(p)
	seat := e.seatOf(p.server)
	if seat == noSeat || p.disk.knownOld {
		return false
	}
	return p.disk.incarnations.with(p.incarnation).has(e.seats[seat].incarnation) || w.without(knowsEmpty)
}

// isExcused reports whether a member may leave an entry, and all after it, out of a base.
func (w *world) isExcused(e *epoch, seat int, entry ledger) bool {
	if seat == leader || w.without(excuse) {
		return false
	}
	otherFollower := 3 - seat
	rivals := w.rivals[entry] & w.vouchesOf(e, otherFollower)
	if !w.without(excuseNeedsFork) {
		rivals &= w.vouchesOf(e, leader)
	}
	if w.silent { // only what is stored can still be shown
		if w.without(storeVouches) && w.processOf(e.seats[otherFollower]) == nil {
			return false
		}
		rivals &= w.heldByHonest()
	}
	return rivals != 0
}

// take has a member that has restarted adopt a longer ledger, in case its disk has gone back.
func (w *world) take(p *process, l ledger) bool {
	e := w.epochOf(p)
	hasRestarted := w.mayClose(p) && e.seats[e.seatOf(p.server)] != p.member
	isLed := w.vouchesOf(e, leader).has(l) || w.without(takeLed)
	if !hasRestarted || !isLed || !w.extends(l, p.head) || !w.prefixes[l].covers(p.taken) {
		return false
	}
	p.taken = w.beyond(l, p.head)
	for entry := range p.taken.each {
		if !w.admits(e, entry) {
			return false
		}
	}
	return w.fetch(p, p.taken)
}

// keepsTaken reports whether a base has all that p has taken, or else a rival that the leader has vouched for too.
func (w *world) keepsTaken(p *process, base ledger) bool {
	e, leftOut := w.epochOf(p), p.taken&^w.prefixes[base]
	if leftOut == 0 {
		return true
	}
	showsFork := w.forks[leftOut.shortest()].has(base) && w.vouchesOf(e, leader).has(base)
	return showsFork && w.vouchesOf(e, leader)&leftOut != 0 && e.seatOf(p.server) != leader && !w.without(takenYields)
}

// sign stops p, and signs the successors that have this base.
func (w *world) sign(p *process, base ledger) bool {
	e := w.epochOf(p)
	if !w.mayClose(p) || !w.keepsTaken(p, base) || !w.extends(base, e.base) && !w.without(extendBase) {
		return false
	}
	for entry := range w.beyond(base, e.base).each {
		if !w.admits(e, entry) && !w.without(admitBase) {
			return false
		}
	}
	leftOut := w.beyond(p.head, e.base) &^ w.prefixes[base]
	excused := leftOut != 0 && w.isExcused(e, e.seatOf(p.server), leftOut.shortest())
	if leftOut != 0 && !excused && !w.without(keepVouched) {
		return false
	}
	if !w.without(holdBase) && !w.fetch(p, w.beyond(base, e.base)|w.tail(e)) {
		return false
	}
	w.sync(p)
	if w.without(keepEach) {
		p.disk.entries &= w.prefixes[base] | w.prefixes[p.head]
	}
	w.failIf(!w.prefixes[base].covers(p.owes) && !excused, retraction)
	if w.without(baseIsNoFork) {
		w.failIf(p.bases&w.rivals[base] != 0, fork)
		p.bases |= only(base)
	}
	p.stopped, p.signedSuccessor = true, true
	return w.publish(signature{p.member, base, p.isSound(e.seats[e.seatOf(p.server)])})
}

// publish reports whether a signature is new. They are kept sorted, so that their order makes no new state.
func (w *world) publish(s signature) bool {
	at, known := slices.BinarySearchFunc(w.signatures[:w.signed], s, func(a, b signature) int {
		return cmp.Or(byServer(a.member, b.member), cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.base, b.base))
	})
	copy(w.signatures[at+1:], w.signatures[at:])
	w.signatures[at] = s
	w.signed++
	return !known
}

// certify is the council's choice of a successor.
func (w *world) certify(next epoch) {
	w.last++
	w.epochs[w.last] = next
	w.signatures, w.signed = [maxSignatures]signature{}, 0
}

// closers appends the signatures on successors of the last epoch, those of its rogues included.
func (w *world) closers(list []signature) []signature {
	list = append(list, w.signatures[:w.signed]...)
	for _, m := range w.epochs[w.last].seats {
		if w.isRogue(m) {
			for base := range w.all.each {
				list = append(list, signature{member: m, base: base})
			}
		}
	}
	return list
}

// consenting appends the members that may be given a seat.
func (w *world) consenting(list []member) []member {
	for p := range w.eachProcess {
		list = append(list, p.member)
		if w.without(thirdConsents) && w.rogues != 0 {
			list = append(list, member{p.server, invented})
		}
	}
	for server := range w.servers {
		if w.rogues.has(server) {
			list = append(list, member{server: server})
		}
	}
	return list
}

// successors yields each epoch that the council could certify next.
func (w *world) successors(yield func(epoch)) {
	closers := w.closers(make([]signature, 0, maxSignatures+2*maxLedgers))
	for i, a := range closers {
		next := epoch{base: a.base, era: w.epochs[w.last].era}
		for _, b := range closers[i:] {
			switch {
			case a.base != b.base, w.soundCloser && !a.sound && !b.sound:
			case a.server != b.server && w.without(bothStay):
				w.seat(next, yield)
			case a.server != b.server:
				w.seat(next, yield, a.member, b.member)
			case w.without(twoClosers):
				w.seat(next, yield, a.member)
			}
		}
	}
	w.recoveries(closers, yield)
}

// seat yields the epoch with these members and each choice of the others, under each of its three leaders.
func (w *world) seat(next epoch, yield func(epoch), staying ...member) {
	candidates := w.consenting(make([]member, 0, 2*len(w.processes)))
	for _, m := range staying {
		if !slices.Contains(candidates, m) { // it has ended since it signed
			candidates = append(candidates, m)
		}
	}
	slices.SortFunc(candidates, byServer)
	for i, a := range candidates {
		for j, b := range candidates[:i] {
			for _, c := range candidates[:j] {
				leftOut := func(m member) bool { return m != a && m != b && m != c }
				if a.server == b.server || b.server == c.server || slices.ContainsFunc(staying, leftOut) {
					continue
				}
				for _, next.seats = range [...][3]member{{c, b, a}, {b, c, a}, {a, c, b}} {
					yield(next)
				}
			}
		}
	}
}
