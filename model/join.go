package model

// This file is rule C: streams, lines, join grants, floors and farewells.

// openIntact starts a stream that continues from the end of the disk.
func (r *run) openIntact(p process, number uint8) {
	me := &r.replicas[p]
	r.incarnations[me.seat]++
	me.stream = stream{number, r.incarnations[me.seat]}
	if me.running() { // only the stream that follows a farewell may use it
		me.dropFarewell()
	}
	me.status = joining
	me.dropGrants()
}

// openBlank starts a new line, with an empty log. What the replica knows of its peers stays.
func (r *run) openBlank(p process, number uint8, lostData bool) {
	me := &r.replicas[p]
	if r.has(BlankKeepsName) && me.stream.incarnation != 0 && !r.isRogue(p) {
		r.tell(p, "opens blank under the same name, and signs its first position again")
		r.broken = NeverFramed
	}
	*me = replica{seat: me.seat, roster: me.roster, peers: me.peers, lostData: lostData}
	for s := range me.peers {
		me.peers[s].acked = 0
	}
	me.dropFarewell()
	r.openIntact(p, number)
	me.line = me.stream
	r.inherit(p, 0)
	r.branches[p] = branch{shown: r.branches[p].shown}
}

func (r *replica) dropGrants() {
	for s := range r.peers {
		r.peers[s].grant = grant{}
	}
}

func (r *run) requestJoin(from, to process) message {
	m := r.compose(joinRequest, from, to)
	m.term = 0
	m.lineJoined, m.grant.lostData = r.replicas[from].lineJoined, r.replicas[from].lostData
	return m
}

// outranks reports whether a replica may hear a stream: it is the one that it hears, or has a higher number.
func (r *run) outranks(s stream, known *peer) bool {
	return s == known.hears || s.number > r.knownNumber(known) || r.has(NoRuleC)
}

func (r *run) knownNumber(known *peer) uint8 {
	if r.has(BlankKnowsNoNumbers) {
		return known.granted.number
	}
	return known.hears.number
}

func (r *run) onJoinRequest(m *message) (message, bool) {
	me, from := &r.replicas[m.to], r.replicas[m.from].seat
	known := &me.peers[from]
	otherLine := known.line.incarnation != 0 && known.line.incarnation != m.line.incarnation
	hidesLoss := !m.lineJoined && !m.grant.lostData && !r.has(NoRuleC|NoLostData|TwoBlanksStop)
	switch {
	case otherLine && (hidesLoss || r.has(OtherLineRefused)), !r.verifiable(m):
		return r.refuse(m, true)
	case !r.outranks(m.sender, known):
		return r.refuse(m, false)
	case r.has(GrantsOnce) && m.sender == known.hears:
		return message{}, false
	}
	r.verify(m)
	known.hears, known.line, known.granted = m.sender, m.line, m.sender

	answer := r.compose(joinGrant, m.to, m.from)
	other := &me.peers[remaining(me.seat, from)]
	answer.term = 0
	answer.grant = grant{
		issuer: me.stream, third: other.hears, through: other.verified, forked: other.forked,
		term: me.term, floor: r.floorFor(me, from), lostData: me.lostData, joined: r.Farewells && me.serving(),
	}
	answer.log = r.anchorFor(m.to, m.from)
	if r.isRogue(m.to) {
		answer.grant.through, answer.grant.forked = everyProcess, 0 // it names whatever entry suits it
	}
	if r.has(GrantNamesGranted) {
		answer.grant.third = other.granted
	}
	if r.has(TwoBlanksStop) {
		answer.grant.lostData = !me.lineJoined
	}
	return answer, true
}

// floorFor returns a point at or beyond all that a replica and another seat have committed together.
func (r *run) floorFor(me *replica, s seat) point {
	floor := max(me.log.pointAt(me.commit), me.floor)
	switch {
	case r.has(NoFloor):
		return 0
	case r.has(FloorIsCommitIndex):
		return floor
	case r.has(FloorIsEndOfLog):
		return max(floor, me.log.last())
	}
	return max(floor, min(me.peers[s].acked, me.log.last()))
}

// refuse shows the sender of a request a signature of its own. A rogue pays no heed: it opens streams when it likes.
func (r *run) refuse(m *message, lostData bool) (message, bool) {
	return message{
		kind: joinRefusal, from: m.to, to: m.from, roster: m.roster,
		sender: r.replicas[m.to].stream, receiver: m.sender,
		shown: r.replicas[m.to].peers[r.replicas[m.from].seat].hears.number, lostData: lostData,
	}, !r.isRogue(m.from)
}

func (r *run) onJoinRefusal(m *message) {
	me := &r.replicas[m.to]
	number := max(me.stream.number, m.shown) + 1
	switch {
	case r.has(StopsAtHigherNumber) && m.shown > me.stream.number:
		me.status = stopped
		r.tell(m.to, "stops")
	case m.lostData:
		r.setAside(m.to, false)
		r.openBlank(m.to, number, !r.has(NoLostData|TwoBlanksStop))
		r.tell(m.to, "has lost data, and opens blank")
	default:
		r.openIntact(m.to, number)
		r.tell(m.to, "opens above that number")
	}
}

func (r *run) onJoinGrant(m *message) bool {
	me, from := &r.replicas[m.to], r.replicas[m.from].seat
	known := &me.peers[from]
	if me.status != joining || !r.verifiable(m) || !r.outranks(m.sender, known) {
		return false
	}
	r.verify(m)
	known.hears, known.line = m.sender, m.line
	known.grant = m.grant
	r.takeAnchor(m)
	other := &me.peers[remaining(me.seat, from)]
	switch {
	case r.Waiver && me.lostData && m.grant.lostData: // two losses wait, even after a proof
	case r.convicted:
		r.join(m.to, known.grant, known.grant) // the proof waives the rogue's grant
	case r.grantsCount(m.to, known, other):
		r.join(m.to, known.grant, other.grant)
	case known.farewell && m.grant.joined:
		me.dropGrants()
		r.join(m.to, m.grant, m.grant)
	}
	return true
}

// grantsCount reports whether the grants of two peers count together.
func (r *run) grantsCount(p process, a, b *peer) bool {
	if b.grant.issuer.incarnation == 0 {
		return false
	}
	me := &r.replicas[p]
	waits := me.lostData
	if r.has(TwoBlanksStop) {
		waits = !me.lineJoined && max(a.grant.floor, b.grant.floor) > 0
	}
	if waits && (a.grant.lostData || b.grant.lostData) {
		return false // two losses wait
	}
	if r.has(NoRuleC) {
		return true
	}
	if a.grant.third != b.grant.issuer || b.grant.third != a.grant.issuer {
		return false
	}
	return r.isRogue(p) || r.has(PairByNameAlone) || a.passesThrough(b.grant) && b.passesThrough(a.grant)
}

// passesThrough reports whether the replay of a peer includes the entry that a grant names, or can go on to it.
func (p *peer) passesThrough(g grant) bool {
	entry := g.through
	if p.skipped&^g.forked != 0 {
		return false // the entry is from before the replay began
	}
	bothDead := p.verified == 0 && (entry == 0 || entry == everyProcess) // that line has ended since
	return p.verified&entry != 0 || bothDead
}

func (r *run) join(p process, a, b grant) {
	me := &r.replicas[p]
	for s := range me.peers {
		// Its replay goes on to the entry that the other peer's grant names.
		if known := &me.peers[s]; seat(s) != me.seat && !r.convicted {
			if both := known.verified & me.peers[remaining(me.seat, seat(s))].grant.through; both != 0 {
				known.verified = both
			}
		}
	}
	me.status, me.lineJoined = follower, true
	me.lostData = me.lostData && r.Waiver // where logs are kept aside, a loss lasts until the refill
	r.cutTail(p)
	me.term, me.vote = max(me.term, a.term, b.term), me.seat // no vote is left in that term
	if r.has(VoteInJoiningTerm) {
		me.vote = noSeat
	}
	me.floor = max(me.floor, a.floor, b.floor)
	me.dropGrants()
	me.dropFarewell()
	r.tell(p, "holds its grants, with floor %v", me.floor)
}

// farewellSteps has a replica end its stream with a farewell to either peer.
func (r *run) farewellSteps(p process, next func(run)) {
	me := &r.replicas[p]
	mayRetire := me.serving() || me.status == joining && r.has(FarewellBeforeJoining)
	if !r.Farewells || !mayRetire {
		return
	}
	for s := range noSeat {
		if s != me.seat {
			n := *r
			n.sayFarewell(p, s)
			next(n)
		}
	}
}

func (r *run) sayFarewell(p process, to seat) {
	me := &r.replicas[p]
	r.logEntry(p)
	me.status, me.peers[to].farewell = retired, true
	me.peers[remaining(me.seat, to)].farewell = r.has(FarewellToEitherPeer)
	r.tell(p, "says farewell to %s", r.name(r.holder(to, me.roster)))
}

func (r *replica) dropFarewell() {
	for s := range r.peers {
		r.peers[s].farewell = false
	}
}
