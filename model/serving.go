package model

// This file has the steps of a server between two changes of epoch. Like every step, each
// changes a copy of the state, and reports whether it was allowed. If not, the copy is dropped.

// maySpeak reports whether p's epoch names it and it has not stopped, or that rule is off.
func (w *world) maySpeak(p *process, stopping *rule) bool {
	e := w.epochOf(p)
	seat := e.seatOf(p.server)
	return seat != noSeat && e.seats[seat] == p.member && (!p.stopped || w.without(stopping))
}

func (w *world) vouchesOf(e *epoch, seat int) set {
	if w.isRogue(e.seats[seat]) {
		return w.all
	}
	return e.vouched[seat]
}

// fetch gets entries from anyone who has them, and syncs them.
func (w *world) fetch(p *process, wanted set) bool {
	wanted &^= w.holds(p)
	rogueSupplies := w.rogues != 0 && !w.silent
	if wanted != 0 && !rogueSupplies && !w.heldByHonest().covers(wanted) {
		return false
	}
	p.disk.entries |= wanted
	return true
}

// anchor returns where a stand-in's ledger may start: the base's newest entry that has a receipt.
func (w *world) anchor(e *epoch) ledger {
	l := e.base
	for l != empty && !w.receipts.has(l) && !w.without(standInTail) {
		l = w.parent[l]
	}
	return l
}

// tail returns the entries that even a stand-in needs.
func (w *world) tail(e *epoch) set { return w.beyond(e.base, w.anchor(e)) }

// admits stands for all that a member checks of a new entry. The model has only its era.
func (w *world) admits(e *epoch, entry ledger) bool { return w.era[entry] == e.era }

// vouch appends an entry and signs for it. The sync is a step of its own, for followers as for the leader.
func (w *world) vouch(p *process, l ledger) bool {
	e := w.epochOf(p)
	seat := e.seatOf(p.server)
	proposed := seat == leader || w.vouchesOf(e, leader).has(l)
	if !w.maySpeak(p, stopVouching) || !proposed || !w.admits(e, l) || !w.fetch(p, w.tail(e)) {
		return false
	}
	if w.isRead(l) {
		w.beginOrderedRead()
	}
	w.judgeStatement(p, l)
	w.failIf(w.without(keepNumber) && e.vouched[seat]&w.forks[l] != 0, fork)
	p.head = l
	p.said |= only(l)
	p.owes |= only(l)
	e.vouched[seat] |= only(l)
	switch {
	case !w.isFull(p):
	case p.disk.corrupt:
		e.wrong[seat] |= only(l)
	default:
		e.right[seat] |= only(l)
	}
	return true
}

func (w *world) sync(p *process) bool {
	p.disk.entries, p.disk.head = w.holds(p), p.head
	p.disk.incarnations = p.disk.incarnations.with(p.incarnation)
	return true
}

// release reveals the nonces of a member's vouches, as far as it has synced.
func (w *world) release(p *process, e *epoch, seat int) {
	early := seat == leader && w.without(leaderNonce) || seat != leader && w.without(followerNonce)
	for l := range (e.vouched[seat] &^ e.released[seat]).each {
		if early || w.extends(p.disk.head, w.toSync[l]) || w.isRead(l) && w.without(readWaits) {
			e.released[seat] |= only(l)
		}
	}
}

// learn takes a certified epoch above p's newest, and never looks at those between. What is not
// a prefix of the base is dropped, which is harsher than setting it aside.
func (w *world) learn(p *process, number uint8) bool {
	if number <= p.disk.epoch {
		return false
	}
	e := &w.epochs[number]
	p.disk.entries = w.holds(p)
	if e.era > w.epochOf(p).era && !w.prefixes[e.base].covers(p.disk.entries) && !w.without(freeze) {
		p.disk.frozen = p.disk.entries
	}
	if e.has(p.server) {
		w.sitCarelessly(p, e)
	}
	if w.extends(e.base, p.head) || !w.without(dropBeyond) {
		p.disk.entries &= w.prefixes[e.base]
		p.head = e.base
	}
	p.disk.epoch, p.disk.head, p.disk.knownOld = number, p.head, false
	p.stopped, p.signedSuccessor = false, false
	p.said, p.bases, p.taken = p.bases, 0, 0
	if !w.without(sameEpoch) {
		p.owes = 0
	}
	return true
}

// sitCarelessly does the harm that three rules prevent when a stand-in takes its seat. Across a gap
// a server cannot tell whether its old entries lead to the base, so it must neither drop them nor trust them.
func (w *world) sitCarelessly(p *process, e *epoch) {
	hasRecords := p.disk.entries.has(empty)
	hasGap := hasRecords && !p.disk.entries.has(w.anchor(e))
	switch {
	case w.without(standInKeeps) && !hasRecords, w.without(gapKeeps) && hasGap:
		p.disk.entries &= only(empty)
	case w.without(gapUndoes) && hasGap && !w.prefixes[e.base].covers(p.disk.entries):
		p.disk.corrupt = true
	}
}

func (w *world) fill(p *process) bool { return w.fetch(p, w.prefixes[p.head]) }

// mayFillFalsely reports whether p could be given a state root that is not one of its ledger's, and take it.
func (w *world) mayFillFalsely(p *process) bool {
	if w.without(rootOnLedger) {
		for l := range (w.receipts &^ w.prefixes[p.head]).each {
			if w.era[l] < w.epochOf(p).era {
				return true
			}
		}
	}
	return w.falseReceipt || w.without(rootReceipt) && w.rogues != 0
}

func (w *world) fillFalsely(p *process) bool {
	p.disk.corrupt = true
	return !p.disk.entries.has(empty) && w.fill(p)
}

func (w *world) truncate(p *process, through ledger) bool {
	p.disk.entries &^= w.prefixes[through]
	return true
}

// discard deletes p's copy when the newest epoch that it knows has that number.
func (w *world) discard(p *process, number uint8) bool {
	if w.epochs[number].has(p.server) || !w.isRelieved(p, number) && !w.without(deleteAllFull) {
		return false
	}
	w.learn(p, number)
	p.disk.entries, p.disk.corrupt = 0, false
	if w.without(keepNumber) { // it takes the shard for a new one
		p.disk.epoch, p.disk.entries = 0, only(empty)
		p.disk.head, p.head = empty, empty
	}
	return true
}

// isRelieved reports whether all three members of an epoch after p's last seat have signed that they are full.
func (w *world) isRelieved(p *process, newest uint8) bool {
	for number := newest; number > 0; number-- {
		switch e := &w.epochs[number]; {
		case e.has(p.server) && !w.without(deleteLater):
			return false
		case !e.has(p.server) && e.full == allSeats:
			return true
		}
	}
	return false
}
