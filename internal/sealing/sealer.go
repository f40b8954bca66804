// Package sealing makes a server's seals, and the parcels in which the statements under one travel. It does no I/O.
// Package chain says what a seal means. In its shapes:
//
//	parcel = seal path, list of statements
package sealing

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A Sealer makes the seals of one incarnation.
type Sealer struct {
	signer   charter.Signer
	process  chain.Process
	next     uint64
	previous wire.Hash
}

// NewSealer returns a Sealer whose first seal has the given number.
func NewSealer(signer charter.Signer, incarnation chain.Incarnation, first uint64) *Sealer {
	return &Sealer{signer: signer, process: chain.Process{Server: signer.Member, Incarnation: incarnation}, next: first}
}

// Next returns the number of the next seal.
func (s *Sealer) Next() uint64 { return s.next }

// A Moment is when a server seals.
type Moment struct {
	Stamp uint64        // its latest, or zero if it has none
	Timer time.Duration // its own
}

// Seal is SealAt with no stamp.
func (s *Sealer) Seal(nonce chain.Nonce, lists ...[][]byte) *Batch {
	return s.SealAt(Moment{}, nonce, lists...)
}

// SealAt signs one or more lists of statements, none of them empty, and returns a parcel for each.
// The nonce must be secret and random. The parcels do not show it until they are revealed.
func (s *Sealer) SealAt(at Moment, nonce chain.Nonce, lists ...[][]byte) *Batch {
	b := &Batch{Parcels: make([]Parcel, len(lists)), nonce: nonce}
	roots := make([]wire.Hash, len(lists))
	for i := range b.Parcels {
		p := &b.Parcels[i]
		p.Statements = lists[i]
		roots[i] = p.build().Root()
	}
	top := merkle.NewTree(roots)
	seal := &chain.Seal{Process: s.process, Number: s.next, Previous: s.previous}
	if at.Stamp != 0 {
		seal.Stamp, seal.Timer = at.Stamp, uint64(at.Timer.Milliseconds())
	}
	seal.CommitTo(nonce)
	s.next, s.previous = s.next+1, seal.Hash(top.Root())
	seal.Signature = s.signer.Sign(keys.ForSeal, s.previous)
	for i := range b.Parcels {
		b.Parcels[i].Seal, b.Parcels[i].Path = seal, top.Path(i)
	}
	return b
}

// A Batch is the parcels under one seal.
type Batch struct {
	Parcels []Parcel
	nonce   chain.Nonce
}

// Revealed returns the same parcels, with the seal's nonce. Call it only once the batch is synced.
func (b *Batch) Revealed() []Parcel {
	seal := b.Parcels[0].Seal.Revealed(b.nonce)
	parcels := make([]Parcel, len(b.Parcels))
	for i, p := range b.Parcels {
		p.Seal = seal
		parcels[i] = p
	}
	return parcels
}
