package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"

	etcd "go.etcd.io/etcd/client/v3"
)

const (
	revertedKeys = 200
	leftAlone    = 4 // the exit status of a revert that names such keys
)

// revert sets keys back amid crashes of its gateway and a server, while another firm writes some of them.
func revert(t *trial) {
	interruptions := 0
	for round := 0; round < 3 || interruptions == 0; round++ {
		under := fmt.Sprint(unrecorded, "revert-", round, "/")
		keys := numbered(under, revertedKeys)
		t.setAll(keys[:150], "good")
		want, good := t.contents(under)
		t.setAll(keys[50:], "bad")
		t.setAll(keys[:25], "")
		before, _ := t.contents(under)

		command := []string{"revert", "--gateway", t.gateways[0].HTTP, "--prefix", under, "--revision", fmt.Sprint(good), "--json"}
		var plan struct {
			AsOf    string `json:"as_of"`
			Changes []json.RawMessage
		}
		must(json.Unmarshal([]byte(t.say(command...)), &plan))
		after, _ := t.contents(under)
		t.rule(reverted, len(plan.Changes) == 175 && maps.Equal(before, after), "it showed %d changes of 175, and before --apply left the keys as they were: %t", len(plan.Changes), maps.Equal(before, after))

		var later []string // of each kind: written before the revert begins, and while it runs
		for i := 0; i < len(keys); i += 7 {
			later, want[keys[i]] = append(later, keys[i]), "later"
		}
		t.setAll(later[:len(later)/2], "later")
		command = append(command, "--as-of", plan.AsOf, "--apply", "--parallel", "4")
		exit := make(chan int, 1)
		stop := t.together(func(context.Context, *rand.Rand) {
			_, status, _ := t.run("ledgerwatch", append(command, "--timeout", "1s")...)
			exit <- status
		})
		t.pass(0.1 + 0.3*t.rng.Float64())
		t.do("kill", "gateway-f1", t.shuffled()[0])
		t.setAll(later[len(later)/2:], "later")
		stop()
		if status := <-exit; status != leftAlone {
			interruptions++
		}
		t.mend()
		var err error
		isDone := t.within(minute, func() bool {
			var status int
			_, status, err = t.run("ledgerwatch", command...)
			return status == leftAlone
		})
		t.rule(reverted, isDone, "run again, it ended with %v", err)
		after, _ = t.contents(under)
		for _, key := range keys {
			t.rule(reverted, after[key] == want[key], "after %d interruptions %s is %q, and should be %q", interruptions, key, after[key], want[key])
		}
		t.settle()
	}
}

// setAll gives a value to keys that are not in the record, through the last gateway. With none it deletes them.
func (t *trial) setAll(keys []string, value string) {
	for _, key := range keys {
		op := etcd.OpPut(key, value)
		if value == "" {
			op = etcd.OpDelete(key)
		}
		t.untilAnswered(op)
	}
}

// contents returns the values under a prefix, and the revision at which they were read.
func (t *trial) contents(under string) (values map[string]string, rev int64) {
	got := t.untilAnswered(etcd.OpGet(under, etcd.WithPrefix())).Get()
	values = map[string]string{}
	for _, kv := range got.Kvs {
		values[string(kv.Key)] = string(kv.Value)
	}
	return values, got.Header.Revision
}

func (t *trial) untilAnswered(op etcd.Op) (resp etcd.OpResponse) {
	var err error
	t.within(minute, func() bool {
		ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
		defer cancel()
		resp, err = t.lastGateway().client.Do(ctx, op)
		return err == nil
	})
	must(err)
	return resp
}
