package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Receipt is a reply to a client, with its authenticator.
type Receipt struct {
	Authenticator chain.Authenticator
	Entry         []byte
}

// MaxReply bounds a reply's entry.
const MaxReply = replica.MaxKey + 256

// Kind returns KindReceipt.
func (*Receipt) Kind() Kind { return KindReceipt }

// Append appends the receipt's encoding.
func (p *Receipt) Append(b []byte) []byte {
	return wire.AppendBytes(p.Authenticator.Append(b), p.Entry)
}

// Read decodes the receipt.
func (p *Receipt) Read(r *wire.Reader) {
	p.Authenticator.Read(r)
	p.Entry = r.Bytes(MaxReply)
}

// Check returns the reply, if the server signed it.
func (p *Receipt) Check(c *chain.Checker) (*replica.Reply, error) {
	if wire.Sum(p.Entry) != p.Authenticator.Digest {
		return nil, errors.New("the reply does not match its authenticator")
	}
	if err := p.Authenticator.Check(c); err != nil {
		return nil, err
	}
	return replica.ParseReply(p.Entry)
}
