package model

// clients is what all clients have sent and accepted. A client accepts at the first moment that a receipt can be put
// together, in any epoch however old, and a read begins at the last possible moment. No other timing is harder.
type clients struct {
	receipts     set      // entries that need a sync, and have a receipt
	newest       versions // accepted
	floor        versions // newest, when the ordered read began
	read         directRead
	readBegun    bool
	falseReceipt bool
}

// versions has one for each history. Only a recovery that names a base begins the second.
type versions [2]ledger

// A directRead is the one in progress, if any seat has answered.
type directRead struct {
	epoch     uint8
	answered  group
	fulls     uint8 // how many of those gave a version
	version   ledger
	floor     versions
	noReceipt bool
	behind    group     // the seats that are being asked again
	named     [3]ledger // by their first answers
}

func (w *world) history(e *epoch) uint8 {
	if w.recovery == namedBase {
		return e.era
	}
	return 0
}

func (w *world) beginOrderedRead() {
	if !w.readBegun {
		w.readBegun, w.floor = true, w.newest
	}
}

// accept notes that a client has accepted a version, in a call that began when floor was the newest.
func (w *world) accept(e *epoch, version ledger, floor versions) {
	history := w.history(e)
	w.failIf(w.forks[version].has(w.newest[history]), split)
	w.failIf(!w.extends(version, floor[history]), stale)
	w.failIf(w.era[floor[1]] > e.era, stale)
	w.newest[history] = max(w.newest[history], version)
}

// collect gives clients every receipt that can be put together in an epoch.
func (w *world) collect(e *epoch) {
	for l := range (e.released[0] | e.released[1] | e.released[2]).each {
		if w.hasReceipt(e, l, &e.wrong, &e.right) {
			w.falseReceipt = true
			w.failIf(true, lie)
		}
		if !w.hasReceipt(e, l, &e.right, &e.wrong) {
			continue
		}
		var floor versions
		if w.isRead(l) {
			floor = w.floor
		}
		w.accept(e, w.version[l], floor)
		e.accepted = max(e.accepted, w.toSync[l])
		if !w.isRead(l) || w.without(tailFromSynced) {
			w.receipts |= only(l)
		}
	}
}

// hasReceipt is the client's rule. Rogues vouch for whichever result is in question.
func (w *world) hasReceipt(e *epoch, l ledger, favour, against *[3]set) bool {
	vouches, results := 0, 0
	for seat, m := range e.seats {
		switch {
		case w.isRogue(m):
			vouches, results = vouches+1, results+1
		case !e.released[seat].has(l):
		case against[seat].has(l) && !w.without(noneAgainst):
			return false
		case favour[seat].has(l):
			vouches, results = vouches+1, results+1
		default:
			vouches++
		}
	}
	return vouches >= w.quorum(3, threeVouches) && results >= w.quorum(2, twoResults)
}

// versionAt returns the version in p's answer to a direct read. A stand-in gives none.
func (w *world) versionAt(p *process) (version ledger, given bool) {
	l := p.head
	if !w.without(reachBase) || !p.disk.entries.has(empty) {
		return w.version[l], w.isFull(p)
	}
	for !p.disk.entries.covers(w.prefixes[l]) {
		l = w.parent[l]
	}
	return w.version[l], true
}

// lookAlike reports whether a client takes two versions for one. A record by itself names only its write, and the index of that.
func (w *world) lookAlike(a, b ledger) bool {
	return a == b || w.without(answerEntry) && w.rivals[a].has(b) && w.lastInput(a) == w.lastInput(b)
}

// answer adds p's answer to the direct read of a client that knows that epoch. Answers that differ are left out, as they end the read.
func (w *world) answer(p *process, number uint8) bool {
	version, given := w.versionAt(p)
	if given && !w.extends(p.disk.head, version) && !w.without(answerSynced) {
		version = w.version[p.disk.head]
	}
	return w.addAnswer(p, number, version, given)
}

// ask begins a direct read in that epoch, unless one is in progress. It returns p's seat, and whether p may yet answer.
func (w *world) ask(p *process, number uint8) (seat uint8, ok bool) {
	r, e := &w.read, &w.epochs[number]
	if r.answered|r.behind == 0 {
		r.epoch, r.floor = number, w.newest
	}
	seat = uint8(e.seatOf(p.server))
	return seat, w.maySpeak(p, stopAnswering) && e.has(p.server) && r.epoch == number && !r.answered.has(seat)
}

// answerFirst notes an answer that the client will not use. A rogue can always name a longer ledger.
func (w *world) answerFirst(p *process) bool {
	seat, ok := w.ask(p, p.disk.epoch)
	if !ok || w.read.behind.has(seat) {
		return false
	}
	w.read.behind, w.read.named[seat] = w.read.behind.with(seat), p.disk.head
	return true
}

// answerAgain adds p's answer as of a part of its synced ledger, though that version may have been replaced.
func (w *world) answerAgain(p *process, asOf ledger) bool {
	seat, ok := w.ask(p, p.disk.epoch)
	if !ok || !w.read.behind.has(seat) || w.index(asOf) <= w.index(w.read.named[seat]) && !w.without(againLonger) {
		return false
	}
	return w.addAnswer(p, p.disk.epoch, w.version[asOf], true)
}

func (w *world) addAnswer(p *process, number uint8, version ledger, given bool) bool {
	r, e := &w.read, &w.epochs[number]
	seat, ok := w.ask(p, number)
	if !ok || given && r.fulls > 0 && !w.lookAlike(version, r.version) {
		return false
	}
	w.judgeStatement(p, p.head)
	r.answered, r.named[seat] = r.answered.with(seat), empty
	r.behind &^= r.answered
	if given {
		w.failIf(w.without(answerIndex) && version != w.version[e.base], deviation)
		r.version, r.fulls = version, r.fulls+1
		r.noReceipt = r.noReceipt || version != empty && !w.receipts.has(version)
	}
	w.endDirectRead(e)
	return true
}

// endDirectRead applies the client's rule once it has enough answers. Rogues agree with the others.
func (w *world) endDirectRead(e *epoch) {
	r, rogues := w.read, w.roguesIn(e)
	answers, fulls := r.answered.size()+rogues, int(r.fulls)+rogues
	if answers < w.quorum(3, threeAnswers) {
		return
	}
	w.read = directRead{}
	if fulls < 2 || fulls < answers && r.noReceipt && !w.without(standInReceipt) {
		return
	}
	if w.without(readNonce) { // the answers are replayed to a later read
		r.floor = w.newest
	}
	if !w.extends(w.newest[w.history(e)], r.version) { // or else it was accepted before, perhaps in a later epoch
		e.accepted = max(e.accepted, r.version)
	}
	w.accept(e, r.version, r.floor)
}
