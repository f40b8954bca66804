package evidence

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Whatever convicts must fit in a file, and be cheap to judge. A member keeps one proof against a server and
// looks for no other, and anybody may send it a supposed one. So a segment beyond these bounds shows nothing,
// whether it is decoded or built in memory. The last bound, on the nodes that a replay makes, is trie.MaxMade.
//
// They cannot harm an honest server: the reference closes a segment at about half of each, or sooner. Nor can a rogue
// hide behind them. Its witness builds the proof from a run that was correct up to the guilty entry, and so is as short.
const (
	// MaxSegment bounds a segment's encoding. It leaves room in a file for the rest of an answer, and for the longest list of moves.
	MaxSegment = 16 << 20
	// MaxEntries bounds a segment's entries, and its senders.
	MaxEntries = 1 << 16
	// MaxTrail bounds the digests in a trail, which a witness makes of one segment and a little of the one before.
	MaxTrail = 2 * MaxEntries

	maxProofNodes = 1 << 16
	maxProofNode  = 1 << 13
)

// ErrTooLarge is wrapped by the errors for evidence that is beyond the bounds.
var ErrTooLarge = errors.New("it is larger than the rules let one segment be")

// checkBounds is called with the length of the segment's encoding, before any other work.
func (s *Segment) checkBounds(bytes int) error {
	switch {
	case bytes > MaxSegment:
		return fmt.Errorf("%w: %d bytes", ErrTooLarge, bytes)
	case len(s.Entries) > MaxEntries || anyLonger(s.Entries, replica.MaxEntry), s.Full != nil && len(s.Full.Senders) > MaxEntries:
		return fmt.Errorf("%w: too many entries, or too long a one", ErrTooLarge)
	case len(s.ProofNodes) > maxProofNodes || anyLonger(s.ProofNodes, maxProofNode):
		return fmt.Errorf("%w: too many proof nodes, or too long a one", ErrTooLarge)
	case s.overruns():
		return fmt.Errorf("%w: an input follows its closing checkpoint", ErrTooLarge)
	}
	return nil
}

func anyLonger(list [][]byte, limit int) bool {
	return slices.ContainsFunc(list, func(b []byte) bool { return len(b) > limit })
}

// overruns reports whether an input follows the checkpoint that closes the segment. That bounds the steps
// and the signatures of a replay, which stops where a checkpoint is due and missing. The second entry
// closes nothing, as it may be the checkpoint that follows a blank opening.
func (s *Segment) overruns() bool {
	closed := false
	for _, entry := range s.Entries[min(2, len(s.Entries)):] {
		kind := replica.KindOf(entry)
		if closed && kind.IsInput() {
			return true
		}
		closed = closed || kind == replica.KindCheckpoint
	}
	return false
}

// size returns the length of the segment's encoding, without copying its entries or proof nodes.
func (s *Segment) size() int {
	rest := *s
	rest.Entries, rest.ProofNodes = nil, nil
	return len(rest.Append(nil)) + extraBytes(s.Entries) + extraBytes(s.ProofNodes)
}

// extraBytes returns by how much a list's encoding is longer than that of an empty one.
func extraBytes(list [][]byte) int {
	var count [10]byte
	n := len(wire.AppendCount(count[:0], len(list))) - 1
	for _, b := range list {
		n += len(wire.AppendCount(count[:0], len(b))) + len(b)
	}
	return n
}
