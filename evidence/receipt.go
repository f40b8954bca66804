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
	// Claim is set if the follower gave the receipt. It is then the entry that the leader signed, in place of the reply.
	Claim []byte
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
	b = wire.AppendBytes(p.Authenticator.Append(b), p.Entry)
	switch {
	case p.Ack == nil:
		return append(b, oneSignature)
	case p.Claim == nil:
		b = append(b, fromLeader)
	default:
		b = wire.AppendBytes(append(b, fromFollower), p.Claim)
	}
	return p.Path.Append(p.Ack.Append(b))
}

// Read decodes the receipt.
func (p *Receipt) Read(r *wire.Reader) {
	p.Authenticator.Read(r)
	p.Entry = r.Bytes(MaxReply)
	form := r.UintBelow(fromFollower + 1)
	if form == fromFollower {
		if p.Claim = r.Bytes(MaxAck); len(p.Claim) == 0 {
			r.Fail("an empty claim")
		}
	}
	if form != oneSignature {
		p.Ack = new(Ack)
		p.Ack.Read(r, MaxAck)
		p.Path.Read(r)
	}
}

// The forms of a receipt.
const (
	oneSignature = iota
	fromLeader
	fromFollower
)

// Append appends the encoding of a message with its authenticator.
func (k *Ack) Append(b []byte) []byte { return wire.AppendBytes(k.Authenticator.Append(b), k.Entry) }

// Read decodes a message of at most so many bytes, with its authenticator.
func (k *Ack) Read(r *wire.Reader, most int) {
	k.Authenticator.Read(r)
	k.Entry = r.Bytes(most)
}

// message returns the message, if its sender signed it.
func (k *Ack) message(c *chain.Checker) (*replica.Message, error) {
	if wire.Sum(k.Entry) != k.Authenticator.Digest {
		return nil, errors.New("a message does not match its authenticator")
	}
	if err := k.Authenticator.Check(c); err != nil {
		return nil, err
	}
	return replica.ParseMessage(k.Entry)
}

// CheckClaim checks that k is a leader's claim, and that an acknowledgement at a position of a stream answers it.
// The two are then by different seats of one roster.
func (k *Ack) CheckClaim(c *chain.Checker, ack *replica.Message, follower chain.Stream, position uint64) error {
	claim, err := k.message(c)
	if err != nil {
		return err
	}
	leader := k.Authenticator.Stream
	roster, known := c.Charter().Numbered(leader.Shard, claim.Roster)
	named := known && claim.Seat != ack.Seat && roster.Seats[ack.Seat] == leader.Server && ack.To == leader.ID() &&
		follower == chain.StreamOf(roster.Seats[claim.Seat], leader.Shard, claim.To)
	if !named || !claim.AnsweredBy(ack, position) {
		return errors.New("the acknowledgement does not answer the claim")
	}
	return nil
}

func (p *Receipt) checkFromFollower(c *chain.Checker) (*replica.Reply, error) {
	ack, err := p.Ack.message(c)
	if err != nil {
		return nil, err
	}
	claim, signed := Ack{p.Authenticator, p.Claim}, &p.Ack.Authenticator
	if err := claim.CheckClaim(c, ack, signed.Stream, signed.Position); err != nil {
		return nil, err
	}
	if ack.Results != p.Path.Root(replica.ResultLeaf(p.Entry)) {
		return nil, errors.New("the acknowledgement is not of this reply")
	}
	return replica.ParseReply(p.Entry)
}

// Check returns the reply, if its server signed it and any acknowledgement with it is of that reply.
func (p *Receipt) Check(c *chain.Checker) (*replica.Reply, error) {
	if p.Claim != nil && p.Ack != nil {
		return p.checkFromFollower(c)
	}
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
	return replica.ParseReply(p.Entry)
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
		return leader, results, errors.New("the acknowledgement is not between two seats of a roster that the charter knows")
	}
	return chain.StreamOf(roster.Seats[m.Seat], follower.Shard, m.To), m.Results, k.Authenticator.CheckSignature(c)
}
