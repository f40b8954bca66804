package proving

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// Asked is a ledger with a direct read, for building evidence about an answer to that. An [evidence.Segment] then ends with an entry that
// is in no ledger: the read alone, just after the point that the answer names. So the reference judges it like any other get.
type Asked struct {
	Entries
	Read *reference.Request // or nil
}

// NewSegment builds the segment from a checkpoint to the entry of a vouch. The source has the nodes under that checkpoint's root.
func NewSegment(c *charter.Checker, from reference.Checkpoint, to *epoch.Vouch, l Entries, nodes trie.Source) (*evidence.Segment, error) {
	var entries []*reference.Entry
	if asked, ok := l.(Asked); ok && evidence.IsAnswerTo(to, asked.Read) {
		entries = append(entries, evidence.Asking(to, asked.Read))
	}
	if from.Index >= to.Point.Index+uint64(len(entries)) || nodes == nil && from.Root != trie.Empty {
		return nil, fmt.Errorf("a state root before entry %d: %w", to.Point.Index, evidence.ErrLacking)
	}
	if _, err := walkBack(l, to.Point, from.Index, evidence.MaxEntries-uint64(len(entries)), func(e *reference.Entry) { entries = append(entries, e) }); err != nil {
		return nil, err
	}
	s, recorder := &evidence.Segment{From: from, Last: entries[0], Passed: entries[1:]}, trie.NewRecorder(nodes)
	slices.Reverse(s.Passed)
	if _, err := s.Run(c, to.Shard, recorder, nil); errors.Is(err, trie.ErrMissing) {
		return nil, fmt.Errorf("%w: %w", evidence.ErrLacking, err)
	} else if err != nil {
		return nil, err
	}
	if s.Nodes = recorder.ProofNodes(); len(s.Append(nil)) > evidence.MaxSegment {
		return nil, evidence.ErrTooLarge
	}
	return s, nil
}

// Entries are those that the builder of some evidence has, of any branch of a shard's ledger.
type Entries interface {
	// Find returns the entry with which the ledger ends at a point, or nil.
	Find(reference.Point) *reference.Entry
}

// walkBack visits at most limit entries, from a point down to the one after an index, and returns the point at that index.
func walkBack(l Entries, p reference.Point, index, limit uint64, visit func(*reference.Entry)) (reference.Point, error) {
	if p.Index > index+limit {
		return p, fmt.Errorf("%w: %d entries", evidence.ErrTooLarge, p.Index-index)
	}
	for p.Index > index {
		e := l.Find(p)
		if e == nil {
			return p, fmt.Errorf("entry %d: %w", p.Index, evidence.ErrLacking)
		}
		visit(e)
		p = e.Before()
	}
	return p, nil
}

// newTrail returns the trail from an index to a point. It has no digests if the point is not above that index.
func newTrail(l Entries, index uint64, to reference.Point) (t evidence.Trail, err error) {
	t.From, err = walkBack(l, to, index, evidence.MaxTrail, func(e *reference.Entry) { t.Digests = append(t.Digests, e.Digest()) })
	slices.Reverse(t.Digests)
	return t, err
}
