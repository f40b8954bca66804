package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func calm(t *trial) {
	g := t.gateways[0]
	for _, door := range []string{"http", "etcd"} {
		for _, size := range []int{0, 1 << 20} {
			put, get := t.do1(g, &Call{Door: door, Op: "put", Key: oddKeys[0], Size: size}), t.do1(g, &Call{Door: door, Op: "get", Key: oddKeys[0]})
			t.rule(wellFormed, put.answered() && get.answered(), "%v, %v", put, get)
		}
	}
	for key, size := range map[string]int{strings.Repeat("x", 1025): 1, "large": 1<<20 + 1} {
		resp, _, err := g.request(t.ctx, "PUT", "/v1/kv/"+key, http.Header{}, make([]byte, size))
		t.rule(wellFormed, err != nil || resp.StatusCode == 413 || resp.StatusCode == 414, "a key of %d bytes with a value of %d was not turned away", len(key), size)
	}
	err := t.amendBy(t.firmKeys(3), "revoke-client gateway-f1")
	t.pass(3)
	c := t.do1(g, &Call{Op: "put", Key: prefix + "hot-0", Size: 32})
	t.rule(quorumAmends, err != nil && c.Outcome == wrote, "after three firms of five had revoked its client: %v", c)
	t.tryStrangers()
	t.noneFails(wellFormed, 0, callTimeout)
}

func steady(t *trial) {
	measure := func() (audit, data, logs int64) {
		views := t.views()
		if views == nil {
			must(fmt.Errorf("a gateway gives no status"))
		}
		for _, v := range views {
			audit, data = audit+v.Sent["audit"], data+v.Sent["data"]
			t.rule(notHeldUp, v.Lag < 60, "the audit lag is %.0f s", v.Lag)
		}
		for _, s := range views[0].Servers {
			audit, data, logs = audit+s.Sent["audit"], data+s.Sent["data"], logs+s.LogBytes
		}
		return
	}
	t.pass(26)
	audit0, data0, logs0 := measure()
	t.pass(30)
	audit, data, logs := measure()
	ratio := float64(audit-audit0) / float64(data-data0)
	t.rule(auditCheap, ratio < 0.105, "%.1f%% at %d calls a second", 100*ratio, t.mix.rate)
	t.rule(truncated, logs < logs0*3/2, "%d MB after 30 s, and %d MB after 60 s", logs0>>20, logs>>20)
}

// overload has 3,000 callers of one firm write as fast as they can.
func overload(t *trial) {
	since := t.now()
	var wg sync.WaitGroup
	for caller := range 3000 {
		wg.Go(func() {
			for t.now() < since+20*time.Second && t.ctx.Err() == nil {
				if !t.do1(t.gateways[0], &Call{Door: "etcd", Op: "put", Key: fmt.Sprint(prefix, "flood-", caller), Size: 256}).answered() {
					sleep(t.ctx, 100*time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
	calls := slices.DeleteFunc(t.during(since, t.now()), func(c *Call) bool { return c.Firm == "f1" })
	failed := slices.DeleteFunc(slices.Clone(calls), (*Call).answered)
	t.rule(overloadFair, len(failed) == 0, "%d of the other firms' %d calls failed %v", len(failed), len(calls), failed[:min(1, len(failed))])
}

// surge measures what the union can carry, and has every firm offer three times that for 20 s.
func surge(t *trial) {
	var answered, shed atomic.Int64
	var wg sync.WaitGroup
	put := func(n int) { // left out of the record, which could not be read back on two cores
		ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
		defer cancel()
		c := &Call{Op: "put", Key: fmt.Sprint(unrecorded, n%5000), IfRev: always}
		if t.gateways[n%len(t.gateways)].byEtcd(ctx, c, make([]byte, 256), nil); c.answered() {
			answered.Add(1)
		} else if c.Outcome == refused {
			shed.Add(1)
		}
	}
	began := t.now()
	for caller := range 1024 {
		wg.Go(func() {
			for n := caller; t.now() < began+8*time.Second && sleep(t.ctx, time.Millisecond); n += 1024 {
				put(n)
			}
		})
	}
	wg.Wait()
	capacity := int(float64(answered.Swap(0)) / (t.now() - began).Seconds())
	t.reach("the union carries a load", func() bool { return capacity > 0 })
	shed.Store(0)

	offered := 3 * capacity * 20
	began = t.now()
	for n := 0; n < offered && sleep(t.ctx, began+20*time.Second*time.Duration(n)/time.Duration(offered)-t.now()); n++ {
		wg.Go(func() { put(n) })
	}
	ended := t.now()
	t.view() // which must not ask for an amendment
	wg.Wait()
	doubts := int64(offered) - answered.Load() - shed.Load()
	var quiet time.Duration
	normal := t.within(ended+30*time.Second-t.now(), func() bool {
		quiet = ended
		for _, c := range t.record() {
			if !c.answered() || c.End-c.Start > 2*time.Second {
				quiet = max(quiet, c.End)
			}
		}
		return t.now() > quiet+5*time.Second && t.unserved(quiet) == nil
	})
	t.rule(overloadEnds, normal && doubts <= shed.Load(), "at three times %d writes a second, %d were answered, %d refused and %d left in doubt; the last slow or failed call ended %.0f s after",
		capacity, answered.Load(), shed.Load(), doubts, (quiet - ended).Seconds())
}

// firmReturns keeps the servers of one firm away for 45 s, on few cores.
func firmReturns(t *trial) {
	t.pass(6)
	if firm := 1 + t.rng.IntN(t.firms-1); t.rng.IntN(2) == 0 {
		t.fault("partition", fmt.Sprint("f", firm))
	} else {
		t.do("kill", fmt.Sprint("s", firm), fmt.Sprint("s", firm+t.firms))
	}
	t.pass(45)
}
