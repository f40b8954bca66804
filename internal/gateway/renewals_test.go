package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// renew sends one renewal as etcd's Go client does, but only once.
func renew(ctx context.Context, c *etcd.Client, id etcd.LeaseID) (ttl int64, err error) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.6"))
	defer cancel()
	stream, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return 0, err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv has the reason
	renewed, err := stream.Recv()
	return renewed.GetTTL(), err
}

func TestALeaseIsRenewedWhileAPutWithItWaitsForAStoppedShard(t *testing.T) {
	t.Parallel()
	u, _, far := withShardsApart(t)
	u.AwaitHome()
	ctx, c, key := labtest.Context(t), dial(t, open(t, u.config(t, "c1")), nil), referencetest.Key(u.Charter, far, "k")
	id := must(c.Grant(ctx, anHour)).ID
	must(c.Put(ctx, key, "", etcd.WithLease(id)))
	var hasLeft atomic.Bool
	u.Lose(func(server string, f frame.Frame) bool { // that shard stops when the next put reaches it
		if members := u.Charter.Home(far); !slices.Contains(members[:], u.Charter.Named(server).ID) {
			return false
		}
		if f, ok := f.(*frame.Requests); ok && slices.ContainsFunc(f.Calls, func(q frame.Call) bool { return q.Request.Step != nil && q.Request.Step.Prepare }) {
			hasLeft.Store(true)
		}
		return hasLeft.Load()
	})
	defer u.Lose(func(string, frame.Frame) bool { return false })
	go c.Put(ctx, key, "", etcd.WithLease(id))
	eventually(t, "the put is under way", hasLeft.Load)
	for range 50 {
		if ttl, err := renew(ctx, c, id); ttl != anHour {
			t.Fatalf("a renewal gives %d s, and %v", ttl, err)
		}
	}
}

// The gateway would hold a renewal for longer than this test waits.
func TestAGatewayThatIsCutOffEndsAStreamOfRenewals(t *testing.T) {
	t.Parallel()
	for name, lost := range losses {
		t.Run(name, func(t *testing.T) {
			u := union{labtest.InProcess(t, 4, 4, 5, 1)}
			cfg, cut := u.severable(t, "c5")
			cfg.Timeout = 2 * patience
			c := dial(t, open(t, cfg), nil)
			id := must(c.Grant(t.Context(), anHour)).ID
			cut(lost(u.Charter))
			eventually(t, "a renewal is sent away", func() bool {
				began := time.Now()
				_, err := renew(t.Context(), c, id)
				return status.Code(err) == codes.Unavailable && time.Since(began) < patience
			})
		})
	}
}

func TestALeaseStandsStillWhileItsGatewayLacksTheCouncillors(t *testing.T) {
	t.Parallel()
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	cfg, cut := u.severable(t, "c5")
	g := open(t, cfg)
	c, other := dial(t, g, nil), u.Client("c2")
	const term = 5 * lease.MinTerm
	id := must(c.Grant(t.Context(), term)).ID
	must(c.Put(t.Context(), "k", "", etcd.WithLease(id)))
	cut(u.Charter.Councillors())
	eventually(t, "it cannot write", func() bool { return g.Handicap() != "" })
	time.Sleep((term + 2) * time.Second) // for the lease to run out, if it does
	back := time.Now()
	cut(nil)
	eventually(t, "the lease ends", func() bool { return !must(other.Get(t.Context(), []byte("k"))).Found })
	if took := time.Since(back); took < (term-3)*time.Second {
		t.Errorf("its holder had %v to renew it", took)
	}
}

func TestRenewalsNeedNoDiskOfTheGateways(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	id, disk := must(dial(t, sound, nil).Grant(t.Context(), anHour)).ID, hangingArchive{released: make(chan struct{})}
	cfg := u.config(t, "c5")
	cfg.Archive = disk
	g := open(t, cfg)
	defer close(disk.released)
	c := dial(t, g, nil)
	go c.Put(t.Context(), "k", "")
	eventually(t, "it sends writes away", func() bool { return g.Handicap() != "" })
	if ttl, err := renew(labtest.Context(t), c, id); ttl != anHour {
		t.Errorf("a renewal gives %d s, and %v", ttl, err)
	}
}

func withQuota(t *testing.T, rules uint16) (union, *gateway.Gateway) {
	u := union{labtest.InProcess(t, 4, 4, 5, 1, func(d *charter.Draft) { d.Rules = rules })}
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
	return u, open(t, u.config(t, "c1"))
}

// useUpQuota leaves a firm no room in the only shard.
func useUpQuota(t *testing.T, c *etcd.Client) {
	must(c.Put(t.Context(), "large", strings.Repeat("v", reference.MaxValue)))
	if _, err := c.Put(t.Context(), "more", ""); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("a further put gets %v", err)
	}
}

// The firm's other gateway sees none of the renewals, and has to ask.
func TestRenewalsLeaveNoVersionAndNeedNoQuota(t *testing.T) {
	t.Parallel()
	u, g := withQuota(t, reference.NewestRules)
	first := must(gateway.Open(u.config(t, "c5")))
	stop := labtest.Background(t, first.Run)
	ctx, holder, c := t.Context(), dial(t, first, nil), dial(t, g, nil)
	const term = 8
	dead, grant := must(c.Grant(ctx, term)).ID, must(holder.Grant(ctx, term))
	must(holder.Txn(ctx).Then(etcd.OpPut("held", "", etcd.WithLease(grant.ID)), etcd.OpPut("dead", "", etcd.WithLease(dead))).Commit())
	useUpQuota(t, c)
	var renewedAt time.Time
	keepUntil := func(what string, holds func() bool) {
		eventually(t, what, func() bool {
			renewedAt = time.Now()
			if ttl, err := renew(ctx, holder, grant.ID); ttl != term {
				t.Fatalf("a renewal gives %d s, and %v", ttl, err)
			}
			return holds()
		})
	}
	keepUntil("the lease that nobody renews has ended", func() bool { return countOf(t, c, "dead") == 0 })
	keepUntil("the other gateway tells of the renewals", func() bool { return must(c.TimeToLive(ctx, grant.ID)).TTL >= term/2 })
	key := fmt.Appendf(nil, "%sterm/%016x", u.Charter.LeasesOf(0), grant.ID)
	if got := must(u.Client("c2").Get(ctx, key)); got.Revision != uint64(grant.Revision) {
		t.Errorf("its record is at version %d", got.Version)
	}
	keepUntil("it is renewed once more", func() bool { return true })
	stop()
	eventually(t, "the lease ends", func() bool { return countOf(t, c, "held") == 0 })
	if took := time.Since(renewedAt); took < term*time.Second {
		t.Errorf("it ended %v after its renewal", took)
	}
}

func TestUnderRules5ALeaseStandsStillWhileTheQuotaDeniesRenewals(t *testing.T) {
	t.Parallel()
	u, g := withQuota(t, charter.FifthRules)
	c := dial(t, g, nil)
	const term = 8
	id := must(c.Grant(t.Context(), term)).ID
	must(c.Put(t.Context(), "k", "", etcd.WithLease(id)))
	useUpQuota(t, c)
	time.Sleep((term + 4) * time.Second) // for the lease to run out, if it does
	if countOf(t, c, "k") == 0 {
		t.Fatal("it has ended")
	}
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "0"})
	eventually(t, "it ends once it could have been renewed", func() bool { return countOf(t, c, "k") == 0 })
}

// The answers are far more than the holder's window takes.
func TestALeaseEndsThoughItsHolderReadsNoAnswer(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	ctx, c := t.Context(), dial(t, g, nil)
	const window, renewals = 1 << 16, 8000
	conn := must(grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(window)))
	defer conn.Close()
	id, stream := must(c.Grant(ctx, 5)).ID, must(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))
	for range renewals {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv tells of any failure
	}
	eventually(t, "the lease ends", func() bool { return len(must(c.Leases(ctx)).Leases) == 0 })
	var err error
	for answers := 0; answers < renewals && err == nil; answers++ {
		_, err = stream.Recv()
	}
	if err != nil && status.Code(err) != codes.Unavailable { // a renewal may be refused, which ends its stream
		t.Error(err)
	}
}

// The quota denies the write that would mark its record for stamps.
func TestALeaseThatWasAtTheQuotaUnderRules5IsRenewedAndEndsUnderRules6(t *testing.T) {
	t.Parallel()
	u, g := withQuota(t, charter.FifthRules)
	ctx, c, other := t.Context(), dial(t, g, nil), dial(t, open(t, u.config(t, "c5")), nil)
	must(other.Grant(ctx, anHour)) // so that it follows the leases
	const term = 8
	held := must(c.Grant(ctx, term)).ID
	release := g.HoldRenewal(int64(held))
	must(c.Put(ctx, "held", "", etcd.WithLease(held)))
	useUpQuota(t, c)
	door{t, g}.amend(u, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "6"})
	var renewedAt time.Time
	eventually(t, "a renewal is taken", func() bool {
		renewedAt = time.Now()
		ttl, _ := renew(ctx, c, held)
		return ttl == term
	})
	release(false)
	eventually(t, "the lease ends", func() bool { return countOf(t, c, "held") == 0 })
	if took := time.Since(renewedAt); took < term*time.Second {
		t.Errorf("it ended %v after its renewal", took)
	}
}

// The others would keep the gateway's places for endings for longer than this test waits.
func TestALeaseEndsThoughManyOthersWaitForAStoppedShard(t *testing.T) {
	t.Parallel()
	u, home, far := withShardsApart(t)
	u.AwaitHome()
	ctx, own := t.Context(), u.Client("c5")
	// plant makes leases of the shortest term, each of which lists a key.
	plant := func(first, count int, key string) {
		var txn client.Txn
		roll := wire.AppendList(nil, [][]byte{[]byte(key)}, func(key *[]byte, b []byte) []byte { return wire.AppendBytes(b, *key) })
		for id := first; id < first+count; id++ {
			txn.Then = append(txn.Then,
				client.Action{Kind: client.Put, Key: fmt.Appendf(nil, "%sterm/%016x", u.leases(), id), Value: fmt.Append(nil, lease.MinTerm)},
				client.Action{Kind: client.Put, Key: fmt.Appendf(nil, "%skeys/%016x", u.leases(), id), Value: roll})
		}
		must(own.Txn(labtest.Context(t), txn))
	}
	for first := 1; first < 1500; first += 60 {
		plant(first, 60, referencetest.Key(u.Charter, far, "worker"))
	}
	for _, id := range u.Charter.Home(far) {
		u.Stop(u.Charter.Called(id))
	}
	c := dial(t, open(t, u.config(t, "c1")), nil)
	const first, locks = 10_000, 10
	plant(first, locks, referencetest.Key(u.Charter, home, "lock"))
	eventually(t, "the locks' leases have ended", func() bool {
		for id := first; id < first+locks; id++ {
			if left, err := c.TimeToLive(ctx, etcd.LeaseID(id)); err != nil || left.TTL != -1 {
				return false
			}
		}
		return true
	})
}

// As behind a million leases that have ended, no listing that begins at the first has the time to get past the tenth.
func TestALeaseEndsThoughListingTheLeasesTakesLong(t *testing.T) {
	t.Parallel()
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	own, term := u.Client("c5"), func(id int) []byte { return fmt.Appendf(nil, "%sterm/%016x", u.leases(), id) }
	const last = 100
	for id := 1; id <= last; id++ {
		must(own.Put(labtest.Context(t), term(id), fmt.Append(nil, lease.MinTerm)))
		if id < last {
			must(own.Delete(labtest.Context(t), term(id)))
		}
	}
	u.Lose(func(_ string, f frame.Frame) bool {
		ask, ok := f.(*frame.ClaimsAsk)
		if !ok || len(ask.Query.Spans) == 0 || ask.Query.Changes {
			return false
		}
		ask.Parts[0].Lines = 0
		return ask.Query.Spans[0].From < string(term(10)) && ask.Parts[0].Start > string(term(10))
	})
	open(t, u.config(t, "c1"))
	eventually(t, "the last lease has ended", func() bool { return !must(own.Get(t.Context(), term(last))).Found })
}
