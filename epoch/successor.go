package epoch

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Successor is a member's signature on the next epoch. It says that the member has stopped for good in the present one,
// and, with its seal's nonce, that it has synced the ledger up to the new base.
type Successor struct {
	Next   Epoch
	Excuse *Excuse // if the base lacks an entry that the member has vouched for
}

// Within implements [Statement].
func (s *Successor) Within() (charter.Shard, uint64) { return s.Next.Shard, s.Next.Number - 1 }

// Append implements [Statement].
func (s *Successor) Append(b []byte) []byte {
	return AppendExcuse(s.Next.Append(append(b, successorTag)), s.Excuse)
}

// Read implements [Statement].
func (s *Successor) Read(r *wire.Reader) {
	readTag(r, successorTag)
	if s.Next.Read(r); s.Next.Number == 0 {
		r.Fail("epoch 0 as a successor")
	}
	s.Excuse = ReadExcuse(r)
}

// An Excuse is the vouches of the leader and of one follower, in that order, for one entry. It lets the other follower give up
// a different entry at that index, and all after it: the leader has forked, and none of those can have a receipt.
type Excuse [2]SignedVouch

// Point returns the entry that the two have vouched for.
func (x *Excuse) Point() reference.Point { return x[0].Point }

// Fits reports whether the vouches are for one entry of that epoch, by the two members other than the given follower.
func (x *Excuse) Fits(e *Epoch, follower charter.ID) bool {
	seat := e.Seats.Of(follower)
	if seat < 1 {
		return false
	}
	for i, by := range [2]int{0, 3 - seat} {
		if v := &x[i]; v.Shard != e.Shard || v.Epoch != e.Number || v.Point != x.Point() || v.By.Seal.Process != e.Seats[by] {
			return false
		}
	}
	return true
}

// Check returns an error unless both vouches are genuine.
func (x *Excuse) Check(c *charter.Checker) error { return errors.Join(x[0].Check(c), x[1].Check(c)) }

// AppendExcuse appends an excuse that may be nil.
func AppendExcuse(b []byte, x *Excuse) []byte {
	if b = wire.AppendBool(b, x != nil); x != nil {
		b = x[1].Append(x[0].Append(b))
	}
	return b
}

// ReadExcuse decodes what AppendExcuse wrote.
func ReadExcuse(r *wire.Reader) *Excuse {
	if !r.Bool() {
		return nil
	}
	x := new(Excuse)
	x[0].Read(r)
	x[1].Read(r)
	return x
}

// A Ledger is a member's own line of entries.
type Ledger interface {
	// Has reports whether the line passes through a point.
	Has(reference.Point) bool
}

// MaySign is the rule for signing a base. The member's ledger must pass through the epoch's base, then through the last entry
// that it has vouched for, and then through the new base. One that has vouched for nothing gives the epoch's base as that entry.
func MaySign(e *Epoch, l Ledger, vouched, base reference.Point) bool {
	inOrder := e.Base.Index <= vouched.Index && vouched.Index <= base.Index
	return inOrder && l.Has(e.Base) && l.Has(vouched) && l.Has(base)
}

// MayLeaveOut is the one exception to [MaySign]: whether an excuse lets a member forget that it has vouched for an entry, and for all after it.
func MayLeaveOut(e *Epoch, member charter.ID, entry reference.Point, x *Excuse) bool {
	return x != nil && x.Fits(e, member) && entry.Index > e.Base.Index && x.Point().Index == entry.Index && x.Point() != entry
}

// A Consent says that a process will sit in a shard's epoch of that number. Without it, a rogue closer could name an incarnation that never ran.
type Consent struct {
	Shard  charter.Shard
	Number uint64
}

// Within implements [Statement].
func (c *Consent) Within() (charter.Shard, uint64) { return c.Shard, c.Number - 1 }

// Append implements [Statement].
func (c *Consent) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(b, consentTag), c.Shard), c.Number)
}

// Read implements [Statement].
func (c *Consent) Read(r *wire.Reader) {
	readTag(r, consentTag)
	if c.Shard, c.Number = ReadShard(r), r.Uint(); c.Number == 0 {
		r.Fail("a consent to epoch 0")
	}
}
