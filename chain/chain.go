// Package chain binds a server to what it logged: hash chains, the seals that
// sign them, and the authenticators that anyone can check.
//
// An entry is a byte string, and its digest is its SHA-256. Positions count from
// 1, the hash at position 0 is all zeros, and
//
//	hash(n) = SHA-256(0x02, hash(n-1), n as 8 bytes big-endian, digest(n))
//
// A server keeps one chain for each shard. A [Stream] is the part of it from one
// opening entry to the next. Every start of the server opens a new stream, which
// carries on from whatever the process found on disk.
//
// A seal is one signature over a Merkle tree of positions in one incarnation's
// streams. With numbers encoded as in package wire,
//
//	leaf   = SHA-256(0x00, shard, stream's number, position, hash(position))
//	node   = SHA-256(0x01, left, right)
//	signed = SHA-256(server, incarnation, root)
//
// The tree may have any shape: a [Path] says which side each sibling is on.
package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

const (
	leafTag = 0x00
	nodeTag = 0x01
	linkTag = 0x02
)

// MaxPosition bounds positions, so that arithmetic on them cannot overflow.
const MaxPosition = 1 << 62

// An Incarnation names one run of a server process. It is drawn at random, so
// an honest server never signs a position twice, whatever its disk holds (R13).
// The zero value names none.
type Incarnation [16]byte

// String returns the first bytes in hexadecimal, for people to read.
func (i Incarnation) String() string { return hex.EncodeToString(i[:6]) }

// A StreamID tells apart the streams of one server for one shard. The incarnation
// makes it unique, and the number puts a server's streams in order. The zero value names none.
type StreamID struct {
	Number      uint64
	Incarnation Incarnation
}

// String describes the ID for people.
func (id StreamID) String() string {
	return fmt.Sprintf("%d (incarnation %s)", id.Number, id.Incarnation)
}

// Append appends the ID's encoding.
func (id *StreamID) Append(b []byte) []byte {
	return append(wire.AppendUint(b, id.Number), id.Incarnation[:]...)
}

// Read decodes the ID.
func (id *StreamID) Read(r *wire.Reader) {
	id.Number = ReadNumber(r)
	r.Fill(id.Incarnation[:])
}

// ReadNumber reads the number of a stream.
func ReadNumber(r *wire.Reader) uint64 { return r.UintBelow(MaxPosition) }

// A Stream names what one incarnation of a server logged for one shard under one number.
type Stream struct {
	Server      charter.ID
	Incarnation Incarnation
	Shard       charter.Shard
	Number      uint64
}

// StreamOf returns a server's stream for a shard that has an ID.
func StreamOf(server charter.ID, shard charter.Shard, id StreamID) Stream {
	return Stream{Server: server, Incarnation: id.Incarnation, Shard: shard, Number: id.Number}
}

// ID returns what tells the stream apart from its server's others for the shard.
func (s Stream) ID() StreamID { return StreamID{Number: s.Number, Incarnation: s.Incarnation} }

// Describe names the stream in plain words.
func (s Stream) Describe(c *charter.Charter) string {
	return fmt.Sprintf("%s's stream for shard %d, number %s", c.Member(s.Server).Name, s.Shard, s.ID())
}

// Append appends the stream's encoding.
func (s *Stream) Append(b []byte) []byte {
	b = wire.AppendUint(b, s.Server)
	b = append(b, s.Incarnation[:]...)
	return wire.AppendUint(wire.AppendUint(b, s.Shard), s.Number)
}

// Read decodes the stream.
func (s *Stream) Read(r *wire.Reader) {
	s.Server = charter.ID(r.Uint32())
	r.Fill(s.Incarnation[:])
	s.Shard = charter.Shard(r.Uint32())
	s.Number = ReadNumber(r)
}

// ReadPosition reads the position of an entry.
func ReadPosition(r *wire.Reader) uint64 {
	position := r.UintBelow(MaxPosition)
	if position == 0 {
		r.Fail("position 0")
	}
	return position
}

// Link returns the chain's hash at position, given the hash before it and the
// digest of the entry there.
func Link(prev wire.Hash, position uint64, digest wire.Hash) wire.Hash {
	var b [73]byte
	b[0] = linkTag
	copy(b[1:], prev[:])
	binary.BigEndian.PutUint64(b[33:], position)
	copy(b[41:], digest[:])
	return wire.Sum(b[:])
}

// A Head is the end of a chain. The zero Head is an empty chain.
type Head struct {
	Position uint64
	Hash     wire.Hash
}

// Next returns the head after one more entry.
func (h Head) Next(digest wire.Hash) Head {
	return Head{Position: h.Position + 1, Hash: Link(h.Hash, h.Position+1, digest)}
}
