package reference

import (
	"encoding/binary"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// MaxQuery bounds the encoding of a [Query].
const MaxQuery = 64 << 10

// A Query picks some of a shard's versions. They are the same on every ledger of an era that is settled through its revision.
//
//	bound = a string, which is empty for [EndOfKeys]
//	query = (list of (from bound)) after through (0 | 1 for changes | 2 for live)
type Query struct {
	Spans          Spans
	After, Through uint64
	// Changes picks every version of those keys with a revision in (After, Through]. Without it, only each key's newest there is picked.
	Changes bool
	// Live leaves out the keys whose newest version there is a delete. It does not go with Changes.
	Live bool
}

const revisionSize = 8

// How a query encodes what it picks.
const (
	pickNewest = iota
	pickChanges
	pickLive
)

// Position returns the string by which a query orders a version: its key, and for changes its revision before that. It is below [EndOfKeys].
func (q *Query) Position(key []byte, revision uint64) string {
	if q.Changes {
		key = append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), revision), key...)
	}
	return string(key)
}

// Completed returns the revision through which a query's changes all lie before a position.
func (q *Query) Completed(position string) uint64 {
	var b [revisionSize]byte
	copy(b[:], position)
	return min(max(binary.BigEndian.Uint64(b[:]), q.After+1)-1, q.Through)
}

// Oldest returns the lowest revision whose records the query needs.
func (q *Query) Oldest() uint64 {
	if q.Changes {
		return q.After
	}
	return q.Through
}

// Equal reports whether two queries are the same.
func (q *Query) Equal(other *Query) bool {
	return q.After == other.After && q.Through == other.Through && q.Changes == other.Changes && q.Live == other.Live && slices.Equal(q.Spans, other.Spans)
}

// Append appends the query's encoding.
func (q *Query) Append(b []byte) []byte {
	b = wire.AppendList(b, q.Spans, (*Span).append)
	pick := byte(pickNewest)
	if q.Changes {
		pick = pickChanges
	} else if q.Live {
		pick = pickLive
	}
	return append(wire.AppendUint(wire.AppendUint(b, q.After), q.Through), pick)
}

// Read decodes the query.
func (q *Query) Read(r *wire.Reader) {
	size, end := len(r.Rest()), ""
	q.Spans = wire.ReadList(r, MaxQuery, func(s *Span, r *wire.Reader) {
		if s.read(r); s.From < end {
			r.Fail("spans that are out of order")
		}
		end = s.To
	})
	q.After, q.Through = r.UintBelow(EndOfTime), r.UintBelow(EndOfTime)
	pick := r.UintBelow(pickLive + 1)
	q.Changes, q.Live = pick == pickChanges, pick == pickLive
	if size-len(r.Rest()) > MaxQuery || q.After > q.Through {
		r.Fail("a query that is too large, or ends before it begins")
	}
}

func (s *Span) append(b []byte) []byte { return AppendBound(wire.AppendBytes(b, []byte(s.From)), s.To) }

func (s *Span) read(r *wire.Reader) {
	if *s = (Span{string(r.Bytes(MaxBound)), ReadBound(r)}); s.From >= s.To {
		r.Fail("an empty span")
	}
}

// MaxPosition bounds the length of a position, and of any bound on one.
const MaxPosition = revisionSize + MaxBound

// AppendBound appends an upper bound on keys or positions, which is never the empty string.
func AppendBound(b []byte, bound string) []byte {
	return wire.AppendBytes(b, []byte(strings.TrimPrefix(bound, EndOfKeys)))
}

// ReadBound decodes what AppendBound wrote.
func ReadBound(r *wire.Reader) string {
	bound := string(r.Bytes(MaxPosition))
	if bound >= EndOfKeys {
		r.Fail("a bound beyond all keys")
	}
	if bound == "" {
		return EndOfKeys
	}
	return bound
}

// A Row is a version as a reader gets it. Whoever knows the version's hash can check all of it.
type Row struct {
	Version  []byte
	Value    Value // if it was asked for
	Previous *Row  // the key's version before, if that was asked for

	// These follow from Version.
	Key      []byte
	Record   Record
	Replaces Link
}

// NewRow returns the row of an encoded version, which it keeps.
func NewRow(encoded []byte) (Row, error) {
	var v Version
	r := wire.NewReader(encoded)
	v.Read(r)
	return Row{Version: encoded, Key: v.Write.Key, Record: v.record(VersionHash(encoded)), Replaces: v.OfKey}, r.Done()
}

// A Detail says how much of each row a reader wants. Each includes those before it.
type Detail uint8

// The details.
const (
	NoRows Detail = iota
	WithVersions
	WithValues
	WithPrevious
)

// Has reports whether the row has all of a detail, and truly.
func (w *Row) Has(d Detail) bool {
	if d >= WithValues && w.Record.Exists() {
		if !w.Record.Holds(w.Value) {
			return false
		}
	} else if len(w.Value) > 0 {
		return false
	}
	if d < WithPrevious || w.Replaces.Revision == 0 {
		return w.Previous == nil
	}
	return w.Previous != nil && w.Previous.Record.Link() == w.Replaces && w.Previous.Has(WithValues)
}

// Size returns about the length of the row's encoding. It may be called on nil.
func (w *Row) Size() int {
	if w == nil {
		return 0
	}
	return len(w.Version) + len(w.Value) + w.Previous.Size()
}

// Append appends the version and the value as strings, and then the same of the previous row, after a flag.
func (w *Row) Append(b []byte) []byte {
	return wire.AppendOptional(w.appendOwn(b), w.Previous, (*Row).appendOwn)
}

func (w *Row) appendOwn(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(b, w.Version), w.Value)
}

// Read decodes the row.
func (w *Row) Read(r *wire.Reader) {
	w.readOwn(r)
	w.Previous = wire.ReadOptional(r, (*Row).readOwn)
}

func (w *Row) readOwn(r *wire.Reader) {
	var err error
	if *w, err = NewRow(r.Bytes(MaxVersion)); err != nil {
		r.Fail("a row with no version")
	}
	w.Value = r.Bytes(SaltSize + MaxValue)
}

// Recovered returns the revision to which a shard's clock rose when an era began, or 0. Writes below it may have been lost, and so may later ones: see [Machine.Recovered].
func Recovered(c *charter.Charter, s charter.Shard, era int) uint64 {
	if r := c.Recovery(s, era); r != nil {
		return uint64(TimeOf(r.Time))
	}
	return 0
}
