package witness_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
)

// transact returns the receipt of a transaction that puts a key in each of the first few shards.
func (s *scene) transact(shards int) []byte {
	var txn client.Txn
	for i := 0; len(txn.Then) < shards; i++ {
		if key := fmt.Append(nil, shards, "/", i); int(s.Charter.ShardOf(key)) == len(txn.Then) {
			txn.Then = append(txn.Then, client.Action{Kind: client.Put, Key: key, Value: key})
		}
	}
	return must(s.client.Txn(labtest.Context(s.t), txn)).Receipt()
}

func TestAnAuditOfATransactionCoversEachShardAndExposesColludersInTheLast(t *testing.T) {
	t.Parallel()
	union := labtest.InProcess(t, 4, 4, 2, 3)
	s, auditor := &scene{union, t, union.Client("c1")}, union.Client("c2")
	for shards := 1; shards <= 3; shards++ {
		a, clean := must(auditor.AuditReceipt(labtest.Context(t), s.transact(shards), nil)), map[charter.Shard]bool{}
		for _, one := range append(a.Others, *a) {
			if one.Verdict == "clean" {
				clean[one.Shard] = true
			}
		}
		if len(clean) != shards {
			t.Fatalf("over %d shards: %+v", shards, a)
		}
	}

	p := must(evidence.Decode(s.Charter.Union(), s.transact(2))).(*evidence.TxnReceipt)
	last := &p.Votes[1].Receipt
	signed, result := must(epoch.OpenCarried(charter.NewChecker(s.Charter), merkle.Leaf(last.Result), last.Proof)), must(reference.ParseResult(last.Result))
	result.Vote.Revision++
	lie := result.Append(nil)
	*last = epoch.Carry(signed.Epoch, s.vouchFor(lie, signed.Vouches), lie, merkle.Path{})
	a := must(auditor.AuditReceipt(labtest.Context(t), evidence.File(s.Charter, p), nil))
	if a.Verdict != "proof" || a.Shard != signed.Epoch.Shard || must(evidence.Judge(s.Charter, a.File)).Guilt == nil {
		t.Fatalf("%+v", a)
	}
}
