package gateway

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/wire"
)

// seemsQuorate reports whether most of a key's shard answered at the last look.
func (g *Gateway) seemsQuorate(key []byte) bool {
	terms, seen, answering := g.charter(), *g.seen.Load(), 0
	for _, id := range terms.Seats(terms.ShardOf(wire.Sum(key))) {
		if seen[id].reachable {
			answering++
		}
	}
	return answering > charter.Seats/2
}

// probe holds a write back until its key can be read. A write that is sent into an
// outage stays in doubt, but one that was never sent can be refused. Suspecting an
// outage wrongly costs one read.
func (c *call) probe(write client.Op, then ending) {
	c.send(client.Op{Kind: client.Get, Key: write.Key, Unseen: true}, func(_ *client.Result, problem *Problem) {
		// A client that may write a key but not read it cannot tell, and has to try.
		if problem != nil && problem.Outcome != Denied {
			then(nil, problem)
		} else {
			c.send(write, then)
		}
	})
}
