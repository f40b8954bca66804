package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// A shard that a `recover` has set back may have lost its vote, by which another has committed. So from the fourth rules on,
// its word that it has forgotten aborts nothing. A shard that hears it is in doubt: it commits no longer by votes, but only after
// one that has committed. It aborts once every participant has forgotten or is in doubt, since none of those can be the first to commit.

// Precedes reports whether a recovery, which may be nil, can have lost a vote on the transaction.
func (t *Txn) Precedes(r *charter.Recovery) bool { return r != nil && t.Deadline <= TimeOf(r.Time) }

// isInDoubt reports whether a shard that has prepared has heard that another may have lost its vote.
func (v *Verdict) isInDoubt() bool { return v.State == Prepared && v.Cause == CauseLate }

// countVote is [Tally.Count] for a shard that has prepared. While it is in doubt, it notes those who are too or have forgotten.
func (m *Machine) countVote(t *turn, from charter.Shard, p *Result) {
	i, takesPart := slices.BinarySearch(t.shards, from)
	v := p.Vote
	if v == nil || v.Txn != t.Txn.ID() || !takesPart || t.IsDecided() {
		return
	}
	isLost := v.State == Forgotten && (p.Era > m.header.charter || t.Txn.Precedes(m.terms.Recovery(from, p.Era)))
	newest := m.terms.NewestRecovery(from)
	switch {
	case m.terms.Rules() < charter.FourthRules, t.State != Prepared, !isLost && !t.isInDoubt():
		t.Count(t.Txn, t.shards, from, v)
	case isLost, v.isInDoubt():
		if !t.isInDoubt() {
			t.Tally = Tally{Verdict: t.Verdict}
			t.Cause = CauseLate
			t.mark(slices.Index(t.shards, m.shard), len(t.shards))
		}
		if t.mark(i, len(t.shards)) {
			t.State = Forgotten
		}
	case v.State == Prepared:
	case v.State == Committed && t.isMarked(i) && newest != nil && newest.Era > p.Era: // it has since lost that, and others may have aborted by now
	default:
		t.Count(t.Txn, t.shards, from, v)
	}
}
