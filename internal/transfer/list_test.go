package transfer_test

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
)

// setAccess returns once the gateway has the new rules.
func (u *union) setAccess(rules ...charter.Rule) {
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: rules})
	for ctx, version := labtest.Context(u), 0; version < u.Charter.Version(); time.Sleep(20 * time.Millisecond) {
		got, err := u.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodGet, u.url+"/v1/charter", nil)))
		if err != nil {
			u.Fatal(err)
		}
		version = must(charter.Parse(must(io.ReadAll(got.Body)))).Version()
		got.Body.Close()
	}
}

// W2089: the rules change after a listing has judged them, first when it may read all, and then when it leaves out some.
func TestAChangeOfRightsFailsAListing(t *testing.T) {
	t.Parallel()
	u := start(t, 1)
	u.write(u.c1, records{"acct/1": "100", "acct/2": "100", "acct/3": "100"})
	var rules []charter.Rule
	for _, closed := range []string{"acct/2", "acct/3"} {
		g := u.gateway()
		rules = append(rules, only("c2", closed))
		u.setAccess(rules...)
		_, err := g.List(t.Context(), &transfer.Listing{Prefix: []byte("acct/")}, func([]gateway.Record) error { return nil })
		if problem, ok := errors.AsType[*gateway.Problem](err); !ok || problem.Outcome != gateway.Denied {
			t.Errorf("after %s was closed, the listing gave %v", closed, err)
		}
	}
	if got := u.list("acct/", ""); len(got) != 1 {
		t.Errorf("a new listing has %q", got)
	}
}
