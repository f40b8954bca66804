package evidence

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A PartialReceipt shows that some actions of a transaction have taken effect, and shows none of the others.
// Only a participant ever says that a transaction has committed, so one such vote is enough.
//
//	partial receipt = excerpt, carried receipt, list of values
type PartialReceipt struct {
	Excerpt reference.Excerpt
	Commit  reference.Receipt
	// Values are those of its puts, as far as the holder gives them.
	Values [][]byte
}

// Kind returns KindReceipt.
func (*PartialReceipt) Kind() Kind { return KindReceipt }

// Append appends the receipt's encoding.
func (p *PartialReceipt) Append(b []byte) []byte {
	return wire.AppendStrings(p.Commit.Append(p.Excerpt.Append(b)), p.Values)
}

// Read decodes the receipt.
func (p *PartialReceipt) Read(r *wire.Reader) {
	p.Excerpt.Read(r)
	p.Commit.Read(r)
	p.Values = r.Strings(len(p.Excerpt.Actions), reference.SaltSize+reference.MaxValue)
}

// Open returns the vote, and who has signed it. It fails unless that shows that all the actions have taken effect.
func (p *PartialReceipt) Open(c *charter.Checker) (*epoch.Final, *reference.Vote, error) {
	id, err := p.Excerpt.Open(c)
	if err != nil {
		return nil, nil, err
	}
	f, vote, err := (&TxnVote{Receipt: p.Commit}).open(c)
	if err != nil {
		return nil, nil, err
	}
	if vote.Txn != id || slices.ContainsFunc(p.Excerpt.Actions, func(a reference.ShownAction) bool { return !vote.Takes(&a.Action) }) {
		return nil, nil, errors.New("the vote does not show that the actions have taken effect")
	}
	return f, vote, nil
}

func (j judge) partialReceipt(p *PartialReceipt) (*Verdict, error) {
	f, vote, err := p.Open(j.Checker)
	if err != nil {
		return nil, err
	}
	v, names := &Verdict{Kind: KindReceipt, Server: f.Epoch.Leader()}, describeSeats(j.Charter(), &f.Epoch.Seats)
	lines := []string{
		"A genuine receipt for a part of a transaction, which proves no guilt.",
		fmt.Sprintf("Transaction %s was signed by %s, at %s by its own clock.", vote.Txn, j.name(p.Excerpt.Client), p.Excerpt.Time.Wall().Format(TimeLayout)),
		fmt.Sprintf("FINAL: it was committed at revision %d.", vote.Revision),
	}
	values := p.Values
	for i := range p.Excerpt.Actions {
		a := &p.Excerpt.Actions[i].Action
		if lines = append(lines, "  did:     "+describeAction(a)); a.Op != reference.Put {
			continue
		}
		stored := StoredValue{Revision: vote.Revision, Digest: a.Value}
		if len(values) > 0 && reference.Value(values[0]).Digest() == a.Value {
			value := reference.Value(values[0])
			lines, stored.Salt, values = append(lines, fmt.Sprintf("  value:   %.2000q", value.Data())), value.Salt(), values[1:]
		}
		v.Values = append(v.Values, stored)
	}
	if len(values) > 0 {
		return nil, errors.New("a value is not that of any put")
	}
	if len(v.Values) > 0 && slices.ContainsFunc(p.Excerpt.Actions, func(a reference.ShownAction) bool { return a.Op == reference.Add }) {
		lines = append(lines, "NOT PROVEN: what a value says was paid. Records that are not shown may share an add, so count each add of this transaction once.")
	}
	signed := fmt.Sprintf("Servers %s, %s and %s signed %s.", names[0], names[1], names[2], describeEntry(f.Vouches.Agreed()))
	v.Text = strings.Join(append(lines, signed), "\n")
	return v, nil
}
