package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// No listing ends until the caller has run out of room for them.
func TestALockThatIsTakenIsNeverReportedAsFailed(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	c := dial(t, g, nil)
	must(c.Put(t.Context(), "k", ""))
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isListing := f.(*frame.ClaimsAsk)
		return isListing && g.Usage().Refused == 0
	})
	var callers sync.WaitGroup
	for i := range 100 {
		callers.Go(func() {
			name := fmt.Sprint("lock", i, "/")
			if _, err := c.Txn(t.Context()).Then(etcd.OpPut(name+"me", ""), etcd.OpGet(name, etcd.WithFirstCreate()...)).Commit(); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestNobodyPutsAKeyWithALeaseWhoseOtherKeysItMayNotWrite(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	ctx, holder, p := t.Context(), dial(t, g, nil), newProgram(t, u, `"write": ["own/"], "may": ["leases"]`)
	id := must(holder.Grant(ctx, anHour)).ID
	must(holder.Put(ctx, "lock", "", etcd.WithLease(id)))
	p.wantEtcd(codes.PermissionDenied, etcd.OpPut("own/k", "", etcd.WithLease(id)))
	must(holder.Put(ctx, "lock", "no longer leased"))
	p.wantEtcd(codes.OK, etcd.OpPut("own/k", "", etcd.WithLease(id)), etcd.OpPut("own/l", "", etcd.WithLease(id)))
}

// countSteps counts the transactions that reach the servers.
func (u union) countSteps() func() int {
	var seen sync.Map
	var count atomic.Int64
	u.Lose(func(_ string, f frame.Frame) bool {
		requests, _ := f.(*frame.Requests)
		for i := 0; requests != nil && i < len(requests.Calls); i++ {
			if step := requests.Calls[i].Request.Step; step != nil && step.Txn != nil {
				if _, isKnown := seen.LoadOrStore(step.Txn.ID(), true); !isKnown {
					count.Add(1)
				}
			}
		}
		return false
	})
	return func() int { return int(count.Load()) }
}

// Each round of rivals has one winner, so they would make some hundreds of attempts.
func TestPutsThatShareALeaseTakeTurns(t *testing.T) {
	t.Parallel()
	const puts = 50
	u, g := serving(t, 2)
	c := dial(t, g, nil)
	id, attempts := must(c.Grant(t.Context(), anHour)).ID, u.countSteps()
	var callers sync.WaitGroup
	for i := range puts {
		callers.Go(func() {
			if _, err := c.Put(t.Context(), fmt.Sprint("k", i), "", etcd.WithLease(id)); err != nil {
				t.Error(err)
			}
		})
	}
	if callers.Wait(); attempts() > 4*puts {
		t.Errorf("%d puts took %d attempts", puts, attempts())
	}
}

func TestATxnWithARangeDependsOnlyOnWhatItCompares(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 2)
	ctx, c := t.Context(), dial(t, g, nil)
	first := must(c.Put(ctx, "busy", "")).Header.Revision
	must(c.Put(ctx, "busy", ""))
	found := must(c.Get(ctx, "busy")).Kvs[0]
	later := client.Effect{Found: true, Created: uint64(first), Revision: uint64(found.ModRevision) + 1, Version: 3}
	for _, compare := range []etcd.Cmp{
		etcd.Compare(etcd.CreateRevision("busy"), "=", first), etcd.Compare(etcd.CreateRevision("busy"), "=", 0), etcd.Compare(etcd.Version("busy"), ">", 0),
		etcd.Compare(etcd.ModRevision("busy"), ">", first), etcd.Compare(etcd.ModRevision("busy"), "=", first), etcd.Compare(etcd.ModRevision("busy"), "=", 0),
		etcd.Compare(etcd.Version("busy"), ">", 1), etcd.Compare(etcd.Version("busy"), "<", 2), etcd.Compare(etcd.Version("busy"), ">", 9), etcd.Compare(etcd.Version("busy"), "=", 9),
	} {
		plain, withRange := must(c.Txn(ctx).If(compare).Commit()), must(c.Txn(ctx).If(compare).Then(etcd.OpGet("k", etcd.WithPrefix())).Commit())
		guard := gateway.KeepsOutcome(compare.GetCompare(), client.Effect{Found: true, Created: uint64(first), Revision: uint64(found.ModRevision), Version: 2})
		if plain.Succeeded != withRange.Succeeded || !guard.Holds(&later) {
			t.Errorf("%v gives %v, and with a range %v; its guard is %+v", compare, plain.Succeeded, withRange.Succeeded, guard)
		}
	}
}

func TestAWatchOfAKeyThatHasNotChangedResumesFromAnyRevision(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, c, ctx := door{t, g}, dial(t, g, nil), t.Context()
	d.put("gone", "")
	since := int64(d.put("lock", "")) + 1
	must(c.Delete(ctx, "gone"))
	deleted := d.put("other", "")
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history-window", Term: "1s"}, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1s"})
	eventually(t, "a watch that has missed a change is told so", func() bool {
		d.put("other", "")
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return d.send("GET", fmt.Sprint("/v1/kv/lock?revision=", deleted), nil).code == http.StatusGone && errors.Is(new(<-c.Watch(ctx, "gone", etcd.WithRev(since))).Err(), rpctypes.ErrCompacted)
	})
	watch := c.Watch(ctx, "lock", etcd.WithRev(since), etcd.WithProgressNotify())
	if got := <-watch; !got.IsProgressNotify() {
		t.Fatalf("it gets %+v", got)
	}
	must(c.Delete(ctx, "lock"))
	for got := range watch {
		if len(got.Events) == 1 && got.Events[0].Type == etcd.EventTypeDelete {
			return
		}
	}
	t.Error("it has ended without the delete")
}

// A page of a shard ends at a megabyte or two, so the lock is on a later one than the key that cannot be given back.
func TestAFullLeaseHoldsUpNoOtherOrphan(t *testing.T) {
	t.Parallel()
	u, _, other := withShardsApart(t)
	u.restoreEmpty(t, other)
	const ended, full = 1, 2
	key := func(name string) string { return referencetest.Key(u.Charter, other, name) }
	ctx, prober := t.Context(), u.Client("c2")
	for i := range 6 {
		eventually(t, "the shard serves", func() bool {
			_, err := prober.Put(ctx, []byte(key(fmt.Sprint("m", i))), make([]byte, 1<<20))
			return err == nil
		})
	}
	own := u.Client("c5")
	must(own.Put(labtest.Context(t), fmt.Appendf(nil, "%sterm/%016x", u.leases(), full), fmt.Append(nil, anHour)))
	var filling client.Txn
	var names [][]byte
	for i := range lease.MaxKeys {
		names = append(names, []byte(key(fmt.Sprint("b", i, "/"))))
		filling.Then = append(filling.Then, session.Leased(client.Action{Kind: client.Put, Key: names[i]}, full))
	}
	roll := wire.AppendList(nil, names, func(name *[]byte, b []byte) []byte { return wire.AppendBytes(b, *name) })
	filling.Then = append(filling.Then, client.Action{Kind: client.Put, Key: fmt.Appendf(nil, "%skeys/%016x", u.leases(), full), Value: roll})
	must(own.Txn(labtest.Context(t), filling))
	u.putLeased(t, "c5", key("a"), full)
	u.putLeased(t, "c5", key("z"), ended)

	cfg := u.config(t, "c1")
	c := dial(t, open(t, cfg), nil)
	eventually(t, "the lock is gone", func() bool { return must(c.Get(ctx, key("z"))).Count == 0 })
	must(c.Revoke(ctx, full))
	if awaitSweep(t, cfg); must(c.Get(ctx, key("a"))).Count != 0 {
		t.Error("the key that was set aside outlives its lease")
	}
}

func TestALockEndsOnceTheAccessRulesLetItsKeyBeDeletedAgain(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, c, ctx := door{t, g}, dial(t, g, nil), t.Context()
	id := must(c.Grant(ctx, anHour)).ID
	must(c.Put(ctx, "settle/lock", "", etcd.WithLease(id)))
	must(c.Put(ctx, "other", "", etcd.WithLease(id)))
	d.amend(u, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "settle/", Read: []string{charter.Everyone}}}})
	must(c.Revoke(ctx, id))
	if left := must(c.TimeToLive(ctx, id)).TTL; left != -1 || countOf(t, c, "other") != 0 || countOf(t, c, "settle/") != 1 {
		t.Fatalf("the lease has %d s left, or has not ended with just the key that may be deleted", left)
	}
	if _, err := c.Revoke(ctx, id); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("a second revoke gets %v", err)
	}
	d.amend(u, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "never/"}}})
	eventually(t, "the lock is free", func() bool { return countOf(t, c, "settle/") == 0 })
	eventually(t, "nothing is left of the lease", func() bool {
		return len(must(u.Client("c2").Range(ctx, client.Range{Span: reference.Prefix([]byte(u.leases()))})).Records) == 0
	})
}

// The servers go on ordering calls, and for three times the gateway's timeout answer no listing, as if they had stopped just after the commit.
func TestALockWhoseListingFailsIsNotLeftHeld(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 1)
	cfg := u.config(t, "c5")
	cfg.Timeout = 2 * time.Second
	c := dial(t, open(t, cfg), nil)
	name, try := "", 0
	eventually(t, "a lock is taken", func() bool { // on a crowded machine the commit itself may be too late
		var isSent atomic.Bool
		returnsAt := time.Now().Add(3 * cfg.Timeout)
		u.Lose(func(_ string, f frame.Frame) bool {
			if _, isCall := f.(*frame.Requests); isCall {
				isSent.Store(true)
			}
			_, isListing := f.(*frame.ClaimsAsk)
			return isListing && isSent.Load() && time.Now().Before(returnsAt)
		})
		name, try = fmt.Sprint("lock", try, "/"), try+1
		_, err := c.Txn(t.Context()).Then(etcd.OpPut(name+"me", ""), etcd.OpGet(name, etcd.WithFirstCreate()...)).Commit()
		if got := must(u.Client("c2").Get(t.Context(), []byte(name+"me"))); got.Found != (err == nil) || err != nil && strings.Contains(err.Error(), "has applied") {
			t.Fatalf("the lock is held: %t, and its caller was told %v", got.Found, err)
		}
		return err == nil
	})
}

func TestTwoFirmsThatChooseOneLeaseIDDoNotBothHoldALock(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	const id = 7
	lockAt := func(g *gateway.Gateway) *concurrency.Mutex {
		c := dial(t, g, nil)
		must(pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: anHour}))
		return concurrency.NewMutex(must(concurrency.NewSession(c, concurrency.WithLease(id))), "settle")
	}
	first, second := lockAt(g), lockAt(open(t, u.config(t, "c2")))
	must(0, errors.Join(first.TryLock(t.Context()), first.TryLock(t.Context())))
	if second.TryLock(t.Context()) == nil {
		t.Error("both hold it")
	}
}

// The servers miss a listing until its revision has expired. A recovery has the same effect at once.
func TestATxnThatNamesNoRevisionIsNeverCompacted(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, c := door{t, g}, dial(t, g, nil)
	d.put("k/1", "")
	var first atomic.Uint64
	var hasExpired atomic.Bool
	u.Lose(func(_ string, f frame.Frame) bool {
		ask, is := f.(*frame.ClaimsAsk)
		if is = is && len(ask.Query.Spans) > 0 && ask.Query.Spans[0].From == "k/"; is {
			first.CompareAndSwap(0, ask.Query.Through)
		}
		return is && !hasExpired.Load()
	})
	ended := make(chan error, 1)
	go func() {
		_, err := c.Txn(t.Context()).If(etcd.Compare(etcd.Version("k/1"), ">", 0)).Then(etcd.OpGet("k/", etcd.WithPrefix())).Commit()
		ended <- err
	}()
	eventually(t, "it lists", func() bool { return first.Load() != 0 })
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history-window", Term: "1s"}, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1s"})
	eventually(t, "that revision has expired", func() bool {
		d.put("other", "")
		return d.send("GET", fmt.Sprint("/v1/kv/other?revision=", first.Load()), nil).code == http.StatusGone
	})
	hasExpired.Store(true)
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAPutLooksForItsLeaseBeforeTheValueThatItKeeps(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	if _, err := dial(t, g, nil).Put(t.Context(), "absent", "", etcd.WithIgnoreValue(), etcd.WithLease(1)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Error(err)
	}
}
