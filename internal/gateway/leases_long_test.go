package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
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
