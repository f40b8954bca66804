package server

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A waiver can leave out the last honest copy of a confirmed write, if a second holder has lost its disk and the third is a rogue.
//
// So a holder from before the waiver hands over (doubting.go) only if it can answer for the writes too. One that is left out first sees
// that the shard has all that it may have helped to confirm. One whose disk may lack some of those first hears that from each that is left out.
// Of any two that have handed over one is honest, so nothing is confirmed until the shard has every confirmed write.
//
// If one that is left out and still awaited says that the shard lacks such a write, the holders stop, as after a missed move (missed.go).
// It cannot know that the write was confirmed, since a leader need not hear of that. A waiver that seats it again has them give way to it.
//
// A leaver counts as left out too, for a holder whose log ends before its move: the newcomer may never have been filled.
//
// Attack: a rogue that is left out says so falsely, and is seated with a fork that lacks a confirmed write.
//
// Defence: it is not awaited if the other two have lost nothing. And a holder gives way only to a log whose
// versions lead back to the last that it may itself have helped to confirm.

// lastCopies is what a server knows of the copies that a waiver may have left out. All but askers and awaited is on the disk.
type lastCopies struct {
	// intactFrom is one more than the first roster under which this disk is known to have had all that its server has helped to confirm, or 0.
	intactFrom uint64
	// confirmable is the newest version that this disk may have helped to confirm before the last waiver.
	confirmable replica.Link
	// heldBack says that it has confirmed nothing since then: whenever it has had a seat, it has been in doubt because of a waiver.
	// Nor has any result been confirmed that it gave as the leader, since its peers wait for the end of that doubt.
	heldBack bool
	reports  map[charter.ID]copyReport
	askers   [charter.Seats]chain.Incarnation // the holders' processes that last asked for this server's word
	awaited  []charter.Former                 // those that are left out, and have yet to say that the shard has their writes
}

// A copyReport is the last word of a holder that was left out, as of a version of the charter.
type copyReport struct {
	version int
	hasMore bool
}

// undecided is the report of one that runs, and cannot yet tell whether the shard has its writes, as that has not gone on.
var undecided = copyReport{hasMore: true}

// clearSettledWaivers ends the wait for those that have been silent for grace. It goes on for one that is undecided.
func (s *shard) clearSettledWaivers() {
	version := s.n.settled.version
	if s.seated && uint64(version) > s.missed.cleared && s.missed.cleared < s.roster.Waiver() {
		for _, f := range s.n.charter().Formers(s.id, int(s.missed.cleared)) {
			if s.lastCopies.reports[f.ID] == undecided && s.n.charter().LeftOut(s.id, f) && !s.spares(f) && !s.n.disputes.Shunned(f.ID) {
				version = min(version, f.Until-1)
			}
		}
	}
	s.clearWaivers(uint64(version))
}

func (s *shard) lastCopiesRow() []byte { return storage.Row(storage.RowMissed, s.id, 'c') }

func (s *shard) loadLastCopies() error {
	l := &s.lastCopies
	l.reports = map[charter.ID]copyReport{}
	row, err := s.n.Disk.Get(s.lastCopiesRow())
	if row == nil {
		s.noteHeldBack(s.log.Head.Position == 0 && s.roster.Waiver() != 0)
		return err
	}
	r := wire.NewReader(row)
	l.intactFrom = r.Uint()
	l.confirmable.Read(r)
	l.heldBack = r.Bool()
	wire.ReadList(r, len(row), func(id *charter.ID, r *wire.Reader) {
		*id = charter.ID(r.Uint32())
		l.reports[*id] = copyReport{int(r.Uint32()), r.Bool()}
	})
	if err := r.Done(); err != nil {
		return fmt.Errorf("the note of copies that were left out is damaged: %w", err)
	}
	if s.n.forgetting.fresh {
		s.noteIntactFrom(0)
	}
	return nil
}

func (s *shard) saveLastCopies() {
	l := &s.lastCopies
	row := wire.AppendBool(l.confirmable.Append(wire.AppendUint(nil, l.intactFrom)), l.heldBack)
	s.n.Disk.Set(s.lastCopiesRow(), wire.AppendList(row, slices.Sorted(maps.Keys(l.reports)), func(id *charter.ID, b []byte) []byte {
		return wire.AppendBool(wire.AppendCount(wire.AppendUint(b, *id), l.reports[*id].version), l.reports[*id].hasMore)
	}))
}

func (s *shard) noteIntactFrom(number uint64) {
	if s.lastCopies.intactFrom != number {
		s.lastCopies.intactFrom = number
		s.saveLastCopies()
	}
}

func (s *shard) noteHeldBack(heldBack bool) {
	if s.lastCopies.heldBack != heldBack {
		s.lastCopies.heldBack = heldBack
		s.saveLastCopies()
	}
}

// intactThrough reports whether this disk has all that was confirmed up to the end of a roster. Any roster that gave it no seat has confirmed without it.
func (s *shard) intactThrough(roster charter.Roster) bool {
	from := s.lastCopies.intactFrom
	return from != 0 && (from-1 == roster.Number || s.n.charter().HeldThroughout(s.id, s.n.signer.Member, from-1, roster.Number))
}

// noteIfIntact is called in every step that commits anything. A replica that has reached its anchors has all that its peers had committed.
func (s *shard) noteIfIntact() {
	if !s.seated || s.intactThrough(s.roster) || s.shownOld() {
		return
	}
	if v := s.replica.View(); v.CaughtUp && !v.Lost && len(s.anchors()) == 0 {
		s.noteIntactFrom(s.roster.Number + 1)
	}
}

// answersForAllWrites reports whether this holder is sure that the shard needs no other copy for a confirmed write.
// Whoever publishes an eviction asks for that first, as nothing can bring an evicted server's copy back.
func (s *shard) answersForAllWrites() bool {
	return s.intactThrough(s.roster) && len(s.lastCopies.awaited) == 0 && len(s.missed.successors) == 0
}

// noteConfirmable is called just before the replica learns of a waiver or of its own leaving, which may be at a start, before any doubt has been reviewed.
// If the last waiver has missed a move, the confirmed writes are the successors' to answer for.
//
// One that was held back and now loses its seat answers for its whole log, as its peers then stop waiting for the end of its doubt.
// One that has stopped need not, since it is replaced in order to undo that log.
func (s *shard) noteConfirmable() {
	_, stays := s.n.charter().SeatOf(s.id, s.n.signer.Member)
	mayHaveLed := s.replica.NewestVersion().Revision > s.lastCopies.confirmable.Revision && !s.stopped() && len(s.missed.successors) == 0
	switch {
	case s.replica.Outside(), s.old != nil && s.replica.NewestVersion().Revision < s.lastCopies.confirmable.Revision:
	case !s.lastCopies.heldBack, !stays && mayHaveLed:
		s.lastCopies.confirmable = s.replica.NewestVersion()
	case len(s.missed.successors) > 0 && s.enactedWaiver():
		s.lastCopies.confirmable = replica.Link{}
	}
	s.lastCopies.heldBack = true
	s.saveLastCopies()
}

// forgetUnusedHandovers is called at the same time. A holder's word that the shard has some writes is about the log that went on from that waiver.
// If this one never did, the next waiver may go on from an older log, since that holder may have lost its disk meanwhile. So it is asked again.
func (s *shard) forgetUnusedHandovers() {
	if _, stays := s.n.charter().SeatOf(s.id, s.n.signer.Member); !s.replica.AwaitsEnactment() || !stays && !s.seated {
		return
	}
	for _, f := range s.n.charter().Formers(s.id, int(s.missed.cleared)) {
		if !f.Holder && !f.Leaver || !f.Reseated || s.intactThrough(f.Roster) {
			continue
		}
		if k := (check{f.ID, s.id}); s.n.handovers[k] >= f.Until {
			delete(s.n.handovers, k)
			s.n.Disk.Delete(k.row(storage.RowHandover))
		}
		if !s.lastCopies.reports[f.ID].hasMore {
			delete(s.lastCopies.reports, f.ID)
			s.saveLastCopies()
		}
	}
}

// noteLeftAfterWaiver has a server answer for its whole log if a move has taken its seat from a waiver's roster, even if it was held back.
// The stayers were free of doubt, and confirm its results once it has left. It may learn of that move only after a later waiver.
func (s *shard) noteLeftAfterWaiver() {
	c, self, under := s.n.charter(), s.n.signer.Member, s.replica.CommittedUnder()
	from, _ := c.Numbered(s.id, under)
	to, moved := c.Numbered(s.id, under+1)
	isWaivers := under != 0 && under == from.Waiver()<<32
	left := moved && slices.Contains(from.Seats[:], self) && !slices.Contains(to.Seats[:], self)
	if newest := s.replica.NewestVersion(); isWaivers && left && newest.Revision > s.lastCopies.confirmable.Revision {
		s.lastCopies.confirmable = newest
		s.saveLastCopies()
	}
}

// reviewLastCopies lists the holders whose word on their writes this server lacks.
func (s *shard) reviewLastCopies() {
	s.noteLeftAfterWaiver()
	l, c := &s.lastCopies, s.n.charter()
	if !s.seated && !s.hasCopy() && (l.intactFrom != 0 || l.confirmable.Revision != 0) {
		l.intactFrom, l.confirmable = 0, replica.Link{}
		s.saveLastCopies()
	}
	if l.awaited = nil; s.cleared() >= s.roster.Waiver() {
		return
	}
	l.awaited = slices.DeleteFunc(c.Formers(s.id, int(s.missed.cleared)), func(f charter.Former) bool {
		report := l.reports[f.ID]
		answered := !report.hasMore && report.version >= f.Until || f.ID == s.n.signer.Member && !s.withholdsWord()
		return !c.LeftOut(s.id, f) || answered || s.n.disputes.Shunned(f.ID) || s.seated && s.spares(f)
	})
}

// heardOfLastCopy takes an answer from a server that may have been left out.
func (s *shard) heardOfLastCopy(from charter.ID, r *frame.RosterNumber) {
	l, report := &s.lastCopies, copyReport{s.n.charter().Version(), r.HasMore}
	settles := r.HasMore || !slices.Contains(r.Awaits, from)
	isLate := !s.enactedWaiver() && s.doubt.since != 0 && s.n.Host.Now()-s.doubt.since > s.n.charter().Limits().Patience
	if _, reported := l.reports[from]; !settles && !reported && isLate {
		settles, report = true, undecided
	}
	if settles && l.awaits(from) && l.reports[from] != report {
		l.reports[from] = report
		s.saveLastCopies()
	}
}

// needsNoCopyOf reports whether a holder can do without a leaver's word. A log that shows the move has all that was committed before it.
func (s *shard) needsNoCopyOf(leaver charter.Former) bool {
	return s.replica.LastRoster() > leaver.Roster.Number || s.cleared() >= uint64(leaver.Until) || s.n.disputes.Shunned(leaver.ID)
}

func (l *lastCopies) awaits(id charter.ID) bool {
	return slices.ContainsFunc(l.awaited, func(f charter.Former) bool { return f.ID == id })
}

func (l *lastCopies) saysMore(f charter.Former) bool {
	return l.reports[f.ID].hasMore && l.reports[f.ID].version >= f.Until
}

// claimants returns the servers without a seat that are awaited, and say that the shard lacks writes which may be confirmed.
func (s *shard) claimants() (ids []charter.ID) {
	for _, f := range s.lastCopies.awaited {
		unfilled := f.Leaver && s.seated && s.replica.CommittedUnder()>>32 < uint64(f.Until) // its peers may have the move
		if s.lastCopies.saysMore(f) && !unfilled && !s.heldBy(f.ID) && !slices.Contains(ids, f.ID) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// awaitedForWrites returns who keeps this server from answering for the writes of a roster in which it has held a seat.
func (s *shard) awaitedForWrites() (ids []charter.ID) {
	self := s.n.signer.Member
	for _, f := range s.lastCopies.awaited {
		if f.ID != self && !f.Leaver && slices.Contains(f.Roster.Seats[:], self) && !s.hasWritesOf(f) {
			ids = append(ids, f.ID)
		}
	}
	if s.withholdsWord() {
		ids = append(ids, self)
	}
	return ids
}

func (s *shard) currentRow() []byte { return storage.Row(storage.RowMissed, s.id, 'g') }

// noteForgettingLapsed is called `grace` after a start without a stamp. Time brings any move that the disk has lost, but no write.
func (s *shard) noteForgettingLapsed() {
	s.n.Disk.Set(s.currentRow(), wire.AppendUint(nil, s.roster.Number+1))
}

// currentFrom returns the first roster that began after that, or 0.
func (s *shard) currentFrom() uint64 {
	row, err := s.n.Disk.Get(s.currentRow())
	if s.n.fail(err); row == nil {
		return 0
	}
	return wire.NewReader(row).Uint()
}

// hasWritesOf reports whether this disk has all that was confirmed up to the end of a former's roster. So has one that came with that roster
// and was never filled, once it has the move's mark: nothing has been confirmed without it. It must have lost nothing since before then.
// A waiver has no mark. A holder that it kept may have handed over with the only copy, so one that was never filled cannot answer for that roster.
func (s *shard) hasWritesOf(f charter.Former) bool {
	l, g := &s.lastCopies, &s.n.forgetting
	if s.intactThrough(f.Roster) {
		return true
	}
	then, answered := g.answered[check{f.ID, s.id}]
	lostNothing := answered && then < f.Roster.Number || !g.active && !l.saysMore(f) && f.Roster.Number >= s.currentFrom()
	cameByMove := f.Roster.Number != f.Roster.Waiver()<<32
	return lostNothing && (f.Roster.Number == 0 || cameByMove && s.replica.Mark() == f.Roster.Mark)
}

// wasLeftOut reports whether this log is from before a waiver that left its server out, and may have confirmed writes.
// By an eviction the firms give those up, since no waiver can seat that server again.
func (s *shard) wasLeftOut() bool {
	c := s.n.charter()
	if s.lastCopies.confirmable.Revision == 0 || s.enactedWaiver() || !s.hasCopy() || c.Member(s.n.signer.Member).Standing == charter.Evicted {
		return false
	}
	return slices.ContainsFunc(c.Formers(s.id, int(s.replica.CommittedUnder()>>32)), func(f charter.Former) bool {
		return f.ID == s.n.signer.Member && c.LeftOut(s.id, f)
	})
}

// noteAsker voids a holder's answer if a new process of its asks for this server's word, as that may have another disk.
func (s *shard) noteAsker(holder charter.ID, process chain.Incarnation) {
	if seat := slices.Index(s.roster.Seats[:], holder); !s.seated && seat >= 0 && s.lastCopies.askers[seat] != process {
		s.lastCopies.askers[seat], s.inquiry.answers[seat] = process, answer{}
		s.inquiry.askAt, s.inquiry.wait = 0, 0
	}
}

// withholdsWord reports whether this server has such a log, and has yet to see the shard go on with its writes.
// Once two holders do without that word it is given, or it would hold up all else that this server has to hand over.
func (s *shard) withholdsWord() bool {
	return s.wasLeftOut() && (s.seated || s.holdersThat(func(a answer) bool { return a.sound() && (a.hasConfirmable || !a.awaited) }) < 2)
}

// hasLastCopy reports whether two holders say that they have gone on without one of those writes.
func (s *shard) hasLastCopy() bool {
	return !s.seated && s.wasLeftOut() && s.holdersThat(func(a answer) bool { return a.whole() && !a.tentative && !a.hasConfirmable }) >= 2
}

// wentOnWithoutCopyOf returns a peer's replica if a waiver has seated that peer again, with a write that this log has gone on without; or nil.
// This holder has awaited it ever since, and so has confirmed nothing.
func (s *shard) wentOnWithoutCopyOf(peer *peerReplica) *replica.Replica {
	theirs := s.rivalUnderWaiver(peer)
	if theirs == nil || s.replica.EndsUnder() >= s.roster.Waiver() || !slices.ContainsFunc(s.lastCopies.awaited, func(f charter.Former) bool {
		return f.ID == peer.server.id && theirs.EndsUnder() < uint64(f.Until) && s.replica.EndsUnder() >= uint64(f.Until)
	}) {
		return nil
	}
	if newest := theirs.NewestVersion(); s.hasVersion(newest) || s.findPoint(theirs.Committed().Short()) == frame.Passes {
		return nil
	}
	return theirs
}

// yieldsToLastCopy follows such a peer's versions back, and reports whether they have every write that this disk may have helped to confirm.
func (s *shard) yieldsToLastCopy(peer *peerReplica, now time.Duration) bool {
	theirs := s.wentOnWithoutCopyOf(peer)
	if theirs == nil {
		return false
	}
	top, own := theirs.NewestVersion(), s.lastCopies.confirmable
	s.askForVersions(&peer.lastCopy, peer, top, own, now)
	return peer.lastCopy.leads(top, own)
}
