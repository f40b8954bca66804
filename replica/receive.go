package replica

import "quayside.example/ledgerwatch/wire"

// receive handles a message from another replica.
func (r *Replica) receive(in *Input) {
	m := in.Message
	r.answering = in.Position
	switch roster := &r.edition.Roster; {
	case !in.Verified:
		r.refuse(Unverified)
	case max(m.Term, m.Index, m.LogTerm, m.Hint) >= maxHeard:
		r.refuse(Unsound)
	case r.membership == outside || m.Roster != roster.Number || m.Seat != r.seat || in.From != roster.Seats[in.Seat]:
		r.refuse(OtherRoster)
	case r.peers[in.Seat].condemned:
		r.refuse(Barred)
	case m.Type == JoinRequest:
		r.grantJoin(in)
	case m.To != r.stream:
		r.refuse(Misaddressed)
		// It joined without that peer, which may since have done the same.
		if heard := r.peers[in.Seat].stream; r.membership == joined && (in.Stream == heard || in.Stream.Number > heard.Number) {
			r.requestJoin(in.Seat)
		}
	case m.Type.answers() && !r.asked(m):
		r.refuse(Unasked)
	case m.Type == JoinGrant:
		r.granted(in)
	case !r.hear(in.Seat, in.Stream):
		r.refuse(NotCurrent)
	case m.Type == AppendAck && r.keepsUp(in.Seat):
		r.keptUp(in.Seat, m)
	case r.parted(in.Seat):
		r.refuse(Barred)
	case r.membership != joined:
		r.refuse(NotJoined)
	case !r.sound(m):
		r.refuse(Unsound)
	default:
		r.stepMessage(in)
	}
}

// stepMessage handles a sound message of Raft's, from a stream that this replica hears.
func (r *Replica) stepMessage(in *Input) {
	switch m := in.Message; {
	case m.Type == Round:
		r.round(in.Seat, m)
	case m.Type.Acknowledges():
		r.acknowledged(in.Seat, m)
	case m.Type == PreVote || m.Type == Vote:
		r.ballot(in.Seat, m)
	case m.Type == TakeOver && r.belowFloor(r.log.last()):
		r.refuse(BelowFloor)
	case (m.Type == Append || m.Type == Offer) && !r.reconcile(in.Seat, m):
		r.refuse(Diverged)
	case m.Type == Offer:
		r.offered(in)
	case m.Type == Append:
		r.appended(in.Seat, m)
	case m.Type == TakeOver:
		r.handedOver = m.Term + 1
		fallthrough
	default:
		r.stepRaft(in.Seat, m)
		r.drain(nil)
	}
}

// point returns the log that a message names.
func (m *Message) point() Point { return Point{m.Index, m.LogHash} }

// reconcile makes this replica's log safe for Raft to compare with a leader's append or offer.
// After a fork, two entries with one term and index can differ, and Raft would take them for
// the same. So the log is cut at the first entry that is seen to differ. If that entry is
// committed, nothing is cut and the result is false.
func (r *Replica) reconcile(from Seat, m *Message) bool {
	if m.Term < r.term {
		return true // Raft looks no further
	}
	p, term := r.parting(m)
	switch {
	case !r.log.differs(p):
	case p.Index <= r.commit:
		return false
	case r.log.termAt(p.Index) == term: // Raft sees any other difference for itself
		r.stepRaft(from, &Message{Type: Round, Term: m.Term})
		r.drain(nil)
		r.giveUp(p.Index - 1)
		r.log.cutFrom(p.Index)
		r.rebuild()
	}
	return true
}

// parting follows an append or offer for as long as this replica's log agrees with it, and returns where it stops.
func (r *Replica) parting(m *Message) (p Point, term uint64) {
	p, term = m.point(), m.LogTerm
	for i := 0; i < len(m.Entries) && r.log.holds(p) && p.Index < r.log.lastIndex(); i++ {
		p, term = p.next(m.Entries[i]), m.Entries[i].Term
	}
	return p, term
}

// appended steps an append. If it brings a root of results and its entries are taken, then
// this replica holds the log that they rest on, and its acknowledgement repeats the root.
func (r *Replica) appended(from Seat, m *Message) {
	if m.Term >= r.term && m.Index >= r.commit {
		r.endorsing = m.Results
	}
	r.stepRaft(from, m)
	r.drain(nil)
	r.endorsing = wire.Hash{}
}

// acknowledge completes an acknowledgement of the log up to ack.Index, and counts that for
// the floor of the leader's seat.
func (r *Replica) acknowledge(leader Seat, ack *Message, results wire.Hash) {
	if ack.Results = results; r.log.reaches(ack.Index) {
		ack.LogHash = r.log.pointAt(ack.Index).Hash
	}
	// Only an entry of the leader's own term commits by being acknowledged. An older
	// one can be on two disks and still be overwritten on both.
	if p := &r.peers[leader]; ack.Index > r.commit && r.log.termAt(ack.Index) == r.term {
		p.acked = p.acked.orLater(r.log.point(ack.Index))
	}
}

func (t Type) answers() bool {
	return t == RoundAck || t == AppendAck || t == PreVoteAck || t == VoteAck || t == JoinGrant
}

// asked reports whether m answers a position that this stream has written.
func (r *Replica) asked(m *Message) bool {
	return m.Answers > r.opened && m.Answers < r.position
}

// sound reports whether Raft can take the message without panicking, looping or
// growing a checkpoint past its bound.
func (r *Replica) sound(m *Message) bool {
	if m.Term == 0 || m.LogTerm > m.Term {
		return false
	}
	if m.Term < r.term {
		return true // Raft looks no further
	}
	if m.Term == r.term && r.leads() && (m.Type == Round || m.Type == Append || m.Type == Offer) {
		return false // a rogue voted twice, and neither leader may confirm the other's reads
	}
	switch m.Type {
	case Round:
		return m.Commit <= m.Index
	case RoundAck, AppendAck:
		return m.Term > r.term || !r.leads() || m.Index <= r.log.lastIndex()
	case Offer:
		return m.Index > 0 && m.Index%RootEvery == 0 && m.LogTerm > 0 && r.soundOrders(m)
	case Append:
		return r.soundAppend(m) && r.soundOrders(m)
	case TakeOver:
		return r.roomToLead() && !r.StandsAside()
	}
	return true
}

// tail returns the number of entries beyond the commit index.
func (r *Replica) tail() uint64 { return r.log.lastIndex() - r.commit }

// roomToLead reports whether a term as leader would keep the tail within maxTail.
// Every election adds an entry, and a rogue can have one held whenever it likes.
func (r *Replica) roomToLead() bool { return r.tail() < maxTail/2 }

func (r *Replica) mayCampaign() bool {
	return !r.leads() && !r.belowFloor(r.log.last()) && r.roomToLead() && !r.StandsAside()
}

func (r *Replica) soundAppend(m *Message) bool {
	term := max(m.LogTerm, 1)
	for _, e := range m.Entries {
		if e.Term < term || e.Term > m.Term {
			return false
		}
		term = e.Term
	}
	if m.Index < r.commit || !r.log.holds(m.point()) {
		return true // nothing will be appended
	}
	// An honest leader keeps its own uncommitted tail within these bounds, and
	// this is a part of it.
	commit := max(r.commit, m.Commit)
	tail := r.log.weightOf(commit, m.Index)
	for i, e := range m.Entries {
		if m.Index+1+uint64(i) > commit && e.Write != nil {
			var q Request
			if e.IsWrite() {
				q, _ = ParseWrite(e.Write)
			}
			tail += weight(e.Write, &q)
		}
	}
	return tail <= maxUncommitted && m.Index+uint64(len(m.Entries)) <= commit+maxTail
}

// round answers a leader's question with this replica's term, and repeats the root of its
// results if this replica follows it and holds the log that they rest on. Most rounds do not
// go through Raft: a commit index can wait for the next append or heartbeat.
func (r *Replica) round(from Seat, m *Message) {
	holds, commit := r.log.holds(m.point()), uint64(0)
	if holds {
		commit = m.Commit
	}
	if m.Term > r.term || m.Term == r.term && (r.lead != from || m.Heartbeat && commit > r.commit) {
		r.stepRaft(from, &Message{Type: Round, Term: m.Term, Commit: commit})
		r.drain(nil)
	}
	ack := &Message{Type: RoundAck, Answers: r.answering, Term: r.term, Commit: r.commit, Heartbeat: m.Heartbeat}
	if holds && m.Term == r.term && m.Results != (wire.Hash{}) {
		ack.Index = m.Index
		r.acknowledge(from, ack, m.Results)
	}
	r.tell(from, ack)
}

// acknowledged takes in a follower's answer. Raft hears of it if it concerns the log or the
// term, and the results whose root it repeats are then sent.
func (r *Replica) acknowledged(from Seat, m *Message) {
	if m.Term > r.term {
		r.stepRaft(from, m)
		r.drain(nil)
	}
	if m.Term < r.term || !r.leads() {
		return
	}
	p := &r.peers[from]
	matched, endorses := p.match, m.Results != wire.Hash{}
	p.commit = max(p.commit, m.Commit)
	p.short = p.short || m.Rejected && m.Hint < r.log.base.index
	switch {
	case m.Rejected && m.Index <= p.match:
		// It is late. Raft would resend at once, and be rejected again.
	case m.Rejected && p.match == 0:
		r.stepRaft(from, r.renewed(from, m))
		r.drain(nil)
	case m.Rejected, m.Heartbeat:
		r.stepRaft(from, m)
		r.drain(nil)
	case (m.Type == AppendAck || endorses) && r.log.differs(m.point()):
		// The follower has committed another log, or it has answered another branch of a fork, which has
		// this stream's name too. A rogue must not be able to commit by that what no other replica holds.
		endorses = false
	case m.Type == AppendAck || endorses && m.Index > p.match:
		p.match = max(p.match, m.Index)
		r.quiet = true
		r.stepRaft(from, &Message{Type: AppendAck, Term: m.Term, Index: m.Index})
		r.drain(nil)
		r.quiet = false
	}
	if sent := endorses && r.sendResults(from, m); sent || m.Heartbeat || p.match > matched {
		r.askAgain(from, m, matched)
	}
}

// ballot lets Raft answer a request for a vote, unless the candidate is below this
// replica's floor.
func (r *Replica) ballot(from Seat, m *Message) {
	if from == r.lead && m.Term > r.term {
		r.forget() // the leader itself says that it no longer leads
	}
	if r.belowFloor(logPoint{m.LogTerm, m.Index}) {
		r.refuse(BelowFloor)
		r.questionFloor()
		return
	}
	r.stepRaft(from, m)
	r.drain(nil)
	if r.leads() && m.Type == PreVote {
		// An idle leader sends nothing, so remind the doubter.
		r.ask(from, nil, true)
	}
}

// offered steps a snapshot that needs no state, and keeps any other for Install.
func (r *Replica) offered(in *Input) {
	m := in.Message
	if m.Term < r.term || m.Index <= r.commit || r.log.holds(m.point()) {
		r.stepRaft(in.Seat, m)
	} else {
		r.offer = new(*in) // the caller may use the input again
		r.stepRaft(in.Seat, &Message{Type: Round, Term: m.Term})
	}
	r.drain(nil)
}

func (r *Replica) forget() {
	r.check(r.node.ForgetLeader())
	r.drain(nil)
}
