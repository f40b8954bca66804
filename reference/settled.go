package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Settled returns the revision through which the shard's versions are complete: no later entry leaves one at or below it. It never falls.
// The shard has also decided every transaction for which it has proposed that or less.
func (m *Machine) Settled() Time {
	if m.HasLocks() {
		return Time(m.header.unsettled - 1)
	}
	return m.header.clock
}

// SettlesKeysApart reports whether, by the ledger's rules, a claim about some keys may go beyond [Machine.Settled].
// It may then reach the clock, but must stay below the proposal of each unfinished transaction that may write one of them.
func (m *Machine) SettlesKeysApart() bool { return m.terms.Rules() >= charter.FourthRules }

// Is reports whether t is the unfinished transaction. It may be nil.
func (u *Unfinished) Is(t *Txn) bool { return t != nil && wire.Sum(t.Append(nil)) == u.Body }

// Writes returns the keys that it may yet write, in order, given the transaction's [Txn.Needs] on the shard.
func (u *Unfinished) Writes(needs []Need) (keys [][]byte) {
	for number, n := range needs {
		if n.Mode >= Adding && !u.freed.has(number) {
			keys = append(keys, n.Key)
		}
	}
	return keys
}
