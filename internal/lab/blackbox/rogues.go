package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A behaviour is a line of `ledgerwatch-lab rogues`.
type behaviour struct{ Name, Ends string }

func listBehaviours(bin string) (all []behaviour, err error) {
	listed, err := exec.Command(filepath.Join(bin, "ledgerwatch-lab"), "rogues", "--json").Output()
	if err == nil {
		err = json.Unmarshal(listed, &all)
	}
	return all, err
}

// rogueScenarios has one for each behaviour that the lab lists, so that a new one cannot be missed, and some with other faults besides.
func rogueScenarios(lies []behaviour) (all []scenario) {
	for _, b := range strings.Fields("fork-offset mutate invented-snapshot zombie lazy-witness") {
		all = append(all, scenario{name: "storm-" + b, rogue: b, script: stormWithRogue})
	}
	for _, b := range slices.Backward(lies) { // the slowest first
		s := scenario{name: b.Name, rogue: b.Name, script: scriptFor(b)}
		if slices.Contains(needPayments, b.Name) {
			s.payments = usualPayments
		} else if b.Name == theEmbezzler {
			s = embezzlerScenario()
		} else if strings.HasPrefix(b.Name, "gateway-") {
			s = crookScenario(b.Name)
		}
		all = append(all, s)
	}
	return append(all,
		scenario{name: "false-full-and-wipe", rogue: "false-full", script: rogueBesideWipe},
		scenario{name: "lying-supplier-and-wipe", rogue: "lying-supplier", script: badSupplierBesideWipe},
		scenario{name: "renege-and-wipe", rogue: "renege", firms: 6, shards: 6, script: rogueOutlastsWipe},
		scenario{name: "fork-partition", rogue: "fork", script: forkInPartition},
		scenario{name: "fork-offset-partition", rogue: "fork-offset", script: forkInPartition},
		scenario{name: "wrong-value-partition", rogue: "wrong-value", script: forkInPartition},
		scenario{name: "fork-moved", rogue: "fork", firms: 6, shards: 8, script: lieAfterMove},
		scenario{name: "wrong-value-moved", rogue: "wrong-value", firms: 6, shards: 8, script: lieAfterMove},
		scenario{name: "wrong-value-leaves", rogue: "wrong-value", firms: 6, shards: 8, script: lieAndLeave},
		scenario{name: "fork-evict", rogue: "fork", firms: 6, shards: 6, script: forkAndEvict},
		scenario{name: "fork-proof-kept", rogue: "fork", script: proofKept},
		scenario{name: "wrong-value-crash", rogue: "wrong-value", script: lieAndCrash},
		scenario{name: "accusation", firms: 4, shards: 8, script: accusation})
}

// scriptFor goes by the promises where they name a behaviour, and otherwise by how the lab says that it ends.
func scriptFor(b behaviour) func(*trial) {
	switch {
	case slices.Contains([]string{"lie-then-wipe", "invented-snapshot", "invented-line"}, b.Name):
		return func(t *trial) { t.awaitProof(provenIfHidden) }
	case b.Name == "censor" || b.Name == "zombie":
		return nuisance(80 * time.Second)
	case b.Name == "lying-supplier":
		return badSupplier
	case b.Ends == "harmless":
		return nuisance(25 * time.Second)
	case b.Ends == "suspected":
		return withholder
	}
	return liar
}

// order sets a rogue to work, and returns when the lab says that it has struck.
func (t *trial) order(server, behaviour string) {
	t.fault("rogue", server, behaviour)
	t.awaitStrike(server)
}

func (t *trial) awaitStrike(server string) {
	t.reach(server+" has struck", func() bool {
		struck, _ := os.ReadFile(t.path("orders", server+".struck")) // missing until then
		return len(struck) > 0
	})
}

func (t *trial) isProven() bool { return t.holdProof(theRogue) }

// holdProof reports whether every gateway holds a proof against a server that the verifier accepts.
func (t *trial) holdProof(server string) bool {
	for _, g := range t.gateways {
		list := t.evidence(g)
		i := slices.IndexFunc(list, func(e evidence) bool { return e.Server == server && e.isProof() })
		if i < 0 {
			return false
		}
		if f := t.verify(list[i].file); f.Exit != guilty || f.Server != server {
			return false
		}
	}
	return true
}

func (t *trial) awaitProof(p promise) {
	t.order(theRogue, t.rogue)
	since := t.now()
	ok := t.within(minute, t.isProven)
	var held []string
	for _, e := range t.evidence(t.lastGateway()) {
		held = append(held, e.Kind+" of "+e.Server)
	}
	t.rule(p, ok, "after %.1f s the rogue is %s; evidence: %v", (t.now() - since).Seconds(), t.view().server(theRogue).State, held)
}

func liar(t *trial) {
	t.awaitProof(proven)
	t.pass(3)
}

func withholder(t *trial) {
	t.fault("rogue", theRogue, t.rogue)
	since := t.now()
	shown := t.within(minute, func() bool {
		return slices.ContainsFunc(t.gateways, func(g *gateway) bool {
			return slices.ContainsFunc(t.evidence(g), func(e evidence) bool {
				exit := t.verify(e.file).Exit
				return e.Server == theRogue && e.Kind != "loss" && (exit == genuine || exit == guilty)
			})
		})
	})
	t.rule(silenceShown, shown, "after %.0f s", (t.now() - since).Seconds())
	t.watch(15*time.Second, false)
	t.stillAtWork = true
}

// nuisance watches a rogue that leaves no proof. Its seats may have stand-ins for as long as it goes on.
func nuisance(length time.Duration) func(*trial) {
	return func(t *trial) {
		t.order(theRogue, t.rogue)
		t.watch(length, true)
		t.stillAtWork = true
	}
}

// badSupplier has a peer of the rogue lose its disk, and fetch all again. The lies begin only once that peer
// is replaced: until then the rogue is one of just two closers, and can stop the shard by withholding the end of its ledger.
func badSupplier(t *trial) {
	t.loseDisks(false, "s2")
	t.replaced("s2")
	t.fault("rogue", theRogue, t.rogue)
	t.do("start", "s2")
	t.awaitStrike(theRogue)
	t.watch(25*time.Second, true)
	t.stillAtWork = true
}

// badSupplierBesideWipe has the lies begin first. As in [rogueBesideWipe], the shards need serve only once they end.
func badSupplierBesideWipe(t *trial) {
	t.fault("rogue", theRogue, t.rogue)
	t.loseDisks(false, "s2")
	t.do("start", "s2")
	t.awaitStrike(theRogue)
	t.pass(25)
	t.fault("rogue", theRogue, "honest")
}

// accusation cuts off an honest firm until a challenge to its server stands. It must be trusted again afterwards.
func accusation(t *trial) {
	t.fault("partition", "f1")
	shown := t.within(minute, func() bool {
		return slices.ContainsFunc(t.evidence(t.lastGateway()), func(e evidence) bool {
			return e.Server == "s1" && e.Kind == "challenge" && t.verify(e.file).Exit == genuine
		})
	})
	t.rule(silenceShown, shown, "s1 is %s", t.view().server("s1").State)
}

// watch rules on a time in which the rogue is the only fault.
func (t *trial) watch(length time.Duration, lagToo bool) {
	since, trustedAt, worstLag := t.now(), t.now(), 0.0
	var longest time.Duration
	t.within(length, func() bool {
		views := t.views()
		why := t.distrust(views)
		if why == "" {
			trustedAt = t.now()
		}
		longest = max(longest, t.now()-trustedAt)
		t.rule(notSmeared, longest < 10*time.Second, "the longest suspicion lasted %.0f s. %s", longest.Seconds(), why)
		for _, v := range views {
			worstLag = max(worstLag, v.Lag)
		}
		return false
	})
	if lagToo {
		t.rule(notHeldUp, worstLag < 60, "with every server connected, the audit lag reached %.0f s", worstLag)
	}
	end := t.now()
	var way string
	var gap time.Duration
	t.within(minute, func() (over bool) {
		way, gap, over = t.longestGap(since, end)
		return over || gap > minute
	})
	t.rule(rogueNoStall, gap <= minute, "%s gave no answer for %.1f s", way, gap.Seconds())
}

// longestGap returns the longest time for which some gateway has had no answer on some shard,
// and whether every gap that began before end is over.
func (t *trial) longestGap(since, end time.Duration) (way string, longest time.Duration, over bool) {
	calls, now := t.during(since, t.now()), t.now()
	over = true
	for _, g := range t.gateways {
		for shard := range t.shards {
			last, gap := since, time.Duration(0)
			for _, c := range calls {
				if c.Firm == g.Firm && c.Shard == shard && c.answered() {
					last, gap = c.End, max(gap, c.End-last)
				}
			}
			if last < end {
				over, gap = false, max(gap, now-last)
			}
			if gap > longest {
				way, longest = fmt.Sprintf("shard %d by the gateway of %s", shard, g.Firm), gap
			}
		}
	}
	return way, longest, over
}

// forkInPartition has the rogue fork while some of its witnesses cannot meet. The 60 s begin when they can.
func forkInPartition(t *trial) {
	cut := t.shuffled()
	t.fault("partition", slices.DeleteFunc(cut, func(s string) bool { return s == theRogue })[0])
	t.fault("rogue", theRogue, t.rogue)
	t.pass(8)
	t.fault("heal")
	t.awaitProof(proven)
}

// stormWithRogue has the rogue begin amid faults that lose no disk, and end with them.
func stormWithRogue(t *trial) {
	for i, at := 0, t.rng.IntN(10); i < 24; i++ {
		if t.blow(); i == at {
			t.fault("rogue", theRogue, t.rogue)
		}
	}
	t.mend()
	t.pass(10)
	t.fault("rogue", theRogue, "honest")
}

// forkAndEvict has the firms evict an honest server soon after a fork is proven, and then the rogue. The proof must outlive that.
func forkAndEvict(t *trial) {
	t.awaitProof(proven)
	t.replaced(theRogue)
	victim := []string{"s2", "s3", "s5", "s6"}[t.rng.IntN(4)]
	t.evicted[victim] = true
	t.amend("evict-server " + victim)
	t.settle()
	t.amend("evict-server " + theRogue)
	t.rule(proofsKept, t.within(minute, t.isProven), "at every gateway, after the rogue's eviction")
}

// proofKept crashes every node after a proof, and empties the disks of all gateways and of one server.
func proofKept(t *trial) {
	t.awaitProof(proven)
	t.settle()
	gateways := t.gatewayNames()
	t.do("kill", t.names()...)
	t.loseDisks(false, append(gateways, "s2")...)
	t.do("start", append(gateways, t.names()...)...)
	t.rule(proofsKept, t.within(minute, t.isProven), "at every gateway, after a crash of all")
}

// rogueBesideWipe leaves some shards one honest member that has its disk. The rogue can then stop them by signing
// no successor, so they need serve only once it gives up. Every answer must still be right.
func rogueBesideWipe(t *trial) {
	t.order(theRogue, t.rogue)
	t.loseDisks(false, "s2")
	t.do("start", "s2")
	t.pass(25)
	t.fault("rogue", theRogue, "honest")
}

// rogueOutlastsWipe is as rogueBesideWipe, but the rogue never gives up. The status must name the shards that have stopped,
// and the firms must be able to make them serve without the rogue, and lose nothing.
func rogueOutlastsWipe(t *trial) {
	shared := t.sharedBy(2, theRogue, "s2")
	t.do("pause", theRogue, "s2") // or one would be replaced with the other's help
	t.fault("rogue", theRogue, t.rogue)
	t.loseDisks(false, "s2")
	t.mend()
	since := t.now()
	t.pass(20)
	t.reach("just the shards of both have stopped", func() bool { return shared != nil && slices.Equal(t.unserved(since), shared) })
	v := t.view()
	for _, shard := range shared {
		isNamed := slices.ContainsFunc(v.Stopped, func(s stoppage) bool { return slices.Contains(s.Shards, shard) && strings.Contains(s.Reason, "--gone") })
		t.rule(statusTrue, isNamed, "shard %d has not served for 20 s, and status shows %v", shard, v.Stopped)
	}
	t.recoverWithoutRogue()
}

func (t *trial) recoverWithoutRogue() {
	var disks view
	said := t.say("charter", "disks", "charter.json", "--key", "keys/observer.key", "--gone", theRogue, "--json")
	must(json.Unmarshal([]byte(said), &disks))
	if t.rule(recoverMends, disks.Needed != "", "`charter disks` gives no amendment: %.600s", said); disks.Needed != "" {
		t.signRecover(disks.Needed)
		t.expectService(recoverMends, disks.Needed)
		t.bank.endRecovery(t.now())
	}
}

// lieAfterMove has the rogue lie in shards whose other seats have changed hands.
func lieAfterMove(t *trial) {
	t.amend("drain-server s2")
	t.reach("s2 has no seat", func() bool { return t.sharedBy(1, "s2") == nil })
	t.awaitProof(proven)
}

func lieAndLeave(t *trial) {
	t.order(theRogue, t.rogue)
	t.amend("drain-server " + theRogue)
	t.awaitProof(proven)
}

// lieAndCrash kills every server just after a lie, and starts them again.
func lieAndCrash(t *trial) {
	t.order(theRogue, t.rogue)
	t.do("kill", t.names()...)
	t.mend()
	t.awaitProof(proven)
}
