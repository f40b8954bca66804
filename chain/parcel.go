package chain

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a parcel. They keep each statement's path within [merkle.MaxPath], so what a receiver accepts, it can later show.
const (
	MaxStatements = 1 << 16
	MaxStatement  = 4 << 10
	maxUpperPath  = merkle.MaxPath - 16
)

// A Parcel is those statements of a batch that go to one receiver. They form a subtree, so they need only one path.
// One that has been decoded is for one goroutine until it has been checked.
type Parcel struct {
	Seal       *Seal
	Path       merkle.Path
	Statements [][]byte

	tree *merkle.Tree
}

// build makes the tree when it is first needed, since most parcels that are read from a log are passed over.
func (p *Parcel) build() *merkle.Tree {
	if p.tree != nil {
		return p.tree
	}
	leaves := make([]wire.Hash, len(p.Statements))
	for i, s := range p.Statements {
		leaves[i] = merkle.Leaf(s)
	}
	tree := merkle.NewTree(leaves)
	p.tree = &tree
	return p.tree
}

// Head returns the parcel's seal with its root.
func (p *Parcel) Head() Head { return Head{Seal: p.Seal, Root: p.Path.Root(p.build().Root())} }

// Check returns an error unless the seal covers the statements.
func (p *Parcel) Check(c *charter.Checker) error { return p.Seal.Check(c, p.Head().Root) }

// Authenticator returns that of statement i.
func (p *Parcel) Authenticator(i int) Authenticator {
	return Authenticator{Seal: p.Seal, Path: p.build().PathBelow(i, p.Path)}
}

// Append appends the parcel's encoding.
func (p *Parcel) Append(b []byte) []byte {
	return wire.AppendStrings(p.Path.Append(p.Seal.Append(b)), p.Statements)
}

// Read decodes the parcel.
func (p *Parcel) Read(r *wire.Reader) {
	p.Seal = new(Seal)
	p.Seal.Read(r)
	p.Path.Read(r)
	p.Statements = r.Strings(MaxStatements, MaxStatement)
	if len(p.Statements) == 0 || len(p.Path.Siblings) > maxUpperPath {
		r.Fail("a parcel that is empty or too deep")
	}
}

// A Sealer makes the seals of one incarnation.
type Sealer struct {
	signer   charter.Signer
	process  Process
	next     uint64
	previous wire.Hash
}

// NewSealer returns a Sealer whose first seal has the given number.
func NewSealer(signer charter.Signer, incarnation Incarnation, first uint64) *Sealer {
	return &Sealer{signer: signer, process: Process{signer.Member, incarnation}, next: first}
}

// Next returns the number of the next seal.
func (s *Sealer) Next() uint64 { return s.next }

// Seal signs one or more lists of statements, none of them empty, and returns a parcel for each.
// The nonce must be secret and random. The parcels do not show it until they are revealed.
func (s *Sealer) Seal(nonce Nonce, lists ...[][]byte) *Batch {
	b := &Batch{Parcels: make([]Parcel, len(lists)), nonce: nonce}
	roots := make([]wire.Hash, len(lists))
	for i := range b.Parcels {
		p := &b.Parcels[i]
		p.Statements = lists[i]
		roots[i] = p.build().Root()
	}
	top := merkle.NewTree(roots)
	seal := &Seal{Process: s.process, Number: s.next, Previous: s.previous, nonceHash: wire.Sum(nonce[:])}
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
	nonce   Nonce
}

// Revealed returns the same parcels, with the seal's nonce. Call it only once the batch is synced.
func (b *Batch) Revealed() []Parcel {
	seal := *b.Parcels[0].Seal
	seal.nonce, seal.synced = b.nonce, true
	parcels := make([]Parcel, len(b.Parcels))
	for i, p := range b.Parcels {
		p.Seal = &seal
		parcels[i] = p
	}
	return parcels
}
