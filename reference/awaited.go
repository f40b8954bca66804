package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// From the fifth rules on there is one way to wait. A request that meets a lock is [Locked], and marks that lock as awaited, until its own
// deadline. The leader keeps the queue, and orders the request again when its turn has come. No request is turned back on the leader's word.
//
// Attack: a client keeps a shared lock for ever, by taking each before the last has ended. Defence: nobody joins a lock that is awaited.
// Nor does a later request of the same entry take any key of one that was turned back, so a leader can keep a free key for it.
//
// A transaction waits at all its shards at once, so some can deadlock. A leader therefore has the holder of an awaited lock give way: its shard
// says so in a vote, on which the decider aborts it unless it has committed. When to do that is the leader's policy, and costs only time.
//
// Attack: a client has others' transactions aborted, or a leader does. Defence: it takes both the leader's word and a request that really waits.

// stalledAfter is the age at which an add is so far overdue that its decider must have stopped.
const stalledAfter = 2 * MaxLife

// IsAwaited reports whether a request waits for the key's lock, at some time.
func (k *KeyState) IsAwaited(now Time) bool { return k.holders > 0 && k.awaitedUntil >= now }

// IsStalled reports whether the key's adds wait for a decider that has stopped. Holding back further ones would then free it no sooner.
func (k *KeyState) IsStalled(now Time) bool {
	return k.Mode == Adding && now.Sub(k.Settled) > stalledAfter
}

// IsClosed reports whether nobody may join the key's lock.
func (k *KeyState) IsClosed(now Time) bool { return k.IsAwaited(now) && !k.IsStalled(now) }

// isClosed goes by the lock as it was when the entry began. So all that the leader has let go together may try, and one whose
// turn has come is not overtaken in the entry that frees its key.
func (m *Machine) isClosed(o *Outcome, item wire.Hash, k *KeyState) bool {
	if wasClosed, hasChanged := o.closed[item]; hasChanged {
		return wasClosed
	}
	return k.IsClosed(m.header.clock)
}

// noteClosure comes before a change to whether a lock is closed.
func (m *Machine) noteClosure(o *Outcome, item wire.Hash, k *KeyState) {
	if o.closed == nil {
		o.closed = map[wire.Hash]bool{}
	}
	o.closed[item] = m.isClosed(o, item, k)
}

// isTaken reports whether a key is closed, or an earlier request of the entry waits for it in a mode that excludes another.
func (m *Machine) isTaken(o *Outcome, item wire.Hash, k *KeyState, mode Mode) bool {
	return m.isClosed(o, item, k) || !o.wanted[item].Admits(mode) && !k.IsStalled(m.header.clock)
}

// await marks a key's lock, if it has one.
func (m *Machine) await(o *Outcome, item wire.Hash, k KeyState, until Time) {
	if k.holders == 0 || k.awaitedUntil >= until {
		return
	}
	m.noteClosure(o, item, &k)
	k.awaitedUntil = until
	var buf [trie.MaxValue]byte
	m.state.set(item, k.append(buf[:0]))
}

// awaitLocks marks the locks that are in a transaction's way. If another copy holds its idempotency key, any of them may be that one's.
func (m *Machine) awaitLocks(t *turn) {
	if t.outcome.wanted == nil {
		t.outcome.wanted = map[wire.Hash]Mode{}
	}
	meetsCopy := m.recallMemos(t).Cause == CauseConflict
	for i := range t.stakes {
		k := &t.stakes[i]
		if meetsCopy || k.isUnsure || !k.state.Mode.Admits(k.Mode) {
			m.await(t.outcome, k.item, k.state, t.Txn.Deadline)
		}
		t.outcome.wanted[k.item] |= k.Mode
	}
}

// mustWait reports whether a lock is in the way of a write by itself, and notes that it waits.
func (m *Machine) mustWait(w write) bool {
	if !m.HasLocks() && w.outcome.closed == nil && w.outcome.wanted == nil {
		return false
	}
	item := RecordKey(w.Key)
	k, err := ParseKeyState(m.state.get(item))
	m.state.fail(err)
	if k.Mode == Free && !m.isTaken(w.outcome, item, &k, Exclusive) {
		return false
	}
	switch rules := m.terms.Rules(); {
	case rules < charter.FourthRules || !m.terms.May(w.Client, charter.Create, w.Key):
	case rules == charter.FourthRules:
		m.reserveFor(w)
	default:
		m.await(w.outcome, item, k, m.header.clock+Time(MaxLife))
	}
	return true
}

// isAskedToGiveWay reports whether the leader wants a prepared transaction ended, and a request that waits for one of its locks bears that out.
func (m *Machine) isAskedToGiveWay(t *turn) bool {
	if !t.Contested || !t.Txn.HasDecider() || t.State != Prepared || t.IsInDoubt() {
		return false
	}
	for i := range t.stakes {
		if t.stakes[i].state.IsAwaited(m.header.clock) {
			return true
		}
	}
	return false
}
