package model

// This file is Raft and rule B. With three seats one vote elects, and one acknowledgement commits.

// mayElect reports whether a replica may stand with, or vote for, a log that ends at a point.
func (r *run) mayElect(p process, last point) bool {
	reachesFloor := last >= r.replicas[p].floor || r.convicted && !r.has(FloorOutlivesProof)
	return reachesFloor && !r.fallsShort(p, last)
}

// hears reports whether a replica exchanges Raft's messages with a stream.
func (r *replica) hears(s seat, sender stream) bool {
	return r.peers[s].hears == sender && s != r.parted()
}

// mayAddress reports whether a replica would send Raft's messages to a process.
func (r *run) mayAddress(from, to process) bool {
	me, other := &r.replicas[from], &r.replicas[to]
	return me.serving() && me.hears(other.seat, other.stream)
}

func (r *run) campaign(p, voter process, term uint8) message {
	me := &r.replicas[p]
	me.status, me.term, me.vote = candidate, term, me.seat
	m := r.compose(voteRequest, p, voter)
	m.last = me.log.last()
	return m
}

func (r *run) write(p process) {
	r.writes++
	r.propose(p, value(r.writes))
}

func (r *run) propose(p process, v value) {
	me := &r.replicas[p]
	r.logEntry(p)
	me.log = me.log.with(me.term, v)
	if r.telling {
		r.tell(p, "extends its log to %v", me.log)
	}
}

// replicate sends the leader's log up to an index. The whole log brings results with it.
func (r *run) replicate(k kind, p, to process, index uint8) message {
	me := &r.replicas[p]
	m := r.compose(k, p, to)
	m.log, m.commit = me.log.upTo(index), min(me.commit, index)
	if m.log != me.log || me.log.termAt(index) != me.term {
		return m
	}
	m.hasResults, m.read, m.accepted = true, index, r.accepted
	if r.has(ReadsAtCommitIndex) && me.log.termAt(me.commit) == me.term {
		m.read = me.commit
	}
	return m
}

func (r *run) onRaftMessage(m *message) (message, bool) {
	me, from := &r.replicas[m.to], r.replicas[m.from].seat
	if !me.serving() || !me.hears(from, m.sender) || m.term < me.term || !r.verifiable(m) {
		return message{}, false
	}
	r.verify(m)
	if m.term > me.term {
		me.status, me.term, me.vote = follower, m.term, noSeat
	}
	switch m.kind {
	case voteRequest:
		free := me.vote == noSeat || me.vote == from
		if !free || m.last < me.log.last() || !r.mayElect(m.to, m.last) {
			return message{}, false // a failed election only raises terms, which a candidate may do anyway
		}
		me.vote = from
		return r.compose(voteGranted, m.to, m.from), true
	case voteGranted:
		if me.status != candidate {
			return message{}, false
		}
		me.status = leader
		r.tell(m.to, "leads term %d", me.term)
		r.propose(m.to, noValue)
	case appendEntries:
		return r.onAppend(m)
	case snapshotOffer:
		return r.onSnapshot(m)
	case bareRound:
		answer := r.acknowledge(m)
		answer.commit = 0
		return answer, true
	case acknowledgement:
		return message{}, r.onAcknowledgement(m)
	}
	return message{}, true
}

func (r *run) onAppend(m *message) (message, bool) {
	me, from := &r.replicas[m.to], r.replicas[m.from].seat
	if r.missesAnchor(m.to, m.log) {
		return message{}, false
	}
	me.status = follower // a leader of the same term may have stepped down by now
	index, agreed := m.log.length(), me.log.shared(m.log)
	for r.has(NoHashInPoints) && agreed < index && me.log[agreed].term() == m.log[agreed].term() {
		agreed++
	}
	if agreed < index {
		if agreed < me.commit {
			return message{}, r.giveUpCommitted(m)
		}
		copy(me.log[agreed:], m.log[agreed:])
	}
	me.commit = max(me.commit, m.commit)
	if m.log.termAt(index) != m.term {
		return message{}, true // an entry of an earlier term is not committed by counting
	}
	me.peers[from].acked = max(me.peers[from].acked, m.log.last())
	if me.log.last() >= me.floor {
		r.repairing &^= only(m.to)
	}
	return r.acknowledge(m), true
}

// giveUpCommitted handles an append that contradicts a committed entry.
func (r *run) giveUpCommitted(m *message) bool {
	me := &r.replicas[m.to]
	elected := me.vote == r.replicas[m.from].seat || r.has(GiveUpToAnyLeader)
	keepsMark := me.marked() && !r.has(MarkedGivesUp) // without it, it could sign a second move
	if !r.convicted || !elected || keepsMark {
		return false
	}
	r.setAside(m.to, true)
	r.openBlank(m.to, me.stream.number+1, true)
	if !r.Waiver { // with no fallback, that is as bad as a lost disk
		r.repairing |= only(m.to)
	}
	r.tell(m.to, "gives up its committed entries, and opens blank")
	return true
}

func (r *run) acknowledge(m *message) message {
	answer := r.compose(acknowledgement, m.to, m.from)
	answer.log, answer.commit = m.log, m.log.length()
	answer.hasResults, answer.read, answer.accepted = m.hasResults, m.read, m.accepted
	if r.isRogue(m.from) {
		// That is the honest half of a receipt. A rogue signs the other half without logging anything.
		r.acceptResults(&answer)
		answer.hasResults, answer.read, answer.accepted = false, 0, raftLog{}
	}
	return answer
}

func (r *run) onAcknowledgement(m *message) bool {
	me := &r.replicas[m.to]
	if me.status != leader || !me.log.extends(m.log) {
		return false
	}
	me.commit = max(me.commit, m.commit)
	if me.log.last() >= me.floor {
		r.repairing &^= only(m.to)
	}
	r.acceptResults(m)
	return true
}
