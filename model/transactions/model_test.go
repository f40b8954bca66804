package transactions

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
)

var seeds = flag.Int("seeds", 30, "runs of each test")

// simulate makes one run. One in ten has no faults but many payers, and every call must end in two attempts.
func simulate(seed int, change func(*config)) *world {
	c := config{size: 3 + seed%3, accounts: 2 + seed/3%3, funds: []int{40, 100, 1000}[seed/9%3], clients: 2 + seed/27%4, faults: true,
		life: 300 * ms, keep: 50 * ms, maxHolds: 6, maxDrain: 1, skew: []int{0, 10, 40, 100}[seed%4] * ms, length: 3 * second}
	if seed%10 == 9 {
		c.faults, c.life, c.maxHolds, c.funds = false, 2*second, 64, c.funds*c.funds
	}
	change(&c)
	w := newWorld(c, seed)
	for range c.clients {
		w.spawn((*gateway).honest)
		w.spawn((*gateway).reader)
	}
	for range pick(c.faults, 1, 12) {
		w.spawn(pick(c.faults, (*gateway).rogue, func(g *gateway) { g.commit(g.payment()) }))
	}
	if w.spawn((*gateway).watch); !c.lossy {
		w.run(w.length + 5*second)
		w.check()
	}
	return w
}

func TestDesign(t *testing.T) {
	for name, change := range map[string]func(*config){"wrong clocks": func(*config) {}, "clocks within 2 ms": func(c *config) { c.skew = 2 * ms }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			total := map[string]int{}
			for seed := range *seeds {
				w := simulate(seed, change)
				if len(w.broken) > 0 || seed < 20 && !maps.Equal(w.count, simulate(seed, change).count) {
					t.Fatalf("seed %d breaks %v, or does not repeat", seed, w.broken)
				}
				for k, n := range w.count {
					total[k] += n
				}
			}
			t.Log(total)
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	expectNeeded(t, func(*config) {}, "unique", "no-push", "synced-clock", "id-hash", "voter", "read-locks", "both-branches", "highest", "raise",
		"answer-last", "record-no", "shard-order", "queue", "deadline", "max-life", "resolve", "no-timeout", "forget-peers", "forgotten",
		"reserve", "all-floors", "sure-short", "branch-first", "add-order", "max-holds", "read-clock", "read-wait", "fresh-wait", "fresh-max",
		"direct-lock", "header", "watch-start", "watch-settled", "watch-lowest")
}

func expectNeeded(t *testing.T, change func(*config), rules ...string) {
	for _, rule := range rules {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			for seed := range 3000 {
				if w := simulate(seed, func(c *config) { change(c); c.off = rule }); len(w.broken) > 0 {
					t.Logf("without %s, seed %d breaks %v", rule, seed, slices.Sorted(maps.Keys(w.broken)))
					return
				}
			}
			t.Error("nothing broke")
		})
	}
}

// Random runs seldom find this: a get that meets adds in flight is not strictly serializable if a clock is ahead.
func TestHotReadIsNotStrict(t *testing.T) {
	w := newWorld(config{size: 3, accounts: 3, funds: 9, life: second, maxHolds: 9, maxDrain: 9}, 0)
	g, s := &gateway{world: w}, w.shards
	w.now, s[1].clock = 0, 1000
	x := g.sign(txn{call: 1, ops: [3][]op{{{add, 0, -1, 0}, {add, 1, 1, 0}}}}, second)
	y := g.sign(txn{call: 2, ops: [3][]op{{{add, 0, -2, 0}, {add, 2, 2, 0}}}}, second)
	step := func(i int, t *txn, votes ...vote) vote { v, _ := s[i].step(t, votes, true, false); return v }
	read := func(kind string, k, start, end, rev int) {
		w.calls = append(w.calls, call{kind, start, end, rev, nil, map[int]version{k: at(s[k].versions[k], rev)}})
	}
	x0, y0 := step(0, x), step(0, y)
	fresh := s[0].clock // a get of key 0, which arrived before both, takes its revision now
	x1 := step(1, x, x0)
	read("direct", 1, 1, 2, s[1].clock) // sees x
	read("direct", 2, 3, 4, s[2].clock) // later, and does not see y
	step(0, y, step(2, y, y0))
	step(0, x, x1)
	read("hot", 0, 0, 5, fresh) // sees y without x
	w.check()
	if delete(w.broken, "bounded"); len(w.broken) > 0 || w.count["runs not strict with hot reads"] != 1 {
		t.Error(w.broken, w.count)
	}
}

// A lossy recover tears transactions, but only those that name the shard and lie above its base's settled revision.
func TestRecover(t *testing.T) {
	total, healthy := 0, 0
	for seed := range *seeds {
		w := simulate(seed, func(c *config) { c.lossy, c.faults = true, true })
		s, base, settled := w.shards[0], state{}, 0
		w.after(second, func() {
			base, settled = s.clone(), s.clock
			for _, r := range s.records {
				settled = min(settled, pick(r.state == prepared, r.proposal-1, never))
			}
		})
		w.after(second+w.IntN(second), func() { s.state, s.queue, s.down = base, nil, w.now+w.life+w.keep+2*w.skew })
		w.run(w.length + 8*second)
		_, torn := w.outcomes()
		for x, o := range torn {
			w.require(x.shards[0] == 0 && o.rev > settled, "torn elsewhere")
			total++
			healthy += pick(w.shards[x.shards[1]].log[x].state != w.shards[x.shards[len(x.shards)-1]].log[x].state, 1, 0)
		}
		if len(w.broken) > 0 {
			t.Fatalf("seed %d breaks %v", seed, w.broken)
		}
	}
	t.Logf("%d torn, %d of them between healthy shards", total, healthy)
}

// throughput counts payments among 8 accounts and 2,000 shards, over the last 4 of 8 seconds.
func throughput(name, off string, clients int, other func(*world)) int {
	w := newWorld(config{off: off, size: 2000, accounts: 8, funds: 1 << 40, life: 2 * second, keep: 10 * second,
		maxHolds: 4096, maxDrain: 256, skew: ms, cost: ms / 10, length: 8 * second, bench: true}, 1)
	var times []int
	pay := func(g *gateway) {
		start, o := g.now, outcome{}
		if name == "STM" {
			o = g.stm()
		} else {
			o = g.commit(g.payment())
		}
		if o.state == committed && o.branch == then && g.now > g.length-4*second {
			times = append(times, (g.now-start)/ms)
		}
	}
	for range clients {
		w.spawn(pay)
	}
	if other != nil {
		other(w)
	}
	w.run(w.length)
	reads := []int{0}
	for _, c := range w.calls {
		if c.kind == "hot" {
			reads = append(reads, (c.end-c.start)/ms)
		}
	}
	n := len(times)
	times, reads = slices.Sorted(slices.Values(append(times, 0))), slices.Sorted(slices.Values(reads))
	fmt.Printf("%-40s %3d callers %5d/s, median %4d ms, 99%% %4d ms; a hot read %d ms\n", name, clients, n/4, times[n/2], times[n*99/100], reads[len(reads)/2])
	return n / 4
}

func BenchmarkThroughput(b *testing.B) {
	for _, n := range []int{8, 64, 256} {
		throughput("STM", "", n, nil)
		throughput("locks alone", "escrow", n, nil)
		throughput("escrow", "", n, nil)
	}
	throughput("escrow, gets of an account", "", 256, func(w *world) { w.spawn(func(g *gateway) { g.get(0) }) })
	throughput("escrow, a Txn reads all 8 each second", "", 256, func(w *world) {
		w.spawn(func(g *gateway) {
			g.sleep(second)
			g.commit(txn{cmps: map[int]int{0: 0, 1: 0, 2: 0, 3: 0, 4: 0, 5: 0, 6: 0, 7: 0}})
		})
	})
	throughput("escrow, an add is abandoned each second", "", 256, func(w *world) {
		w.spawn(func(g *gateway) {
			g.sleep(second)
			x := g.sign(g.payment(), g.life/4)
			g.carry(x, x.shards[:1], map[int]vote{}, true)
		})
	})
	throughput("escrow, a rogue keeps locking an account", "", 256, func(w *world) {
		w.spawn(func(g *gateway) {
			x := g.sign(txn{cmps: map[int]int{0: 0, 9: 0}, patient: true}, g.life-5*ms)
			g.carry(x, x.shards[:1], map[int]vote{}, true)
		})
	})
	stall := func(w *world) { w.after(second/4, func() { w.shards[1000].down = never }) }
	if with, without := throughput("escrow, a shard stalls", "", 256, stall), throughput("the same without adds-last", "adds-last", 256, stall); with < 2*without {
		b.Error("adds-last made no difference")
	}
}
