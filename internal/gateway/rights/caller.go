package rights

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A Caller is one program's rights. Each method returns why it may not do something, or nil. The nil Caller, of a gateway with no policy, may do anything.
type Caller struct {
	name                     string
	powers                   []Power
	read, write, create, add reference.Spans
}

func (c *Caller) lacks(right, format string, args ...any) error {
	if len(c.powers) == 0 {
		return fmt.Errorf("%w: this gateway's policy has no caller %.70q, which is the name in your certificate", ErrDenied, c.name)
	}
	return fmt.Errorf("%w: this gateway's policy does not give the caller %.70q the right %q%s", ErrDenied, c.name, right, fmt.Sprintf(format, args...))
}

// ErrDenied is what all of a Caller's errors wrap.
var ErrDenied = errors.New("denied")

// Use judges a call that needs a power.
func (c *Caller) Use(power Power) error {
	if c == nil || slices.Contains(c.powers, power) {
		return nil
	}
	return c.lacks(string(power), "")
}

// Read judges a listing or a watch, which needs all the keys of its spans.
func (c *Caller) Read(spans ...reference.Span) error {
	if c == nil {
		return nil
	}
	return c.cover("read", c.read, spans)
}

// Write judges a call that may replace or delete any key of a span.
func (c *Caller) Write(span reference.Span) error {
	if c == nil {
		return nil
	}
	return c.cover("write", c.write, []reference.Span{span})
}

// Writable returns the parts of a span that the caller may write.
func (c *Caller) Writable(span reference.Span) (parts reference.Spans) {
	if c == nil {
		return reference.Spans{span}
	}
	for _, held := range c.write {
		if part := (reference.Span{From: max(held.From, span.From), To: min(held.To, span.To)}); part.From < part.To {
			parts = append(parts, part)
		}
	}
	return parts
}

// Reads reports whether the caller may read a key.
func (c *Caller) Reads(key []byte) bool { return c == nil || c.read.Has(key) }

// ReadLeased judges showing the keys of a lease.
func (c *Caller) ReadLeased(keys [][]byte) error {
	if c == nil {
		return nil
	}
	return c.coverLeased("read", c.read, keys)
}

// WriteLeased judges deleting the keys of a lease.
func (c *Caller) WriteLeased(keys [][]byte) error {
	if c == nil {
		return nil
	}
	return c.coverLeased("write", c.write, keys)
}

// coverLeased names no key, as it is the gateway that has found them.
func (c *Caller) coverLeased(right string, held reference.Spans, keys [][]byte) error {
	if slices.ContainsFunc(keys, func(key []byte) bool { return !held.Has(key) }) {
		return c.lacks(right, " to all the keys of that lease")
	}
	return nil
}

// cover judges spans that the caller has sent, and so may quote them.
func (c *Caller) cover(right string, held reference.Spans, wanted []reference.Span) error {
	for _, s := range wanted {
		switch {
		case s.From >= s.To, held.Covers(s):
		case s.IsOneKey():
			return c.lacks(right, " to %.100q", s.From)
		default:
			return c.lacks(right, " to all the keys that it asks for, from %.100q", s.From)
		}
	}
	return c.Use(Connect)
}

// Do judges one operation.
func (c *Caller) Do(op *session.Op) error {
	if c == nil {
		return nil
	}
	return c.act(&session.Action{Kind: op.Kind, Key: op.Key}, op.If && op.Expect == 0)
}

// Transact judges both branches of a transaction. As in the charter, whatever could reveal a value needs the right to read.
func (c *Caller) Transact(t *session.Txn) error {
	if c == nil {
		return nil
	}
	err := c.Use(Connect)
	getsAll := slices.ContainsFunc(t.If, func(guard session.Compare) bool { return guard.Target == session.FieldValue })
	for i := range t.If {
		err = cmp.Or(err, c.compare(&t.If[i], getsAll))
	}
	for i := range t.Then {
		a := &t.Then[i]
		asksAbsence := func(guard session.Compare) bool {
			return guard.Target != session.FieldValue && guard.Relation == reference.Equal && guard.Number == 0 && bytes.Equal(guard.Key, a.Key)
		}
		err = cmp.Or(err, c.act(a, slices.ContainsFunc(t.If, asksAbsence)))
	}
	for i := range t.Else {
		err = cmp.Or(err, c.act(&t.Else[i], false))
	}
	return err
}

// Issue judges the sums of issues that the gateway would add to for a transaction. Or else any payer at an issuer's gateway could create money.
func (c *Caller) Issue(sums [][]byte) error {
	for _, key := range sums {
		if c != nil && !c.add.Has(key) {
			return c.lacks("add", " to %.100q, which it needs because its adds do not come to 0", key)
		}
	}
	return nil
}

// compare judges one comparison. If any of a transaction's compares a value, the gateway gets the keys of them all.
func (c *Caller) compare(guard *session.Compare, isGot bool) error {
	isCondition := !isGot && (guard.Number == 0 || guard.Target == reference.FieldRevision && guard.Relation <= reference.NotEqual)
	if isCondition && (c.create.Has(guard.Key) || c.add.Has(guard.Key)) {
		return nil
	}
	return c.Read(reference.Only(guard.Key))
}

// act judges an action, which may happen only if its key is absent.
func (c *Caller) act(a *session.Action, ifAbsent bool) error {
	key := reference.Only(a.Key)
	switch {
	case a.Kind == reference.Get:
		return c.Read(key)
	case a.Kind == reference.Put && ifAbsent && c.create.Has(a.Key):
		return nil
	case a.Kind != reference.Add:
		return c.Write(key)
	case !c.add.Has(a.Key):
		return c.lacks("add", " to %.100q", a.Key)
	case a.By < 0 || a.Floor != reference.NoFloor || a.By > reference.MaxBlindAdd: // a refusal would tell of the balance
		return c.Read(key)
	}
	return nil
}

// CreditsBlindly reports whether a transaction adds a large amount to a key that the caller may not read. Enough of those would show the balance, by overflow.
func (c *Caller) CreditsBlindly(t *session.Txn) bool {
	isBlind := func(a session.Action) bool {
		return a.Kind == reference.Add && (&reference.Action{By: a.By}).BlindAmount() > 0 && !c.read.Has(a.Key)
	}
	return c != nil && (slices.ContainsFunc(t.Then, isBlind) || slices.ContainsFunc(t.Else, isBlind))
}
