package reference

import (
	"slices"
	"sort"
	"strings"

	"quayside.example/ledgerwatch/charter"
)

// A Span is the keys from From up to, but without, To. Both may hold any bytes.
type Span struct{ From, To string }

// MaxBound bounds the length of a span's ends.
const MaxBound = MaxKey + 1

// EndOfKeys is above every key.
var EndOfKeys = strings.Repeat("\xff", MaxBound)

// Prefix returns the span of the keys that begin with some bytes.
func Prefix(prefix []byte) Span {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return Span{string(prefix), string(prefix[:i]) + string([]byte{b + 1})}
		}
	}
	return Span{string(prefix), EndOfKeys}
}

// Only returns the span of one key.
func Only(key []byte) Span { return Span{string(key), string(key) + "\x00"} }

// IsOneKey reports whether the span is one that [Only] gives.
func (s Span) IsOneKey() bool { return s.To == s.From+"\x00" }

// sharedPrefix returns the longest with which all keys of the span begin.
func (s Span) sharedPrefix() []byte {
	from := []byte(s.From)
	return from[:sort.Search(len(from), func(i int) bool { return Prefix(from[:i+1]).To < s.To })]
}

// isLocal reports whether the span is one key, or keys that all begin with one whole tag.
func (s Span) isLocal() bool { return s.IsOneKey() || charter.Tag(s.sharedPrefix()) != nil }

// Shards returns, in order, those that may have a key of the span.
func (s Span) Shards(c *charter.Charter) (list []charter.Shard) {
	if s.isLocal() {
		return []charter.Shard{c.ShardOf([]byte(s.From))}
	}
	for shard := range charter.Shard(c.Shards()) {
		list = append(list, shard)
	}
	return list
}

// Divide divides the span into parts, in each of which one access rule decides.
func (s Span) Divide(c *charter.Charter) (parts Spans) {
	cuts := []string{s.From, s.To}
	for _, rule := range c.Access() {
		cuts = append(cuts, rule.Prefix, Prefix([]byte(rule.Prefix)).To)
	}
	cuts = slices.DeleteFunc(cuts, func(cut string) bool { return cut < s.From || cut > s.To })
	slices.Sort(cuts)
	for cuts = slices.Compact(cuts); len(cuts) > 1; cuts = cuts[1:] {
		parts = append(parts, Span{cuts[0], cuts[1]})
	}
	return parts
}

// Readable returns what a client may read of the span, in the fewest parts.
func (s Span) Readable(c *charter.Charter, client charter.ID) (parts Spans) {
	for _, part := range s.Divide(c) {
		switch last := len(parts) - 1; {
		case !c.May(client, charter.Read, []byte(part.From)):
		case last >= 0 && parts[last].To == part.From:
			parts[last].To = part.To
		default:
			parts = append(parts, part)
		}
	}
	return parts
}

// Spans are in order, and do not overlap.
type Spans []Span

// AreLocal reports whether the spans are one key, or lie within one tag.
func (l Spans) AreLocal() bool { return len(l) > 0 && Span{l[0].From, l[len(l)-1].To}.isLocal() }

// Has reports whether a key is in one of the spans.
func (l Spans) Has(key []byte) bool {
	rest := l.From(string(key))
	return len(rest) > 0 && rest[0].From <= string(key)
}

// Covers reports whether one of the spans has all of another.
func (l Spans) Covers(s Span) bool {
	rest := l.From(s.From)
	return len(rest) > 0 && rest[0].From <= s.From && s.To <= rest[0].To
}

// AreReadable reports whether a client may read every key of the spans.
func (l Spans) AreReadable(c *charter.Charter, client charter.ID) bool {
	if len(l) == 0 {
		return c.IsActiveClient(client)
	}
	readable := Span{l[0].From, l[len(l)-1].To}.Readable(c, client)
	return !slices.ContainsFunc(l, func(s Span) bool { return !readable.Covers(s) })
}

// From leaves out the spans that lie wholly below a key.
func (l Spans) From(key string) Spans {
	i, endsThere := slices.BinarySearchFunc(l, key, func(s Span, key string) int { return strings.Compare(s.To, key) })
	if endsThere {
		i++
	}
	return l[i:]
}
