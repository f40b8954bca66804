package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// isOpening reports whether a put opens an account in balanced books, and so must have the fixed salt.
func (s *Session) isOpening(key, data []byte) bool {
	return string(data) == "0" && s.charter().IsInBooks(key)
}

// findIssues works out the adds to sums of issues that would balance a transaction. It leaves out those that no signer may make.
func (t *Txn) findIssues(c *charter.Charter, mayIssue func(*charter.Book) bool) {
	t.issues = nil
	books := c.Books()
	if !slices.ContainsFunc(slices.Concat(t.Then, t.Else), func(a Action) bool { return a.Kind == reference.Add && c.BookOf(a.Key) != nil }) {
		return
	}
	body, _ := t.outline()
	for i := range books {
		for _, branch := range [...]Branch{Then, Else} {
			book := &books[i]
			sum := body.Imbalance(book, branch == Else)
			if sum.Sign() != 0 && sum.IsInt64() && writeOf(t.Actions(branch), book.IssuedKey) == nil && mayIssue(book) {
				t.issues = append(t.issues, reference.Action{Else: branch == Else, Op: reference.Add, Key: book.IssuedKey, By: sum.Int64(), Floor: reference.NoFloor})
			}
		}
	}
}

// findIssuesOf is findIssues for a sender, and those that have consented.
func (t *Txn) findIssuesOf(c *charter.Charter, sender charter.ID) {
	t.findIssues(c, func(book *charter.Book) bool {
		hasIssued := func(given Consent) bool { return c.MayIssue(given.body.Client, book) }
		return c.MayIssue(sender, book) || slices.ContainsFunc(t.Consents, hasIssued)
	})
}

// BreaksBooks returns some actions of one branch for which the shards would deny the transaction whatever the state is, or none. They have no values.
func (t *Txn) BreaksBooks(c *charter.Charter, sender charter.ID) []Action {
	for _, actions := range [...][]Action{t.Then, t.Else} {
		var adds Txn
		for _, a := range actions {
			switch isOpening := a.Kind == reference.Put && string(a.Value) == "0"; {
			case !c.IsInBooks(a.Key) || a.Kind == reference.Get || isOpening:
			case a.Kind == reference.Add:
				adds.Then = append(adds.Then, a)
			default:
				return []Action{{Kind: a.Kind, Key: a.Key}}
			}
		}
		adds.findIssuesOf(c, sender)
		if body, _ := adds.outline(); body.CheckBooks(c) != nil {
			return adds.Then
		}
	}
	return nil
}

// Issues returns the sums of issues that a transaction would change, if an issuer signed it.
func (t *Txn) Issues(c *charter.Charter) (keys [][]byte) {
	balanced := *t
	balanced.findIssues(c, func(*charter.Book) bool { return true })
	for _, a := range balanced.issues {
		keys = append(keys, a.Key)
	}
	return keys
}

// StartTxn is [Session.Start] for a transaction that has passed its Check, and compares no value. Its done may call StartTxn too.
func (s *Session) StartTxn(txn Txn, timeout time.Duration, done func(*TxnResult, error)) {
	if s.isSnapshot(&txn) {
		s.startSnapshot(txn, timeout, done)
		return
	}
	c := s.charter()
	if len(c.Books()) > 0 && !isSumOfIssues(txn.home) { // or an added sum could become its lowest key
		txn.findIssuesOf(c, s.signer.Member)
	}
	if len(txn.issues) == 0 {
		s.coordinate(txn, timeout, done)
		return
	}
	if err := txn.checkSize(); err != nil {
		done(nil, fmt.Errorf("%w, with the sum of issues that it changes", err))
		return
	}
	s.openSums(txn, txn.issues, s.host.Now()+min(timeout, MaxTimeout), done)
}

// openSums puts 0 in each of some sums of issues that is absent, and then carries out the transaction.
//
// A put waits for every lock on its key, where the issue's own add would not. So none is made to a sum that is known to be open, and none that fails stops the issue.
// The shard judges that truly in any case. A restore may lose a sum, so the knowledge holds for one version of the charter.
func (s *Session) openSums(txn Txn, sums []reference.Action, deadline time.Duration, done func(*TxnResult, error)) {
	left, terms := deadline-s.host.Now(), s.charter()
	if len(sums) == 0 {
		s.coordinate(txn, left, func(r *TxnResult, err error) {
			for _, a := range txn.issues {
				if err == nil && !r.Repeated && r.Branch != Short && a.Else == (r.Branch == Else) {
					s.txns.noteOpen(a.Key, terms)
				} else if err == nil && r.Fault == reference.Missing {
					s.txns.noteOpen(a.Key, nil)
				}
			}
			done(r, err)
		})
		return
	}
	if s.txns.openSums[string(sums[0].Key)] == terms {
		s.openSums(txn, sums[1:], deadline, done)
		return
	}
	s.Start(Op{Kind: reference.Put, Key: sums[0].Key, Value: []byte("0"), If: true}, left/2, func(_ *Result, err error) {
		if errors.Is(err, ErrOverloaded) {
			done(nil, err)
			return
		}
		if err == nil {
			s.txns.noteOpen(sums[0].Key, terms)
		}
		s.openSums(txn, sums[1:], deadline, done)
	})
}

func (c *coordination) noteOpen(sum []byte, under *charter.Charter) {
	if c.openSums == nil {
		c.openSums = map[string]*charter.Charter{}
	}
	c.openSums[string(sum)] = under
}
