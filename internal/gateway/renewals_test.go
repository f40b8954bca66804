package gateway_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference/referencetest"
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
