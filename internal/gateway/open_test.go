package gateway_test

import (
	"fmt"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestUnderRules5ARenewalUsesNoQuota(t *testing.T) {
	knownbug.Open(t, "renewals-use-up-the-quota", "the renewal has left a version")
	u, g := withQuota(t, charter.FifthRules)
	c := dial(t, g, nil)
	grant := must(c.Grant(t.Context(), anHour))
	key := fmt.Appendf(nil, "%sterm/%016x", u.Charter.LeasesOf(0), grant.ID)
	must(renew(t.Context(), c, grant.ID))
	if got := must(u.Client("c2").Get(t.Context(), key)); got.Revision != uint64(grant.Revision) {
		t.Error("the renewal has left a version, which the quota counts")
	}
}

// Any transaction that compares a value has such a guard, since a shard sees only salted digests.
func TestATxnWithARangeOutlastsAPutOfTheValueThatItCompares(t *testing.T) {
	knownbug.Open(t, "range-txn-starves-on-a-busy-key", "the attempt is undone")
	compare := etcd.Compare(etcd.Value("busy"), "=", "open")
	found := client.Effect{Found: true, Created: 1, Revision: 2, Version: 2, Value: []byte("open")}
	later := found
	later.Revision, later.Version = 3, 3
	if guard := gateway.KeepsOutcome(compare.GetCompare(), found); !guard.Holds(&later) {
		t.Error("the attempt is undone, though the comparison comes out the same")
	}
}
