package main

import (
	"cmp"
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

// truncation has a load so light that a crowded machine keeps it even, and so can demand more of the ledgers than steady does.
func truncation(t *trial) {
	t.pass(26)
	var sizes []int64
	for end := t.now() + minute; t.now() < end; t.pass(1) {
		sizes = append(sizes, t.view().logBytes()>>10)
	}
	t.rule(truncated, isFlat(sizes), "each second from 30 s on, the ledgers had %v KiB", sizes)
}

// isFlat reports whether the second half of some sizes is on average at most a tenth above the first. Truncation comes in steps, so two samples would not do.
func isFlat(sizes []int64) bool {
	var first, second int64
	for i := range len(sizes) / 2 {
		first, second = first+sizes[i], second+sizes[len(sizes)-1-i]
	}
	return first > 0 && second <= first*11/10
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
	t.othersAreServed(since, "f1")
}

// shares has two firms ask for more than the servers can give, one with three times as many callers as the other.
func shares(t *trial) {
	t.confineServers(t.cpus[:1]) // so that it is they that run short, and not the gateways
	defer t.confineServers(t.cpus)
	var served, shed, doubts [2]atomic.Int64
	var wg sync.WaitGroup
	since := t.now()
	from, until := since+3*time.Second, since+15*time.Second // the flood is at its height between these
	for firm, callers := range []int{6000, 2000} {
		for caller := range callers {
			wg.Go(func() {
				for t.now() < until && sleep(t.ctx, time.Duration(caller%100)*time.Millisecond) {
					c := t.putUnrecorded(t.gateways[firm], caller)
					if count := map[string]*atomic.Int64{wrote: &served[firm], refused: &shed[firm]}[c.Outcome]; t.now() > from && t.now() < until {
						cmp.Or(count, &doubts[firm]).Add(1)
					}
				}
			})
		}
	}
	t.within(until-since, func() bool {
		v := t.view()
		t.rule(overloadFair, v.Lag < 10 && t.distrust([]view{v}) == "", "in a flood the audit lag is %.0f s. %s", v.Lag, t.distrust([]view{v}))
		return false
	})
	wg.Wait()
	t.othersAreServed(since, "f1", "f2")
	a, b := served[0].Load(), served[1].Load()
	isRefusedEarly := doubts[0].Load() < max(1, shed[0].Load()) && doubts[1].Load() < max(1, shed[1].Load())
	t.rule(overloadFair, a > 0 && 2*max(a, b) <= 3*min(a, b) && isRefusedEarly, "two flooders had %d and %d calls answered, %d and %d refused, and %d and %d left in doubt",
		a, b, shed[0].Load(), shed[1].Load(), doubts[0].Load(), doubts[1].Load())
	if shed[0].Load() <= 100 {
		must(fmt.Errorf("that was no overload: %d calls were refused", shed[0].Load()))
	}
}

// othersAreServed rules on the calls since a time of the firms that do not flood.
func (t *trial) othersAreServed(since time.Duration, flooders ...string) {
	t.noPaymentFails(overloadFair, Span{Start: since, End: t.now()}, flooders...)
	calls := slices.DeleteFunc(t.during(since, t.now()), func(c *Call) bool { return slices.Contains(flooders, c.Firm) })
	failed := slices.DeleteFunc(slices.Clone(calls), (*Call).answered)
	t.rule(overloadFair, len(failed) == 0, "%d of the other firms' %d calls failed %v", len(failed), len(calls), failed[:min(1, len(failed))])
}

// putUnrecorded leaves a write out of the record, which could not be read back on a few cores.
func (t *trial) putUnrecorded(g *gateway, n int) *Call {
	ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
	defer cancel()
	c := &Call{Op: "put", Key: fmt.Sprint(unrecorded, n%5000), IfRev: always}
	g.byEtcd(ctx, c, make([]byte, 256), nil)
	return c
}

// surge measures what the union can carry, and has every firm offer three times that for 20 s.
// Longer queues make larger batches, and so a greater capacity. The offers therefore also keep up with three times the answers.
func surge(t *trial) {
	var answered, shed atomic.Int64
	var wg sync.WaitGroup
	put := func(n int) {
		if c := t.putUnrecorded(t.gateways[n%len(t.gateways)], n); c.answered() {
			answered.Add(1)
		} else if c.Outcome == refused {
			shed.Add(1)
		} else if n%500 == 0 {
			t.note("in doubt: %s", c.Note)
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

	offered := 0
	for began = t.now(); t.now() < began+20*time.Second; t.pass(0.002) {
		carried := max(int(float64(capacity)*(t.now()-began).Seconds()), int(answered.Load()))
		for ; offered < 3*carried; offered++ {
			n := offered
			wg.Go(func() { put(n) })
		}
	}
	ended, inTime := t.now(), answered.Load()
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
	t.rule(overloadEnds, normal && doubts <= shed.Load(),
		"1,024 callers got %d writes a second; of %d a second, %d were answered in time; in all %d were answered, %d refused and %d left in doubt; the last slow or failed call ended %.0f s after",
		capacity, offered/20, inTime/20, answered.Load(), shed.Load(), doubts, (quiet - ended).Seconds())
	if 2*answered.Load() > int64(offered) {
		must(fmt.Errorf("that was no overload: %d of %d calls were answered", answered.Load(), offered))
	}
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
