package client

import (
	"context"
	"time"

	"quayside.example/ledgerwatch/internal/session"
)

type (
	// A Consent lends this client's rights to one transaction, which another client sends with it among its Consents.
	// Firms pass it on as text: see its String and UnmarshalText.
	Consent = session.Consent
	// ConsentTerms may name the only firm that the consent is For, and its Life, which is an hour by default and a day at most.
	ConsentTerms = session.ConsentTerms
)

// Consent agrees to a transaction, with exactly those comparisons and actions. It can then take effect once, until the consent expires.
// No server hears of the consent until it is used, so it cannot be withdrawn: guard the transaction by a record, and create that to cancel it.
func (c *Client) Consent(ctx context.Context, txn Txn, terms ConsentTerms) (Consent, error) {
	if err := txn.Check(); err != nil {
		return Consent{}, err
	}
	start := func(txn Txn, timeout time.Duration, done func(*Consent, error)) {
		ended := func(given Consent, err error) { done(&given, err) }
		c.hand(started{
			txn:  func() { c.session.Consent(txn, terms, timeout, ended) },
			done: func(_ *Result, err error) { done(nil, err) },
		}, timeout)
	}
	given, err := wait(ctx, start, cloned(txn), false)
	if err != nil {
		return Consent{}, err
	}
	return *given, nil
}
