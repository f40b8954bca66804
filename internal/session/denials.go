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

var (
	errConsentSpent      = errors.New("a consent has been used already, so the transaction has happened once")
	errDeniedWithConsent = errors.New("a shard has voted against it, for one of these: its firm's quota is used up there, a write is forbidden, or a consent is spent. " +
		"Only the history of its keys shows whether an earlier copy was paid")
)

// denial returns the error of an attempt that was denied. A vote gives no reason, so it works that out as far as it can.
func (a *txnAttempt) denial() error {
	s, c, t := a.s, a.s.charter(), &a.body
	switch err := cmp.Or(t.CheckBooks(c), t.CheckConsents(s.checker), t.CheckConsenters(c)); {
	case err != nil:
		return deniedAs(err)
	case len(t.Consents) == 0 || !t.IsAllowed(c, s.signer.Member):
		return s.denialOfTxn(t)
	case t.HasLapsedConsent(a.clock, s.eraOfDecider(t)):
		return deniedAs(reference.ErrConsentLapsed)
	case a.hadNoObjection() && !t.HasLapsedConsent(t.Deadline, s.eraOfDecider(t)): // the decider then has no other ground
		return deniedAs(errConsentSpent)
	}
	return deniedAs(errDeniedWithConsent)
}

// hadNoObjection reports whether every shard has voted in favour, and found nothing forbidden.
func (a *txnAttempt) hadNoObjection() bool {
	var tally reference.Tally
	for _, p := range a.votes {
		tally.Count(&a.body, a.shards, p.shard.id, p.first.answer.Result.Vote)
	}
	return tally.State == reference.Prepared && tally.HasAll(a.shards)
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
