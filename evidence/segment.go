package evidence

import (
	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Whatever convicts must fit in a file and be cheap to judge, since anybody may send a member a supposed proof.
// The reference takes a checkpoint at half of these bounds or sooner, and members vouch for at most [Reach] segments
// beyond a checkpoint that has a receipt. So a rogue cannot hide behind the bounds, or push an honest member beyond them.
const (
	Reach = 2

	MaxSegment = 16 << 20                     // bytes in a segment's encoding
	MaxEntries = Reach * reference.MaxSegment // entries in a segment
	MaxNodes   = 1 << 16                      // of the trie, in a segment
)

// ErrTooLarge is wrapped by the errors for evidence that is beyond the bounds.
var ErrTooLarge = errors.New("it is larger than evidence may be")

// A Segment is all that the reference needs to run an entry, from a checkpoint before it.
//
// It discloses the writes since that checkpoint and the reads of the last entry: their keys, clients, times, conditions and
// sizes. It also discloses the hashed keys and the revisions of some neighbours in the trie. It has no value and no salt,
// but for the amounts of adds and the balances that they met, without which no floor could be judged.
//
//	segment = checkpoint, list of abridged entries, entry, list of the trie's nodes as strings
type Segment struct {
	From   reference.Checkpoint
	Passed []*reference.Entry // those between the checkpoint and Last, which may be abridged
	Last   *reference.Entry
	Nodes  [][]byte // just those that the replay needs, in the order in which it does
}

// A Visitor is shown each entry of a replay with its outcome, of which only the changes and the results of writes mean anything.
type Visitor func(*reference.Entry, *reference.Outcome)

// Replay returns the outcome of the entry that a vouch names, if the segment leads to it.
// The visitor may be nil, and must be unless the segment was decoded.
func (s *Segment) Replay(c *charter.Checker, to *epoch.Vouch, visit Visitor) (*reference.Outcome, error) {
	// The hashes come first, so that an entry which nobody has signed costs no work, and cannot ask for a newer charter.
	end, err := s.end(to)
	if err != nil {
		return nil, err
	}
	for _, e := range slices.Backward(append(slices.Clip(s.Passed), s.Last)) {
		if e.Point() != end {
			return nil, errors.New("the entries do not lead to the ledger that the vouch names")
		}
		end = e.Before()
	}
	state, err := trie.Open(s.Nodes)
	if err != nil {
		return nil, err
	}
	recorder := trie.RecordOpened(state)
	o, err := s.Run(c, to.Shard, recorder, visit, func() {})
	if err == nil && !slices.EqualFunc(s.Nodes, recorder.ProofNodes(), bytes.Equal) {
		return nil, errors.New("it has parts of the state that the replay does not need")
	}
	return o, err
}

// Run returns the outcome of the last entry, run on a state that has the checkpoint's root. Unlike [Segment.Replay], it checks nothing else.
// It calls pause before each entry.
func (s *Segment) Run(c *charter.Checker, shard charter.Shard, state trie.State, visit Visitor, pause func()) (*reference.Outcome, error) {
	m, err := reference.Open(c, shard, state, s.From, epoch.Notarize)
	if err != nil {
		return nil, err
	}
	var o *reference.Outcome
	for _, e := range append(slices.Clip(s.Passed), s.Last) {
		if pause(); visit == nil && e != s.Last {
			err = m.Pass(e)
		} else {
			o, err = m.Run(e)
		}
		if err != nil {
			return nil, err
		}
		if visit != nil {
			visit(e, o)
		}
	}
	return o, nil
}

// Agrees reports whether a vouch gives just that outcome.
func Agrees(v *epoch.Vouch, o *reference.Outcome) bool {
	if v.Answer != nil {
		return bearsOut(&o.Results[0], v.Answer)
	}
	return (v.Claim != nil || v.Results == o.Root) && v.Checkpoint == o.Checkpoint
}

// Append appends the segment's encoding.
func (s *Segment) Append(b []byte) []byte {
	b = appendAbridged(s.From.Append(b), s.Passed)
	return wire.AppendStrings(s.Last.Append(b), s.Nodes)
}

// Read decodes the segment.
func (s *Segment) Read(r *wire.Reader) {
	size := len(r.Rest())
	s.From.Read(r)
	s.Passed = readAbridged(r)
	s.Last = new(reference.Entry)
	s.Last.Read(r)
	s.Nodes = r.Strings(MaxNodes, trie.MaxNodeSize)
	if size-len(r.Rest()) > MaxSegment {
		r.Fail("too large a segment")
	}
}

func appendAbridged(b []byte, entries []*reference.Entry) []byte {
	return wire.AppendList(b, entries, func(e **reference.Entry, b []byte) []byte { return (*e).AppendAbridged(b) })
}

func readAbridged(r *wire.Reader) []*reference.Entry {
	steps := 0
	return wire.ReadList(r, MaxEntries-1, func(e **reference.Entry, r *wire.Reader) {
		*e = new(reference.Entry)
		(*e).ReadAbridged(r)
		if steps += (*e).StepBytes(); steps > MaxSegment {
			r.Fail("too many steps")
		}
	})
}
