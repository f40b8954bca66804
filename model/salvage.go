package model

// This file has what servers do round a `recover`: before it they gather what is left, and after it they let go of what was kept.

// strand has a member give up on a base that it lacks.
func (w *world) strand(p *process) bool {
	wasStopped, base := p.stopped, w.epochOf(p).base
	p.stopped = true
	return !wasStopped && base != empty && !w.holds(p).has(base)
}

// reach returns the longest ledger whose records p can work out, or false if it has no records.
func (w *world) reach(p *process) (longest ledger, ok bool) {
	for l := range w.holds(p).each {
		if w.holds(p).covers(w.prefixes[l]) {
			longest, ok = l, true
		}
	}
	return longest, ok
}

// salvageable returns the ledgers that a server may take from another. No disk need have stored the newest receipts,
// so these are only the base and the tails of the last epoch that has served.
func (w *world) salvageable() (found set) {
	for number := range w.last {
		if e := &w.epochs[number]; !w.hasServedSince(number) || w.without(salvageOfLast) {
			tails := w.vouchesOf(e, leader)
			if !w.without(salvageSeconded) {
				tails &= w.vouchesOf(e, 1) | w.vouchesOf(e, 2)
			}
			found |= tails | only(e.base)
		}
	}
	return found
}

// salvage has p take a longer ledger than its own, in place of any rival.
func (w *world) salvage(p *process, l ledger) bool {
	own, hasRecords := w.reach(p)
	p.disk.entries &^= w.forks[l]
	return hasRecords && w.index(l) > w.index(own) && w.fetch(p, w.prefixes[l])
}

// hasGleaned reports whether every honest server with a copy knows the last epoch, and none has anything that would take this ledger further.
func (w *world) hasGleaned(own ledger) bool {
	for p := range w.eachProcess {
		if p.disk.epoch < w.last && w.hasSat(p.server) {
			return false
		}
	}
	for l := range w.salvageable().each {
		if w.index(l) > w.index(own) && w.heldByHonest().covers(w.prefixes[l]) {
			return false
		}
	}
	return true
}

func (w *world) hasSat(server uint8) (sat bool) {
	for number := range w.last + 1 {
		sat = sat || w.epochs[number].has(server)
	}
	return sat
}

// advise yields the epochs that begin where some server has got to, once a member is stranded.
func (w *world) advise(yield func(epoch)) {
	if !w.hasStrandedMember() {
		return
	}
	for p := range w.eachProcess {
		base, ok := w.reach(p)
		isCurrent := w.extends(w.epochs[w.last].base, base) || w.salvageable().has(base)
		if ok && isCurrent && (w.hasGleaned(base) || w.without(gleanAll)) {
			w.seat(epoch{base: base, era: 1}, yield)
		}
	}
}

// saysKept reports whether a member of the second era says that the first one's ledger was kept through an index.
func (w *world) saysKept(m member, index int) bool {
	p := w.processOf(m)
	if p == nil || w.epochOf(p).era == 0 {
		return w.isRogue(m)
	}
	finals := w.receipts
	for number := range p.disk.epoch + 1 {
		if e := &w.epochs[number]; e.era == 0 {
			finals |= only(e.base)
		}
	}
	for l := range finals.each {
		isOfFirstEra := w.era[l] == 0 || w.without(keptOfEra)
		leadsToBase := w.extends(w.epochOf(p).base, l) || w.without(keptLeads)
		if isOfFirstEra && leadsToBase && w.index(l) >= index {
			return true
		}
	}
	return false
}

// thaw has p give up a copy of the first era on the word of other members, who name only an index.
func (w *world) thaw(p *process) bool {
	newest, words := 0, 0
	for l := range (p.disk.frozen & w.receipts).each {
		newest = w.index(l)
	}
	for _, m := range w.epochOf(p).seats {
		if m.server != p.server && w.saysKept(m, newest) {
			words++
		}
	}
	p.disk.frozen = 0
	return words >= w.quorum(2, keptTwoWords)
}
