package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxTrail bounds the digests in a trail.
const MaxTrail = 1 << 16

// ErrLacking is wrapped when evidence cannot be built without entries or state that the builder lacks.
// A [Challenge] asks the accused for them.
var ErrLacking = errors.New("the ledger or state that it concerns is not here")

// A Trail shows that one ledger is a prefix of another, by the digests of the entries between. It discloses nothing of them.
//
//	trail = point, list of digests
type Trail struct {
	From    reference.Point
	Digests []wire.Hash
}

func (t *Trail) leadsTo(end reference.Point) bool {
	p := t.From
	for _, digest := range t.Digests {
		p = p.Next(digest)
	}
	return p == end
}

// avoids reports whether the trail shows that the ledger which ends at end does not pass through p.
func (t *Trail) avoids(p, end reference.Point) bool {
	return t.From.Index == min(p.Index, end.Index) && t.From != p && t.leadsTo(end)
}

func (t *Trail) append(b []byte) []byte { return wire.AppendHashes(t.From.Append(b), t.Digests) }

func (t *Trail) read(r *wire.Reader) {
	t.From.Read(r)
	t.Digests = r.Hashes(MaxTrail)
}
