package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
)

// plots are the scenarios in which two members of a union's one shard cheat.
func plots() (all []scenario) {
	for _, pair := range strings.Fields(`lie-then-wipe+lazy-witness fork-client+lazy-witness unreplicated-ack+lazy-witness
		wrong-value+challenge-flood lie-then-silent+frame`) {
		lie, help, _ := strings.Cut(pair, "+")
		all = append(all, scenario{name: lie + "-with-" + help, shards: 1, rogue: lie, accomplice: help, script: plot})
	}
	return append(all,
		scenario{name: "twin-with-lazy-witness", shards: 1, rogue: "twin", accomplice: "lazy-witness", script: plotAndEvict},
		scenario{name: "two-liars", shards: 1, rogue: "wrong-value", accomplice: "mutate", ruinous: true, script: twoLiars},
		scenario{name: "colluders", shards: 1, rogue: "collude", accomplice: "collude", ruinous: true, script: colluders})
}

// plot leaves one honest witness.
func plot(t *trial) {
	t.fault("rogue", theAccomplice, t.accomplice)
	t.pass(2)
	t.reach("both rogues sit", func() bool { return t.sharedBy(2, t.rogues()...) != nil })
	t.awaitProof(audited)
	t.awaitStrike(theAccomplice)
}

// plotAndEvict is for a lie that the accomplice does not see. It takes two members to replace a third, so the firms must evict the liar.
func plotAndEvict(t *trial) {
	plot(t)
	t.amend("evict-server " + theRogue)
}

// twoLiars has two members lie at once. The shard may then stop, but the third must convict both, and be believed.
func twoLiars(t *trial) {
	t.do("pause", t.rogues()...) // or the second could be replaced before it had its order
	t.fault("rogue", theRogue, t.rogue)
	t.fault("rogue", theAccomplice, t.accomplice)
	t.do("resume", t.rogues()...)
	t.awaitStrike(theRogue)
	t.awaitStrike(theAccomplice)
	t.expectBothProven("their lies")
}

func (t *trial) expectBothProven(after string) {
	since := t.now()
	ok := t.within(minute, func() bool { return t.holdProof(theRogue) && t.holdProof(theAccomplice) })
	v := t.view()
	t.rule(audited, ok, "%.1f s after %s, the two are %s and %s", (t.now() - since).Seconds(), after, v.server(theRogue).State, v.server(theAccomplice).State)
}

// The exit status of an audit that ends in a proof.
const auditProves = 7

// colluders have one invented value accepted beside a stand-in, which replays nothing. The judge must find just that answer,
// a trace must show the key's true writes, and an audit of the receipt must convict both.
func colluders(t *trial) {
	t.do("kill", "s3")
	t.replaced("s3")
	t.reach("both rogues sit beside a stand-in", func() bool { return t.sharedBy(2, t.rogues()...) != nil && len(t.lineUps()[0].StandIns) == 1 })
	t.fault("rogue", theAccomplice, t.accomplice)
	t.pass(1)
	t.order(theRogue, t.rogue)
	var lie *Call
	t.reach("the judge finds an invented value", func() bool {
		for _, b := range judge(t.record()) {
			if b.promise == notInvented && b.call.Op == "get" && !t.wasSent(b.call.Got) { // or its put may be under way
				lie = b.call
			}
		}
		return lie != nil
	})
	t.strike(lie)
	t.checkTrace(lie.Key)
	exit, report := t.auditReceipt(lie)
	f := t.verifyFile("audit.evidence")
	t.rule(audited, exit == auditProves && f.Exit == guilty && !t.honest(f.Server), "the audit of %v has status %d, and the verifier %d: %s", lie, exit, f.Exit, report.Text)
	t.expectBothProven("the audit")
}

type auditReport struct {
	Entries int
	Text    string
}

// inquire runs `audit` or `trace` as a client that no gateway uses.
func (t *trial) inquire(report any, args ...string) (exit int) {
	out, exit, err := t.run("ledgerwatch", append(args, "--json", "--charter", "charter.json", "--key", "keys/c1.key", "--out", "audit.evidence", "--timeout", "60s")...)
	t.note("%.60q: %v", args, err)
	_ = json.Unmarshal(out, report) // the status tells of a failure
	return exit
}

func (t *trial) auditReceipt(c *Call) (exit int, report auditReport) {
	must(os.WriteFile(t.path("call.receipt"), []byte(c.Receipt), 0o644))
	exit = t.inquire(&report, "audit", "call.receipt")
	return exit, report
}

// checkTrace wants every write to a key that was acknowledged before, with its firm, and none that the key's history lacks afterwards.
func (t *trial) checkTrace(key string) {
	before := byKey(t.record())[key]
	var report struct {
		Whole  bool
		Writes []struct {
			Revision        int64 `json:",string"`
			Op, Firm        string
			Applied, Signed bool
		}
	}
	exit := t.inquire(&report, "trace", key, "--limit", "1000000")
	t.rule(audited, exit == 0 && report.Whole, "the trace of %q has status %d; whole: %v", key, exit, report.Whole)
	history := t.do1(t.lastGateway(), &Call{Op: "history", Key: key})
	var traced []Version
	for _, w := range report.Writes {
		if v := (Version{Rev: w.Revision, Op: w.Op, Firm: w.Firm}); w.Applied {
			traced = append(traced, v)
			t.rule(audited, w.Signed && holds(history.Versions, v), "the trace has %+v, which %v lacks", w, history)
		}
	}
	for _, c := range before {
		if c.Outcome == wrote {
			t.rule(audited, holds(traced, claims(c)[0]), "a trace of %d writes must have %v", len(traced), c)
		}
	}
}

// auditHonest wants a clean bill for every member of every shard and for a sample of receipts, and true traces.
func auditHonest(t *trial) {
	for _, l := range t.lineUps() {
		for _, s := range l.Members {
			var report auditReport
			exit := t.inquire(&report, "audit", "--server", s, "--shard", fmt.Sprint(l.Shard))
			t.rule(audited, exit == 0 && report.Entries > 0, "the audit of %s in shard %d has status %d: %s", s, l.Shard, exit, report.Text)
		}
	}
	calls := slices.DeleteFunc(t.record(), func(c *Call) bool { return c.Receipt == "" || !c.answered() })
	for range 12 {
		c := calls[t.rng.IntN(len(calls))]
		exit, report := t.auditReceipt(c)
		t.rule(audited, exit == 0, "the audit of %v has status %d: %s", c, exit, report.Text)
	}
	for i := range 6 {
		t.checkTrace(fmt.Sprint(prefix, "hot-", i))
	}
}
