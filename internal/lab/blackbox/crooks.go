package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// theCrook is the gateway that cheats. Its callers' record is judged like any other.
const theCrook = "gateway-f1"

// allTakeOrders is the lab's flag by which eight servers and four gateways can be given wrong clocks. They are honest all the same.
var allTakeOrders = "--rogues " + strings.Join(append(numbered("s", 8), numbered("gateway-f", 4)...), ",")

// crookScenario has a gateway cheat for longer than shards remember a transaction, and across changes of epoch.
func crookScenario(behaviour string) scenario {
	return scenario{name: behaviour, firms: 4, shards: 4, flags: "--rtt 4ms --rogues " + theCrook, payments: 2 * usualPayments, script: func(t *trial) {
		defer t.employCrook(behaviour)()
		since, server := t.now(), t.shuffled()[0]
		t.pass(8)
		t.do("kill", server)
		t.replaced(server)
		t.do("start", server)
		t.settle()
		t.pass(12)
		t.rule(locksEnd, t.bank.hasPaid(since), "beside a gateway that cheats")
		t.do("kill", theCrook)
		t.bank.expectUnlocked(lockLife)
	}}
}

// employCrook also sends it payments with no condition and no idempotency key, which only the shards' memory keeps from applying twice.
func (t *trial) employCrook(behaviour string) (stop func()) {
	t.order(theCrook, behaviour)
	return t.together(paced(t.payments/4, func(n int, rng *rand.Rand) {
		g, a := t.gateways[0], drawPayment(-1-n, rng)
		a.Mark, a.Span = t.bank.newMark(g, a.Record), Span{Firm: g.Firm, Start: t.now()}
		t.bank.keepAttempt(a, g.txn(t.ctx, txn{Then: a.actions()}, ""))
	}))
}

// setClocks gives each of some nodes a clock that is wrong by up to so much, either way.
func (t *trial) setClocks(most time.Duration, nodes ...string) {
	for _, node := range nodes {
		t.fault("clock", node, fmt.Sprint("--ahead=", time.Duration((2*t.rng.Float64()-1)*float64(most))))
	}
}

// wrongClocks keeps the servers' clocks further apart than a write takes, so that revisions do not follow real time.
// Now and then one server's is far out, and all the gateways' are.
func wrongClocks(t *trial) {
	for _, far := range []time.Duration{0, 3 * time.Second, time.Minute, time.Hour} {
		t.setClocks(200*time.Millisecond, t.names()...)
		t.setClocks(far, append(t.gatewayNames(), t.shuffled()[0])...)
		since := t.now()
		t.pass(8)
		t.rule(locksEnd, t.within(minute, func() bool { return t.bank.hasPaid(since) }), "with a clock that is out by up to %v", far)
	}
	t.setClocks(0, append(t.names(), t.gatewayNames()...)...)
}

// crookAmidWrongClocks is both at once, and brief.
func crookAmidWrongClocks(t *trial) {
	t.fault("clock", "s1", "--ahead=-200ms")
	t.setClocks(time.Minute, "gateway-f2")
	defer t.employCrook("gateway-cheats")()
	t.pass(6)
	t.fault("rogue", theCrook, "honest")
	t.setClocks(0, "s1", "gateway-f2")
}
