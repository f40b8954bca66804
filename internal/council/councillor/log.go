package councillor

import (
	"time"

	"quayside.example/ledgerwatch/charter"
)

// MaxValue is the size of the largest value in a log.
const MaxValue = 4 << 20

// A Term is a stretch of the council's work with one set of councillors and a log of its own.
type Term struct {
	Number      uint64
	Councillors []*charter.Member
	// Decided is an index up to which the log is known to be decided. The councillor must not vote there.
	Decided uint64
}

// A Value is what a log has decided at one index.
type Value struct {
	Term  uint64
	Index uint64    // from 1 in each term
	Time  time.Time // the same for all, and not after every honest councillor's clock; zero if the log cannot tell
	Bytes []byte    // whatever a councillor proposed, perhaps nothing
}

// A Log is one councillor's part in Byzantine agreement on a sequence of values.
//
// When it is this councillor's turn, the log takes a value from [Node.Propose]. It gives every
// decided value of the term to [Node.Decide], in order, once it can no longer forget that value.
// After a restart it gives them all again.
//
// The Node calls these methods, so they neither wait nor call the Node.
type Log interface {
	// Begin takes part in a term, and forgets all earlier ones. For the present term it only raises Decided.
	Begin(Term)
	// Want says whether this councillor has something to propose. While none has, the log is idle.
	Want(bool)
	// Abstains reports whether it may have forgotten a vote, and so casts none until the others have made their next decision.
	Abstains() bool
}
