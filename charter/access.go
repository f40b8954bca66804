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

// A Right is something that a client may be allowed to do to a key.
type Right uint8

// The rights. Write implies Create and Credit, and none implies Read.
const (
	Read Right = iota
	Write
	Create // to write a key that has never been written
	Credit // to add to an amount, but not to take from it
)

func (r Right) String() string { return [...]string{"read", "write", "create", "credit"}[r] }

// A Rule says who has each right to the keys that start with a prefix.
// It names clients, firms (for all their clients) or [Everyone].
type Rule struct {
	Prefix string   `json:"prefix" strict:"required"` // left out by a slip, it would mean every key
	Read   []string `json:"read,omitempty"`
	Write  []string `json:"write,omitempty"`
	Create []string `json:"create,omitempty"`
	Credit []string `json:"credit,omitempty"`

	// Balanced makes the keys a [Book], those under longer prefixes too. Only Issuers change its total, which began at Opening.
	// Floor is the least that a debit may leave. A rule within a book may have a floor of its own.
	Balanced bool     `json:"balanced,omitempty" strict:"nonnull"`
	Floor    string   `json:"floor,omitempty" strict:"nonnull"`
	Opening  string   `json:"opening,omitempty" strict:"nonnull"`
	Issuers  []string `json:"issuers,omitempty"`
}

// Holders returns the rule's lists of names, by right.
func (r *Rule) Holders() []*[]string {
	return []*[]string{Read: &r.Read, Write: &r.Write, Create: &r.Create, Credit: &r.Credit}
}

func (r *Rule) extras() (x extras) {
	if r.Balanced {
		x = x.with("balanced", "true")
	}
	return x.with("floor", r.Floor).with("opening", r.Opening).with("issuers", r.Issuers...)
}

func (r *Rule) append(b []byte) []byte {
	x := r.extras()
	b = appendText(new(x.announce(r.Prefix)), b)
	for _, names := range r.Holders() {
		b = appendTexts(b, *names)
	}
	return x.append(b)
}

func (r *Rule) read(from *wire.Reader) {
	readText(&r.Prefix, from)
	for _, names := range r.Holders() {
		*names = readTexts(from)
	}
	x := readExtras(from, &r.Prefix, "balanced", "floor", "issuers", "opening")
	r.Balanced, r.Floor, r.Opening, r.Issuers = x.text(from, "balanced") == "true", x.text(from, "floor"), x.text(from, "opening"), x["issuers"]
	if len(r.extras()) != len(x) {
		from.Fail("a flag that is not true")
	}
}

// access is a list of rules, indexed for [Charter.May].
type access struct {
	list    []Rule
	lengths []int                     // of the prefixes, ascending
	grants  map[string]map[grant]bool // by prefix
	books   []Book                    // in order of prefix, as are the floors
	floors  []floor
}

type grant struct {
	name  string
	right Right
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
		for right, names := range r.Holders() {
			*names = slices.Clone(*names)
			if err := t.grant(grants, Right(right), *names); err != nil {
				return fmt.Errorf("access rule %q: %w", r.Prefix, err)
			}
		}
		for _, name := range r.Write {
			grants[grant{name, Create}], grants[grant{name, Credit}] = true, true
		}
		a.grants[r.Prefix], a.lengths = grants, append(a.lengths, len(r.Prefix))
		a.list = append(a.list, r)
	}
	slices.Sort(a.lengths)
	a.lengths = slices.Compact(a.lengths)
	if err := t.setBooks(&a); err != nil {
		return err
	}
	t.access = a
	return nil
}

func (t *terms) grant(grants map[grant]bool, right Right, names []string) error {
	for _, name := range names {
		client := t.named[name] != 0 && t.members[t.named[name]-1].Role == Client
		if _, firm := t.firmNamed(name); !firm && !client && name != Everyone {
			return fmt.Errorf("there is no client or firm %q: name one, or %s for everyone", name, Everyone)
		}
		grants[grant{name, right}] = true
	}
	return nil
}

// HasFirm reports whether some firm has, or has had, a name.
func (c *Charter) HasFirm(name string) bool {
	_, has := c.firmNamed(name)
	return has
}

// IsActiveClient reports whether a member is a client that has not been revoked.
func (c *Charter) IsActiveClient(client ID) bool {
	m := c.Member(client)
	return m != nil && m.Role == Client && m.Standing == Active
}

func (t *terms) firmNamed(name string) (Firm, bool) {
	i := slices.IndexFunc(t.firms, func(f firm) bool { return f.name == name })
	return Firm(max(i, 0)), i >= 0
}

// May reports whether a client has a right to a key. The rule with the
// longest matching prefix decides, and a key that matches none is open to all.
// Whoever is not an active client may do nothing, and none may write another firm's leases.
func (c *Charter) May(client ID, right Right, key []byte) bool {
	return c.RulesGrant(client, right, key) && (right == Read || !c.isAnothersLease(client, key))
}

// RulesGrant is May by the access rules alone, which know nothing of the keys that are reserved for leases.
func (c *Charter) RulesGrant(client ID, right Right, key []byte) bool {
	if !c.IsActiveClient(client) {
		return false
	}
	for _, n := range slices.Backward(c.access.lengths) {
		if n > len(key) {
			continue
		}
		if grants, ok := c.access.grants[string(key[:n])]; ok {
			return c.grantedTo(grants, c.Member(client), right)
		}
	}
	return true
}

func (c *Charter) grantedTo(grants map[grant]bool, m *Member, right Right) bool {
	return grants[grant{Everyone, right}] || grants[grant{c.firms[m.Firm].name, right}] || grants[grant{m.Name, right}]
}

// MayReadAll reports whether a client may read every key that starts with a prefix.
func (c *Charter) MayReadAll(client ID, prefix []byte) bool {
	if !c.May(client, Read, prefix) {
		return false
	}
	for longer, grants := range c.access.grants {
		if strings.HasPrefix(longer, string(prefix)) && !c.grantedTo(grants, c.Member(client), Read) {
			return false
		}
	}
	return true
}

// Access returns the access rules. The caller must not change their lists of names.
func (c *Charter) Access() []Rule { return slices.Clone(c.access.list) }
