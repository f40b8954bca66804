package replica

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// An acknowledgement of results names the leader's stream and ends in their root, which is three
// quarters of its entry. Whoever has one of those results, with its path, can work out both. So beside
// a reply it travels in a short form: its type and seat, and then what lies between the stream and the root.

// maxShortAck is more than any acknowledgement has there.
const maxShortAck = 128

// AppendShortAck appends the short form of an acknowledgement of results. Any other entry is
// appended as something that does not read back as it.
func AppendShortAck(b, entry []byte) []byte {
	var head [3]byte
	var to chain.StreamID
	r := wire.NewReader(entry)
	r.Fill(head[:])
	to.Read(r)
	middle := r.Rest()[:min(max(0, len(r.Rest())-len(wire.Hash{})), maxShortAck)]
	return wire.AppendBytes(append(b, head[1:]...), middle)
}

// ReadShortAck returns the entry that a short form stands for. It need not be well formed.
func ReadShortAck(r *wire.Reader, to chain.StreamID, results wire.Hash) []byte {
	var buf [32]byte
	head := to.Append(append(buf[:0], byte(KindMessage), r.Byte(), r.Byte()))
	return slices.Concat(head, r.Bytes(maxShortAck), results[:])
}
