package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/epoch"
	"quayside.example/ledgerwatch/next/merkle"
	"quayside.example/ledgerwatch/wire"
)

// maxResult bounds the encoding of a result in a receipt.
const maxResult = 1 << 20

// A Receipt shows that a result is final, whoever brings it: all three members of a certified epoch have vouched for its entry.
//
//	receipt = certified epoch, vouches, result as a string, path
type Receipt struct {
	Epoch   *epoch.Certified
	Vouches *epoch.Vouches
	Result  []byte      // the encoding of a reference.Result
	Path    merkle.Path // from the result to the root that the vouches name
}

// Check returns an error unless the receipt is genuine.
func (p *Receipt) Check(c *charter.Checker) error {
	if !p.Vouches.Of(&p.Epoch.Epoch) {
		return errors.New("the vouches are not those of the epoch's members")
	}
	if p.Path.Root(merkle.Leaf(p.Result)) != p.Vouches.Agreed().Results {
		return errors.New("the result is not among those that are vouched for")
	}
	if err := p.Epoch.Check(c); err != nil {
		return err
	}
	return p.Vouches.Check(c)
}

// Append appends the receipt's encoding.
func (p *Receipt) Append(b []byte) []byte {
	return p.Path.Append(wire.AppendBytes(p.Vouches.Append(p.Epoch.Append(b), nil), p.Result))
}

// Read decodes the receipt.
func (p *Receipt) Read(r *wire.Reader) {
	p.Epoch, p.Vouches = new(epoch.Certified), new(epoch.Vouches)
	p.Epoch.Read(r)
	p.Vouches.Read(r, nil)
	p.Result = r.Bytes(maxResult)
	p.Path.Read(r)
}
