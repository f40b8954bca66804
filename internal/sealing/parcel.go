package sealing

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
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
	Seal       *chain.Seal
	Path       merkle.Path
	Statements [][]byte

	tree *merkle.Tree
}

// build makes the tree when it is first needed, since most parcels that are read from a log are passed over.
func (p *Parcel) build() *merkle.Tree {
	if p.tree != nil {
		return p.tree
	}
	p.tree = new(merkle.Over(p.Statements))
	return p.tree
}

// Head returns the parcel's seal with its root.
func (p *Parcel) Head() chain.Head {
	return chain.Head{Seal: p.Seal, Root: p.Path.Root(p.build().Root())}
}

// Check returns an error unless the seal covers the statements.
func (p *Parcel) Check(c *charter.Checker) error { return p.Seal.Check(c, p.Head().Root) }

// Authenticator returns that of statement i.
func (p *Parcel) Authenticator(i int) chain.Authenticator {
	return chain.Authenticator{Seal: p.Seal, Path: p.build().PathBelow(i, p.Path)}
}

// Append appends the parcel's encoding.
func (p *Parcel) Append(b []byte) []byte {
	return wire.AppendStrings(p.Path.Append(p.Seal.Append(b)), p.Statements)
}

// Read decodes the parcel.
func (p *Parcel) Read(r *wire.Reader) {
	p.Seal = new(chain.Seal)
	p.Seal.Read(r)
	p.Path.Read(r)
	p.Statements = r.Strings(MaxStatements, MaxStatement)
	if len(p.Statements) == 0 || len(p.Path.Siblings) > maxUpperPath {
		r.Fail("a parcel that is empty or too deep")
	}
}
