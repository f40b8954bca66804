package frame

import (
	"cmp"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Every result travels with the acknowledgement that completes its receipt. The results of one
// batch follow each other and share an acknowledgement. The acknowledgements that one follower
// sealed together share a signature, and the upper part of their paths. So each reply is followed
// by one of these bytes.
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
	path  chain.Path             // of the last reply that had one
	seals []*chain.Authenticator // the newest under each

	// What the last one that was checked says.
	checked *evidence.Ack
	leader  chain.Stream
	results wire.Hash
	err     error
}

func (c *ackCoder) append(b []byte, item *Item) []byte {
	ack, before := cmp.Or(item.Ack, item.badAck), c.path
	if ack == nil {
		return append(b, noAck)
	}
	if c.path = item.Path; ack == c.last {
		return appendPathBeside(append(b, sameAck), &item.Path, &before)
	}
	a := &ack.Authenticator
	if back := c.findSeal(a); back > 0 {
		seal := &c.seals[len(c.seals)-back]
		b, *seal = appendPathBeside(append(b, byte(newAck+back)), &a.Path, &(*seal).Path), a
	} else {
		b = append(append(wire.AppendUint(append(b, newAck), a.Stream.Server), a.Stream.Incarnation[:]...), a.Signature[:]...)
		b, c.seals = a.Path.Append(b), append(c.seals, a)
	}
	c.last = ack
	b = append(wire.AppendUint(wire.AppendUint(b, a.Stream.Number), a.Position), a.Prev[:]...)
	return replica.AppendShortAck(item.Path.Append(b), ack.Entry)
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

// read decodes what follows a reply, which is in a leader's stream.
func (c *ackCoder) read(r *wire.Reader, item *Item, leader chain.Stream) {
	switch form := int(r.Byte()); {
	case form == noAck:
		return
	case form == sameAck && c.last != nil:
		item.Path = readPathBeside(r, &c.path)
	case form >= newAck && form-newAck <= min(len(c.seals), sharedSeals):
		c.last = new(evidence.Ack)
		a := &c.last.Authenticator
		c.readSeal(r, a, form-newAck)
		a.Stream.Shard, a.Stream.Number, a.Position, a.Prev = leader.Shard, chain.ReadNumber(r), chain.ReadPosition(r), r.Hash()
		item.Path.Read(r)
		// One that the follower signed for another stream or root is rebuilt wrongly, and fails its check.
		c.last.Entry = replica.ReadShortAck(r, leader.ID(), item.Path.Root(replica.ResultLeaf(item.Entry)))
		a.Digest = wire.Sum(c.last.Entry)
	default:
		r.Fail("a reference to an acknowledgement that the parcel lacks")
	}
	item.Ack, c.path = c.last, item.Path
}

// readSeal fills in an authenticator's server, path and signature.
func (c *ackCoder) readSeal(r *wire.Reader, a *chain.Authenticator, back int) {
	if back > 0 {
		seal := c.seals[len(c.seals)-back]
		a.Stream, a.Signature, a.Path = seal.Stream, seal.Signature, readPathBeside(r, &seal.Path)
		c.seals[len(c.seals)-back] = a
		return
	}
	a.Stream.Server = charter.ID(r.Uint32())
	r.Fill(a.Stream.Incarnation[:])
	r.Fill(a.Signature[:])
	if a.Path.Read(r); c.findSeal(a) > 0 {
		r.Fail("a seal that is spelt out twice")
	}
	c.seals = append(c.seals, a)
}

// sharedSiblings counts the siblings at the top of two paths that are the same.
func sharedSiblings(a, b []wire.Hash) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// appendPathBeside appends a path without the upper siblings that another in the same tree has too.
func appendPathBeside(b []byte, p, other *chain.Path) []byte {
	shared := sharedSiblings(p.Siblings, other.Siblings)
	b = wire.AppendHashes(wire.AppendCount(b, shared), p.Siblings[:len(p.Siblings)-shared])
	return wire.AppendUint(b, p.Lefts)
}

func readPathBeside(r *wire.Reader, other *chain.Path) (p chain.Path) {
	shared := int(r.UintBelow(uint64(len(other.Siblings)) + 1))
	p.Siblings = append(r.Hashes(chain.MaxPath-shared), other.Siblings[len(other.Siblings)-shared:]...)
	if p.Lefts = r.UintBelow(1 << len(p.Siblings)); sharedSiblings(p.Siblings, other.Siblings) != shared {
		r.Fail("a shared sibling that is spelt out")
	}
	return p
}

// check makes the checks of [evidence.Receipt.Check], once for each acknowledgement. It reports whether
// an item's acknowledgement completes the receipt for its reply, which is in a leader's stream.
func (c *ackCoder) check(checker *chain.Checker, item *Item, leader chain.Stream) (completes bool) {
	if item.Ack != c.checked {
		c.checked = item.Ack
		c.leader, c.results, c.err = item.Ack.Check(checker)
	}
	return c.err == nil && c.leader == leader && c.results == item.Path.Root(replica.ResultLeaf(item.Entry))
}
