package transfer

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
)

// A Listing says what to list, and how far that has got.
type Listing struct {
	Prefix, After []byte
	Revision      uint64 // 0 for a fresh one
	Values        bool
}

// List shows the records of a listing in order, a page at a time, and moves it past each that is shown.
// It also says which keys it was of, if the access rules left out any.
func (g *Gateway) List(ctx context.Context, l *Listing, show func([]gateway.Record) error) (limits string, err error) {
	scope, err := g.scope(l.Prefix)
	if err != nil {
		return "", err
	}
	if !g.charter().MayReadAll(g.client, l.Prefix) {
		limits = scope.Describe(g.charter())
	}
	for more := true; more; {
		page, err := g.nextPage(ctx, l, client.MaxLimit)
		if err == nil {
			err = show(page.Records)
		}
		if err != nil || len(page.Records) == 0 {
			return limits, err
		}
		g.Keys.Add(int64(len(page.Records)))
		l.After, l.Revision, more = page.Records[len(page.Records)-1].Key(), page.Revision, page.More
	}
	return limits, nil
}

func (g *Gateway) nextPage(ctx context.Context, l *Listing, limit int) (page gateway.Listing, err error) {
	query := url.Values{"prefix": {string(l.Prefix)}, "after": {string(l.After)}, "limit": {fmt.Sprint(limit)}, "keys_only": {fmt.Sprint(!l.Values)}, "readable": {"true"}}
	if l.Revision != 0 {
		query.Set("revision", fmt.Sprint(l.Revision))
	}
	body, err := g.call(ctx, g.Patience, gateway.RangePath+"?"+query.Encode(), nil)
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	return page, err
}

// fresh returns a revision that has every write under a prefix that was answered before.
func (g *Gateway) fresh(ctx context.Context, prefix []byte) (uint64, error) {
	first, err := g.nextPage(ctx, &Listing{Prefix: prefix}, 1)
	return first.Revision, err
}
