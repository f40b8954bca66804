package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// settle waits as the documents tell an operator to, before the next restart or change of disk.
func (t *trial) settle() bool {
	t.pass(4) // a status may be three seconds old
	var why string
	ok := t.within(minute, func() bool {
		v := t.view()
		why = cmp.Or(t.unwell(v), t.distrust([]view{v}))
		return why == "" && v.Lag < 5
	})
	t.rule(threeMembers, why == "", "60 s after a fault had ended: %s", why)
	return ok
}

// unserved returns the shards that have answered no read, or no write, which began after a time.
func (t *trial) unserved(since time.Duration) (shards []int) {
	reads, writes := map[int]bool{}, map[int]bool{}
	for _, c := range t.record() {
		if c.Start > since && c.answered() && c.Op != "list" {
			shard := shardOf(c.Key, t.shards)
			reads[shard], writes[shard] = reads[shard] || c.Op == "get", writes[shard] || c.Outcome == wrote
		}
	}
	for shard := range t.shards {
		if !reads[shard] || !writes[shard] {
			shards = append(shards, shard)
		}
	}
	return shards
}

// recovery ends every fault, and gives the union 60 s under load to be as it was. A rogue goes on.
func (t *trial) recovery() {
	t.mend()
	serves := servesAgain
	if t.rogue != "" {
		serves = rogueNoStall
	}
	if t.manyDisks && t.recoverIfAsked() {
		serves = recoverMends
	}
	began := t.now()
	t.pass(3)
	pending := map[promise]func([]view) string{
		serves: func([]view) string {
			if shards := t.unserved(began); shards != nil {
				return fmt.Sprintf("shards %v do not serve; status shows %v", shards, t.view().Stopped)
			}
			return ""
		},
		clears: t.distrust,
		notHeldUp: func(views []view) string {
			if lag := views[len(views)-1].Lag; lag >= 5 {
				return fmt.Sprintf("the audit lag is %.0f s", lag)
			}
			return ""
		},
		threeMembers: func(views []view) string { return t.unwell(views[len(views)-1]) },
	}
	if t.rogue == "" && !t.seatsChange {
		pending[leadsReturn] = func(views []view) string {
			if now := leads(views[len(views)-1]); !maps.Equal(now, t.leads) {
				return fmt.Sprintf("servers lead %v, and led %v", now, t.leads)
			}
			return ""
		}
	}
	why := map[promise]string{}
	t.within(minute-3*time.Second, func() bool {
		views := t.views()
		for p, check := range pending {
			if why[p] = "a gateway gives no status"; views != nil {
				why[p] = check(views)
			}
			if why[p] == "" {
				t.rule(p, true, "within %.0f s", (t.now() - began).Seconds())
				delete(pending, p)
			}
		}
		return len(pending) == 0
	})
	for p := range pending {
		t.rule(p, false, "60 s after the last fault: %s", why[p])
	}
}

// replaced waits until every shard has taken a write without some servers.
func (t *trial) replaced(servers ...string) {
	since := t.now()
	t.reach(fmt.Sprint("every shard serves without ", servers), func() bool { return t.unserved(since) == nil })
}

// expectService rules on whether every shard answers reads and writes within a minute.
func (t *trial) expectService(p promise, after string) {
	since := t.now()
	ok := t.within(minute, func() bool { return t.unserved(since) == nil })
	t.rule(p, ok, "%.1f s after %s, shards that do not serve: %v; status shows %v", (t.now() - since).Seconds(), after, t.unserved(since), t.view().Stopped)
}

// during returns the calls, other than listings, that began after one time and ended before another.
func (t *trial) during(from, until time.Duration) []*Call {
	return slices.DeleteFunc(t.record(), func(c *Call) bool { return c.Start < from || c.End > until || c.Op == "list" })
}

// noneFails rules on the calls since a time.
func (t *trial) noneFails(p promise, since, slowest time.Duration) {
	until := t.now()
	t.pass(callTimeout.Seconds() - 2)
	var worst time.Duration
	for _, c := range t.during(since, t.now()) {
		if c.Start < until {
			if worst = max(worst, c.End-c.Start); !c.answered() || worst > slowest {
				t.rule(p, false, "%v", c)
			}
		}
	}
	t.noPaymentFails(p, Span{Start: since, End: until})
	t.rule(p, true, "the slowest call took %.1f s", worst.Seconds())
}

// noPaymentFails rules on the payments that began in some time, but for those of some firms.
func (t *trial) noPaymentFails(p promise, during Span, but ...string) {
	if t.bank == nil {
		return
	}
	t.bank.mu.Lock()
	defer t.bank.mu.Unlock()
	failed := slices.DeleteFunc(slices.Clone(t.bank.Attempts), func(a *Attempt) bool {
		return a.answered() || a.Start < during.Start || a.Start > during.End || slices.Contains(but, a.Firm)
	})
	t.rule(p, len(failed) == 0, "%d of %d payments failed %v", len(failed), len(t.bank.Attempts), failed[:min(1, len(failed))])
}
