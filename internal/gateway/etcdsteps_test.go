package gateway_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// Two programs drain a queue while a third fills it.
func TestGetsBesideADeleteOfARangeShowWhatItDeletesAndNothingAfterIt(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	ctx, c := t.Context(), dial(t, g, nil)
	const jobs = 60
	filled, taken := make(chan struct{}), make(chan string, 2*jobs)
	drain := func() {
		for isLast := false; !isLast; {
			select {
			case <-filled:
				isLast = true
			default:
			}
			all := etcd.WithPrefix()
			done, err := c.Txn(ctx).Then(etcd.OpGet("q/", all), etcd.OpGet("other"), etcd.OpDelete("q/", all), etcd.OpGet("q/", all, etcd.WithLimit(1))).Commit()
			if err != nil {
				t.Error(err)
				return
			}
			before, deleted, after := done.Responses[0].GetResponseRange(), done.Responses[2].GetResponseDeleteRange().Deleted, done.Responses[3].GetResponseRange()
			if before.Count != deleted || int64(len(before.Kvs)) != deleted || after.Count > 0 || len(after.Kvs) > 0 || after.More {
				t.Errorf("it deleted %d keys, between %v and %v", deleted, before, after)
			}
			for _, kv := range before.Kvs {
				taken <- string(kv.Key)
			}
		}
	}
	var draining sync.WaitGroup
	draining.Go(drain)
	draining.Go(drain)
	for i := range jobs {
		must(c.Put(ctx, fmt.Sprint("q/", i), ""))
	}
	close(filled)
	if draining.Wait(); len(taken) != jobs {
		t.Errorf("%d of %d jobs were taken", len(taken), jobs)
	}
}

// Another firm creates keys by single writes and by transactions, while a program deletes their prefix again and again.
func TestADeleteOfARangeTakesAllItsKeysAtOneRevision(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)
	for _, prefix := range []string{"everywhere/", "{one shard}/"} {
		ctx, c, other := labtest.Context(t), dial(t, g, nil), u.Client("c2")
		const creators, keysOfEach = 4, 30 // so never too many for one delete
		var creating sync.WaitGroup
		for creator := range creators {
			creating.Go(func() {
				for i := range keysOfEach {
					put := client.Action{Kind: client.Put, Key: fmt.Append(nil, prefix, creator, "/", i)}
					if creator%2 == 0 {
						must(other.Put(ctx, put.Key, nil))
					} else {
						must(other.Txn(ctx, client.Txn{Then: []client.Action{{Kind: client.Put, Key: fmt.Append(nil, "beside/", creator, i)}, put}}))
					}
				}
			})
		}
		var answers []*etcd.DeleteResponse
		for left := int64(creators * keysOfEach); left > 0; left -= answers[len(answers)-1].Deleted {
			answers = append(answers, must(c.Delete(ctx, prefix, etcd.WithPrefix())))
		}
		creating.Wait()
		keysAt := func(revision int64) int64 {
			return must(c.Get(ctx, prefix, etcd.WithPrefix(), etcd.WithRev(revision), etcd.WithCountOnly())).Count
		}
		for _, a := range answers {
			if at := a.Header.Revision; keysAt(at) > 0 || a.Deleted > 0 && keysAt(at-1) != a.Deleted {
				t.Errorf("%d keys of %s were deleted at revision %d, but it had %d just before, and %d then", a.Deleted, prefix, at, keysAt(at-1), keysAt(at))
			}
		}
	}
}

// The fence's client stalls, and the shard's leader dies.
func TestOnceAKeyHasPassedAFenceItsDeleteIsRefused(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 1)
	ctx, deleter, other := labtest.Context(t), u.Client("c5"), u.Client("c2")
	must(other.Put(ctx, []byte("q/old"), nil))
	var fence *client.Fence
	eventually(t, "the fence is raised", func() bool {
		var err error
		fence, err = deleter.RaiseFence(ctx, reference.Prefix([]byte("q/")))
		return err == nil
	})
	u.Stop(u.member(0))
	must(other.Put(ctx, []byte("q/new"), nil))
	_, err := deleter.Txn(ctx, fence.Guard(client.Txn{Then: []client.Action{{Kind: client.Delete, Key: []byte("q/old")}}}))
	if !errors.Is(err, client.ErrFenceEnded) || !must(other.Get(ctx, []byte("q/old"))).Found {
		t.Errorf("the delete should be refused, and has %v", err)
	}
}

func TestAGetOfThePastDoesNotDateTheOtherGetsOfItsTxn(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 4)
	ctx, c := t.Context(), dial(t, g, nil)
	past := must(c.Put(ctx, "a/1", "")).Header.Revision
	newest := must(c.Put(ctx, "a/2", "")).Header.Revision
	got := must(c.Txn(ctx).Then(etcd.OpGet("a/", etcd.WithPrefix(), etcd.WithRev(past)), etcd.OpGet("a/", etcd.WithPrefix())).Commit())
	then, now := got.Responses[0].GetResponseRange().Count, got.Responses[1].GetResponseRange().Count
	if then != 1 || now != 2 || got.Header.Revision < newest {
		t.Errorf("it finds %d keys in the past and %d now, at revision %d; the second was put at %d", then, now, got.Header.Revision, newest)
	}
}

func TestATxnInStepsTrustsNoVersionThatARestoreMayHaveLost(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, c, ctx := door{t, g}, dial(t, g, nil), t.Context()
	d.put("kept", "old")
	u.restoreFromBackup(t, func() { d.put("new", "lost") })
	eventually(t, "the key is lost", func() bool { return d.send("GET", "/v1/kv/new", nil).code == 404 })
	d.put("new", "another's")
	held := must(c.Grant(ctx, 60))
	for _, key := range []string{"new", "kept"} {
		guard := etcd.Compare(etcd.Version(key), "=", 1)
		_, whole := c.Txn(ctx).If(guard).Then(etcd.OpGet(key)).Commit()
		if (whole != nil) != (key == "new") {
			t.Fatalf("a plain guard on the version of %s gets %v", key, whole)
		}
		for _, op := range []etcd.Op{etcd.OpGet("n", etcd.WithPrefix()), etcd.OpDelete("x", etcd.WithPrefix()), etcd.OpPut(key, "mine", etcd.WithLease(held.ID))} {
			if r, err := c.Txn(ctx).If(guard).Then(op).Commit(); fmt.Sprint(err) != fmt.Sprint(whole) || err == nil && !r.Succeeded {
				t.Errorf("in steps the guard on %s gets %v, and whole %v", key, err, whole)
			}
		}
	}
	d.holds("new", "another's", "kept", "mine")
}
