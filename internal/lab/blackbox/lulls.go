package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// fallAsleep is more than the 11 s for which a shard stays awake after a call.
const fallAsleep = 13 * time.Second

// lullScenarios begin each fault once most shards sleep. Listings, snapshots, exports and watches go on, and have so many
// shards that watermarks settle them. A rare payment wakes a few.
func lullScenarios() []scenario {
	all := []scenario{
		{name: "crashes", script: inLulls(killOne, pauseOne, cutOne(), cutOne("--one-way"), restartAll)},
		{name: "disks", disks: catchesUp, script: inLulls(loseOne(copied), loseOne(empty), loseOne(planned), forgetAndRestartAll)},
		{name: "clocks", flags: "--rogues " + strings.Join(slices.Concat(numbered("s", 4), numbered("council-f", 4)), ","),
			script: inLulls(leapAndGoBack, mistime(1.5), mistime(0), thawOne)},
		{name: "amendments", firms: 5, seatsChange: true, script: inLulls(amendTerm, drainOne, blows, blows)},
		{name: "two-wipes", disks: neverAbsent, manyDisks: true, seatsChange: true, script: inLulls(loseTwo)},
	}
	for _, lie := range []string{"omit-key", "alter-key", "wrong-value"} {
		all = append(all, scenario{name: lie, rogue: lie, script: func(t *trial) {
			t.lull()
			t.awaitProof(proven)
			t.inLull.Store(false)
		}})
	}
	for i := range all {
		s := &all[i]
		s.name, s.firms, s.shards, s.payments, s.mix = "lull-"+s.name, max(s.firms, 4), 32, usualPayments/2, mix{100, true}
	}
	return all
}

func (b *bank) payUnlessInLull(n int, rng *rand.Rand) {
	if !b.t.inLull.Load() || n%(4*b.t.payments) == 0 {
		b.pay(n, rng)
	}
}

func (t *trial) lull() {
	t.inLull.Store(true)
	t.note("a lull begins")
	t.pass(fallAsleep.Seconds())
}

// inLulls plays each fault in a lull of its own. The load returns while the fault lasts, or just after.
func inLulls(faults ...func(t *trial, victim string)) func(*trial) {
	return func(t *trial) {
		for _, fault := range faults {
			fault(t, t.shuffled()[0])
			if t.pass(3 * t.rng.Float64()); t.rng.IntN(2) == 0 {
				t.mend()
			}
			t.inLull.Store(false)
			t.pass(2)
			t.mend()
			if !t.manyDisks {
				t.expectService(servesAgain, "a fault in a lull")
				t.settle()
			}
		}
	}
}

func killOne(t *trial, victim string) {
	t.lull()
	t.do("kill", victim)
}

func pauseOne(t *trial, victim string) {
	t.lull()
	t.do("pause", victim)
}

func cutOne(flags ...string) func(*trial, string) {
	return func(t *trial, victim string) {
		t.lull()
		t.fault(slices.Concat([]string{"partition"}, flags, []string{victim})...)
	}
}

func restartAll(t *trial, _ string) {
	t.lull()
	t.restart(slices.Concat(t.councillors(), t.names(), t.gatewayNames())...)
}

// loseOne takes a disk back to before the lull, so that it has lost watermarks and hardly any entry.
func loseOne(l loss) func(*trial, string) {
	return func(t *trial, victim string) {
		t.prepare(l, victim)
		t.lull()
		t.loseDisks(l != empty, victim)
		t.do("start", victim)
	}
}

func forgetAndRestartAll(t *trial, victim string) {
	t.prepare(planned, victim)
	t.lull()
	t.do("kill", t.names()...)
	t.loseDisks(true, victim)
	t.do("start", t.names()...)
}

func loseTwo(t *trial, _ string) {
	t.lull()
	t.loseDisks(false, "s1", "s2")
	t.do("start", "s1", "s2")
}

func leapAndGoBack(t *trial, _ string) {
	t.lull()
	t.setAhead(time.Minute, t.councillors()...)
	t.pass(4)
	t.setAhead(0, t.councillors()...)
	t.restart(t.councillors()...)
}

func mistime(rate float64) func(*trial, string) {
	return func(t *trial, victim string) {
		t.lull()
		t.setTimer(victim, rate)
		t.pass(5)
		t.setTimer(victim, 1)
	}
}

func thawOne(t *trial, victim string) {
	t.lull()
	t.setTimer(victim, 0)
	t.do("pause", victim)
	t.pass(3)
	t.do("resume", victim)
	t.setTimer(victim, 1)
}

func amendTerm(t *trial, victim string) {
	t.lull()
	t.amend(anotherTerm)
	t.do("kill", victim)
}

func drainOne(t *trial, victim string) {
	t.lull()
	t.amend("drain-server " + victim)
	t.pass(5)
}

func blows(t *trial, _ string) {
	t.lull()
	for range 8 {
		t.blow()
	}
}
