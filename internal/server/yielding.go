package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A waiver lets each server start from any disk, and a rogue's may hold a fork that wins the election. So a waiver alone is no
// reason to give up committed writes, any of which may be confirmed. The other honest replica is bound by this one's anchor
// meanwhile, so such a leader commits nothing, and the shard waits for the firms to choose.

// waiverExplains reports whether, under a new waiver, a leader's log may take the place of this replica's.
func (s *shard) waiverExplains(leader *peerReplica, theirs *replica.Replica) bool {
	last := s.replica.CommittedUnder()
	if s.restoredOverAWaiver() && (theirs == nil || theirs.EndsUnder() > last>>32) {
		return s.keepsWrites() || s.printsContinue(leader, theirs)
	}
	// The leader's log has gone on by a move or a waiver, in which an honest replica took part.
	wentOn := theirs != nil && theirs.CommittedUnder() > last
	isShown := s.offerIsAttested(leader) || s.keepsWrites() || s.printsContinue(leader, theirs)
	return wentOn || isShown || slices.ContainsFunc(s.holdersUnder(last), func(p *peerServer) bool {
		return p != leader.server && p.exposed() // so both logs are honest, and have all that was confirmed unless a disk has gone back
	})
}

// restoredOverAWaiver reports whether a restore has counted on this copy, although it is from before an earlier waiver. The firms were told
// that its writes survive. A log from after that waiver may lack them, however well it is attested. Further waivers do not change that.
func (s *shard) restoredOverAWaiver() bool {
	c, own := s.n.charter(), s.replica.CommittedUnder()>>32
	for waiver := s.roster.Waiver(); waiver > own; {
		earlier := c.At(int(waiver) - 1).Roster(s.id).Waiver()
		if earlier > own && c.At(int(waiver)).CountsOn(s.id, s.n.signer.Member) {
			return true
		}
		waiver = earlier
	}
	return false
}

// oldRival returns the replica of a peer that has gone back to a disk whose log rivals this one's, or nil.
// Even an honest server's copy may be of a fork's lost branch, which lacks what that server has since helped to confirm.
func (s *shard) oldRival(peer *peerReplica) *replica.Replica {
	if theirs := s.rivalUnderWaiver(peer); theirs != nil && s.n.witness.WentBack(peer.server.id, s.id) && theirs.Rivals(s.replica) {
		return theirs
	}
	return nil
}

// bringsOldBranch reports whether a peer is such a rival, and is not seen to have every write that is committed here.
func (s *shard) bringsOldBranch(peer *peerReplica) bool {
	theirs := s.oldRival(peer)
	return theirs != nil && !peer.versions.leads(theirs.NewestVersion(), s.replica.NewestVersion())
}

// oldNewest returns the newest version of a peer's old disk, if that is to be compared with this log. Before any waiver it is,
// if the shard waits for that peer beside a proof against the third. The status can then name a waiver that is enough.
func (s *shard) oldNewest(peer *peerReplica) (top replica.Link, compares bool) {
	if theirs := s.oldRival(peer); theirs != nil {
		return theirs.NewestVersion(), true
	}
	waitsForIt := s.stalledSince != 0 && peer.inDoubt && s.third(peer).server.exposed()
	return peer.asksAbout, waitsForIt && peer.asksAbout.Revision != 0 && !s.underNewWaiver() && !s.damaged()
}

// shownOldBranch returns a peer whose old disk lacks a write that is committed here, or 0, once its versions
// have been followed far enough back to show that waiting will not help.
func (s *shard) shownOldBranch() charter.ID {
	for i := range s.peers {
		peer, w := &s.peers[i], &s.peers[i].versions
		top, compares := s.oldNewest(peer)
		if own := s.replica.NewestVersion(); compares && w.top == top && w.at.Revision <= own.Revision && !w.leads(top, own) {
			return peer.server.id
		}
	}
	return 0
}

// joinsFirst reports whether, under a new waiver, this replica must join before it lets a peer do so. It may be about to cut
// off its tail, and a grant that named that as a floor would leave no log that could be elected. Its own grants need none of its.
// But two that are both about to cut would wait for each other, so they go ahead, and a second waiver ends their floors.
func (s *shard) joinsFirst() bool {
	if v := s.replica.View(); !s.underNewWaiver() || !v.Waiting || v.Last == v.Commit {
		return false
	}
	cuts := false
	for i := range s.peers {
		peer := &s.peers[i]
		theirs, third := s.presentReplay(peer), s.presentReplay(s.third(peer))
		switch {
		case peer.server.exposed():
		case theirs == nil: // the other peer needs its grant too, and so loses no time
			return true
		case third != nil && theirs.WouldCutTailFor(third.OwnAnchor()):
			return false
		default:
			cuts = cuts || s.replica.WouldCutTailFor(theirs.OwnAnchor())
		}
	}
	return cuts
}

// holdersUnder returns the other servers of a roster.
func (s *shard) holdersUnder(number uint64) (others []*peerServer) {
	roster, known := s.n.charter().Numbered(s.id, number)
	for _, id := range roster.Seats {
		if known && id != s.n.signer.Member {
			others = append(others, s.n.peer(id))
		}
	}
	return others
}

// A versionWalk follows the shard's versions back from a peer's newest, where strides will not do. An old disk may be
// further behind than any that are kept, but a rogue can say the same of a fork.
type versionWalk struct {
	top, at, goal replica.Link
	paging
}

// paging times a walk that asks for one page after another.
type paging struct {
	askAt  time.Duration
	pageAt time.Duration // when a full page last took it further, or 0
}

// took is told how much of a page has taken the walk further.
func (w *paging) took(n, full int, now time.Duration) {
	if n > 0 {
		w.askAt = 0
	}
	if n == full {
		w.pageAt = now
	}
}

// getsOn reports whether the walk is under way. A rogue must pay with real pages to make it seem so.
func (w *paging) getsOn(now time.Duration) bool {
	return w.pageAt != 0 && now-w.pageAt < pageLasts
}

func (s *shard) versionWalks() []*versionWalk {
	return []*versionWalk{&s.descent.versions, &s.peers[0].versions, &s.peers[1].versions, &s.peers[0].lastCopy, &s.peers[1].lastCopy}
}

// compares reports whether this replica is still finding out if a peer's log has all of its writes.
func (s *shard) compares() bool {
	now := s.n.Host.Now()
	byVersions := slices.ContainsFunc(s.versionWalks(), func(w *versionWalk) bool { return w.getsOn(now) })
	return s.underNewWaiver() && (byVersions || s.descent.prints.getsOn(now))
}

// leads reports whether the walk has gone from one version back to another.
func (w *versionWalk) leads(top, own replica.Link) bool {
	walked := w.top == top && w.at == own
	return own.Revision == 0 || top == own || walked
}

// keepsWrites reports whether the offer is seen to have every write that is committed here.
func (s *shard) keepsWrites() bool {
	var top replica.Link
	if offer := s.replica.Offered(); offer != nil {
		top = offer.Message.NewestVersion()
	}
	return s.descent.versions.leads(top, s.replica.NewestVersion())
}

// askForVersions takes the walk from a peer's version further, towards one of this replica's.
func (s *shard) askForVersions(w *versionWalk, peer *peerReplica, top, own replica.Link, now time.Duration) {
	if w.top != top {
		*w = versionWalk{top: top, at: top}
	}
	if w.goal = own; w.at.Revision > own.Revision && now >= w.askAt {
		w.askAt = now + askAgainAfter
		ask := &frame.VersionsAsk{Shard: s.id, From: w.at, Along: replica.AlongShard, Above: own.Revision, Limit: frame.MaxVersions, Replaced: true}
		s.n.send(peer.server.address(), ask)
	}
}

// walkVersions takes in versions, from whomever, as their hashes vouch for them.
func (s *shard) walkVersions(f *frame.Versions) {
	for _, w := range s.versionWalks() {
		list, next := f.Follow(w.at, replica.AlongShard, w.goal.Revision, frame.MaxVersions)
		if len(list) > 0 {
			w.at = next
		}
		w.took(len(list), frame.MaxVersions, s.n.Host.Now())
	}
}

// A printWalk follows the rows of prints back from an offer, to what is committed here. Unlike strides and versions they
// are kept for good, and unlike an attestation they need nobody's word. The rows are not stored, as they may be a fork's.
type printWalk struct {
	top, at replica.RowLink
	goal    replica.Point
	last    replica.PrintRow // that it has passed, or nil
	paging
}

// askForOffersPrints takes the walk from a leader's offer further.
func (s *shard) askForOffersPrints(leader *peerReplica, top replica.RowLink, now time.Duration) {
	w, own := &s.descent.prints, s.replica.Committed()
	if w.top != top || w.goal != own {
		*w = printWalk{top: top, at: top, goal: own}
	}
	if own.Index > 0 && w.at.End > own.Root() && now >= w.askAt {
		w.askAt = now + askAgainAfter
		s.n.send(leader.server.address(), &frame.PrintsAsk{Shard: s.id, From: w.at.End, To: own.Root()})
	}
}

// follow takes in rows, from whomever, as their hashes vouch for them.
func (w *printWalk) follow(rows [][]byte, now time.Duration) {
	taken := 0
	for _, row := range rows {
		if before, ok := w.at.Before(row); ok && w.at.End > w.goal.Root() {
			w.at, w.last, taken = before, row, taken+1
		}
	}
	w.took(taken, frame.MaxPrintRows, now)
}

// printsContinue reports whether what a leader offers in its present term is seen to pass through what is committed here.
// The walk must end at this replica's own last row, and the row after that must have the print of its commit.
func (s *shard) printsContinue(leader *peerReplica, theirs *replica.Replica) bool {
	w, offer, own := &s.descent.prints, s.replica.Offered(), s.replica.Committed()
	if !offersNow(offer, leader, theirs) || w.top != offer.Message.LastRow() || w.last == nil {
		return false
	}
	return w.at == s.replica.LastRow() && w.at.End == own.Root() && (own.Index == own.Root() || w.last.Has(own.Short()))
}

// awaitsChoice reports whether, under a new waiver, this replica cannot take the leader's log because of its own commit or the third's.
func (s *shard) awaitsChoice() bool {
	if !s.underNewWaiver() {
		return false
	}
	if s.bringsOldBranch(&s.peers[0]) || s.bringsOldBranch(&s.peers[1]) {
		return true
	}
	if s.wentOnWithoutCopyOf(&s.peers[0]) != nil || s.wentOnWithoutCopyOf(&s.peers[1]) != nil {
		return true
	}
	if s.replica.Offered() != nil {
		return s.descent.exhausted || s.descent.strayed
	}
	first, second := s.presentReplay(&s.peers[0]), s.presentReplay(&s.peers[1])
	return first != nil && second != nil && (first.Contradicts(second) || second.Contradicts(first))
}
