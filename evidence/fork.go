package evidence

import (
	"cmp"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// A LedgerFork proves that one process has vouched, in one epoch of a shard, for two ledgers of which neither is
// a prefix of the other. An honest one sets entries aside only once it has stopped vouching in that epoch.
//
//	ledger fork = (vouch authenticator) (vouch authenticator) trail
type LedgerFork struct {
	Shorter, Longer epoch.SignedVouch
	Trail           Trail // along the longer ledger, from the index of the shorter
}

// Kind returns KindFork.
func (*LedgerFork) Kind() Kind { return KindFork }

// Accused implements [Proof].
func (f *LedgerFork) Accused() charter.ID { return f.Shorter.By.Seal.Server }

// Convict implements [Proof].
func (f *LedgerFork) Convict(c *charter.Checker) (*Guilt, error) {
	a, b := &f.Shorter, &f.Longer
	if a.Point.Index > b.Point.Index || !f.Trail.avoids(a.Point, b.Point) {
		return nil, errors.New("the two ledgers are not shown to differ")
	}
	if err := checkBeside(c, a, &b.Vouch, &b.By); err != nil {
		return nil, err
	}
	signed := fmt.Sprintf("two histories: one with the hash %s there (under its seal %d), and one with %s (under its seal %d, for entry %d)",
		a.Point.Hash.Short(), a.By.Seal.Number, f.Trail.From.Hash.Short(), b.By.Seal.Number, b.Point.Index)
	return guiltAt(a, signed, "one history, the same for everyone"), nil
}

// Append appends the proof's encoding.
func (f *LedgerFork) Append(b []byte) []byte {
	return f.Trail.append(f.Longer.Append(f.Shorter.Append(b)))
}

// Read decodes the proof.
func (f *LedgerFork) Read(r *wire.Reader) {
	f.Shorter.Read(r)
	f.Longer.Read(r)
	f.Trail.read(r)
}

// A SealFork proves that one process has made two seals that cannot be on one chain.
//
//	seal fork = head head
type SealFork struct{ First, Second chain.Head }

// Kind returns KindFork.
func (*SealFork) Kind() Kind { return KindFork }

// Accused implements [Proof].
func (f *SealFork) Accused() charter.ID { return f.First.Seal.Server }

// mayBeOneChain reports whether some chain could have both seals, the first not after the second.
func (f *SealFork) mayBeOneChain() bool {
	a, b := f.First.Seal, f.Second.Seal
	switch b.Number - a.Number {
	case 0:
		return f.First.Hash() == f.Second.Hash()
	case 1:
		return b.Previous == f.First.Hash()
	}
	return b.Previous != f.First.Hash() && b.Previous != a.Previous
}

// Convict implements [Proof].
func (f *SealFork) Convict(c *charter.Checker) (*Guilt, error) {
	a, b := f.First.Seal, f.Second.Seal
	if a.Process != b.Process || a.Number > b.Number {
		return nil, errors.New("the two seals are not of one process, in order")
	}
	if f.mayBeOneChain() {
		return nil, errors.New("the two seals can be on one chain")
	}
	if err := cmp.Or(f.First.Check(c), f.Second.Check(c)); err != nil {
		return nil, err
	}
	return &Guilt{
		Process: a.Process, Position: a.Number, Where: fmt.Sprintf("seal %d of its log", a.Number),
		Signed: fmt.Sprintf("two histories: one in which that seal has the hash %s, and one in which seal %d has the hash %s and follows %s",
			f.First.Hash().Short(), b.Number, f.Second.Hash().Short(), b.Previous.Short()),
		Required: "one chain of seals, the same for everyone",
	}, nil
}

// Append appends the proof's encoding.
func (f *SealFork) Append(b []byte) []byte { return f.Second.Append(f.First.Append(b)) }

// Read decodes the proof.
func (f *SealFork) Read(r *wire.Reader) {
	f.First.Read(r)
	f.Second.Read(r)
}
