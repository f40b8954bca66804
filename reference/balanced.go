package reference

import (
	"bytes"
	"fmt"
	"math/big"

	"quayside.example/ledgerwatch/charter"
)

// The accounts of a [charter.Book] are opened at 0, and then change only by adds. In each branch of a transaction these come to just what
// it adds to the book's sum of issues, which only an issuer may change. So the total is always the opening one plus that sum,
// and the sum's history names who signed each issue.
//
// Attack: a gateway signs a credit with no debit. Defence: a shard that sees the whole body votes against it, and one that does not is proven guilty.

// OpeningValue is the only value that can be put in a book. Its salt is fixed, since a shard sees only digests. The first add salts it afresh.
func OpeningValue() Value { return NewValue([SaltSize]byte{}, []byte("0")) }

var openingDigest = OpeningValue().Digest()

// opens reports whether an action puts the [OpeningValue].
func (a *Action) opens() bool { return a.Op == Put && a.Value == openingDigest && a.Size == 1 }

// rewritesBooks reports whether a put or a delete would change an account otherwise than by opening it.
func rewritesBooks(terms *charter.Charter, a *Action, exists bool) bool {
	return (a.Op == Put || a.Op == Delete) && terms.IsInBooks(a.Key) && (exists || !a.opens())
}

func (w write) rewritesBooks(terms *charter.Charter, exists bool) bool {
	return rewritesBooks(terms, &Action{Op: w.Op, Key: w.Key, Value: w.Value, Size: w.Size}, exists)
}

// floorIn returns the least that an add may leave: its own floor, or for a debit the charter's if that is higher.
func (a *Action) floorIn(terms *charter.Charter) int64 {
	if a.By < 0 {
		return max(a.Floor, terms.Floor(a.Key))
	}
	return a.Floor
}

// Imbalance returns what a branch adds to a book's accounts, less what it records as issued. It may need over 64 bits.
func (t *Txn) Imbalance(book *charter.Book, isElse bool) *big.Int {
	var sum, by big.Int
	for i := range t.Actions {
		switch a := &t.Actions[i]; {
		case a.Op != Add || a.Else != isElse:
		case bytes.HasPrefix(a.Key, book.Prefix):
			sum.Add(&sum, by.SetInt64(a.By))
		case bytes.Equal(a.Key, book.IssuedKey):
			sum.Sub(&sum, by.SetInt64(a.By))
		}
	}
	return &sum
}

// CheckBooks returns how the transaction would break a balanced rule whatever the state is, or nil.
func (t *Txn) CheckBooks(terms *charter.Charter) error {
	for i := range t.Actions {
		if a := &t.Actions[i]; rewritesBooks(terms, a, false) {
			return ErrOnlyAdds(a.Key)
		}
	}
	books := terms.Books()
	for i := range books {
		for _, isElse := range [...]bool{false, true} {
			if sum := t.Imbalance(&books[i], isElse); sum.Sign() != 0 {
				return fmt.Errorf("the adds under the balanced prefix %q come to %v, and must come to 0 unless an issuer signs", books[i].Prefix, sum)
			}
		}
	}
	return nil
}

// ErrOnlyAdds says why a key in a book cannot be put or deleted.
func ErrOnlyAdds(key []byte) error {
	return fmt.Errorf("%q belongs to balanced books: it is opened by a put of 0 while it is absent, and then changes only by adds", key)
}
