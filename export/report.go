package export

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An Origin says what an export is of.
type Origin struct {
	ID     string `json:"id"`              // names the state to which it leads: some keys of a union, at one revision
	Since  string `json:"since,omitempty"` // the ID of the export that it continues
	Name   string `json:"name"`            // the union's
	Union  string `json:"union"`
	Prefix []byte `json:"prefix_base64,omitempty"`
	Part   Part   `json:"part,omitzero"`
}

// A Report says what a genuine export holds.
type Report struct {
	Origin
	// Whole is the ID that an export of all shards would have. Parts that have the same one fit together.
	Whole  string `json:"whole,omitempty"`
	Scope  string `json:"scope"`
	Keys   Scope  `json:"-"` // what Scope describes
	Hides  bool   `json:"-"` // the access rules hid some keys under the prefix from the reader
	Shards int    `json:"shards"`
	// Every shard is as of one revision, which stands for a time.
	Revision uint64    `json:"revision,string"`
	Time     time.Time `json:"time"`

	Records  int `json:"records"`
	Deleted  int `json:"deleted"`
	Reserved int `json:"reserved"` // see [IsBookkeeping]; no other count has them
	Versions int `json:"versions"`
	Cut      int `json:"histories_cut"` // keys that lack some of their versions
}

// Count adds a key's row, with so many versions, which may not be all that it has had.
func (p *Report) Count(row *Row, versions int, isCut bool) {
	switch {
	case IsBookkeeping(row.Write.Key, row.Write.Size):
		p.Reserved++
		return
	case row.Write.Op == reference.Put:
		p.Records++
	default:
		p.Deleted++
	}
	p.Versions += versions
	if isCut {
		p.Cut++
	}
}

func (r *Reader) id(revision uint64, part Part) string {
	union, q := r.Union().Union(), reference.Query{Spans: r.query.Spans, Through: revision}
	name := q.Append(append([]byte(Magic), union[:]...))
	if !part.IsWhole() {
		name = part.append(name)
	}
	return wire.Sum(name).String()
}

// Origin returns what the export says that it is of.
func (r *Reader) Origin() Origin {
	o := Origin{ID: r.id(r.Revision, r.Part), Name: r.Union().Name(), Union: r.Union().Union().String(), Prefix: r.Prefix, Part: r.Part}
	if r.Since != 0 {
		o.Since = r.id(r.Since, r.Part)
	}
	return o
}

func (r *Reader) summarize() *Report {
	p, c := &r.report, r.Union()
	if p.Keys, p.Origin = r.Scope, r.Origin(); !r.Part.IsWhole() {
		p.Whole = r.id(r.Revision, Part{})
	}
	p.Scope, p.Shards, p.Revision, p.Time = r.Describe(c), len(r.Shards(c)), r.Revision, reference.Time(r.Revision).Wall()
	p.Hides = r.hides(c)
	return p
}

// String describes the export.
func (p *Report) String() string {
	text := fmt.Sprintf("Export %.16s of union %q (%.16s): %s.\n", p.ID, p.Name, p.Union, p.Scope)
	if p.Since != "" {
		text += fmt.Sprintf("It has only what changed since export %.16s.\n", p.Since)
	}
	text += fmt.Sprintf("It holds %d records and %d deleted keys, in %d versions. In each of its %d shards, two firms have signed that no key is missing.\n",
		p.Records, p.Deleted, p.Versions, p.Shards)
	if p.Cut > 0 {
		text += fmt.Sprintf("%d keys had earlier versions that are not in it. Those had expired, or have been left out.\n", p.Cut)
	}
	if p.Reserved > 0 {
		text += fmt.Sprintf("Besides, it holds %d records that earlier imports wrote for themselves.\n", p.Reserved)
	}
	if !p.Part.IsWhole() {
		return text + fmt.Sprintf("Its shards are as of revision %d, which stands for %s.", p.Revision, p.Time.Format(evidence.TimeLayout))
	}
	return text + fmt.Sprintf("All shards are as of revision %d, which stands for %s. It splits no transaction.", p.Revision, p.Time.Format(evidence.TimeLayout))
}
