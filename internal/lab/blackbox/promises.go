package main

// A promise is a row of docs/promises.md, by its number.
type promise int

// undecided stands for the promise of a breach that the judge could neither find nor rule out. Its scenario does not count as played.
const undecided promise = -1

const (
	survives       promise = 1
	onThreeDisks   promise = 2
	linearizable   promise = 3
	proven         promise = 4
	provenIfHidden promise = 5
	neverFramed    promise = 6
	clears         promise = 7
	silenceShown   promise = 8
	notSmeared     promise = 9
	auditCheap     promise = 10
	truncated      promise = 11
	threeMembers   promise = 12
	servesAgain    promise = 13
	twoServe       promise = 14
	catchesUp      promise = 15
	neverAbsent    promise = 16
	proofsKept     promise = 17
	peakCarried    promise = 18
	notInvented    promise = 19
	final          promise = 20
	rogueNoStall   promise = 21
	refusedNoTrace promise = 22
	atMostOnce     promise = 23
	conditions     promise = 24
	wellFormed     promise = 25
	receipts       promise = 26
	signersRan     promise = 27
	notHeldUp      promise = 29
	historyTrue    promise = 30
	listingTrue    promise = 31
	gracefulClean  promise = 32
	quickFailover  promise = 33
	plannedRejoin  promise = 34
	leadsReturn    promise = 35
	recoverMends   promise = 36
	noCrash        promise = 37
	overloadFair   promise = 38
	damageInvalid  promise = 39
	noValuesLogged promise = 40
	quorumAmends   promise = 41
	damageStops    promise = 42
	receiptsKept   promise = 43
	imported       promise = 44
	accessBinds    promise = 45
	strangers      promise = 46
	changes        promise = 47
	restored       promise = 48
	synced         promise = 50
	thrifty        promise = 51
	overloadEnds   promise = 52
	powerCut       promise = 53
	goneBack       promise = 54
	statusTrue     promise = 55
	audited        promise = 56
	hidden         promise = 57
	paidWhole      promise = 58
	floorsHold     promise = 59
	paidOnce       promise = 60
	outcomeTrue    promise = 61
	serializable   promise = 62
	locksEnd       promise = 63
	txnReceipts    promise = 64
	snapshotTrue   promise = 65
	watchTrue      promise = 66
	rightsBind     promise = 67
	stmWorks       promise = 68
	priceTrue      promise = 69
	batchOnce      promise = 169
	onlyIssuers    promise = 170
	charterFloor   promise = 171
	consentOnce    promise = 172
	policyBinds    promise = 173
	callersNamed   promise = 174
	siteLost       promise = 180
	archiveWhole   promise = 200
	archiveWaits   promise = 202
	archiveJudged  promise = 203
	reverted       promise = 204
	leasesExact    promise = 280
	oneHolder      promise = 281
	rangeDeleted   promise = 282
)

var titles = map[promise]string{
	survives:       "an acknowledged write survives",
	onThreeDisks:   "nothing is answered without three firms",
	linearizable:   "each key is linearizable",
	proven:         "a deviation is proven within 60 s",
	provenIfHidden: "also if the liar hides its log",
	neverFramed:    "no proof against an honest server",
	clears:         "honest servers are trusted within 60 s",
	silenceShown:   "an unanswered challenge is evidence",
	notSmeared:     "a rogue keeps nobody honest suspected",
	auditCheap:     "audit traffic is under 10% of data",
	truncated:      "logs are truncated",
	threeMembers:   "every shard has three full members again",
	servesAgain:    "every shard serves after the faults",
	twoServe:       "two members with their disks serve",
	catchesUp:      "an old or empty disk catches up first",
	neverAbsent:    "lost disks give no wrong answer",
	proofsKept:     "proofs are kept",
	notInvented:    "no invented value",
	final:          "every answer is final",
	rogueNoStall:   "one rogue stops no shard for 60 s",
	refusedNoTrace: "refused means no effect",
	atMostOnce:     "a write applies at most once",
	conditions:     "conditions and revisions are exact",
	wellFormed:     "both APIs work, up to the limits",
	receipts:       "every answer has a receipt",
	signersRan:     "no receipt names a server that was paused",
	notHeldUp:      "the audit lag stays under 60 s",
	historyTrue:    "histories are whole and true",
	listingTrue:    "listings and exports are whole and true",
	gracefulClean:  "a graceful restart fails no call",
	quickFailover:  "a dead leader is soon replaced",
	plannedRejoin:  "a planned stop rejoins with one peer",
	leadsReturn:    "leaderships return",
	recoverMends:   "the `recover` that status names mends",
	noCrash:        "no honest process ends by itself",
	overloadFair:   "a flood costs the flooder",
	damageInvalid:  "a damaged proof convicts nobody",
	noValuesLogged: "no log or proof holds a value",
	quorumAmends:   "an amendment needs a quorum",
	damageStops:    "a full or damaged disk gives no wrong answer",
	receiptsKept:   "a gateway keeps every receipt",
	restored:       "a restore names what it lost",
	imported:       "an import is whole, and writes no key twice",
	accessBinds:    "access rules and revocations bind",
	strangers:      "strangers are kept out",
	changes:        "firms join, leave and change keys under load",
	thrifty:        "memory is bounded, and idle shards only tick",
	overloadEnds:   "an overload is refused, and ends",
	powerCut:       "all serve after a crash of all, less one firm",
	goneBack:       "a shard that has gone back is refused",
	statusTrue:     "status gives true reasons and remedies",
	audited:        "audits work, two rogues are proven, rot is found",
	hidden:         "hidden keys and values stay hidden",
	paidWhole:      "a payment is whole, and money is conserved",
	floorsHold:     "no floor is broken, and short is true",
	paidOnce:       "a repeated payment applies once",
	outcomeTrue:    "a transaction's outcome is true",
	serializable:   "transactions are strictly serializable",
	locksEnd:       "every lock ends",
	txnReceipts:    "a transaction's receipt says what it did",
	snapshotTrue:   "snapshots, ranges and exports are exact",
	watchTrue:      "a watch has no gap or repeat",
	rightsBind:     "access rules bind transactions and readers",
	stmWorks:       "etcd's STM works unchanged",
	priceTrue:      "firms that are down cost what the README says",
	batchOnce:      "each payment in a batch applies once",
	onlyIssuers:    "only an issuer changes the total",
	charterFloor:   "no debit passes the charter's floor",
	consentOnce:    "a consent applies once",
	siteLost:       "every shard outlives one site of four",
	policyBinds:    "a gateway's policy binds each caller",
	callersNamed:   "the access log names each write's caller",
	archiveWhole:   "the archives have every version",
	archiveWaits:   "a missing archive fails no call",
	archiveJudged:  "only a spoilt archive is blamed",
	reverted:       "`revert` undoes no later write",
	leasesExact:    "a lease lasts its term, and ends with its keys",
	oneHolder:      "no two holders both pass a guarded write",
	rangeDeleted:   "a range is deleted at one revision",
	peakCarried:    "240 servers carry the peak (needs -union)",
	synced:         "power cuts and clocks lose nothing (needs -union)",
}
