package model

// This file is rules A and D: what a witness can replay, and when two witnesses can prove a fork.
//
// A rogue can pad a stream with entries that do nothing, so it chooses which of two branches is ahead.
// The model therefore keeps no positions, only who descends from what.

// A branch says how one of the rogue's processes stands to the others.
type branch struct {
	split  [processes]uint8 // the incarnation of the stream in which it split from each
	forked processSet       // those from which it has differed within that stream
	unseen processSet       // of those, where a witness began beyond the entries that differ
	shown  processSet       // those from which it differs in an entry that an honest replica holds
}

// A route is how a witness gets from the last entry that it verified to a new one.
type route uint8

const (
	noRoute    route = iota // the entry is not part of a correct run that it can follow
	byReplay                // onwards from its last entry, from a blank opening, or from its first certificate
	bySkip                  // from a checkpoint on another branch, signed by the other present witness
	byOutsider              // from a checkpoint that an outside witness has signed
	byOwnWord               // from a checkpoint that only the sender has signed
)

// An audit is what it takes, and what it does, for the receiver to verify one message.
type audit struct {
	route  route
	heirs  processSet // the processes whose history includes the message
	forked processSet // the sender's branch.forked
}

// logEntry notes that a process has added an entry to its stream.
func (r *run) logEntry(p process) {
	if !r.isRogue(p) {
		return
	}
	b := &r.branches[p]
	for other, incarnation := range b.split {
		if incarnation == r.replicas[p].stream.incarnation {
			b.forked |= only(process(other))
		}
	}
}

func (r *run) planAudit(from, to process) audit {
	return audit{route: r.routeTo(from, to), heirs: only(from), forked: r.branches[from].forked}
}

// routeTo says how a witness can verify the newest entry of a process.
func (r *run) routeTo(p, witness process) route {
	sender, me := &r.replicas[p], &r.replicas[witness]
	known := &me.peers[sender.seat]
	newLine := sender.line.number > r.knownNumber(known)
	switch {
	case r.isRogue(witness) || known.verified.has(p):
		return byReplay
	case newLine && r.useOutsider && (me.status == joining || r.has(OutsiderServesNewLine|AnyFirmCertifies)):
		return byOutsider
	case newLine:
		return byReplay
	}
	// The witness's last entry is not in this history. It is still on the line, which has no hashes,
	// if the process forked that very stream.
	b := &r.branches[p]
	var rivals processSet
	for other, incarnation := range b.split {
		if incarnation == known.hears.incarnation {
			rivals |= only(process(other)) & b.forked
		}
	}
	switch {
	case rivals == 0 && r.has(NoRuleC|NoLineCheck):
		return byReplay
	case r.otherWitnessCertifies(p, witness, rivals), rivals != 0 && r.hasOldCertificate(p, witness):
		return bySkip
	case rivals != 0 && r.useOutsider && r.has(AnyFirmCertifies):
		return byOutsider
	}
	return noRoute
}

// otherWitnessCertifies reports whether the other present witness has signed a checkpoint
// in the history of a process, beyond its fork from one of some rivals.
func (r *run) otherWitnessCertifies(p, witness process, rivals processSet) bool {
	me, audited := &r.replicas[witness], r.replicas[p].seat
	other := &r.replicas[r.holder(remaining(me.seat, audited), me.roster)]
	theirs := &other.peers[audited]
	if !theirs.verified.has(p) || theirs.forked&rivals == 0 || theirs.verified&me.peers[audited].verified != 0 {
		return false
	}
	signedBeforeRestart := other.lineJoined && theirs.skipped == 0
	return other.serving() || signedBeforeRestart || r.has(JoiningWitnessCertifies)
}

// verifiable is rule A's filter, with rule D's.
func (r *run) verifiable(m *message) bool {
	switch m.audit.route {
	case noRoute:
		return r.has(NoRuleA)
	case byOwnWord:
		return r.has(NoRuleA | NoRuleD)
	}
	return true
}

// verify records that the receiver has replayed a message.
func (r *run) verify(m *message) {
	r.logEntry(m.to)
	if r.isRogue(m.to) {
		return
	}
	from := r.replicas[m.from].seat
	known, b := &r.replicas[m.to].peers[from], &r.branches[m.from]
	if m.line != known.line {
		known.skipped = 0
	}
	switch m.audit.route {
	case bySkip:
		r.leaveBranch(known.verified, m.from)
		r.keepCertificate(m.to, known)
		r.tell(m.to, "skips to a checkpoint that the other witness signed")
	case byOutsider:
		b.unseen |= m.audit.forked &^ b.shown
		known.skipped = m.audit.forked
		r.tell(m.to, "starts its replay at a checkpoint that an outside witness signed")
	}
	b.shown |= m.audit.forked &^ b.unseen
	known.verified, known.forked = m.audit.heirs, m.audit.forked
	// A replica acts only on entries beyond the last that it acted on.
	if d := &r.delayed; d.kind != noMessage && d.to == m.to && r.replicas[d.from].seat == from {
		*d = message{}
	}
}

// leaveBranch is a witness skipping from one branch to another. It keeps its last authenticator of the
// old one, which the other witness has passed on the new one.
func (r *run) leaveBranch(old processSet, to process) {
	for p := range processes {
		switch b := &r.branches[p]; {
		case !old.has(p):
		case r.has(SwapNewestOnly):
			b.shown &^= only(to)
		default:
			b.shown |= b.forked & only(to)
		}
	}
}

// forkIsProvable reports whether honest replicas hold two entries for one position of one stream,
// so that swapping positions and hashes yields a proof.
func (r *run) forkIsProvable() bool {
	if r.convicted || r.copies == 0 {
		return r.convicted
	}
	for p := third; p < processes; p++ {
		for q := p + 1; q < processes; q++ {
			if r.branches[p].shown.has(q) && r.branches[q].shown.has(p) {
				return true
			}
		}
	}
	return false
}

// inherit gives one process the history of another, wherever an entry is remembered.
// With no process to inherit from, its history is empty.
func (r *run) inherit(p process, from processSet) {
	update := func(s *processSet) {
		inherits := *s&from != 0
		*s &^= only(p)
		if inherits {
			*s |= only(p)
		}
	}
	for q := range r.replicas {
		for s := range r.replicas[q].peers {
			other := &r.replicas[q].peers[s]
			update(&other.verified)
			if other.grant.through != everyProcess {
				update(&other.grant.through)
			}
		}
	}
	update(&r.descents[first].certified)
	update(&r.descents[second].certified)
	update(&r.delayed.audit.heirs)
	if r.delayed.grant.through != everyProcess {
		update(&r.delayed.grant.through)
	}
}
