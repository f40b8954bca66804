package frame

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Every result travels with the acknowledgement that completes its receipt. The results of one
// batch follow each other and share an acknowledgement, and the acknowledgements that one
// follower sealed together share a signature. So each reply is followed by one of these bytes.
const (
	noAck   = iota
	sameAck // as the last reply that had one
	newAck  // spelt out
	// A higher byte, newAck+n, is a new one under the same seal as the nth last that was spelt out.
)

// sharedSeals is how far back a seal can be referred to.
const sharedSeals = 16

// An ackCoder remembers the acknowledgements so far in one parcel.
type ackCoder struct {
	last  *evidence.Ack
	seals []*chain.Authenticator

	// What the last one that was checked says.
	checked *evidence.Ack
	leader  chain.Stream
	results wire.Hash
	err     error
}

func (c *ackCoder) append(b []byte, item *Item) []byte {
	ack := cmp.Or(item.Ack, item.badAck)
	if ack == nil {
		return append(b, noAck)
	}
	return item.Path.Append(c.appendAck(b, ack))
}

func (c *ackCoder) appendAck(b []byte, ack *evidence.Ack) []byte {
	if ack == c.last {
		return append(b, sameAck)
	}
	a := &ack.Authenticator
	if back := c.findSeal(a); back > 0 {
		b = append(b, byte(newAck+back))
	} else {
		b = append(append(wire.AppendUint(append(b, newAck), a.Stream.Server), a.Stream.Incarnation[:]...), a.Signature[:]...)
		c.seals = append(c.seals, a)
	}
	c.last = ack
	b = append(wire.AppendUint(wire.AppendUint(b, a.Stream.Number), a.Position), a.Prev[:]...)
	return wire.AppendBytes(a.Path.Append(b), ack.Entry)
}

// findSeal returns how far back an authenticator's seal was spelt out, or 0.
func (c *ackCoder) findSeal(a *chain.Authenticator) int {
	for back := 1; back <= min(len(c.seals), sharedSeals); back++ {
		if s := c.seals[len(c.seals)-back]; s.Signature == a.Signature && s.Stream.Server == a.Stream.Server && s.Stream.Incarnation == a.Stream.Incarnation {
			return back
		}
	}
	return 0
}

func (c *ackCoder) read(r *wire.Reader, item *Item, shard charter.Shard) {
	if item.Ack = c.readShared(r, shard); item.Ack != nil {
		item.Path.Read(r)
	}
}

func (c *ackCoder) readShared(r *wire.Reader, shard charter.Shard) *evidence.Ack {
	switch form := int(r.Byte()); {
	case form == noAck:
		return nil
	case form == sameAck && c.last != nil:
	case form >= newAck && form-newAck <= min(len(c.seals), sharedSeals):
		c.last = c.readAck(r, form-newAck, shard)
	default:
		r.Fail("a reference to an acknowledgement that the parcel lacks")
	}
	return c.last
}

func (c *ackCoder) readAck(r *wire.Reader, back int, shard charter.Shard) *evidence.Ack {
	k := new(evidence.Ack)
	a := &k.Authenticator
	if back > 0 {
		seal := c.seals[len(c.seals)-back]
		a.Stream, a.Signature = seal.Stream, seal.Signature
	} else {
		a.Stream.Server = charter.ID(r.Uint32())
		r.Fill(a.Stream.Incarnation[:])
		r.Fill(a.Signature[:])
		if c.findSeal(a) > 0 {
			r.Fail("a seal that is spelt out twice")
		}
		c.seals = append(c.seals, a)
	}
	a.Stream.Shard, a.Stream.Number, a.Position, a.Prev = shard, chain.ReadNumber(r), chain.ReadPosition(r), r.Hash()
	a.Path.Read(r)
	k.Entry = slices.Clone(r.Bytes(evidence.MaxAck)) // a receipt outlives the frame's values
	a.Digest = wire.Sum(k.Entry)
	return k
}

// covers reports whether an item's acknowledgement completes the receipt for its reply, which is
// in a leader's stream. It makes the checks of [evidence.Receipt.Check], once for each acknowledgement.
func (c *ackCoder) covers(checker *chain.Checker, item *Item, leader chain.Stream) bool {
	if item.Ack != c.checked {
		c.checked = item.Ack
		c.leader, c.results, c.err = item.Ack.Check(checker)
	}
	return c.err == nil && c.leader == leader && c.results == item.Path.Root(replica.ResultLeaf(item.Entry))
}
