package model

// This file is the rule of descent, with the snapshots and skips that call for it. Only a scenario with Snapshots has them.
//
//   - What is committed only grows. A replica installs a snapshot only if it continues what the replica has committed.
//   - A join grant names an anchor, which is its issuer's commit. The newcomer takes no log that misses it.
//   - A witness confirms only what it has seen both other seats commit, each in the stream that it hears now.
//
// A rogue's anchor could only hold a replica up, and a rogue can be seen to commit anything. So the model
// keeps only what each honest replica knows of the other.

// A descent is what an honest replica keeps for that rule.
type descent struct {
	anchor raftLog // until it has committed that
	// seen is the records that the other honest replica has committed, as far as this one has replayed its stream seenIn.
	seen   raftLog
	seenIn stream
	// certified is the rogue's processes that continue a checkpoint which this witness signed before it skipped.
	certified processSet
	aside     aside
}

// honestPeer returns the other of the two honest replicas beside a rogue.
func honestPeer(p process) process { return first + second - p }

// keepsDescent reports whether a process has a descent.
func (r *run) keepsDescent(p process) bool { return r.Snapshots && !r.isRogue(p) }

func (r *run) forgetDescent(p process) {
	if r.keepsDescent(p) {
		r.descents[p] = descent{certified: r.descents[p].certified} // the rogue has the certificates
	}
}

// onlyConfirmedCounts reports whether two seats may fail, which leaves no promise for what has not passed Confirm.
func (r *run) onlyConfirmedCounts() bool { return r.Snapshots && r.Losses+r.Reminders > 0 }

// snapshotSteps has a leader offer any part of what it has committed.
func (r *run) snapshotSteps(p, to process, next func(run)) {
	me := &r.replicas[p]
	for index := me.commit; index > 0 && r.keepsDescent(to); index-- {
		n := *r
		m := n.compose(snapshotOffer, p, to)
		m.log, m.commit = me.log.upTo(index), index
		n.send(m, next)
	}
}

// onSnapshot installs a snapshot. To follow the log's hash back from its end tells a replica all that an append would.
func (r *run) onSnapshot(m *message) (message, bool) {
	me := &r.replicas[m.to]
	if m.commit <= me.commit {
		return message{}, false
	}
	acked := max(me.peers[firstSeat].acked, me.peers[secondSeat].acked, me.peers[thirdSeat].acked)
	looksSound := acked < m.log.last() && m.log.termAt(m.commit) >= me.log.termAt(me.commit)
	if trusted := r.has(NoDescent) || r.has(SnapshotJudgedByAcks) && looksSound; trusted {
		me.commit = min(me.commit, me.log.shared(m.log))
	}
	return r.onAppend(m)
}

// keepCertificate lets the rogue keep a certificate of the branch that a witness is about to skip from.
func (r *run) keepCertificate(witness process, known *peer) {
	if r.keepsDescent(witness) && known.forked != 0 {
		r.descents[witness].certified |= known.verified
	}
}

// hasOldCertificate reports whether the rogue can have a witness skip to a branch that the other witness has left.
func (r *run) hasOldCertificate(p, witness process) bool {
	return r.keepsDescent(witness) && r.descents[honestPeer(witness)].certified.has(p)
}

// anchorFor returns the anchor that a grant names.
func (r *run) anchorFor(issuer, newcomer process) raftLog {
	if !r.keepsDescent(issuer) || !r.keepsDescent(newcomer) || r.has(NoAnchor) {
		return raftLog{}
	}
	return r.replicas[issuer].committed()
}

func (r *run) takeAnchor(grant *message) {
	if r.keepsDescent(grant.from) && r.keepsDescent(grant.to) {
		r.descents[grant.to].anchor = grant.log
	}
}

// missesAnchor reports whether a log is seen to miss a replica's anchor. That is only a term, an index and a hash,
// so a shorter log shows it only by a later term.
func (r *run) missesAnchor(p process, log raftLog) bool {
	if !r.keepsDescent(p) {
		return false
	}
	anchor := r.descents[p].anchor
	if log.length() >= anchor.length() {
		return !log.extends(anchor)
	}
	return log.termAt(log.length()) > anchor.termAt(anchor.length())
}

// confirmSingly has each witness replay the other's stream and confirm, as early as it can. The rogue may be the
// client's second witness, so the word of one is enough. The two commits need never have existed at one time.
func (r *run) confirmSingly() {
	if !r.Snapshots {
		return
	}
	for _, p := range r.honestHolders() {
		me, other, d := &r.replicas[p], &r.replicas[honestPeer(p)], &r.descents[p]
		heard, theirs := me.peers[other.seat].hears, other.committed().records()
		if d.seenIn != heard && !r.has(ConfirmsAlone) {
			d.seen = raftLog{}
		}
		if d.seenIn = heard; other.stream == heard && !d.seen.extends(theirs) {
			d.seen = theirs
		}
		r.passConfirm(d.seen.upTo(d.seen.shared(me.committed().records())))
		if me.committed().extends(d.anchor) {
			d.anchor = raftLog{}
		}
	}
}
