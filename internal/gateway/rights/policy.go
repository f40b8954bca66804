// Package rights says what each of a gateway's callers may do. The charter bounds the firm, and a policy divides that among its programs.
package rights

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/strictjson"
	"quayside.example/ledgerwatch/reference"
)

// MaxFile bounds a policy's file.
const MaxFile = 4 << 20

// A Power is a right that concerns no particular key.
type Power string

// The powers.
const (
	Connect Power = ""       // to ask what any client library must. Every caller that the policy names has it
	Status  Power = "status" // to see the union's state, the metrics and the console
	Audit   Power = "audit"  // to see evidence and kept receipts, which can show any key
	Amend   Power = "amend"  // to hand in a charter or an amendment
	Leases  Power = "leases" // to grant, renew, list and revoke the firm's leases, and to put keys with them
)

// A Policy is the rights of each caller, by name. It never changes.
type Policy map[string]*Caller

type callerText struct {
	Name   string   `json:"name" strict:"required"`
	Read   []prefix `json:"read"`
	Write  []prefix `json:"write"`
	Create []prefix `json:"create"`
	Add    []prefix `json:"add"`
	May    []Power  `json:"may"`
}

// Parse decodes a policy's file.
func Parse(file []byte) (Policy, error) {
	var text struct {
		Callers []callerText `json:"callers" strict:"required"`
	}
	if err := strictjson.Decode(file, &text, strictjson.Bounds{Others: 1 << 16, Strings: 1 << 16}); err != nil {
		return nil, fmt.Errorf(`not a policy: %w; write it like {"callers": [{"name": "reporting", "read": ["pay/"]}]}`, err)
	}
	p := Policy{}
	for _, t := range text.Callers {
		unknown := slices.IndexFunc(t.May, func(power Power) bool { return power != Status && power != Audit && power != Amend && power != Leases })
		switch {
		case t.Name == "" || p[t.Name] != nil:
			return nil, fmt.Errorf("caller %.70q: list each caller once, by the name in its certificate", t.Name)
		case t.Name != strings.TrimSpace(t.Name):
			return nil, fmt.Errorf("caller %.70q: remove the space around the name, which would match no certificate", t.Name)
		case unknown >= 0:
			return nil, fmt.Errorf(`caller %.70q: "may" takes %q, %q, %q and %q, and not %.20q`, t.Name, Status, Audit, Amend, Leases, t.May[unknown])
		}
		p[t.Name] = &Caller{
			name: t.Name, powers: append(t.May, Connect),
			read: spansOf(t.Read), write: spansOf(t.Write), create: spansOf(t.Create, t.Write), add: spansOf(t.Add, t.Write),
		}
	}
	return p, nil
}

// Of returns a caller's rights, which are none if the policy does not name it.
func (p Policy) Of(name string) *Caller {
	if c := p[name]; c != nil {
		return c
	}
	return &Caller{name: name}
}

// A prefix cannot be null, which would mean every key.
type prefix struct{ reference.Span }

// UnmarshalJSON implements [json.Unmarshaler].
func (p *prefix) UnmarshalJSON(b []byte) error {
	var text string
	if b[0] != '"' || json.Unmarshal(b, &text) != nil || len(text) > reference.MaxKey {
		return fmt.Errorf(`%.40s is not a prefix: give up to %d bytes in double quotes, or "" for every key`, b, reference.MaxKey)
	}
	p.Span = reference.Prefix([]byte(text))
	return drafting.Prefix(text)
}

// spansOf returns the keys under some prefixes as the fewest spans.
func spansOf(lists ...[]prefix) (spans reference.Spans) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b prefix) int { return cmp.Compare(a.From, b.From) })
	for _, p := range all {
		if last := len(spans) - 1; last >= 0 && p.From <= spans[last].To {
			spans[last].To = max(spans[last].To, p.To)
		} else {
			spans = append(spans, p.Span)
		}
	}
	return spans
}
