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
	ID     string `json:"id"`              // names the state to which it leads: some keys of a union, at each shard's moment
	Since  string `json:"since,omitempty"` // the ID of the export that it continues
	Name   string `json:"name"`            // the union's
	Union  string `json:"union"`
	Prefix []byte `json:"prefix_base64,omitempty"`
}

// A Report says what a genuine export holds.
type Report struct {
	Origin
	Scope  string `json:"scope"`
	Shards int    `json:"shards"`
	// Each shard's clock stood between these.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`

	Records  int `json:"records"`
	Deleted  int `json:"deleted"`
	Reserved int `json:"reserved"` // see [IsReserved]; no other count has them
	Versions int `json:"versions"`
	Cut      int `json:"histories_cut"` // keys that lack some of their versions
}

func (p *Report) count(row *Row, versions int, isCut bool) {
	switch {
	case IsReserved(row.Write.Key):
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

func (r *Reader) id(moments []Moment) string {
	union := r.Union().Union()
	b := wire.AppendList(append([]byte(Magic), union[:]...), r.Spans(r.Union()), func(s *Span, b []byte) []byte {
		return wire.AppendBytes(wire.AppendBytes(b, []byte(s.From)), []byte(s.To))
	})
	return wire.Sum(appendMoments(b, moments)).String()
}

func (r *Reader) summarize() *Report {
	p, c := &r.report, r.Union()
	p.Origin = Origin{ID: r.id(r.moments), Name: c.Name(), Union: c.Union().String(), Prefix: r.Prefix}
	if len(r.Since) > 0 {
		p.Since = r.id(r.Since)
	}
	first, last := r.moments[0].Revision, uint64(0)
	for _, m := range r.moments {
		first, last = min(first, m.Revision), max(last, m.Revision)
	}
	p.Scope, p.Shards, p.From, p.To = r.Describe(c), len(r.moments), reference.Time(first).Wall(), reference.Time(last).Wall()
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
	return text + fmt.Sprintf("It is consistent for each shard, and NOT across shards: their clocks stood between %s and %s.",
		p.From.Format(evidence.TimeLayout), p.To.Format(evidence.TimeLayout))
}
