package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A server gives up its copy of a shard only on the present word of the shard's holders. One that is
// asking, or is otherwise in doubt, never says that it has the records. So of two honest servers at most
// one can rely on the other, whatever a rogue shows them and however late a frame comes.

// An inquiry is a server's asking, for as long as it has a reason to give up its copy. Every break in that starts a new one.
type inquiry struct {
	nonce       uint64
	lastDue     time.Duration
	askAt, wait time.Duration
	heldSince   time.Duration // when two holders had first said that they have the records, or 0
	comparedAt  time.Duration // when the spares were last compared with what the holders lack
	answers     [charter.Seats]answer
	warned      bool // that the copy has writes or versions which the shard lacks
}

// An answer is what a holder has said, as its asker understands it.
type answer struct {
	at           time.Duration // 0 if there is none
	copy         frame.CopyState
	hasNewest    bool
	hasLastWrite bool
	lacks        storage.Lack
	tentative    bool // as in [frame.Holding]
	// hasConfirmable and awaited are as there too.
	hasConfirmable, awaited bool
	// hasHistory says that the holder is missing no versions that this server could give it.
	hasHistory bool
	// lacksSince is since when it has lacked just those, and wants says that it expects them from no peer.
	lacksSince time.Duration
	wants      bool
}

func (a answer) given() bool { return a.at != 0 }
func (a answer) sound() bool { return a.copy == frame.CopySound }
func (a answer) whole() bool { return a.sound() && a.hasHistory }

// stuck reports whether a holder has the records, but can take no more versions. It takes them from the newest back, and nobody may have the next.
func (a answer) stuck() bool { return a.sound() && a.wants && a.at-a.lacksSince >= answerLasts }

func (q *inquiry) underWay(now time.Duration) bool {
	return q.nonce != 0 && now-q.lastDue < answerLasts
}

// askHolders is called every tick for as long as there is a reason to give up the copy.
func (s *shard) askHolders(now time.Duration) {
	q := &s.inquiry
	if !q.underWay(now) {
		*q = inquiry{nonce: s.n.Host.Random() | 1}
	}
	if q.lastDue = now; now < q.askAt {
		return
	}
	q.askAt = now + s.backOff(&q.wait, resendAfter)
	ask := &frame.HoldingAsk{Shard: s.id, Roster: s.roster.Number, Nonce: q.nonce, Newest: s.replica.NewestVersion(), LastWrite: s.replica.LastWrite().Short()}
	ask.Confirmable = s.lastCopies.confirmable
	for _, id := range s.roster.Seats {
		if id != s.n.signer.Member && !s.n.disputes.Shunned(id) {
			s.n.send(transport.Peer{Member: id}, ask)
		}
	}
}

// copyState is what this holder says of its copy.
func (s *shard) copyState(now time.Duration) frame.CopyState {
	switch v := s.replica.View(); {
	case v.Outside, v.Lost, s.shownOld(), s.inquiry.underWay(now):
		return frame.CopyInDoubt
	case v.Last == 0 && !s.isNewcomer():
		return frame.CopyInDoubt // it has lost its disk, though nobody has shown it that yet
	case v.Last == 0, v.BelowFloor, !s.holdsMark():
		return frame.CopyUnfilled
	}
	return frame.CopySound
}

// isNewcomer reports whether this holder may be empty without having lost anything.
func (s *shard) isNewcomer() bool {
	return s.mayFound() || s.roster.Number != 0 && !s.stayed()
}

// showHolding answers a server that holds the shard, or has held it.
func (n *Node) showHolding(to transport.Peer, ask *frame.HoldingAsk) {
	s, now := n.byShard[ask.Shard], n.Host.Now()
	if s == nil || !s.seated || !s.everHeldBy(to.Member) {
		return
	}
	if s.roster.Number != ask.Roster {
		n.disputes.Inquire(to)
		return
	}
	if peer := s.peerOf(to.Member); peer != nil {
		peer.inDoubt, peer.asksAbout = true, ask.Newest
	}
	f := &frame.Holding{Shard: s.id, Nonce: ask.Nonce, Copy: s.copyState(now), HasNewest: s.hasVersion(ask.Newest)}
	f.HasLastWrite = ask.LastWrite.Index == 0 || s.findPoint(ask.LastWrite) == frame.Passes
	f.HasConfirmable = s.hasVersion(ask.Confirmable) || ask.LastWrite.Index != 0 && f.HasLastWrite // a version can expire
	f.Awaited = s.lastCopies.awaits(to.Member)
	lack := s.state.Lack()
	f.Lacks, f.LacksAbove, f.Tentative = lack.Newest, lack.Above, s.replica.AwaitsEnactment()
	f.Wants = !s.awaitsHistory(now) && now >= n.history.fetchAt
	n.send(to, f)
}

func (s *shard) everHeldBy(id charter.ID) bool {
	return slices.Contains(s.n.charter().Holders(s.id), id)
}

// hasVersion reports whether the version that a link names is on this disk. A zero link names none that could be missing.
func (s *shard) hasVersion(link replica.Link) bool {
	if link.Revision == 0 {
		return true
	}
	encoded, err := storage.Version(s.n.Disk, s.id, link.Revision)
	if err != nil {
		s.n.fail(err)
	}
	_, err = link.Open(encoded)
	return err == nil
}

// supplies reports whether a holder could take from this server the newest version that it is missing.
func (s *shard) supplies(lack storage.Lack) bool {
	supplies, err := s.state.Supplies(lack)
	s.n.fail(err)
	return supplies
}

// toldHolding notes a holder's word, and hands it the versions that only this copy may have.
func (n *Node) toldHolding(from transport.Peer, f *frame.Holding) {
	s, now := n.byShard[f.Shard], n.Host.Now()
	if s == nil || !s.inquiry.underWay(now) || f.Nonce != s.inquiry.nonce || !s.heldBy(from.Member) {
		return
	}
	a := &s.inquiry.answers[slices.Index(s.roster.Seats[:], from.Member)]
	if peer := s.peerOf(from.Member); peer != nil {
		peer.inDoubt = f.Copy == frame.CopyInDoubt
	}
	lacks := storage.Lack{Newest: f.Lacks, Above: f.LacksAbove}
	advanced := a.lacks.Newest != f.Lacks
	if advanced {
		a.lacksSince = now
	}
	*a = answer{
		at: now, copy: f.Copy, hasNewest: f.HasNewest, hasLastWrite: f.HasLastWrite, lacks: lacks, tentative: f.Tentative,
		hasHistory: true, lacksSince: a.lacksSince, wants: f.Wants, hasConfirmable: f.HasConfirmable, awaited: f.Awaited,
	}
	switch below := s.state.HeldAtOrBelow(f.Lacks.Revision); {
	case f.Lacks.Revision == 0:
	case s.supplies(lacks):
		if a.hasHistory = false; f.Wants {
			n.showVersions(from, &frame.VersionsAsk{Shard: s.id, From: f.Lacks, Along: replica.AlongShard, Limit: frame.MaxVersions, Replaced: true})
		}
		if f.Wants && advanced {
			s.inquiry.askAt, s.inquiry.wait = 0, 0
		}
	case f.LacksAbove < below && below < f.Lacks.Revision:
		a.hasHistory = false // versions are taken from the newest back, so its turn is still to come
	}
	if q := &s.inquiry; q.heldSince == 0 && s.holdersThat(answer.sound) >= 2 {
		q.heldSince = now
	}
	s.warnIfPassedOver()
	s.reopenIfDue(now)
}

// saidBy returns the present word of a seat's holder.
func (s *shard) saidBy(seat replica.Seat) answer {
	q, now := &s.inquiry, s.n.Host.Now()
	if a := q.answers[seat]; q.underWay(now) && now-a.at < answerLasts && !s.n.disputes.Shunned(s.roster.Seats[seat]) {
		return a
	}
	return answer{}
}

// holdersThat counts the holders whose present word passes a test.
func (s *shard) holdersThat(passes func(answer) bool) (count int) {
	for seat := range replica.NoSeat {
		if passes(s.saidBy(seat)) {
			count++
		}
	}
	return count
}

// released reports whether a server with no seat may give up its copy. That takes the word of all three holders,
// however long one is silent: it may never have been filled.
func (s *shard) released() bool { return s.holdersThatReplaceCopy() == charter.Seats }

// holdersThatReplaceCopy counts those that have all that it is good for. After grace they need not have what a waiver has passed over, unless they await it.
func (s *shard) holdersThatReplaceCopy() int {
	if since := s.inquiry.heldSince; since == 0 || s.n.Host.Now()-since < s.n.charter().Limits().Grace {
		return s.holdersThat(s.replaces)
	}
	if s.keepsMissedWrites() {
		return 0
	}
	return s.holdersThat(func(a answer) bool { return a.sound() && !a.awaited })
}

// giveUpIfReleased is called every tick on a server with no seat. If two holders invite it back before its copy is released,
// it keeps that as an old log while it learns the shard (oldlog.go). The third may never have been filled.
func (s *shard) giveUpIfReleased(now time.Duration) {
	switch {
	case !s.hasCopy():
		if s.state.HasSpares() {
			s.handOverSpares(now)
		}
	case s.hasOnlyOldLog():
		if s.released() { // an opening would discard what it has learnt
			s.giveUpOldLog()
			s.dropSpentFallback()
			s.n.wrote = true
		}
	case s.released():
		s.openBlank(false)
	case s.mayMakeWay() && s.n.invitedByTwo(s.id, now):
		s.openBlankKeeping(false, true)
	default:
		s.listWhileKept(now)
	}
}

// handOverSpares is called every tick on a server that has left the shard, and has given up all but its versions. It keeps those,
// and offers them, until two holders are missing none of them. One of those is honest.
// An old copy that a waiver has seated is missing nothing as far as it knows, so its word does not count yet.
func (s *shard) handOverSpares(now time.Duration) {
	s.askHolders(now)
	var lacks []storage.Lack
	for seat := range replica.NoSeat {
		if a := s.saidBy(seat); a.sound() && !a.tentative && a.at > s.inquiry.comparedAt {
			lacks = append(lacks, a.lacks)
		}
	}
	if len(lacks) >= 2 {
		s.inquiry.comparedAt = now
		s.dropSpares(2, lacks...)
	}
	if q := &s.inquiry; !q.warned && q.heldSince != 0 && now-q.heldSince > answerLasts && s.state.HasSpares() {
		q.warned = true
		s.n.Logger.Warn("this server has left a shard, and keeps older versions that its holders are still missing; "+
			"keep the server and its disk until they have fetched those, or for history", "shard", s.id)
	}
}

// supersedes reports whether a holder has all that this copy can have confirmed.
func (s *shard) supersedes(a answer) bool {
	return a.whole() && (a.hasNewest || !s.replica.AwaitsEnactment())
}

// replaces reports whether a holder has all that this copy is good for.
func (s *shard) replaces(a answer) bool { return a.whole() && !s.passedOver(a) }

// mayMakeWay reports whether the copy would be put aside if two holders invited this server back.
func (s *shard) mayMakeWay() bool { return s.holdersThatReplaceCopy() >= 2 }

// passedOver reports whether a waiver has had a holder go on without some of what this copy has committed. That goes for
// what it has only acknowledged too: a follower hears of a commit after the client does.
// The firms then have grace in which to name this server in another.
func (s *shard) passedOver(a answer) bool {
	return (!a.hasNewest || !a.hasLastWrite) && s.replica.AwaitsEnactment()
}

func (s *shard) warnIfPassedOver() {
	if q := &s.inquiry; !s.seated && !q.warned && s.holdersThat(func(a answer) bool { return a.whole() && s.passedOver(a) }) >= 2 {
		q.warned = true
		s.n.Logger.Warn("a waiver has passed over this server's copy of a shard, which has writes that its holders lack; "+s.adviceIfPassedOver(), "shard", s.id)
	}
}

func (s *shard) adviceIfPassedOver() string {
	if s.wasMissed() {
		return "that waiver has missed a move, so they may be confirmed: keep this server and its disk, and sign the waive-grant amendment that `ledgerwatch status` names"
	}
	return "if `ledgerwatch status` says that the shard has stopped for it, keep this server and its disk, and do as that says; otherwise " +
		"the copy is kept for grace, so take a backup of it now if those are wanted; " +
		"meanwhile no seat of that shard moves here, unless a waive-grant amendment names this server beside two of its holders"
}

// canBeRefilled reports whether a holder may give up a disk that is old. Until then that is kept as it is,
// since it may be the best copy left, and a waiver can name it.
func (s *shard) canBeRefilled() bool {
	for i := range s.peers {
		peer := &s.peers[i]
		a := s.saidBy(peer.seat)
		if agrees := a.whole() || a.copy == frame.CopyUnfilled; !agrees && !peer.server.shunned() && !s.servesWithThird(peer) {
			return false
		}
	}
	return s.couldRefill(&s.peers[0]) || s.couldRefill(&s.peers[1])
}

// couldRefill reports whether a peer says that it has the records, and its replay bears that out.
func (s *shard) couldRefill(peer *peerReplica) bool {
	theirs := s.presentReplay(peer)
	if theirs == nil || !s.saidBy(peer.seat).whole() {
		return false
	}
	return theirs.End().Index > 0 && (s.anyLengthWillDo(peer) || theirs.End().Index >= s.replica.Committed().Index)
}

// anyLengthWillDo reports whether a peer's log may take the place of a longer one. A log from before the present roster may be longer
// than any that is left, as the firms have accepted. But until the shard has gone on under their waiver, it can still do so from this one.
func (s *shard) anyLengthWillDo(peer *peerReplica) bool {
	theirs := s.presentReplay(peer)
	return s.replica.Outside() || s.replica.AwaitsEnactment() && theirs != nil && !theirs.AwaitsEnactment()
}

// presentReplay returns a peer's replica as last replayed, or nil. That of an earlier process may have had another disk.
func (s *shard) presentReplay(peer *peerReplica) *replica.Replica {
	r := s.n.witness.Replica(peer.server.id, s.id)
	if r == nil || r.Stream().Incarnation != peer.server.incarnation || r.Edition().Roster != s.roster {
		return nil
	}
	return r
}

// servesWithThird reports whether the third replica's log shows a peer with a longer log than this one.
// Otherwise a rogue could stay out of reach for ever, and have this replica add to a log that no witness can follow or release.
//
// That log is no present word: a rogue can leave out of it that the peer has since given up its copy. So it never outweighs the peer's own.
func (s *shard) servesWithThird(peer *peerReplica) bool {
	third := s.third(peer)
	r := s.presentReplay(third)
	if r == nil || !third.server.usable() || peer.inDoubt {
		return false
	}
	v, last := r.View(), s.replica.View().Last
	return v.CaughtUp && v.Commit > last && (v.Lead == peer.seat || v.Peers[peer.seat].Match > last)
}
