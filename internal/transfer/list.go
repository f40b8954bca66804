package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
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
	g.Progress.begin("listed", 0, "")
	pass := func(records []gateway.Record) error {
		if limits != "" {
			if err := g.checkUnchanged(ctx, &scope); err != nil {
				return err
			}
		}
		if err := show(records); err != nil || len(records) == 0 {
			return err
		}
		g.Progress.add(len(records), 0)
		l.After = records[len(records)-1].Key()
		return nil
	}
	for {
		page, err := g.nextPage(ctx, l, client.MaxLimit, limits != "")
		if err != nil {
			return limits, err
		}
		l.Revision = page.Revision
		if err := pass(page.Records); err != nil || !page.More || len(page.Records) == 0 {
			return limits, err
		}
		if !l.Values {
			return limits, g.listKeys(ctx, &scope, l, pass)
		}
	}
}

// checkUnchanged returns an error if any amendment has changed a scope, since the gateway leaves keys out by the rules of the moment.
func (g *Gateway) checkUnchanged(ctx context.Context, scope *export.Scope) error {
	c, err := g.fetchCharter(ctx)
	for version := scope.Charter + 1; err == nil && version <= c.Version(); version++ {
		if !scope.IsThatOf(c.At(version), g.client) {
			err = gateway.Denied.Because("version %d of the charter has changed what this gateway may read, so the listing is incomplete: list again", version)
		}
	}
	return err
}

// nextPage is denied if the gateway may not read all that is left, unless it is told to leave such keys out.
func (g *Gateway) nextPage(ctx context.Context, l *Listing, limit int, leaveOut bool) (page gateway.Listing, err error) {
	query := url.Values{"prefix": {string(l.Prefix)}, "after": {string(l.After)}, "limit": {fmt.Sprint(limit)}, "keys_only": {fmt.Sprint(!l.Values)}, "readable": {fmt.Sprint(leaveOut)}}
	if l.Revision != 0 {
		query.Set("revision", fmt.Sprint(l.Revision))
	}
	body, err := g.call(ctx, g.Patience, gateway.RangePath+"?"+query.Encode(), nil)
	for sentOn := new(sentOnError); errors.As(err, &sentOn); { // past deleted keys
		body, err = g.call(ctx, g.Patience, gateway.RangePath+"?"+sentOn.query, nil)
	}
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	return page, err
}

// fresh returns a revision that has every write under a prefix that was answered before.
func (g *Gateway) fresh(ctx context.Context, prefix []byte) (uint64, error) {
	first, err := g.nextPage(ctx, &Listing{Prefix: prefix}, 1, true)
	return first.Revision, err
}
