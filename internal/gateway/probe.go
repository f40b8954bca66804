package gateway

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/wire"
)

// probe holds a write back until its key can be read, if its shard seems to lack
// a quorum. A write that is sent into an outage stays in doubt, but one that was
// never sent can be refused. Seeming wrongly costs one read.
func (c call) probe(op client.Op) *Problem {
	if op.Kind == client.Get {
		return nil
	}
	terms, seen, answering := c.charter(), *c.seen.Load(), 0
	for _, id := range terms.Seats(terms.ShardOf(wire.Sum(op.Key))) {
		if seen[id].reachable {
			answering++
		}
	}
	if answering > charter.Seats/2 {
		return nil
	}
	// A client that may write a key but not read it cannot tell, and has to try.
	if _, problem := c.send(client.Op{Kind: client.Get, Key: op.Key}); problem != nil && problem.Outcome != Denied {
		return problem
	}
	return nil
}
