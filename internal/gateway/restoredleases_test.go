package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// restoreEmpty destroys the disks of a shard's members, and has the firms begin that shard again with nothing.
func (u union) restoreEmpty(t *testing.T, shard charter.Shard) {
	u.AwaitHome()
	old := must(u.Client("c2").Put(labtest.Context(t), []byte(referencetest.Key(u.Charter, shard, "lost")), nil)).Signed().Epoch
	var members []string
	for _, id := range old.Seats.Servers() {
		members = append(members, u.Charter.Called(id))
	}
	councillors := []string{"council-f1", "council-f2"} // without them no epoch ends meanwhile
	u.Stop(councillors...)
	u.Stop(members...)
	for _, name := range members {
		must(0, os.RemoveAll(u.DataDir(name)))
	}
	u.Start(slices.Concat(councillors, members)...)
	u.Amend(charter.Change{Kind: charter.Recover, Shard: shard, Epoch: old.Number, Term: time.Now().UTC().Format(time.RFC3339), Seats: members, Base: "empty"})
}

// withShardsApart returns a union of two shards that have no server in common, the one with firm f1's leases, and the other.
func withShardsApart(t *testing.T) (u union, ofLeases, other charter.Shard) {
	u = union{labtest.InProcess(t, 4, 8, 5, 2)}
	ofLeases = u.Charter.ShardOf([]byte(u.leases()))
	return u, ofLeases, 1 - ofLeases
}

func (u union) leases() string { return u.Charter.LeasesOf(u.Charter.Named("c1").Firm) }

// putLeased puts a key whose value names a lease, and leaves the lease's records alone.
func (u union) putLeased(t *testing.T, as, key string, id etcd.LeaseID) {
	put := session.Leased(client.Action{Kind: client.Put, Key: []byte(key)}, int64(id))
	must(u.Client(as).Txn(labtest.Context(t), client.Txn{Then: []client.Action{put}}))
}

func awaitSweep(t *testing.T, cfg gateway.Config) {
	eventually(t, "the gateway has checked its firm's leases", func() bool {
		_, err := os.Stat(filepath.Join(cfg.Dir, "leases-swept.json"))
		return err == nil
	})
}

// T60. The gateway runs throughout.
func TestAKeyEndsThoughARestoreHasLostItsLease(t *testing.T) {
	t.Parallel()
	u, ofLeases, other := withShardsApart(t)
	cfg := u.config(t, "c1")
	ctx, c := labtest.Context(t), dial(t, open(t, cfg), nil)
	lock, plain, anothers := referencetest.Key(u.Charter, other, "k/lock"), referencetest.Key(u.Charter, other, "k/plain"), referencetest.Key(u.Charter, other, "k/anothers")
	id := must(c.Grant(ctx, anHour)).ID
	must(c.Put(ctx, lock, "", etcd.WithLease(id)))
	must(c.Put(ctx, plain, ""))
	u.putLeased(t, "c2", anothers, id)

	u.restoreEmpty(t, ofLeases)
	awaitSweep(t, cfg)
	for key, want := range map[string]int64{lock: 0, plain: 1, anothers: 1} {
		if got := must(c.Get(ctx, key)).Count; got != want {
			t.Errorf("%s is there %d times", key, got)
		}
	}
}

// The keys are as a restore from an older base would have left them. The gateway starts afterwards.
func TestAfterARestoreAKeyEndsWithItsLeaseAndNoSooner(t *testing.T) {
	t.Parallel()
	u, _, other := withShardsApart(t)
	u.restoreEmpty(t, other)
	const ended, living = 1, 2
	ctx, revived, unlisted := labtest.Context(t), referencetest.Key(u.Charter, other, "k/revived"), referencetest.Key(u.Charter, other, "k/unlisted")
	prober := u.Client("c2")
	eventually(t, "the shard serves", func() bool { _, err := prober.Put(ctx, []byte(revived), nil); return err == nil })
	must(u.Client("c5").Put(ctx, fmt.Appendf(nil, "%sterm/%016x", u.leases(), living), fmt.Append(nil, anHour)))
	u.putLeased(t, "c5", revived, ended)
	u.putLeased(t, "c5", unlisted, living)

	cfg := u.config(t, "c1")
	c := dial(t, open(t, cfg), nil)
	awaitSweep(t, cfg)
	if left := must(c.Get(ctx, "k/", etcd.WithPrefix())).Kvs; len(left) != 1 || string(left[0].Key) != unlisted {
		t.Errorf("these are left: %v", left)
	}
	if must(c.Revoke(ctx, living)); countOf(t, c, "k/") != 0 {
		t.Error("a key outlives its lease")
	}
}

// Salvage puts a lost key back on this condition.
func TestTheDeleteOfAnEmptyRangeLeavesATraceAfterARestore(t *testing.T) {
	t.Parallel()
	u, _, restored := withShardsApart(t)
	ctx, c := labtest.Context(t), dial(t, open(t, u.config(t, "c1")), nil)
	u.restoreEmpty(t, restored)
	eventually(t, "the shard serves", func() bool {
		_, err := c.Put(ctx, referencetest.Key(u.Charter, restored, "k"), "")
		return err == nil
	})
	must(c.Delete(ctx, "order/", etcd.WithPrefix()))
	for prefix, isDeleted := range map[string]bool{"order/": true, "other/": false} {
		put := client.Op{Kind: client.Put, Key: []byte(referencetest.Key(u.Charter, restored, prefix)), If: true, Expect: reference.Untouched}
		if got := must(u.Client("c2").Do(ctx, put)).Conflict; got != isDeleted {
			t.Errorf("the put of %q has a conflict: %t", put.Key, got)
		}
	}
}
