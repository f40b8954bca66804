package export

import (
	"bytes"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxPrefix bounds the prefix of a listing or an export. It leaves room for the keys that are made from it.
const MaxPrefix = reference.MaxKey - 128

// A Scope is the keys with a prefix that a client may read, by one version of the charter, in a part of the shards.
type Scope struct {
	Reader  charter.ID
	Charter int
	Prefix  []byte
	Part    Part
}

func (s *Scope) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendCount(wire.AppendUint(b, s.Reader), s.Charter), s.Prefix)
}

func (s *Scope) read(r *wire.Reader) {
	*s = Scope{Reader: charter.ID(r.Uint32()), Charter: int(r.UintBelow(1 << 31)), Prefix: r.Bytes(MaxPrefix)}
}

// Has reports whether a key is in the scope. Here and below, c must have the scope's version.
func (s *Scope) Has(c *charter.Charter, key []byte) bool {
	return bytes.HasPrefix(key, s.Prefix) && s.Part.Has(c.ShardOf(key)) && c.At(s.Charter).May(s.Reader, charter.Read, key)
}

// Shards returns those that may have a key of the scope, in order. A prefix with a whole tag has only one.
func (s *Scope) Shards(c *charter.Charter) []charter.Shard {
	return slices.DeleteFunc(reference.Prefix(s.Prefix).Shards(c), func(shard charter.Shard) bool { return !s.Part.Has(shard) })
}

// Spans returns the keys of the scope as the fewest spans, in order.
func (s *Scope) Spans(c *charter.Charter) reference.Spans {
	return reference.Prefix(s.Prefix).Readable(c.At(s.Charter), s.Reader)
}

// IsThatOf reports whether the scope is exactly what a client may read under its prefix, by the newest version of c.
func (s *Scope) IsThatOf(c *charter.Charter, client charter.ID) bool {
	now := Scope{Reader: client, Charter: c.Version(), Prefix: s.Prefix}
	return slices.Equal(s.Spans(c), now.Spans(c))
}

// hides reports whether the reader may not read all keys under the prefix.
func (s *Scope) hides(c *charter.Charter) bool {
	return !c.At(s.Charter).MayReadAll(s.Reader, s.Prefix)
}

// Describe says which keys the scope has.
func (s *Scope) Describe(c *charter.Charter) string {
	text := "all keys"
	if len(s.Prefix) > 0 {
		text = fmt.Sprintf("the keys that begin with %q", s.Prefix)
	}
	if !s.Part.IsWhole() {
		text = fmt.Sprintf("part %s of %s", s.Part, text)
	}
	if s.hides(c) {
		text += fmt.Sprintf(", but only those that %s may read by version %d of the charter", c.Called(s.Reader), s.Charter)
	}
	return text
}
