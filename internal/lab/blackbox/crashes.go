package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

func kill(t *trial) {
	since := t.now()
	for _, s := range t.shuffled()[:4] {
		t.do("kill", s)
		t.pass(2 + 4*t.rng.Float64())
		t.replaced(s)
		t.do("start", s)
		t.settle()
	}
	t.noneFails(quickFailover, since, 5*time.Second)
}

func graceful(t *trial) {
	since := t.now()
	for _, s := range t.shuffled() {
		t.do("stop", s)
		t.do("start", s)
		t.settle()
	}
	t.noneFails(gracefulClean, since, callTimeout)
}

func pause(t *trial) {
	for i, s := range t.shuffled()[:4] {
		t.do("pause", s)
		t.pass([]float64{0.8, 3, 7, 14}[i])
		if i > 0 {
			t.replaced(s)
		}
		t.do("resume", s)
		t.pass(2)
	}
}

// partitions cuts off a server, a firm, and two firms, each in place of the last.
func partitions(flags ...string) func(*trial) {
	return func(t *trial) {
		s := t.shuffled()
		for i, names := range []string{s[0], firmOf(s[1]), firmOf(s[2]) + "," + firmOf(s[3]), firmOf(s[4])} {
			t.fault(append(append([]string{"partition"}, flags...), names)...)
			t.pass([]float64{4, 6, 8, 14}[i])
			if !strings.Contains(names, ",") {
				t.expectService(twoServe, "cutting off "+names)
			}
		}
	}
}

func killAll(t *trial) {
	nodes := t.names()
	for round := range 4 {
		if round == 3 {
			for _, g := range t.gateways {
				nodes = append(nodes, "gateway-"+g.Firm)
			}
		}
		t.do("pause", nodes...) // so that none is replaced
		t.do("kill", nodes...)
		t.pass(t.rng.Float64())
		t.do("start", nodes...)
		t.pass([]float64{6, 0.3, 6, 1}[round])
	}
}

func gatewayFaults(t *trial) {
	t.saveDisks(false, "gateway-f1")
	for range 3 {
		t.do("pause", "gateway-f2")
		t.do("kill", "gateway-f3")
		t.loseDisks(true, "gateway-f1")
		t.loseDisks(false, "gateway-f4")
		t.do("start", "gateway-f1", "gateway-f3", "gateway-f4")
		t.pass(2 + 10*t.rng.Float64())
		t.do("resume", "gateway-f2")
		t.pass(2)
	}
}

// restartWhileDown leaves every shard two members that run, reach each other and have their disks.
func restartWhileDown(how string, p promise) func(*trial) {
	return func(t *trial) {
		s := t.shuffled()
		t.do("kill", s[0])
		t.replaced(s[0])
		t.pass(4)
		t.do(how, s[1])
		t.do("start", s[1])
		t.expectService(p, s[1]+" restarted while "+s[0]+" is down")
	}
}

// minority pauses a member, whom the fourth server replaces, and then another, which leaves two firms.
func minority(t *trial) {
	members := t.lineUps()[0].Members
	for i, s := range members {
		t.do("pause", s)
		one := t.now()
		t.replaced(s)
		t.pass(2)
		t.do("pause", members[(i+1)%3])
		two := t.now()
		t.pass(4)
		for _, c := range t.during(two, t.now()) {
			t.rule(onThreeDisks, !c.answered(), "with two servers of four paused: %v", c)
		}
		answers := slices.DeleteFunc(t.during(one, two), func(c *Call) bool { return c.Receipt == "" })
		t.mend()
		for _, c := range answers[:min(len(answers), 20)] {
			firms, f := t.signersOf(c)
			t.rule(signersRan, len(firms) == 3 && firms[firmOf(s)] == "", "with %s paused: %v: %.200q", s, c, f.Text)
		}
		t.settle()
	}
	t.rule(onThreeDisks, true, "")
}

// firmDies kills a firm with its councillor. Then each of three other servers crashes and restarts beside the stand-ins.
func firmDies(t *trial) {
	firm := 1 + t.rng.IntN(t.firms-1)
	t.do("kill", t.processesOf(firm)...)
	t.expectService(servesAgain, "a firm died")
	t.reach("a stand-in sits", func() bool { return len(t.view().StandIns) > 0 })
	i := slices.IndexFunc(t.lineUps(), func(l lineUp) bool { return len(l.StandIns) > 0 })
	for _, s := range t.lineUps()[i].Members {
		t.do("kill", s)
		t.pass(2 * t.rng.Float64())
		t.do("start", s)
		t.expectService(twoServe, s+" restarted while a firm is dead")
	}
}

// crashOfAll kills every process at once, and starts all but one firm's. The kernel keeps what they had not synced.
func crashOfAll(t *trial) {
	for _, dead := range t.rng.Perm(t.firms - 1)[:2] {
		var all, back []string
		for firm := 1; firm <= t.firms; firm++ {
			if all = append(all, t.processesOf(firm)...); firm != dead+1 {
				back = append(back, t.processesOf(firm)...)
			}
		}
		t.do("pause", all...) // so that none sees another's connections close
		t.do("kill", all...)
		t.do("start", back...)
		t.expectService(powerCut, fmt.Sprintf("all but f%d came back", dead+1))
		t.pass(3)
		if t.mend(); !t.settle() {
			return
		}
	}
}

// startedTwice runs a second process with a server's key: on its disk, on a copy of that, and on an empty one.
// Two firms then dial the second process, so that both have peers and callers.
func startedTwice(t *trial) {
	serve := []string{"serve", "--charter", "charter.json", "--key", "keys/s2.key", "--log-level", "debug", "--listen"}
	_, exit, err := t.run("ledgerwatch", append(serve, t.newAddress(), "--data", "data/s2")...)
	t.rule(servesAgain, exit == 1, "a second process on one disk ended with %v", err)
	t.mayStop["s2"] = true
	for _, l := range []loss{copied, empty} {
		name, address := fmt.Sprint("second-", l), t.newAddress()
		if t.prepare(l, "s2"); l == copied {
			t.copyDir(t.path("old-s2"), t.path("data", name))
		}
		kill := t.spawn(name, append(serve, address)...)
		t.reach("the second process runs", func() bool { return t.logged(name, "msg=serving") })
		t.pass(5)
		for _, member := range []string{"s3", "s4", "gateway-f3", "gateway-f4"} {
			t.reroute(member, "s2", address)
		}
		t.pass(5)
		t.expectService(servesAgain, "s2 was started twice")
		t.do("pause", "s2")
		t.pass(3)
		t.do("resume", "s2")
		t.pass(3)
		kill()
		for _, member := range []string{"s3", "s4", "gateway-f3", "gateway-f4"} {
			t.reroute(member, "s2", "")
		}
		if t.do("start", "s2"); !t.settle() {
			return
		}
	}
}

// timeLapsesWithin is the two seconds for which the councillors' last word on the time counts, and one to spare.
const timeLapsesWithin = 3 * time.Second

// councillorFaults kills one councillor of five, which no call may notice, and then the whole council, without which gets go on
// and writes stop. Last it crashes councillors while they decide.
func councillorFaults(t *trial) {
	council := t.councillors()
	since := t.now()
	t.do("kill", council[0])
	t.pass(5)
	t.noneFails(servesAgain, since, callTimeout)
	since = t.now()
	t.do("kill", council[1:]...)
	down := t.now()
	t.pass(5)
	until := t.now()
	t.pass(callTimeout.Seconds() - 2)
	var hasLateGet bool
	for _, c := range t.during(since, t.now()) {
		if c.Op == "get" && c.Start < until {
			hasLateGet = hasLateGet || c.Start > down+timeLapsesWithin
			t.rule(servesAgain, c.answered() && c.End-c.Start < timeLapsesWithin, "with no council: %v", c)
		}
		if c.writes() && c.Start > down+timeLapsesWithin {
			t.rule(servesAgain, c.Outcome != wrote, "with no councillor to tell the time: %v", c)
		}
	}
	t.rule(servesAgain, hasLateGet, "no get has ended that began once the time had lapsed")
	t.mend()
	t.expectService(servesAgain, "the whole council restarted")
	for _, s := range t.shuffled() {
		t.rng.Shuffle(len(council), func(i, j int) { council[i], council[j] = council[j], council[i] })
		t.do("kill", s)
		t.pass(0.2 * t.rng.Float64())
		victims := council[:1+t.rng.IntN(len(council))]
		t.do("kill", victims...)
		t.do("start", victims...)
		t.expectService(servesAgain, fmt.Sprint(s, " died, and ", victims, " restarted"))
		t.do("start", s)
		t.pass(3)
	}
}
