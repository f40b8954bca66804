package reference_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// leaseRig returns a rig under some rules, a client, and the key of a lease of its firm on the rig's shard.
func leaseRig(t *testing.T, rules int) (*rig, *referencetest.Client, string) {
	r := newRig(founded)
	r.amend(setRules(rules))
	for _, id := range founded.Clients() {
		if c := founded.Member(id); founded.ShardOf([]byte(founded.LeasesOf(c.Firm))) == shard {
			return r, referencetest.NewClient(founded, c.Name, 0), founded.LeasesOf(c.Firm) + "term/1"
		}
	}
	t.Fatal("no firm has its leases on that shard")
	return nil, nil, ""
}

func TestALeaseIsStampedUntilItIsSealed(t *testing.T) {
	r, own, key := leaseRig(t, reference.NewestRules)
	ask := func(c *referencetest.Client, suffix string, expect uint64) (stamp uint64) {
		t.Helper()
		o := r.run(c.Delete(key+suffix, referencetest.If(expect), referencetest.Idempotent("x"), referencetest.Alone))
		if len(o.Changes) > 0 || o.Results[0].Status == reference.OK {
			t.Fatalf("it is %v, with %d changes", o.Results[0].Status, len(o.Changes))
		}
		if !o.Results[0].Repeated {
			return 0
		}
		return uint64(o.Results[0].Clock)
	}
	want := func(what string, holds bool) {
		if t.Helper(); !holds {
			t.Error("it is not so that", what)
		}
	}
	const renew, seal = reference.RenewSuffix, reference.SealSuffix
	want("an absent lease has no stamp", ask(own, renew, 5) == 0 && ask(own, seal, 5) == 0)
	written := r.call(own.Put(key, "+10")).Revision
	want("a new record has its revision", ask(own, seal, 1) == written)
	want("a renewal needs that revision", ask(own, renew, written-1) == 0)
	rival := map[bool]string{true: "c2", false: "c1"}[strings.Contains(key, "/f1/")]
	want("another firm does nothing", ask(referencetest.NewClient(founded, rival, 0), seal, written) == 0)
	first, items := ask(own, renew, written), r.items()
	last := first
	for range 2 * reference.Window {
		last = ask(own, renew, written)
	}
	want("stamps rise, and take no room", written < first && first < last && r.items() <= items+2)
	want("an old stamp seals nothing", ask(own, seal, first) == last && ask(own, renew, written) > last)
	last = ask(own, seal, 1)
	want("the newest seals", ask(own, seal, last) == last && ask(own, renew, written) == 0 && ask(own, seal, last) == last)
	again := r.call(own.Put(key, "+10")).Revision
	want("a new version undoes that", again > last && ask(own, renew, again) > again)
}

func TestEarlierRulesStampNoLease(t *testing.T) {
	r, own, key := leaseRig(t, charter.FifthRules)
	written := r.call(own.Put(key, "+10")).Revision
	if p := r.call(own.Delete(key+reference.RenewSuffix, referencetest.If(written), referencetest.Idempotent("x"))); p.Status != reference.Conflict || p.Repeated {
		t.Errorf("got %+v", p)
	}
}
