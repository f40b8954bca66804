package transfer

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// readers are the sets of keys that the reader of some JSON lines may have been allowed to see. Lines do not say who has exported them,
// or when. So it may have been any client, under any version of the charter, that could read every key in the file.
type readers []reference.Spans

// allReaders returns each different set that a client has ever been allowed to read.
func allReaders(c *charter.Charter) (all readers) {
	for version := range c.Version() + 1 {
		then := c.At(version)
		for _, client := range then.Clients() {
			if !then.IsActiveClient(client) {
				continue
			}
			spans := reference.Prefix(nil).Readable(then, client)
			if !slices.ContainsFunc(all, func(other reference.Spans) bool { return slices.Equal(spans, other) }) {
				all = append(all, spans)
			}
		}
	}
	return all
}

// saw leaves those that could read a key.
func (r *readers) saw(key []byte) {
	*r = slices.DeleteFunc(*r, func(spans reference.Spans) bool { return !spans.Has(key) })
}

// mayLack reports whether any of them could not read a key.
func (r readers) mayLack(key []byte) bool {
	return slices.ContainsFunc(r, func(spans reference.Spans) bool { return !spans.Has(key) })
}

// knowsRulesOf reports whether a union is the charter's, or one that it succeeds. Any other may have hidden any key from its reader.
func knowsRulesOf(c *charter.Charter, union string) bool {
	return c != nil && (c.Union().String() == union || knowsRulesOf(c.Predecessor(), union))
}
