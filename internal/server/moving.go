package server

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// A seat moves with no master, one in a shard at a time:
//
//  1. Each replica decides for itself that a seat is due, and invites the first
//     of the charter's successors that answers; and in time the next ones too, since a
//     rogue could keep a shard short by learning it for ever.
//  2. That server fetches the records (learning.go).
//  3. Both replicas that stay sign their consent, and commit it to the Raft log.
//     From there on they do without the third.
//  4. Each certifies the move once it has committed the mark that follows it, and so holds all
//     that was ever committed with the third's help.
//  5. The leaver or the arbiter approves it, and only then does it take effect (see [charter.Move]).
//     The new holder starts as if from an empty disk (R14).

// moving is a replica's part in the next move.
type moving struct {
	leaver            int           // the seat that is due, if any successor is invited
	pendingAt         time.Duration // since when any seat has been due
	urgent            urgency       // with this urgency or less
	successors, ready []charter.ID  // those invited, and those of them that are ready
	theirs            *charter.Move // as the other replica that stays last signed it
	certifyAt         time.Duration
	// unseconded holds since when each successor has said that no other replica invites it.
	unseconded map[charter.ID]time.Duration
}

// churn slows down a seat that keeps going home and leaving again. Its home server may be
// doing that on purpose, to keep the shard on two copies and use up the moves that the charter allows.
type churn struct {
	moves           int // away from home, in quick succession
	movedAt, homeAt time.Duration
}

func (c *churn) note(now, absence time.Duration) {
	const free, maxDoublings = 2, 7
	if now > max(c.movedAt, c.homeAt)+4*absence {
		c.moves = 0
	}
	if c.moves, c.movedAt = c.moves+1, now; c.moves > free {
		c.homeAt = now + absence<<min(c.moves-free-1, maxDoublings)
	}
}

// An invitee is a server that this one has invited.
type invitee struct{ unansweredSince, probeAt time.Duration }

// An urgency says why a seat should move. The higher goes first.
type urgency int

const (
	settled  urgency = iota
	homeward         // the charter would have it elsewhere
	draining
	missing // its holder is exposed, evicted or long absent
)

func (s *shard) urgency(seat int, now time.Duration) urgency {
	c, holder := s.n.charter(), s.roster.Seats[seat]
	switch {
	case s.n.disputes.Shunned(holder), holder != s.n.signer.Member && s.peerAt(replica.Seat(seat)).server.absent(now):
		return missing
	case c.Member(holder).Standing != charter.Active:
		return draining
	case c.Home(s.id)[seat] != holder && now >= s.churn.homeAt:
		return homeward
	}
	return settled
}

func (s *shard) moveTo(successor charter.ID, seat int) *charter.Move {
	return &charter.Move{Shard: s.id, From: s.roster, Seat: seat, To: successor}
}

// due returns the most urgent seat for which there are successors, and those to invite.
func (s *shard) due(now time.Duration) (leaver int, successors []charter.ID) {
	var dragged int // how many times over the move has taken too long
	if len(s.successors) > 0 {
		dragged = int((now - s.pendingAt) / dragsAfter)
	}
	var equals []int
	var invited [charter.Seats][]charter.ID
	var most int
	for seat, holder := range s.roster.Seats {
		// The holder of one seat could keep it by stalling the move of another. So a suspect goes first.
		u := s.urgency(seat, now)
		rank := 2 * int(u)
		if u == settled {
			continue
		} else if !s.n.trusts(holder) {
			rank++
		}
		if rank < most {
			continue
		}
		if invited[seat] = s.toInvite(seat, u, 1+dragged, now); len(invited[seat]) == 0 {
			continue
		}
		if rank > most {
			equals, most = nil, rank
		}
		equals = append(equals, seat)
	}
	if len(equals) == 0 {
		return 0, nil
	}
	// Equals take turns for the same reason, each as long as all before it.
	leaver = equals[bits.Len(uint(dragged))%len(equals)]
	return leaver, invited[leaver]
}

// toInvite returns the first so many successors for a seat that may be counted on.
func (s *shard) toInvite(seat int, u urgency, wanted int, now time.Duration) (found []charter.ID) {
	c := s.n.charter()
	for _, id := range c.Successors(s.id, seat) {
		if len(found) < wanted && (u > homeward || id == c.Home(s.id)[seat]) && s.available(s.moveTo(id, seat), now) {
			if found = append(found, id); s.outOfReach(id, seat, now) {
				wanted++
			}
		}
	}
	return found
}

// available reports whether a move's successor may be counted on. One that has
// fallen silent is passed over, but invited now and then.
func (s *shard) available(move *charter.Move, now time.Duration) bool {
	n := s.n
	k, patience := n.invitees[move.To], n.charter().Limits().Patience
	switch {
	case !n.trusts(move.To):
		for _, stayer := range move.Stayers() {
			if stayer != n.signer.Member {
				n.disputes.PassedOver(move.To, stayer)
			}
		}
		return false
	case k.unansweredSince == 0 || now-k.unansweredSince < patience:
		return true
	case now >= k.probeAt:
		k.probeAt = now + patience
		n.invitees[move.To] = k
		s.invite(move, now)
	}
	return false
}

// outOfReach reports whether to follow the other stayer past a successor that it seems not to
// reach. A rogue stayer could choose the successor that way, so that is only for a shunned seat,
// whose shard cannot wait. The successor stays invited, so that its word never restarts pendingAt.
func (s *shard) outOfReach(successor charter.ID, seat int, now time.Duration) bool {
	since := s.unseconded[successor]
	return since != 0 && now-since > 2*s.n.charter().Limits().Patience && s.n.disputes.Shunned(s.roster.Seats[seat])
}

func (s *shard) invite(move *charter.Move, now time.Duration) {
	n, v := s.n, s.replica.View()
	if k := n.invitees[move.To]; k.unansweredSince == 0 {
		k.unansweredSince = now
		n.invitees[move.To] = k
	}
	n.disputes.Invited(move.To)
	n.send(transport.Peer{Member: move.To}, &frame.Invite{
		Shard: s.id, Roster: s.roster.Number, Seat: move.Seat,
		Leads: v.Lead == s.seat, Index: v.RootIndex, Root: v.Root,
	})
}

// planMove is called every second or so, and when a peer is exposed.
func (s *shard) planMove(now time.Duration) {
	if !s.seated || s.replica.Vacating() != nil {
		return
	}
	leaver, successors := s.due(now)
	if u := s.urgency(leaver, now); len(s.successors) == 0 || u > s.urgent {
		s.pendingAt, s.urgent, successors = now, u, successors[:min(len(successors), 1)]
	}
	if len(s.successors) == 0 || leaver != s.leaver {
		s.leaver, s.ready = leaver, nil
	}
	s.successors, s.ready = successors, slices.DeleteFunc(s.ready, func(id charter.ID) bool { return !slices.Contains(successors, id) })
	for _, id := range successors {
		s.invite(s.moveTo(id, leaver), now)
	}
}

func (n *Node) progressed(from charter.ID, f *frame.Progress) {
	delete(n.invitees, from)
	s := n.byShard[f.Shard]
	if s == nil {
		return
	}
	if !f.Unseconded {
		delete(s.unseconded, from)
	}
	if slices.Contains(s.successors, from) {
		if f.Unseconded && s.unseconded[from] == 0 {
			if s.unseconded == nil {
				s.unseconded = map[charter.ID]time.Duration{}
			}
			s.unseconded[from] = n.Host.Now()
		}
		if s.ready = slices.DeleteFunc(s.ready, func(id charter.ID) bool { return id == from }); f.Ready {
			s.ready = append(s.ready, from)
			s.consent(from)
		}
	}
}

func (n *Node) consented(from charter.ID, move *charter.Move) {
	s := n.byShard[move.Shard]
	if s == nil || !slices.Contains(new(move.Stayers())[:], from) || n.disputes.Shunned(from) {
		return
	}
	if move.Digest() == cmp.Or(s.marked(), s.moveTo(move.To, s.leaver)).Digest() {
		// A follower would send its own back, for ever if each takes the other for the leader.
		if s.theirs = move; s.replica.View().Lead == s.seat {
			s.consent(move.To)
		}
	}
}

// consent signs for the move to a successor, if that is ready. A follower sends its
// signature to the leader, which proposes the move once it has both.
func (s *shard) consent(successor charter.ID) {
	v, move := s.replica.View(), s.moveTo(successor, s.leaver)
	if !slices.Contains(s.ready, successor) || s.leaver == int(s.seat) || v.Waiting || v.Lead == replica.NoSeat || int(v.Lead) == s.leaver || s.replica.Vacating() != nil {
		return
	}
	// Or three moves in quick succession would leave nobody with the older versions.
	now := s.n.Host.Now()
	if lacksHistory := !s.opening.caughtUp || s.awaitsHistory(now); lacksHistory && s.urgency(s.leaver, now) != missing {
		return
	}
	if s.cosign(move, keys.ForConsent, v.Lead) {
		s.step(&replica.Input{Kind: replica.KindMove, Move: move}, arrival{})
	}
}

// cosign signs a move, and reports whether it then has both signatures. Only a leader's can.
func (s *shard) cosign(move *charter.Move, purpose keys.Purpose, lead replica.Seat) bool {
	n := s.n
	if lead == s.seat && (s.theirs == nil || s.theirs.Digest() != move.Digest()) {
		return false
	}
	own := slices.Index(new(move.Stayers())[:], n.signer.Member)
	move.Signatures[own] = n.signer.Sign(purpose, move.Digest())
	if lead != s.seat {
		n.send(s.peerAt(lead).server.address(), &frame.Consent{Move: *move})
		return false
	}
	move.Signatures[1-own], s.theirs = s.theirs.Signatures[1-own], nil
	return n.charter().CheckProposed(move, purpose) == nil
}

// yields reports whether a seat's successor is ready, so that it should not lead.
func (s *shard) yields(seat replica.Seat) bool {
	return len(s.ready) > 0 && s.leaver == int(seat) || s.vacates(seat)
}

func (s *shard) vacates(seat replica.Seat) bool {
	move := s.replica.Vacating()
	return move != nil && move.Seat == int(seat)
}

// marked returns the committed move with its mark, once that is committed too; or nil.
func (s *shard) marked() *charter.Move {
	if !s.replica.Marked() {
		return nil
	}
	move := *s.replica.Vacating()
	move.Mark = s.replica.Mark()
	return &move
}

// certify signs a committed move. The leader, once it has both signatures, asks for its approval.
func (s *shard) certify(v *replica.View, now time.Duration) {
	move := s.marked()
	if move == nil || v.Lead != s.seat && now < s.certifyAt {
		return
	}
	s.certifyAt = now + resendAfter
	if !s.cosign(move, keys.ForMoved, v.Lead) {
		return
	}
	for _, id := range slices.DeleteFunc(s.n.approvers(move), s.n.disputes.Ended) {
		s.n.send(transport.Peer{Member: id}, &frame.ApprovalAsk{Move: *move})
	}
}
