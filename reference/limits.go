package reference

import "time"

// Limits that clients see.
const (
	MaxKey   = 1 << 10 // bytes in a key
	MaxValue = 1 << 20 // bytes of data in a value, which has a salt besides
	Window   = 256     // undecided writes of one session on one shard

	// HistoryWindow is the least time, by its age, for which a shard remembers an idempotency key.
	HistoryWindow = time.Hour
)

// Limits on transactions.
const (
	MaxTxnKeys = 128      // keys that one names
	MaxTxnBody = 64 << 10 // bytes in its body, which has only the digests of values

	MaxLife = 2 * time.Second  // how far ahead of a shard's clock the deadline may be when it prepares
	Memory  = 10 * time.Second // the least time past the deadline for which a shard remembers the outcome

	MaxHolders    = 4096    // transactions that share the lock on one key. From the fifth rules on, committed adds do not count
	MaxWaiting    = 1 << 20 // committed adds that wait for their turn on one key
	MaxUnfinished = 1 << 14 // transactions that hold locks on one shard

	maxActions = 4 * MaxTxnKeys // a get and a write of each key in each branch
	maxAmount  = SaltSize + len("-9223372036854775808")
)

// Limits on one entry.
const (
	MaxRequests = 128                      // requests in an entry
	MaxValues   = 4 << 20                  // bytes of values beside an entry, salts included
	MaxSteps    = 1 << 19                  // the sum of [Step.Size] over an entry
	MaxBeside   = MaxValues + 2*MaxTxnBody // bytes beside one result

	MaxRequest = MaxKey + maxSignature + 192 // bytes in a request's encoding
	MaxVersion = MaxRequest + 1024           // bytes in a version's encoding
	MaxResult  = 256                         // bytes in a result's encoding
)

// An entry that needs a sync is a checkpoint if its segment has reached any of these.
const (
	segmentEntries = 1024     // bounds the replay after a restart
	segmentValues  = 12 << 20 // so that with its last entry a segment has at most 16 MiB
	segmentCost    = 5 << 19  // bytes that a proof needs to replay the segment

	// A segment also ends with each period, which is a quarter of the charter's retention, within these bounds.
	minSegmentTime, maxSegmentTime = time.Second, 10 * time.Second
	// Each shard's periods begin phaseStep/phases of a period before those of the shard before it. That is nearly the golden section.
	phaseStep, phases = 987, 1597
)

// maxCost is the cost of a segment at which the rest of an entry's writes are [Busy]. Only keys that were
// ground to lie deep in the trie reach it. It leaves room in a proof of 8 MiB for the reads of one entry.
const maxCost = 11 << 19

// syncEvery makes some entries need a sync whatever they hold, so that a ledger of reads has checkpoints.
const syncEvery = 64

// MaxSegment is the most entries from one checkpoint to the next.
const MaxSegment = segmentEntries + syncEvery

const (
	maxHead    = 128     // bytes in an entry's encoding before its requests, but for a roll
	maxNumber  = 1 << 62 // bounds indexes and the numbers of writes, far from overflow
	maxCharter = 1 << 31 // bounds versions of the charter, and so eras
)
