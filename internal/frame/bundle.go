package frame

import (
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a [Bundle].
const (
	BundleParts = 64
	SmallFrame  = 32 << 10
	bundleBytes = 128 << 10
)

// A Bundle is some small wants and supplies in one frame. When a server fails or returns, hundreds of shards fetch at once.
// A server takes only a few frames of one firm at a time, so one for each shard would hold up that firm's vouches.
type Bundle struct{ Parts []Frame }

func (*Bundle) kind() kind     { return kindBundle }
func (f *Bundle) isBulk() bool { return Lane(f.Parts[0]) == transport.Bulk }

func isPart(k kind) bool { return k == kindWant || k == kindSupply }

func (f *Bundle) size() (n int) {
	for _, part := range f.Parts {
		n += Size(part)
	}
	return n
}

func (f *Bundle) append(b []byte, c *coder) []byte {
	return wire.AppendList(b, f.Parts, func(part *Frame, b []byte) []byte { return (*part).append(append(b, byte((*part).kind())), c) })
}

func (f *Bundle) read(r *wire.Reader, c *coder) {
	f.Parts = wire.ReadList(r, BundleParts, func(part *Frame, r *wire.Reader) {
		if k := kind(r.Byte()); isPart(k) {
			*part = kinds[k].new()
			(*part).read(r, c)
		} else {
			r.Fail("a part that is neither a want nor a supply")
		}
	})
	if len(f.Parts) == 0 {
		r.Fail("an empty bundle")
	}
}

// Bundled puts together those of some frames that can share a [Bundle]. It reuses the slice.
func Bundled(frames []Outgoing) []Outgoing {
	type route struct {
		to   transport.Peer
		lane transport.Lane
	}
	open, kept := map[route]*Bundle{}, frames[:0]
	for _, out := range frames {
		if !isPart(out.Frame.kind()) || Size(out.Frame) > SmallFrame {
			kept = append(kept, out)
			continue
		}
		way := route{out.To, Lane(out.Frame)}
		if b := open[way]; b == nil || len(b.Parts) == BundleParts || b.size() > bundleBytes {
			open[way] = new(Bundle)
			kept = append(kept, Outgoing{To: out.To, Frame: open[way]})
		}
		open[way].Parts = append(open[way].Parts, out.Frame)
	}
	return kept
}
