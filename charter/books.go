package charter

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// IssuedPrefix and a book's prefix make the key of the sum of all its issues.
const IssuedPrefix = "issued:"

// MaxBooks bounds the balanced rules, since every write is compared with each.
const MaxBooks = 64

// A Book is the accounts under the prefix of a balanced [Rule]. Their total is always Opening plus the amount at IssuedKey.
type Book struct {
	Prefix    []byte
	IssuedKey []byte
	// Opening is the total when the rule took effect, by the firms' word. No shard can check it, but an auditor can.
	Opening int64

	issuers map[grant]bool
}

// A floor is the least that a debit may leave in the accounts under a prefix.
type floor struct {
	prefix []byte
	least  int64
}

// hasBookTerms reports whether the rule has a field that came with the fifth rules.
func (r *Rule) hasBookTerms() bool {
	return r.Balanced || r.Floor != "" || r.Opening != "" || len(r.Issuers) > 0
}

// setBooks indexes the balanced rules and the floors of a.list.
func (t *terms) setBooks(a *access) error {
	byPrefix := slices.SortedFunc(slices.Values(a.list), func(r, s Rule) int { return strings.Compare(r.Prefix, s.Prefix) })
	for _, r := range byPrefix { // so a book comes before the rules within it
		if !r.hasBookTerms() {
			continue
		}
		if err := t.addBookTerms(a, &r); err != nil {
			return fmt.Errorf("access rule %q: %w", r.Prefix, err)
		}
	}
	return nil
}

func (t *terms) addBookTerms(a *access, r *Rule) error {
	least, floorErr := parseAmount("floor", r.Floor)
	opening, openingErr := parseAmount("opening", r.Opening)
	issuers := map[grant]bool{}
	if err := cmp.Or(floorErr, openingErr, t.grant(issuers, Write, r.Issuers)); err != nil {
		return err
	}
	prefix := []byte(r.Prefix)
	switch outer := a.bookOf(prefix); {
	case t.rules < FifthRules:
		return fmt.Errorf("balanced books need version %d of the rules", FifthRules)
	case !r.Balanced && (r.Opening != "" || len(r.Issuers) > 0):
		return errors.New(`"issuers" and "opening" go only with "balanced": true`)
	case !r.Balanced && outer == nil:
		return errors.New(`a floor needs "balanced": true, here or in the rule for a shorter prefix`)
	case len(IssuedPrefix)+len(prefix) > MaxPrefix:
		return fmt.Errorf("its prefix may have %d bytes", MaxPrefix-len(IssuedPrefix))
	case !r.Balanced:
	case outer != nil:
		return fmt.Errorf(`it lies within the balanced prefix %q, which binds it already: remove "balanced" from one of them`, outer.Prefix)
	case strings.HasPrefix(IssuedPrefix, r.Prefix), strings.HasPrefix(r.Prefix, IssuedPrefix):
		return fmt.Errorf("the keys that start with %q record issues, and cannot be balanced: choose another prefix for the accounts", IssuedPrefix)
	case len(a.books) == MaxBooks:
		return fmt.Errorf("at most %d prefixes can be balanced", MaxBooks)
	default:
		a.books = append(a.books, Book{prefix, []byte(IssuedPrefix + r.Prefix), opening, issuers})
	}
	if r.Floor != "" {
		a.floors = append(a.floors, floor{prefix, least})
	}
	return nil
}

// parseAmount gives 0 for a field that was left out.
func parseAmount(field, text string) (int64, error) {
	amount, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf(`its %s, %.40q, is not a whole number of 64 bits: write only a sign and digits, like "-100"`, field, text)
	}
	return amount, nil
}

func (a *access) bookOf(key []byte) *Book {
	for i := range a.books {
		if bytes.HasPrefix(key, a.books[i].Prefix) {
			return &a.books[i]
		}
	}
	return nil
}

// Books returns the balanced prefixes, in order. The caller must not change them.
func (c *Charter) Books() []Book { return c.access.books }

// BookOf returns the book in which a key is an account, or nil.
func (c *Charter) BookOf(key []byte) *Book { return c.access.bookOf(key) }

// BookIssuedAt returns the book whose issues a key sums, or nil.
func (c *Charter) BookIssuedAt(key []byte) *Book {
	prefix, isRecord := bytes.CutPrefix(key, []byte(IssuedPrefix))
	if book := c.BookOf(prefix); isRecord && book != nil && len(book.Prefix) == len(prefix) {
		return book
	}
	return nil
}

// IsInBooks reports whether a key is an account or a sum of issues, and so changes only by adds.
func (c *Charter) IsInBooks(key []byte) bool {
	return c.BookOf(key) != nil || c.BookIssuedAt(key) != nil
}

// Floor returns the least that a debit may leave in a key, or else the lowest number. The longest prefix that has a floor decides.
func (c *Charter) Floor(key []byte) int64 {
	for _, f := range slices.Backward(c.access.floors) {
		if bytes.HasPrefix(key, f.prefix) {
			return f.least
		}
	}
	return math.MinInt64
}

// MayIssue reports whether a client may change a book's total.
func (c *Charter) MayIssue(client ID, book *Book) bool {
	return c.IsActiveClient(client) && c.grantedTo(book.issuers, c.Member(client), Write)
}
