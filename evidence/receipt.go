package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// maxResult bounds the encoding of a result in a receipt.
const maxResult = 1 << 20

// A Receipt shows that a result is final, whoever brings it: all three members of a certified epoch have vouched for its entry.
//
//	receipt = certified epoch, vouches, result as a string, path, the request's body, salt[16]
type Receipt struct {
	// Direct says that the vouches are answers to a get, which has no entry and no path: see [NewDirectReceipt].
	Direct bool

	Epoch   *epoch.Certified
	Vouches *epoch.Vouches
	Result  []byte      // the encoding of a reference.Result
	Path    merkle.Path // from the result to the root that the vouches name

	Request reference.Request // the one that the result names; its signature is left out
	// Salt is that of the value which was put or got. With it, whoever has the data can show that, or test a guess.
	// It is zero if there is no value, or if the holder has withheld it.
	Salt Salt
}

// A Salt is that of a [reference.Value]. The zero Salt is an unknown one.
type Salt = [reference.SaltSize]byte

// Kind returns KindReceipt.
func (*Receipt) Kind() Kind { return KindReceipt }

// Check returns an error unless the result is final. It does not look at the request.
func (p *Receipt) Check(c *charter.Checker) error {
	if p.Direct {
		return p.checkDirect(c)
	}
	return p.Vouches.Prove(c, p.Epoch, p.Path.Root(merkle.Leaf(p.Result)))
}

// Open returns the result, if it is final and answers the request.
func (p *Receipt) Open(c *charter.Checker) (*reference.Result, error) {
	if err := p.Check(c); err != nil {
		return nil, err
	}
	result, err := reference.ParseResult(p.Result)
	switch {
	case err != nil:
		return nil, err
	case result.Request != p.Request.Digest():
		return nil, errors.New("the result answers another request")
	case p.Request.Step != nil:
		return nil, errors.New("one step says nothing final: a transaction has a receipt of its own")
	case c.Charter().ShardOf(p.Request.Key) != p.Epoch.Shard: // or the members of any one shard could speak for every key
		return nil, errors.New("the key belongs to another shard than the one that has signed")
	}
	return result, nil
}

// MayBeAnothers reports whether the receipt leaves open that its result was decided for another write with the same number.
func (p *Receipt) MayBeAnothers(result *reference.Result) bool {
	return !p.Request.IsRead() && result.Status.Decides() && !result.IsBound
}

// Append appends the receipt's encoding.
func (p *Receipt) Append(b []byte) []byte {
	if p.Direct {
		return p.appendDirect(b)
	}
	b = p.Path.Append(wire.AppendBytes(p.Vouches.Append(p.Epoch.Append(b), nil), p.Result))
	return append(p.Request.AppendBody(b), p.Salt[:]...)
}

// Read decodes the receipt.
func (p *Receipt) Read(r *wire.Reader) {
	p.Epoch, p.Vouches = new(epoch.Certified), new(epoch.Vouches)
	if p.Epoch.Read(r); p.Direct {
		p.readDirect(r)
		return
	}
	p.Vouches.Read(r, nil)
	p.Result = r.Bytes(maxResult)
	p.Path.Read(r)
	p.Request.ReadBody(r)
	r.Fill(p.Salt[:])
}
