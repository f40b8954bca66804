package model

// A step says what was done, for traces. In its text, LEDGER and NUMBER stand for the argument.
type step struct {
	who      member
	text     string
	argument uint8
}

// A stepper finds the states that can follow one. Each step is tried on a copy, which is then used again.
type stepper struct {
	from, to world
	place    int // of the process that takes the steps
	emit     func(step, *world)
}

func (s *stepper) run(from *state, emit func(step, *world)) {
	s.from.state, s.emit = *from, emit
	for s.place = range from.processes {
		if p := &s.from.processes[s.place]; p.running {
			if s.from.epochOf(p).has(p.server) {
				s.memberSteps(p)
			}
			s.serverSteps(p)
			s.faultSteps(p)
		}
	}
	if s.from.last+1 < s.from.maxEpochs {
		s.from.successors(func(next epoch) {
			if s.from.allows(s.from.last+1, &next) {
				s.to = s.from
				s.to.certify(next)
				s.finish(step{})
			}
		})
	}
}

func (s *stepper) finish(taken step) {
	if s.to.settle() {
		s.emit(taken, &s.to)
	}
}

func (s *stepper) try(text string, do func(*world, *process) bool) {
	tryWith(s, text, func(w *world, p *process, _ uint8) bool { return do(w, p) }, 0)
}

func tryWith[T ~uint8](s *stepper, text string, do func(*world, *process, T) bool, argument T) {
	s.to = s.from
	if do(&s.to, &s.to.processes[s.place], argument) {
		s.finish(step{s.from.processes[s.place].member, text, uint8(argument)})
	}
}

// The steps that make progress, which random walks favour.
const vouches, syncs, learns = "vouches for [LEDGER]", "syncs", "learns epoch NUMBER"

func (s *stepper) memberSteps(p *process) {
	w := &s.from
	maySign := p.disk.epoch == w.last && w.last+1 < w.maxEpochs && w.signed < w.maxSigned
	for l := range w.all.each {
		if l != empty && w.parent[l] == p.head {
			tryWith(s, vouches, (*world).vouch, l)
		}
		if maySign {
			tryWith(s, "stops and signs base [LEDGER]", (*world).sign, l)
		}
		if w.takes && p.disk.epoch == w.last {
			tryWith(s, "takes the ledger [LEDGER] from a peer", (*world).take, l)
		}
	}
	for number := range p.disk.epoch + 1 {
		if w.direct && (number == p.disk.epoch || w.without(answerEpoch)) {
			tryWith(s, "answers a direct read sent to epoch NUMBER", (*world).answer, number)
		}
	}
	if w.asksAgain && w.isFull(p) {
		s.try("gives an answer that is behind another's", (*world).answerFirst)
		for l := range w.prefixes[p.disk.head].each {
			tryWith(s, "answers again, as of [LEDGER]", (*world).answerAgain, l)
		}
	}
	if w.strands && p.disk.epoch == w.last {
		s.try("stops without the base", (*world).strand)
	}
	if w.leases && w.epochOf(p).era == 0 {
		s.try("lets its lease run out", (*world).letLapse)
	}
	if !w.isFull(p) {
		s.try("fills", (*world).fill)
	}
	if w.mayFillFalsely(p) {
		s.try("fills with false records", (*world).fillFalsely)
	}
	if p.incarnation > 0 && p.disk.epoch == w.last && w.check&live != 0 { // it can only keep p from closing
		s.try("is shown a seal that its disk lacks", (*world).showSeal)
	}
}

func (s *stepper) serverSteps(p *process) {
	w := &s.from
	if p.head != p.disk.head {
		s.try(syncs, (*world).sync)
	}
	for number := p.disk.epoch; number <= w.last; number++ {
		concerned := p.disk.entries != 0 || w.epochOf(p).has(p.server) || w.epochs[number].has(p.server)
		if number > p.disk.epoch && concerned {
			tryWith(s, learns, (*world).learn, number)
		}
		if w.deletes && number > 0 && p.disk.entries != 0 {
			tryWith(s, "deletes its copy, knowing epoch NUMBER", (*world).discard, number)
		}
	}
	if w.recovery == advisedBase && p.disk.epoch == w.last && w.epochOf(p).era == 0 && w.hasStrandedMember() {
		for l := range w.salvageable().each {
			tryWith(s, "salvages [LEDGER]", (*world).salvage, l)
		}
	}
	if w.thaws && p.disk.frozen != 0 {
		s.try("gives up its copy of the first era", (*world).thaw)
	}
	if w.without(fullTruncates) && !w.isFull(p) {
		for l := range (w.receipts & p.disk.entries).each {
			tryWith(s, "truncates through [LEDGER]", (*world).truncate, l)
		}
	}
}

func (s *stepper) faultSteps(p *process) {
	w := &s.from
	if w.crashes < w.maxCrashes {
		s.try("crashes and restarts", (*world).crash)
	}
	if w.maySuffer(emptyDisk) {
		s.try("restarts on an empty disk", (*world).restartEmpty)
	}
	seated := w.epochOf(p).has(p.server) || w.epochs[w.last].has(p.server)
	if w.maySuffer(oldDisk|secondProcess) && w.copyOf == 0 && seated {
		s.try("has its disk copied", (*world).copyDisk)
	}
	if w.maySuffer(oldDisk) && w.copyOf.has(p.server) {
		s.try("restarts on the copy", (*world).restartOnCopy)
	}
	if w.maySuffer(secondProcess) && w.copyOf.has(p.server) {
		s.try("runs on, and a second process starts on the copy", (*world).startTwin)
	}
}
