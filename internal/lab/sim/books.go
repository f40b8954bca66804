package sim

import (
	"maps"
	"slices"
	"strconv"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// The promises about transactions.
const (
	allOrNone = "all-or-none"
	paidOnce  = "paid-once"
	overdrawn = "floors"
	locksEnd  = "locks-end"
)

// A book follows a shard's final ledger, and has the versions that it has left.
type book struct {
	*reference.Machine
	changes []reference.Change
}

// book returns the ledger's, up to date.
func (l *ledger) book() *book {
	b := &l.followed
	var err error
	if b.Machine == nil || b.Point().Index > l.end().Index || l.line[b.Point().Index] != b.Point() {
		empty, _ := trie.Open(nil) // no node can be malformed
		b.changes = nil
		b.Machine, err = reference.Open(l.w.checker, l.shard, empty, reference.Checkpoint{}, epoch.Notarize)
	}
	for err == nil && b.Point() != l.end() {
		var o *reference.Outcome
		if o, err = b.Run(l.entries[l.line[b.Point().Index+1]]); err == nil {
			b.changes = append(b.changes, o.Changes...)
		}
	}
	if err != nil {
		panic(err)
	}
	return b
}

// hasLeftovers reports whether a transaction still holds a lock, or has not been forgotten.
func (l *ledger) hasLeftovers() bool {
	kept, _ := l.book().Kept()
	return kept > 0 || l.book().HasLocks()
}

// A balance is an account's after a revision.
type balance struct {
	revision uint64
	amount   int64
}

// checkPayments judges the versions in the final ledgers by what a payment means, and what clients were told by those versions.
// A `recover` that has lost entries may tear the transactions of its shard, so those are left out (K37).
func (w *world) checkPayments() {
	if !w.Payments {
		return
	}
	versions := map[string][]reference.Change{}
	for _, l := range w.ledgers {
		for _, c := range l.book().changes {
			versions[string(c.Key)] = append(versions[string(c.Key)], c)
		}
	}
	var balances [accounts][]balance
	moves := map[uint64][accounts]int64{}
	for i := range accounts {
		if !w.mayHaveLost(w.account(i)) {
			balances[i] = w.checkAccount(i, versions[string(w.account(i))], moves)
		}
	}
	for _, y := range w.payments.made {
		if !slices.ContainsFunc([][]byte{[]byte(y.record), w.account(y.from), w.account(y.to)}, w.mayHaveLost) {
			w.checkPayment(y, versions[y.record], moves)
		}
	}
	if len(moves) > 0 && !w.hasLostEntries {
		revision := slices.Min(slices.Collect(maps.Keys(moves)))
		w.breach(allOrNone, "at revision %d the accounts change by %v, and no record is put", revision, moves[revision])
	}
	for _, s := range w.payments.sightings {
		if w.mayHaveLost(w.account(s.account)) {
			continue
		}
		var truth balance
		for _, b := range balances[s.account] {
			if b.revision <= s.asOf {
				truth = b
			}
		}
		if s.revision != truth.revision || s.balance != strconv.FormatInt(truth.amount, 10) || s.revision < s.atLeast {
			w.breach(linearizable, "a client has read %+v, where the truth is %+v", s, truth)
		}
	}
}

// checkAccount returns an account's balances, and notes by how much it has moved at each revision.
func (w *world) checkAccount(i int, versions []reference.Change, moves map[uint64][accounts]int64) (list []balance) {
	for n, c := range versions {
		b := balance{c.Record.Revision, openingBalance}
		if n > 0 {
			b.amount, _ = strconv.ParseInt(string(c.Sum.Data()), 10, 64) // anything else shows as a wrong move
			move := moves[b.revision]
			move[i] = b.amount - list[n-1].amount
			moves[b.revision] = move
		}
		if b.amount < 0 || n > 0 && b.revision <= list[n-1].revision {
			w.breach(overdrawn, "account %d goes from %+v to %+v", i, list[n-1], b)
		}
		list = append(list, b)
	}
	return list
}

// checkPayment takes a payment's moves off the list.
func (w *world) checkPayment(y *payment, records []reference.Change, moves map[uint64][accounts]int64) {
	var revision uint64
	if len(records) > 0 {
		revision = records[0].Record.Revision
	}
	isAsTold := slices.Equal(y.paidAt, []uint64{revision}) || len(y.paidAt) == 0 && (revision == 0 || y.mayBeMade > 0)
	if len(records) > 1 || !isAsTold || y.foundAt != 0 && y.foundAt != revision {
		w.breach(paidOnce, "%s is put %d times, first at %d; clients were told of %v and %d", y.record, len(records), revision, y.paidAt, y.foundAt)
	}
	var want [accounts]int64
	if want[y.from], want[y.to] = -y.amount, y.amount; revision != 0 && moves[revision] != want {
		w.breach(allOrNone, "%s should change the accounts by %v, and changes them by %v", y.record, want, moves[revision])
	}
	delete(moves, revision)
}
