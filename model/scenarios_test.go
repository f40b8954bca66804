package model

// A size says which test runs a scenario.
type size uint8

const (
	small size = iota // go test
	long              // with LEDGERWATCH_LONG=1
	huge              // with -huge
)

// within are scenarios in which the design keeps its promises.
var within = []struct {
	name string
	size size
	scenario
}{
	{"write", small, oneWrite},
	{"two-writes", small, twoWrites},
	{"restarts", small, restarts},
	{"direct-reads", small, directReads},
	{"new-era", small, scenario{inputs: "xez", maxEpochs: 2, servers: 3, maxRogues: 1, recovery: namedBase, check: safe}},
	{"stranded", small, scenario{inputs: "xye", depth: 2, lineUps: "ABC ABC", servers: 3, maxSigned: 1, maxRogues: 1, strands: true, recovery: namedBase, check: safe}},
	{"asked-again", small, askedAgain},
	{"salvaged", small, salvaged("ABC[xy] CAB", 3, 1)},
	{"thawed", small, thawed},
	{"survivor", small, scenario{inputs: "xe", maxEpochs: 2, servers: 3, maxRogues: 1, recovery: soundSurvivor, check: safe}},
	{"liars", small, scenario{inputs: "xr", maxEpochs: 1, maxRogues: 2, direct: true, check: final | linearizable | blameless}},

	{"rogue", huge, scenario{inputs: "x", maxEpochs: 3, maxRogues: 1, maxCrashes: 1, deletes: true}},
	{"stranded-twice", long, scenario{inputs: "xye", depth: 2, lineUps: "ABC ABC ABC", servers: 3, maxSigned: 1, maxRogues: 1, strands: true, recovery: namedBase, check: safe}},
	{"salvaged-from-a-stand-in", long, salvaged("ABD ABC[xy] CBD", 4, 1)},
	{"salvaged-after-two-epochs", long, salvaged("ABC ABC[xy] CAB", 3, 1)},
	{"thawed-on-longer-ledgers", long, scenario{inputs: "xye", depth: 2, lineUps: "ABC ABC", servers: 3, maxSigned: 1, maxRogues: 1, thaws: true, recovery: namedBase, check: safe}},
	{"asked-again-and-closed", long, scenario{inputs: "xy", maxEpochs: 2, maxSigned: 1, maxRogues: 1, direct: true, asksAgain: true}},
	{"fork", long, scenario{inputs: "xy", maxEpochs: 2, maxSigned: 3, maxRogues: 1, maxCrashes: 1}},
	{"restarts-and-closings", long, scenario{inputs: "xy", depth: 1, maxEpochs: 2, maxRogues: 1, maxCrashes: 2, takes: true}},
	{"restarts-on-longer-ledgers", long, scenario{inputs: "xy", maxEpochs: 1, maxRogues: 1, maxCrashes: 3, takes: true}},
	{"fork-two-crashes", huge, scenario{inputs: "xy", maxEpochs: 2, maxSigned: 3, maxRogues: 1, maxCrashes: 2}},
	{"fork-three-epochs", huge, scenario{inputs: "xy", maxEpochs: 3, maxRogues: 1}},
	{"ordered", long, scenario{inputs: "xr", maxEpochs: 2, maxRogues: 1, maxCrashes: 1}},
	{"ordered-two-crashes", huge, scenario{inputs: "xr", maxEpochs: 2, maxRogues: 1, maxCrashes: 2}},
	{"ordered-three-epochs", huge, scenario{inputs: "xr", maxEpochs: 3, maxRogues: 1}},
	{"direct", huge, scenario{inputs: "xy", maxEpochs: 2, maxRogues: 1, maxCrashes: 1, direct: true}},
	{"direct-three-epochs", long, scenario{inputs: "x", maxEpochs: 3, maxRogues: 1, direct: true}},
	{"direct-five-servers", huge, scenario{inputs: "x", maxEpochs: 3, servers: 5, maxRogues: 1, direct: true}},
	{"five-servers", long, scenario{inputs: "x", maxEpochs: 3, servers: 5, maxRogues: 1, deletes: true}},
	{"gap", long, scenario{inputs: "xy", lineUps: "ABD ACD", maxSigned: 1, maxRogues: 1, direct: true}},
	{"disk", huge, scenario{inputs: "x", maxEpochs: 2, maxDiskFaults: 1, kinds: anyDiskFault, direct: true}},
	{"faults-in-turn", long, scenario{inputs: "x", maxEpochs: 3, maxRogues: 1, maxDiskFaults: 2, kinds: emptyDisk, maxHurt: 1}},
	{"rogue-and-empty-disk", huge, scenario{inputs: "x", maxEpochs: 3, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk, deletes: true, check: safe}},
	{"rogue-and-copy", huge, scenario{inputs: "xr", depth: 1, maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: oldDisk | secondProcess, direct: true, soundCloser: true}},
	{"two-faults", huge, scenario{inputs: "xy", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 2, kinds: emptyDisk, deletes: true, soundCloser: true, maxHurt: 2}},
	{"rogues-apart", huge, scenario{inputs: "x", maxEpochs: 3, servers: 5, maxRogues: 2, maxCrashes: 1, soundCloser: true, roguesApart: true}},
	{"anything", huge, scenario{inputs: "xr", maxEpochs: 2, maxRogues: 2, maxDiskFaults: 1, kinds: anyDiskFault, check: blameless}},
	{"two-lost-disks", long, scenario{inputs: "x", maxEpochs: 2, maxDiskFaults: 2, kinds: emptyDisk, recovery: soundSurvivor}},
	{"two-lost-disks-and-a-write", huge, scenario{inputs: "xez", maxEpochs: 2, maxDiskFaults: 2, kinds: emptyDisk, recovery: soundSurvivor}},
	{"survivor-and-rogue", long, scenario{inputs: "xez", maxEpochs: 2, maxRogues: 1, direct: true, recovery: soundSurvivor}},
	{"survivor-three-epochs", huge, scenario{inputs: "xe", maxEpochs: 3, maxRogues: 1, deletes: true, recovery: soundSurvivor}},
	{"named-base", long, scenario{inputs: "xez", maxEpochs: 2, maxRogues: 1, deletes: true, recovery: namedBase}},
	{"named-base-direct", huge, scenario{inputs: "xez", maxEpochs: 2, maxRogues: 1, direct: true, deletes: true, recovery: namedBase}},
	{"named-base-three-epochs", huge, scenario{inputs: "xe", maxEpochs: 3, maxRogues: 1, deletes: true, recovery: namedBase, check: safe}},
}

// beyond are scenarios that go one step past the promises, and must have an attack.
var beyond = map[string]scenario{
	"rogue-and-old-disk":       {inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: oldDisk, check: final},
	"rogue-and-second-process": {inputs: "x", lineUps: "ABD", maxRogues: 1, maxDiskFaults: 1, kinds: secondProcess, direct: true, check: linearizable},
	"two-rogues-lose":          {inputs: "xy", depth: 1, maxEpochs: 2, maxRogues: 2, soundCloser: true, check: final},
	"two-rogues-lie":           {inputs: "x", maxEpochs: 3, maxRogues: 2, soundCloser: true, check: linearizable},
	"two-faults-halt":          {inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk, check: live},
	"three-faults-lose":        {inputs: "x", maxEpochs: 1, maxRogues: 1, maxDiskFaults: 2, kinds: emptyDisk, check: durable},
	"rogue-survivor":           {inputs: "x", maxEpochs: 2, maxRogues: 1, recovery: anySurvivor, check: final},
}

// walked are scenarios that are too large to exhaust.
var walked = map[string]scenario{
	"one-fault":    large(scenario{inputs: "xyr", maxRogues: 1, maxHurt: 1}),
	"two-faults":   large(scenario{inputs: "xyr", maxRogues: 1, maxHurt: 2, soundCloser: true}),
	"sound-closer": large(scenario{inputs: "xyr", maxRogues: 2, soundCloser: true, roguesApart: true, check: final | linearizable | blameless}),
	"anything":     large(scenario{inputs: "xyr", maxRogues: 2, check: blameless}),
	"survivor":     large(scenario{inputs: "xyez", maxRogues: 1, maxHurt: 2, soundCloser: true, recovery: soundSurvivor}),
	"named-base":   large(scenario{inputs: "xyez", maxRogues: 1, soundCloser: true, recovery: namedBase, check: safe &^ durable}),
}

func large(s scenario) scenario {
	s.depth, s.maxEpochs, s.servers, s.maxSigned = 3, maxEpochs-1, maxServers, maxSignatures
	s.maxCrashes, s.maxDiskFaults, s.kinds = 3, 3, anyDiskFault
	s.direct, s.asksAgain, s.deletes, s.takes = true, true, true, true
	return s
}
