package replica

// receive handles a message from another replica.
func (r *Replica) receive(in *Input) {
	m := in.Message
	r.answering = in.Position
	switch roster := &r.edition.Roster; {
	case max(m.Term, m.Index, m.LogTerm, m.Hint) >= maxHeard:
		r.refuse(Unsound)
	case !r.seated || m.Roster != roster.Number || m.Seat != r.seat || in.From != roster.Seats[in.Seat]:
		r.refuse(OtherRoster)
	case r.peers[in.Seat].condemned:
		r.refuse(Barred)
	case m.Type.Introduces():
		r.introduce(in)
	case r.peers[in.Seat].shunned || r.parted(in.Seat):
		r.refuse(Barred)
	case in.Incarnation != r.peers[in.Seat].current:
		r.refuse(NotCurrent)
		r.sayCurrent(in)
	case m.To != r.incarnation:
		r.refuse(Misaddressed)
		r.peers[in.Seat].knowsUsAs = m.To
		r.hail(in.Seat)
	case r.waiting():
		r.refuse(Unvouched)
	case m.Type.answers() && !r.asked(m):
		r.refuse(Unasked)
	case !r.sound(m):
		r.refuse(Unsound)
	case m.Type == Round:
		r.round(in.Seat, m)
	case m.Type == RoundAck || m.Type == AppendAck:
		owed := len(r.reads) + len(r.writes)
		if r.acknowledged(in.Seat, m); r.leads() && len(r.reads)+len(r.writes) < owed {
			r.quick = in.Seat
		}
	case m.Type == PreVote || m.Type == Vote:
		r.ballot(in.Seat, m)
	case m.Type == Offer:
		r.offered(in)
	case m.Type == TakeOver && r.belowFloor(r.log.last()):
		r.refuse(BelowFloor)
	default:
		r.stepRaft(in.Seat, m)
		r.drain(nil)
	}
}

func (t Type) answers() bool {
	return t == RoundAck || t == AppendAck || t == PreVoteAck || t == VoteAck
}

// asked reports whether m answers a position that this incarnation wrote.
func (r *Replica) asked(m *Message) bool {
	return m.To == r.incarnation && m.Answers > r.opened && m.Answers < r.position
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
		return m.Commit <= r.log.lastIndex()
	case AppendAck:
		return m.Term > r.term || !r.leads() || m.Index <= r.log.lastIndex()
	case Offer:
		return m.Index > 0 && m.Index%RootEvery == 0 && m.LogTerm > 0 && r.soundOrders(m)
	case Append:
		return r.soundAppend(m) && r.soundOrders(m)
	case TakeOver:
		return r.roomToLead()
	}
	return true
}

// tail returns the number of entries beyond the commit index.
func (r *Replica) tail() uint64 { return r.log.lastIndex() - r.commit }

// roomToLead reports whether a term as leader would keep the tail within maxTail.
// Every election adds an entry, and a rogue can have one held whenever it likes.
func (r *Replica) roomToLead() bool { return r.tail() < maxTail/2 }

func (r *Replica) mayCampaign() bool {
	return !r.leads() && !r.belowFloor(r.log.last()) && r.roomToLead()
}

func (r *Replica) soundAppend(m *Message) bool {
	term := max(m.LogTerm, 1)
	for _, e := range m.Entries {
		if e.Term < term || e.Term > m.Term {
			return false
		}
		term = e.Term
	}
	if m.Index < r.commit || !r.log.holds(logPoint{m.LogTerm, m.Index}) {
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

// round answers a leader's question with this replica's term. Most rounds do
// not go through Raft: a commit index can wait for the next append or heartbeat.
func (r *Replica) round(from Seat, m *Message) {
	if m.Term > r.term || m.Term == r.term && (r.lead != from || m.Flag && m.Commit > r.commit) {
		r.stepRaft(from, m)
		r.drain(nil)
	}
	r.tell(from, &Message{Type: RoundAck, Answers: r.answering, Term: r.term, Commit: r.commit, Flag: m.Flag})
}

// acknowledged counts a follower's answer for the reads that it confirms, and passes
// Raft those that concern the log or the term.
func (r *Replica) acknowledged(from Seat, m *Message) {
	if r.leads() && m.Term == r.term {
		p := &r.peers[from]
		p.commit = max(p.commit, m.Commit)
		if m.Type == AppendAck && !m.Flag {
			p.match = max(p.match, m.Index)
		}
		r.confirm(m.Answers)
		if m.Type == AppendAck && m.Flag && m.Index <= p.match {
			// It is late, or a rogue has made the two logs differ. Raft would resend
			// at once, and be rejected again, for ever.
			return
		}
	}
	if m.Type == AppendAck || m.Flag || m.Term > r.term {
		r.quiet = m.Type == AppendAck && !m.Flag
		r.stepRaft(from, m)
		r.drain(nil)
		r.quiet = false
	}
}

// ballot lets Raft answer a request for a vote, unless the candidate is below this
// replica's floor (R14) or is barred.
func (r *Replica) ballot(from Seat, m *Message) {
	if from == r.lead && m.Term > r.term {
		r.forget() // the leader itself says that it no longer leads
	}
	if r.belowFloor(logPoint{m.LogTerm, m.Index}) {
		r.refuse(BelowFloor)
		return
	}
	if r.peers[from].barred {
		r.refuse(Barred)
	} else {
		r.stepRaft(from, m)
		r.drain(nil)
	}
	if r.leads() && m.Type == PreVote {
		// An idle leader sends nothing, so remind the doubter.
		r.ask(from, true)
	}
}

// offered steps a snapshot that needs no state, and keeps any other for Install.
func (r *Replica) offered(in *Input) {
	m := in.Message
	if m.Term < r.term || m.Index <= r.commit || r.log.holds(logPoint{m.LogTerm, m.Index}) {
		r.stepRaft(in.Seat, m)
	} else {
		r.offer = in
		r.stepRaft(in.Seat, &Message{Type: Round, Term: m.Term})
	}
	r.drain(nil)
}

func (r *Replica) forget() {
	r.check(r.node.ForgetLeader())
	r.drain(nil)
}
