package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// drawnStorms take their unions and loads from the seed too. Their terms are so short that outages outlast them.
func drawnStorms() (all []scenario) {
	rng := rand.New(rand.NewPCG(*seed, 0))
	oneOf := func(flags ...string) string { return flags[rng.IntN(len(flags))] + " " }
	for i := range 4 {
		s := scenario{name: fmt.Sprint("storm-drawn-", i+1), firms: 4 + rng.IntN(3), shards: 1 + rng.IntN(4), seatsChange: true, script: storm}
		s.mix = mix{rate: 100 + rng.IntN(300)}
		s.flags = oneOf("--absence 2s", "--absence 4s") + oneOf("", "--patience 1s") + oneOf("", "", "--rtt 20ms") +
			oneOf("", "--retention 2s", "--retention 2s") + oneOf("", "--cache-mib 1")
		all = append(all, s)
	}
	return all
}

// blow makes one random fault that loses no disk, or mends.
func (t *trial) blow() {
	s := t.shuffled()
	node := s[0]
	if t.rng.IntN(8) == 0 {
		node = fmt.Sprint("gateway-f", 1+t.rng.IntN(t.firms-1))
	} else if t.rng.IntN(7) == 0 {
		node = fmt.Sprint("council-f", 1+t.rng.IntN(t.firms))
	}
	switch n, state := t.rng.IntN(10), t.ailing[node]; {
	case t.evicted[node]:
	case state == "kill" || state == "stop":
		t.do("start", node)
	case state == "pause":
		t.do("resume", node)
	case n < 2:
		t.do("kill", node)
	case n < 3:
		t.do("stop", node)
	case n < 4:
		t.do("kill", node)
		t.do("start", node)
	case n < 5:
		t.do("pause", node)
	case n < 6:
		t.fault("partition", "--one-way", strings.Join(s[:1+t.rng.IntN(2)], ","))
	case n < 8:
		t.fault("partition", fmt.Sprintf("f%d,%s", 1+t.rng.IntN(t.firms), s[t.rng.IntN(2)]))
	default:
		t.mend()
	}
	t.pass([]float64{0.2, 1, 2, 7}[t.rng.IntN(4)] * t.rng.Float64())
}

// storm mixes every fault, but loses a disk only when the last has been refilled.
func storm(t *trial) {
	for range 3 {
		victim, l := t.shuffled()[0], loss(t.rng.IntN(3))
		t.prepare(l, victim)
		for i, at := 0, t.rng.IntN(16); i < 16; i++ {
			if t.blow(); i == at {
				t.loseDisks(l != empty, victim)
				t.do("start", victim)
			}
		}
		if t.mend(); !t.settle() {
			return
		}
	}
}

// stormOfRefills loses one server's disk again and again, before it has been refilled. The others only crash.
func stormOfRefills(t *trial) {
	victim := t.shuffled()[0]
	t.prepare(loss(1+t.rng.IntN(2)), victim)
	for range 24 {
		t.loseDisks(t.rng.IntN(2) == 0, victim)
		t.do("start", victim)
		t.pass(2 * t.rng.Float64() * t.rng.Float64())
		switch t.rng.IntN(4) {
		case 0:
			t.prepare(loss(1+t.rng.IntN(2)), victim)
		case 1:
			t.mend()
			t.pass(3)
		default:
			t.blow()
		}
	}
}

// stormOfAmendments changes the rules and the servers amid faults that lose no disk.
func stormOfAmendments(t *trial) {
	s := t.shuffled()
	for _, change := range []string{"drain-server " + s[0], anotherTerm, "evict-server " + s[1]} {
		t.mend()
		t.amend(change)
		t.evicted[s[1]] = strings.HasPrefix(change, "evict")
		for range 10 {
			t.blow()
		}
		if t.mend(); !t.settle() {
			return
		}
	}
}

// stormOfDisks loses the disks of s1 and s2 at any time. Every epoch has a member whose disk is never touched.
func stormOfDisks(t *trial) {
	t.prepare(loss(1+t.rng.IntN(2)), "s1", "s2")
	for range 36 {
		victim := fmt.Sprint("s", 1+t.rng.IntN(2))
		switch n := t.rng.IntN(10); {
		case n == 0:
			t.mend()
			t.prepare(loss(1+t.rng.IntN(2)), victim)
		case n < 3:
			t.loseDisks(n == 1, victim)
			t.do("start", victim)
		}
		t.blow()
	}
}
