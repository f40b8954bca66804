package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A scenario is a union, a load, and a script of faults. Whatever the script leaves broken is mended after it.
type scenario struct {
	name                   string
	firms, servers, shards int    // by default 5, one a firm, and 5
	flags                  string // for ledgerwatch-lab up
	elsewhere              string // if set, the directory of a union that runs on other machines
	mix                    mix
	payments               int     // a second: if set, a bank runs beside the load
	rogue                  string  // what s1 will be told to do
	accomplice             string  // and s2
	disks                  promise // the promise about disks that a wrong answer breaks here
	manyDisks              bool    // a shard may lose two, so the firms sign the `recover` that the status names
	seatsChange            bool
	forgetful              bool // replaced values expire during the trial
	cores                  int  // if set, the union has so many to itself
	ruinous                bool // it takes more faults than a union need recover from, so nothing is read back
	script                 func(*trial)
	sequel                 func(*trial) // played once the load has ended and been read back
}

func scenarios(lies []behaviour) []scenario {
	// In a union of four, every three servers share shards, in every order of leading.
	several := func(name string, script func(*trial)) scenario {
		return scenario{name: name, firms: 4, shards: 8, disks: neverAbsent, manyDisks: true, seatsChange: true, script: script}
	}
	moving := func(s scenario) scenario {
		s.firms, s.shards, s.flags, s.seatsChange = 5, 5, "--absence 5s --rtt 80ms", true
		return s
	}
	all := []scenario{
		{name: "rot-unread", firms: 4, shards: 1, mix: mix{30, true}, disks: damageStops, script: rotUnread}, // first, as it takes six minutes
		{name: "firms-down", firms: 8, shards: manyShards, script: firmsDown},
		{name: "truncation", firms: 4, shards: 8, flags: "--retention 5s", mix: mix{200, true}, script: truncation},
		{name: "failover", script: failover},
		{name: "site-lost", firms: 8, shards: 16, flags: "--sites 4", script: sitesAreLost},
		{name: "storm", script: storm},
		{name: "storm-wide", firms: 4, servers: 8, shards: 16, flags: "--rtt 2ms", script: storm},
		{name: "storm-busy", firms: 4, shards: 1, flags: "--cache-mib 1", mix: mix{rate: 600}, script: storm},
		{name: "storm-short-retention", firms: 5, shards: 2, flags: "--retention 2s --patience 1s", mix: mix{rate: 400}, script: storm},
		{name: "storm-refills", firms: 4, shards: 2, mix: mix{rate: 400}, disks: catchesUp, script: stormOfRefills},
		{name: "storm-amendments", firms: 6, shards: 4, seatsChange: true, script: stormOfAmendments},
		moving(scenario{name: "storm-moves", script: storm}),
		several("storm-two-disks", stormOfDisks),
		moving(several("storm-two-disks-moves", stormOfDisks)),
		{name: "crash-while-down", firms: 4, shards: 8, script: restartWhileDown("kill", twoServe)},
		{name: "stop-while-down", firms: 4, shards: 8, script: restartWhileDown("stop", plannedRejoin)},
		{name: "firm-dies", firms: 8, shards: 16, mix: mix{rate: 300}, script: firmDies},
		{name: "power-cut", firms: 8, shards: 16, mix: mix{rate: 300}, script: crashOfAll},
		{name: "power-cut-small", firms: 4, shards: 8, script: crashOfAll},
		{name: "started-twice", firms: 4, shards: 4, script: startedTwice},
		{name: "councillors", script: councillorFaults},
		{name: "status", firms: 4, shards: 4, script: reasons},
		{name: "kill", script: kill, sequel: auditHonest},
		{name: "pause", script: pause},
		{name: "partition", script: partitions()},
		{name: "one-way", script: partitions("--one-way")},
		{name: "graceful", script: graceful},
		{name: "kill-all", script: killAll},
		{name: "gateways", script: gatewayFaults},
		{name: "wipe", disks: catchesUp, script: eachDisk(empty)},
		{name: "old-disk", disks: catchesUp, script: eachDisk(copied)},
		{name: "old-planned", disks: catchesUp, script: eachDisk(planned)},
		{name: "amnesia-wipe", firms: 4, shards: 8, disks: catchesUp, script: amnesia(empty)},
		{name: "amnesia-old", firms: 4, shards: 8, disks: catchesUp, script: amnesia(copied)},
		{name: "amnesia-planned", firms: 4, shards: 8, disks: catchesUp, script: amnesia(planned)},
		several("two-wipes", loseTogether(empty, "s1", "s2")),
		several("two-old", loseTogether(copied, "s1", "s2")),
		several("two-planned", loseTogether(planned, "s1", "s2")),
		several("two-planned-alone", twoPlannedAlone),
		several("two-unseen", twoUnseen),
		several("two-in-turn", twoInTurn),
		several("three-wipes", loseTogether(empty, "s1", "s2", "s3")),
		several("three-old", loseTogether(copied, "s1", "s2", "s3")),
		moving(scenario{name: "move-wipe", disks: catchesUp, script: moveAndLose("s2")}),
		moving(several("move-two-wipes", moveAndLose("s2", "s3"))),
		{name: "drain-wipe", disks: catchesUp, seatsChange: true, script: drainAndWipe},
		{name: "large-values", firms: 4, shards: 1, disks: catchesUp, script: largeValues},
		{name: "damage", firms: 4, shards: 2, mix: mix{rate: 300}, disks: damageStops, script: damage},
		{name: "restore", firms: 4, shards: 4, seatsChange: true, script: restore},
		{name: "restore-torn", firms: 4, servers: 8, shards: 16, seatsChange: true, script: restoreAmidPayments},
		{name: "archive-shards", firms: 4, shards: 8, flags: "--archive", manyDisks: true, seatsChange: true, script: shardsFromArchives},
		{name: "archive-union", firms: 4, servers: 8, shards: 16, flags: "--archive", seatsChange: true, script: unionFromArchives},
		{name: "archive-union-wide", firms: 4, servers: 12, shards: 2000, flags: "--archive", seatsChange: true, script: unionFromArchives},
		{name: "archive-pause", flags: "--archive", script: pause, sequel: readArchives},
		{name: "archive-outage", firms: 4, shards: 4, flags: "--archive", script: archiveOutage, sequel: readArchives},
		{name: "archive-cuts", flags: "--archive", script: partitions(), sequel: readArchives},
		{name: "kept-receipts", firms: 4, shards: 4, script: keptReceipts},
		{name: "gone-back", firms: 4, shards: 2, disks: goneBack, ruinous: true, script: allGoBack},
		{name: "theseus", firms: 4, shards: 6, seatsChange: true, script: theseus},
		{name: "firms", firms: 4, shards: 8, seatsChange: true, script: firmJoinsAndLeaves},
		{name: "relapse", shards: 6, disks: catchesUp, seatsChange: true, script: relapse},
		{name: "absences", shards: 6, flags: "--absence 4s", disks: catchesUp, script: absences},
		{name: "interlude", firms: 4, shards: 1, flags: "--retention 10s", disks: catchesUp, script: interlude},
		{name: "rot", firms: 4, shards: 2, disks: damageStops, script: rot},
		{name: "full", firms: 4, shards: 1, disks: damageStops, script: fullDisks},
		{name: "access", firms: 4, shards: 4, script: access},
		{name: "policy", firms: 4, shards: 4, script: policy},
		{name: "revert", firms: 4, shards: 4, script: revert},
		{name: "secrets", firms: 4, shards: 1, script: secrets},
		{name: "transfer", firms: 4, shards: 4, script: exportAmidCrash, sequel: importElsewhere},
		{name: "export-parts", shards: 8, script: exportInParts},
		{name: "minority", firms: 4, shards: 1, script: minority},
		{name: "calm", script: calm, sequel: idle},
	}
	loads := []scenario{
		{name: "firm-returns", cores: 2, firms: 8, servers: 16, shards: 32, mix: mix{4000, true}, script: firmReturns},
		{name: "surge", cores: 2, firms: 8, servers: 16, shards: 32, mix: mix{200, true}, script: surge},
		{name: "overload", cores: 2, mix: mix{200, true}, script: overload},
		{name: "shares", cores: 3, firms: 4, shards: 8, mix: mix{150, true}, script: shares},
		{name: "memory", cores: 3, firms: 4, shards: 8, flags: fmt.Sprint("--memory-mib ", leastMemoryMiB), disks: catchesUp, script: outgrowMemory},
		{name: "steady", cores: 6, firms: 8, shards: 16, flags: "--retention 5s", mix: mix{3000, true}, script: steady},
	}
	for _, s := range loads {
		if slices.Contains([]string{"surge", "overload", "steady"}, s.name) {
			s.name, s.payments = "pay-"+s.name, usualPayments
			loads = append(loads, s)
		}
	}
	return slices.Concat(loads, drawnStorms(), paymentScenarios(), mixedScenarios(), clearingScenarios(), meetings(), timeScenarios(), lullScenarios(), leaseScenarios(lies), all, rogueScenarios(lies), plots())
}

// alwaysInCI names the scenarios that -ci plays whatever its seed.
var alwaysInCI = []string{"power-cut-small", "amnesia-old", "two-wipes", "wrong-value", "fork", "pay-crash", "pay-crook"}

// knownToBreak names those that break a promise by an open bug, which docs/known-issues.md lists. -ci leaves them out.
var knownToBreak = []string{"gateway-abandons", "pay-overload"}

// needQuiet names those that judge how far the archives of 2,000 shards lag, or how soon stand-ins leave after nine faults, which a crowded machine decides. -ci leaves them out too.
var needQuiet = []string{"pay-failover", "archive-union-wide"}

// shareForCI returns the scenarios that are always played, and so many others as the seed draws. They keep their order.
func shareForCI(all []scenario, seed uint64, others int) []scenario {
	var rest []string
	for _, s := range all {
		if !slices.Contains(slices.Concat(alwaysInCI, knownToBreak, needQuiet), s.name) {
			rest = append(rest, s.name)
		}
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	share := slices.Concat(alwaysInCI, rest[:min(others, len(rest))])
	return slices.DeleteFunc(slices.Clone(all), func(s scenario) bool { return !slices.Contains(share, s.name) })
}
