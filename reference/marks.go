package reference

import (
	"bytes"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A payment's record is a key that its transaction puts only if it is absent. That stops a repeat, unless a restore loses the record.
// So from the sixth rules on, each other shard that the payment changes keeps a mark of the record, for as long as a memo.
// A shard's part of a payment and what stops its repeat are then lost only together.
//
// A mark counts only once the record's shard has been recovered, and it refuses only the branch that puts the record. So a record that has survived answers as ever.
// A mark cannot tell a record that was lost from one that was deleted on purpose. The client can, and says so by a [Waiver].
// That needs no proof: a sender who wants to pay twice can as well name another record.

// Records returns the numbers of the actions that put the transaction's records. All are in one branch, and once that has happened a repeat takes the other.
// So a record in the first branch is a key that some comparison demands to be absent. The second has records if all comparisons demand keys that it puts to exist.
func (t *Txn) Records() (puts []int) {
	isPutInElse := func(c *Comparison) bool {
		return slices.ContainsFunc(t.Actions, func(a Action) bool { return a.Op == Put && a.Else && bytes.Equal(a.Key, c.Key) })
	}
	guards := t.If[len(t.waivers()):]
	inElse := !slices.ContainsFunc(guards, func(c Comparison) bool { return !c.demandsPresence() || !isPutInElse(&c) })
	for i := range t.Actions {
		a := &t.Actions[i]
		isGuard := func(c Comparison) bool { return (inElse || c.demandsAbsence()) && bytes.Equal(c.Key, a.Key) }
		if a.Op == Put && a.Else == inElse && slices.ContainsFunc(guards, isGuard) && !charter.IsLeaseKey(a.Key) {
			puts = append(puts, i)
		}
	}
	return puts
}

func (c *Comparison) demandsAbsence() bool {
	return c.Field <= FieldVersion && (c.Relation == Equal && c.Number == 0 || c.Relation == Less && c.Number == 1 || c.Relation == AbsentSince)
}

func (c *Comparison) demandsPresence() bool {
	return c.Field <= FieldVersion && (c.Relation == NotEqual || c.Relation == Greater) && c.Number == 0
}

// Waiver returns a comparison that always holds. It says that a record's history reaches a revision,
// so that no payment until then has lost it. Waivers come before all other comparisons.
func Waiver(record []byte, revision uint64) Comparison {
	return Comparison{Key: record, Field: FieldCreated, Relation: Less, Number: EndOfTime + revision}
}

// waivers returns the leading comparisons that are waivers. Each names a key that a later one does, so none changes the locks or the branch.
func (t *Txn) waivers() []Comparison {
	for i, w := range t.If {
		hasItsKey := func(c Comparison) bool { return bytes.Equal(c.Key, w.Key) }
		if w.Field != FieldCreated || w.Relation != Less || w.Number/EndOfTime != 1 || !slices.ContainsFunc(t.If[i+1:], hasItsKey) {
			return t.If[:i]
		}
	}
	return nil
}

// markKey begins with a number that no firm has, and no spent consent.
func markKey(record []byte) wire.Hash {
	return kindMemo.mark(wire.Sum(append(wire.AppendCount(nil, noFirm-1), record...)))
}

func (m *Machine) keepsMarks() bool { return m.terms.Rules() >= charter.SixthRules }

// markedAt returns the revision of the payment that has left a mark, or 0.
func (m *Machine) markedAt(key wire.Hash) uint64 { return wire.NewReader(m.state.get(key)).Uint() }

// refuseLostRecords notes a refusal of the branch that puts the records, if this shard has its part of an earlier payment with one of the records.
func (m *Machine) refuseLostRecords(t *turn) {
	wasRecovered := func(s charter.Shard) bool { return s != m.shard && m.terms.NewestRecovery(s) != nil }
	if !m.keepsMarks() || !slices.ContainsFunc(t.shards, wasRecovered) {
		return
	}
	for _, put := range t.Txn.Records() {
		record, inElse := t.Txn.Actions[put].Key, t.Txn.Actions[put].Else
		if t.Else && !inElse || !wasRecovered(t.Txn.shardOf(m.terms, record)) {
			continue
		}
		paidAt := m.markedAt(markKey(record))
		waives := func(w Comparison) bool { return w.Number-EndOfTime >= paidAt && bytes.Equal(w.Key, record) }
		if paidAt != 0 && !slices.ContainsFunc(t.Txn.waivers(), waives) {
			t.Refusals[branch(inElse)].merge(Refusal{Fault: Lost, Action: put})
			return
		}
	}
}

// HasMetMark reports whether some shard has refused a branch for a lost record.
func (v *Verdict) HasMetMark() bool {
	return v.Refusals[0].Fault == Lost || v.Refusals[1].Fault == Lost
}

// A shard that has switched may vote so before another has. Earlier programs cannot decode that vote, so under earlier rules no program may heed it.
var errEarlyMark = fmt.Errorf("a vote on a lost record: %w", charter.ErrEarly)

// leaveMarks follows a commit.
func (m *Machine) leaveMarks(t *turn) {
	if !m.keepsMarks() || len(t.shards) == 1 || t.Refusal().Fault != NoFault {
		return
	}
	for _, put := range t.recordsToMark() {
		if record := t.Txn.Actions[put].Key; t.stakeOf(record) == nil {
			key := markKey(record)
			m.state.set(key, wire.AppendUint(nil, max(t.Revision, m.markedAt(key))))
			m.queueMemo(key, markTag)
		}
	}
}

// recordsToMark returns the records to which this shard's other writes belong. A write belongs to the records that are put
// directly before it, or else to all. So a batch leaves on a payee's shard only the marks of that payee's payments.
func (t *turn) recordsToMark() (puts []int) {
	records := t.Txn.Records()
	if len(records) == 0 || t.Txn.Actions[records[0]].Else != t.Else {
		return nil
	}
	var run []int
	for i := range t.Txn.Actions {
		a := &t.Txn.Actions[i]
		if slices.Contains(records, i) {
			run = append(run, i)
			continue
		}
		if a.Op != Get && a.Else == t.Else && t.stakeOf(a.Key) != nil && !charter.IsLeaseKey(a.Key) {
			if len(run) == 0 {
				return records
			}
			puts = append(puts, run...)
		}
		run = nil
	}
	return puts
}

// markTag follows the key of a mark in the queue of memos.
const markTag = 'P'
