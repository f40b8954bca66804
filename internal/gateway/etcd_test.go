package gateway_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// dial returns etcd's own client, as an application would make it.
func dial(t *testing.T, g *gateway.Gateway, secure *tls.Config) *etcd.Client {
	c := must(etcd.New(etcd.Config{Endpoints: []string{g.EtcdAddress()}, DialTimeout: patience, TLS: secure, Logger: zap.NewNop()}))
	t.Cleanup(func() { c.Close() })
	return c
}

func atRevision(key string, revision int64) etcd.Cmp {
	return etcd.Compare(etcd.ModRevision(key), "=", revision)
}

func TestEtcdClient(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	c, rival := dial(t, g, nil), dial(t, open(t, u.config(t, "c2")), nil)
	t.Run("reads and writes", func(t *testing.T) { readsAndWrites(t, c, rival) })
	t.Run("a get's header has every answered put", func(t *testing.T) { headersAreFresh(t, c, rival) })
	t.Run("swaps", func(t *testing.T) { swaps(t, c) })
	t.Run("has no condition on a delete", func(t *testing.T) { noConditionOnADelete(t, c) })
	t.Run("loses no update", func(t *testing.T) { losesNoUpdate(t, c, rival) })
	t.Run("a failed Txn shows why", func(t *testing.T) { failedTxnShowsWhy(t, c, rival) })
	t.Run("compares", func(t *testing.T) { compares(t, c) })
	t.Run("swaps answer as transactions", func(t *testing.T) { swapsAnswerAsTransactions(t, c) })
	t.Run("prev_kv is atomic", func(t *testing.T) { prevKVIsAtomic(t, c, rival) })
	t.Run("counts", func(t *testing.T) { counts(t, c, rival) })
	t.Run("transfers", func(t *testing.T) { transfers(t, c, rival) })
	t.Run("is a cluster of one", func(t *testing.T) { clusterOfOne(t, c, g) })
	t.Run("takes gzip", func(t *testing.T) { takesGzip(t, c) })
	t.Run("refuses the rest", func(t *testing.T) { refusesTheRest(t, c) })
}

func readsAndWrites(t *testing.T, c, rival *etcd.Client) {
	ctx := t.Context()
	if got := must(c.Get(ctx, "k")); got.Count != 0 || len(got.Kvs) != 0 {
		t.Errorf("an absent key: %v", got)
	}
	first, second := must(c.Put(ctx, "k", "one")).Header.Revision, must(c.Put(ctx, "k", "two")).Header.Revision
	got := must(rival.Get(ctx, "k"))
	if kv := got.Kvs[0]; got.Count != 1 || string(kv.Key) != "k" || string(kv.Value) != "two" || first >= second ||
		kv.CreateRevision != first || kv.ModRevision != second || kv.Version != 2 || got.Header.Revision < second {
		t.Errorf("after writes at %d and %d: %v", first, second, got)
	}
	if got := must(c.Get(ctx, "k", etcd.WithKeysOnly(), etcd.WithSerializable(), etcd.WithLimit(1))); len(got.Kvs[0].Value) != 0 || got.Kvs[0].ModRevision != second {
		t.Errorf("keys only: %v", got)
	}
	if got := must(c.Get(ctx, "k", etcd.WithCountOnly())); got.Count != 1 || len(got.Kvs) != 0 {
		t.Errorf("count only: %v", got)
	}
	deleted, again := must(c.Delete(ctx, "k")), must(c.Delete(ctx, "k"))
	if deleted.Deleted != 1 || again.Deleted != 0 || deleted.Header.Revision <= second {
		t.Errorf("deleting twice: %v, then %v", deleted, again)
	}
	must(c.Put(ctx, "k", ""))
	if kv := must(c.Get(ctx, "k")).Kvs[0]; len(kv.Value) != 0 || kv.Version != 1 || kv.CreateRevision <= deleted.Header.Revision {
		t.Errorf("made again, with no value: %v", kv)
	}
	key, value := strings.Repeat("\xff", reference.MaxKey), strings.Repeat("v", reference.MaxValue)
	if must(c.Put(ctx, key, value)); string(must(rival.Get(ctx, key)).Kvs[0].Value) != value {
		t.Error("the largest record changed")
	}
}

// The keys that are read lie on all shards, and nothing is written to most of those.
func headersAreFresh(t *testing.T, c, rival *etcd.Client) {
	for i := range 20 {
		answered := must(rival.Put(t.Context(), "answered", "v")).Header.Revision
		if header := must(c.Get(t.Context(), fmt.Sprint("quiet", i))).Header.Revision; header < answered {
			t.Fatalf("a header is %v below an answered put", time.Duration(answered-header))
		}
	}
}

func swaps(t *testing.T, c *etcd.Client) {
	ctx := t.Context()
	for _, absent := range []etcd.Cmp{atRevision("s", 0), etcd.Compare(etcd.CreateRevision("s"), "=", 0), etcd.Compare(etcd.Version("s"), "=", 0)} {
		made := must(c.Txn(ctx).If(absent).Then(etcd.OpPut("s", "made")).Else(etcd.OpGet("s")).Commit())
		revision := made.Header.Revision
		if !made.Succeeded || made.Responses[0].GetResponsePut().Header.Revision != revision {
			t.Fatalf("creating: %v", made)
		}
		for _, wrong := range []etcd.Cmp{absent, atRevision("s", revision-1), atRevision("s", -1)} {
			got := must(c.Txn(ctx).If(wrong).Then(etcd.OpPut("s", "wrong")).Else(etcd.OpGet("s")).Commit())
			if kv := got.Responses[0].GetResponseRange().Kvs[0]; got.Succeeded || string(kv.Value) != "made" || kv.ModRevision != revision {
				t.Fatalf("a put under a false comparison: %v", got)
			}
			if got := must(c.Txn(ctx).If(wrong).Then(etcd.OpDelete("s")).Commit()); got.Succeeded || len(got.Responses) != 0 {
				t.Fatalf("a delete under a false comparison: %v", got)
			}
		}
		swapped := must(c.Txn(ctx).If(atRevision("s", revision)).Then(etcd.OpPut("s", "swapped")).Commit())
		gone := must(c.Txn(ctx).If(atRevision("s", swapped.Header.Revision)).Then(etcd.OpDelete("s")).Commit())
		if !swapped.Succeeded || !gone.Succeeded || gone.Responses[0].GetResponseDeleteRange().Deleted != 1 {
			t.Fatalf("swapping and deleting: %v, then %v", swapped, gone)
		}
	}
}

// To a shard these revisions mean that the key is still absent, which is so. To etcd they are revisions that the key is not at.
func noConditionOnADelete(t *testing.T, c *etcd.Client) {
	ctx := t.Context()
	must(c.Put(ctx, "deleted", "v"))
	for key, since := range map[string]int64{"never written": 0, "deleted": must(c.Delete(ctx, "deleted")).Header.Revision} {
		for _, write := range []etcd.Op{etcd.OpPut(key, "wrong"), etcd.OpDelete(key)} {
			got := must(c.Txn(ctx).If(atRevision(key, reference.StillAbsent+since)).Then(write).Else(etcd.OpGet(key)).Commit())
			if got.Succeeded || must(c.Get(ctx, key)).Count != 0 {
				t.Errorf("a write to %q under a false comparison: %v", key, got)
			}
		}
	}
}

func losesNoUpdate(t *testing.T, clients ...*etcd.Client) {
	const writers, each = 4, 5
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() {
			var count int
			var revision int64
			for done := 0; done < each; { // every failure is another writer's success
				got := must(clients[i%len(clients)].Txn(t.Context()).If(atRevision("n", revision)).Then(etcd.OpPut("n", fmt.Sprint(count+1))).Else(etcd.OpGet("n")).Commit())
				if got.Succeeded {
					done, count, revision = done+1, count+1, got.Header.Revision
				} else {
					kv := got.Responses[0].GetResponseRange().Kvs[0]
					count, revision = must(strconv.Atoi(string(kv.Value))), kv.ModRevision
				}
			}
		})
	}
	wg.Wait()
	if got := must(clients[0].Get(t.Context(), "n")).Kvs[0]; string(got.Value) != fmt.Sprint(writers*each) || got.Version != writers*each {
		t.Errorf("after %d increments: %v", writers*each, got)
	}
}

// Code that takes a lock reads the holder from a failed Txn without looking
// whether there is one, since in etcd there always is.
func failedTxnShowsWhy(t *testing.T, clients ...*etcd.Client) {
	var wg sync.WaitGroup
	for i := range 8 {
		wg.Go(func() {
			c := clients[i%len(clients)]
			for range 20 {
				got := must(c.Txn(t.Context()).If(atRevision("lock", 0)).Then(etcd.OpPut("lock", "held")).Else(etcd.OpGet("lock")).Commit())
				if got.Succeeded {
					must(c.Delete(t.Context(), "lock"))
				} else if len(got.Responses[0].GetResponseRange().Kvs) != 1 {
					t.Error("a Txn failed because the key exists, and found it absent")
				}
			}
		})
	}
	wg.Wait()
}

func refusesTheRest(t *testing.T, c *etcd.Client) {
	ctx := t.Context()
	revision := must(c.Put(ctx, "r", "kept")).Header.Revision
	holds, put, get := atRevision("r", revision), etcd.OpPut("r", "lost"), etcd.OpGet("r")
	errorOf := func(_ any, err error) error { return err }
	txn := func(compare etcd.Cmp, success etcd.Op, failure ...etcd.Op) error {
		return errorOf(c.Txn(ctx).If(compare).Then(success).Else(failure...).Commit())
	}
	for name, err := range map[string]error{
		"compaction":           errorOf(c.Compact(ctx, 1)),
		"a Txn in a Txn":       txn(holds, etcd.OpTxn(nil, []etcd.Op{put}, nil)),
		"comparing a prefix":   txn(holds.WithPrefix(), put),
		"a prefix amid writes": errorOf(c.Txn(ctx).Then(put, etcd.OpGet("r", etcd.WithPrefix()), etcd.OpDelete("r2")).Commit()),
		"a Txn on failure":     txn(holds, etcd.OpPut("r", "lost", etcd.WithLease(1)), get, etcd.OpTxn(nil, nil, nil)),
	} {
		if err == nil || !strings.Contains(err.Error(), "code = Unimplemented desc = Ledgerwatch does not support") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := c.Txn(ctx).If(holds).Then(put, put).Commit(); !errors.Is(err, rpctypes.ErrDuplicateKey) {
		t.Errorf("two puts of one key: %v", err)
	}
	for says, err := range map[string]error{
		"the key is empty":           errorOf(c.Put(ctx, "", "v")),
		"the limit is 1024 bytes":    errorOf(c.Get(ctx, strings.Repeat("k", reference.MaxKey+1))),
		"the limit is 1048576 bytes": errorOf(c.Put(ctx, "r", strings.Repeat("v", reference.MaxValue+1))),
	} {
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
	if kv := must(c.Get(ctx, "r")).Kvs[0]; kv.ModRevision != revision {
		t.Errorf("a refused call wrote %v", kv)
	}
}
