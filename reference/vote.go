package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A State is what a shard says of a transaction.
type State byte

// The states. Committed and Aborted are for ever, and the same on every participant.
const (
	Unvoted   State = iota // it was not asked to prepare, or the deadline is still too far ahead
	Prepared               // it holds the locks until it learns the outcome
	Committed              // a refusal of the branch is committed too, and has no effect
	Aborted                // this attempt has no effect, so another may be made
	Forgotten              // it is too old, and its outcome is unknown
)

func (s State) String() string {
	return [...]string{"unvoted", "prepared", "committed", "aborted", "forgotten"}[s]
}

// A Cause says why a transaction was aborted.
type Cause byte

// The causes.
const (
	CauseNone     Cause = iota
	CauseConflict       // a lock or an undecided add was in its way
	CauseLate           // a shard's clock passed the deadline before it had voted
	CauseDenied         // the charter's access rules forbid something in it, in either branch
	CauseTooLarge       // its gets on one shard come to more than MaxValues
	CauseReused         // the firm has used its idempotency key for a different transaction
	CauseRepeated       // it repeats a transaction with its idempotency key, whose revision, branch and refusal the vote has
)

func (c Cause) String() string {
	return [...]string{"none", "conflict", "late", "denied", "too large", "idempotency key reused", "repeated"}[c]
}

// A Fault is what keeps an action from taking effect.
type Fault byte

// The faults.
const (
	NoFault    Fault = iota
	Short            // even at best it would leave less than its floor
	Missing          // the key is absent
	NotANumber       // the data is not a decimal int64 in its shortest form
	Overflow         // the sum might not fit an int64
	Forbidden        // the shard's state puts it beyond its client's rights. If its branch is taken, the transaction is denied

	guardedShort // how a Short that IsGuarded is encoded

	Oversized // with it, its branch gets more than MaxValues from the shard. If that is taken, the transaction is too large
	Lost      // it puts a record of which another shard has a mark (marks.go). If its branch is taken, the transaction is denied
)

func (f Fault) String() string {
	return [...]string{"none", "short", "missing", "not a number", "overflow", "forbidden", Oversized: "oversized", Lost: "lost record"}[f]
}

// Aborts returns the cause for which a transaction is aborted if its branch has the fault, or CauseNone.
func (f Fault) Aborts() Cause {
	return [...]Cause{Forbidden: CauseDenied, Oversized: CauseTooLarge, Lost: CauseDenied}[f]
}

// A Refusal names the first action of a branch that has a fault. The zero Refusal is none.
type Refusal struct {
	Fault  Fault
	Action int
	// IsGuarded says that no credit can overtake an add that is Short, as none can that was judged under the fourth rules.
	IsGuarded bool
}

// merge keeps the earlier of two refusals. But a lost record comes first, as a payment that has been made must not be called short.
func (f *Refusal) merge(other Refusal) {
	isEarlier := other.Fault != NoFault && other.Action < f.Action
	if (f.Fault == Lost) != (other.Fault == Lost) {
		isEarlier = other.Fault == Lost
	}
	if f.Fault == NoFault || isEarlier {
		*f = other
	}
}

// A Verdict is a transaction's outcome, or as much of it as some participants' votes say.
type Verdict struct {
	State    State
	Cause    Cause
	Revision uint64     // the highest proposal
	Else     bool       // a comparison does not hold
	Refusals [2]Refusal // of the first branch and the second
}

func branch(isElse bool) int {
	if isElse {
		return 1
	}
	return 0
}

// Refusal returns that of the branch which the comparisons have chosen.
func (v *Verdict) Refusal() Refusal { return v.Refusals[branch(v.Else)] }

// Takes reports whether an action takes effect.
func (v *Verdict) Takes(a *Action) bool {
	return v.State == Committed && a.Else == v.Else && v.Refusal().Fault == NoFault
}

func (v *Verdict) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(append(b, byte(v.State), byte(v.Cause)), v.Revision), v.Else)
	for _, f := range v.Refusals {
		if f.IsGuarded {
			f.Fault = guardedShort
		}
		b = wire.AppendCount(append(b, byte(f.Fault)), f.Action)
	}
	return b
}

func (v *Verdict) read(r *wire.Reader) {
	v.State, v.Cause = State(r.UintBelow(uint64(Forgotten)+1)), Cause(r.UintBelow(uint64(CauseRepeated)+1))
	v.Revision, v.Else = r.UintBelow(EndOfTime), r.Bool()
	for i := range v.Refusals {
		f := &v.Refusals[i]
		if *f = (Refusal{Fault: Fault(r.UintBelow(uint64(Lost) + 1)), Action: int(r.UintBelow(maxActions))}); f.Fault == guardedShort {
			f.Fault, f.IsGuarded = Short, true
		}
	}
}

// A Vote is the result of a [Step].
type Vote struct {
	Txn wire.Hash // the id
	Verdict
	// GivesWay asks the decider to abort a transaction that is prepared here, since another waits for its locks (awaited.go).
	GivesWay bool
	// Found is the hash of the findings, or zero if there are none.
	Found wire.Hash
	// Findings travel beside the result, so that other shards do not see them.
	Findings Findings
}

// The byte after a vote's verdict is 0, or one of these.
const voteFinds, voteGivesWay = 1, 2

func (v *Vote) append(b []byte) []byte {
	b = v.Verdict.append(append(b, v.Txn[:]...))
	switch {
	case v.GivesWay:
		return append(b, voteGivesWay)
	case v.Found != wire.Hash{}:
		return append(append(b, voteFinds), v.Found[:]...)
	}
	return append(b, 0)
}

func (v *Vote) read(r *wire.Reader) {
	v.Txn = r.Hash()
	v.Verdict.read(r)
	switch r.UintBelow(voteGivesWay + 1) {
	case voteGivesWay:
		v.GivesWay = true
	case voteFinds:
		if v.Found = r.Hash(); v.Found == (wire.Hash{}) {
			r.Fail("findings with no hash")
		}
	}
}

// A Tally works out a transaction's outcome from votes, in any order and however often each comes. Shards, coordinators
// and the verifier all use it. Its state is Unvoted or Prepared until the votes are enough.
// If the transaction has a decider, votes in favour are never enough: some shard must say that it has committed.
type Tally struct {
	Verdict
	counted [MaxTxnKeys / 8]byte // a bit for each participant that has prepared
}

// Count takes a shard's vote, given the transaction's [Txn.Shards]. It ignores nil, a vote on another transaction, and one of a shard that takes no part.
func (y *Tally) Count(t *Txn, shards []charter.Shard, from charter.Shard, v *Vote) {
	i, takesPart := slices.BinarySearch(shards, from)
	switch {
	case v == nil || v.Txn != t.ID() || !takesPart || v.State == Unvoted || y.IsDecided():
	case v.State != Aborted && v.Revision > uint64(t.Deadline): // or the members of one shard could take the others' clocks anywhere
		y.Verdict = Verdict{State: Aborted, Cause: CauseLate}
	case v.State != Prepared:
		y.Verdict = v.Verdict
	case y.State != Forgotten:
		y.State, y.Revision, y.Else = Committed, max(y.Revision, v.Revision), y.Else || v.Else
		y.Refusals[0].merge(v.Refusals[0])
		y.Refusals[1].merge(v.Refusals[1])
		if hasAll := y.mark(i, len(shards)); !hasAll || t.HasDecider() && y.Refusal().Fault.Aborts() == CauseNone {
			y.State = Prepared
		}
	}
	if cause := y.Refusal().Fault.Aborts(); y.State == Committed && cause != CauseNone {
		y.Verdict = Verdict{State: Aborted, Cause: cause}
	}
}

// mark notes one of so many participants, and reports whether all have now been noted.
func (y *Tally) mark(i, participants int) (hasAll bool) {
	y.counted[i/8] |= 1 << (i % 8)
	return y.hasMarked(participants)
}

func (y *Tally) hasMarked(participants int) bool {
	for j := range participants {
		if !y.isMarked(j) {
			return false
		}
	}
	return true
}

// HasAll reports whether all the participants have prepared, so that their votes can go to the decider.
func (y *Tally) HasAll(shards []charter.Shard) bool { return y.hasMarked(len(shards)) }

func (y *Tally) isMarked(i int) bool { return y.counted[i/8]>>(i%8)&1 == 1 }

// IsDecided reports whether the transaction is committed or aborted.
func (v *Verdict) IsDecided() bool { return v.State == Committed || v.State == Aborted }
