package gateway_test

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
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

// The sum that an account takes before it overflows gives its balance.
func TestACallerThatMayOnlyAddCannotMakeAnAccountOverflow(t *testing.T) {
	knownbug.Open(t, "a balance is found by overflow", "its adds have met the overflow")
	const balance = math.MaxInt64 - 1<<60 - 1<<52 - 1234567 // so that a thousand adds do, and not eight thousand
	u, g := serving(t, 1)
	door{t, g}.put("hid/cash", fmt.Sprint(balance))
	p := newProgram(t, u, `"add": [""]`)
	var added atomic.Int64
	var hasOverflowed atomic.Bool
	add := func(by int64) (mayGoOn bool) {
		got := p.ask(fmt.Sprintf(`POST /v1/txn {"then": [{"add": "hid/cash", "by": "%d"}]}`, by))
		if got.code == 200 {
			added.Add(by)
		} else if strings.Contains(got.body, "too large for 64 bits") {
			hasOverflowed.Store(true)
		}
		return got.code == 200 || got.code >= 500
	}
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			for add(reference.MaxBlindAdd) {
			}
		})
	}
	callers.Wait()
	for by := int64(reference.MaxBlindAdd); by > 0; by /= 2 {
		add(by)
	}
	if hasOverflowed.Load() {
		t.Errorf("its adds have met the overflow, and it takes the balance of %d for %d", balance, math.MaxInt64-added.Load())
	}
}
