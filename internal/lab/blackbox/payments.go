package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	usualPayments = 24 // a second
	shortWindow   = 8 * time.Second
	lockLife      = 10 * time.Second // the documents say that a dead gateway's locks last for about two
)

// needPayments names the behaviours whose scenarios have a bank: those that strike at transactions, readers or time, and a few others.
var needPayments = []string{"omit-key", "add-key", "alter-key", "short-claims", "false-vote", "false-outcome", "keep-locks", "wrong-clock", "freeze-clock", "drag", "garble", "fork-offset"}

// paymentScenarios run a bank beside the usual load, under each kind of fault.
func paymentScenarios() []scenario {
	all := []scenario{
		{name: "storm", script: storm},
		{name: "storm-moves", flags: "--absence 4s --rtt 20ms --retention 5s", seatsChange: true, script: storm},
		{name: "storm-amendments", firms: 6, shards: 4, seatsChange: true, script: stormOfAmendments},
		{name: "two-wipes", firms: 4, shards: 8, disks: neverAbsent, manyDisks: true, seatsChange: true, script: loseTogether(empty, "s1", "s2")},
		{name: "amnesia", firms: 4, shards: 8, disks: catchesUp, script: amnesia(copied)},
		{name: "compaction", firms: 4, shards: 4, flags: "--retention 2s", forgetful: true, script: compaction},
		{name: "pause", script: pause},
		{name: "partition", script: partitions()},
		{name: "one-way", script: partitions("--one-way")},
		{name: "power-cut", firms: 4, shards: 8, script: crashOfAll},
		{name: "gateways", flags: "--rtt 20ms", script: gatewaysDieHalfWay},
		{name: "bad-gateway", flags: "--rtt 10ms", script: badGateway},
		{name: "clocks", firms: 4, servers: 8, shards: 8, flags: allTakeOrders, payments: 2 * usualPayments, script: wrongClocks},
		{name: "crook", firms: 4, shards: 4, flags: "--rogues s1,gateway-f1,gateway-f2", script: crookAmidWrongClocks},
		{name: "kept-locks", flags: "--rtt 20ms", rogue: "keep-locks", script: locksKept},
		{name: "busy", firms: 4, shards: 16, payments: 150, mix: mix{100, true}, script: crashes},
		{name: "crash", firms: 4, shards: 4, script: crashes},
		{name: "rights", firms: 4, shards: 4, script: rights},
		{name: "graceful", script: graceful},
		{name: "failover", script: failover},
		{name: "firms", firms: 4, shards: 8, seatsChange: true, script: firmJoinsAndLeaves},
	}
	for i := range all {
		all[i].name, all[i].payments = "pay-"+all[i].name, max(all[i].payments, usualPayments)
	}
	return all
}

// crashes kills a server together with a gateway, twice, and the second time empties both their disks.
func crashes(t *trial) {
	for i, s := range t.shuffled()[:2] {
		victims := []string{s, t.gatewayNames()[i]}
		if t.do("kill", victims...); i == 1 {
			t.loseDisks(false, victims...)
		}
		t.replaced(s)
		t.pass(2)
		t.do("start", victims...)
		t.settle()
	}
}

// compaction keeps values so briefly that readers meet the end of the window, and watchers that rest fall behind it.
// They may be told so, but must be told nothing false.
func compaction(t *trial) {
	t.amend(fmt.Sprint("set-term history-window ", shortWindow))
	t.reach("an old revision is compacted", func() bool {
		_, _, err := t.lastGateway().rangeByHTTP(t.ctx, accountPrefix, t.bank.Opening[0].Rev, 1000)
		return errors.Is(err, errCompacted)
	})
	crashes(t)
	crashes(t)
}

// gatewaysDieHalfWay kills or freezes gateways amid their transactions, whose locks must end while they are away.
// One sleeps until the shards have forgotten its transactions, and then goes on with them.
func gatewaysDieHalfWay(t *trial) {
	t.do("pause", "gateway-f1")
	for range 8 {
		t.do("kill", "gateway-f2", "gateway-f3")
		t.do("pause", "gateway-f4")
		t.bank.expectUnlocked(lockLife)
		t.do("start", "gateway-f2", "gateway-f3")
		t.do("resume", "gateway-f4")
		t.pass(2 + t.rng.Float64())
	}
	t.do("resume", "gateway-f1")
	t.pass(3)
}

// badGateway has gateways do the worst that the released program can be made to. One keeps locking every account, and
// stalls with the locks for about as long as they last. Another misses a server, and a third is cut off in one direction.
func badGateway(t *trial) {
	stop := t.together(func(running context.Context, _ *rand.Rand) {
		for sleep(running, 10*time.Millisecond) {
			_, _ = t.bank.tally(t.gateways[0], "http", accounts...) // it is kept if it is answered
		}
	})
	defer stop()
	since, nowhere := t.now(), t.newAddress()
	for range 10 {
		t.reroute("gateway-f2", t.shuffled()[0], nowhere)
		t.do("pause", "gateway-f1")
		t.fault("partition", "--one-way", "gateway-f3")
		t.pass(0.3 + 2*t.rng.Float64())
		t.mend()
		t.pass(1)
	}
	t.reroute("gateway-f2", "", "")
	t.rule(locksEnd, t.bank.hasPaid(since), "beside a gateway that keeps locking every account")
}

// locksKept has a leader refuse to end the transactions of gateways that die.
func locksKept(t *trial) {
	t.fault("rogue", theRogue, t.rogue)
	for range 6 {
		t.do("kill", t.gatewayNames()[:t.firms-1]...)
		t.bank.expectUnlocked(minute)
		t.mend()
		t.pass(2)
	}
	t.awaitStrike(theRogue)
	t.stillAtWork = true
}

// hasPaid reports whether a payment that began after a time has been made.
func (b *bank) hasPaid(since time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.Attempts, func(a *Attempt) bool { return a.Start > since && a.From != "" && a.Outcome == wrote })
}
