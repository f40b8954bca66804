package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// An add is blind if its client may not read the key, or if it is a credit of a transaction that says so.
//
// Attack: that client adds until the sum would overflow, and so finds out the amount. Defence: each blind add is at most MaxBlindAdd, so that
// even [MaxHolders] of them stay far from that. From the fourth rules on, a firm's committed ones come to at most maxBlindSum on each key.
// Limit: those up to leastCounted are left out, so that most take no room in the state. It takes 2^38 of them to reach overflow.
const leastCounted, maxBlindSum = 1 << 24, 1 << 60

// MaxBlindAdd is the largest add that needs no right to read.
const MaxBlindAdd = 1 << 50

// BlindAmount returns what an action counts for, if it is blind. One above the bound was prepared while its client could still read.
func (a *Action) BlindAmount() int64 {
	if -leastCounted <= a.By && a.By <= leastCounted {
		return 0
	}
	return min(max(a.By, -MaxBlindAdd), MaxBlindAdd)
}

// blindSum returns the key of a firm's sum, and what an action would make that, if the action counts.
func (m *Machine) blindSum(t *turn, k *stake, a *Action) (key wire.Hash, sum int64, counts bool) {
	if a.BlindAmount() == 0 || m.terms.Rules() < charter.FourthRules || m.terms.May(t.Txn.Client, charter.Read, a.Key) && (!t.Txn.Blind || a.By < 0) {
		return key, 0, false
	}
	key = kindBlindSum.mark(wire.Sum(wire.AppendCount(k.item[:], int(m.terms.Member(t.Txn.Client).Firm))))
	return key, wire.NewReader(m.state.get(key)).Int() + a.BlindAmount(), true
}

func (m *Machine) exceedsBlindSum(t *turn, k *stake, a *Action) bool {
	_, sum, _ := m.blindSum(t, k, a)
	return a.By > 0 && sum > maxBlindSum || a.By < 0 && sum < -maxBlindSum
}

func (m *Machine) countBlindAdd(t *turn, k *stake, a *Action) {
	if key, sum, counts := m.blindSum(t, k, a); counts {
		m.state.set(key, wire.AppendInt(nil, sum))
	}
}
