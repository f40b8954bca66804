package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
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

// The servers go on ordering calls, and answer no listing, as if they had stopped just after the commit.
func TestALockWhoseListingFailsIsNotLeftHeld(t *testing.T) {
	knownbug.Open(t, "lock-fails-but-stays-held", "the lock is held")
	u, _ := serving(t, 1)
	cfg := u.config(t, "c5")
	cfg.Timeout = 3 * time.Second
	c := dial(t, open(t, cfg), nil)
	for try := range 5 { // on a crowded machine the commit itself may be too late
		var isSent atomic.Bool
		u.Lose(func(_ string, f frame.Frame) bool {
			if _, isCall := f.(*frame.Requests); isCall {
				isSent.Store(true)
			}
			_, isListing := f.(*frame.ClaimsAsk)
			return isListing && isSent.Load()
		})
		name := fmt.Sprint("lock", try, "/")
		_, err := c.Txn(t.Context()).Then(etcd.OpPut(name+"me", ""), etcd.OpGet(name, etcd.WithFirstCreate()...)).Commit()
		if got := must(u.Client("c2").Get(t.Context(), []byte(name+"me"))); err != nil && got.Found {
			t.Fatalf("the lock is held, and its caller was told %v", err)
		}
	}
}
