package transfer

import (
	"context"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// A cursor is a listing's place in one shard.
type cursor struct {
	shard    charter.Shard
	query    export.Query // of the next page
	keys     []string     // that are read and not yet listed
	hasEnded bool
}

// fewKeys is the number below which a cursor reads on. So many shards are read at once, and not each as it runs out.
const fewKeys = 256

// List gives the keys that have a prefix and are not below from, in order, some at a time. Each shard is as of one receipt.
// It also says which keys it was of, if the access rules left out any.
func (g *Gateway) List(ctx context.Context, prefix, from []byte, show func(keys []string) error) (limits string, err error) {
	scope, err := g.scope(prefix)
	if err != nil {
		return "", err
	}
	if !g.charter().MayReadAll(g.client, prefix) {
		limits = scope.Describe(g.charter())
	}
	var cursors []*cursor
	for _, shard := range scope.Shards(g.charter()) {
		cursors = append(cursors, &cursor{shard: shard, query: export.Query{Scope: scope, From: from}})
	}
	for len(cursors) > 0 && err == nil {
		err = each(ctx, len(cursors), g.Parallel, func(ctx context.Context, i int) error { return g.readOn(ctx, cursors[i]) })
		if err == nil {
			err = show(takeSettled(cursors))
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.hasEnded && len(c.keys) == 0 })
	}
	return limits, err
}

func (g *Gateway) readOn(ctx context.Context, c *cursor) (err error) {
	if c.hasEnded || len(c.keys) >= fewKeys {
		return nil
	}
	if c.query.At == nil {
		if c.query.At, err = g.heads(ctx, c.shard, c.query.Prefix); err != nil {
			return err
		}
	}
	claim, err := g.page(ctx, g.Patience, &c.query)
	if err != nil {
		return err
	}
	for _, row := range claim.Rows {
		if row.Write.Op == reference.Put && !export.IsReserved(row.Write.Key) {
			c.keys = append(c.keys, string(row.Write.Key))
		}
	}
	c.query.From, c.hasEnded = slices.Clone(claim.To), claim.IsLast()
	return nil
}

// takeSettled removes and returns, in order, the keys up to which every shard has been read.
func takeSettled(cursors []*cursor) (keys []string) {
	var unread []string
	for _, c := range cursors {
		if !c.hasEnded {
			unread = append(unread, string(c.query.From))
		}
	}
	slices.Sort(unread)
	for _, c := range cursors {
		n := len(c.keys)
		if len(unread) > 0 {
			n, _ = slices.BinarySearch(c.keys, unread[0])
		}
		keys, c.keys = append(keys, c.keys[:n]...), c.keys[n:]
	}
	slices.Sort(keys)
	return keys
}
