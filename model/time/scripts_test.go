package timemodel

import (
	"slices"
	"testing"
)

func calm(seed uint64) *world { return newWorld(setting{pace: truePace, firms: 8, hop: ms}, seed) }

// expectMended plays a script under a bad setting, which must give the fault, and then with every rule, among rogues.
func expectMended(t *testing.T, bad setting, fault string, script func(*world)) {
	t.Helper()
	bad.pace, bad.firms, bad.hop = truePace, 8, ms
	for _, s := range []setting{bad, {byCounter: bad.byCounter, pace: truePace, firms: 8, hop: ms, rogues: true}} {
		w := newWorld(s, 0)
		w.falseStamps = []int64{0}
		script(w)
		if faults := w.run(); s == bad && !faults[fault] || s != bad && len(faults) > 0 {
			t.Errorf("%+v: %v", s, faults)
		}
	}
}

func (w *world) put(gateway, key int) *call {
	return w.gateways[gateway].write(stake{w.keys[key], false})
}

func (w *world) pay(gateway, from, to int) {
	g := w.gateways[gateway]
	g.transact(g.begin(stake{w.keys[from], true}, stake{w.keys[to], true}))
}

// keepPutting has honest gateways put every 20 ms.
func (w *world) keepPutting(d int64) {
	for at := int64(0); at < d; at += 20 * ms {
		w.plan(at, func() { w.put(w.IntN(3), w.IntN(keyCount)) })
	}
}

// waits returns the median, the p99 and the longest of some calls, in ms.
func (w *world) waits(counts func(*call) bool) (median, p99, longest float64) {
	var all []float64
	for _, c := range w.calls {
		if !c.via.isRogue && counts(c) {
			all = append(all, float64(c.ended-c.began)/1e6)
		}
	}
	slices.Sort(all)
	return all[len(all)/2], all[len(all)*99/100], all[len(all)-1]
}

func anyCall(*call) bool { return true }

// expectPause plays a world, which must have no fault, and whose longest call must lie within the limits, in ms.
func expectPause(t *testing.T, w *world, least, most float64) {
	t.Helper()
	faults := w.run()
	median, _, longest := w.waits(anyCall)
	if t.Logf("median %.1f ms, longest %.0f ms", median, longest); len(faults) > 0 || longest < least || longest > most {
		t.Error(faults)
	}
}

// A payment locks A. A credit to A is answered, and a get of B then misses the payment.
func TestW3400(t *testing.T) {
	for _, bad := range []setting{{byClocks: true}, {without: "stamps", rogues: true}, {without: "not the lowest", rogues: true}} {
		expectMended(t, bad, cycle, func(w *world) {
			w.keys[2].shard.lag, w.slow[[2]int{0, 2}] = 1500*ms, 200*ms
			w.pay(0, 2, 0)
			w.after(50*ms, func() { w.gateways[1].write(stake{w.keys[0], true}) })
			w.after(150*ms, func() { w.gateways[2].get(w.keys[2]) })
		})
	}
}

// B's rogue leader has the stand-in stamp early, and keeps the entry from the full follower until the get is over.
func TestW3400BesideAStandIn(t *testing.T) {
	expectMended(t, setting{without: "stand-in", rogues: true}, cycle, func(w *world) {
		w.keys[4].shard.withheld[1] = 200 * ms
		w.pay(0, 4, 0)
		w.after(50*ms, func() { w.gateways[1].write(stake{w.keys[0], true}) })
		w.after(150*ms, func() { w.gateways[2].get(w.keys[4]) })
	})
}

func TestW2940(t *testing.T) {
	expectMended(t, setting{byClocks: true}, backdated, func(w *world) {
		if w.keys[0].shard.lag = 50 * ms; w.byIntervals() { // its leader hears so late
			w.keys[0].shard.clocks[0].back, w.gateways[1].clock.back = 50*ms, 50*ms
			w.playFor(2 * w.span)
		}
		w.put(0, 2)
		w.after(20*ms, func() { w.put(1, 0) })
	})
}

// A gateway and a shard are cut off just as all wall clocks leap.
func TestALeapAsACutBegins(t *testing.T) {
	w := calm(0)
	for _, k := range w.councillors {
		k.wallError += day
		for _, r := range append(w.keys[0].shard.clocks[:], w.gateways[0].clock) {
			r.isCutFrom[k] = true
			w.after(5000*ms, func() { clear(r.isCutFrom) })
		}
	}
	w.keepPutting(6000 * ms)
	expectPause(t, w, 3000, 4200)
}

// All restart with slow clocks, one councillor has lost its disk, and two more stay down.
func TestW3565AndH3301(t *testing.T) {
	w := calm(0)
	w.keepPutting(6000 * ms)
	w.playFor(500 * ms)
	for firm, k := range w.councillors {
		k.wallError -= day
		k.restart(int64(firm/5) * year)
	}
	w.amend(8, 100*ms, func(firm int) bool { return firm == 7 })
	expectPause(t, w, 0, 2500)
}

// A rogue is one of only five councillors that a gateway hears.
func TestAWideIntervalDoesNotCount(t *testing.T) {
	expectMended(t, setting{without: "narrow", rogues: true}, stuck, func(w *world) {
		w.lies = []int64{day}
		for _, k := range w.councillors[5:] {
			w.gateways[0].clock.isCutFrom[k] = true
		}
		w.playFor(2 * w.span)
		w.put(0, 0)
		w.after(100*ms, func() { clear(w.gateways[0].clock.isCutFrom) })
	})
}

func TestAFloorInTheFutureDelaysOnlyItsOwnWrite(t *testing.T) {
	const slow = "an honest put was slow"
	expectMended(t, setting{without: "leader holds", rogues: true}, slow, func(w *world) {
		w.lies = []int64{w.span * 3 / 4}
		w.put(3, 0)
		w.playFor(10 * ms)
		c := w.put(0, 1)
		w.after(20*ms, func() { w.note(c.ended == never, slow) })
	})
}

func TestARogueCouncillorCannotDragTheTime(t *testing.T) {
	for _, lies := range [][]int64{{day}, {-day}, {leap}, {-leap}, {-day, day}} {
		w := newWorld(setting{pace: truePace, firms: 8, hop: ms, rogues: true}, 0)
		w.lies = lies
		w.playFor(300_000 * ms)
		if off := w.passed - year - w.now; max(off, -off) > 100*ms {
			t.Error(lies, "took the time off by", off/ms, "ms")
		}
	}
}

func TestPauses(t *testing.T) {
	for name, c := range map[string]struct {
		least, most float64
		harm        func(w *world, firm int, k *councillor)
	}{
		"all jump together": {0, 400, func(_ *world, _ int, k *councillor) { k.wallError += day }},
		"all restart":       {0, 1300, func(_ *world, _ int, k *councillor) { k.restart(0) }},
		"they restart in turn": {0, 20, func(w *world, firm int, k *councillor) {
			w.after(int64(firm)*1000*ms, func() { k.restart(100 * ms) })
		}},
		"three are down": {0, 20, func(_ *world, firm int, k *councillor) { k.isDown = firm < 3 }},
		"four are down for 5 s": {3000, 6500, func(_ *world, firm int, k *councillor) {
			if firm < 4 {
				k.restart(5000 * ms)
			}
		}},
		"all are replaced": {0, 2500, func(w *world, firm int, _ *councillor) {
			if firm == 0 {
				w.amend(8, 100*ms, func(int) bool { return true })
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := calm(0)
			for firm, k := range w.councillors {
				c.harm(w, firm, k)
			}
			w.keepPutting(10_000 * ms)
			expectPause(t, w, c.least, c.most)
		})
	}
}

func TestAStarvedGatewayDelaysOnlyItsOwnCallers(t *testing.T) {
	for _, out := range []int64{0, 500 * ms, 1000 * ms} {
		w := calm(0)
		w.gateways[3].clock.out, w.gateways[3].clock.back = out, 1000*ms-out
		w.put(0, 1)
		w.playFor(2 * w.span)
		for i := range int64(100) {
			w.plan(i*30*ms, func() { w.put(0, 0); w.put(3, 0); w.gateways[3].get(w.keys[0]); w.gateways[3].get(w.keys[1]) })
		}
		faults, medians := w.run(), [4]float64{}
		for i := range medians {
			medians[i], _, _ = w.waits(func(c *call) bool { return (slices.Index(w.calls, c)+3)%4 == i })
		}
		t.Logf("%d ms of the second on the way out: others' puts, its puts, its gets of a busy and a quiet key: %.0f", out/ms, medians)
		if len(faults) > 0 || medians[0] > 10 || medians[1] > 1100 {
			t.Error(faults)
		}
	}
}

func TestAWatchedIdleShardMakesNoEntry(t *testing.T) {
	w := calm(0)
	for i := range int64(10) {
		w.plan(i*100*ms, w.gateways[0].snapshot)
	}
	if faults := w.run(); len(faults) > 0 || w.keys[0].shard.entries > 0 {
		t.Error(faults, w.keys[0].shard.entries)
	}
}

func TestAThawedGatewayTakesAFreshSnapshotAndBackdatesNoWrite(t *testing.T) {
	expectMended(t, setting{without: "fresh polls"}, stale, func(w *world) {
		frozen := w.gateways[0].clock
		frozen.lost = 1
		for _, k := range w.councillors {
			frozen.isCutFrom[k] = true
		}
		w.playFor(10 * ms)
		w.after(100*ms, func() { w.put(1, 0) })
		w.playFor(5000 * ms)
		frozen.lost = 5000 * ms
		clear(frozen.isCutFrom)
		w.gateways[0].snapshot()
		w.put(0, 1) // under an honest leader
	})
}

// The remaining tests show the limits that README.md states.

func TestARogueLeaderCanLandAPutUnderWayBelowAnAnsweredOne(t *testing.T) {
	for _, rogues := range []bool{false, true} {
		w := newWorld(setting{pace: truePace, firms: 8, hop: ms, rogues: rogues}, 0)
		w.slow[[2]int{0, 2}] = 200 * ms
		w.put(0, 2)
		w.after(50*ms, func() { w.put(1, 0) })
		w.after(100*ms, func() { w.gateways[2].get(w.keys[2]) })
		if faults := w.run(); len(faults) > 0 || w.calls[2].revision != 0 || w.calls[0].revision < w.calls[1].revision != rogues {
			t.Error("the limit is not as stated", rogues, faults)
		}
	}
}

// One councillor alone has leapt by 10 s, and three are down. This is what is left of H3460.
func TestALoneLeapIsWaitedOutIfNoCouncillorIsSpare(t *testing.T) {
	for down, pause := range map[int]float64{2: 0, 3: 10_000} {
		w := calm(0)
		w.councillors[7].reserve += 10_000 * ms
		for firm, k := range w.councillors {
			if k.restart(0); firm < down {
				k.restart(year)
			}
		}
		w.playFor(3000 * ms)
		w.put(0, 0)
		expectPause(t, w, pause, pause+2000)
	}
}

// TestLatency logs waits on equal links, where syncs and processors take no time. Each kind of call runs by itself.
func TestLatency(t *testing.T) {
	kinds := []func(w *world, g, k int){
		func(w *world, g, k int) { w.gateways[g].get(w.keys[k]) },
		func(w *world, g, k int) { w.put(g, k) },
		func(w *world, g, k int) { w.pay(g, k, (k+2)%keyCount) },
	}
	for _, hop := range []int64{ms, 15 * ms / 2} {
		for _, name := range []string{"clocks", "intervals", "intervals, three down", "intervals, rogues", "counter"} {
			var medians, p99s [3]float64
			for i, begin := range kinds {
				w := newWorld(setting{byClocks: name == "clocks", byCounter: name == "counter", rogues: name == "intervals, rogues", pace: truePace, firms: 8, hop: hop}, 0)
				for k := range keyCount {
					w.put(0, k)
				}
				for firm, k := range w.councillors {
					k.isDown = name == "intervals, three down" && firm < 3
				}
				w.playFor(30_000 * ms)
				for range 500 {
					w.plan(w.Int64N(2000*ms), func() { begin(w, w.IntN(3), w.IntN(keyCount)) })
				}
				if faults := w.run(); len(faults) > 0 {
					t.Error(name, faults)
				}
				medians[i], p99s[i], _ = w.waits(func(c *call) bool { return len(c.stakes) == i && c.began > 30_000*ms })
			}
			t.Logf("%2d ms, %-22s get, put, payment: median %.1f, p99 %.1f", 2*hop/ms, name, medians, p99s)
		}
	}
}
