package session

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

var errMayBeOverQuota = fmt.Errorf("%w (or its firm has used up its quota on that shard: delete records, and let their versions expire)", ErrDenied)

// Forbidden returns the first action for which a client lacks a right, without its value, or none.
func (t *Txn) Forbidden(c *charter.Charter, client charter.ID) []Action {
	for _, a := range slices.Concat(t.Then, t.Else) {
		a.Value = nil
		alone := Txn{Then: []Action{a}}
		if body, _ := alone.outline(); !body.IsAllowed(c, client) {
			return alone.Then
		}
	}
	return nil
}

// denialOf returns the error of a request that its shard has denied.
func (s *Session) denialOf(q *reference.Request) error {
	return s.denialOfTxn(&reference.Txn{Actions: []reference.Action{{Op: q.Op, Key: q.Key}}})
}

func (s *Session) denialOfTxn(t *reference.Txn) error {
	if c := s.charter(); c.Limits().Quota != 0 && t.IsAllowed(c, s.signer.Member) {
		return errMayBeOverQuota
	}
	return ErrDenied
}

// doubtingRevocation wraps the ending of a write with an idempotency key. No shard looks up a memo for a client
// that is revoked, so it cannot say that the write has had no effect.
func doubtingRevocation[T any](done func(T, error)) func(T, error) {
	return func(result T, err error) {
		if why, isRevoked := errors.AsType[revocation](err); isRevoked {
			err = fmt.Errorf("%w (%s. This copy did nothing, but an earlier one may have applied: repeat it through another client of the firm, or read the record)", ErrStaysUnknown, string(why))
		}
		done(result, err)
	}
}
