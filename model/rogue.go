package model

// The rogue has no script. Each of its processes takes every step that an honest one may take, towards
// whom it likes, and withholds by not taking it. This file has the steps that only a rogue takes.

func (r *run) rogueSteps(p process, next func(run)) {
	if r.copies < r.Copies {
		n := *r
		n.copyProcess(p)
		next(n)
	}
	if r.openings < r.Openings {
		r.rogueOpenings(p, next)
		r.farewellSteps(p, next)
	}
	me := &r.replicas[p]
	if r.has(DiscardInStream) && me.serving() && me.log.length() > 0 {
		n := *r
		n.discard(p)
		next(n)
	}
	if r.has(GrantsAddUp) && me.status == joining && me.stream.number < r.Numbers {
		n := *r
		n.raiseNumber(p)
		next(n)
	}
	if r.has(NoRuleB) {
		n := *r
		n.tell(p, "signs a reply that it has made up")
		n.acceptResults(&message{hasResults: true, log: me.log.with(1, madeUp), accepted: r.accepted})
		next(n)
	}
	for _, to := range r.honestHolders() {
		r.lie(p, to, next)
		r.showStream(p, to, next)
	}
}

// copyProcess starts another process from the state of one. The copy may lie idle for any time,
// so this is how the rogue returns to any of its past states, and how it forks.
func (r *run) copyProcess(p process) {
	twin := spare + process(r.copies)
	r.copies++
	r.replicas[twin], r.branches[twin] = r.replicas[p], r.branches[p]
	r.inherit(twin, only(p))
	for q := range processes {
		b := &r.branches[q]
		b.split[twin] = b.split[p]
		known := &r.replicas[q].peers[thirdSeat]
		for _, set := range []*processSet{&b.forked, &b.unseen, &b.shown, &known.forked, &known.skipped} {
			if set.has(p) {
				*set |= only(twin)
			}
		}
	}
	incarnation := r.replicas[p].stream.incarnation
	r.branches[p].split[twin], r.branches[twin].split[p] = incarnation, incarnation
	r.tell(twin, "is a copy of %s", r.name(p))
}

// rogueOpenings opens a stream under every number: intact, blank, or blank with a plea of loss.
func (r *run) rogueOpenings(p process, next func(run)) {
	opening := *r
	opening.openings++
	for number := uint8(1); number <= r.Numbers; number++ {
		if !r.mayEverBeHeard(stream{number: number}) {
			continue
		}
		if number > r.replicas[p].stream.number {
			n := opening
			n.openIntact(p, number)
			n.tell(p, "opens intact")
			next(n)
		}
		n := opening
		n.openBlank(p, number, true)
		n.tell(p, "opens blank, and pleads loss")
		next(n)
		if r.meetsBlankWitness() { // any other refuses a new line that admits no loss
			n = opening
			n.openBlank(p, number, false)
			n.tell(p, "opens blank, as if for the first time")
			next(n)
		}
	}
}

// raiseNumber is the draft in which a number is no part of a stream's name.
func (r *run) raiseNumber(p process) {
	me := &r.replicas[p]
	if me.line == me.stream {
		me.line.number++
	}
	me.stream.number++
	r.tell(p, "has raised its number, and keeps its grants")
}

func (r *run) discard(p process) {
	me := &r.replicas[p]
	r.logEntry(p)
	me.floor = max(r.floorFor(me, 0), r.floorFor(me, 1))
	me.status, me.log, me.commit = follower, raftLog{}, 0
	r.tell(p, "discards its log, with floor %v", me.floor)
}

// lie signs messages that no correct run sends: on their own, for rule A to refuse,
// and as the outcome of an invented checkpoint, for rule D to refuse.
func (r *run) lie(p, to process, next func(run)) {
	victim := &r.replicas[to]
	if victim.log.length() >= r.Entries {
		return
	}
	invented := victim.log.with(victim.term, madeUp)
	for _, route := range []route{noRoute, byOwnWord} {
		m := message{
			from: p, to: to, sender: r.replicas[p].stream, receiver: victim.stream, roster: victim.roster,
			line: r.replicas[p].line, term: victim.term, audit: audit{route: route, heirs: only(p)},
		}
		if !r.verifiable(&m) {
			continue
		}
		n := *r
		if route == byOwnWord {
			n.tell(p, "invents a checkpoint, and goes on from there")
		} else {
			n.tell(p, "signs a message that its stream does not bear out")
		}
		m.hasResults, m.accepted = true, r.accepted
		for _, lie := range []struct {
			kind kind
			log  raftLog
		}{{appendEntries, invented}, {acknowledgement, victim.log}, {voteGranted, raftLog{}}} {
			m.kind, m.log, m.read, m.commit = lie.kind, lie.log, lie.log.length(), lie.log.length()
			n.deliver(m, next)
		}
	}
}

// showStream feeds a witness the stream that it hears, with no message to act on.
// That matters only once there are two branches to choose from.
func (r *run) showStream(p, to process, next func(run)) {
	me, witness := &r.replicas[p], &r.replicas[to]
	if r.copies == 0 || witness.peers[thirdSeat].hears != me.stream {
		return
	}
	for _, outsider := range []bool{false, true} {
		if outsider && !r.has(AnyFirmCertifies) {
			continue
		}
		n := *r
		n.useOutsider = outsider
		if m := n.compose(noMessage, p, to); m.audit.route != noRoute {
			n.tell(to, "replays the stream of %s", r.name(p))
			n.verify(&m)
			next(n)
		}
	}
}

// forgetRogue erases a rogue that nobody hears any more.
func (r *run) forgetRogue() {
	if r.delayed.kind != noMessage && (r.isRogue(r.delayed.from) || r.isRogue(r.delayed.to)) {
		r.delayed = message{}
	}
	for p := range processes {
		if r.isRogue(p) {
			r.replicas[p] = replica{seat: thirdSeat}
		}
		r.replicas[p].peers[thirdSeat] = peer{}
	}
	r.branches = [processes]branch{}
	r.descents[first].certified, r.descents[second].certified = 0, 0
	r.incarnations[thirdSeat], r.openings, r.copies = 0, 0, 0
}

// meetsBlankWitness reports whether the scenario has an honest replica that knows nothing of the rogue.
func (r *run) meetsBlankWitness() bool {
	return r.Move || r.moved || r.Losses > 0 || r.Start == FirstBoot
}

// mayEverBeHeard is false only for a stream of the rogue's that no honest replica will hear from now on.
func (r *run) mayEverBeHeard(s stream) bool {
	return r.meetsBlankWitness() ||
		r.outranks(s, &r.replicas[first].peers[thirdSeat]) || r.outranks(s, &r.replicas[second].peers[thirdSeat])
}

// isSpent reports whether a process of the rogue can have no further effect.
func (r *run) isSpent(p process) bool {
	return r.openings == r.Openings && r.delayed.kind == noMessage && !r.has(GrantsAddUp) && !r.mayEverBeHeard(r.replicas[p].stream)
}
