package witness

import "time"

// The package's timers. None bears on guilt.
const (
	// swapEvery is how often a follower shows the other the leader's newest vouch.
	swapEvery = time.Second
	// A branch that has not been judged is sent again at least every branchLast.
	branchLast = 16 * time.Second
	// An outside witness makes one spot check for each firm in spotEvery, and waits that long for the excerpt.
	spotEvery = 5 * time.Second
	// An inquest asks the next member after spotEvery too. That doubles after each two rounds, inquestSlows times.
	inquestSlows = 8
	// A vouch for a ledger that is not here is looked at again after lookAgain, up to mostLooks times in all, as the ledger may be on its way.
	lookAgain, mostLooks = 700 * time.Millisecond, 4
	// The work takes one part in workShare of the server's goroutine, after a burst of workBurst.
	workShare, workBurst = 5, 20 * time.Millisecond
	// Answering doubts takes one part in lookUpShare besides.
	lookUpShare = 5
	// A task that has run for workSlice lets the server and the other accounts go on, before it takes its next entry.
	workSlice = time.Millisecond
)

// Bounds on what others can make a witness hold or do.
const (
	keptEpochs     = 3       // of one shard
	keptSuccessors = 8       // of one process in an epoch
	keptStrays     = 4       // vouches of one process in an epoch, for ledgers that are not here
	keptBranches   = 16      // of one shard, that wait for one peer
	keptSeals      = 128     // of one peer
	mostQueued     = 128     // tasks in one lane
	mostKept       = 1024    // or so many, if a client would otherwise send them again
	laneBytes      = 1 << 20 // and what they hold
	mostPerTurn    = 16      // tasks
	mostPerTick    = 512     // tasks
	mostJobs       = 2       // of one account, that workers have at a time
	mostInLine     = 1024    // challenges to one server that wait, of those that one firm has caused
	mostOfLine     = 2       // and that the docket has, which leaves it room for contradictions
	longestTrail   = 4096
)
