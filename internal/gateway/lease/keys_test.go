package lease

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
)

// Only then does it take stamps, which keep a leader from dating it back.
func TestAPutWithALeaseHasTwoShards(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 4, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "", Read: []string{"f2"}}, {Prefix: "app/", Read: []string{"f1"}}}
	})
	self := c.Named("c1")
	b := &Book{self: self, prefix: charter.LeasesPrefix, terms: c.LeasesOf(0) + "term/"}
	for i := range 50 {
		txn := client.Txn{If: []client.Compare{{Key: keyOf(b.terms, 1)}}, Then: []client.Action{{Kind: client.Put, Key: fmt.Append(nil, i)}}}
		b.spread(c, &txn)
		shards := map[charter.Shard]bool{}
		for key := range txn.Keys {
			shards[c.ShardOf(key)] = true
		}
		if added := txn.Then[1:]; len(added) > 0 && !c.May(self.ID, charter.Read, added[0].Key) {
			t.Errorf("the put of %d gets %q, which it may not", i, added[0].Key)
		}
		if len(shards) != 2 {
			t.Errorf("the put of %d has the shards %v", i, shards)
		}
	}
}
