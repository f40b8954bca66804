package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// From the fifth rules on, the body of a transaction names the one participant that decides it. That shard commits once it has been
// brought a receipt of every vote, its own too, at a revision above their stamps. The others follow only its word.
//
// Attack: a leader holds its shard's clock back, so that a transaction lands below a write which was answered before a read missed it.
// Defence: the honest members stamp the vote after that read began, and the middle stamp is no lower than both of theirs.
//
// Attack: anyone may send a step, so a rogue has others' transactions aborted. Defence: the decider aborts only on a ground that it can check.
// Either its own clock has passed the deadline, or a participant's receipt shows that there will be no vote in favour,
// or that it is asked to give way there (awaited.go).

// HasDecider reports whether the transaction is of the fifth rules or later.
func (t *Txn) HasDecider() bool { return t.Birth != 0 }

// EarliestBirth returns the birth that holds nothing up, since no shard prepares a transaction with its deadline sooner in any case.
func (t *Txn) EarliestBirth() Time { return max(t.Deadline, Time(MaxLife)+1) - Time(MaxLife) }

// Decider returns the shard that decides a transaction which [Txn.HasDecider].
func (t *Txn) Decider(c *charter.Charter) charter.Shard { return t.shardOf(c, t.DecidingKey) }

// UsualDecidingKey prefers the payer's, so that no other shard's stall can hold its money.
func (t *Txn) UsualDecidingKey() []byte {
	for _, suits := range []func(Action) bool{
		func(a Action) bool { return a.Op == Add && a.By < 0 && !a.Else },
		func(a Action) bool { return a.Op != Get },
		func(Action) bool { return true },
	} {
		if i := slices.IndexFunc(t.Actions, suits); i >= 0 {
			return t.Actions[i].Key
		}
	}
	if len(t.If) == 0 {
		return nil
	}
	return t.If[0].Key
}

// Highest returns the highest time that a step may make its shard take: a fence's beginning, the transaction's birth, or a stamp or a revision in a receipt.
// Nothing above the deadline is ever taken. It is 0 for nil.
func (s *Step) Highest(c *charter.Checker, notary Notary) Time {
	if s != nil && s.Fence != nil {
		return s.Fence.From
	}
	if s == nil || s.Txn == nil {
		return 0
	}
	highest, isDecider := uint64(s.Txn.Birth), s.Txn.HasDecider() && s.Txn.Decider(c.Charter()) == s.Shard
	for i := range s.Receipts {
		_, result, err := s.Receipts[i].Open(c, notary)
		if err != nil || result.Vote == nil || result.Vote.Txn != s.Txn.ID() || result.Vote.State == Aborted {
			continue
		}
		brought := result.Vote.Revision
		if isDecider {
			brought = max(brought, s.Receipts[i].Stamp(c, notary))
		}
		if brought <= uint64(s.Txn.Deadline) {
			highest = max(highest, brought)
		}
	}
	return Time(highest)
}

// A heard is what a participant has said of the transaction, by a genuine receipt.
type heard struct {
	*Result
	from    charter.Shard
	receipt *Receipt
}

func (m *Machine) hear(t *turn) (list []heard) {
	for i := range t.Receipts {
		from, p, err := t.Receipts[i].Open(m.underTerms, m.notary)
		if err == nil && p.Vote != nil && p.Vote.Txn == t.Txn.ID() && slices.Contains(t.shards, from) {
			list = append(list, heard{p, from, &t.Receipts[i]})
		}
	}
	return list
}

func (m *Machine) decides(t *Txn) bool { return t.HasDecider() && t.Decider(m.terms) == m.shard }

var (
	late    = Verdict{State: Aborted, Cause: CauseLate}
	gaveWay = Verdict{State: Aborted, Cause: CauseConflict}
)

// groundToAbort returns the verdict that some participants' words force on the decider. That of a repeat counts most, since it answers the caller.
func groundToAbort(words []heard) (v Verdict, isFound bool) {
	for _, w := range words {
		switch said := w.Vote.Verdict; {
		case said.State == Aborted && (!isFound || said.Cause == CauseRepeated):
			v, isFound = said, true
		case !isFound && (said.State == Forgotten || said.IsInDoubt()):
			v, isFound = late, true
		case !isFound && w.Vote.GivesWay:
			v, isFound = gaveWay, true
		}
	}
	return v, isFound
}

// abortUnprepared lets the decider end a transaction that it has not prepared, so that the others need not wait for the deadline.
// Another shard takes the decider's word for that, so that a step which still waits there locks nothing.
func (m *Machine) abortUnprepared(t *turn) (isAborted bool) {
	if !t.Txn.HasDecider() || m.header.eraOpened == noTime || t.Txn.Deadline.Sub(m.header.clock) > MaxLife {
		return false
	}
	words := m.hear(t)
	if decider := t.Txn.Decider(m.terms); decider != m.shard {
		words = slices.DeleteFunc(words, func(w heard) bool { return w.from != decider || w.Vote.State != Aborted })
	}
	t.Verdict, isAborted = groundToAbort(words)
	return isAborted
}

// conclude is a step of the decider, which has prepared.
func (m *Machine) conclude(t *turn) {
	words := m.hear(t)
	if t.preparedIn != m.header.era { // it may have decided in a part of its ledger that is lost
		if !t.IsInDoubt() {
			m.enterDoubt(t, doubting)
		}
		if m.follow(t, words); len(t.shards) == 1 {
			t.Verdict = late
		}
		return
	}
	if v, isFound := groundToAbort(words); isFound {
		t.Verdict = v
		return
	}
	if t.isLikeAWrite {
		t.Count(t.Txn, t.shards, m.shard, &Vote{Txn: t.Txn.ID(), Verdict: t.Verdict})
	}
	for _, w := range words {
		if v, stamp := *w.Vote, w.receipt.Stamp(m.underTerms, m.notary); v.State == Prepared && stamp != 0 {
			v.Revision = max(v.Revision, stamp)
			t.Count(t.Txn, t.shards, w.from, &v)
		}
	}
	revision := m.revisionAbove(max(m.header.clock, Time(t.Revision)))
	if t.isLikeAWrite {
		revision = t.proposal
	}
	switch {
	case t.IsDecided():
	case revision > uint64(t.Txn.Deadline):
		t.Verdict = late
	case t.HasAll(t.shards) && m.lacksConsent(t, revision):
		t.Verdict = Verdict{State: Aborted, Cause: CauseDenied}
	case t.HasAll(t.shards):
		t.State, t.Revision = Committed, revision
	case !t.Prepare && m.isAskedToGiveWay(t):
		t.Verdict = gaveWay
	}
}

// revisionAbove returns the lowest revision after a time that only this shard can give.
func (m *Machine) revisionAbove(t Time) uint64 {
	shards, next := uint64(m.terms.Shards()), uint64(t)+1
	return next + (uint64(m.shard)+shards-next%shards)%shards
}

// follow takes the decider's word. A shard that is in doubt takes any participant's, since one of them may be all that is left of the decision.
func (m *Machine) follow(t *turn, words []heard) {
	decider := t.Txn.Decider(m.terms)
	for _, w := range words {
		raisesDoubt := w.Vote.MayBeLost(w.Era) || w.Vote.IsInDoubt()
		switch {
		case raisesDoubt && w.Era > m.header.charter: // it could not yet tell what that shard has said in earlier eras
		case raisesDoubt && t.State == Prepared && !t.IsInDoubt():
			m.enterDoubt(t, doubting)
			m.countVote(t, w.from, w.Result)
		case t.IsInDoubt(), w.from == decider && w.Vote.State != Prepared:
			m.countVote(t, w.from, w.Result)
		}
	}
}
