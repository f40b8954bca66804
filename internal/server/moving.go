package server

import (
	"math/bits"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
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
//     that was ever committed with the third's help. The two also agree on the cut: the later of
//     the third's last signatures that they have verified, in a stream that both have reached.
//  5. The leaver or the arbiter approves it, once both say that they still hold it (affirming.go).
//     Only then does it take effect (see [charter.Move]).
//     The new holder starts as if from an empty disk (R14).

// moving is a replica's part in the next move.
type moving struct {
	pendingAt  time.Duration // since when any seat has been due
	urgent     urgency       // with this urgency or less
	successors []successor   // those invited, the first choice first
	theirs     *charter.Move // as the other replica that stays last signed it
	certifyAt  time.Duration
	markedAt   time.Duration // when it first had a move to certify, or 0
	// verified is the leaver's last signature that it had verified by then, and cut what it has made of that and the other stayer's.
	verified, cut *chain.Authenticator
	// unseconded holds since when each successor has said that no other replica invites it.
	unseconded    map[charter.ID]time.Duration
	warnedOfRival bool // that another process has run with this server's key
}

// A successor is a server that is invited to a seat. It is invited to only one of a shard's at a time.
type successor struct {
	id    charter.ID
	seat  int
	ready bool // it says that it has the records
}

func findSuccessor(list []successor, id charter.ID) *successor {
	if i := slices.IndexFunc(list, func(x successor) bool { return x.id == id }); i >= 0 {
		return &list[i]
	}
	return nil
}

// churn slows down a seat that keeps going home and leaving again. Its home server may be
// doing that on purpose, to keep the shard on two copies and use up the moves that the charter allows.
type churn struct {
	moves                       int // away from home, in quick succession
	movedAt, homeAt, returnedAt time.Duration
}

// noteLeaving counts a move away from home, and twice if its server was gone again as soon as it had returned.
func (c *churn) noteLeaving(now, absence time.Duration) {
	const free, maxDoublings, rememberedFor = 2, 7, 16
	if now > max(c.movedAt, c.homeAt)+rememberedFor*absence {
		c.moves = 0
	}
	if c.returnedAt != 0 && now-c.returnedAt < 2*absence {
		c.moves++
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
	case c.Home(s.id)[seat] != holder && now >= s.churn[seat].homeAt:
		return homeward
	}
	return settled
}

func (s *shard) moveTo(successor charter.ID, seat int) *charter.Move {
	return &charter.Move{Shard: s.id, From: s.roster, Seat: seat, To: successor}
}

// chooseMoves returns the successors to invite: so many for each of the most urgent seats that have any. One seat
// must not wait for another's successor, which may be a rogue that never gets ready.
func (s *shard) chooseMoves(wanted int, now time.Duration) (successors []successor) {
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
		if invited[seat] = s.chooseSuccessors(seat, u, wanted, now); len(invited[seat]) == 0 {
			continue
		}
		if rank > most {
			equals, most = nil, rank
		}
		equals = append(equals, seat)
	}
	// Equals that would have the same successor take turns at it, each as long as all before it.
	for i := range equals {
		seat := equals[(i+bits.Len(uint(wanted-1)))%len(equals)]
		for _, id := range invited[seat] {
			if findSuccessor(successors, id) == nil {
				successors = append(successors, successor{id: id, seat: seat})
			}
		}
	}
	return successors
}

// chooseSuccessors returns the first so many successors for a seat that may be counted on.
func (s *shard) chooseSuccessors(seat int, u urgency, wanted int, now time.Duration) (found []charter.ID) {
	c := s.n.charter()
	for _, id := range c.Successors(s.id, seat) {
		if willDo := u > homeward || id == c.Home(s.id)[seat]; willDo && len(found) < wanted && s.trySuccessor(s.moveTo(id, seat), now) {
			if found = append(found, id); s.outOfReach(id, seat, now) {
				wanted++
			}
		}
	}
	return found
}

// trySuccessor passes over a move's successor if it is not trusted, or has fallen silent, and reports whether
// it may be counted on. A silent one is invited now and then.
func (s *shard) trySuccessor(move *charter.Move, now time.Duration) bool {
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
	wanted := 1
	if len(s.successors) > 0 {
		wanted += int((now - s.pendingAt) / dragsAfter)
	}
	due := s.chooseMoves(wanted, now)
	if len(due) > 0 {
		if u := s.urgency(due[0].seat, now); len(s.successors) == 0 || u > s.urgent {
			s.pendingAt, s.urgent, due = now, u, due[:1]
		}
	}
	for i, x := range due {
		if was := findSuccessor(s.successors, x.id); was != nil && was.seat == x.seat {
			due[i].ready = was.ready
		}
		s.invite(s.moveTo(x.id, x.seat), now)
	}
	s.successors = due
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
	if x := findSuccessor(s.successors, from); x != nil {
		if f.Unseconded && s.unseconded[from] == 0 {
			if s.unseconded == nil {
				s.unseconded = map[charter.ID]time.Duration{}
			}
			s.unseconded[from] = n.Host.Now()
		}
		x.ready = f.Ready
		s.consent(from)
	}
}

func (n *Node) consented(from charter.ID, f *frame.Consent) {
	move, s := &f.Move, n.byShard[f.Move.Shard]
	if s == nil || !slices.Contains(new(move.Stayers())[:], from) || n.disputes.Shunned(from) {
		return
	}
	expected := s.marked()
	if x := findSuccessor(s.successors, move.To); expected == nil && x != nil {
		expected = s.moveTo(x.id, x.seat)
	}
	if expected == nil || move.Digest() != expected.Digest() {
		return
	}
	if s.theirs = move; s.replica.Marked() {
		s.beginCut(n.Host.Now())
		s.meetCut(f.Cut)
		expected = s.marked()
	}
	// A follower would send its own back, for ever if each takes the other for the leader.
	if s.replica.View().Lead != s.seat {
		return
	}
	if s.consent(move.To); expected.Cut != move.Cut {
		n.send(transport.Peer{Member: from}, &frame.Consent{Move: *expected, Cut: s.cut})
	}
}

// beginCut notes the leaver's last signature that this replica has verified, once it has committed the mark.
func (s *shard) beginCut(now time.Duration) {
	if s.replica.Marked() && s.markedAt == 0 {
		s.markedAt = now
		s.n.restamp()
		s.verified = s.n.witness.Latest(s.replica.Vacating().Leaver(), s.id)
		s.cut = s.verified
	}
}

// meetCut brings the cut towards the other stayer's: to the earlier of their two streams, and within that to the later position.
//
// Attack: a rogue shows a genuine signature from a stream that the leaver has lost with a disk. Its number is
// higher than that of the stream in which the leaver now serves, so the cut would cover all that is yet to come.
func (s *shard) meetCut(shown *chain.Authenticator) {
	was := s.cut
	switch {
	case shown == nil:
		s.cut = nil
	case was == nil || shown.Stream.Shard != s.id || shown.Stream.Server != was.Stream.Server:
	case shown.Stream == was.Stream:
		s.raiseCut(shown)
	case was.Place().After(shown.Place()):
		s.cut = shown
		s.raiseCut(s.n.witness.LatestIn(shown.Stream))
	}
	if s.cut != was {
		s.certifyAt = 0
	}
}

// raiseCut moves the cut on within its stream, if this replica has verified that stream or one with a higher number.
func (s *shard) raiseCut(signed *chain.Authenticator) {
	if signed != nil && signed.Position > s.cut.Position && (signed.Stream == s.verified.Stream || signed.Stream.Number < s.verified.Stream.Number) {
		s.cut = signed
	}
}

// consent signs for the move to a successor, if that is ready. A follower sends its
// signature to the leader, which proposes the move once it has both.
func (s *shard) consent(id charter.ID) {
	v, x := s.replica.View(), findSuccessor(s.successors, id)
	if x == nil || !x.ready || s.replica.Vacating() != nil {
		return
	}
	if ledByStayer := v.Lead != replica.NoSeat && int(v.Lead) != x.seat; !ledByStayer || v.Waiting || x.seat == int(s.seat) {
		return
	}
	if len(s.anchors()) > 0 || s.inDoubt() { // the leaver may have what this log lacks, or the roster may be past
		return
	}
	// Or three moves in quick succession would leave nobody with the older versions.
	now := s.n.Host.Now()
	if lacksHistory := !s.opening.caughtUp || s.awaitsHistory(now); lacksHistory && s.urgency(x.seat, now) != missing {
		return
	}
	if move := s.moveTo(id, x.seat); s.cosign(move, keys.ForConsent, v.Lead) {
		s.step(&replica.Input{Kind: replica.KindMove, Move: move}, arrival{})
	}
}

// cosign signs a move, and reports whether it then has both signatures. Only a leader's can.
func (s *shard) cosign(move *charter.Move, purpose keys.Purpose, lead replica.Seat) bool {
	n := s.n
	if lead == s.seat && (s.theirs == nil || s.theirs.Signed() != move.Signed()) {
		return false
	}
	own := slices.Index(new(move.Stayers())[:], n.signer.Member)
	move.Signatures[own] = n.signer.Sign(purpose, move.Signed())
	if lead != s.seat {
		n.send(s.peerAt(lead).server.address(), &frame.Consent{Move: *move, Cut: s.cut})
		return false
	}
	move.Signatures[1-own], s.theirs = s.theirs.Signatures[1-own], nil
	return n.charter().CheckProposed(move, purpose) == nil
}

// yields reports whether a seat is the first whose successor is ready, so that it should not lead.
func (s *shard) yields(seat replica.Seat) bool {
	first := slices.IndexFunc(s.successors, func(x successor) bool { return x.ready })
	return first >= 0 && s.successors[first].seat == int(seat) || s.vacates(seat)
}

func (s *shard) vacates(seat replica.Seat) bool {
	move := s.replica.Vacating()
	return move != nil && move.Seat == int(seat)
}

// marked returns the committed move with its mark and its cut, once the mark is committed too; or nil.
func (s *shard) marked() *charter.Move {
	if !s.replica.Marked() {
		return nil
	}
	move := *s.replica.Vacating()
	if move.Mark = s.replica.Mark(); s.cut != nil {
		move.Cut = s.cut.Place()
	}
	return &move
}

func (s *shard) mayCertify() bool {
	return s.replica.Marked() && len(s.anchors()) == 0 && !s.inDoubt()
}

// certify signs a committed move. The leader, once it has both signatures, asks for its approval.
func (s *shard) certify(v *replica.View, now time.Duration) {
	s.beginCut(now)
	if !s.mayCertify() || v.Lead != s.seat && now < s.certifyAt {
		return
	}
	move := s.marked()
	s.certifyAt = now + resendAfter
	if !s.doubt.begun { // or it may be signing again, on an old disk, for a move that the leaver has long approved
		s.noteCertified(move.Next().Number)
	}
	if !s.cosign(move, keys.ForMoved, v.Lead) {
		return
	}
	for _, id := range slices.DeleteFunc(s.n.approvers(move), s.n.disputes.Ended) {
		s.n.send(transport.Peer{Member: id}, &frame.ApprovalAsk{Move: *move})
	}
}
