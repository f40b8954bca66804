package charter

import (
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/wire"
)

// Everyone stands for all clients in a [Rule].
const Everyone = "*"

// Bounds on access rules.
const (
	MaxRules  = 1 << 12
	MaxPrefix = 1 << 10
)

// A Rule says who may read and who may write the keys that start with a prefix.
// It names clients, firms (for all their clients) or [Everyone].
type Rule struct {
	Prefix string   `json:"prefix"`
	Read   []string `json:"read,omitempty"`
	Write  []string `json:"write,omitempty"`
}

func (r *Rule) append(b []byte) []byte {
	return appendTexts(appendTexts(appendText(&r.Prefix, b), r.Read), r.Write)
}

func (r *Rule) read(from *wire.Reader) {
	readText(&r.Prefix, from)
	r.Read, r.Write = readTexts(from), readTexts(from)
}

// access is a list of rules, indexed for [Charter.May].
type access struct {
	list    []Rule
	lengths []int                     // of the prefixes, ascending
	grants  map[string]map[grant]bool // by prefix
}

type grant struct {
	name  string
	write bool
}

func (t *terms) setAccess(rules []Rule) error {
	if len(rules) > MaxRules {
		return fmt.Errorf("there are %d access rules: list at most %d", len(rules), MaxRules)
	}
	a := access{grants: map[string]map[grant]bool{}}
	for _, r := range rules {
		if len(r.Prefix) > MaxPrefix || strings.ContainsFunc(r.Prefix, unprintable) || a.grants[r.Prefix] != nil {
			return fmt.Errorf("access rule %q: give each rule a prefix of its own, of up to %d bytes of printable text", r.Prefix, MaxPrefix)
		}
		grants := map[grant]bool{}
		for i, name := range slices.Concat(r.Read, r.Write) {
			client := t.named[name] != 0 && !t.members[t.named[name]-1].Server
			if _, firm := t.firmNamed(name); !firm && !client && name != Everyone {
				return fmt.Errorf("access rule %q: there is no client or firm %q: name one, or %s for everyone", r.Prefix, name, Everyone)
			}
			grants[grant{name, i >= len(r.Read)}] = true
		}
		a.grants[r.Prefix], a.lengths = grants, append(a.lengths, len(r.Prefix))
		a.list = append(a.list, Rule{r.Prefix, slices.Clone(r.Read), slices.Clone(r.Write)})
	}
	slices.Sort(a.lengths)
	a.lengths = slices.Compact(a.lengths)
	t.access = a
	return nil
}

func (t *terms) firmNamed(name string) (Firm, bool) {
	i := slices.IndexFunc(t.firms, func(f firm) bool { return f.name == name })
	return Firm(max(i, 0)), i >= 0
}

// May reports whether a client may write, or else read, a key. The rule with the
// longest matching prefix decides, and a key that matches none is open to all.
// Whoever is not an active client may do nothing.
func (c *Charter) May(client ID, write bool, key []byte) bool {
	m := c.Member(client)
	if m == nil || m.Server || m.Standing != Active {
		return false
	}
	for _, n := range slices.Backward(c.access.lengths) {
		if n > len(key) {
			continue
		}
		if grants, ok := c.access.grants[string(key[:n])]; ok {
			return grants[grant{Everyone, write}] || grants[grant{c.firms[m.Firm].name, write}] || grants[grant{m.Name, write}]
		}
	}
	return true
}

// Access returns the access rules. The caller must not change their lists of names.
func (c *Charter) Access() []Rule { return slices.Clone(c.access.list) }
