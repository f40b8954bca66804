package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// A Past is some of a key's versions in a union that it was imported from.
//
// A signature counts in one union only, so those cannot become versions of the new one. An import keeps each Past in JSON,
// in a record whose key is the original key, [export.Reserved], "{hash of the key}" and the hash of that JSON. So the
// key's own access rule guards them, they lie in one shard, and nothing is ever merged or replaced.
type Past struct {
	Name     string                 `json:"name"` // the union's
	Union    string                 `json:"union"`
	Unsalted bool                   `json:"unsalted,omitempty"` // the digests are of the data alone, as in the second design
	Versions []evidence.SignedWrite `json:"versions"`
}

// An ImportedPast is all that one client has imported of a key's versions in one union, oldest first. It is that client's word.
type ImportedPast struct {
	Past
	Importer string `json:"importer"`
}

// Pasts returns what imports have kept of a key's versions in other unions.
func (g *Gateway) Pasts(ctx context.Context, key []byte) (pasts []ImportedPast, err error) {
	header := new(export.Header)
	if header.Scope, err = g.scope(export.BookkeepingPrefix(key)); err != nil {
		return nil, err
	}
	if header.Revision, err = g.fresh(ctx, header.Prefix); err != nil {
		return nil, err
	}
	for start := ""; start != reference.EndOfKeys; {
		page, err := g.page(ctx, g.charter().ShardOf(header.Prefix), header.Query(g.charter()), start, false)
		if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			p := ImportedPast{Importer: g.charter().Called(row.Record.Writer)}
			if row.Record.Exists() && json.Unmarshal(row.Value.Data(), &p.Past) == nil {
				pasts = merge(pasts, p)
			}
		}
		start = page.End()
	}
	return pasts, nil
}

// merge adds a past to that of the same union and importer. Exports that overlap have brought some versions twice.
func merge(pasts []ImportedPast, p ImportedPast) []ImportedPast {
	i := slices.IndexFunc(pasts, func(q ImportedPast) bool { return q.Union == p.Union && q.Importer == p.Importer })
	if i < 0 {
		i, pasts = len(pasts), append(pasts, p)
	}
	all := slices.Concat(pasts[i].Versions, p.Versions)
	slices.SortFunc(all, func(a, b evidence.SignedWrite) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), a.Time.Compare(b.Time))
	})
	pasts[i].Versions = slices.CompactFunc(all, func(a, b evidence.SignedWrite) bool { return a.Revision == b.Revision && a.Time.Equal(b.Time) })
	return pasts
}

// String lists the versions, oldest first.
func (p *ImportedPast) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "By the word of %s, it had these versions in union %q (%.16q) before it was imported:\n", p.Importer, p.Name, p.Union)
	for _, w := range p.Versions {
		text := strings.Join(strings.FieldsFunc(w.String(), func(r rune) bool { return !unicode.IsPrint(r) }), " ")
		if p.Unsalted {
			text = strings.Replace(text, "salted ", "", 1)
		}
		fmt.Fprintf(&b, "  revision %d: %s\n", w.Revision, text)
	}
	return b.String()
}
