package session

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// Before rules 4 a shard judges rights before it looks for a memo, so it denies the repeat of a write that it has made.
// Such a denial is reported as a refusal only if the charter shows that no earlier copy can have passed.

var errDeniedUnseen = fmt.Errorf("%w (the access rules forbid this copy, but an earlier one may have applied, which only rules 4 can tell: read the record)", ErrStaysUnknown)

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
	asTxn := reference.Txn{Idempotency: q.Idempotency, Actions: []reference.Action{{Op: q.Op, Key: q.Key}}}
	return s.denial(&asTxn, true)
}

func (s *Session) denialOfTxn(t *reference.Txn) error {
	if s.mayBeDeniedForOtherBranch(t) {
		return errDeniedUnseen
	}
	return s.denial(t, reference.RecallsBeforeCreating(s.charter().Rules()))
}

// mayBeDeniedForOtherBranch reports whether a shard may have denied a put with no way to know that its branch is not taken, as it does before rules 4.
func (s *Session) mayBeDeniedForOtherBranch(t *reference.Txn) bool {
	c, self := s.charter(), s.signer.Member
	return c.Rules() < charter.FourthRules && t.IsAllowed(c, self) && slices.ContainsFunc(t.Actions, func(a reference.Action) bool {
		isElsewhere := func(compared reference.Comparison) bool { return c.ShardOf(compared.Key) != c.ShardOf(a.Key) }
		return a.Op == reference.Put && !c.May(self, charter.Write, a.Key) && slices.ContainsFunc(t.If, isElsewhere)
	})
}

// denial is told whether the shard looks for a memo before it finds that a key has been created already.
func (s *Session) denial(t *reference.Txn, recallsBeforeCreating bool) error {
	c, self := s.charter(), s.signer.Member
	onlyCreates := func(a reference.Action) bool { return a.Op == reference.Put && !c.May(self, charter.Write, a.Key) }
	switch {
	case c.Limits().Quota != 0 && t.IsAllowed(c, self):
		return errMayBeOverQuota
	case !t.Idempotency.IsSet() || c.Rules() >= charter.FourthRules:
		return ErrDenied
	case recallsBeforeCreating && t.IsAllowed(c, self) && slices.ContainsFunc(t.Actions, onlyCreates):
		return ErrDenied
	}
	for version := range c.Version() + 1 {
		terms := c.At(version)
		mayHaveSent := func(id charter.ID) bool {
			return terms.Member(id).Firm == c.Member(self).Firm && t.IsAllowed(terms, id)
		}
		if slices.ContainsFunc(terms.Clients(), mayHaveSent) {
			return errDeniedUnseen
		}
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
