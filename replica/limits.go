package replica

// Limits that clients see.
const (
	MaxKey   = 1 << 10 // bytes in a key
	MaxValue = 1 << 20 // bytes in a value
	Window   = 256     // undecided writes of one session on one shard
)

// Limits on one input.
const (
	MaxRequests = 128     // requests in one input, and entries in one append
	MaxValues   = 4 << 20 // bytes of values beside one input
	MaxEntry    = 4 << 20 // bytes in any entry
)

// RootEvery is the distance between the Raft indexes at which roots are taken.
const RootEvery = 128

// LongTail is the number of uncommitted entries at which a leader takes no more writes, and steps down at its next checkpoint,
// unless it has only just been elected. A replica that has twice as many may not stand for election.
const LongTail = maxTail / 4

// A checkpoint is due once a segment reaches any of these, which bounds proofs.
const (
	segmentEntries = 4096
	segmentBytes   = 1 << 20
	segmentKeys    = 2048 // each needs a proof node
	// Reached together, the three above would allow a proof of 10 MB. This bounds
	// their sum, and leaves room under 8 MiB for the step that crosses it.
	segmentCost = 5 << 20
)

// What a message and a key may add to a segment's self-contained form, beyond its entries.
const (
	senderCost    = 1200 // a signature under the longest path
	proofNodeCost = 2560
)

// These bound a checkpoint. See [weight] for the unit.
const (
	maxUncommitted = 256 << 10 // weight of the log beyond the commit index
	minWeight      = 512       // of a write
	maxKept        = 256 << 10 // weight of the log kept for a follower that lags
	maxTail        = 1 << 12   // entries, empty ones included, beyond the commit index
	maxPending     = 512 << 10 // results that await a follower's acknowledgement; see [resultSize]
	maxSessions    = 8         // for each client
	maxTable       = 8192      // sessions and results together
)

const (
	writePath = 8         // siblings in a write's signature
	maxNumber = 1 << 62   // bounds terms, indexes and sessions, far from overflow
	maxTime   = 1<<47 - 1 // a client's clock, in milliseconds: the year 6429
	maxHeard  = 1 << 61   // bounds those that a message may bring, so that counting on is safe
)
