package model

// steps calls next with every state that one step can lead to.
func (r *run) steps(next func(run)) {
	for p := range processes {
		running := r.replicas[p].running()
		if !running && r.replicas[p].status != retired {
			continue
		}
		if running {
			r.localSteps(p, next)
		}
		if r.isRogue(p) {
			r.rogueSteps(p, next)
		} else {
			r.restartSteps(p, next)
		}
		for to := range processes {
			me, other := &r.replicas[p], &r.replicas[to]
			if running && other.running() && other.seat != me.seat && other.roster == me.roster {
				r.joinSteps(p, to, next)
				r.raftSteps(p, to, next)
			}
		}
	}
	if r.delayed.kind != noMessage {
		r.delayedSteps(next)
	}
	r.approvalSteps(next)
	r.reminderSteps(next)
	if r.Waiver && r.waivedIn == 0 {
		n := *r
		n.waive()
		next(n)
	}
	if !r.convicted && r.forkIsProvable() {
		n := *r
		n.convict()
		next(n)
	}
}

func (r *run) convict() {
	r.convicted = true
	r.tell(first, "and the other witness swap hashes, and prove the fork")
}

func (r *run) localSteps(p process, next func(run)) {
	me := &r.replicas[p]
	if r.moved && me.roster == 0 && me.seat != r.vacated {
		n := *r
		n.adoptMove(p)
		next(n)
	}
	if me.status != leader || me.log.length() >= r.Entries {
		return
	}
	if r.writes < r.Writes {
		n := *r
		n.write(p)
		next(n)
	}
	r.orderSteps(p, next)
}

// needsToAsk reports whether a replica would send a join request to a process. One that serves does so
// only if the other hears a rival stream, since any message of its own would then be refused in the same way,
// or if it may have joined without the other, after a farewell.
func (r *run) needsToAsk(p, to process) bool {
	me := &r.replicas[p]
	heard := r.replicas[to].peers[me.seat].hears
	displaced := heard != me.stream && (heard.number >= me.stream.number || r.isRogue(p) || r.Farewells)
	return me.status == joining || me.serving() && displaced && !r.isRogue(to)
}

func (r *run) joinSteps(p, to process, next func(run)) {
	if !r.needsToAsk(p, to) {
		return
	}
	n := *r
	n.send(n.requestJoin(p, to), next)
	if r.copies > 0 && (r.isRogue(p) || r.isRogue(to)) {
		n = *r
		n.useOutsider = true
		n.send(n.requestJoin(p, to), next)
	}
}

func (r *run) raftSteps(p, to process, next func(run)) {
	if !r.mayAddress(p, to) {
		return
	}
	me := &r.replicas[p]
	if r.mayElect(p, me.log.last()) && me.log.length() < r.Entries {
		// A candidate takes any later term, which stands for the elections that failed in between.
		for term := me.term + 1; term <= r.Terms; term++ {
			n := *r
			n.send(n.campaign(p, to, term), next)
		}
	}
	if me.status != leader {
		return
	}
	for index := me.log.length(); index > 0; index-- {
		n := *r
		m := n.replicate(appendEntries, p, to, index)
		n.send(m, next)
		if r.has(RoundIsHalfAReceipt) && r.isRogue(to) {
			n.tell(to, "adds an acknowledgement that it never logs to a round of %s", r.name(p))
			n.acceptResults(&m)
			next(n)
		}
		if !r.CutBatches {
			break
		}
	}
	r.snapshotSteps(p, to, next)
	if r.has(RoundCommitsNothing) {
		n := *r
		n.send(n.replicate(bareRound, p, to, me.log.length()), next)
	}
}

// delayedSteps loses or delivers the delayed message. The rogue may give it to any of its processes.
func (r *run) delayedSteps(next func(run)) {
	n, m := *r, r.delayed
	n.delayed = message{}
	lost := n
	lost.tell(m.to, "never gets the delayed message")
	next(lost)
	for to := range processes {
		if to == r.delayed.to || r.isRogue(to) && r.isRogue(r.delayed.to) {
			m.to = to
			n.deliver(m, next)
		}
	}
}

func (r *run) restartSteps(p process, next func(run)) {
	if r.restarts == r.Restarts {
		return
	}
	me, backup := &r.replicas[p], &r.replicas[r.backup()]
	r.farewellSteps(p, next)
	restart := *r
	restart.restarts++

	n := restart
	n.openIntact(p, me.stream.number+1)
	n.tell(p, "has restarted on a good disk")
	next(n)

	clashes := r.repairing&^only(p) != 0
	if r.losses == r.Losses || clashes && !r.LossesClash {
		return
	}
	restart.losses++
	restart.repairing |= only(p)
	restart.lossesClashed = r.lossesClashed || clashes
	if restart.delayed.to == p {
		restart.delayed = message{}
	}

	n = restart
	n.replicas[p] = replica{seat: me.seat}
	n.forgetDescent(p)
	if p == successor {
		n.replicas[p].roster = 1
	}
	n.openBlank(p, 1, false)
	n.tell(p, "has restarted on an EMPTY disk")
	next(n)

	switch {
	case !r.OldDisks:
	case backup.status == absent:
		n = *r
		n.backUp(p)
		next(n)
	case backup.seat != me.seat || r.moved && me.seat == r.vacated && backup.roster != me.roster:
	case !r.OldDisksShow || r.backupShowsAsOld(p):
		n = restart
		n.replicas[p] = *backup
		n.forgetDescent(p)
		n.inherit(p, only(r.backup()))
		n.openIntact(p, backup.stream.number+1)
		n.tell(p, "has restarted on the OLD disk")
		next(n)
	}
}

func (r *run) backUp(p process) {
	backup := &r.replicas[r.backup()]
	*backup = r.replicas[p]
	if backup.status != retired {
		backup.dropFarewell()
	}
	backup.status = backedUp
	backup.dropGrants()
	r.inherit(r.backup(), only(p))
	r.tell(p, "has its disk backed up")
}

// backupShowsAsOld reports whether each peer that has its own disk has verified an entry beyond the backup.
func (r *run) backupShowsAsOld(p process) bool {
	for _, witness := range r.honestHolders() {
		known := &r.replicas[witness].peers[r.replicas[p].seat]
		if witness != p && !r.repairing.has(witness) && known.verified.has(r.backup()) {
			return false
		}
	}
	return true
}
