package model

// A rule is one of the design's, which a search can switch off. The scenario then has an attack, and otherwise none.
type rule struct {
	name string
	scenario
}

var rules []*rule

func newRule(name string, breaks property, s scenario) *rule {
	s.check = breaks
	rules = append(rules, &rule{name, s})
	return rules[len(rules)-1]
}

// Small scenarios that several rules need.
var (
	oneWrite     = scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxCrashes: 1}
	twoWrites    = scenario{inputs: "xy", depth: 1, maxEpochs: 2, maxSigned: 3, maxRogues: 1, maxCrashes: 1}
	writeAndRead = scenario{inputs: "xr", maxEpochs: 2, servers: 3, maxRogues: 1, maxCrashes: 1}
	threeEpochs  = scenario{inputs: "x", maxEpochs: 3, maxRogues: 1}
	directReads  = scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxCrashes: 1, direct: true}
	twoStandIns  = scenario{inputs: "x", lineUps: "ABD ADE", servers: 5, maxRogues: 1}
	directOfFive = scenario{inputs: "x", lineUps: "ABD ADE", servers: 5, maxRogues: 1, direct: true}
	restarts     = scenario{inputs: "xy", depth: 1, maxEpochs: 1, maxRogues: 1, maxCrashes: 2, takes: true}
	newEra       = scenario{inputs: "xez", depth: 2, maxEpochs: 2, servers: 3, recovery: namedBase}
	mistaken     = scenario{inputs: "ez", lineUps: "ADE", servers: 5, maxRogues: 1, direct: true, leases: true, recovery: namedBase}
	askedAgain   = scenario{inputs: "xy", maxEpochs: 1, servers: 3, maxRogues: 1, direct: true, asksAgain: true, check: safe}
	thawed       = scenario{inputs: "xe", depth: 1, lineUps: "ABC ABC", servers: 3, maxSigned: 1, maxRogues: 1, thaws: true, recovery: namedBase, check: safe}
)

// salvaged has a member stop without the base, beside a rogue. The last line-up is that of the `recover`.
func salvaged(lineUps string, servers, lostDisks uint8) scenario {
	return scenario{
		inputs: "xy", lineUps: lineUps, servers: servers, maxSigned: 1, maxRogues: 1, maxDiskFaults: lostDisks, kinds: emptyDisk,
		strands: true, recovery: advisedBase, check: safe,
	}
}

// The ordered path.
var (
	// Every start draws a new incarnation, and syncs it before use.
	newIncarnation  = newRule("new-incarnation", blameless, oneWrite)
	syncIncarnation = newRule("sync-incarnation", live, scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxCrashes: 2})
	// A receipt needs the nonce that each member reveals after its sync.
	leaderNonce   = newRule("leader-nonce", final, oneWrite)
	followerNonce = newRule("follower-nonce", final, oneWrite)
	// A read needs no nonce only if the entries before it are synced.
	readWaits = newRule("read-waits", final, writeAndRead)
	// A follower stores an entry with both vouches.
	storeVouches = newRule("store-vouches", live, scenario{inputs: "xy", depth: 1, maxEpochs: 1, maxRogues: 1, maxCrashes: 2})
	// A receipt has three vouches, two of them for the result, and none for another.
	threeVouches = newRule("three-vouches", final, oneWrite)
	twoResults   = newRule("two-results", linearizable, twoStandIns)
	noneAgainst  = newRule("none-against", linearizable, scenario{inputs: "x", maxEpochs: 1, maxRogues: 2})
)

// Direct reads.
var (
	// A read needs three answers, given after it began, that name the client's epoch.
	threeAnswers = newRule("three-answers", linearizable, directReads)
	readNonce    = newRule("read-nonce", linearizable, scenario{inputs: "x", lineUps: "ABD", maxRogues: 1, direct: true})
	answerEpoch  = newRule("answer-epoch", linearizable, directOfFive)
	// A member answers with the newest version that it has synced, and names the ledger that it answers from.
	answerSynced = newRule("answer-synced", final, directReads)
	answerIndex  = newRule("answer-index", blameless, directReads)
	// The answers agree on the ledger's hash at the version's entry.
	answerEntry = newRule("answer-entry", final, scenario{inputs: "xyr", depth: 2, maxEpochs: 2, servers: 3, maxSigned: 1, maxRogues: 1, direct: true})
	// Beside a stand-in, the version needs a receipt.
	standInReceipt = newRule("stand-in-receipt", final, scenario{inputs: "x", lineUps: "ABD ACD", maxRogues: 1, direct: true})
	// A member with an old copy is a stand-in until it has run the ledger through the base.
	reachBase = newRule("reach-base", linearizable, scenario{inputs: "x", lineUps: "ABD ACD", maxRogues: 1, direct: true})
	// A member is asked again only as of a longer ledger than it has named.
	againLonger = newRule("again-longer", linearizable, askedAgain)
)

// Closing an epoch.
var (
	// A member that has stopped neither vouches nor answers.
	stopVouching  = newRule("stop-vouching", final, oneWrite)
	stopAnswering = newRule("stop-answering", linearizable, directOfFive)
	// Two members sign a successor, both stay, and the third has consented.
	twoClosers    = newRule("two-closers", final, oneWrite)
	bothStay      = newRule("both-stay", live, scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk, soundCloser: true})
	thirdConsents = newRule("third-consents", live, oneWrite)
	// A signer has synced the base's ledger, which extends the last base and has all that it vouched for.
	holdBase    = newRule("hold-base", live, oneWrite)
	extendBase  = newRule("extend-base", final, threeEpochs)
	keepVouched = newRule("keep-vouched", final, oneWrite)
	// A follower is excused from that if both others, and not just one, vouched for another hash.
	excuse          = newRule("excuse", live, twoWrites)
	excuseNeedsFork = newRule("excuse-needs-fork", final, twoWrites)
	// A signer keeps the ledger of each successor that it has signed.
	keepEach = newRule("keep-each", live, twoWrites)
	// A server syncs an epoch's number before it uses it, never deletes it, and sets aside what is beyond its base.
	syncEpoch  = newRule("sync-epoch", final, scenario{inputs: "x", maxEpochs: 3, servers: 3, maxRogues: 1, maxCrashes: 1})
	keepNumber = newRule("keep-number", blameless, scenario{inputs: "xy", depth: 1, maxEpochs: 2, maxRogues: 1, deletes: true})
	dropBeyond = newRule("drop-beyond", live, twoWrites)
)

// Old disks.
var (
	// A disk that lacks the seat's incarnation closes nothing.
	knowsEmpty = newRule("knows-empty", final, scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk})
	// A disk is shown to be old only by a seal of the seat's incarnation, that needed a sync, with its nonce.
	sealOfSeat     = newRule("seal-of-seat", live, scenario{inputs: "x", maxEpochs: 2, maxDiskFaults: 2, kinds: emptyDisk, maxHurt: 1})
	sealSaysSynced = newRule("seal-says-synced", live, scenario{inputs: "r", maxEpochs: 1, maxRogues: 1, maxCrashes: 1})
	sealWithNonce  = newRule("seal-with-nonce", live, oneWrite)
	// A member that has restarted takes a peer's longer ledger only with the leader's vouch, and gives it up if the leader has forked.
	takeLed     = newRule("take-led", live, restarts)
	takenYields = newRule("taken-yields", live, restarts)
	// A process that starts while the seat's own still runs counts as faulty, however fresh its disk.
	soundIsAlone = newRule("sound-is-alone", final, scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: secondProcess, soundCloser: true})
)

// Stand-ins, filling and deleting.
var (
	// A stand-in's ledger starts at an entry that has a receipt, and that was synced. It keeps it through later epochs.
	standInTail    = newRule("stand-in-tail", durable, scenario{inputs: "xy", lineUps: "ABD", maxSigned: 1, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk})
	tailFromSynced = newRule("tail-from-synced", durable, scenario{inputs: "xr", lineUps: "ABD", maxSigned: 1, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk})
	standInKeeps   = newRule("stand-in-keeps", live, threeEpochs)
	// Below a gap, a stand-in with an old copy keeps its entries, and undoes those that have no receipt.
	gapKeeps  = newRule("gap-keeps", durable, scenario{inputs: "xy", lineUps: "ABD[x] ACD[xy]", maxSigned: 1, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk})
	gapUndoes = newRule("gap-undoes", linearizable, scenario{inputs: "xy", lineUps: "ABD[] ACD[y]", maxSigned: 1, maxRogues: 1})
	// A server fills only under a root that has a receipt, and whose entry leads to the base. An earlier era's may not.
	rootReceipt  = newRule("root-receipt", linearizable, twoStandIns)
	rootOnLedger = newRule("root-on-ledger", linearizable, scenario{inputs: "xe", depth: 1, lineUps: "ADE", servers: 5, maxRogues: 1, recovery: namedBase})
	// Only a full member truncates.
	fullTruncates = newRule("full-truncates", durable, scenario{inputs: "x", maxEpochs: 2, maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk})
	// A server deletes its copy only when an epoch is all full, and is later than any that it has sat in.
	deleteAllFull = newRule("delete-all-full", durable, scenario{inputs: "x", lineUps: "ABD ACD", maxRogues: 1, deletes: true})
	deleteLater   = newRule("delete-later", durable, scenario{inputs: "x", lineUps: "ABC ABD ABC", maxRogues: 1, maxDiskFaults: 1, kinds: emptyDisk, deletes: true})
)

// Proofs.
var (
	// A deviation is replayed from a root that the accused has signed.
	ownRoot = newRule("own-root", blameless, scenario{inputs: "xy", maxEpochs: 2, maxRogues: 2})
	// A successor is held only against vouches of the epoch that it closes, and of the incarnation that signs it.
	sameEpoch  = newRule("same-epoch", blameless, threeEpochs)
	signAsSelf = newRule("sign-as-self", blameless, oneWrite)
	// Two signed successors are no fork.
	baseIsNoFork = newRule("base-is-no-fork", blameless, twoWrites)
)

// Recovery.
var (
	// A recovery is void once the epoch that it names has ended.
	recoverOnce = newRule("recover-once", final, scenario{inputs: "x", lineUps: "ABC CAB", servers: 3, maxDiskFaults: 1, kinds: oldDisk, recovery: soundSurvivor})
	// The firms name a base only when an honest member has stopped or ended.
	recoverStops = newRule("recover-stops", linearizable, scenario{inputs: "ez", lineUps: "ADE", servers: 5, maxRogues: 1, direct: true, recovery: namedBase})
	// That base has a receipt, leads to the last epoch's, or is a tail. The rest of an old disk's ledger may have been abandoned.
	recoverFinal = newRule("recover-final", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC[] ABC", servers: 3, maxSigned: 1, maxRogues: 1, recovery: namedBase})
	// A tail has the vouches of two members of the last epoch. It holds the writes whose receipts only clients have.
	tailSeconded = newRule("tail-seconded", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC", servers: 3, maxSigned: 1, maxRogues: 1, recovery: namedBase})
	tailOfLast   = newRule("tail-of-last", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC[] ABC", servers: 3, maxSigned: 1, maxRogues: 1, recovery: namedBase})
	// That the next epoch's base is no shorter does not show that it has kept a tail.
	tailNotByLength = newRule("tail-not-by-length", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC ABC", servers: 3, maxSigned: 1, maxRogues: 1, strands: true, recovery: namedBase})
	// It may be of the epoch before, if a sound member of the last lacks the base. That member must have stopped, or it could yet fetch the base and vouch.
	strandedStops = newRule("stranded-stops", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC[y] ABC[x]", servers: 3, maxSigned: 1, maxRogues: 1, strands: true, recovery: namedBase})
	// They may name one although a member survives, since it may lack its own epoch's base.
	recoverFallsBack = newRule("recover-falls-back", live, scenario{inputs: "x", maxEpochs: 2, maxDiskFaults: 2, kinds: emptyDisk, recovery: asWayOut})
	// An era begins with its amendment, which sets the clock, and refuses the requests of the one before.
	eraEntry   = newRule("era-entry", distinctEras, newEra)
	requestEra = newRule("request-era", distinctEras, newEra)
	// A closer checks the entries that a base adds as if it were to vouch for them. They may be a rogue's invention.
	admitBase = newRule("admit-base", distinctEras, scenario{inputs: "xye", depth: 2, lineUps: "ABC[] ABC", servers: 3, maxSigned: 1, maxRogues: 1, recovery: namedBase})
	// A copy from an earlier era, with entries that the base lacks, is frozen.
	freeze = newRule("freeze", durable, newEra)
	// It is given up only if two members say that its receipts were kept. Each goes by a receipt or a base of that era, which leads to its own base.
	keptTwoWords = newRule("kept-two-words", durable, thawed)
	keptOfEra    = newRule("kept-of-era", durable, thawed)
	keptLeads    = newRule("kept-leads", durable, thawed)
)

// Leases, which see to it that an honest member has stopped.
var (
	// The named servers outlast every lease, from when six councillors of eight have the `recover`. Five grant a lease.
	outlastLease   = newRule("outlast-lease", linearizable, mistaken)
	waitFromQuorum = newRule("wait-from-quorum", linearizable, mistaken)
	leaseOfFive    = newRule("lease-of-five", linearizable, mistaken)
	// They need not wait if two old members, and not just one, say that they have stopped.
	twoHaveStopped = newRule("two-have-stopped", linearizable, mistaken)
	// Two of them sign the era's first epoch.
	twoNamedSign = newRule("two-named-sign", linearizable, mistaken)
)

// Gathering a base that loses nothing.
var (
	// A base is advised only once every other server has had nothing to add to it.
	gleanAll = newRule("glean-all", final, salvaged("ABD[] ABC[xy] CBD", 4, 0))
	// A server takes another's tail only if a follower has vouched for it, in the last epoch that has served.
	salvageSeconded = newRule("salvage-seconded", final, salvaged("ABC[xy] CAB", 3, 0))
	salvageOfLast   = newRule("salvage-of-last", final, salvaged("ABC[] ABC[xy] CAB", 3, 0))
)
