package model

// This file is the receipt in two hops. The leader signs a claim: some results, its term, and the stream
// of the follower that may acknowledge them. That follower hands the client the claim and its own
// acknowledgement, so the client accepts a signature that no replica has verified.

// terms is what is known of one stream of the rogue's.
type terms struct {
	invented uint8 // the lowest term of an acknowledgement that it gave a client and never logged, or 0
	shown    uint8 // the highest term of a message that an honest replica has acted on
}

// claims reports whether a leader lets a seat answer clients. It must have seen that stream take part
// in Raft: one that has not joined is not known to the third replica, which may still hear an earlier one.
func (r *run) claims(me *replica, s seat) bool {
	known := &me.peers[s]
	return known.hears.incarnation != 0 && (known.joined == known.hears || r.has(ClaimNamesAnyStream))
}

// claimSteps signs a claim whose append is lost, or reaches a rogue that acknowledges it without logging anything.
func (r *run) claimSteps(p process, next func(run)) {
	me := &r.replicas[p]
	if me.status != leader || me.log.termAt(me.log.length()) != me.term {
		return
	}
	for s := range noSeat {
		named := me.peers[s].hears
		if s == me.seat || !r.claims(me, s) || !me.hears(s, named) {
			continue
		}
		n := *r
		n.logEntry(p)
		n.replicas[p].peers[s].claimed = me.log.last()
		if r.telling {
			n.tell(p, "signs a claim on %v for %s%v, and the append goes no further", me.log, r.name(holder(s, me.roster)), named)
		}
		next(n)
		if r.Rogue && s == thirdSeat && !r.convicted {
			n.invent(p, named)
			next(n)
		}
	}
}

func (r *run) invent(p process, named stream) {
	me, t := &r.replicas[p], &r.rogueTerms[named.incarnation]
	if t.invented == 0 || me.term < t.invented {
		t.invented = me.term
	}
	if r.telling {
		r.story += "R" + named.String() + " gives a client that claim, with an acknowledgement that it never logs\n"
	}
	r.acceptResults(&message{hasResults: true, log: me.log, read: me.log.length(), accepted: r.accepted})
}

// noteClientHolds is a client keeping a follower's acknowledgement. It may be all that anyone sees of a branch.
func (r *run) noteClientHolds(p process) {
	if b := &r.branches[p]; r.isRogue(p) && !r.has(ClientShowsNothing) {
		b.shown |= b.forked &^ b.unseen
	}
}

// noteTerm is an honest replica keeping a message of the rogue's, to compare with what clients hand over.
func (r *run) noteTerm(m *message) {
	if r.isRogue(m.from) {
		t := &r.rogueTerms[m.sender.incarnation]
		t.shown = max(t.shown, m.term)
	}
}

// regressionIsProvable reports whether a client holds an invented acknowledgement, and a replica a message of a
// higher term in the same stream. If the acknowledgement has the earlier position the two are a fork, and if not,
// the stream's term has gone back. It takes a client that hands its receipt over while the replica has its record.
func (r *run) regressionIsProvable() bool {
	for _, t := range r.rogueTerms {
		if t.invented != 0 && t.invented < t.shown {
			return !r.has(NoRegressionProof | ClientShowsNothing)
		}
	}
	return false
}

// claimedFor returns the end of all that a seat may have acknowledged to clients behind this replica's back.
func (r *run) claimedFor(me *replica, s seat) point {
	if r.has(FloorOmitsClaims) {
		return 0
	}
	return min(me.peers[s].claimed, me.log.last())
}

// floorWithClaims is what replaces a point that was claimed, which may have been committed since.
func (r *run) floorWithClaims(me *replica, s seat) point {
	return max(r.floorFor(me, s), r.claimedFor(me, s))
}

// takeClaims adds what a grant says was claimed to a joining replica's floor. Such a point may be on its issuer's
// disk alone, so it is kept apart, and that seat's next grant replaces it. But a replica that has lost data may
// itself have held it, and then must wait.
func (r *run) takeClaims(me *replica, s seat) {
	known := &me.peers[s]
	known.owed = known.grant.claimed
	if r.has(ClaimedFloorStays) || me.lostData && !r.has(LostDataForgetsClaims) {
		me.floor, known.owed = max(me.floor, known.owed), 0
	}
}

// wholeFloor returns the least log that a replica may vote for.
func (r *replica) wholeFloor() point {
	return max(r.floor, r.peers[0].owed, r.peers[1].owed, r.peers[2].owed)
}

// awaitsClaimed reports whether the floor of an honest holder is beyond every honest log, by the rogue's claim.
func (r *run) awaitsClaimed() bool {
	var longest, owed point
	for _, p := range r.honestHolders() {
		me := &r.replicas[p]
		longest, owed = max(longest, me.log.last()), max(owed, me.peers[thirdSeat].owed)
	}
	return r.Rogue && !r.convicted && owed > longest
}
