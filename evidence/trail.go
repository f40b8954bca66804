package evidence

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxTrail bounds the digests in a trail.
const MaxTrail = 1 << 16

// ErrLacking is wrapped when evidence cannot be built without entries or state that the builder lacks.
// A [Challenge] asks the accused for them.
var ErrLacking = errors.New("the ledger or state that it concerns is not here")

// Entries are those that the builder of some evidence has, of any branch of a shard's ledger.
type Entries interface {
	// Find returns the entry with which the ledger ends at a point, or nil.
	Find(reference.Point) *reference.Entry
}

// walkBack visits at most limit entries, from a point down to the one after an index, and returns the point at that index.
func walkBack(l Entries, p reference.Point, index, limit uint64, visit func(*reference.Entry)) (reference.Point, error) {
	if p.Index > index+limit {
		return p, fmt.Errorf("%w: %d entries", ErrTooLarge, p.Index-index)
	}
	for p.Index > index {
		e := l.Find(p)
		if e == nil {
			return p, fmt.Errorf("entry %d: %w", p.Index, ErrLacking)
		}
		visit(e)
		p = e.Before()
	}
	return p, nil
}

// A Trail shows that one ledger is a prefix of another, by the digests of the entries between. It discloses nothing of them.
//
//	trail = point, list of digests
type Trail struct {
	From    reference.Point
	Digests []wire.Hash
}

// newTrail returns the trail from an index to a point. It has no digests if the point is not above that index.
func newTrail(l Entries, index uint64, to reference.Point) (t Trail, err error) {
	t.From, err = walkBack(l, to, index, MaxTrail, func(e *reference.Entry) { t.Digests = append(t.Digests, e.Digest()) })
	slices.Reverse(t.Digests)
	return t, err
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
