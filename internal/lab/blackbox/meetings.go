package main

import (
	"fmt"
	"strings"
	"time"
)

// meetings are the scenarios in which transactions, expiry, refills and rogues meet each other.
func meetings() (all []scenario) {
	clocks := "--rogues " + strings.Join(append(numbered("council-f", 4), numbered("s", 4)...), ",")
	late := new(lateDisk)
	all = []scenario{
		{name: "mixed-steps", firms: 4, shards: 8, flags: "--rtt 20ms", payments: usualPayments, script: mixed(faultsAtEachStep)},
		{name: "mixed-expiry", firms: 4, shards: 4, flags: "--retention 2s " + clocks, forgetful: true, payments: usualPayments, script: mixed(leapsAmidExpiry)},
		{name: "restore-late-disk", firms: 4, shards: 8, manyDisks: true, seatsChange: true, script: late.restore, sequel: late.salvage},
	}
	for _, lie := range []string{"lying-supplier", "alter-key", "false-age"} {
		all = append(all, scenario{name: "pay-refills-" + lie, shards: 4, flags: "--retention 2s", rogue: lie, forgetful: true, payments: usualPayments, script: refillsBesideRogue})
	}
	return all
}

// faultsAtEachStep kills or freezes a server and a gateway at once. Each server decides some payments, and is paid by others, so
// that with slow links every step of some payment is hit. Some freezes outlast the deadlines, and one the shards' memory.
func faultsAtEachStep(m *mixer) {
	for _, seconds := range []float64{0.1, 0.5, 1, 2.5, 0.2, 16, 0.3, 3, 1.5, 0.1} {
		for _, node := range []string{m.shuffled()[0], m.gatewayNames()[m.rng.IntN(m.firms-1)]} {
			m.do(pick(m.rng, []string{"kill", "pause"}), node)
		}
		m.pass(seconds)
		m.mend()
		m.pass(1 + m.rng.Float64())
		if m.rng.IntN(3) == 0 {
			m.repeatSome()
		}
	}
	m.bank.expectUnlocked(minute)
}

// leapsAmidExpiry has the union's time leap by more than the life of an idempotency key, twice, while old values expire within seconds.
// After each leap a server is refilled, and earlier payments are repeated.
func leapsAmidExpiry(m *mixer) {
	m.amend(fmt.Sprint("set-term history-window ", shortWindow))
	for _, ahead := range []time.Duration{25 * time.Hour, 50 * time.Hour} {
		for _, node := range append(m.councillors(), m.names()[1:]...) {
			m.fault("clock", node, fmt.Sprint("--ahead=", ahead))
		}
		m.reach("revisions have leapt", func() bool {
			rev, _, _ := m.lastGateway().rangeByHTTP(m.ctx, accountPrefix, 0, 1000) // 0 if that fails
			return time.Duration(rev-m.bank.Opening[0].Rev) > ahead-time.Hour
		})
		m.repeatSome()
		m.refill(m.shuffled()[0])
		m.pass(shortWindow.Seconds())
		m.repeatSome()
	}
}

func (t *trial) refill(server string) {
	t.loseDisks(false, server)
	t.do("start", server)
	t.settle()
}

// refillsBesideRogue empties one honest server's disk again and again, while readers list and watch, and old values expire.
// That server then answers from an index that it has filled beside the rogue, and nobody may convict it.
func refillsBesideRogue(t *trial) {
	t.amend(fmt.Sprint("set-term history-window ", shortWindow))
	t.fault("rogue", theRogue, t.rogue)
	victim := t.names()[1+t.rng.IntN(2)]
	for range 5 {
		t.loseDisks(false, victim)
		t.do("start", victim)
		t.pass(2 + 6*t.rng.Float64())
	}
	t.awaitStrike(theRogue)
	t.fault("rogue", theRogue, "honest")
	since := t.now()
	if t.isProven() && !t.within(20*time.Second, func() bool { return t.unserved(since) == nil }) { // an exposed member and an empty one leave too few
		t.recoverWithoutRogue()
	}
}
