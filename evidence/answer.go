package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An Answer settles a [Challenge]. It is true whoever brings it, so only a loss is signed. It is the first of these that it has:
//
//   - Loss: an admission.
//   - Entry: the one that a stand-in has vouched for.
//   - Segment: the way to the vouch's results, from the empty state or from the checkpoint that Final names.
//     So a server that has invented a state root cannot answer from it.
//   - Header: the ledger is truncated. Final names a checkpoint at or after the entry, and these nodes show its clock.
//   - Final alone: it has the ledger and the state root that a claim names. Or the server may have deleted its copy, since that is of a later epoch in which it has no seat.
//
// Its encoding is each of the first four fields after a flag that says whether it is there, and then the nodes as a list of strings.
type Answer struct {
	Loss    *Loss
	Entry   *reference.Entry
	Segment *Segment
	Final   *epoch.Final
	Header  [][]byte
}

// A Settlement says how a challenge was answered.
type Settlement struct {
	Means string // in words
	// NotBefore is when the server was first allowed to drop the ledger, if it says that it has. This package has no clock:
	// a member that suspects the server takes such an answer only from then on.
	NotBefore time.Time
	// AssumesRoot says that the state root in the vouch is not borne out.
	AssumesRoot bool
}

// Settle returns an error unless the answer settles a valid challenge.
func (a *Answer) Settle(c *charter.Checker, ch *Challenge) (Settlement, error) {
	v := &ch.Vouch
	final, err := a.checkpoint(c, v.Shard)
	switch {
	case err != nil:
		return Settlement{}, err
	case a.Loss != nil:
		if bytes.Equal(a.Loss.Vouch.Append(nil), v.Append(nil)) {
			return Settlement{Means: "an admission of loss"}, a.Loss.Check(c)
		}
	case a.Entry != nil:
		if !v.HasResults() && v.Claim == nil && ch.Get == nil && a.Entry.Point() == v.Point {
			return Settlement{Means: "the entry"}, nil
		}
	case a.Segment != nil:
		return a.settleByReplay(c, &v.Vouch, final)
	case a.Final == nil:
	case len(a.Header) > 0:
		return a.settleByTruncation(c, &v.Vouch, final)
	case v.Claim != nil && a.Final.Vouches[0].Point == v.Point && final == v.Checkpoint:
		return Settlement{Means: "the receipt of that ledger"}, nil
	case a.Final.Epoch.Number > v.Epoch && !a.Final.Epoch.Seats.Has(ch.Accused()):
		return Settlement{Means: fmt.Sprintf("a receipt of epoch %d, in which it has no seat", a.Final.Epoch.Number)}, nil
	}
	return Settlement{}, errNoAnswer
}

// checkpoint returns the one that Final names, or else the empty state.
func (a *Answer) checkpoint(c *charter.Checker, shard charter.Shard) (reference.Checkpoint, error) {
	switch {
	case a.Final == nil:
		return reference.Checkpoint{}, nil
	case a.Final.Epoch.Shard != shard:
		return reference.Checkpoint{}, errors.New("its receipt is of another shard")
	}
	return a.Final.Vouches.Agreed().Checkpoint, a.Final.Check(c)
}

func (a *Answer) settleByReplay(c *charter.Checker, v *epoch.Vouch, final reference.Checkpoint) (Settlement, error) {
	if a.Segment.From != final {
		return Settlement{}, errors.New("it starts from a state root that has no receipt")
	}
	o, err := a.Segment.Replay(c, v, nil)
	if err == nil && !Agrees(v, o) {
		err = errors.New("its ledger does not give what the server has vouched for")
	}
	return Settlement{Means: fmt.Sprintf("entries %d to %d, which replay cleanly", final.Index+1, v.Point.Index)}, err
}

func (a *Answer) settleByTruncation(c *charter.Checker, v *epoch.Vouch, final reference.Checkpoint) (Settlement, error) {
	if final.Index < v.Point.Index {
		return Settlement{}, errors.New("its checkpoint is before the entry")
	}
	state, err := trie.Open(a.Header)
	if err != nil {
		return Settlement{}, err
	}
	m, err := reference.Open(c, v.Shard, state, final, epoch.Notarize)
	if err != nil {
		return Settlement{}, err
	}
	from := m.Clock().Wall().Add(c.Charter().LeastLimits(m.Charter()).Retention)
	means := fmt.Sprintf("the receipt of a checkpoint at entry %d, which lets it drop that ledger from %s on", final.Index, from.Format(TimeLayout))
	return Settlement{Means: means, NotBefore: from}, nil
}

// Kind returns KindAnswer.
func (*Answer) Kind() Kind { return KindAnswer }

// Append appends the answer's encoding.
func (a *Answer) Append(b []byte) []byte {
	b = wire.AppendOptional(b, a.Loss, (*Loss).Append)
	b = wire.AppendOptional(b, a.Entry, (*reference.Entry).Append)
	b = wire.AppendOptional(b, a.Segment, (*Segment).Append)
	return wire.AppendStrings(wire.AppendOptional(b, a.Final, (*epoch.Final).Append), a.Header)
}

// Read decodes the answer.
func (a *Answer) Read(r *wire.Reader) {
	a.Loss = wire.ReadOptional(r, (*Loss).Read)
	a.Entry = wire.ReadOptional(r, (*reference.Entry).Read)
	a.Segment = wire.ReadOptional(r, (*Segment).Read)
	a.Final = wire.ReadOptional(r, (*epoch.Final).Read)
	a.Header = r.Strings(trie.MaxDepth+1, trie.MaxNodeSize)
}
