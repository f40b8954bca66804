package session

import (
	"cmp"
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

// denialOfAttempt returns the error of a transaction that was denied when a shard had some clock. A vote gives no reason, so it works that out.
func (s *Session) denialOfAttempt(t *reference.Txn, clock reference.Time) error {
	c := s.charter()
	switch err := cmp.Or(t.CheckBooks(c), t.CheckConsents(s.checker), t.CheckConsenters(c)); {
	case err != nil:
		return deniedAs(err)
	case len(t.Consents) == 0 || !t.IsAllowed(c, s.signer.Member):
		return s.denialOfTxn(t)
	case t.HasLapsedConsent(clock, s.eraOfDecider(t)):
		return deniedAs(reference.ErrConsentLapsed)
	case slices.ContainsFunc(t.Actions, func(a reference.Action) bool { return a.Op == reference.Put }):
		return deniedAs(errors.New("either a consent has been used already, in which case the transaction has happened once, or a put may not be made"))
	}
	return deniedAs(errors.New("it seems that a consent has been used already, in which case the transaction has happened once"))
}

func deniedAs(reason error) error { return fmt.Errorf("%w (%w)", ErrDenied, reason) }

func (s *Session) denialOfTxn(t *reference.Txn) error {
	c := s.charter()
	rewrite := slices.IndexFunc(t.Actions, func(a reference.Action) bool {
		return a.Op != reference.Get && a.Op != reference.Add && c.IsInBooks(a.Key)
	})
	switch {
	case !t.IsAllowed(c, s.signer.Member):
	case rewrite >= 0:
		return deniedAs(reference.ErrOnlyAdds(t.Actions[rewrite].Key))
	case c.Limits().Quota != 0:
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
