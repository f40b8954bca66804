package reference

import (
	"errors"

	"quayside.example/ledgerwatch/wire"
)

// A Finding is the state of a key that a transaction gets or deletes, just before the transaction.
type Finding struct {
	Key    []byte
	Exists bool
	// Record and Value are given only if the transaction gets the key.
	Record Record
	Value  Value
}

// Findings are those of one shard, in order of key, for the branches that may still be taken. Only the transaction's client is given
// them, in answer to a step that prepares, and only until the shard has decided. After that, and for any that had no room, read at the revision before the transaction's.
type Findings []Finding

// Append appends the encoding of the findings, without their values.
func (f Findings) Append(b []byte) []byte {
	return wire.AppendList(b, f, func(d *Finding, b []byte) []byte {
		return d.Record.Append(wire.AppendBool(wire.AppendBytes(b, d.Key), d.Exists))
	})
}

// Read decodes what Append wrote.
func (f *Findings) Read(r *wire.Reader) {
	*f = wire.ReadList(r, MaxTxnKeys, func(d *Finding, r *wire.Reader) {
		d.Key, d.Exists = readKey(r), r.Bool()
		d.Record.Read(r)
	})
}

// Hash returns what a vote says of the findings.
func (f Findings) Hash() wire.Hash {
	if len(f) == 0 {
		return wire.Hash{}
	}
	return wire.Sum(f.Append(nil))
}

// Beside returns what goes to the caller beside a result that [Result.ShowsValue]. It is nil if load lacks a value.
func (p *Result) Beside(load func(*Record) Value) Value {
	if p.Vote == nil {
		return load(&p.Record)
	}
	b := p.Vote.Findings.Append(nil)
	for i := range p.Vote.Findings {
		if record := &p.Vote.Findings[i].Record; record.Exists() {
			value := load(record)
			if value == nil {
				return nil
			}
			b = append(b, value...)
		}
	}
	return b
}

// TakeBeside checks what has come beside a result, and gives a vote its findings.
func (p *Result) TakeBeside(b Value) error {
	var matches bool
	switch {
	case !p.ShowsValue():
		matches = len(b) == 0
	case p.Vote == nil:
		matches = b.Digest() == p.Record.Value
	default:
		matches = p.Vote.takeFindings(wire.NewReader(b))
	}
	if !matches {
		return errors.New("a value that does not match its result")
	}
	return nil
}

func (v *Vote) takeFindings(r *wire.Reader) bool {
	v.Findings.Read(r)
	for i := range v.Findings {
		if d := &v.Findings[i]; d.Record.Exists() {
			if d.Value = r.Fixed(SaltSize + int(d.Record.Size)); !d.Record.Holds(d.Value) {
				return false
			}
		}
	}
	return r.Done() == nil && v.Findings.Hash() == v.Found
}
