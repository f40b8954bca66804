package server

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// keepUp has every shard log the newest charter, before it logs anything that the
// gate admitted under it. A shard whose seat has moved away stays, to answer for
// its log until that is released.
func (n *Node) keepUp() {
	c := n.charter()
	if c == n.keptUp || n.err != nil {
		return
	}
	if n.keptUp == nil || n.keptUp.Rules() != c.Rules() {
		if err := n.goByRules(c.Rules()); err != nil {
			n.fail(err)
			return
		}
	}
	n.noteRestore(c)
	n.keptUp = c
	n.stampAmendments()
	n.checkMemory()
	for _, id := range c.EverHeld(n.signer.Member) {
		if s := n.byShard[id]; s != nil {
			s.keepUp()
		} else if err := n.openShard(id); err != nil {
			n.fail(fmt.Errorf("shard %d: %w", id, err))
			return
		} else if s := n.byShard[id]; s.empty() {
			s.presumeDoubts()
		}
	}
}

// goByRules moves the disk on to the union's rules. A program that lacks them stops before it has
// stored the amendment, so its disk stays as it was.
func (n *Node) goByRules(rules int) error {
	if err := replica.Knows(rules); err != nil {
		return fmt.Errorf("keep the data directory, and upgrade the program, as the union has switched to an %w", err)
	}
	if n.Label == nil {
		return nil
	}
	return n.Label(rules)
}

func (s *shard) keepUp() {
	edition := replica.EditionOf(s.n.charter(), s.id)
	if edition.Roster.Waiver() > s.replica.Edition().Roster.Waiver() {
		s.noteConfirmable()
		s.forgetUnusedHandovers()
		s.announceAgain()
	} else if self, was := s.n.signer.Member, s.replica.Edition().Roster; slices.Contains(was.Seats[:], self) && !slices.Contains(edition.Roster.Seats[:], self) {
		s.noteConfirmable()
	}
	if edition.Roster != s.roster {
		for seat, home := range s.n.charter().Home(s.id) {
			switch was, is := s.roster.Seats[seat] == home, edition.Roster.Seats[seat] == home; {
			case was && !is:
				s.churn[seat].noteLeaving(s.n.Host.Now(), s.n.charter().Limits().Absence)
			case is && !was:
				s.churn[seat].returnedAt = s.n.Host.Now()
			}
		}
		s.reseat(edition.Roster)
		s.noteRoster()
		s.n.restamp()
		s.n.Logger.Info("a seat has moved", "shard", s.id, "roster", edition.Roster.Number, "seated", s.seated)
	}
	if edition.Roster != s.replica.Edition().Roster {
		s.presumeDoubts()
	}
	s.reviewDoubts()
	if s.resumeOldLog(); edition != s.replica.Edition() {
		s.step(&replica.Input{Kind: replica.KindEdition, Edition: &edition}, arrival{})
	}
	if s.replica.View().Outside && s.stayed() {
		s.n.witness.AcceptAnyDisk(s.id)
	}
	if s.fallBackIfDue(); s.seated && !s.replica.View().Outside {
		s.state.Return() // a waiver has named it
	}
	if s.reopenIfDue(s.n.Host.Now()); s.seated && s.replica.Stream().Number < s.numbersFrom() {
		s.openIntact()
	}
	if l := s.n.learning.of[s.id]; l != nil && s.seated {
		s.snapshot = l.snapshot // the first offer will differ from it by little
		s.n.learning.forget(l)
	}
}

// reseat points the shard at a roster's other two seats.
func (s *shard) reseat(roster charter.Roster) {
	n := s.n
	seat, _ := n.charter().Held(s.id, n.signer.Member)
	if roster.Waiver() != s.roster.Waiver() {
		s.opening = opening{} // the firms have named this disk, as it is
	}
	s.roster, s.seat, s.seated = roster, replica.Seat(seat), roster.Seats[seat] == n.signer.Member
	for i, other := range s.seat.Others() {
		if peer, p := &s.peers[i], n.peer(roster.Seats[other]); peer.server != p || peer.seat != other {
			*peer = peerReplica{seat: other, server: p}
			peer.pending.Salt = n.outbox.salt(p.id)
		}
	}
	if !s.seated {
		s.snapshot.abandon() // nothing else ends a refill that has installed nothing, and the server would say for ever that it is recovering
	}
	s.moving, s.relays, s.rejoinAt, s.rejoinWait = moving{}, nil, 0, 0
	s.inquiry, s.doubt.vouchedAt = inquiry{}, 0
	s.transferAt, s.transferWait = 0, 0 // whoever made it keep the lead may have gone
	if err := n.witness.Reseat(s.id); err != nil {
		n.fail(err)
	}
}
