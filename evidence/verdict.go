package evidence

import (
	"errors"
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// A Proof is a *Fork or a *Segment.
type Proof interface {
	Item
	// Accused returns the server that it claims to convict, which may be no member.
	Accused() charter.ID
	// Convict returns the guilt that is proven, or why none is.
	Convict(c *chain.Checker) (*Guilt, error)
}

// Guilt says who did what.
type Guilt struct {
	Stream   chain.Stream
	Position uint64
	After    string // the last input before, if there is one
	Signed   string // what the server signed
	Required string // what the rules required
}

// A Verdict is the judgement on a genuine file.
type Verdict struct {
	Kind   Kind
	Server charter.ID // whom the file is about
	Guilt  *Guilt     // nil unless guilt is proven
	// Open is set for a challenge that is not settled.
	Open bool
	// Alone is set for a reply that only one server has signed, which is no receipt.
	Alone bool
	// Timeline is set for a history.
	Timeline *Timeline
	Text     string // the verdict in plain words
}

// Judge gives the verdict on an evidence file. answer is nil, or the file of an
// answer to the challenge in the first. After the first page of a history, it and
// more are the pages that follow, in order. An error means that the evidence is
// invalid, unless it wraps [replica.ErrUnknownRules] or [replica.ErrUnknownCharter].
func Judge(c *charter.Charter, file, answer []byte, more ...[]byte) (*Verdict, error) {
	item, c, err := Open(c, file)
	if err != nil {
		return nil, err
	}
	j := judge{chain.NewChecker(c)}
	if h, ok := item.(*History); ok && answer == nil {
		return j.history(h, nil)
	} else if ok {
		return j.history(h, append([][]byte{answer}, more...))
	}
	if len(more) > 0 {
		return nil, fmt.Errorf("only a history has more than two files, and the first is of kind %s", item.Kind())
	}
	if ch, ok := item.(*Challenge); ok {
		return j.challenge(ch, answer)
	}
	if answer != nil {
		return nil, fmt.Errorf("only a challenge has an answer, and the first file is of kind %s", item.Kind())
	}
	switch item := item.(type) {
	case Proof:
		return j.proof(item)
	case *Receipt:
		return j.receipt(item)
	case *Loss:
		return j.loss(item)
	}
	return nil, errors.New("this is an answer: give the challenge's file first, and then this one")
}

type judge struct{ *chain.Checker }

func (j judge) name(id charter.ID) string {
	m := j.Charter().Member(id)
	return fmt.Sprintf("%s of firm %s", m.Name, j.Charter().FirmName(m.Firm))
}

func (j judge) proof(p Proof) (*Verdict, error) {
	g, err := p.Convict(j.Checker)
	if err != nil {
		return nil, err
	}
	text := fmt.Sprintf("GUILTY: server %s, by a %s.\nAt position %d of %s,\n", j.name(g.Stream.Server), p.Kind(), g.Position, g.Stream.Describe(j.Charter()))
	if g.After != "" {
		text += "  after:              " + g.After + "\n"
	}
	text += "  it signed:          " + g.Signed + "\n  the rules required: " + g.Required
	return &Verdict{Kind: p.Kind(), Server: g.Stream.Server, Guilt: g, Text: text}, nil
}

func (j judge) receipt(p *Receipt) (*Verdict, error) {
	reply, err := p.Check(j.Checker)
	if err != nil {
		return nil, err
	}
	a := &p.Authenticator
	signed := fmt.Sprintf("Server %s signed, at position %d of %s,\n  %s", j.name(a.Stream.Server),
		a.Position, a.Stream.Describe(j.Charter()), replica.Describe(j.Charter(), a.Stream.Shard, p.Entry))
	text := "A genuine reply with one signature, which is no receipt and proves no guilt.\n" + signed
	if p.Ack != nil {
		second := &p.Ack.Authenticator
		text = fmt.Sprintf("A genuine receipt, which proves no guilt.\n%s\nServer %s signed for that result too, at position %d of %s.",
			signed, j.name(second.Stream.Server), second.Position, second.Stream.Describe(j.Charter()))
	}
	return &Verdict{Kind: KindReceipt, Server: a.Stream.Server, Alone: p.Ack == nil, Text: text + wholeDigests(reply)}, nil
}

// wholeDigests gives what a description abbreviates. Whoever chooses a value can find a second whose digest starts the same.
func wholeDigests(reply *replica.Reply) (text string) {
	if reply.Request.Op == replica.Put {
		text += fmt.Sprintf("\nThe value in the request has the SHA-256 %x.", reply.Request.Value[:])
	}
	if reply.Record.Exists() {
		text += fmt.Sprintf("\nThe value at revision %d has the SHA-256 %x.", reply.Record.Revision, reply.Record.Value[:])
	}
	return text
}

func (j judge) loss(l *Loss) (*Verdict, error) {
	if err := l.Check(j.Checker); err != nil {
		return nil, err
	}
	return &Verdict{Kind: KindLoss, Server: l.Stream.Server, Text: fmt.Sprintf(
		"A genuine admission of loss, which is a fault but proves no guilt.\nServer %s has nothing beyond position %d of %s.",
		j.name(l.Stream.Server), l.Kept, l.Stream.Describe(j.Charter()))}, nil
}

func (j judge) challenge(ch *Challenge, answerFile []byte) (*Verdict, error) {
	if err := ch.Check(j.Checker); err != nil {
		return nil, err
	}
	v := &Verdict{Kind: KindChallenge, Server: ch.Accused, Open: true}
	if answerFile == nil {
		v.Text = "OPEN: a valid challenge with no answer. Silence proves no guilt.\n" + j.demand(ch)
		return v, nil
	}
	item, c, err := Open(j.Charter(), answerFile)
	if err != nil {
		return nil, fmt.Errorf("the answer: %w", err)
	}
	j.Learn(c)
	answer, ok := item.(*Answer)
	if !ok {
		return nil, fmt.Errorf("the second file is of kind %s, not an answer", item.Kind())
	}
	outcome, err := answer.Settle(j.Checker, ch)
	if err != nil {
		return nil, fmt.Errorf("the answer: %w", err)
	}
	if outcome.Proof != nil {
		return j.proof(outcome.Proof)
	}
	v.Open, v.Text = false, fmt.Sprintf("CLEARED: server %s answered the challenge, with %s.\n%s", j.name(ch.Accused), j.means(answer), j.demand(ch))
	return v, nil
}

func (j judge) demand(ch *Challenge) string {
	text := fmt.Sprintf("%s challenged server %s, on shard %d,\n", j.name(ch.Origin), j.name(ch.Accused), ch.Shard)
	if a := ch.Audit; a != nil {
		text += fmt.Sprintf("  to show its log after position %d, on the way to its own seal on position %d", a.From, a.Target.Position)
	} else {
		text += "  to log " + replica.Describe(j.Charter(), ch.Shard, ch.Send.Entry)
	}
	var tried []string
	for _, w := range ch.Tried {
		tried = append(tried, j.name(w.Member))
	}
	if len(tried) > 0 {
		text += "\nThese members signed that they delivered it and waited: " + strings.Join(tried, ", ")
	}
	return text + "."
}

func (j judge) means(a *Answer) string {
	switch {
	case a.Logged != nil:
		return fmt.Sprintf("the entry that logs it, at position %d", a.Logged.Position)
	case a.Segment != nil && a.Loss != nil:
		return fmt.Sprintf("positions %d to %d of its log, which replay cleanly, and an admission that it lost the rest",
			a.Segment.First(), a.Segment.End.Position)
	case a.Segment != nil:
		return fmt.Sprintf("positions %d to %d of its log, which replay cleanly", a.Segment.First(), a.Segment.End.Position)
	case a.Loss != nil:
		return "an admission of loss"
	}
	return fmt.Sprintf("the releases of %s and %s", j.name(a.Releases[0].Member), j.name(a.Releases[1].Member))
}
