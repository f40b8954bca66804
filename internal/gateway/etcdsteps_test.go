package gateway_test

import (
	"fmt"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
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
