package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// mostSlips brings a payment with a record and a compared account to the 128 keys that a transaction may have.
const mostSlips = 124

// mixedScenarios add payments of every width, with compared values and idempotency keys, and kill gateways amid them.
func mixedScenarios() []scenario {
	return []scenario{
		{name: "mixed-amendments", firms: 4, shards: 16, seatsChange: true, payments: usualPayments, script: mixed(everyAmendment)},
		{name: "mixed-recovery", firms: 4, shards: 8, disks: neverAbsent, manyDisks: true, seatsChange: true, payments: usualPayments, script: mixed(twoDisksLost)},
		{name: "mixed-time", firms: 4, servers: 8, shards: 16, flags: allTakeOrders, forgetful: true, payments: usualPayments, script: mixed(pausesAndLeaps)},
		{name: "mixed-races", firms: 4, shards: 16, flags: "--rtt 20ms", payments: usualPayments, script: mixed(races)},
		{name: "mixed-firm-dies", firms: 8, shards: 128, mix: mix{rate: 300}, payments: usualPayments, script: mixed(firmAndGatewayDie)},
	}
}

// A mixer is a trial with such payments.
type mixer struct {
	*trial
	mu    sync.Mutex
	keyed []Attempt // as they are to be repeated
}

func mixed(script func(*mixer)) func(*trial) {
	return func(t *trial) {
		m := &mixer{trial: t}
		stop := t.together(paced(t.payments/3, m.pay))
		t.pass(3)
		script(m)
		stop()
		m.repeatSome()
		t.bank.mu.Lock()
		defer t.bank.mu.Unlock()
		if !slices.ContainsFunc(t.bank.Attempts, func(a *Attempt) bool { return a.Slips == mostSlips && a.Outcome == wrote }) {
			must(errors.New("no payment of 128 keys was made"))
		}
	}
}

func (m *mixer) pay(n int, rng *rand.Rand) {
	g, some := pick(rng, m.gateways), rng.Perm(len(coldAccounts))
	a := Attempt{
		Record: fmt.Sprint(recordPrefix, "mixed-", n), From: coldAccounts[some[0]], To: coldAccounts[some[1]], Amount: 1 + rng.Int64N(openingBalance),
		Slips: []int{mostSlips, 0, 1, 0, 3, 0, 8, 0, 0, 2, 0, 30}[n%12], HasKey: true,
	}
	if rng.IntN(2) == 0 {
		_, a.If, _ = g.getByHTTP(m.ctx, pick(rng, []string{a.From, coldAccounts[some[2]], hotAccounts[0]}), 0) // if that fails, it compares nothing
		a.ByValue = true
	}
	a.Mark, a.Firm = m.bank.newMark(g, a.Record), g.Firm
	for range 2 {
		m.send(&a)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keyed = append(m.keyed, a)
}

// send sends a copy of a payment. Its answer may be that of an earlier one, unless all those were refused.
func (m *mixer) send(a *Attempt) *Attempt {
	body := txn{Then: a.actions()}
	for _, c := range a.If {
		body.If, body.Else = append(body.If, part{"key": c.Key, "value": c.Value}), append(body.Else, part{"get": c.Key})
	}
	g := m.gateways[slices.IndexFunc(m.gateways, func(g *gateway) bool { return g.Firm == a.Firm })]
	sent := *a
	sent.Start = cmp.Or(a.Start, m.now())
	kept := m.bank.keepAttempt(sent, g.txn(m.ctx, body, digest([]byte(a.Mark))))
	if kept.Outcome != refused {
		a.Start = sent.Start
	}
	return kept
}

// repeatSome sends copies of payments from any time so far.
func (m *mixer) repeatSome() {
	m.mu.Lock()
	defer m.mu.Unlock()
	var wg sync.WaitGroup
	for _, i := range m.rng.Perm(len(m.keyed))[:min(len(m.keyed), 40)] {
		wg.Go(func() { m.send(&m.keyed[i]) })
	}
	wg.Wait()
}

// killGateway kills one amid its transactions, while something else happens.
func (m *mixer) killGateway(meanwhile func()) {
	victim := m.gatewayNames()[m.rng.IntN(m.firms-1)]
	m.do("kill", victim)
	meanwhile()
	m.do("start", victim)
	m.pass(1)
	m.repeatSome()
}

func everyAmendment(m *mixer) {
	keys := m.firmKeys(m.firms)
	amend := func(changes ...string) { m.killGateway(func() { must(m.amendBy(keys, changes...)) }) }
	sit := func(name string) {
		m.copyDir(m.path("amended.json"), m.path(name+".json"))
		m.spawn(name, "council", "--charter", name+".json")
		m.settle()
	}
	amend("add-client extra " + m.keygen("extra") + " --firm f1")
	amend(anotherTerm)
	amend("revoke-client extra", "set-term retention 10s", "set-term quota-mib 100000")
	m.repeatWithoutRights()
	amend(fmt.Sprintf("add-firm f5 %s council-f5 %s --address %s", m.keygen("f5"), m.newCouncillorKey("council-f5"), m.newAddress()))
	sit("council-f5")
	keys = append(keys, "f5")
	amend(m.addServer("n1", "f1"), "drain-server s1")
	m.serve("n1")
	m.expectUnseated("s1", "drained")
	m.evicted["s1"], m.evicted["council-f2"] = true, true
	amend("evict-server s1", "rotate-firm-key f4 "+m.keygen("f4-new"))
	keys[0] = "f4-new"
	amend(fmt.Sprintf("rotate-key council-f2 %s --address %s", m.newCouncillorKey("council-f2-new"), m.newAddress()))
	sit("council-f2-new")
	amend("remove-firm f5")
}

// repeatWithoutRights takes from every firm the right to write the record of a payment that was made, and repeats that.
func (m *mixer) repeatWithoutRights() {
	a := Attempt{Record: recordPrefix + "closed", HasKey: true, Span: Span{Firm: m.lastGateway().Firm}}
	a.Mark = m.bank.newMark(m.lastGateway(), a.Record)
	m.reach("a record is put", func() bool { return m.send(&a).answered() })
	m.setAccess(fmt.Sprintf(`[{"prefix": %q, "read": ["*"]}]`, a.Record))
	m.rule(paidOnce, m.within(lockLife, func() bool { return m.send(&a).answered() }), "a repeat after a change of rights")
}

func twoDisksLost(m *mixer) {
	m.killGateway(func() { loseTogether(empty, "s1", "s2")(m.trial) })
	m.mend()
	if !m.recoverIfAsked() {
		must(errors.New("no `recover` was needed"))
	}
	m.killGateway(func() { m.bank.expectUnlocked(minute) })
}

// pausesAndLeaps freezes gateways, and then the servers too, for longer than shards remember a transaction. The clocks then leap by over a day,
// which one server's misses for a while.
func pausesAndLeaps(m *mixer) {
	m.do("pause", m.gatewayNames()[:2]...)
	m.pass(22)
	m.mend()
	m.killGateway(func() { m.bank.expectUnlocked(minute) })
	leap := func(nodes ...string) {
		for _, node := range nodes {
			m.fault("clock", node, "--ahead=25h")
		}
	}
	everyone := append(m.names(), m.gatewayNames()...)
	m.do("pause", everyone...)
	m.pass(13)
	m.mend()
	leap(everyone[1:]...)
	m.pass(5)
	m.repeatSome()
	leap(everyone[0])
	m.bank.expectUnlocked(minute)
	m.pass(3)
}

// races has pairs of accounts pay each other back and forth at once, for about all that they have, so that each payment decides whether the other is short.
func races(m *mixer) {
	var racers []func(context.Context, *rand.Rand)
	for i, from := range coldAccounts[:12] {
		racers = append(racers, paced(4, func(n int, rng *rand.Rand) {
			record := fmt.Sprint(recordPrefix, strings.TrimPrefix(from, accountPrefix), "-", n)
			m.bank.unlessRecorded(pick(rng, m.gateways), Attempt{Record: record, From: from, To: coldAccounts[i^1], Amount: openingBalance})
		}))
	}
	stop := m.together(racers...)
	m.pass(12)
	stop()
	m.repeatWithoutRights()
	for range 2 {
		m.killGateway(func() { m.bank.expectUnlocked(lockLife) })
		m.pass(3)
	}
}

// firmAndGatewayDie kills all of a firm's processes, and later another's gateway.
func firmAndGatewayDie(m *mixer) {
	m.do("kill", m.processesOf(1)...)
	m.expectService(servesAgain, "a firm died")
	m.bank.expectUnlocked(lockLife)
	m.do("kill", "gateway-f2")
	m.bank.expectUnlocked(lockLife)
	since := m.now()
	m.pass(10)
	m.rule(locksEnd, m.bank.hasPaid(since), "while a firm is dead")
	m.mend()
	m.settle()
}
