package reference

import "quayside.example/ledgerwatch/wire"

// A Point is the end of a ledger. The zero Point is the empty ledger.
type Point struct {
	Index uint64
	Hash  wire.Hash
}

// Next returns the point after one more entry, which has that [Entry.Digest].
func (p Point) Next(digest wire.Hash) Point {
	b := [65]byte{'H'}
	copy(b[1:], p.Hash[:])
	copy(b[33:], digest[:])
	return Point{p.Index + 1, wire.Sum(b[:])}
}

// Append appends the point's encoding.
func (p Point) Append(b []byte) []byte { return append(wire.AppendUint(b, p.Index), p.Hash[:]...) }

// Read decodes the point.
func (p *Point) Read(r *wire.Reader) { *p = Point{r.UintBelow(maxNumber), r.Hash()} }

// A Checkpoint is the root of the state after an entry. The zero Checkpoint is the empty state.
type Checkpoint struct {
	Index uint64
	Root  wire.Hash
}

// Append appends the checkpoint's encoding.
func (c Checkpoint) Append(b []byte) []byte { return append(wire.AppendUint(b, c.Index), c.Root[:]...) }

// Read decodes the checkpoint.
func (c *Checkpoint) Read(r *wire.Reader) { *c = Checkpoint{r.UintBelow(maxNumber), r.Hash()} }
