package server

import (
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A shard's holders know of every move, since an honest one has signed it. That fails if a holder may have
// forgotten it (forgetting.go), or if a waiver has left one out. A replica is then in doubt. It is refilled,
// and serves, unless a move is known to be missed (missed.go). But it signs no move, and nothing that it says or witnesses is confirmed.
//
// A doubt ends on the word of those who would know of the move, on a proof that the rogue is elsewhere, or after `grace`.
// No amendment but a restore spares anybody's word, since those who sign it need not know. journal/doubts.md has the argument.

// doubt is a replica's reasons to think that its shard may have moved on without it.
type doubt struct {
	begun   bool // its disk may have lost a move
	present bool // and it has yet to be shown that none was from this roster
	unknown bool // an arbiter may know only an earlier process of this server's (announcing.go)
	// formers are those who have yet to hand over: to say, once out of office, that they know no more than this server.
	formers []charter.Former
	// prospects are those that have yet to hand over in advance, in case a move makes them formers when they are long gone.
	prospects []charter.Former
	words     map[charter.ID]word // the last of each of those
	waived    bool                // some of those are awaited because of a waiver
	since     time.Duration       // when any wait began, or 0
	// vouchedAt is when this server asked the arbiter for its last answer. That ends any doubt from before, also a peer's.
	vouchedAt time.Duration
	// recentWaiver says that a peer may be in doubt because of a waiver, even if this replica no longer is.
	recentWaiver bool
	// leaderSince is when this replica began to wait for such a leader, or 0.
	leaderSince    time.Duration
	warnedOfLeader bool
}

// A word is a former's answer. It has handed over only if it awaits nobody.
type word struct {
	version int
	awaits  []charter.ID
}

// A peerDoubt is what a replica has to do with a peer's doubt.
type peerDoubt struct {
	stream  chain.StreamID // that this replica hears of it
	heardAt time.Duration  // first. A disk is lost between two streams, so before that
	// handedOver is the version up to which it says that all formers have handed over, in the past of that digest.
	handedOver, past uint64
	inAdvance        []charter.ID // the prospects of which it says the same
}

func (s *shard) doubtRow() []byte { return storage.Row(storage.RowForgot, s.id) }

// loadDoubt also begins one, if there is a log that may be old. An empty one is shown to be, by a peer that has let it join.
func (s *shard) loadDoubt() error {
	if err := s.loadAnnouncing(); err != nil {
		return err
	}
	row, err := s.n.Disk.Get(s.doubtRow())
	if s.doubt.begun = row != nil; s.n.forgetting.fresh && s.seated && s.log.Head.Position > 0 {
		s.beginDoubt()
	}
	return err
}

func (s *shard) beginDoubt() {
	s.beginAnnouncing()
	s.n.noteForgetting()
	s.noteCertified(0)
	s.noteIntactFrom(0)
	s.doubt.begun, s.doubt.present = true, true
	s.n.Disk.Set(s.doubtRow(), []byte{1})
	s.peers[0].server.pingAt, s.peers[1].server.pingAt = 0, 0
}

func (s *shard) inDoubt() bool { return s.doubt.present || s.doubt.waived || s.doubt.unknown }

// forgotNothing reports whether this holder is sure that it has forgotten no move from a roster, or from one before it.
func (s *shard) forgotNothing(roster charter.Roster) bool {
	number, told := s.n.forgetting.answered[check{s.n.signer.Member, s.id}]
	return !s.n.forgetting.active || told && number >= roster.Number
}

// lastBeforeWaiver stands for all the rosters to which moves can lead from the present one.
func (s *shard) lastBeforeWaiver() charter.Roster {
	return charter.Roster{Number: s.roster.Number | math.MaxUint32}
}

// heardPeers reports whether the word of both peers shows that this holder had signed no move from any later roster.
// The arbiter's word alone does not, as a later roster may seat its firm. But each takes the help of a peer that knows of it.
func (s *shard) heardPeers() bool {
	self, answered := s.n.signer.Member, s.n.forgetting.answered
	_, heardArbiter := answered[check{self, s.id}]
	heard := func(peer *peerReplica) bool {
		number, told := answered[check{peer.server.id, s.id}]
		then, _ := s.n.charter().Numbered(s.id, number)
		hadNoSeat := !slices.Contains(then.Seats[:], self)
		return told && (hadNoSeat || s.forgotNothing(s.roster) || heardArbiter && number < s.roster.Number)
	}
	return heard(&s.peers[0]) && heard(&s.peers[1])
}

// mayApproveLeaving reports whether this holder has signed no other move. One that has joined would have been shown what it has lost.
func (s *shard) mayApproveLeaving() bool {
	return s.forgotNothing(s.roster) || !s.doubt.present && !s.replica.Outside() && !s.replica.View().Waiting
}

// hasGuiltyArbiter reports whether there is a proof against an arbiter of a roster. Its holders are then honest, and make no fork.
func (s *shard) hasGuiltyArbiter(roster charter.Roster) bool {
	return slices.ContainsFunc(s.n.charter().Arbiters(s.id, roster), s.n.exposed)
}

func (n *Node) exposed(id charter.ID) bool { return n.disputes.State(id) == dispute.Exposed }

// reviewDoubts is called whenever the charter changes or an answer comes, and every second or so.
func (s *shard) reviewDoubts() {
	d, n, now := &s.doubt, s.n, s.n.Host.Now()
	s.reviewMissedMoves()
	if d.formers, d.prospects = nil, nil; s.seated {
		s.reviewProspects()
		formers := s.formers()
		d.recentWaiver = slices.ContainsFunc(formers, func(f charter.Former) bool { return f.Waived })
		d.formers = slices.DeleteFunc(formers, s.spares)
		s.handOverToSelf()
		s.noteStreamsOfPeers(now)
	} else {
		s.endAnnouncing()
	}
	if s.seated && !s.forgotNothing(s.lastBeforeWaiver()) && s.heardPeers() {
		n.noteAnswer(check{n.signer.Member, s.id}, s.lastBeforeWaiver().Number)
		n.noteHeardPeers(s.id, s.roster)
	}
	d.waived = slices.ContainsFunc(d.formers, func(f charter.Former) bool {
		return f.Reseated || f.Waived && s.needs(f) && !s.forgotNothing(f.Roster)
	})
	if s.seated && !d.waived {
		s.noteHeldBack(false)
	}
	if d.begun && (!s.seated || s.forgotNothing(s.lastBeforeWaiver())) {
		d.begun = false
		n.Disk.Delete(s.doubtRow())
	}
	d.present = d.begun && !s.forgotNothing(s.roster) && (s.needsFormers() || !s.hasGuiltyArbiter(s.roster))
	wasUnknown := d.unknown
	if d.unknown = s.unknownToArbiter(); d.unknown && !wasUnknown {
		s.peers[0].server.pingAt, s.peers[1].server.pingAt = 0, 0
	}
	if !s.inDoubt() && !s.doubtsEitherPeer() {
		d.since = 0
	} else if d.since == 0 {
		d.since = now
	}
	s.watchHeldBackLeader(now)
	if d.since == 0 && s.seated && s.enactedWaiver() {
		s.clearWaivers(s.roster.Waiver())
	}
}

// reviewProspects lists those that have yet to answer, and counts the answer of any that has become a former arbiter. That one knew of
// its amendment, and of no later roster, so it has approved no move from this one. Its answer says nothing of a move that a waiver has missed.
func (s *shard) reviewProspects() {
	s.doubt.prospects = slices.DeleteFunc(s.n.charter().Prospects(s.id, s.n.settled.version), func(f charter.Former) bool {
		return s.hasOwnHandover(f) || s.n.exposed(f.ID)
	})
	for _, f := range s.formerArbiters() {
		if s.n.handovers[check{f.ID, s.id}] < f.Until && s.hasAdvanceHandover(f) {
			s.noteHandover(f)
		}
	}
}

func (s *shard) advanceRow(prospect charter.ID) []byte {
	return wire.AppendUint(storage.Row(storage.RowForgot, s.id, 'p'), prospect)
}

// hasAdvanceHandover reports whether a prospect has handed over to this holder, or to both of its peers.
func (s *shard) hasAdvanceHandover(f charter.Former) bool {
	row, err := s.n.Disk.Get(s.advanceRow(f.ID))
	s.n.fail(err)
	return row != nil && int(wire.NewReader(row).Uint32()) >= f.Until || s.hasOwnHandover(f)
}

// handedOverInAdvance returns the prospects for which this holder gives its word.
func (s *shard) handedOverInAdvance() (ids []charter.ID) {
	for _, f := range s.n.charter().Prospects(s.id, s.n.settled.version) {
		if s.hasAdvanceHandover(f) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// noteAdvanceHandovers takes the word of both peers on the prospects, in the past of a digest. It cannot wait for the move
// that makes one a former, as one of the peers is then new.
func (s *shard) noteAdvanceHandovers(past uint64) {
	for _, f := range s.doubt.prospects {
		says := func(d *peerDoubt) bool { return d.past == past && slices.Contains(d.inAdvance, f.ID) }
		if says(&s.peers[0].doubt) && says(&s.peers[1].doubt) && !s.hasAdvanceHandover(f) {
			s.n.Disk.Set(s.advanceRow(f.ID), wire.AppendCount(nil, f.Until))
		}
	}
}

// formers returns those of the last `grace`, and those whose writes are awaited for longer, the oldest first.
func (s *shard) formers() []charter.Former {
	formers := s.n.charter().Formers(s.id, s.n.settled.version)
	for _, f := range slices.Concat(s.missed.successors, s.lastCopies.awaited) {
		if !slices.Contains(formers, f) {
			formers = append(formers, f)
		}
	}
	slices.SortStableFunc(formers, func(a, b charter.Former) int { return a.Until - b.Until })
	return formers
}

// spares reports whether a former's word is not needed, or no longer.
func (s *shard) spares(f charter.Former) bool {
	n := s.n
	handedOver := func(id charter.ID) bool { return n.handovers[check{id, s.id}] >= f.Until }
	if handedOver(f.ID) || n.exposed(f.ID) {
		return true
	} else if f.Holder { // they are asked in case the arbiter is the rogue, and two of them include a signer of any move
		silent := slices.DeleteFunc(slices.Clone(f.Roster.Seats[:]), handedOver)
		// A proof against one shows that no move was hidden, but of the other two one must still answer for the writes.
		return len(silent) == 1 || slices.ContainsFunc(f.Roster.Seats[:], n.exposed) && len(slices.DeleteFunc(silent, n.disputes.Shunned)) <= 1
	} else if f.Leaver {
		return s.needsNoCopyOf(f)
	} else if f.Successor {
		return s.heldBy(f.ID) || s.wentPast(f.Roster) // nothing is confirmed without one that has a seat
	}
	return s.hasGuiltyArbiter(f.Roster)
}

// handOverToSelf is for a former that now has a seat.
func (s *shard) handOverToSelf() {
	isSelf := func(f charter.Former) bool { return f.ID == s.n.signer.Member }
	if slices.ContainsFunc(s.doubt.formers, isSelf) && s.noteAwaited(s.n.signer.Member, s.n.awaitedToHandOver(s.id)) {
		for _, f := range s.n.ownOffices(s.id) {
			s.noteHandover(f)
		}
		s.doubt.formers = slices.DeleteFunc(s.doubt.formers, s.spares)
	}
}

func (s *shard) noteHandover(f charter.Former) {
	k := check{f.ID, s.id}
	s.n.handovers[k] = f.Until
	s.n.Disk.Set(k.row(storage.RowHandover), wire.AppendUint(nil, uint64(f.Until)))
}

// noteAwaited takes a former's word on whom it waits for, and reports whether it has handed over. One that is evicted is shown few proofs.
func (s *shard) noteAwaited(former charter.ID, awaits []charter.ID) bool {
	if s.doubt.words == nil {
		s.doubt.words = map[charter.ID]word{}
	}
	s.doubt.words[former] = word{s.n.charter().Version(), slices.DeleteFunc(slices.Clone(awaits), s.n.exposed)}
	return len(s.doubt.words[former].awaits) == 0
}

// needs reports whether a doubt must wait for a former that has not handed over. For a doubt of a disk any answer of an
// arbiter will do, even one that is in doubt itself: only one of the two has lost anything.
func (s *shard) needs(f charter.Former) bool {
	if f.Holder { // a waiver that keeps all three is enacted only once they have met
		return f.Reseated
	}
	return f.Successor || f.Reseated || f.ID == s.n.signer.Member || s.doubt.words[f.ID].version < f.Until
}

func (s *shard) needsFormers() bool { return slices.ContainsFunc(s.doubt.formers, s.needs) }

// handedOver returns the version up to which no former is awaited.
func (s *shard) handedOver() int {
	if len(s.doubt.formers) > 0 {
		return s.doubt.formers[0].Until - 1
	}
	return s.n.charter().Version()
}

// toAsk returns whose word a replica lacks. It asks formers even if it has no doubt, since they may be switched off before it has one.
func (s *shard) toAsk() (ids []charter.ID) {
	for _, f := range s.doubt.formers {
		ids = append(ids, f.ID, s.peers[0].server.id, s.peers[1].server.id)
	}
	ids = append(ids, s.awaitedForWrites()...)
	for _, f := range s.doubt.prospects {
		if ids = append(ids, f.ID); !s.hasAdvanceHandover(f) {
			ids = append(ids, s.peers[0].server.id, s.peers[1].server.id)
		}
	}
	for i := range s.peers {
		if id := s.peers[i].server.id; s.seated && !s.forgotNothing(s.lastBeforeWaiver()) && !s.n.knowsNoMove(id, s.id) {
			ids = append(ids, id)
		}
	}
	if s.seated && (!s.forgotNothing(s.roster) || s.doubtsEitherPeer()) {
		ids = append(ids, s.n.charter().Arbiter(s.id, s.roster))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// heardOfRoster takes an answer to what this holder asked at some time.
func (s *shard) heardOfRoster(from charter.ID, r *frame.RosterNumber, askedAt time.Duration) {
	if peer := s.peerOf(from); peer != nil {
		peer.doubt.handedOver, peer.doubt.past, peer.doubt.inAdvance = r.HandedOver, r.Past, r.InAdvance
	}
	s.noteOwnHandover(from, r)
	s.noteAdvanceHandovers(r.Past)
	// One of two peers is honest. Their word is all that an empty disk can get of a former that was switched off long ago.
	first, second := &s.peers[0].doubt, &s.peers[1].doubt
	for _, f := range s.doubt.formers {
		byPeers := first.past == r.Past && second.past == r.Past && min(first.handedOver, second.handedOver) >= uint64(f.Until)
		if byPeers && s.peersWouldKnow(f.ID) || f.ID == from && s.noteAwaited(from, r.Awaits) {
			s.noteHandover(f)
		}
	}
	if s.reviewDoubts(); !s.needsFormers() && from == s.n.charter().Arbiter(s.id, s.roster) {
		s.doubt.vouchedAt = max(s.doubt.vouchedAt, min(askedAt, s.n.Host.Now()))
		if !s.forgotNothing(s.roster) {
			s.n.noteAnswer(check{s.n.signer.Member, s.id}, s.roster.Number)
		}
		s.reviewDoubts()
	}
}

func (n *Node) loadHandovers() error {
	n.handovers = map[check]int{}
	return eachCheck(n.Disk, storage.RowHandover, func(k check, r *wire.Reader) { n.handovers[k] = int(r.Uint32()) })
}

// awaitedInDoubt returns the servers whose word would end this replica's doubts, or its peers'.
func (s *shard) awaitedInDoubt() (ids []charter.ID) {
	for _, f := range s.doubt.formers {
		if !s.needs(f) {
			continue
		}
		awaits := s.doubt.words[f.ID].awaits
		if ids = append(ids, awaits...); !f.Holder || len(awaits) == 0 {
			ids = append(ids, f.ID)
		}
	}
	if len(ids) == 0 {
		return []charter.ID{s.n.charter().Arbiter(s.id, s.roster)}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// inDoubt reports whether this server is in doubt, or the peer whose replies are to be confirmed.
// A replica that has since learnt of the move still has the log of the other branch, which is outside the roster.
// A leaver that stands aside confirms nothing: the next roster's log need only have what came before the mark.
func (n *Node) inDoubt(server charter.ID, id charter.Shard) bool {
	s := n.byShard[id]
	peer := s.peerOf(server)
	return s.inDoubt() || s.replica.Outside() || s.replica.StandsAside() || peer != nil && (s.doubtsPeer(peer) || s.mayBeHeldBack(peer))
}

// mayBeHeldBack reports whether a peer has yet to say that it is free of doubt since a waiver. Until then it would not answer for its
// own results if another waiver left it out (lastcopy.go). So they are not confirmed, whatever the arbiter has told this replica.
func (s *shard) mayBeHeldBack(peer *peerReplica) bool {
	return s.seated && s.doubt.recentWaiver && slices.Contains(peer.server.doubts, s.id)
}

// watchHeldBackLeader warns once of a leader that stays so, since this replica's status shows only its own doubts.
func (s *shard) watchHeldBackLeader(now time.Duration) {
	d, c := &s.doubt, s.n.charter()
	var leader *peerReplica
	if seat := s.replica.Leader(); seat != replica.NoSeat {
		leader = s.peerOf(s.roster.Seats[seat])
	}
	switch {
	case leader == nil || d.since != 0 || !s.mayBeHeldBack(leader):
		d.leaderSince, d.warnedOfLeader = 0, false
	case d.leaderSince == 0:
		d.leaderSince = now
	case now-d.leaderSince > c.Limits().Patience && !d.warnedOfLeader:
		d.warnedOfLeader = true
		s.n.Logger.Warn("the leader says that it is in doubt since a waiver, so none of its results is confirmed; "+
			"if `ledgerwatch status` names nobody that it waits for, ask its firm", "shard", s.id, "server", c.Member(leader.server.id).Name)
	}
}

func (s *shard) noteStreamsOfPeers(now time.Duration) {
	for i := range s.peers {
		if d, stream := &s.peers[i].doubt, s.replica.Hears(s.peers[i].seat); d.heardAt == 0 || d.stream != stream {
			d.stream, d.heardAt = stream, now
		}
	}
}

// doubtsPeer reports whether a peer says that it is in doubt, or the process that this replica hears has yet to say.
// A rogue could say so for ever, so this replica asks for itself.
func (s *shard) doubtsPeer(peer *peerReplica) bool {
	p, stream := peer.server, s.replica.Hears(peer.seat)
	if denies := p.doubtsOf == stream.Incarnation || stream.Number == 0; denies && !slices.Contains(p.doubts, s.id) {
		return false
	}
	if d := &peer.doubt; d.heardAt == 0 || d.stream != stream {
		return true
	}
	waitedOut := s.n.Host.Now()-peer.doubt.heardAt >= s.n.charter().Limits().Grace
	return s.doubt.vouchedAt < peer.doubt.heardAt && !waitedOut && (s.needsFormers() || !s.hasGuiltyArbiter(s.roster))
}

func (s *shard) doubtsEitherPeer() bool {
	return s.seated && (s.doubtsPeer(&s.peers[0]) || s.doubtsPeer(&s.peers[1]))
}

// doubts returns the shards that a peer is told of. A replica that has yet to join may have lost a doubt with its disk.
func (n *Node) doubts(peer charter.ID) (shards []charter.Shard) {
	for _, s := range n.shards {
		if s.seated && s.heldBy(peer) && (s.inDoubt() || !s.forgotNothing(s.roster) && s.replica.View().Waiting) {
			shards = append(shards, s.id)
		}
	}
	return shards
}

// noteDoubts takes a peer's word on its doubts, and lets the witness confirm what waited for the former ones.
// A peer with another charter ends none, since it may have learnt of the very move that it had forgotten.
func (p *peerServer) noteDoubts(ping *frame.Ping) {
	doubts := ping.Doubts
	if ping.Charter != p.n.charter().Digest() {
		doubts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.doubts, doubts))))
	}
	if slices.Equal(p.doubts, doubts) && p.doubtsOf == ping.Incarnation {
		return
	}
	p.doubts, p.doubtsOf = doubts, ping.Incarnation
	p.saveDoubts()
	for _, s := range p.n.shards {
		if s.heldBy(p.id) {
			p.n.witness.Stepped(s.id)
		}
	}
}

// presumeDoubts is called under a new roster, which can put a peer in doubt (announcing.go). No ping from before it says otherwise.
func (s *shard) presumeDoubts() {
	for i := range s.peers {
		p := s.peers[i].server
		if s.seated && s.roster.Number > 0 && !slices.Contains(p.doubts, s.id) {
			p.doubts = append(slices.Clip(p.doubts), s.id)
			p.saveDoubts()
		}
	}
}

func (p *peerServer) saveDoubts() {
	p.n.Disk.Set(p.doubtsRow(), wire.AppendList(slices.Clone(p.doubtsOf[:]), p.doubts, func(id *charter.Shard, b []byte) []byte { return wire.AppendUint(b, *id) }))
}

func (p *peerServer) doubtsRow() []byte { return wire.AppendUint([]byte{storage.RowDoubts}, p.id) }

// loadDoubts recalls a peer's doubts, since its log may be replayed before its next ping comes.
func (p *peerServer) loadDoubts() error {
	row, err := p.n.Disk.Get(p.doubtsRow())
	if r := wire.NewReader(row); row != nil {
		r.Fill(p.doubtsOf[:])
		p.doubts = wire.ReadList(r, len(row), func(id *charter.Shard, r *wire.Reader) { *id = charter.Shard(r.Uint32()) })
	}
	return err
}
