package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// everyClock is the lab's flag by which all processes of four firms can be given wrong clocks and timers.
var everyClock = "--rogues " + strings.Join(slices.Concat(numbered("s", 4), numbered("council-f", 4), numbered("gateway-f", 4)), ",")

// timeScenarios strike at the union's time. Each has payments, snapshots and watches, and stays within what is promised:
// at most one councillor, and one server, has a wrong timer or an old disk at a time.
func timeScenarios() []scenario {
	all := []scenario{
		{name: "leaps", script: councilsClocksLeap},
		{name: "councillor-timer", script: councillorsTimerIsWrong},
		{name: "server-timer", script: serversTimerIsWrong},
		{name: "thaw", script: thaws},
		{name: "council-disks", script: councillorsLoseTheTime},
		{name: "handovers", seatsChange: true, script: handovers},
		{name: "leader-lacks", script: leaderLacksTheTime},
	}
	for i := range all {
		s := &all[i]
		s.name, s.firms, s.shards, s.payments, s.mix = "time-"+s.name, 4, 4, usualPayments/2, mix{rate: 100}
		s.flags = everyClock
	}
	return all
}

func (t *trial) setTimer(node string, rate float64) {
	t.fault("timer", node, fmt.Sprint("--rate=", rate))
}

func (t *trial) setAhead(ahead time.Duration, nodes ...string) {
	for _, node := range nodes {
		t.fault("clock", node, fmt.Sprint("--ahead=", ahead))
	}
}

// expectPayments rules on whether shards serve, and a payment is made, within a minute.
func (t *trial) expectPayments(after string) {
	since := t.now()
	t.expectService(servesAgain, after)
	t.rule(locksEnd, t.within(minute, func() bool { return t.bank.hasPaid(since) }), "after %s", after)
}

func (t *trial) restart(nodes ...string) {
	t.do("kill", nodes...)
	t.do("start", nodes...)
}

// councilsClocksLeap moves the union's time by the councillors' wall clocks, while some miss the leap, and then sets those back.
func councilsClocksLeap(t *trial) {
	council := t.councillors()
	t.setAhead(1000*time.Hour, council[0])
	t.do("pause", council[3], "gateway-f1", "s1")
	t.setAhead(5*time.Second, council[1:3]...)
	t.pass(3)
	t.mend()
	t.expectPayments("the time leapt while some were paused")
	t.fault("partition", "f2")
	t.setAhead(time.Hour, council[2:]...)
	t.pass(1 + 2*t.rng.Float64())
	t.setAhead(-time.Hour, council...)
	t.mend()
	t.restart(council...)
	t.expectPayments("the time leapt, the clocks went back, and the council restarted")
	t.setAhead(30*time.Hour, council...)
	t.pass(2 * t.rng.Float64())
	t.setAhead(0, council...)
	t.restart(slices.Concat(council, t.names(), t.gatewayNames())...)
	t.expectPayments("everything restarted amid a leap")
}

// councillorsTimerIsWrong has one councillor break its promises, also while every quorum needs it.
func councillorsTimerIsWrong(t *trial) {
	const faulty = "council-f1"
	for i, rate := range []float64{0, 1.3, 0.7, 1000} {
		t.setTimer(faulty, rate)
		t.expectPayments(fmt.Sprint("a councillor's timer took the rate ", rate))
		t.fault("partition", t.councillors()[1+i%3])
		t.pass(3)
		t.mend()
		t.expectPayments("it was needed for a quorum")
	}
	t.setTimer(faulty, 1)
}

// serversTimerIsWrong has a leader date its entries late or early.
func serversTimerIsWrong(t *trial) {
	for _, rate := range []float64{0.5, 0, 1.5, 20} {
		t.setTimer("s1", rate)
		t.pass(4)
		t.expectPayments(fmt.Sprint("a server's timer took the rate ", rate))
	}
	t.setTimer("s1", 1)
}

// thaws freezes machines together with their timers, so that they wake with no idea that time has passed.
func thaws(t *trial) {
	for i, nodes := range [][]string{{"gateway-f1"}, {"s1"}, {"gateway-f2", "council-f1"}, {"gateway-f3"}, {"s1", "council-f1"}, {"gateway-f1", "gateway-f2"}} {
		for _, node := range nodes {
			t.setTimer(node, 0)
		}
		t.do("pause", nodes...)
		t.pass([]float64{0.3, 1, 3}[i%3])
		t.do("resume", nodes...)
		for _, node := range nodes {
			t.setTimer(node, 1)
		}
		t.expectPayments(fmt.Sprint(nodes, " thawed"))
	}
}

// councillorsLoseTheTime gives them old, damaged or no records of a time that is far ahead of their clocks, and restarts the others too.
func councillorsLoseTheTime(t *trial) {
	council := t.councillors()
	t.saveDisks(false, council[0])
	t.setAhead(time.Hour, council...)
	t.pass(4)
	t.setAhead(0, council...)
	for i, spoil := range []func(file string) error{
		func(string) error { t.copyDir(t.path("old-"+council[0]), t.path("data", council[0])); return nil },
		os.Remove,
		func(file string) error { return os.WriteFile(file, []byte("damaged"), 0o600) },
	} {
		t.do("kill", council...)
		must(spoil(t.path("data", council[i], "time")))
		t.restart(append(t.gatewayNames(), t.names()...)...)
		t.do("start", council[:3]...)
		t.pass(4)
		t.mend()
		t.expectPayments(council[i] + " lost its record of the time")
		t.pass(2)
	}
}

// handovers replaces councillors while the time is ahead of every clock, and some machines sleep through each change.
func handovers(t *trial) {
	council := t.councillors()
	t.setAhead(time.Hour, council...)
	t.pass(4)
	t.setAhead(0, council...)
	var kills []func()
	sit := func(name string) {
		kills = append(kills, t.spawn(name, "council", "--charter", name+".json"))
	}
	for i, old := range council[:3] {
		name := old + "-new"
		t.do("pause", t.gatewayNames()[i], t.names()[i])
		t.evicted[old] = true
		t.amendByAll(fmt.Sprintf("rotate-key %s %s --address %s", old, t.newCouncillorKey(name), t.newAddress()))
		t.copyDir(t.path("amended.json"), t.path(name+".json"))
		sit(name)
		t.pass(2 * t.rng.Float64())
		if i > 0 { // amid the handover
			t.restart(council[i+1:]...)
			kills[len(kills)-1]()
			sit(name)
		}
		t.mend()
		t.expectPayments(old + " was replaced")
	}
}

// leaderLacksTheTime cuts one server off from the councillors alone.
func leaderLacksTheTime(t *trial) {
	nowhere := t.newAddress()
	var routes []string
	for _, councillor := range t.councillors() {
		routes = append(routes, fmt.Sprintf("%q: %q", councillor, nowhere))
	}
	since := t.now()
	t.route("s1", "{"+strings.Join(routes, ",")+"}")
	t.pass(12)
	t.expectPayments("a leader lost the councillors")
	var slowest time.Duration
	for _, c := range t.during(since, t.now()) {
		if c.Op == "get" {
			t.rule(servesAgain, c.answered(), "while one server lacks the time: %v", c)
			slowest = max(slowest, c.End-c.Start)
		}
	}
	t.note("the slowest get took %v", slowest)
	t.reroute("s1", "", "")
}
