package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
)

// H2226. Of rivals that compare the same values, and change one, exactly one succeeds.
func TestTheValuesOfManyLongKeysAreCompared(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 2)
	c := dial(t, g, nil)
	key := func(i int) string { return fmt.Sprint(strings.Repeat("k", 1000), i) }
	var puts []etcd.Op
	var compares []etcd.Cmp
	for i := range 40 {
		puts, compares = append(puts, etcd.OpPut(key(i), "old")), append(compares, etcd.Compare(etcd.Value(key(i)), "=", "old"))
	}
	race := func(name string) {
		var rivals sync.WaitGroup
		var winners atomic.Int32
		for i := range 3 {
			rivals.Go(func() {
				ctx := t.Context()
				if name != "" {
					ctx = named(t, fmt.Sprint(name, i))
				}
				if got, err := c.Txn(ctx).If(compares...).Then(etcd.OpPut(key(7), "new")).Commit(); err != nil {
					t.Errorf("%.200v", err)
				} else if got.Succeeded {
					winners.Add(1)
				}
			})
		}
		if rivals.Wait(); winners.Load() != 1 {
			t.Errorf("with the idempotency key %q, %d succeeded", name, winners.Load())
		}
	}
	for _, name := range []string{"", "swap"} {
		must(c.Txn(t.Context()).Then(puts...).Commit())
		race(name)
	}
	race("swap") // repeats
}
