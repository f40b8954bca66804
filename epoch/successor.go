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
	return AppendExcuse(s.Next.Append(append(b, SuccessorTag)), s.Excuse)
}

// Read implements [Statement].
func (s *Successor) Read(r *wire.Reader) {
	ReadTag(r, SuccessorTag)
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
