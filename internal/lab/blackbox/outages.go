package main

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

// aboutASecond is the most that the README's "about a second" can mean.
const aboutASecond = 2 * time.Second

// failover kills, freezes and cuts off three servers each. No call may fail, and each kind of fault must mostly cost about a second.
func failover(t *trial) {
	since, faults := t.now(), map[string][]Span{}
	for _, s := range t.shuffled()[:3] {
		for _, how := range []string{"kill", "pause", "partition"} {
			start := t.now()
			if how == "partition" {
				t.fault(how, s)
			} else {
				t.do(how, s)
			}
			t.replaced(s)
			faults[how] = append(faults[how], Span{Start: start, End: t.now()})
			if t.mend(); !t.settle() {
				return
			}
		}
	}
	t.noneFails(quickFailover, since, 5*time.Second)
	pauses, longest := map[string]time.Duration{}, time.Duration(0)
	for how, spans := range faults {
		pauses[how] = usualPause(t.during(since, t.now()), spans).Round(time.Millisecond)
		longest = max(longest, pauses[how])
	}
	t.rule(quickFailover, longest <= aboutASecond, "the median pauses are %v", pauses)
}

// usualPause finds the slowest call that began during each fault, and returns the median of those.
func usualPause(calls []*Call, faults []Span) time.Duration {
	pauses := make([]time.Duration, len(faults))
	for i, fault := range faults {
		for _, c := range calls {
			if c.Start >= fault.Start && c.Start <= fault.End {
				pauses[i] = max(pauses[i], c.End-c.Start)
			}
		}
	}
	slices.Sort(pauses)
	return pauses[len(pauses)/2]
}

// An availability is a row of the README's table: the percentages of keys that are served, over all choices of so many firms of eight.
type availability struct{ mean, least, most float64 }

var readmeTable = map[int]availability{1: {100, 100, 100}, 2: {89, 75, 100}, 3: {18, 0, 38}}

// An outage is the servers of some firms of eight, and the shards that must serve without those firms.
type outage struct {
	down    []string
	serving []int
}

// outageOf goes by the documents: the council replaces one member of a shard, but none once three councillors are down.
func outageOf(shards []lineUp, down []string) outage {
	o := outage{down: down}
	for _, l := range shards {
		lost := len(slices.DeleteFunc(slices.Clone(l.Members), func(s string) bool { return !slices.Contains(down, s) }))
		if lost == 0 || lost == 1 && len(down) < 3 {
			o.serving = append(o.serving, l.Shard)
		}
	}
	return o
}

// outages returns every outage of so many firms, the worst first, and their row of the table.
func outages(shards []lineUp, firms int) (all []outage, row availability) {
	sum := 0
	for set := range uint(1 << 8) {
		if bits.OnesCount(set) == firms {
			down := slices.DeleteFunc(numbered("s", 8), func(s string) bool { return set>>(s[1]-'1')&1 == 0 })
			all = append(all, outageOf(shards, down))
			sum += len(all[len(all)-1].serving)
		}
	}
	slices.SortStableFunc(all, func(a, b outage) int { return cmp.Compare(len(a.serving), len(b.serving)) })
	percent := func(part, whole int) float64 { return math.Round(100 * float64(part) / float64(whole)) }
	return all, availability{percent(sum, len(all)*len(shards)), percent(len(all[0].serving), len(shards)), percent(len(all[len(all)-1].serving), len(shards))}
}

// firmsDown holds the README's union to the README's table. It works the table out from the seats, and tries one outage of each row.
func firmsDown(t *trial) {
	for firms := 1; firms <= len(readmeTable); firms++ {
		var shards []lineUp
		t.reach("every shard is at home", func() bool {
			shards = t.lineUps()
			return !slices.ContainsFunc(shards, func(l lineUp) bool { return !l.AtHome })
		})
		all, row := outages(shards, firms)
		t.rule(priceTrue, row == readmeTable[firms], "with %d firms down the seats give %+v, and the README %+v", firms, row, readmeTable[firms])
		o := pick(t.rng, slices.DeleteFunc(all, func(o outage) bool {
			isDull := len(o.serving) == 0 || firms > 1 && len(o.serving) == t.shards
			return isDull || slices.Contains(o.down, "s8") // whose gateway gives the status
		}))
		var nodes []string
		for _, s := range o.down {
			nodes = append(nodes, t.processesOf(slices.Index(t.names(), s)+1)...)
		}
		t.do("pause", nodes...) // so that they fail at once
		t.do("kill", nodes...)
		if t.expectOutage(o); firms == 3 {
			t.do("start", nodes[:len(nodes)/3]...) // "until one returns"
			t.expectOutage(outageOf(shards, o.down[1:]))
		}
		if t.mend(); !t.settle() {
			return
		}
	}
}

// expectOutage wants the shards served twice: the second time, calls to the others have piled up at the gateways.
func (t *trial) expectOutage(o outage) {
	for _, wait := range []float64{0, 10} {
		t.pass(wait)
		since := t.now()
		t.within(minute, func() bool { return o.lacks(t.unserved(since)) == nil })
		unserved := t.unserved(since)
		t.note("without %v, %d shards must serve, and %d do", o.down, len(o.serving), t.shards-len(unserved))
		t.rule(priceTrue, o.lacks(unserved) == nil, "without the firms of %v, %d shards must serve; of those, %v do not", o.down, len(o.serving), o.lacks(unserved))
	}
}

// lacks returns those of some shards that ought to serve.
func (o outage) lacks(unserved []int) (shards []int) {
	for _, shard := range unserved {
		if slices.Contains(o.serving, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}
