package charter

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// ErrUnknownRoster reports a move that follows one, or a waiver, not yet learnt.
var ErrUnknownRoster = errors.New("it starts from an unknown roster: get the newest charter with `ledgerwatch charter fetch`")

// MaxMoves bounds the moves of a shard between two waivers. Two replicas that
// collude could otherwise make every member keep any number.
const MaxMoves = 1 << 10

// A Move gives one seat of a shard to another server. It takes effect when three firms have
// signed it: the two replicas that stay, and then an approver.
//
// Attack: a rogue forks while the honest replicas are apart, and joins each in moving the other's
// seat. Members then disagree for good on who holds the shard.
//
// Defence: the approver is the leaver or the roster's [Charter.Arbiter], and each of the four signs at
// most one move from a roster. Any two sets of three have an honest server in common.
type Move struct {
	Shard Shard
	From  Roster
	Seat  int
	To    ID
	// Mark is zero in a consent. In a certified move it is the running hash of the shard's Raft
	// log at the mark, an entry that both stayers have committed without the leaver.
	Mark wire.Hash
	// Cut is zero in a consent. In a certified move it is a place that the leaver had signed before the stayers did, in a
	// stream that both have reached. A stayer may sign the same move again, with another one.
	Cut Place
	// Signatures are the stayers' on [Move.Signed], in seat order: for [keys.ForConsent]
	// in the shard's log, and for [keys.ForMoved] in a certified move. A replica may
	// consent to several moves from a roster, but certifies only the one it committed.
	Signatures [2]keys.Signature
	// Approver has signed that for [keys.ForMoved] too. It is zero until then.
	Approver ID
	Approval keys.Signature
}

func (m *Move) appendTerms(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendCount(m.From.Append(wire.AppendUint(b, m.Shard)), m.Seat), m.To), m.Mark[:]...)
}

func (m *Move) hasMark() bool { return m.Mark != wire.Hash{} }

// Append appends the move's encoding: its fields in order. One with no mark has no cut.
func (m *Move) Append(b []byte) []byte {
	if b = m.appendTerms(b); m.hasMark() {
		b = m.Cut.Append(b)
	}
	b = append(append(b, m.Signatures[0][:]...), m.Signatures[1][:]...)
	if b = wire.AppendUint(b, m.Approver); m.Approver != 0 {
		b = append(b, m.Approval[:]...)
	}
	return b
}

// Read decodes a move.
func (m *Move) Read(r *wire.Reader) {
	m.Shard = Shard(r.UintBelow(MaxShards))
	m.From.Read(r)
	m.Seat, m.To, m.Mark = int(r.UintBelow(Seats)), ID(r.Uint32()), r.Hash()
	if m.Cut = (Place{}); m.hasMark() {
		m.Cut.Read(r)
	}
	r.Fill(m.Signatures[0][:])
	r.Fill(m.Signatures[1][:])
	if m.Approver, m.Approval = ID(r.Uint32()), (keys.Signature{}); m.Approver != 0 {
		r.Fill(m.Approval[:])
	}
}

// Digest returns the hash of the encoding of Shard, From, Seat, To and Mark. Those say which move it is.
func (m *Move) Digest() wire.Hash { return wire.Sum(m.appendTerms(nil)) }

// Signed returns what the move's signatures are on: the hash of those, and of the cut unless that is zero.
func (m *Move) Signed() wire.Hash {
	if m.Cut == (Place{}) {
		return m.Digest()
	}
	return wire.Sum(m.Cut.Append(m.appendTerms(nil)))
}

// Stayers returns the holders of the other two seats, in seat order.
func (m *Move) Stayers() [2]ID { return others(m.From.Seats, m.Seat) }

// Leaver returns the server whose seat is moved.
func (m *Move) Leaver() ID { return m.From.Seats[m.Seat] }

// Next returns the roster after the move.
func (m *Move) Next() Roster {
	next := Roster{Number: m.From.Number + 1, Seats: m.From.Seats, Mark: m.Mark}
	next.Seats[m.Seat] = m.To
	return next
}

// CheckProposed checks a move that has no approver yet: that it keeps three firms, and that both stayers
// signed it for a purpose. It looks at neither rosters nor standings, on which members may differ.
func (c *Charter) CheckProposed(m *Move, purpose keys.Purpose) error {
	if m.Approver != 0 {
		return errors.New("the move is approved already")
	}
	return c.checkStayers(m, purpose)
}

// CheckApproved checks all three signatures of a move. What one charter accepts, so do all that know more.
func (c *Charter) CheckApproved(m *Move) error {
	if err := c.checkStayers(m, keys.ForMoved); err != nil {
		return err
	}
	// The successor approves only if the leaver or an arbiter is proven guilty, which a charter cannot know.
	if m.Approver != m.Leaver() && m.Approver != m.To && !slices.Contains(c.Arbiters(m.Shard, m.From), m.Approver) {
		return errors.New("the move is approved by neither its leaver nor its arbiter")
	}
	if approver := c.Member(m.Approver); !approver.Key.Verify(keys.ForMoved, c.union, m.Signed(), m.Approval) {
		return fmt.Errorf("the move lacks the approval of %s", approver.Name)
	}
	return nil
}

func (c *Charter) checkStayers(m *Move, purpose keys.Purpose) error {
	if !c.has(m.Shard) || m.Seat < 0 || m.Seat >= Seats {
		return errors.New("the move is of no seat in this union")
	}
	if m.From.spent() {
		return fmt.Errorf("the shard has moved %d times: reseat it with a waive-grant amendment", MaxMoves)
	}
	if !c.diverse(m.From.Seats) || !c.diverse(m.Next().Seats) || m.To == m.Leaver() {
		return errors.New("the move is not between two rosters of known servers of three firms")
	}
	for i, id := range m.Stayers() {
		if !c.Member(id).Key.Verify(purpose, c.union, m.Signed(), m.Signatures[i]) {
			return fmt.Errorf("the move lacks the consent of %s", c.Member(id).Name)
		}
	}
	return nil
}

// checkSequel checks an approved move from a known roster.
func (c *Charter) checkSequel(m *Move) error {
	if !c.Knows(m.Shard, m.From) {
		return ErrUnknownRoster
	}
	return c.CheckApproved(m)
}

// Moved learns approved moves, in order. It passes over those from a roster
// number whose next is known. It returns the charter with all that it could
// learn, which is c if that is nothing, and the first error.
func (c *Charter) Moved(moves ...Move) (*Charter, error) {
	next, first := c, error(nil)
	for _, m := range moves {
		if next.left(m.Shard, m.From.Number) {
			continue
		}
		if err := next.checkSequel(&m); err != nil {
			first = cmp.Or(first, fmt.Errorf("shard %d, move from roster %d: %w", m.Shard, m.From.Number, err))
			continue
		}
		if next == c {
			next = new(*c)
			next.rosters = c.rosters.clone(len(c.members))
		}
		next.record(m.Shard, m.Next(), &m)
		digest := m.Digest()
		next.moved += binary.BigEndian.Uint64(digest[:])
	}
	return next, first
}

// RivalOf returns the known move from the same roster as m, if m is another and is approved too.
// That takes two rogue firms, or a lost disk.
func (c *Charter) RivalOf(m *Move) *Move {
	if !c.left(m.Shard, m.From.Number) {
		return nil
	}
	i, _ := find(c.history[m.Shard], m.From.Number+1)
	if known := c.history[m.Shard][i]; known.move.Digest() != m.Digest() && c.checkSequel(m) == nil {
		return known.move
	}
	return nil
}

// Moves returns a shard's known moves, in an order that [Charter.Moved] accepts.
func (c *Charter) Moves(s Shard) []Move {
	var moves []Move
	for _, e := range c.history[s] {
		if e.move != nil {
			moves = append(moves, *e.move)
		}
	}
	return moves
}

// AllMoves returns every shard's known moves, in an order that [Charter.Moved] accepts.
func (c *Charter) AllMoves() []Move {
	var moves []Move
	for _, s := range c.MovedShards() {
		moves = append(moves, c.Moves(s)...)
	}
	return moves
}

// MovedShards returns the shards with any known move, in order.
func (c *Charter) MovedShards() []Shard {
	var shards []Shard
	for s, eras := range c.history {
		if slices.ContainsFunc(eras, func(e era) bool { return e.move != nil }) {
			shards = append(shards, s)
		}
	}
	slices.Sort(shards)
	return shards
}

// Digest is equal, but for chance, only for charters that know the same
// amendments and moves.
func (c *Charter) Digest() uint64 { return binary.BigEndian.Uint64(c.hash[:]) + c.moved }
