// Package gatewaytest makes evidence for the tests of the gateway and of its console.
package gatewaytest

import (
	"time"

	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/evidence"
	"quayside.example/ledgerwatch/next/evidence/evidencetest"
	"quayside.example/ledgerwatch/next/internal/gateway"
	"quayside.example/ledgerwatch/next/reference"
	"quayside.example/ledgerwatch/next/reference/referencetest"
)

// Exhibits returns genuine evidence about a put of a key, in a union of package chartertest that has one shard.
// Each has its finding as its ID: "guilty" for the leader, "open" for one follower, and "cleared" and "loss" for the other.
func Exhibits(c *charter.Charter, key string) []gateway.Exhibit {
	shard := evidencetest.NewShard(c, 0)
	outcome := shard.Run(reference.Point{}, 1, referencetest.NewClient(c, "c1", 0).Put(key, "EUR 100", referencetest.Alone))
	liar, silent, forgetful := shard.Members[0], shard.Members[1], shard.Members[2]
	truth, lie := shard.Vouch(outcome), shard.Vouch(outcome)
	lie.Results[0]++
	proof, err := evidence.NewWrongResult(shard.Checker, liar.Sign(lie), nil, shard, shard.Nodes)
	if err != nil {
		panic(err)
	}
	exhibit := func(id string, against *evidencetest.Process, item evidence.Item) gateway.Exhibit {
		return gateway.Exhibit{ID: id, Server: against.Server, Since: time.Now(), File: evidence.File(c, item)}
	}
	forgotten := forgetful.Sign(truth)
	loss := evidence.NewLoss(forgetful.Signer, forgetful.Incarnation, forgotten)
	cleared := exhibit("cleared", forgetful, evidence.NewChallenge(silent.Signer, forgotten))
	cleared.Answer = evidence.File(c, &evidence.Answer{Loss: loss})
	return []gateway.Exhibit{
		exhibit("guilty", liar, proof), exhibit("open", silent, evidence.NewChallenge(forgetful.Signer, silent.Sign(truth))), cleared, exhibit("loss", forgetful, loss),
	}
}
