package evidence

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Receipt is a reply to a client, signed by the servers of two firms: the leader that gave it,
// and a follower that had verified it. Without Ack it is only a signed reply. A refusal needs no
// more, but a client accepts no result on that alone.
type Receipt struct {
	Authenticator chain.Authenticator
	Entry         []byte
	Ack           *Ack
	Path          chain.Path // from the reply to the root of results in Ack
}

// An Ack is a follower's acknowledgement of some results, with its authenticator.
type Ack struct {
	Authenticator chain.Authenticator
	Entry         []byte
}

// Bounds on a reply's entry, and on an acknowledgement's.
const (
	MaxReply = replica.MaxKey + 256
	MaxAck   = 256
)

// Kind returns KindReceipt.
func (*Receipt) Kind() Kind { return KindReceipt }

// Append appends the receipt's encoding.
func (p *Receipt) Append(b []byte) []byte {
	return appendOptional(wire.AppendBytes(p.Authenticator.Append(b), p.Entry), p.Ack, func(k *Ack, b []byte) []byte {
		return p.Path.Append(wire.AppendBytes(k.Authenticator.Append(b), k.Entry))
	})
}

// Read decodes the receipt.
func (p *Receipt) Read(r *wire.Reader) {
	p.Authenticator.Read(r)
	p.Entry = r.Bytes(MaxReply)
	p.Ack = readOptional(r, func(k *Ack, r *wire.Reader) {
		k.Authenticator.Read(r)
		k.Entry = r.Bytes(MaxAck)
		p.Path.Read(r)
	})
}

// Check returns the reply, if a server of its key's shard signed it and any acknowledgement with it is of that reply.
func (p *Receipt) Check(c *chain.Checker) (*replica.Reply, error) {
	if wire.Sum(p.Entry) != p.Authenticator.Digest {
		return nil, errors.New("the reply does not match its authenticator")
	}
	if err := p.Authenticator.Check(c); err != nil {
		return nil, err
	}
	if p.Ack != nil {
		leader, results, err := p.Ack.Check(c)
		if err != nil {
			return nil, err
		}
		if leader != p.Authenticator.Stream || results != p.Path.Root(replica.ResultLeaf(p.Entry)) {
			return nil, errors.New("the acknowledgement is not of this reply")
		}
	}
	reply, err := replica.ParseReply(p.Entry)
	if err != nil {
		return nil, err
	}
	// Or any two firms that share some shard could speak for every key of the union.
	if c.Charter().ShardOf(wire.Sum(reply.Request.Key)) != p.Authenticator.Stream.Shard {
		return nil, errors.New("the key belongs to another shard than the one that the reply is signed for")
	}
	return reply, nil
}

// Check returns the root of results that a follower has signed, and the leader's stream that it
// signed them for. The two hold different seats of one roster, and so are of different firms.
func (k *Ack) Check(c *chain.Checker) (leader chain.Stream, results wire.Hash, err error) {
	follower := k.Authenticator.Stream
	m, err := replica.ParseMessage(k.Entry)
	if err != nil || wire.Sum(k.Entry) != k.Authenticator.Digest || !m.Type.Acknowledges() || m.Results == (wire.Hash{}) {
		return leader, results, errors.New("the second signature is not on an acknowledgement of results")
	}
	roster, known := c.Charter().Numbered(follower.Shard, m.Roster)
	if !known || !slices.Contains(roster.Seats[:], follower.Server) || roster.Seats[m.Seat] == follower.Server {
		return leader, results, errors.New("the acknowledgement is not between two seats of a roster that the charter knows: if seats have moved, get the newest charter with `ledgerwatch charter fetch`")
	}
	return chain.StreamOf(roster.Seats[m.Seat], follower.Shard, m.To), m.Results, k.Authenticator.CheckSignature(c)
}
