package model

// This file is the moving of a seat. Two replicas commit an order, and then a mark that the leaver is never
// sent. Each certifies the move once it has committed the mark. The move takes effect when the leaver or the
// arbiter, a server of a fourth firm, has approved it. The arbiter is honest, since the rogue has a seat.

// parted returns the seat that a stayer has stopped hearing, or noSeat.
func (r *replica) parted() seat {
	if s := r.committed().vacates(); r.roster == 0 && s != r.seat && r.log.last() >= r.floor {
		return s
	}
	return noSeat
}

// marked reports whether a replica has committed the mark of a move from its present roster.
func (r *replica) marked() bool { return r.roster == 0 && r.committed().has(moveMark) }

// mayMove reports whether the scenario lets a seat move.
func (r *run) mayMove(s seat) bool {
	return r.Move && s == secondSeat || r.Rivals && (s == firstSeat || s == thirdSeat && r.convicted)
}

// orderSteps has a leader append an order or a mark.
func (r *run) orderSteps(p process, next func(run)) {
	me := &r.replicas[p]
	for s := range noSeat {
		if r.mayMove(s) && me.roster == 0 && me.log.vacates() == noSeat {
			n := *r
			n.propose(p, orderFor(s))
			next(n)
		}
	}
	if me.parted() != noSeat && !me.log.has(moveMark) {
		n := *r
		n.propose(p, moveMark)
		next(n)
	}
}

// certifiable returns the log up to the mark of the move that a stayer would certify for a seat, or an empty one.
func (r *run) certifiable(stayer process, s seat) raftLog {
	me := &r.replicas[stayer]
	switch committed := me.committed(); {
	case me.roster != 0 || committed.vacates() != s:
		return raftLog{}
	case r.has(NoMark):
		return committed.through(orderFor(s))
	default:
		return committed.through(moveMark)
	}
}

// certify signs each move as soon as its honest stayers may. A rogue signs anything. The signatures
// outlast whatever becomes of the stayers, and can be shown to an approver at any later time.
func (r *run) certify() {
	for s := range noSeat {
		if !r.mayMove(s) {
			continue
		}
		stayer, other := first, third
		switch s {
		case firstSeat:
			stayer = second
		case thirdSeat:
			other = second
		}
		mark := r.certifiable(stayer, s)
		if mark.length() == 0 || mark == r.certified[s] || !(r.Rogue && other == third) && mark != r.certifiable(other, s) {
			continue
		}
		if r.telling {
			r.tell(stayer, "and %s certify the move of %s, at %v", r.name(other), r.name(process(s)), mark)
		}
		hasRival := r.certified[s].length() > 0 || s == thirdSeat && r.certified != [3]raftLog{}
		r.certifiedTwice = r.certifiedTwice || hasRival
		r.certified[s] = mark
	}
}

// approvalSteps gives a certified move its third signature. That of the rogue's own seat is only ever certified.
func (r *run) approvalSteps(next func(run)) {
	for s := range thirdSeat {
		if r.certified[s].length() == 0 || r.moved && r.vacated == s {
			continue
		}
		if !r.arbiterApproved {
			n := *r
			n.arbiterApproved = !r.has(NoThirdSignature)
			n.takeEffect(s, "the arbiter")
			next(n)
		}
		// With one move, the leaver's approval does nothing that the arbiter's does not.
		leaver := &r.replicas[s]
		refuses := leaver.roster != 0 || leaver.marked() && !r.has(LeaverNeverRefuses)
		if r.Rivals && !refuses {
			n := *r
			n.replicas[s] = replica{status: stopped, seat: s} // it stores the move before it signs
			n.takeEffect(s, "the leaver")
			next(n)
		}
	}
}

func (r *run) takeEffect(s seat, approver string) {
	if r.has(NoThirdSignature) {
		approver = "nobody"
	}
	if r.telling {
		r.story += "  the move of " + r.name(process(s)) + " takes effect, approved by " + approver + "\n"
	}
	if r.moved {
		r.broken = OneMove
		return
	}
	r.moved, r.vacated = true, s
	r.replicas[successor] = replica{seat: s, roster: 1}
	r.openBlank(successor, 1, false)
}

// adoptMove has a stayer hear of the move. A leaver that has not approved it never does, and carries on as before.
func (r *run) adoptMove(p process) {
	me := &r.replicas[p]
	r.logEntry(p)
	r.tell(p, "hears of the move")
	me.roster = 1
	me.peers[r.vacated] = peer{acked: me.peers[r.vacated].acked}
	me.dropGrants()
	me.dropFarewell()
	if r.has(NumbersPerRoster) {
		me.peers[remaining(me.seat, r.vacated)].hears.number = 0
	}
	// It certified the move only when it had committed the mark. If its log lacks that, it has lost data.
	lacksMark := !me.log.extends(r.certified[r.vacated]) && !r.has(NoMark|NoLostData|TwoBlanksStop)
	excused := r.has(AdoptsWithoutMark)
	if !me.lineJoined {
		excused = r.has(WipedStayerIsNew)
	}
	if lacksMark && !excused {
		r.openBlank(p, me.stream.number+1, true)
		r.tell(p, "has lost data, and opens blank")
	}
}
