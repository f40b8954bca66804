package gateway

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

// ConsentPath is where a firm consents to a transaction that another will send.
const ConsentPath = "/v1/consent"

// A ConsentAnswer has a consent's text, and the union's time at which it expires.
type ConsentAnswer struct {
	Consent client.Consent `json:"consent"`
	Expires time.Time      `json:"expires"`
}

func (g *Gateway) serveConsent(w http.ResponseWriter, r *http.Request) *Problem {
	terms, problem := consentTermsIn(r)
	if problem != nil {
		return problem
	}
	txn, problem := readTxnText(w, r)
	if problem == nil {
		problem = cmp.Or(checkTxn(&txn), g.permitTxn(w, &txn))
	}
	if problem != nil {
		return problem
	}
	ctx, cancel := context.WithDeadline(r.Context(), g.webCall(w, r).deadline)
	defer cancel()
	given, err := g.client.Consent(ctx, txn, terms)
	if err != nil {
		return explainTxn(&txn, err)
	}
	if problem := g.logConsent(front.Account(w), &txn); problem != nil {
		return problem
	}
	return sendJSON(w, ConsentAnswer{given, given.Expires().UTC()})
}

func consentTermsIn(r *http.Request) (terms client.ConsentTerms, problem *Problem) {
	if problem := front.PlainPost(r, "for", "life"); problem != nil {
		return terms, problem
	}
	query := r.URL.Query()
	var life charter.Duration
	if query.Has("life") && (life.Set(query.Get("life")) != nil || life <= 0) {
		return terms, Invalid.Because(`"life" is not a length of time: write one like 90s or 2h`)
	}
	return client.ConsentTerms{For: query.Get("for"), Life: time.Duration(life)}, nil
}
