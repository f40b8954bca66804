package export

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a page.
const (
	MaxEntries = 1024
	// PageSize is the size after which a server adds no entry.
	PageSize = 1 << 20
	// MaxPage has room for that entry, and the nodes that lead to it and to the next.
	MaxPage  = PageSize + replica.MaxValue + 128<<10
	maxNodes = (MaxEntries + 2) * (trie.MaxDepth + 1)
)

// A Part is what a page is a part of.
type Part byte

// The parts of a shard.
const (
	Records Part = iota // under a root, by ascending hash of their keys
	Changes             // the shard's chain of versions, newest first
	Earlier             // the versions behind some records' newest
)

// An Ask says which page is wanted. The hashes in it are enough to check the page.
type Ask struct {
	Part Part
	// Records are those under Root whose keys' hashes are From or higher.
	Root, From wire.Hash
	// Changes go back from the one link to just above the revision Above. Earlier versions go back from each link.
	Links []replica.Link
	Above uint64
	// Values asks for those of the keys that begin with Prefix.
	Values bool
	Prefix []byte
}

// MaxAsk bounds an Ask's encoding.
const MaxAsk = MaxEntries*48 + replica.MaxKey + 128

// Append appends the ask's encoding.
func (a *Ask) Append(b []byte) []byte {
	b = append(append(append(b, byte(a.Part)), a.Root[:]...), a.From[:]...)
	b = wire.AppendUint(wire.AppendList(b, a.Links, (*replica.Link).Append), a.Above)
	return wire.AppendBytes(wire.AppendBool(b, a.Values), a.Prefix)
}

// Read decodes the ask.
func (a *Ask) Read(r *wire.Reader) {
	a.Part, a.Root, a.From = Part(r.UintBelow(uint64(Earlier)+1)), r.Hash(), r.Hash()
	a.Links, a.Above = wire.ReadList(r, MaxEntries, (*replica.Link).Read), r.Uint()
	if a.Values, a.Prefix = r.Bool(), r.Bytes(replica.MaxKey); a.Part == Changes && len(a.Links) != 1 {
		r.Fail("changes from other than one link")
	}
}

// A Page is a replica's answer to an Ask. It is unsigned, and need not be true: see [Ask.Open].
type Page struct {
	Nodes   [][]byte // that a walk over its records loads, in that order
	Entries []Entry
}

// An Entry is a version, and perhaps the value that it put.
type Entry struct {
	Encoded  []byte
	HasValue bool
	Value    []byte

	*replica.Version        // set by [Ask.Open]
	Proof            []byte // set by a [Reader], if the export has one
}

// Append appends the page's encoding.
func (p *Page) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendStrings(slices.Grow(b, p.Size()), p.Nodes), p.Entries, func(e *Entry, b []byte) []byte {
		if b = wire.AppendBool(wire.AppendBytes(b, e.Encoded), e.HasValue); e.HasValue {
			b = wire.AppendBytes(b, e.Value)
		}
		return b
	})
}

// Read decodes the page.
func (p *Page) Read(r *wire.Reader) {
	p.Nodes = r.Strings(maxNodes, trie.MaxNodeSize)
	p.Entries = wire.ReadList(r, MaxEntries, func(e *Entry, r *wire.Reader) {
		if e.Encoded, e.HasValue = r.Bytes(replica.MaxVersion), r.Bool(); e.HasValue {
			e.Value = r.Bytes(replica.MaxValue)
		}
	})
}

// Size returns at least the length of the page's encoding.
func (p *Page) Size() int {
	n := 8
	for _, node := range p.Nodes {
		n += 2 + len(node)
	}
	for i := range p.Entries {
		n += p.Entries[i].Size()
	}
	return n
}

// Size returns at least the length of the entry's encoding.
func (e *Entry) Size() int { return 6 + len(e.Encoded) + len(e.Value) }

// ErrEmpty is what Open returns for a page without records or changes: its replica lacks them.
var ErrEmpty = errors.New("the page is empty")

// Open checks that a page is the beginning of what was asked for, with nothing left out but values. It
// returns the ask for the rest, or nil. Earlier versions may have expired, so a page of those may have any that
// follow on from the links, and one that has none says that there are no more.
func (a *Ask) Open(p *Page) (rest *Ask, err error) {
	rest = new(*a)
	var ended bool
	switch {
	case a.Part == Records:
		ended, err = rest.walkRecords(p)
	case len(p.Nodes) > 0:
		err = errors.New("a page of versions has nodes")
	case a.Part == Changes:
		ended, err = rest.followChanges(p)
	default:
		ended, err = rest.followEarlier(p)
	}
	if err != nil || ended {
		return nil, err
	}
	return rest, nil
}

// open checks the entry against the link that must name it.
func (e *Entry) open(link replica.Link) (err error) {
	if e.Version, err = link.Open(e.Encoded); err != nil {
		return fmt.Errorf("the version at revision %d is missing, out of place or changed: %w", link.Revision, err)
	}
	if e.HasValue && (e.Write.Op != replica.Put || !e.Write.Carries(e.Value)) {
		return fmt.Errorf("the value of key %q is not the one that was put at revision %d", e.Write.Key, e.Revision)
	}
	return nil
}

// nodeList is a page's nodes as a trie.Source.
type nodeList [][]byte

func (l *nodeList) Load(ref trie.Ref) (*trie.Node, error) {
	if len(*l) == 0 || wire.Sum((*l)[0]) != ref.Hash {
		return nil, errors.New("a node of the trie is missing or changed")
	}
	b := (*l)[0]
	*l = (*l)[1:]
	return trie.Decode(b)
}

func (a *Ask) walkRecords(p *Page) (ended bool, err error) {
	if len(p.Nodes) == 0 && a.Root != trie.Empty {
		return false, ErrEmpty
	}
	nodes, used := nodeList(p.Nodes), 0
	var bad error
	ended, err = trie.Walk(&nodes, trie.Ref{Hash: a.Root}, a.From, func(c *trie.Record) bool {
		if used == len(p.Entries) {
			a.From = c.Key
			return false
		}
		e := &p.Entries[used]
		if bad = e.open(replica.Newest(c)); bad == nil && wire.Sum(e.Write.Key) != c.Key {
			bad = fmt.Errorf("the version at revision %d is of another key than its record", e.Revision)
		}
		used++
		return bad == nil
	})
	switch {
	case err != nil || bad != nil:
		return false, errors.Join(err, bad)
	case len(nodes) > 0 || used < len(p.Entries):
		return false, errors.New("a page has more than its records")
	case used == 0 && !ended:
		return false, ErrEmpty
	}
	return ended, nil
}

func (a *Ask) followChanges(p *Page) (ended bool, err error) {
	next := a.Links[0]
	for i := range p.Entries {
		if next.Revision <= a.Above {
			return false, errors.New("a page has more than its changes")
		} else if err := p.Entries[i].open(next); err != nil {
			return false, err
		}
		next = p.Entries[i].OfShard
	}
	if a.Links = []replica.Link{next}; len(p.Entries) == 0 {
		return false, ErrEmpty
	}
	return next.Revision <= a.Above, nil
}

// followEarlier takes versions in the order of the links, each followed by any behind it.
func (a *Ask) followEarlier(p *Page) (ended bool, err error) {
	links, at := slices.Clone(a.Links), 0
	for i := range p.Entries {
		e := &p.Entries[i]
		for hash := wire.Sum(e.Encoded); at < len(links) && links[at].Hash != hash; {
			at++
		}
		if at == len(links) || e.HasValue {
			return false, errors.New("an earlier version is out of place, or changed")
		} else if err := e.open(links[at]); err != nil {
			return false, err
		}
		links[at] = e.OfKey
	}
	a.Links = slices.DeleteFunc(links, func(l replica.Link) bool { return l.Revision == 0 })
	return len(a.Links) == 0 || len(p.Entries) == 0, nil
}

// A Scope is the keys that an export is of.
type Scope struct {
	Prefix []byte
	// Rules are the access rules for longer prefixes. The longest that a key begins with decides.
	Rules []Rule
}

// A Rule says whether the keys that begin with a prefix are in a Scope.
type Rule struct {
	Prefix []byte
	In     bool
}

// ScopeOf returns the keys with a prefix that a client may read, unless it may not read the prefix itself.
func ScopeOf(c *charter.Charter, client charter.ID, prefix []byte) (s Scope, ok bool) {
	s.Prefix = prefix
	if !c.May(client, false, prefix) {
		return s, false
	}
	rules := c.Access()
	slices.SortFunc(rules, func(a, b charter.Rule) int { return len(a.Prefix) - len(b.Prefix) })
	for _, r := range rules {
		if longer := []byte(r.Prefix); bytes.HasPrefix(longer, prefix) && c.May(client, false, longer) != s.Has(longer) {
			s.Rules = append(s.Rules, Rule{longer, !s.Has(longer)})
		}
	}
	return s, true
}

// Has reports whether a key is in the scope.
func (s *Scope) Has(key []byte) bool {
	if !bytes.HasPrefix(key, s.Prefix) {
		return false
	}
	in, longest := true, -1
	for _, r := range s.Rules {
		if len(r.Prefix) > longest && bytes.HasPrefix(key, r.Prefix) {
			in, longest = r.In, len(r.Prefix)
		}
	}
	return in
}

// String describes the scope.
func (s Scope) String() string {
	text := "all keys"
	if len(s.Prefix) > 0 {
		text = fmt.Sprintf("the keys that begin with %q", s.Prefix)
	}
	for _, r := range s.Rules {
		if r.In {
			text += fmt.Sprintf(", but with those that begin with %q", r.Prefix)
		} else {
			text += fmt.Sprintf(", without those that begin with %q", r.Prefix)
		}
	}
	return text
}

func (s *Scope) append(b []byte) []byte {
	return wire.AppendList(wire.AppendBytes(b, s.Prefix), s.Rules, func(r *Rule, b []byte) []byte {
		return wire.AppendBool(wire.AppendBytes(b, r.Prefix), r.In)
	})
}

func (s *Scope) read(r *wire.Reader) {
	s.Prefix = r.Bytes(replica.MaxKey)
	s.Rules = wire.ReadList(r, charter.MaxRules, func(rule *Rule, r *wire.Reader) {
		rule.Prefix, rule.In = r.Bytes(charter.MaxPrefix), r.Bool()
	})
}
