package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
)

func compares(t *testing.T, c *etcd.Client) {
	ctx := t.Context()
	created, revision := must(c.Put(ctx, "c", "a")).Header.Revision, must(c.Put(ctx, "c", "b")).Header.Revision
	value, version, mod := etcd.Value("c"), etcd.Version("c"), etcd.ModRevision("c")
	for i, test := range []struct {
		holds    bool
		compares []etcd.Cmp
	}{
		{true, nil},
		{true, []etcd.Cmp{etcd.Compare(value, "=", "b"), etcd.Compare(value, ">", "a"), etcd.Compare(value, "!=", "")}},
		{true, []etcd.Cmp{etcd.Compare(version, "=", 2), etcd.Compare(etcd.CreateRevision("c"), "=", created), etcd.Compare(mod, "<", revision+1)}},
		{false, []etcd.Cmp{atRevision("c", revision), etcd.Compare(value, "<", "b")}},
		{false, []etcd.Cmp{etcd.Compare(version, ">", 2)}},
		{false, []etcd.Cmp{etcd.Compare(etcd.Value("absent"), "!=", "b")}},
	} {
		if got := must(c.Txn(ctx).If(test.compares...).Commit()); got.Succeeded != test.holds {
			t.Errorf("comparison %d: %v", i, got)
		}
	}
	// The revision is right, but that must not let the write through.
	for _, also := range []etcd.Cmp{etcd.Compare(value, "=", "a"), etcd.Compare(mod, "<", revision), etcd.Compare(version, "=", 0)} {
		if got := must(c.Txn(ctx).If(atRevision("c", revision), also).Then(etcd.OpDelete("c")).Commit()); got.Succeeded {
			t.Fatalf("under a false second comparison: %v", got)
		}
	}
	get := etcd.OpGet("c")
	got := must(c.Txn(ctx).If(etcd.Compare(value, "=", "a")).Then(etcd.OpDelete("c")).Else(get, etcd.OpPut("c", "else", etcd.WithPrevKV()), get).Commit())
	before, previous, after := got.Responses[0].GetResponseRange().Kvs[0], got.Responses[1].GetResponsePut().PrevKv, got.Responses[2].GetResponseRange().Kvs[0]
	if got.Succeeded || before.ModRevision != revision || string(previous.Value) != "b" || after.String() != must(c.Get(ctx, "c")).Kvs[0].String() {
		t.Errorf("gets around a write on failure: %v", got)
	}
	if first, again := must(c.Delete(ctx, "c", etcd.WithPrevKV())), must(c.Delete(ctx, "c", etcd.WithPrevKV())); first.PrevKvs[0].String() != after.String() || len(again.PrevKvs) > 0 {
		t.Errorf("deleting twice with prev_kv: %v, then %v", first, again)
	}
}

// A plain swap takes a way of its own. It must answer as one does that asks for a receipt, which is a transaction.
func swapsAnswerAsTransactions(t *testing.T, c *etcd.Client) {
	const longAgo = 2
	ways := map[string]context.Context{"plain": t.Context(), "receipted": metadata.AppendToOutgoingContext(t.Context(), gateway.ReceiptMetadata, "true")}
	for key, ctx := range ways {
		swap := func(succeeds bool, same etcd.Cmp, write etcd.Op) *etcd.TxnResponse {
			t.Helper()
			got := must(c.Txn(ctx).If(same).Then(write).Else(etcd.OpGet(key)).Commit())
			now := must(c.Get(ctx, key)).Kvs
			if got.Succeeded != succeeds || !succeeds && fmt.Sprint(got.Responses[0].GetResponseRange().Kvs) != fmt.Sprint(now) {
				t.Fatalf("the %s swap gave %v, and the key is %v", key, got, now)
			}
			return got
		}
		absent, never := etcd.Compare(etcd.CreateRevision(key), "=", 0), etcd.OpPut(key, "never")
		swap(false, atRevision(key, longAgo), never)
		first := swap(true, absent, etcd.OpPut(key, "a")).Header.Revision
		second := swap(true, atRevision(key, first), etcd.OpPut(key, "b")).Header.Revision
		for _, stale := range []etcd.Cmp{absent, atRevision(key, first), atRevision(key, longAgo), atRevision(key, second+1)} {
			if kv := swap(false, stale, never).Responses[0].GetResponseRange().Kvs[0]; string(kv.Value) != "b" || kv.ModRevision != second {
				t.Errorf("the %s swap has lost to %v", key, kv)
			}
		}
		if got := swap(true, atRevision(key, second), etcd.OpDelete(key)); got.Responses[0].GetResponseDeleteRange().Deleted != 1 {
			t.Errorf("the %s delete gave %v", key, got)
		}
		swap(false, atRevision(key, second), never)
	}
}

// Every value is replaced exactly once, so the previous values and the last are all that were written.
func prevKVIsAtomic(t *testing.T, clients ...*etcd.Client) {
	const writers = 24
	written, replaced := []string{""}, make([]string, writers)
	var wg sync.WaitGroup
	for i := range writers {
		written = append(written, fmt.Sprint(i))
		wg.Go(func() {
			replaced[i] = string(must(clients[i%len(clients)].Put(t.Context(), "p", fmt.Sprint(i), etcd.WithPrevKV())).PrevKv.GetValue())
		})
	}
	wg.Wait()
	replaced = append(replaced, string(must(clients[0].Get(t.Context(), "p")).Kvs[0].Value))
	if !slices.Equal(slices.Sorted(slices.Values(written)), slices.Sorted(slices.Values(replaced))) {
		t.Errorf("replaced %q", replaced)
	}
}

// counts has every way of adding one to a number race with the others.
func counts(t *testing.T, clients ...*etcd.Client) {
	const each = 3
	ctx, next := t.Context(), func(number string) string { return fmt.Sprint(must(strconv.Atoi(number)) + 1) }
	var ways []func(*etcd.Client) bool
	for _, level := range []concurrency.Isolation{concurrency.SerializableSnapshot, concurrency.Serializable, concurrency.RepeatableReads} {
		ways = append(ways, func(c *etcd.Client) bool {
			return must(concurrency.NewSTM(c, func(s concurrency.STM) error {
				s.Put("count", next(s.Get("count")))
				return nil
			}, concurrency.WithIsolation(level))).Succeeded
		})
	}
	for _, byValue := range []bool{false, true} {
		ways = append(ways, func(c *etcd.Client) bool {
			kv := must(c.Get(ctx, "count")).Kvs[0]
			same := etcd.Compare(etcd.Version("count"), "=", kv.Version)
			if byValue {
				same = etcd.Compare(etcd.Value("count"), "=", string(kv.Value))
			}
			return must(c.Txn(ctx).If(same).Then(etcd.OpPut("count", next(string(kv.Value)))).Commit()).Succeeded
		})
	}
	ways = append(ways, func(c *etcd.Client) bool { // as Kubernetes does
		for kv := must(c.Get(ctx, "count")).Kvs[0]; ; {
			got := must(c.Txn(ctx).If(atRevision("count", kv.ModRevision)).Then(etcd.OpPut("count", next(string(kv.Value)))).Else(etcd.OpGet("count")).Commit())
			if got.Succeeded {
				return true
			}
			lost := kv
			if kv = got.Responses[0].GetResponseRange().Kvs[0]; kv.ModRevision <= lost.ModRevision || got.Header.Revision < kv.ModRevision {
				t.Errorf("a swap of %v has lost to %v", lost, got)
			}
		}
	})
	must(clients[0].Put(ctx, "count", "0"))
	var wg sync.WaitGroup
	for _, add := range ways {
		for _, c := range clients {
			wg.Go(func() {
				for done := 0; done < each; {
					if add(c) {
						done++
					}
				}
			})
		}
	}
	wg.Wait()
	want := len(ways) * len(clients) * each
	if kv := must(clients[0].Get(ctx, "count")).Kvs[0]; string(kv.Value) != fmt.Sprint(want) || kv.Version != int64(want+1) {
		t.Errorf("after %d increments: %v", want, kv)
	}
}

// transfers is etcd's own example of STM, with rivals. No transfer sees money that is made or lost.
func transfers(t *testing.T, clients ...*etcd.Client) {
	const accounts, each = 3, 3
	account := func(n int) string { return fmt.Sprint("bank/", n%accounts) }
	// One transaction opens them all. Shards' clocks differ, so after three puts an STM could first read at a revision between two.
	var opening []etcd.Op
	for n := range accounts {
		opening = append(opening, etcd.OpPut(account(n), "100"))
	}
	must(clients[0].Txn(t.Context()).Then(opening...).Commit())
	var wg sync.WaitGroup
	for n := range accounts {
		wg.Go(func() {
			for range each {
				must(concurrency.NewSTM(clients[n%len(clients)], func(s concurrency.STM) error {
					balance := func(n int) int { return must(strconv.Atoi(s.Get(account(n)))) }
					from, to, third := balance(n), balance(n+1), balance(n+2)
					if from+to+third != 100*accounts {
						t.Errorf("a transfer sees %d, %d and %d", from, to, third)
					}
					s.Put(account(n), fmt.Sprint(from-n-1))
					s.Put(account(n+1), fmt.Sprint(to+n+1))
					return nil
				}))
			}
		})
	}
	wg.Wait()
	for n, want := range []string{"106", "97", "97"} {
		if got := must(clients[0].Get(t.Context(), account(n))).Kvs[0].Value; string(got) != want {
			t.Errorf("%s has %s, and should have %s", account(n), got, want)
		}
	}
}

func clusterOfOne(t *testing.T, c *etcd.Client, g *gateway.Gateway) {
	ctx := t.Context()
	if err := c.Sync(ctx); err != nil || !slices.Equal(c.Endpoints(), []string{"http://" + g.EtcdAddress()}) {
		t.Errorf("the members are %v: %v", c.Endpoints(), err)
	}
	if s := must(c.Status(ctx, g.EtcdAddress())); s.Leader != s.Header.MemberId || s.Version == "" {
		t.Errorf("status: %v", s)
	}
	checker := health.NewHealthClient(c.ActiveConnection())
	if got := must(checker.Check(ctx, &health.HealthCheckRequest{})); got.Status != health.HealthCheckResponse_SERVING {
		t.Errorf("health: %v", got)
	}
	if _, err := checker.Check(ctx, &health.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("the health of another service: %v", err)
	}
}

func takesGzip(t *testing.T, c *etcd.Client) {
	kv, value := pb.NewKVClient(c.ActiveConnection()), strings.Repeat("z", 100_000)
	must(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("z"), Value: []byte(value)}, grpc.UseCompressor(gzip.Name)))
	if got := must(kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("z")}, grpc.UseCompressor(gzip.Name))); string(got.Kvs[0].Value) != value {
		t.Error("the value changed")
	}
	if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("z"), Value: make([]byte, 9<<20)}, grpc.UseCompressor(gzip.Name)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a request that inflates beyond the limit: %v", err)
	}
}
