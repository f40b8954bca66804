package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
)

func named(t *testing.T, key string) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), gateway.IdempotencyMetadata, key)
}

func TestARepeatThroughAnyGatewayOfTheFirmGetsTheFirstOutcome(t *testing.T) {
	t.Parallel()
	u, first := serving(t, 2)
	second, foreign := open(t, u.config(t, "c5")), open(t, u.config(t, "c2"))
	a, b := dial(t, first, nil), dial(t, second, nil)
	t.Run("over HTTP", func(t *testing.T) { repeatsOverHTTP(door{t, first}, door{t, second}, door{t, foreign}) })
	t.Run("one write", func(t *testing.T) { repeatsOfOneWrite(t, a, b) })
	t.Run("a Txn that reads first", func(t *testing.T) { repeatsOfTxns(t, a, b) })
	t.Run("a Txn that shows a record", func(t *testing.T) { repeatsShowTheFirstRecords(t, a, b) })
	t.Run("copies that race", func(t *testing.T) { racingCopiesApplyOnce(t, a, b) })
}

func repeatsOverHTTP(a, b, foreign door) {
	const k, key = "/v1/kv/h", gateway.IdempotencyHeader
	same := func(first, again response) {
		a.Helper()
		if again.header.Get("ETag") != first.header.Get("ETag") || first.header.Get(gateway.RepeatedHeader) != "" || again.header.Get(gateway.RepeatedHeader) != "true" {
			a.Errorf("first %v, and then %v", first, again)
		}
	}
	absent := a.want(404, "DELETE", k, "", key, "delete")
	made := a.want(200, "PUT", k, "made", "If-None-Match", "*", key, "create")
	lost := a.want(412, "PUT", k, "lost", "If-None-Match", "*", key, "lose")
	same(made, b.want(200, "PUT", k, "made", "If-None-Match", "*", key, `"create"`))
	same(absent, b.want(404, "DELETE", k, "", key, "delete"))
	b.want(422, "PUT", k, "other", "If-None-Match", "*", key, "create")
	b.want(422, "PUT", k, "made", key, "create")
	b.want(422, "DELETE", k, "", key, "create")
	foreign.want(412, "PUT", k, "made", "If-None-Match", "*", key, "create")
	for _, headers := range [][]string{{key, ""}, {key, `""`}, {key, "é"}, {key, "a", key, "b"}, {key, strings.Repeat("x", 256)}} {
		a.want(400, "PUT", k, "bad", headers...)
	}
	if says := b.want(412, "PUT", k, "made", "If-None-Match", "*").body; !strings.Contains(says, "an earlier copy may have applied") {
		a.Errorf("with no key, the repeat of a create that applied is told: %s", says)
	}
	a.want(200, "DELETE", k, "", "If-Match", made.header.Get("ETag"))
	same(lost, b.want(412, "PUT", k, "lost", "If-None-Match", "*", key, "lose"))
	same(made, b.want(200, "PUT", k, "made", "If-None-Match", "*", key, "create"))
	a.want(404, "GET", k, "")
}

func repeatsOfOneWrite(t *testing.T, a, b *etcd.Client) {
	calls := func(c *etcd.Client) string {
		made := must(c.Txn(named(t, "create")).If(atRevision("w", 0)).Then(etcd.OpPut("w", "1")).Commit())
		put, deleted := must(c.Put(named(t, "put"), "w", "2")), must(c.Delete(named(t, "delete"), "w"))
		idle := must(c.Delete(named(t, "idle"), "w"))
		return fmt.Sprint(made.Succeeded, made.Header.Revision, put.Header.Revision, deleted.Deleted, deleted.Header.Revision, idle.Deleted, idle.Header.Revision)
	}
	first := calls(a)
	last := must(a.Put(t.Context(), "w", "3")).Header.Revision
	if again := calls(b); again != first {
		t.Errorf("first %s, and then %s", first, again)
	}
	for _, key := range []string{"put", ""} {
		for _, options := range [][]etcd.OpOption{nil, {etcd.WithPrevKV()}} {
			if _, err := b.Put(named(t, key), "w", "other", options...); status.Code(err) != codes.InvalidArgument {
				t.Errorf("another write under the key %q: %v", key, err)
			}
		}
	}
	if kv := must(a.Get(named(t, "put"), "w")).Kvs[0]; kv.ModRevision != last {
		t.Errorf("a repeat wrote %v", kv)
	}
}

func repeatsOfTxns(t *testing.T, a, b *etcd.Client) {
	for i, otherwise := range [][]etcd.Op{nil, {etcd.OpPut("x", "else")}} {
		for _, value := range []string{"open", "shut"} {
			run := func(c *etcd.Client, to string) (*etcd.TxnResponse, error) {
				return c.Txn(named(t, fmt.Sprint(value, i))).If(etcd.Compare(etcd.Value("x"), "=", "open")).Then(etcd.OpPut("x", to)).Else(otherwise...).Commit()
			}
			must(a.Put(t.Context(), "x", value))
			first := must(run(a, "paid"))
			wrote := first.Succeeded || otherwise != nil
			for _, since := range []string{"open", "shut"} {
				last := must(a.Put(t.Context(), "x", since)).Header.Revision
				again := must(run(b, "paid"))
				if first.Succeeded != (value == "open") || again.Succeeded != first.Succeeded || wrote && again.Header.Revision != first.Header.Revision {
					t.Errorf("on %q: %v; again on %q: %v", value, first, since, again)
				}
				if _, err := run(b, "other"); status.Code(err) != codes.InvalidArgument {
					t.Errorf("another Txn under the same key: %v", err)
				}
				if kv := must(a.Get(t.Context(), "x")).Kvs[0]; kv.ModRevision != last {
					t.Errorf("a repeat wrote %v", kv)
				}
			}
		}
	}
}

func repeatsShowTheFirstRecords(t *testing.T, a, b *etcd.Client) {
	calls := func(c *etcd.Client) string {
		made := must(c.Put(named(t, "make"), "y", "1", etcd.WithPrevKV()))
		shown := must(c.Txn(named(t, "show")).Then(etcd.OpPut("y", "2"), etcd.OpGet("y")).Commit())
		failed := must(c.Txn(named(t, "fail")).If(atRevision("y", 0)).Then(etcd.OpPut("y", "3")).Else(etcd.OpGet("y")).Commit())
		replaced, taken := must(c.Put(named(t, "replace"), "y", "4", etcd.WithPrevKV())), must(c.Delete(named(t, "take"), "y", etcd.WithPrevKV()))
		return fmt.Sprint(made.Header.Revision, made.PrevKv, shown.Responses[1].GetResponseRange().Kvs, failed.Succeeded, failed.Responses[0].GetResponseRange().Kvs,
			replaced.Header.Revision, replaced.PrevKv, taken.Header.Revision, taken.PrevKvs)
	}
	first := calls(a)
	for _, later := range []int{0, 1, 30} {
		for range later {
			must(a.Put(t.Context(), "y", "later"))
		}
		if again := calls(b); first != again {
			t.Errorf("first %s, and after %d more writes %s", first, later, again)
		}
	}
	if kv := must(a.Get(t.Context(), "y")).Kvs[0]; kv.Version != 31 {
		t.Errorf("after 31 writes: %v", kv)
	}
}

// The Txns keep spoiling each other's reads, so most take several tries, while a copy of each is under way at the other gateway.
func racingCopiesApplyOnce(t *testing.T, clients ...*etcd.Client) {
	const txns, copies = 16, 4
	var revisions [txns][copies]int64
	var wg sync.WaitGroup
	for n := range txns * copies {
		i, copy := n%txns, n/txns
		wg.Go(func() {
			always := etcd.Compare(etcd.Version("z"), ">", -1)
			revisions[i][copy] = must(clients[copy%2].Txn(named(t, fmt.Sprint(i))).If(always).Then(etcd.OpPut("z", fmt.Sprint(i))).Commit()).Header.Revision
		})
	}
	wg.Wait()
	for i, told := range revisions {
		if slices.Min(told[:]) != slices.Max(told[:]) {
			t.Errorf("the copies of Txn %d were told %v", i, told)
		}
	}
	if kv := must(clients[0].Get(t.Context(), "z")).Kvs[0]; kv.Version != txns {
		t.Errorf("after %d Txns: %v", txns, kv)
	}
}
