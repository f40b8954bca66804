package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"sync/atomic"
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

// After its first page a listing goes shard by shard. It is interrupted there, and must give what ranges give. Its pages are made short.
func TestALongListingIsThatOfRanges(t *testing.T) {
	t.Parallel()
	u := start(t, 3, only("c2", "k7"))
	var lines bytes.Buffer
	for i := range 600 {
		key := fmt.Sprint([]string{"k1", "k8", "k9{tag}"}[i%3], i)
		fmt.Fprintf(&lines, `{"key": %q, %s}`+"\n", key, map[bool]string{false: `"value": "v"`, true: `"deleted": true`}[i%10 == 0])
	}
	fmt.Fprintln(&lines, `{"key": "k9z", "value": "v", "history": {"name": "old", "union": "0", "versions": []}}`)
	must(u.gateway().Import(u.Context(), &lines, nil))
	u.write(u.Client("c2"), records{"k7": "hidden"})
	revision := must(u.c1.Snapshot(u.Context()))
	u.write(u.c1, records{"k9later": "v", "k9z": gone})

	var want, got []gateway.Record
	must(u.gateway().List(u.Context(), &transfer.Listing{Revision: revision, Values: true}, func(some []gateway.Record) error {
		for _, r := range some {
			r.Value = gateway.Value{}
			want = append(want, r)
		}
		return nil
	}))
	listing := &transfer.Listing{Revision: revision}
	show := func(some []gateway.Record) error {
		got = append(got, some...)
		return nil
	}
	ctx, interrupt := context.WithCancel(u.Context())
	defer interrupt()
	var pages atomic.Int32
	limit := regexp.MustCompile(`limit=\d+`)
	u.before = func(r *http.Request) {
		r.URL.RawQuery = limit.ReplaceAllString(r.URL.RawQuery, "limit=20")
		if strings.HasSuffix(r.URL.Path, "/keys") && pages.Add(1) == 9 {
			interrupt()
		}
	}
	if _, err := u.gateway().List(ctx, listing, show); err == nil {
		t.Error("an interrupted listing passes for a whole one")
	}
	must(u.gateway().List(u.Context(), listing, show))
	if len(want) != 541 || !reflect.DeepEqual(got, want) {
		t.Errorf("it has %d keys, and ranges have %d, or they differ", len(got), len(want))
	}
}
