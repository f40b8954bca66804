package gateway_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// loseCalls has the servers miss each frame with a call that isLost picks.
func (u union) loseCalls(isLost func(*reference.Request) bool) {
	u.Lose(func(_ string, f frame.Frame) (lost bool) {
		requests, _ := f.(*frame.Requests)
		for i := 0; requests != nil && i < len(requests.Calls); i++ {
			lost = isLost(&requests.Calls[i].Request) || lost
		}
		return lost
	})
}

// The servers answer no comparison until they have been asked for all, so the Txns must all be under way at once.
func TestATxnTakesNoTurnOrRoomUntilItKnowsThatItWrites(t *testing.T) {
	t.Parallel()
	const jobs = 20
	u, g := serving(t, 1)
	ctx, c := t.Context(), dial(t, g, nil)
	id := must(c.Grant(ctx, anHour)).ID
	for i := range jobs {
		must(c.Put(ctx, fmt.Sprint("job/", i), "taken"))
	}
	var asked sync.Map
	var count, held atomic.Int64
	free := g.Usage().FreeBytes
	u.loseCalls(func(q *reference.Request) bool {
		if !bytes.HasPrefix(q.Key, []byte("job/")) {
			return false
		}
		if _, isKnown := asked.LoadOrStore(string(q.Key), true); !isKnown && count.Add(1) == jobs {
			held.Store(free - g.Usage().FreeBytes)
		}
		return count.Load() < jobs
	})
	var callers sync.WaitGroup
	for i := range jobs {
		callers.Go(func() {
			key := fmt.Sprint("job/", i)
			claim := c.Txn(ctx).If(etcd.Compare(etcd.CreateRevision(key), "=", 0))
			reply, err := claim.Then(etcd.OpPut(key, "", etcd.WithLease(id)), etcd.OpGet("job/", etcd.WithFirstCreate()...)).Else(etcd.OpGet(key)).Commit()
			if err != nil || reply.Succeeded {
				t.Errorf("the claim of %s gives %v, %v", key, reply, err)
			}
		})
	}
	if callers.Wait(); held.Load() > jobs<<20 {
		t.Errorf("%d Txns that waited for their comparisons held %d MiB", jobs, held.Load()>>20)
	}
}

func TestAskingForTheTimeToLiveTakesAWriteASecondAtMost(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	ctx, c := t.Context(), dial(t, g, nil)
	id := must(c.Grant(ctx, anHour)).ID
	var seen sync.Map
	var writes atomic.Int64
	u.loseCalls(func(q *reference.Request) bool {
		if bytes.HasSuffix(q.Key, []byte(reference.SealSuffix)) {
			if _, isKnown := seen.LoadOrStore(q.Idempotency, true); !isKnown {
				writes.Add(1)
			}
		}
		return false
	})
	began := time.Now()
	for range 200 {
		must(c.TimeToLive(ctx, id))
	}
	if most := 1 + int64(time.Since(began)/time.Second); writes.Load() > most {
		t.Errorf("that took %d writes, where %d would do", writes.Load(), most)
	}
}

// The locks' listings are lost, as at a stopped shard. Until all have been asked for, none may have begun on its lease, which takes the turn.
func TestLocksThatWaitForAStoppedShardTakeNoTurn(t *testing.T) {
	t.Parallel()
	const locks = 20
	u, g := serving(t, 1)
	c := dial(t, g, nil)
	id := must(c.Grant(t.Context(), anHour)).ID
	eventually(t, "the shard seems to serve", g.AllServe)
	var asked sync.Map
	var count atomic.Int64
	var isEarly atomic.Bool
	u.Lose(func(_ string, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.StatusAsk: // so that the shard seems stopped
			return true
		case *frame.Requests:
			isOfRoll := func(c frame.Call) bool { return bytes.Contains(c.Request.Key, []byte("keys/")) }
			if count.Load() < locks && slices.ContainsFunc(f.Calls, isOfRoll) {
				isEarly.Store(true)
			}
		case *frame.ClaimsAsk:
			if from := f.Query.Spans[0].From; strings.HasPrefix(from, "lock") {
				if _, isKnown := asked.LoadOrStore(from, true); !isKnown {
					count.Add(1)
				}
				return count.Load() < locks
			}
		}
		return false
	})
	eventually(t, "the shard seems stopped", func() bool { return !g.AllServe() })
	var callers sync.WaitGroup
	for i := range locks {
		callers.Go(func() {
			name := fmt.Sprint("lock", i, "/")
			_, _ = c.Txn(t.Context()).Then(etcd.OpPut(name+"me", "", etcd.WithLease(id)), etcd.OpGet(name, etcd.WithFirstCreate()...)).Commit()
		})
	}
	if callers.Wait(); count.Load() < locks || isEarly.Load() {
		t.Errorf("%d of %d locks have tried their listings, and that one had begun on its lease before is %t", count.Load(), locks, isEarly.Load())
	}
}

// A lease with twice the term and no holder shows that the gateways have been counting.
func TestNoGatewayEndsALeaseWhoseRenewalWaitsAtAnother(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	holdARenewalPastItsTerm(t, u, g, func(*testing.T, *etcd.Client) {})
}

func TestNoRecordOfALateRenewalOutlastsTheFirmsLeases(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	const held = 1
	release := g.HoldRenewal(held) // first, so that so short a lease cannot end before
	must(pb.NewLeaseClient(dial(t, g, nil).ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: held, TTL: 2}))
	records := func() string { return door{t, g}.want(200, "GET", "/v1/range?prefix="+charter.LeasesPrefix, "").body }
	eventually(t, "the renewal is told to be late", func() bool { return strings.Contains(records(), "term/late/") })
	release(true)
	eventually(t, "the lease ends, and leaves no record", func() bool { return !strings.Contains(records(), charter.LeasesPrefix) })
}

func holdARenewalPastItsTerm(t *testing.T, u union, g *gateway.Gateway, onceGranted func(*testing.T, *etcd.Client)) {
	ctx, c, other := t.Context(), dial(t, g, nil), dial(t, open(t, u.config(t, "c5")), nil)
	const term = 8
	must(other.Grant(ctx, anHour)) // so that it follows the leases
	held := must(c.Grant(ctx, term)).ID
	release := g.HoldRenewal(int64(held))
	dead := must(c.Grant(ctx, 2*term)).ID
	onceGranted(t, c)
	exists := func(id etcd.LeaseID) bool {
		return slices.ContainsFunc(must(other.Leases(ctx)).Leases, func(l etcd.LeaseStatus) bool { return l.ID == id })
	}
	eventually(t, "the dead holder's lease ends", func() bool { return !exists(dead) })
	if !exists(held) {
		t.Fatal("the other has ended too")
	}
	release(true)
	eventually(t, "it ends once nobody renews it", func() bool { return !exists(held) })
}

// The notice that would tell the firm's other gateway is denied.
func TestAtTheQuotaNoGatewayEndsALeaseWhoseRenewalWaitsAtAnother(t *testing.T) {
	t.Parallel()
	u, g := withQuota(t, reference.NewestRules)
	holdARenewalPastItsTerm(t, u, g, useUpQuota)
}

// They are too many to be stamped one by one.
func TestAtTheQuotaNoGatewayEndsAnyOfManyLeasesWhoseRenewalsWaitAtAnother(t *testing.T) {
	t.Parallel()
	u, g := withQuota(t, reference.NewestRules)
	ctx, c, other := t.Context(), dial(t, g, nil), dial(t, open(t, u.config(t, "c5")), nil)
	const term, many = 8, 100
	must(other.Grant(ctx, anHour)) // so that it follows the leases
	var granting sync.WaitGroup
	var releases []func(bool)
	for id := range int64(many) {
		releases = append(releases, g.HoldRenewal(1+id)) // first, so that none ends while the others are granted
		granting.Go(func() {
			must(pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1 + id, TTL: term}))
		})
	}
	granting.Wait()
	useUpQuota(t, c)
	count := func() int { return len(must(other.Leases(ctx)).Leases) }
	for range 2 * term {
		if time.Sleep(time.Second); count() != 1+many {
			t.Fatal("some have ended")
		}
	}
	for _, release := range releases {
		release(true)
	}
	eventually(t, "they end once nobody renews them", func() bool { return count() == 1 })
}
