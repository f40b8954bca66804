package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const (
	leasedPrefix  = unrecorded + "leased/"
	guardedPrefix = unrecorded + "guarded/"
	sweptPrefix   = unrecorded + "swept/"
	// The lock has no tag, so its keys lie on every shard. Those of the election lie on one.
	theLock     = unrecorded + "lock"
	theElection = unrecorded + "{election}"

	sessionTerm = 2               // seconds
	briefly     = 2 * time.Second // for a call whose caller has other things to do
)

// leaseRogues could backdate a lock's key, hide a renewal or a key from a listing, or falsify the end of a lease.
var leaseRogues = []string{"freeze-clock", "omit-key", "false-vote"}

// leaseScenarios use etcd's leases, locks, elections and deletes of a range under each kind of fault, and beside some rogues.
func leaseScenarios(lies []behaviour) []scenario {
	all := []scenario{
		{name: "crashes", script: withLeases(crashes, crashOfAll)},
		{name: "pauses", script: withLeases(pause, gatewayFaults)},
		{name: "cuts", script: withLeases(partitions(), partitions("--one-way"))},
		{name: "storm", script: withLeases(storm)},
		{name: "amendments", firms: 6, shards: 4, seatsChange: true, script: withLeases(stormOfAmendments)},
		{name: "lulls", firms: 4, shards: 32, script: withLeases(inLulls(killOne, cutOne(), restartAll))},
		{name: "clocks", firms: 4, flags: everyClock, script: withLeases(clocksLeap)},
	}
	for _, b := range lies {
		if slices.Contains(leaseRogues, b.Name) { // among four firms, it leads a quarter of the shards
			all = append(all, scenario{name: b.Name, firms: 4, shards: 8, rogue: b.Name, script: withLeases(scriptFor(b))})
		}
	}
	for i := range all {
		all[i].name, all[i].mix = "lease-"+all[i].name, mix{rate: 60}
	}
	return all
}

// clocksLeap sets the wall clocks of the gateways, and then those of everything, far ahead and back.
func clocksLeap(t *trial) {
	for _, nodes := range [][]string{t.gatewayNames(), slices.Concat(t.gatewayNames(), t.councillors(), t.names())} {
		for _, ahead := range []time.Duration{time.Hour, 0} {
			t.setAhead(ahead, nodes...)
			t.pass(6)
		}
	}
}

// A leasing is what the users of leases were told. leasejudge.go judges it.
type leasing struct {
	t *trial

	mu      sync.Mutex
	leases  []*lease
	guards  []guard
	sweeps  int
	missed  []string // deletes of a range that did not take just its keys
	stopped int      // guarded writes whose guards failed
}

// withLeases plays some scripts beside users of leases. It goes on until those have met all that the judge is to rule on.
func withLeases(scripts ...func(*trial)) func(*trial) {
	return func(t *trial) {
		l := &leasing{t: t}
		jobs := []func(context.Context, *rand.Rand){paced(5, l.litter), repeated(l.sweep)}
		for i := range 8 {
			jobs = append(jobs, repeated(l.rent), repeated(func(running context.Context, rng *rand.Rand) {
				l.hold(running, []string{theLock, theElection}[i%2], rng)
			}))
		}
		stop := t.together(jobs...)
		t.pass(3)
		for _, script := range scripts {
			script(t)
			t.mend()
		}
		t.reach("leases have expired, a guard has stopped a former holder, and a range has been deleted", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.stopped > 0 && l.sweeps > 0 && slices.ContainsFunc(l.leases, (*lease).hasExpired)
		})
		since := t.now()
		for _, name := range []string{theLock, theElection} {
			t.rule(oneHolder, t.within(minute, func() bool { return l.hasPassed(name, since) }), "nobody has held %s since the faults ended", name)
		}
		stop()
		l.close()
	}
}

func repeated(job func(context.Context, *rand.Rand)) func(context.Context, *rand.Rand) {
	return func(running context.Context, rng *rand.Rand) {
		for sleep(running, 100*time.Millisecond) {
			job(running, rng)
		}
	}
}

// rent takes a lease, gives it keys and renews it for a while. It then revokes or abandons it, and looks on until it has ended.
func (l *leasing) rent(running context.Context, rng *rand.Rand) {
	t, two := l.t, rng.Perm(len(l.t.gateways))
	own, foreign := t.gateways[two[0]].client, t.gateways[two[1]].client
	x := &lease{term: time.Duration(2+rng.IntN(4)) * time.Second, renewed: t.now()}
	// try makes a call on the lease, and notes if the answer says that it has ended.
	try := func(call func(context.Context) error) bool {
		ctx, cancel := context.WithTimeout(running, briefly)
		defer cancel()
		err := call(ctx)
		if errors.Is(err, rpctypes.ErrLeaseNotFound) && x.ended == 0 {
			x.ended = t.now()
		}
		return err == nil
	}
	if !try(func(ctx context.Context) error {
		granted, err := own.Grant(ctx, int64(x.term/time.Second))
		if err == nil {
			x.id = granted.ID
		}
		return err
	}) {
		return
	}
	for _, key := range numbered(fmt.Sprintf("%s%x/", leasedPrefix, x.id), 3) {
		if try(func(ctx context.Context) error { _, err := own.Put(ctx, key, "1", etcd.WithLease(x.id)); return err }) {
			x.keys = append(x.keys, key)
		}
	}
	try(func(ctx context.Context) error {
		_, err := foreign.Revoke(ctx, x.id)
		x.isStolen = err == nil
		return nil
	})
	renewals, revokes := rng.IntN(6), rng.IntN(4) == 0
	for x.ended == 0 && len(x.keys) > 0 && sleep(running, 200*time.Millisecond) {
		switch sent := t.now(); {
		case sent < x.renewed+x.term/2:
		case renewals > 0:
			if try(func(ctx context.Context) error { _, err := own.KeepAliveOnce(ctx, x.id); return err }) {
				x.renewed, renewals = sent, renewals-1
			}
		case revokes && x.revoked == 0:
			x.revoked = sent
			try(func(ctx context.Context) error { _, err := own.Revoke(ctx, x.id); return err })
		}
		try(func(ctx context.Context) error {
			got, err := pick(rng, t.gateways).client.Get(ctx, pick(rng, x.keys))
			if err == nil && len(got.Kvs) == 0 {
				return rpctypes.ErrLeaseNotFound
			}
			return err
		})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leases = append(l.leases, x)
}

// hold takes the lock or wins the election, and makes guarded writes. One holder in four stops renewing its lease,
// as if it were paused, and writes on until its guard fails.
func (l *leasing) hold(running context.Context, name string, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(running, callTimeout)
	defer cancel()
	client := pick(rng, l.t.gateways).client
	session, err := concurrency.NewSession(client, concurrency.WithTTL(sessionTerm), concurrency.WithContext(ctx))
	if err != nil {
		return
	}
	defer session.Close()
	key, isOwner, err := acquire(ctx, session, name)
	writes := 3
	if rng.IntN(4) == 0 {
		session.Orphan()
		writes = 100
	}
	for ; err == nil && writes > 0 && sleep(ctx, 100*time.Millisecond); writes-- {
		g := guard{lock: name, holder: key, Span: Span{Start: l.t.now()}}
		var resp *etcd.TxnResponse
		if resp, err = client.Txn(ctx).If(isOwner).Then(etcd.OpPut(guardedPrefix+name, key)).Commit(); err != nil {
			return
		}
		g.End, g.rev, g.passed = l.t.now(), resp.Header.Revision, resp.Succeeded
		l.mu.Lock()
		if l.guards = append(l.guards, g); !g.passed {
			l.stopped, writes = l.stopped+1, 0
		}
		l.mu.Unlock()
	}
}

// acquire waits for its turn by etcd's own package. It returns the holder's key, and the guard for its writes.
func acquire(ctx context.Context, session *concurrency.Session, name string) (key string, isOwner etcd.Cmp, err error) {
	done := make(chan error, 1) // that package cleans up with no deadline
	mutex, election := concurrency.NewMutex(session, name), concurrency.NewElection(session, name)
	go func() {
		if name == theLock {
			done <- mutex.Lock(ctx)
		} else {
			done <- election.Campaign(ctx, "me")
		}
	}()
	select {
	case <-ctx.Done():
		return "", isOwner, ctx.Err()
	case err = <-done:
	}
	if name == theLock {
		return mutex.Key(), mutex.IsOwner(), err
	}
	return election.Key(), etcd.Compare(etcd.CreateRevision(election.Key()), "=", election.Rev()), err
}

func (l *leasing) hasPassed(lock string, since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.guards, func(g guard) bool { return g.lock == lock && g.passed && g.Start > since })
}

// litter puts one of so few keys that a delete of them all is never too large.
func (l *leasing) litter(_ int, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(l.t.ctx, briefly)
	defer cancel()
	_, _ = pick(rng, l.t.gateways).client.Put(ctx, fmt.Sprint(sweptPrefix, rng.IntN(100)), "1") // the sweeper goes by what it finds
}

// sweep deletes that range, and reads it as it was at that revision and just before.
func (l *leasing) sweep(running context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(running, callTimeout)
	defer cancel()
	sleep(ctx, time.Second)
	deleted, err := pick(rng, l.t.gateways).client.Delete(ctx, sweptPrefix, etcd.WithPrefix())
	if err != nil {
		return
	}
	at := deleted.Header.Revision
	countAt := func(rev int64) (int64, error) {
		got, err := pick(rng, l.t.gateways).client.Get(ctx, sweptPrefix, etcd.WithPrefix(), etcd.WithRev(rev))
		if err != nil {
			return 0, err
		}
		return int64(len(got.Kvs)), nil
	}
	before, err := countAt(at - 1)
	left, failure := countAt(at)
	if err != nil || failure != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sweeps++; left > 0 || deleted.Deleted > 0 && before != deleted.Deleted {
		l.missed = append(l.missed, fmt.Sprintf("a delete at revision %d took %d keys of %d, and left %d", at, deleted.Deleted, before, left))
	}
}

// close waits for every lease to end, reads the histories of their keys, and gives the verdicts.
func (l *leasing) close() {
	t := l.t
	var left []string
	t.within(minute, func() bool { left = l.leftOver(); return left == nil })
	if t.rule(leasesExact, left == nil, "60 s after the last renewal, these are left: %q", left); left != nil {
		return
	}
	histories := map[string][]Version{}
	for _, x := range l.leases {
		for _, key := range x.keys {
			histories[key] = t.versionsOf(key)
		}
	}
	for _, g := range l.guards {
		if histories[g.holder] == nil {
			histories[g.holder] = t.versionsOf(g.holder)
		}
	}
	early, rivals := judgeLeases(l.leases, histories), judgeGuards(l.guards, histories)
	t.rule(leasesExact, early == nil, "%d leases %q", len(l.leases), early[:min(3, len(early))])
	t.rule(oneHolder, rivals == nil, "%d guarded writes, of which %d were stopped %q", len(l.guards), l.stopped, rivals[:min(3, len(rivals))])
	t.rule(rangeDeleted, l.missed == nil, "%d deletes %q", l.sweeps, l.missed[:min(3, len(l.missed))])
}

// leftOver names the leases that some firm still has, and the keys that had one.
func (l *leasing) leftOver() (left []string) {
	ctx, cancel := context.WithTimeout(l.t.ctx, callTimeout)
	defer cancel()
	for _, g := range l.t.gateways {
		if all, err := g.client.Leases(ctx); err != nil || len(all.Leases) > 0 {
			left = append(left, fmt.Sprintf("leases of %s: %v, %v", g.Firm, all, err))
		}
	}
	all, err := l.t.lastGateway().kv.Range(ctx, &pb.RangeRequest{Key: []byte(unrecorded), RangeEnd: []byte(etcd.GetPrefixRangeEnd(unrecorded))})
	if err != nil {
		return append(left, err.Error())
	}
	for _, kv := range all.Kvs {
		if key := string(kv.Key); !strings.HasPrefix(key, guardedPrefix) && !strings.HasPrefix(key, sweptPrefix) {
			left = append(left, key)
		}
	}
	return left
}

// versionsOf returns the history of a key that is not in the record, oldest first.
func (t *trial) versionsOf(key string) []Version {
	c := &Call{Key: key}
	if !t.within(minute, func() bool { t.lastGateway().history(t.ctx, c, t.valueOf); return c.answered() }) {
		must(fmt.Errorf("there is no history: %v", c))
	}
	return c.Versions
}
