package model

// The methods in this file that take a world by value try steps on that copy.

// hasWayOut reports whether, with the rogues silent, the shard serves as it stands or after one change of epoch.
func (w world) hasWayOut() bool {
	w.silent, w.signed = true, 0
	sound, mayRecover := w.soundMembers(), w.recovery != noRecovery && w.diskFaults > 0
	if w.soundCloser && sound < 2 && !mayRecover {
		return true
	}
	w.tellAll()
	if w.serves() || w.servesOnceClosed() {
		return true
	}
	mayNameBase := sound == 0 || !w.without(recoverFallsBack)
	return mayRecover && (w.servesWithSurvivor() || mayNameBase && w.servesIn(epoch{base: w.newest[0], era: 1}, 0))
}

func (w *world) soundMembers() (n int) {
	for _, m := range w.epochs[w.last].seats {
		if w.processes[m.server].isSound(m) || w.processes[twin].isSound(m) {
			n++
		}
	}
	return n
}

func (w *world) tellAll() {
	for p := range w.eachProcess {
		w.learn(p, w.last)
	}
}

// serves reports whether the last epoch's members are honest, have not stopped, can fill, and are on the leader's ledger.
func (w world) serves() bool {
	seats := w.epochs[w.last].seats
	for _, m := range seats {
		p := w.processOf(m)
		if p == nil || p.stopped || !w.fill(p) || !w.extends(w.processOf(seats[leader]).head, p.head) {
			return false
		}
	}
	return true
}

func (w *world) servesOnceClosed() bool {
	for i := range w.processes {
		for j := range w.processes {
			a, b := &w.processes[i], &w.processes[j]
			if a.running && b.running && a.server < b.server && w.mayClose(a) && w.mayClose(b) && w.servesClosedBy(w.epochs[w.last].era, i, j) {
				return true
			}
		}
	}
	return false
}

func (w *world) servesWithSurvivor() bool {
	for i := range w.processes {
		if w.processes[i].running && w.servesClosedBy(1, i) {
			return true
		}
	}
	return false
}

// servesClosedBy tries each base that the processes at these places could sign.
func (w *world) servesClosedBy(era uint8, closers ...int) bool {
	for base := range w.all.each {
		trial, next, signed := *w, epoch{base: base, era: era}, true
		for seat, i := range closers {
			next.seats[seat] = trial.processes[i].member
			signed = signed && trial.sign(&trial.processes[i], base)
		}
		if signed && trial.servesIn(next, len(closers)) {
			return true
		}
	}
	return false
}

// servesIn tries each honest process in the seats of a successor that are not yet taken.
func (w world) servesIn(next epoch, taken int) bool {
	if taken == len(next.seats) {
		w.certify(next)
		w.tellAll()
		return w.serves()
	}
	for i := range w.processes {
		p := &w.processes[i]
		next.seats[taken] = p.member
		if p.running && next.seatOf(p.server) == taken && w.servesIn(next, taken+1) {
			return true
		}
	}
	return false
}
