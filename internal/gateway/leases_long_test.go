package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/client/failover"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// Three firms share a lock, while each kind of fault strikes a gateway and then a server for longer than the holders' leases.
func TestLongNoTwoHoldersPassAGuardedWriteUnderKillsPausesAndCuts(t *testing.T) {
	labtest.Long(t)
	s := labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 8}})
	m, random := s.Manifest(), rand.New(rand.NewPCG(labtest.Seed(t), 0))
	connect := func(g lab.Gateway) *etcd.Client {
		c := must(etcd.New(etcd.Config{Endpoints: []string{g.Etcd}, Logger: zap.NewNop()}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	judge := connect(m.Gateways[3])
	began := must(judge.Put(t.Context(), "count", "0 0")).Header.Revision
	ctx, cancel := context.WithCancel(t.Context())
	var turns, evictions atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for i := range 6 {
		c := connect(m.Gateways[i%3])
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				holdLock(ctx, c, &turns, &evictions)
			}
		})
	}
	cut, heal := func(name string) error { return s.Partition(name) }, func(string) error { return s.Heal() }
	for _, fault := range [][2]func(string) error{{s.Kill, s.Start}, {s.Pause, s.Resume}, {cut, heal}} {
		for _, victim := range []string{"gateway-" + m.Gateways[random.IntN(3)].Firm, m.Servers[random.IntN(4)].Name} {
			s.Must(fault[0](victim))
			time.Sleep(4 * time.Second)
			s.Must(fault[1](victim))
			seen := turns.Load()
			s.Eventually("the lock to change hands", func() error {
				if turns.Load() < seen+3 {
					return fmt.Errorf("it has not since the fault of %s", victim)
				}
				return nil
			})
		}
	}
	cancel()
	workers.Wait()
	t.Logf("%d holders, of which the guard stopped %d", turns.Load(), evictions.Load())
	checkCounts(t, judge, began)
}

// A herd is many leases, and their holder. Unlike Go's client, that gives none up while it gets no answer.
type herd struct {
	*etcd.Client
	term          time.Duration
	renewed, lost atomic.Int64
}

// keep grants some leases, and renews them on one stream three times a term, until ctx ends.
func (h *herd) keep(ctx context.Context, count int, granted func()) {
	var ids []int64
	var mu sync.Mutex
	var grants errgroup.Group
	defer grants.Wait()
	grants.Go(func() error {
		defer granted()
		for n := 0; n < count && ctx.Err() == nil; {
			if grant, err := h.Grant(ctx, int64(h.term.Seconds())); err == nil {
				mu.Lock()
				ids, n = append(ids, int64(grant.ID)), n+1
				mu.Unlock()
			}
		}
		return nil
	})
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		h.renewUntilBroken(ctx, func() []int64 {
			mu.Lock()
			defer mu.Unlock()
			return slices.Clone(ids)
		})
	}
}

func (h *herd) renewUntilBroken(ctx context.Context, ids func() []int64) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.6"))
	defer cancel()
	stream, err := pb.NewLeaseClient(h.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return
	}
	go func() {
		for ; ctx.Err() == nil; _ = lab.Sleep(ctx, h.term/3) {
			for _, id := range ids() {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv has the reason
			}
		}
	}()
	for answer, err := stream.Recv(); err == nil; answer, err = stream.Recv() {
		if h.renewed.Add(1); answer.TTL <= 0 {
			h.lost.Add(1)
		}
	}
}

// fault is how long each lasts in the next test.
const fault = 20 * time.Second

// floodVariable has this program flood some gateways, in place of its tests. In the holder's own process a flood would keep that from sending its renewals.
const floodVariable = "LEDGERWATCH_TEST_FLOOD"

func TestMain(m *testing.M) {
	if gateways := strings.Fields(os.Getenv(floodVariable)); len(gateways) > 0 {
		flood(gateways)
	} else {
		m.Run()
	}
}

// flood offers 20,000 puts a second.
func flood(gateways []string) {
	c := must(etcd.New(etcd.Config{Endpoints: gateways, DialOptions: failover.DialOptions(), Logger: zap.NewNop()}))
	ctx, cancel := context.WithTimeout(context.Background(), fault)
	defer cancel()
	var served, failed atomic.Int64
	for i := range 20_000 {
		go func() {
			for ctx.Err() == nil {
				call, end := context.WithTimeout(ctx, time.Second)
				if _, err := c.Put(call, fmt.Sprint("flood/", i%100), ""); err == nil {
					served.Add(1)
				} else {
					failed.Add(1)
				}
				<-call.Done()
				end()
			}
		}()
	}
	<-ctx.Done()
	fmt.Printf("of the flood, %d puts were served and %d failed", served.Load(), failed.Load())
}

// Each fault lasts for longer than the leases. Meanwhile three firms pass a lock round.
func TestLongTenThousandLeasesOutlastAnOverloadALostGatewayAStoppedShardAndAStalledCouncil(t *testing.T) {
	labtest.Long(t)
	const streams, each, term = 100, 100, 15 * time.Second
	s := labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 4, Clients: 1, Retention: 30 * time.Second}})
	m, second, address := s.Manifest(), s.LoadClients()[0], labtest.Address(t)
	firm := s.Charter.Named(second).Firm
	first := m.Gateways[slices.IndexFunc(m.Gateways, func(g lab.Gateway) bool { return g.Firm == s.Charter.FirmName(firm) })]
	program := must(s.Program(t.Context(), "ledgerwatch"))
	ctx, cancel := context.WithCancel(t.Context())
	var running, granting sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		said, _, err := s.Exec(ctx, program, "gateway", "--charter", s.CharterFile(), "--key", s.KeyFile(second), "--data", s.DataDir(second), "--etcd", address, "--http", labtest.Address(t))
		if ctx.Err() == nil {
			t.Errorf("the second gateway has ended: %v %s", err, said)
		}
	})

	h, judge := &herd{Client: failingOver(t, first.Etcd, address), term: term}, failingOver(t, m.Gateways[3].Etcd)
	began := must(judge.Put(ctx, "count", "0 0")).Header.Revision
	must(failingOver(t, address).Put(labtest.Context(t), "ready", ""))
	granting.Add(streams)
	for range streams {
		running.Go(func() { h.keep(ctx, each, granting.Done) })
	}
	granting.Wait()
	var turns, evictions atomic.Int64
	for _, g := range m.Gateways[1:] {
		c := failingOver(t, g.Etcd)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				holdLock(ctx, c, &turns, &evictions)
			}
		})
	}
	settle := func(after string) {
		seen, renewed := turns.Load(), h.renewed.Load()
		s.Eventually("renewals and the lock to go on after "+after, func() error {
			if turns.Load() < seen+3 || h.renewed.Load() < renewed+4*streams*each {
				return fmt.Errorf("there were %d turns and %d renewals", turns.Load()-seen, h.renewed.Load()-renewed)
			}
			return nil
		})
		if lost := h.lost.Load(); lost > 0 {
			t.Fatalf("after %s, %d renewals have found their leases ended", after, lost)
		}
	}

	flooder := exec.CommandContext(ctx, must(os.Executable()))
	flooder.Env = append(os.Environ(), floodVariable+"="+first.Etcd+" "+address)
	t.Logf("%s", must(flooder.Output()))
	settle("an overload")

	prefix := []byte(s.Charter.LeasesOf(firm))
	var members, councillors []string
	for _, id := range must(s.Client(lab.Observer).Get(ctx, prefix)).Signed().Epoch.Seats.Servers() {
		members = append(members, s.Charter.Called(id))
	}
	for _, c := range m.Councillors {
		councillors = append(councillors, c.Name)
	}
	for _, f := range []struct {
		name        string
		victims     []string
		begin, undo func(string) error
	}{
		{"a gateway's loss", []string{"gateway-" + first.Firm}, s.Kill, s.Start},
		{"a stop of the leases' shard", members, s.Pause, s.Resume},
		{"a stall of the councillors", councillors, s.Pause, s.Resume},
	} {
		for _, victim := range f.victims {
			s.Must(f.begin(victim))
		}
		time.Sleep(fault)
		for _, victim := range f.victims {
			s.Must(f.undo(victim))
		}
		settle(f.name)
	}

	// Only versions outlast the ledger's retention, so a disk levels off if renewals leave none.
	terms := client.Range{Span: reference.Prefix(append(prefix, "term/"...)), Limit: client.MaxLimit, KeysOnly: true}
	versions := func() (leases int, sum uint64) {
		for wanted, more := terms, true; more; {
			page := must(s.Client(lab.Observer).Range(ctx, wanted))
			for _, r := range page.Records {
				if !strings.Contains(string(r.Key), "/late/") { // such a notice is written only while renewals wait
					leases, sum = leases+1, sum+r.Version
				}
			}
			wanted, more = page.Next, page.More
		}
		return leases, sum
	}
	_, before := versions()
	settle("a calm")
	if leases, after := versions(); leases < streams*each || after > before {
		t.Errorf("%d leases are left, and their versions have gone from %d to %d", leases, before, after)
	}
	cancel()
	running.Wait()
	t.Logf("%d renewals, and %d holders, of which the guard stopped %d", h.renewed.Load(), turns.Load(), evictions.Load())
	checkCounts(t, judge, began)
}
