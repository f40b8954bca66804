package frame

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxTrail bounds the digests of a [Trail].
const MaxTrail = 512

// A Trail shows that the last entries before an epoch's base are final. It holds nothing secret, and needs no trust.
// After a disaster it tells a disk of the epoch before how much of its tail was kept.
type Trail struct {
	Epoch   epoch.Certified
	From    reference.Point
	Digests []wire.Hash // of the entries from there to the base
}

// OpenTrail decodes and checks what [Trail.Append] wrote.
func OpenTrail(c *charter.Checker, b []byte) (*Trail, error) {
	f, r := new(Trail), wire.NewReader(b)
	f.read(r, &coder{checker: c})
	return f, r.Done()
}

// Points returns From, and the point of each entry.
func (f *Trail) Points() []reference.Point {
	points := []reference.Point{f.From}
	for i, digest := range f.Digests {
		points = append(points, points[i].Next(digest))
	}
	return points
}

// Append appends the trail's encoding.
func (f *Trail) Append(b []byte) []byte {
	return wire.AppendHashes(f.From.Append(f.Epoch.Append(b)), f.Digests)
}

func (*Trail) kind() kind                         { return kindTrail }
func (*Trail) isBulk() bool                       { return true }
func (f *Trail) size() int                        { return len(f.Digests) * len(wire.Hash{}) }
func (f *Trail) append(b []byte, _ *coder) []byte { return f.Append(b) }

func (f *Trail) read(r *wire.Reader, c *coder) {
	f.Epoch.Read(r)
	f.From.Read(r)
	f.Digests = r.Hashes(MaxTrail)
	c.must(r, func() error {
		if f.Points()[len(f.Digests)] != f.Epoch.Base {
			return errors.New("the trail does not lead to its epoch's base")
		}
		return f.Epoch.Check(c.checker)
	})
}

// A TrailAsk asks for the [Trail] to an epoch. A server that has none says nothing.
type TrailAsk struct {
	Shard charter.Shard
	Epoch uint64
}

func (*TrailAsk) kind() kind { return kindTrailAsk }
func (f *TrailAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(b, f.Shard), f.Epoch)
}
func (f *TrailAsk) read(r *wire.Reader, c *coder) { f.Shard, f.Epoch = c.readShard(r), r.Uint() }
