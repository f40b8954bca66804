package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

const anHour = 3600

func countOf(t *testing.T, c *etcd.Client, prefix string) int64 {
	return must(c.Get(t.Context(), prefix, etcd.WithPrefix(), etcd.WithCountOnly())).Count
}

func TestALeaseEndsWithItsKeysThoughItsGatewayIsGone(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	first := must(gateway.Open(u.config(t, "c5")))
	stop := labtest.Background(t, first.Run)
	ctx, holder, c := t.Context(), dial(t, first, nil), dial(t, g, nil)
	const term = 5
	id := must(holder.Grant(ctx, term)).ID
	put := must(holder.Txn(ctx).Then(etcd.OpPut("k/a", "", etcd.WithLease(id)), etcd.OpPut("k/b", "", etcd.WithLease(id)), etcd.OpPut("k/c", "", etcd.WithLease(id))).Commit())
	must(holder.Put(ctx, "k/c", "no longer leased"))
	renewedAt := time.Now()
	must(holder.KeepAliveOnce(ctx, id))
	stop()
	batch := <-c.Watch(ctx, "", etcd.WithPrefix(), etcd.WithRev(put.Header.Revision), etcd.WithFilterPut())
	if took := time.Since(renewedAt); took < term*time.Second {
		t.Errorf("the lease ended %v after its renewal", took)
	}
	if e := batch.Events; len(e) != 2 || e[0].Kv.ModRevision != e[1].Kv.ModRevision {
		t.Errorf("its end was: %v", e)
	}
	if countOf(t, c, "") != 1 || must(c.TimeToLive(ctx, id)).TTL != -1 {
		t.Errorf("what is left: %v", must(c.Get(ctx, "", etcd.WithPrefix())).Kvs)
	}
}

func TestALeaseEndsThoughItsKeyIsPutAgainAndAgain(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	ctx, c := labtest.Context(t), dial(t, g, nil)
	id := must(c.Grant(ctx, lease.MinTerm)).ID
	var err error
	for err == nil {
		_, err = c.Put(ctx, "k", "", etcd.WithLease(id))
	}
	if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Fatal(err)
	}
	eventually(t, "the key is gone", func() bool { return countOf(t, c, "k") == 0 })
}

func TestOnlyItsFirmUsesALease(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "acct/", Balanced: true, Read: []string{"*"}, Write: []string{"*"}}}
	})
	ctx, c, rival := t.Context(), dial(t, g, nil), dial(t, open(t, u.config(t, "c2")), nil)
	id := must(c.Grant(ctx, anHour)).ID
	must(c.Put(ctx, "k", "", etcd.WithLease(id)))
	errorOf := func(_ any, err error) error { return err }
	for _, err := range []error{errorOf(rival.Revoke(ctx, id)), errorOf(rival.KeepAliveOnce(ctx, id)), errorOf(rival.Put(ctx, "r", "", etcd.WithLease(id)))} {
		if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Errorf("another firm: %v", err)
		}
	}
	rogue := u.Client("c3")
	records := must(rogue.Range(ctx, client.Range{Span: reference.Prefix([]byte(charter.LeasesPrefix))})).Records
	for _, r := range records {
		if _, err := rogue.Delete(ctx, r.Key); !errors.Is(err, client.ErrDenied) {
			t.Errorf("another firm's delete of %q: %v", r.Key, err)
		}
	}
	if got := must(c.Get(ctx, "", etcd.WithPrefix(), etcd.WithLimit(1))); got.More || got.Count != 1 {
		t.Errorf("etcd's listing counts the lease's records: %v", got)
	}
	if len(records) != 2 {
		t.Errorf("the lease has the records %v", records)
	}
	if _, err := c.Put(ctx, "acct/a", "0", etcd.WithLease(id)); status.Code(err) != codes.PermissionDenied {
		t.Errorf("an account with a lease: %v", err)
	}
}

func TestALeaseAndADeleteKeepToTheirLimits(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	ctx, c := t.Context(), dial(t, g, nil)
	id := must(c.Grant(ctx, anHour)).ID
	fill := func(prefix string, n int, options ...etcd.OpOption) error {
		var puts []etcd.Op
		for i := range n {
			puts = append(puts, etcd.OpPut(fmt.Sprintf("%s%0*d", prefix, lease.MaxKeyBytes/lease.MaxKeys-len(prefix), i), "", options...))
		}
		_, err := c.Txn(ctx).Then(puts...).Commit()
		return err
	}
	must(0, errors.Join(fill("k/a", lease.MaxKeys, etcd.WithLease(id)), fill("k/b", client.MaxTxnKeys)))
	if err := fill("k/c", 1, etcd.WithLease(id)); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a key too many: %v", err)
	}
	if _, err := c.Delete(ctx, "k/", etcd.WithPrefix()); status.Code(err) != codes.InvalidArgument || countOf(t, c, "k/") != lease.MaxKeys+client.MaxTxnKeys {
		t.Errorf("a delete of too many: %v", err)
	}
	must(c.Revoke(ctx, id))
	if deleted := must(c.Delete(ctx, "k/", etcd.WithPrefix())).Deleted; deleted != client.MaxTxnKeys || countOf(t, c, "") != 0 {
		t.Errorf("%d were deleted", deleted)
	}
}

func TestADeleteOfAPrefixMissesNoKeyThatIsCreatedMeanwhile(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	ctx, c := t.Context(), dial(t, g, nil)
	for round := range 20 {
		prefix := fmt.Sprint(round, "/")
		must(c.Put(ctx, prefix, ""))
		var putting sync.WaitGroup
		putting.Go(func() {
			for i := range 8 {
				must(c.Put(ctx, fmt.Sprint(prefix, i), ""))
			}
		})
		deleted := must(c.Txn(ctx).Then(etcd.OpDelete(prefix, etcd.WithPrefix())).Commit())
		putting.Wait()
		left := must(c.Get(ctx, prefix, etcd.WithPrefix())).Kvs
		if n := deleted.Responses[0].GetResponseDeleteRange().Deleted; n+int64(len(left)) != 9 || len(left) > 0 && left[0].CreateRevision <= deleted.Header.Revision {
			t.Fatalf("%d were deleted at %d, and these are left: %v", n, deleted.Header.Revision, left)
		}
	}
}

func TestAPolicyJudgesLeasesAndTheLogNamesThem(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	ctx, c := t.Context(), dial(t, g, nil)
	others := must(c.Grant(ctx, anHour)).ID
	must(c.Put(ctx, "secret", "", etcd.WithLease(others)))
	p := newProgram(t, u, `"read": ["own/"], "write": ["own/"]`)
	denies := func(_ any, err error) {
		if t.Helper(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("got %v", err)
		}
	}
	denies(p.etcd.Grant(ctx, anHour))
	denies(p.etcd.KeepAliveOnce(ctx, others))
	denies(p.etcd.Leases(ctx))
	denies(p.etcd.Txn(ctx).Then(etcd.OpPut("own/k", "", etcd.WithLease(others))).Commit())
	denies(p.etcd.Txn(ctx).If(etcd.Compare(etcd.LeaseValue("secret"), "=", 0)).Commit())
	p.grant(`"read": ["own/"], "write": ["own/"], "may": ["leases"]`)
	eventually(t, "the policy has changed", func() bool { _, err := p.etcd.Leases(ctx); return err == nil })
	denies(p.etcd.Revoke(ctx, others))
	denies(p.etcd.TimeToLive(ctx, others, etcd.WithAttachedKeys()))
	own := must(p.etcd.Grant(ctx, anHour)).ID
	must(p.etcd.Put(ctx, "own/k", "", etcd.WithLease(own)))
	must(p.etcd.Revoke(ctx, own))
	eventually(t, "the log has them", func() bool {
		log := string(must(os.ReadFile(p.log)))
		return strings.Contains(log, `"lease grant"`) && strings.Contains(log, `"lease revoke"`) && strings.Count(log, `"own/k"`) == 4
	})
}

func TestAnElectionHandsOver(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	ctx := labtest.Context(t)
	var sessions []*concurrency.Session
	for _, at := range []*gateway.Gateway{g, open(t, u.config(t, "c2"))} {
		sessions = append(sessions, must(concurrency.NewSession(dial(t, at, nil))))
	}
	first, second := concurrency.NewElection(sessions[0], "e"), concurrency.NewElection(sessions[1], "e")
	must(0, first.Campaign(ctx, "first"))
	won, seen := make(chan error), second.Observe(ctx)
	go func() { won <- second.Campaign(ctx, "second") }()
	leads := func(want string) {
		if kv := (<-seen).Kvs[0]; string(kv.Value) != want || kv.Lease == 0 {
			t.Fatalf("want %s, got %v", want, kv)
		}
	}
	leads("first")
	must(0, first.Proclaim(ctx, "still first"))
	leads("still first")
	must(0, sessions[0].Close())
	must(0, <-won)
	leads("second")
}

// Holders add to a counter by a plain get and a put that is guarded only by their lock. Some stop renewing, and write on until the guard stops them.
func TestNoTwoHoldersOfALockPassAGuardedWrite(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	gateways := []*gateway.Gateway{g, open(t, u.config(t, "c5")), open(t, u.config(t, "c2"))}
	ctx, cancel := context.WithCancel(labtest.Context(t))
	defer cancel()
	c := dial(t, g, nil)
	began := must(c.Put(ctx, "count", "0 0")).Header.Revision
	var turns, evictions atomic.Int64
	var workers sync.WaitGroup
	for i := range 6 {
		c := dial(t, gateways[i%len(gateways)], nil)
		workers.Go(func() {
			for ctx.Err() == nil {
				holdLock(ctx, c, &turns, &evictions)
			}
		})
	}
	for seat := range 2 {
		seen := turns.Load()
		u.Stop(u.member(seat))
		eventually(t, "the lock has changed hands", func() bool { return turns.Load() > seen+2 })
		u.Start(u.member(seat))
		eventually(t, "a holder has lost its lease", func() bool { return evictions.Load() > int64(seat) })
	}
	cancel()
	workers.Wait()
	checkCounts(t, c, began)
}

// checkCounts demands that each guarded write has added 1, and that none came from a holder after its successor's.
func checkCounts(t *testing.T, c *etcd.Client, began int64) {
	last := must(c.Get(t.Context(), "count")).Kvs[0]
	var count, holder int64
	for batch := range c.Watch(t.Context(), "count", etcd.WithRev(began+1)) {
		for _, e := range batch.Events {
			var n, by int64
			if must(fmt.Sscan(string(e.Kv.Value), &n, &by)); n != count+1 || by < holder {
				t.Fatalf("after %d by the holder %d came %d by %d", count, holder, n, by)
			}
			if count, holder = n, by; e.Kv.ModRevision >= last.ModRevision {
				return
			}
		}
	}
	t.Error("the watch has ended")
}

func holdLock(ctx context.Context, c *etcd.Client, turns, evictions *atomic.Int64) {
	s, err := concurrency.NewSession(c, concurrency.WithTTL(lease.MinTerm), concurrency.WithContext(ctx))
	if err != nil {
		return
	}
	defer s.Close()
	m := concurrency.NewMutex(s, "lock")
	if m.Lock(ctx) != nil {
		return
	}
	isFrozen := turns.Add(1)%5 == 0
	if isFrozen {
		s.Orphan()
	}
	isOwner := m.IsOwner()
	for i := 0; i < 3 || isFrozen; i++ {
		got, err := c.Get(ctx, "count")
		if err != nil {
			return
		}
		n := must(strconv.Atoi(strings.Fields(string(got.Kvs[0].Value))[0]))
		wrote, err := c.Txn(ctx).If(isOwner).Then(etcd.OpPut("count", fmt.Sprint(n+1, isOwner.GetCompare().GetCreateRevision()))).Commit()
		if err != nil {
			return
		} else if !wrote.Succeeded {
			evictions.Add(1)
			return
		}
	}
}

func TestToolsLockAndLease(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "etcdctl")
	_, g := serving(t, 4)
	door{t, g}.want(200, "PUT", "/v1/kv/warm", "")
	// Most commands of etcdctl 3.4 set their deadline before they read the environment, so only a flag changes it.
	out := runTool(t, "export ETCDCTL_ENDPOINTS="+g.EtcdAddress()+`
		etcdctl() { command etcdctl --command-timeout 1m --dial-timeout 1m "$@"; }
		id=$(etcdctl lease grant 600 | cut -d' ' -f2)
		etcdctl put job/1 v --lease $id; etcdctl put job/2 v
		etcdctl lease keep-alive --once $id; etcdctl lease timetolive --keys $id; etcdctl lease list; etcdctl lease revoke $id
		etcdctl lock l echo locked
		echo deleted $(etcdctl del --prefix job/)`, "sh", "-e")
	for _, want := range []string{"keepalived with TTL(600)", "attached keys([job/1])", "found 1 leases", "revoked", "locked", "deleted 1"} {
		if !strings.Contains(out, want) {
			t.Errorf("%q is missing from:\n%s", want, out)
		}
	}
}
