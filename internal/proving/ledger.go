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
	var read []*reference.Entry
	if asked, ok := l.(Asked); ok {
		if l = asked.Entries; evidence.IsAnswerTo(to, asked.Read) {
			read = append(read, evidence.Asking(to, asked.Read))
		}
	}
	if from.Index >= to.Point.Index+uint64(len(read)) || nodes == nil && from.Root != trie.Empty {
		return nil, fmt.Errorf("a state root before entry %d: %w", to.Point.Index, evidence.ErrLacking)
	}
	entries, err := Stretch(l, from.Index, to.Point)
	if err != nil {
		return nil, err
	}
	if entries = append(entries, read...); len(entries) > evidence.MaxEntries {
		return nil, evidence.ErrTooLarge
	}
	s, recorder := &evidence.Segment{From: from, Last: entries[len(entries)-1], Passed: entries[:len(entries)-1]}, trie.NewRecorder(nodes)
	if _, err := s.Run(c, to.Shard, recorder, nil, pauseOf(l)); errors.Is(err, trie.ErrMissing) {
		return nil, fmt.Errorf("%w: %w", evidence.ErrLacking, err)
	} else if err != nil {
		return nil, err
	}
	if s.Nodes = recorder.ProofNodes(); len(s.Nodes) > evidence.MaxNodes || len(s.Append(nil)) > evidence.MaxSegment {
		return nil, evidence.ErrTooLarge
	}
	return s, nil
}

// Entries are those that the builder of some evidence has, of any branch of a shard's ledger.
type Entries interface {
	// Find returns the entry with which the ledger ends at a point, or nil.
	Find(reference.Point) *reference.Entry
}

// A Pacer is Entries whose owner has other work to do. A replay calls Pause before each entry.
type Pacer interface{ Pause() }

func pauseOf(l Entries) func() {
	if p, ok := l.(Pacer); ok {
		return p.Pause
	}
	return func() {}
}

// Stretch returns the entries after an index up to a point, oldest first. It reads no more of them than evidence can hold.
func Stretch(l Entries, after uint64, to reference.Point) (entries []*reference.Entry, err error) {
	size := 0 // which is at least their StepBytes
	_, err = walkBack(l, to, after, evidence.MaxEntries, func(e *reference.Entry) bool {
		entries, size = append(entries, e), size+e.AbridgedSize()
		return size <= evidence.MaxSegment
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(entries)
	return entries, nil
}

// walkBack visits at most limit entries, from a point down to the one after an index, and returns the point at that index.
func walkBack(l Entries, p reference.Point, index, limit uint64, visit func(*reference.Entry) (fits bool)) (reference.Point, error) {
	if p.Index > index+limit {
		return p, fmt.Errorf("%w: %d entries", evidence.ErrTooLarge, p.Index-index)
	}
	for p.Index > index {
		e := l.Find(p)
		if e == nil {
			return p, fmt.Errorf("entry %d: %w", p.Index, evidence.ErrLacking)
		}
		if !visit(e) {
			return p, evidence.ErrTooLarge
		}
		p = e.Before()
	}
	return p, nil
}

// NewTrail returns the trail from an index to a point. It has no digests if the point is not above that index.
func NewTrail(l Entries, index uint64, to reference.Point) (t evidence.Trail, err error) {
	t.From, err = walkBack(l, to, index, evidence.MaxTrail, func(e *reference.Entry) bool {
		t.Digests = append(t.Digests, e.Digest())
		return true
	})
	slices.Reverse(t.Digests)
	return t, err
}
