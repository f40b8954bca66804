package evidence

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Verdict is the judgement on a genuine file.
type Verdict struct {
	Kind     Kind
	Server   charter.ID    // whom the file is about; for a receipt or a history, the leader
	Guilt    *Guilt        // nil unless guilt is proven
	Open     bool          // it is a challenge that is not settled
	Timeline *Timeline     // of a history
	Values   []StoredValue // those that a receipt or a history shows its key to have had, oldest first
	Repeat   bool          // the receipt is that of a repeated write, and so shows no value
	Text     string        // the verdict in plain words
}

// A StoredValue is one that a key had at a revision. Nobody has signed its salt, which may be unknown.
// So a match proves what the data was, but a failure to match proves nothing.
type StoredValue struct {
	Revision uint64
	Digest   wire.Hash
	Salt     Salt
	// IsUnproven says that only a write's receipt names it, and that this [Receipt.MayBeAnothers].
	IsUnproven bool
}

// Matches reports whether the salt and that data have the digest.
func (v *StoredValue) Matches(data []byte) bool {
	return reference.NewValue(v.Salt, data).Digest() == v.Digest
}

// IsUndecided reports whether an error of this package leaves open whether the evidence is valid: it takes a newer
// charter, or another program, to tell.
func IsUndecided(err error) bool {
	causes := []error{charter.ErrEarly, reference.ErrUnknownCharter, reference.ErrUnknownRules, ErrUnknownItem, ErrSecondDesign}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// Judge gives the verdict on an evidence file. A challenge may be followed by its answer, and the first page of a
// history by the later ones, in order. An error means that the evidence is invalid, unless it [IsUndecided].
func Judge(c *charter.Charter, file []byte, more ...[]byte) (*Verdict, error) {
	item, c, err := Open(c, file)
	if err != nil {
		return nil, err
	}
	if kind := item.Kind(); len(more) > 0 && kind != KindChallenge && kind != KindHistory {
		return nil, fmt.Errorf("only a challenge or a history takes a second file, and the first is of kind %s", kind)
	}
	j := judge{charter.NewChecker(c)}
	switch item := item.(type) {
	case Proof:
		return j.proof(item)
	case *Receipt:
		return j.receipt(item)
	case *TxnReceipt:
		return j.txnReceipt(item)
	case *PartialReceipt:
		return j.partialReceipt(item)
	case *Snapshot:
		return j.snapshot(item)
	case *History:
		return j.history(item, more)
	case *ArchivedHistory:
		return j.archivedHistory(item, more)
	case Demand:
		return j.challenge(item, more)
	case *Loss:
		return j.loss(item)
	}
	return nil, errors.New("this is an answer: give the challenge's file first, and then this one")
}

type judge struct{ *charter.Checker }

func (j judge) name(id charter.ID) string { return describeMember(j.Charter(), id) }

func (j judge) proof(p Proof) (*Verdict, error) {
	g, err := p.Convict(j.Checker)
	if err != nil {
		return nil, err
	}
	text := fmt.Sprintf("GUILTY: server %s, by a %s.\nAs incarnation %s, at %s,\n", j.name(g.Server), p.Kind(), g.Incarnation, g.Where)
	if g.After != "" {
		text += "  after:              " + g.After + "\n"
	}
	text += "  it signed:          " + g.Signed + "\n  the rules required: " + g.Required
	return &Verdict{Kind: p.Kind(), Server: g.Server, Guilt: g, Text: text}, nil
}

func (j judge) receipt(p *Receipt) (*Verdict, error) {
	result, err := p.Open(j.Checker)
	if err != nil {
		return nil, err
	}
	q, signers := &p.Request, describeSeats(j.Charter(), &p.Epoch.Seats)
	v := &Verdict{Kind: KindReceipt, Server: p.Epoch.Leader(), Repeat: result.Repeated}
	outcome, isUnproven := describeResult(q, result), p.MayBeAnothers(result)
	if isUnproven {
		outcome = "of this write, or of another that its client gave the same number: " + outcome +
			"\nNOT PROVEN: that it was this write. Rules before 4 tell such writes apart by only 8 bytes. The key's history, or `ledgerwatch audit`, settles it."
	}
	v.Text = fmt.Sprintf("A genuine receipt, which proves no guilt.\nServers %s, %s and %s signed %s, at %s by the shard's clock.\n  request: %s\n  result:  %s",
		signers[0], signers[1], signers[2], describeEntry(p.Vouches.Agreed()), result.Clock.Wall().Format(TimeLayout),
		DescribeRequest(j.Charter(), q), outcome)
	switch {
	case result.Record.Exists():
		v.Values = []StoredValue{{Revision: result.Record.Revision, Digest: result.Record.Value, Salt: p.Salt}}
	case q.Op == reference.Put && result.Changed() && !result.Repeated: // that a repeat has the same data is only its client's word
		v.Values = []StoredValue{{Revision: result.Revision, Digest: q.Value, Salt: p.Salt, IsUnproven: isUnproven}}
	}
	for _, value := range v.Values {
		which := fmt.Sprint("at revision ", value.Revision)
		if value.IsUnproven {
			which = "in the request"
		}
		v.Text += fmt.Sprintf("\nThe value %s has the salted SHA-256 %s.", which, value.Digest)
	}
	return v, nil
}

func (j judge) loss(l *Loss) (*Verdict, error) {
	if err := l.Check(j.Checker); err != nil {
		return nil, err
	}
	weight := "is a fault but proves no guilt"
	if !l.IsFault() {
		weight = "is no fault, as the server had not said that it had synced the entry"
	}
	text := fmt.Sprintf("A genuine admission of loss, which %s.\nServer %s has lost %s.", weight, j.name(l.Server()), describeEntry(&l.Vouch.Vouch))
	return &Verdict{Kind: KindLoss, Server: l.Server(), Text: text}, nil
}

func (j judge) challenge(ch Demand, answers [][]byte) (*Verdict, error) {
	if err := ch.Check(j.Checker); err != nil {
		return nil, err
	}
	v := &Verdict{Kind: KindChallenge, Server: ch.Accused()}
	if len(answers) == 0 {
		v.Open, v.Text = true, "OPEN: a valid challenge with no answer. Silence proves no guilt.\n"+j.demand(ch)
		return v, nil
	}
	settlement, err := j.answer(ch, answers)
	if err != nil {
		return nil, fmt.Errorf("the answer: %w", err)
	}
	v.Text = fmt.Sprintf("CLEARED: server %s answered the challenge, with %s.\n%s", j.name(v.Server), settlement.Means, j.demand(ch))
	return v, nil
}

func (j judge) answer(ch Demand, files [][]byte) (Settlement, error) {
	item, err := Decode(j.Charter().Union(), files[0])
	if err != nil {
		return Settlement{}, err
	}
	if item.Kind() != KindAnswer || len(files) > 1 {
		return Settlement{}, errors.New("a challenge must be followed by one answer, and nothing else")
	}
	return ch.SettledBy(j.Checker, item)
}

func (j judge) demand(ch Demand) string {
	text := fmt.Sprintf("%s challenged server %s to %s", j.name(ch.Signers().Origin.Member), j.name(ch.Accused()), ch.asksFor())
	var tried []string
	for _, w := range ch.Signers().Tried {
		tried = append(tried, j.name(w.Member))
	}
	if len(tried) > 0 {
		text += ".\nThese members signed that they delivered it and waited: " + strings.Join(tried, ", ")
	}
	return text + "."
}
