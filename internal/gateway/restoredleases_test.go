package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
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

// restoreFromBackup backs a shard's first member up, calls lose, and then has the firms restore the only shard from that backup.
func (u union) restoreFromBackup(t *testing.T, lose func()) {
	u.AwaitHome()
	written := must(u.Client("c2").Put(labtest.Context(t), []byte("last"), nil)).Signed()
	var members []string
	for _, id := range written.Epoch.Seats.Servers() {
		members = append(members, u.Charter.Called(id))
	}
	var dir string
	eventually(t, "a backup has that write", func() bool {
		dir = filepath.Join(t.TempDir(), "backup")
		manifest := must(backup.Take(t.Context(), u.DataDir(members[0]), dir, 1<<30))
		_, bases, err := backup.Bases(u.Charter, []*backup.Manifest{manifest})
		return must(bases, err)[0].Index >= written.Vouches[0].Point.Index
	})
	lose()
	councillors := []string{"council-f1", "council-f2"}
	u.Stop(slices.Concat(councillors, members)...)
	for _, name := range members {
		must(0, os.RemoveAll(u.DataDir(name)))
	}
	must(0, os.Rename(dir, u.DataDir(members[0])))
	u.Start(slices.Concat(councillors, members)...)
	var advice []string
	u.Await(func(status client.Status) error {
		if advice = strings.Split(status.NeededAmendment(u.Charter), "/"); len(advice) != 4 {
			return fmt.Errorf("the advice is %q", advice)
		}
		return nil
	})
	u.Amend(charter.Change{
		Kind: charter.Recover, Epoch: must(strconv.ParseUint(advice[1], 10, 64)), Term: time.Now().UTC().Format(time.RFC3339), Seats: strings.Split(advice[2], ","), Base: advice[3],
	})
}

func TestAWatchOfOneKeyIsToldThatARestoreHasSetItBack(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, c, ctx := door{t, g}, dial(t, g, nil), t.Context()
	d.put("limit", "old")
	var lost int64
	u.restoreFromBackup(t, func() { lost = int64(d.put("limit", "new")) })
	eventually(t, "the key has gone back", func() bool { return d.send("GET", "/v1/kv/limit", nil).body == "old" })
	if got := <-c.Watch(ctx, "limit", etcd.WithRev(lost+1), etcd.WithProgressNotify()); !errors.Is(got.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watcher that has heard of the lost put gets %+v", got)
	}

	since := int64(d.put("lock", "")) + 1
	later := d.put("other", "")
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history-window", Term: "1s"}, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1s"})
	eventually(t, "that revision has expired", func() bool {
		d.put("other", "")
		return d.send("GET", fmt.Sprint("/v1/kv/lock?revision=", later), nil).code == http.StatusGone
	})
	if got := <-c.Watch(ctx, "lock", etcd.WithRev(since), etcd.WithProgressNotify()); !got.IsProgressNotify() {
		t.Errorf("the watcher of a key from after the restore gets %+v", got)
	}
}
