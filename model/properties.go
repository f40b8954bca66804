package model

import "slices"

// acceptResults gives clients the receipts that an acknowledgement completes.
//
// A read returns every record. So the history is linearizable exactly if all results are prefixes of one
// list, and each read includes what had been accepted when it was sent. Clients accept each receipt at the
// first moment that it exists, which is the hardest case.
func (r *run) acceptResults(m *message) {
	if !m.hasResults {
		return
	}
	written, read := m.log.records(), m.log.upTo(m.read).records()
	if r.telling {
		r.story += "  a client accepts writes " + written.String() + " and a read of " + read.String() + "\n"
	}
	ordered := written.extends(r.accepted) || r.accepted.extends(written)
	switch {
	case written.has(madeUp):
		r.broken = NothingMadeUp
	case r.forkIsProvable(), r.onlyConfirmedCounts():
	case !ordered || !read.extends(m.accepted):
		r.broken = Linearizable
	case written.extends(r.accepted):
		r.accepted = written
	}
}

// finishStep certifies what may be, and confirms what every honest holder has committed. A rogue confirms anything.
func (r *run) finishStep() {
	r.useOutsider = false
	r.certify()
	r.noteRefills()
	r.confirm(r.honestHolders())
	r.confirmSingly()
	if r.moved && r.Rivals { // for a client that has not heard of the move
		r.confirm([]process{first, second})
	}
	r.tidy()
}

func (r *run) confirm(holders []process) {
	log := r.replicas[holders[0]].log
	everywhere := log.length()
	for _, p := range holders {
		everywhere = min(everywhere, r.replicas[p].commit, log.shared(r.replicas[p].log))
	}
	r.passConfirm(log.upTo(everywhere).records())
}

func (r *run) passConfirm(records raftLog) {
	if records == r.confirmed || r.confirmed.extends(records) || !r.mayConfirm() {
		return
	}
	if r.telling {
		r.story += "  Confirm passes for " + records.String() + "\n"
	}
	if records.extends(r.confirmed) {
		r.confirmed = records
	} else {
		r.confirmedRival = r.Snapshots
	}
}

// judge checks the properties that are about a state, and not about a step.
func (r *run) judge() {
	if r.certifiedTwice {
		r.broken = OneMove
		return
	}
	kept := false
	for _, p := range r.honestHolders() {
		kept = kept || r.replicas[p].log.records().extends(r.confirmed) || r.asideOf(p).log.records().extends(r.confirmed)
		if r.has(NoRuleE) && r.hasUnanswerableChallenge(p) {
			r.tell(p, "is challenged for an entry that it no longer has")
			r.broken = AlwaysClearing
			return
		}
	}
	if r.confirmedRival || !kept && !r.lossesClashed {
		r.broken = ConfirmedKept
		return
	}
	r.heal()
}

// hasUnanswerableChallenge reports whether a peer has verified an entry that is not in a server's history.
// Only an admission of loss can answer a challenge for it.
func (r *run) hasUnanswerableChallenge(p process) bool {
	for _, witness := range r.honestHolders() {
		known := &r.replicas[witness].peers[r.replicas[p].seat]
		if known.hears.incarnation != 0 && !known.verified.has(p) {
			return true
		}
	}
	return false
}

// heal checks that the shard serves again if the faults stop here and the rogue falls silent.
// Whichever honest replica can then be elected must serve every confirmed write.
func (r *run) heal() {
	calm := *r
	calm.delayed = message{}
	if r.telling {
		calm.story += "From here on the network is perfect, and any rogue is silent.\n"
	}
	if !calm.convicted && calm.forkIsProvable() {
		calm.convict()
	}
	holders := r.honestHolders()
	for _, p := range holders {
		if me := &calm.replicas[p]; me.status == retired {
			calm.openIntact(p, me.stream.number+1)
		}
		if calm.moved && calm.replicas[p].roster == 0 {
			calm.adoptMove(p)
		}
	}
	plannedStop := calm.needNoRogue()
	joined := calm.joinAll()
	twoFaults := r.lossesClashed || r.Rogue && r.losses+r.reminders > 0
	grantWithheld := r.Rogue && !calm.convicted && !joined && !plannedStop
	moveUncertified := r.Rogue && slices.ContainsFunc(holders, calm.awaitsRogue)
	mayWait := twoFaults || grantWithheld || moveUncertified // for an amendment

	served := false
	for _, nominee := range holders {
		for _, voter := range holders {
			if nominee == voter || !calm.mayAddress(nominee, voter) {
				continue
			}
			n := calm
			served = n.serves(nominee, voter) || served
			if n.broken != "" {
				r.broken, r.story = n.broken, n.story
				return
			}
		}
	}
	switch {
	case calm.broken != "":
		r.broken, r.story = calm.broken, calm.story
	case !mayWait && (!served || !joined):
		for _, p := range holders {
			if me := &calm.replicas[p]; r.telling {
				calm.tell(p, "ends with log %v and floor %v (holds its grants: %t)", me.log, me.floor, me.serving())
			}
		}
		r.broken, r.story = ServesAgain, calm.story
	}
}

// awaitsRogue reports whether a replica is bound to a move of the other honest seat, which only the rogue can complete.
func (r *run) awaitsRogue(p process) bool {
	me := &r.replicas[p]
	return (me.parted() != noSeat || me.marked()) && me.committed().vacates() != thirdSeat
}

// needNoRogue reports whether one of two honest holders serves, and the other has restarted after a farewell to it.
func (r *run) needNoRogue() bool {
	holders := r.honestHolders()
	a, b := &r.replicas[holders[0]], &r.replicas[holders[1]]
	return a.serving() && b.peers[a.seat].farewell || b.serving() && a.peers[b.seat].farewell
}

// joinAll has the honest holders ask one another for grants, and reports whether all end up with theirs.
func (r *run) joinAll() bool {
	const rounds = 6 // more than any state needs in which they do
	for round := range rounds {
		done := true
		for _, p := range r.honestHolders() {
			for _, to := range r.honestHolders() {
				if p != to && r.needsToAsk(p, to) {
					done = false
					r.exchange(r.requestJoin(p, to))
				}
			}
			done = done && r.replicas[p].serving()
		}
		if done {
			return true
		}
		if r.Rogue && !r.convicted && (round > 0 || !r.Farewells) { // they wait for the rogue's grant
			break
		}
	}
	return false
}

// serves holds an election in a new term, and reports whether the two then commit one and the same log.
func (r *run) serves(nominee, voter process) bool {
	me, other := &r.replicas[nominee], &r.replicas[voter]
	if !r.mayElect(nominee, me.log.last()) {
		return false
	}
	r.exchange(r.campaign(nominee, voter, max(me.term, other.term)+1))
	if me.status != leader {
		return false
	}
	r.exchange(r.replicate(appendEntries, nominee, voter, me.log.length()))
	if other.status == joining && r.joinAll() { // it gave up its log
		r.exchange(r.replicate(appendEntries, nominee, voter, me.log.length()))
	}
	if me.committed() != me.log || other.log != me.log {
		return false
	}
	if r.broken == "" && !me.log.records().extends(r.confirmed) {
		r.broken = ConfirmedKept
	}
	return true
}
