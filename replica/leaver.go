package replica

// A move that is marked may wait for hours to take effect, as for an arbiter that is silent. So that the shard has three
// copies meanwhile, its leader may send the leaver what the two stayers have committed without it. That goes past Raft, which
// hears nothing of the leaver's log, and so the leaver helps to commit nothing.
//
// It is sent no entry that is not committed. So if it has the mark then it has committed that, and knows to stand aside.

func (r *Replica) hasMark() bool {
	return r.Vacating() != nil && r.orders.mark == r.edition.Roster.Number+1
}

// StandsAside reports whether this replica is the leaver, and has been sent the mark. It only keeps a copy, and never stands for election.
func (r *Replica) StandsAside() bool { return r.hasMark() && Seat(r.Vacating().Seat) == r.seat }

// keepsUp reports whether a seat is the leaver, and may be sent what is committed.
func (r *Replica) keepsUp(seat Seat) bool { return r.leads() && r.Marked() && r.parted(seat) }

// keepUp sends the leaver the committed entries that follow its commit index, or a snapshot if those are dropped.
func (r *Replica) keepUp(leaver Seat) {
	from := r.peers[leaver].commit
	if from >= r.commit {
		return
	}
	m := &Message{Type: Offer, Term: r.term, Index: r.rootIndex, Root: r.root, Table: r.rootTable}
	if r.log.reaches(from) {
		m = &Message{Type: Append, Term: r.term, Index: from, Commit: r.commit}
		for index, end := from+1, r.log.batchEnd(from+1, r.commit+1); index < end; index++ {
			e := r.log.at(index)
			m.Entries = append(m.Entries, LogEntry{e.term, e.data})
		}
	}
	m.LogTerm, m.LogHash = r.log.termAt(m.Index), r.log.pointAt(m.Index).Hash
	r.address(leaver, m)
}

// keptUp takes the leaver's answer. If that has stood in vain, it can follow only once a later term has begun.
func (r *Replica) keptUp(leaver Seat, ack *Message) {
	if r.peers[leaver].commit = ack.Commit; ack.Term > r.term {
		r.stepRaft(leaver, ack)
		r.drain(nil)
	}
}
