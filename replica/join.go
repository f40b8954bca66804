package replica

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A server cannot know that its disk is an old copy, and a rogue may run several processes
// under one key. So every start opens a new stream, with a higher number, which takes no part
// in Raft until both other seats have granted its request to join. A replica hears only the
// highest-numbered stream that it knows of each seat. Once a stream has joined, then, neither
// of the others will hear an earlier one again.
//
// From the two grants a stream also learns every term that its server may have voted in, and a
// floor: a place in the Raft log at or beyond every entry that was committed with its help. It
// never votes for a log that is behind its floor. A floor has no hash, so against a fork a grant also names an anchor (descent.go).
//
// A planned stop needs only one grant, so that one firm can restart while another is down. A replica
// that has joined may end its stream with a farewell that names a peer. The stream that continues it
// knows that its disk lacks nothing, unless an earlier one continued from there too. That peer would have
// had to let the earlier one join, and then will not hear this one. So its grant is enough, if it has joined itself.

// membership is a replica's standing in its shard.
type membership byte

const (
	outside membership = iota // it has no seat, or its log does not lead up to the roster that gives it one
	joining                   // it lacks a join grant
	joined
	retired // it has said farewell, and its stream does nothing more
)

// A Line identifies the list of a server's streams from a blank opening on, each with the
// position at which the next took over. A witness uses it to check that a new stream carries on
// from what it has verified, without replaying all that lies between.
type Line struct {
	Start uint64 // the number of the stream that opened blank
	Hash  wire.Hash
}

// Next returns the line after a stream has opened, following the entry at handover.
func (l Line) Next(handover uint64, stream chain.StreamID) Line {
	return Line{Start: l.Start, Hash: wire.Sum(stream.Append(wire.AppendUint(l.Hash[:], handover)))}
}

// Append appends the line's encoding.
func (l *Line) Append(b []byte) []byte { return append(wire.AppendUint(b, l.Start), l.Hash[:]...) }

// Read decodes the line.
func (l *Line) Read(r *wire.Reader) { l.Start, l.Hash = chain.ReadNumber(r), r.Hash() }

// open starts a stream, as a follower with no grants.
func (r *Replica) open(in *Input) {
	if in.Stream.Number <= r.stream.Number || !in.Blank() && (r.opened == 0 || in.Continues != r.stream) {
		r.err = ErrOutOfTurn
		return
	}
	switch {
	case in.Blank():
		r.empty(in)
	case in.GivesWay:
		r.giveWay()
	case in.Fallback != nil:
		r.fallBack(in.Fallback)
	}
	if r.err != nil {
		return
	}
	r.stream, r.line, r.opened = in.Stream, r.line.Next(r.position-1, in.Stream), r.position
	if r.membership != retired {
		r.farewell = NoSeat
	}
	r.membership = min(r.membership, joining)
	r.lead, r.quick, r.offer, r.pending = NoSeat, NoSeat, nil, pending{}
	r.candidacy, r.transfer = notStanding, transfer{}
	for seat := range r.peers {
		p := &r.peers[seat]
		p.grant, p.progress = nil, progress{}
	}
	r.checkpoint()
}

// empty gives up the log and the records for an opening. There is no other way to give up
// a committed entry, so a replica that does must join again.
func (r *Replica) empty(opening *Input) {
	if r.keeper != nil && r.log.lastIndex() > 0 {
		r.giveUp(0)
		if err := r.keeper.Discarded(); err != nil {
			r.fail(err)
		}
	}
	r.kept = kept{line: Line{Start: opening.Stream.Number}, lost: opening.Lost, term: 1, farewell: NoSeat, vote: NoSeat, lead: NoSeat, rootTable: new(table).encode()}
	if r.goBy(*opening.Edition); slices.Contains(r.edition.Roster.Seats[:], r.gate.Server) {
		r.membership = joining
	}
}

func (r *Replica) belowFloor(candidate logPoint) bool { return candidate.behind(r.floor) }

func (r *Replica) requestJoin(seat Seat) { r.tell(seat, &Message{Type: JoinRequest, Lost: r.lost}) }

// hear turns to a stream of another seat's, unless it knows one with as high a number. It
// reports whether that is the stream which it hears from now on.
func (r *Replica) hear(seat Seat, stream chain.StreamID) bool {
	p := &r.peers[seat]
	if stream.Number <= p.stream.Number {
		return stream == p.stream
	}
	*p = peer{stream: stream, acked: p.acked, anchor: p.anchor}
	if r.offer != nil && r.offer.Seat == seat {
		r.offer = nil
	}
	if r.lead == seat {
		r.forget()
	} else if r.leads() {
		r.rebuild() // so that Raft forgets what the earlier stream held
	}
	return true
}

// grantJoin answers a join request, as often as it is asked.
func (r *Replica) grantJoin(in *Input) {
	if !r.hear(in.Seat, in.Stream) {
		r.refuse(NotCurrent)
		return
	}
	if p := &r.peers[in.Seat]; in.Message.Lost && r.predatesWaiver(p.anchor) {
		p.anchor = Anchor{}
	}
	floor, third := r.floorFor(in.Seat), &r.peers[r.seat.Third(in.Seat)]
	r.tell(in.Seat, &Message{
		Type: JoinGrant, Answers: in.Position, Term: r.term, Index: floor.index, LogTerm: floor.term,
		Third: third.stream, Waives: third.condemned, Anchor: r.OwnAnchor(),
		Lost: r.lost, Joined: r.membership == joined, GaveWay: r.HasFallback(),
	})
}

// floorFor returns a point at or beyond every entry that this seat and another
// committed together. If this one led, that is within its commit index; if the
// other led, within what this one acknowledged to it; and if this one has lost its
// own disk since, within its floor.
//
// The end of the log would be safe too, but it may be an entry that no other disk
// holds. With this disk lost, nobody could ever reach that floor again.
func (r *Replica) floorFor(seat Seat) logPoint {
	acked := r.peers[seat].acked
	if last := r.log.last(); last.behind(acked) {
		acked = last // what was overwritten was never committed
	}
	floor := r.log.point(r.commit).orLater(acked)
	if r.peers[r.seat.Third(seat)].condemned && r.belowFloor(r.log.last()) {
		return floor // this replica's own may be the rogue's work: see questionFloor
	}
	return floor.orLater(r.floor)
}

func (r *Replica) granted(in *Input) {
	switch m := in.Message; {
	case m.LogTerm > m.Term:
		r.refuse(Unsound)
	case !r.hear(in.Seat, in.Stream):
		r.refuse(NotCurrent)
	case r.membership == joining:
		r.peers[in.Seat].grant = m
		r.tryJoin()
	case r.waives(in.Seat, m) && !r.lostWith(m):
		r.floor = logPoint{m.LogTerm, m.Index}
		r.keepAnchor(in.Seat, m.Anchor)
	}
}

// lostWith reports whether both this replica and a grant's issuer have lost data. Neither then knows
// what they committed together, and the shard must wait for one to be refilled, or for the firms to accept that.
func (r *Replica) lostWith(grant *Message) bool { return r.lost && grant.Lost }

// gaveWayWith reports whether both this replica and a seat's have given way, as two old copies do after a restore.
// Neither has lost anything that it did not mean to, so the third seat's floor is all that they need.
func (r *Replica) gaveWayWith(seat Seat) bool {
	grant := r.peers[seat].grant
	return grant != nil && grant.GaveWay && r.HasFallback()
}

// pairs reports whether a seat's grant may be one of the two.
func (r *Replica) pairs(seat Seat) bool { return r.counts(seat) || r.gaveWayWith(seat) }

// counts reports whether a seat has granted, and no loss of data stands in the way.
func (r *Replica) counts(seat Seat) bool {
	grant := r.peers[seat].grant
	return grant != nil && !r.lostWith(grant)
}

// noteRefill ends a loss once the log has reached the floor. To have joined is not enough:
// a floor only says what the log lacks, and a proof can waive it.
func (r *Replica) noteRefill() {
	if r.membership < joined || r.belowFloor(r.log.last()) {
		return
	}
	if r.lost = false; r.log.lastIndex() > 0 { // with no floor at all, the fallback may be the last copy
		r.dropFallback()
	}
}

// condemn does without a seat whose holder is proven guilty.
func (r *Replica) condemn(seat Seat) {
	r.peers[seat].condemned, r.peers[seat].grant = true, nil
	r.tryJoin()
	r.questionFloor()
}

// waives reports whether a seat's grant is enough alone, as both its issuer and this replica hold a
// proof against the third seat. A proof is too large to log, so it takes the word of both.
func (r *Replica) waives(seat Seat, grant *Message) bool {
	return grant.Waives && r.peers[r.seat.Third(seat)].condemned
}

// questionFloor asks for a new join grant if a floor that is in the way may have come from a seat
// that is proven guilty. A rogue that forks can give one that no honest log reaches. A grant that
// waives the rogue's replaces the floor: every election then takes both other replicas, and the
// longer log of the two wins.
//
// To condemn a seat must not be enough. Any local event is a correct run, so a rogue could condemn an
// honest seat, shed its own floor, and vote for a log that lacks what the two committed.
func (r *Replica) questionFloor() {
	if r.membership != joined || !r.belowFloor(r.log.last()) {
		return
	}
	for _, seat := range r.others() {
		if !r.peers[seat].condemned && r.peers[r.seat.Third(seat)].condemned {
			r.requestJoin(seat)
		}
	}
}

// tryJoin joins if the grants at hand are enough.
func (r *Replica) tryJoin() {
	if r.membership != joining {
		return
	}
	first, second := r.others()[0], r.others()[1]
	a, b := &r.peers[first], &r.peers[second]
	switch {
	// Each grant must name the other's issuer, or one could be from a process that the other has stopped hearing.
	case r.pairs(first) && r.pairs(second) && a.grant.Third == b.stream && b.grant.Third == a.stream:
		r.join(a.grant, b.grant)
	case r.farewell != NoSeat && r.counts(r.farewell) && r.peers[r.farewell].grant.Joined:
		r.join(r.peers[r.farewell].grant)
	case r.counts(first) && r.waives(first, a.grant):
		r.floor = logPoint{}
		r.join(a.grant)
	case r.counts(second) && r.waives(second, b.grant):
		r.floor = logPoint{}
		r.join(b.grant)
	}
}

// firstTerm returns the lowest term of a roster's waiver. The shard may have gone on without disks that had
// reached later terms than those which are left. A copy of one must never win an election over what was written since.
func firstTerm(roster charter.Roster) uint64 { return roster.Waiver() << 32 }

func (r *Replica) join(grants ...*Message) {
	for _, grant := range grants {
		r.term, r.floor = max(r.term, grant.Term), r.floor.orLater(logPoint{grant.LogTerm, grant.Index})
	}
	r.term = max(r.term, firstTerm(r.edition.Roster))
	r.membership, r.farewell = joined, NoSeat
	r.vote = r.seat // no vote is left in this term
	for _, seat := range r.others() {
		if grant := r.peers[seat].grant; grant != nil {
			r.cutTailFor(grant.Anchor)
			r.keepAnchor(seat, grant.Anchor)
		}
		r.peers[seat].grant = nil
	}
	r.rebuild()
}

// sayFarewell ends the stream's part in Raft.
func (r *Replica) sayFarewell(to Seat) {
	r.standDown()
	r.membership, r.farewell = retired, to
	r.rebuild()
}
