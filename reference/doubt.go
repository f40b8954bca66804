package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// A shard that a `recover` has set back may have lost its vote, by which another has committed. So from the fourth rules on,
// its word that it has forgotten aborts nothing. A shard that hears it passes through two stages, which its vote shows as a cause.
//
// While it is doubting, it commits no longer by votes, but only after one that has committed. Once every participant has forgotten or is
// in doubt it is resigned, and believes no commit that a `recover` may have undone either. It aborts once all have forgotten or are resigned.
//
// A decider that has prepared in an earlier era may have lost its decision. So it is in doubt without being told.
const doubting, resigned = CauseLate, CauseConflict

// MayBeLost reports whether a shard says, in some era, that it has forgotten, and a `recover` may be why. No clock can rule that out.
func (v *Verdict) MayBeLost(era int) bool { return v.State == Forgotten && era != 0 }

// IsInDoubt reports whether a shard has prepared, and needs the word of all participants because of a `recover`.
func (v *Verdict) IsInDoubt() bool { return v.State == Prepared && v.Cause != CauseNone }

// precedesEra reports whether the shard may have voted on a transaction in a part of its ledger that is lost.
func (m *Machine) precedesEra(t *Txn) bool {
	r := m.terms.Recovery(m.shard, m.header.era)
	return r != nil && t.Deadline <= max(TimeOf(r.Time), m.header.eraOpened)
}

// countVote is [Tally.Count] for a shard that has prepared. While it is in doubt, it notes those who have forgotten or reached its stage.
func (m *Machine) countVote(t *turn, from charter.Shard, p *Result) {
	if t.IsDecided() {
		return
	}
	i, v := slices.Index(t.shards, from), p.Vote
	isLost, newest := v.MayBeLost(p.Era), m.terms.NewestRecovery(from)
	mayBeUndone := v.State == Committed && newest != nil && newest.Era > p.Era
	mayHaveResigned := t.State == Prepared && t.preparedIn != m.header.era && m.terms.Rules() >= charter.SixthRules // and lost that
	switch {
	case mayBeUndone && mayHaveResigned && p.Clock < m.header.eraOpened: // a later word counts, as that shard's `recover` may have been void
	case m.terms.Rules() < charter.FourthRules, t.State != Prepared, !isLost && !t.IsInDoubt():
		t.Count(t.Txn, t.shards, from, v)
	case isLost && p.Era > m.header.charter: // it could not yet tell what that shard has said in earlier eras
	case isLost, v.IsInDoubt():
		if !t.IsInDoubt() {
			m.enterDoubt(t, doubting)
		}
		switch isAsFar := isLost || t.Cause == doubting || v.Cause == resigned; {
		case !isAsFar || !t.mark(i, len(t.shards)):
		case t.Cause == doubting:
			m.enterDoubt(t, resigned)
		default:
			t.State = Forgotten
		}
	case v.State == Prepared:
	case mayBeUndone && (t.Cause == resigned || t.isMarked(i)): // it has since lost that, and others may have aborted by now
	default:
		t.Count(t.Txn, t.shards, from, v)
	}
}

func (m *Machine) enterDoubt(t *turn, stage Cause) {
	t.Tally = Tally{Verdict: t.Verdict}
	t.Cause = stage
	t.mark(slices.Index(t.shards, m.shard), len(t.shards))
}
