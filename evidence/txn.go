package evidence

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A TxnReceipt shows what a transaction did, and that this is final: by the receipt of one participant that has decided it, or by the
// votes of all. It has only what its client wrote or was shown, and so no balance that an add left.
//
//	transaction receipt = transaction, list of (carried receipt, findings), list of (digest[32] salt[16])
type TxnReceipt struct {
	Txn   *reference.Txn
	Votes []TxnVote
	// Salts are those of the values that it puts or gets, as far as the holder gives them.
	Salts []Salted
}

// A TxnVote is one participant's.
type TxnVote struct {
	Receipt  reference.Receipt
	Findings reference.Findings // the holder may withhold them
}

// Salted gives the salt of the value with a digest.
type Salted struct {
	Digest wire.Hash
	Salt   Salt
}

// Kind returns KindReceipt.
func (*TxnReceipt) Kind() Kind { return KindReceipt }

// AddSalt gives the salt of a value, unless that is nil.
func (p *TxnReceipt) AddSalt(v reference.Value) {
	if v != nil {
		p.Salts = append(p.Salts, Salted{v.Digest(), v.Salt()})
	}
}

// Open returns the outcome, and who has signed each vote. It fails unless all the votes are genuine, agree, and are enough.
func (p *TxnReceipt) Open(c *charter.Checker) (outcome reference.Verdict, signers []*epoch.Final, err error) {
	t, shards := p.Txn, p.Txn.Shards(c.Charter())
	var tally reference.Tally
	haveFound := map[charter.Shard]bool{}
	for i := range p.Votes {
		f, vote, err := p.Votes[i].open(c)
		hasFindings := len(p.Votes[i].Findings) > 0
		switch {
		case err != nil:
			return outcome, nil, err
		case vote.Txn != t.ID() || !slices.Contains(shards, f.Epoch.Shard):
			return outcome, nil, errors.New("a vote is on another transaction, or by a shard that takes no part")
		case vote.IsDecided() && tally.IsDecided() && vote.State != tally.State:
			return outcome, nil, errors.New("the votes contradict each other")
		case hasFindings && haveFound[f.Epoch.Shard]:
			return outcome, nil, errors.New("a shard's findings are repeated")
		case hasFindings:
			haveFound[f.Epoch.Shard] = true
		}
		tally.Count(t, shards, f.Epoch.Shard, vote)
		signers = append(signers, f)
	}
	switch {
	case !tally.IsDecided():
		return outcome, nil, errors.New("the votes do not decide the transaction")
	case c.Charter().Member(t.Client) == nil:
		return outcome, nil, charter.ErrEarly
	case !t.Signed(c):
		return outcome, nil, errors.New("the transaction is not signed by its client")
	}
	return tally.Verdict, signers, nil
}

func (v *TxnVote) open(c *charter.Checker) (*epoch.Final, *reference.Vote, error) {
	f, err := epoch.OpenCarried(c, merkle.Leaf(v.Receipt.Result), v.Receipt.Proof)
	if err != nil {
		return nil, nil, err
	}
	result, err := reference.ParseResult(v.Receipt.Result)
	if err != nil || result.Vote == nil || len(v.Findings) > 0 && v.Findings.Hash() != result.Vote.Found {
		return nil, nil, errors.New("a result is no vote, or has other findings")
	}
	return f, result.Vote, nil
}

// Append appends the receipt's encoding.
func (p *TxnReceipt) Append(b []byte) []byte {
	b = wire.AppendList(p.Txn.Append(b), p.Votes, func(v *TxnVote, b []byte) []byte { return v.Findings.Append(v.Receipt.Append(b)) })
	return wire.AppendList(b, p.Salts, func(s *Salted, b []byte) []byte { return append(append(b, s.Digest[:]...), s.Salt[:]...) })
}

// Read decodes the receipt.
func (p *TxnReceipt) Read(r *wire.Reader) {
	p.Txn = new(reference.Txn)
	p.Txn.Read(r)
	p.Votes = wire.ReadList(r, reference.MaxTxnKeys+1, func(v *TxnVote, r *wire.Reader) { // the decider speaks twice
		v.Receipt.Read(r)
		v.Findings.Read(r)
	})
	p.Salts = wire.ReadList(r, 3*reference.MaxTxnKeys, func(s *Salted, r *wire.Reader) {
		s.Digest = r.Hash()
		r.Fill(s.Salt[:])
	})
}

func (j judge) txnReceipt(p *TxnReceipt) (*Verdict, error) {
	outcome, signers, err := p.Open(j.Checker)
	if err != nil {
		return nil, err
	}
	t, v := p.Txn, &Verdict{Kind: KindReceipt, Server: signers[0].Epoch.Leader(), Repeat: outcome.Cause == reference.CauseRepeated}
	lines := j.describeTxn(t, &outcome)
	for i := range t.Actions {
		if a := &t.Actions[i]; outcome.Takes(a) {
			v.Values = p.appendValue(v.Values, outcome.Revision, a.Value)
		}
	}
	for i := range p.Votes {
		for _, f := range p.Votes[i].Findings {
			lines, v.Values = append(lines, "  found:   "+describeFinding(&f)), p.appendValue(v.Values, f.Record.Revision, f.Record.Value)
		}
	}
	for _, f := range signers {
		names := describeSeats(j.Charter(), &f.Epoch.Seats)
		line := fmt.Sprintf("Servers %s, %s and %s signed %s.", names[0], names[1], names[2], describeEntry(f.Vouches.Agreed()))
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	v.Text = strings.Join(lines, "\n")
	return v, nil
}

// describeTxn returns the first lines of the verdict on a transaction's receipt.
func (j judge) describeTxn(t *reference.Txn, outcome *reference.Verdict) []string {
	lines := []string{
		"A genuine receipt for a transaction, which proves no guilt.",
		fmt.Sprintf("Transaction %s was signed by %s, at %s by its own clock.", t.ID(), j.name(t.Client), t.Time.Wall().Format(TimeLayout)),
		"FINAL: " + describeVerdict(t, outcome) + ".",
	}
	for _, given := range t.Consents {
		if outcome.State == reference.Committed { // or else no shard has vouched that it is genuine
			lines = append(lines, fmt.Sprintf("  consent: %s, until %s", j.name(given.Client), given.Expires.Wall().Format(TimeLayout)))
		}
	}
	for _, c := range t.If {
		lines = append(lines, fmt.Sprintf("  if:      the %s of %q %s %d", [...]string{"revision", "creation's revision", "version"}[c.Field], c.Key,
			[...]string{"is", "is not", "is below", "is above", "is 0, with no delete after revision"}[c.Relation], c.Number))
	}
	for i := range t.Actions {
		a, verb := &t.Actions[i], "did not:"
		if outcome.Takes(a) {
			verb = "did:    "
		}
		lines = append(lines, "  "+verb+" "+describeAction(a))
	}
	return lines
}

// appendValue appends nothing for the zero digest.
func (p *TxnReceipt) appendValue(list []StoredValue, revision uint64, digest wire.Hash) []StoredValue {
	if digest == (wire.Hash{}) {
		return list
	}
	value := StoredValue{Revision: revision, Digest: digest}
	if i := slices.IndexFunc(p.Salts, func(s Salted) bool { return s.Digest == digest }); i >= 0 {
		value.Salt = p.Salts[i].Salt
	}
	return append(list, value)
}

func describeAction(a *reference.Action) string {
	switch {
	case a.Op == reference.Put:
		return fmt.Sprintf("put %q (%d bytes with the salted SHA-256 %s)", a.Key, a.Size, a.Value)
	case a.Op != reference.Add:
		return fmt.Sprintf("%s %q", a.Op, a.Key)
	case a.Floor == reference.NoFloor:
		return fmt.Sprintf("add %d to %q", a.By, a.Key)
	}
	return fmt.Sprintf("add %d to %q, leaving at least %d", a.By, a.Key, a.Floor)
}

func describeFinding(f *reference.Finding) string {
	switch {
	case f.Record.Exists():
		return fmt.Sprintf("%q at revision %d (%d bytes with the salted SHA-256 %s)", f.Key, f.Record.Revision, f.Record.Size, f.Record.Value)
	case f.Exists:
		return fmt.Sprintf("%q present", f.Key)
	}
	return fmt.Sprintf("%q absent", f.Key)
}

// A client that has compared values itself sends the branch that it chose as the first. It says which that was by a last
// comparison that always holds: that a revision is not one of these.
const (
	StandsForThen = -2
	StandsForElse = -3
)

func describeBranch(t *reference.Txn, isElse bool) string {
	label := int64(0)
	if len(t.If) > 0 && t.If[len(t.If)-1].Relation == reference.NotEqual {
		label = int64(t.If[len(t.If)-1].Number)
	}
	switch {
	case isElse && (label == StandsForThen || label == StandsForElse):
		return "it only read, for a client that compares values itself, so it shows no branch"
	case isElse:
		return "a comparison did not hold"
	case label == StandsForThen:
		return `by its client's word, the values that it had compared chose "then"`
	case label == StandsForElse:
		return `by its client's word, the values that it had compared chose "else"`
	}
	return "its comparisons held"
}

func describeVerdict(t *reference.Txn, v *reference.Verdict) string {
	text := fmt.Sprintf("at revision %d, and %s", v.Revision, describeBranch(t, v.Else))
	if f := v.Refusal(); f.Fault != reference.NoFault && f.Action < len(t.Actions) {
		text += fmt.Sprintf(", but it had no effect, as the add to %q was refused (%s)", t.Actions[f.Action].Key, f.Fault)
	}
	switch {
	case v.Cause == reference.CauseRepeated:
		return "it did nothing itself, but repeats a transaction with its idempotency key, which committed " + text
	case v.State == reference.Aborted:
		return fmt.Sprintf("it was aborted (%s), and had no effect", v.Cause)
	case v.Revision == 0:
		return v.State.String()
	}
	return fmt.Sprintf("it was %s %s", v.State, text)
}

func describeStep(s *reference.Step) string {
	if f := s.Fence; f != nil && len(f.Spans) == 0 {
		return "the lifting of a fence"
	} else if f != nil {
		spans := describeFew(len(f.Spans), func(i int) string { return fmt.Sprintf("%.100q to %.100q", f.Spans[i].From, f.Spans[i].To) })
		return fmt.Sprintf("a fence against new keys through revision %d (%s)", uint64(f.Until), spans)
	}
	if s.Txn == nil {
		return "a report of how far shards are settled"
	}
	actions := describeFew(len(s.Txn.Actions), func(i int) string { return describeAction(&s.Txn.Actions[i]) })
	return fmt.Sprintf("a step with %d receipts of transaction %s (%s)", len(s.Receipts), s.Txn.ID().Short(), actions)
}
