package gateway

import (
	"context"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/wire"
)

// probe holds a write back until its key can be read, if its shard seems to lack
// a quorum. A write that is sent into an outage stays in doubt, but one that was
// never sent can be refused. Seeming wrongly costs one read.
func (g *Gateway) probe(ctx context.Context, op client.Op) *Problem {
	if op.Kind == client.Get {
		return nil
	}
	c, seen, answering := g.charter(), *g.seen.Load(), 0
	for _, id := range c.Seats(c.ShardOf(wire.Sum(op.Key))) {
		if seen[id].reachable {
			answering++
		}
	}
	if answering > charter.Seats/2 {
		return nil
	}
	get := client.Op{Kind: client.Get, Key: op.Key}
	if _, err := g.client.Do(ctx, get); err != nil {
		return explain(get, err)
	}
	return nil
}
