// Package epoch says who speaks for a shard, what they can say, and how that changes. It does no I/O.
//
// An [Epoch] names three processes. A result counts only with a [Vouch] of all three ([Vouches]). Two of them end the epoch
// by signing its [Successor], a third gives its consent to sit there, and the council certifies the first such proposal.
// That is the only way in which a shard's members change. Package closing has the rules for it, on which no verdict rests.
//
// It is safe because a receipt needs all three. One of the two closers is not faulty, has every write with a receipt,
// signs only a base that holds them, and vouches for no more.
//
// In the shapes of package wire, with those of packages chain and reference:
//
//	epoch     = shard number era base(point) process process process, and a watermark if 2³¹ is added to the era
//	vouch     = 'V' shard epoch point flags, and then results[32] checkpoint if flag 1 is set; flag 2 says that it needs its nonce
//	successor = 'S' epoch (0 | 1 excuse)
//	excuse    = (vouch authenticator) (vouch authenticator)
//
// The council's leaf for an epoch is 'E' and the epoch.
package epoch

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Seats are the three members of an epoch. The first leads.
type Seats [charter.Seats]chain.Process

// Of returns the seat of a server, in whatever incarnation, or -1.
func (s *Seats) Of(server charter.ID) int {
	return slices.IndexFunc(s[:], func(p chain.Process) bool { return p.Server == server })
}

// Has reports whether a server has a seat, in whatever incarnation.
func (s *Seats) Has(server charter.ID) bool { return s.Of(server) >= 0 }

// Servers returns the members without their incarnations.
func (s *Seats) Servers() [charter.Seats]charter.ID {
	return [...]charter.ID{s[0].Server, s[1].Server, s[2].Server}
}

// Append appends the encoding of the seats.
func (s *Seats) Append(b []byte) []byte { return s[2].Append(s[1].Append(s[0].Append(b))) }

// Read decodes the seats.
func (s *Seats) Read(r *wire.Reader) {
	for i := range s {
		s[i].Read(r)
	}
}

// An Epoch is a stretch of a shard's life in which the same three processes sign its results.
type Epoch struct {
	Shard  charter.Shard
	Number uint64
	Era    int             // the number of the amendment with the shard's newest `recover`, or 0
	Base   reference.Point // the ledger that it begins with
	Seats  Seats
	// Watermark is a time below which its members take no write, since readers may have been told that there is none.
	Watermark reference.Time
}

// hasWatermark is added to the era in the encoding, so that epochs with none keep theirs.
const hasWatermark = 1 << 31

// First returns a shard's epoch 0, which the founding charter fixes. It names no incarnation, and so never opens.
func First(c *charter.Charter, s charter.Shard) Epoch {
	e := Epoch{Shard: s}
	for i, id := range c.Founding().Home(s) {
		e.Seats[i].Server = id
	}
	if r := c.Founding().NewestRecovery(s); r != nil { // the union succeeds another
		e.Era, e.Base = r.Era, reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}
	}
	return e
}

// Leader returns the server that orders the epoch's entries.
func (e *Epoch) Leader() charter.ID { return e.Seats[0].Server }

// Roll returns the names by which a ledger records the epoch's processes: see [reference.Machine.Roll].
func (e *Epoch) Roll() []byte {
	return slices.Concat(RollName(e.Number, e.Seats[0]), RollName(e.Number, e.Seats[1]), RollName(e.Number, e.Seats[2]))
}

// RollName returns that of one process in one epoch: the SHA-256 of 'N' number process.
func RollName(number uint64, p chain.Process) []byte {
	name := wire.Sum(p.Append(wire.AppendUint([]byte{'N'}, number)))
	return name[:]
}

// Leaf returns the epoch's leaf among the council's decisions.
func (e *Epoch) Leaf() wire.Hash {
	var buf [160]byte
	return merkle.Leaf(e.Append(append(buf[:0], 'E')))
}

// Append appends the epoch's encoding.
func (e *Epoch) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, e.Shard), e.Number)
	if e.Watermark == 0 {
		return e.Seats.Append(e.Base.Append(wire.AppendCount(b, e.Era)))
	}
	return wire.AppendUint(e.Seats.Append(e.Base.Append(wire.AppendUint(b, uint64(e.Era)+hasWatermark))), e.Watermark)
}

// Read decodes the epoch.
func (e *Epoch) Read(r *wire.Reader) {
	e.Shard, e.Number = ReadShard(r), r.Uint()
	era := r.UintBelow(2 * hasWatermark)
	e.Era, e.Watermark = int(era%hasWatermark), 0
	e.Base.Read(r)
	if e.Seats.Read(r); era < hasWatermark {
		return
	}
	if e.Watermark = reference.Time(r.UintBelow(reference.EndOfTime)); e.Watermark == 0 {
		r.Fail("a watermark of zero")
	}
}

// ReadShard decodes a shard's number.
func ReadShard(r *wire.Reader) charter.Shard { return charter.Shard(r.UintBelow(charter.MaxShards)) }

// A Certified epoch comes with the council's decision for it.
type Certified struct {
	Epoch
	Decision charter.Decision
}

// Check returns an error unless the council has decided on the epoch.
func (e *Certified) Check(c *charter.Checker) error {
	if e.Number == 0 || int(e.Shard) >= c.Charter().Shards() {
		return errors.New("no such epoch can be certified")
	}
	if err := e.Decision.Check(c, e.Leaf()); err != nil {
		return fmt.Errorf("epoch %d of shard %d: %w", e.Number, e.Shard, err)
	}
	return nil
}

// ErrRetired reports a decision of councillors who have since been replaced.
var ErrRetired = errors.New("its councillors are no longer in force")

// CheckNew is Check for whoever is about to go by the epoch. That takes the word of the newest councillors known, since
// retired keys may have leaked. New councillors certify every present epoch again.
func (e *Certified) CheckNew(c *charter.Checker) error {
	if err := e.Check(c); err != nil || !e.IsRetired(c.Charter()) {
		return err
	}
	return fmt.Errorf("epoch %d of shard %d: %w", e.Number, e.Shard, ErrRetired)
}

// IsRetired reports whether too few of those who have signed the decision are councillors still.
func (e *Certified) IsRetired(c *charter.Charter) bool {
	if e.Number == 0 {
		return false
	}
	signatures, inForce := e.Decision.Certificate.Signatures, 0
	for _, s := range signatures {
		if slices.Contains(c.Councillors(), s.Councillor) {
			inForce++
		}
	}
	return !c.Upholds(len(signatures), inForce)
}

// Append appends the epoch and then the decision.
func (e *Certified) Append(b []byte) []byte { return e.Decision.Append(e.Epoch.Append(b)) }

// Read decodes what Append wrote.
func (e *Certified) Read(r *wire.Reader) {
	e.Epoch.Read(r)
	e.Decision.Read(r)
}
