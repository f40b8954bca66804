package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

// EmptyingPath is where a command says that it is about to delete a prefix's keys one by one.
const EmptyingPath = "/v1/emptying"

// NeedsTrace reports whether a delete of some spans must raise a fence even if they are empty.
// A recovery may have lost keys there, and the fence's trace keeps salvage from bringing them back.
func NeedsTrace(union *charter.Charter, spans ...reference.Span) bool {
	wasRecovered := func(s charter.Shard) bool { return union.NewestRecovery(s) != nil }
	return union.Rules() >= charter.SixthRules && slices.ContainsFunc(spans, func(s reference.Span) bool { return slices.ContainsFunc(s.Shards(union), wasRecovered) })
}

// serveEmptying leaves that trace for each part of a prefix that the caller could delete.
func (g *Gateway) serveEmptying(w http.ResponseWriter, r *http.Request) *Problem {
	query, problem := front.Query(r, "prefix=")
	prefix, badPrefix := keyIn(query, "prefix")
	if problem = cmp.Or(front.PlainPost(r, "prefix="), problem, badPrefix); problem != nil {
		return problem
	}
	spans := reference.Spans{reference.Prefix(prefix)}
	if g.cfg.Policy != nil {
		spans = g.cfg.Policy.Of(front.Account(w).Name()).Writable(spans[0])
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	union := g.client.Charter()
	for _, span := range spans {
		for _, part := range span.Divide(union) {
			if !union.RulesGrant(g.self.ID, charter.Write, []byte(part.From)) || !NeedsTrace(union, part) {
				continue
			}
			fence, err := g.client.RaiseFence(ctx, part)
			if err != nil {
				return explain(txnKind, true, err)
			}
			g.client.LiftFence(fence, 0)
		}
	}
	return sendJSON(w, struct{}{})
}
