package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A shard forgets a decided transaction [Memory] after its clock has passed the deadline: by its age, or under earlier rules by that clock. For a committed one, each other participant
// must also have reported, by a receipt, that it is settled through the revision. Until then it may still ask for the outcome.

// A kept is a decided transaction in the queue of those to be forgotten.
type kept struct {
	id       wire.Hash // or, if it has a decider, the key of its record
	deadline Time
	revision Time            // 0 unless it was committed
	shards   []charter.Shard // likewise
}

// recordKey returns the key of a shard's record of the transaction. From the fifth rules on, records and their queue lie in order of time.
// So the shard works only at the two ends, and a transaction costs no more however many are kept.
func (t *Txn) recordKey() wire.Hash {
	if !t.HasDecider() {
		return kindTxn.mark(t.ID())
	}
	const tick = 1 << 24
	return kindTxn.inOrder(uint64(t.Deadline/tick), t.ID())
}

// keptKey returns the key under which the rules put the item with some number.
func (m *Machine) keptKey(n uint64) wire.Hash {
	if m.terms.Rules() < charter.FifthRules {
		return kindKept.numbered(n)
	}
	return kindKept.inOrder(n, kindKept.numbered(n))
}

// findKept reads an item of the queue by get. Earlier rules may have put it there.
func (m *Machine) findKept(n uint64, get func(wire.Hash) []byte) (key wire.Hash, k kept) {
	key = m.keptKey(n)
	value := get(key)
	if len(value) == 0 {
		key = kindKept.numbered(n)
		value = get(key)
	}
	return key, m.parseKept(value)
}

func (m *Machine) keep(t *turn) {
	var buf [128]byte
	id := t.Txn.ID()
	if t.Txn.HasDecider() {
		id = t.Txn.recordKey()
	}
	b := wire.AppendUint(append(buf[:0], id[:]...), t.Txn.Deadline)
	if t.State == Committed {
		b = appendShards(wire.AppendUint(b, t.Revision), t.shards)
	}
	m.state.setLong(m.keptKey(m.header.kept.next), b)
	m.header.kept.next++
}

func (m *Machine) parseKept(value []byte) kept {
	r := wire.NewReader(value)
	k := kept{id: r.Hash(), deadline: Time(r.Uint())}
	if len(r.Rest()) > 0 {
		k.revision, k.shards = Time(r.Uint()), readShards(r)
	}
	m.state.fail(r.Done())
	return k
}

// reported returns the revision through which a shard is known to be settled. It reads the state by get.
func (m *Machine) reported(s charter.Shard, get func(wire.Hash) []byte) Time {
	if s == m.shard {
		return m.Settled()
	}
	return Time(wire.NewReader(get(kindReport.numbered(uint64(s)))).Uint())
}

func (m *Machine) takeReports(receipts []Receipt) {
	for i := range receipts {
		if from, result, err := receipts[i].Open(m.underTerms, m.notary); err == nil && result.Settled > m.reported(from, m.state.get) {
			m.state.set(kindReport.numbered(uint64(from)), wire.AppendUint(nil, result.Settled))
		}
	}
}

// idleForgetting is how many records an entry with no requests may forget, from the fifth rules on. Such entries come
// only once a second, and must clear what a burst has left.
const idleForgetting = 512

// forget removes some of the records that nobody needs: more than an entry of so many requests can add.
func (m *Machine) forget(requests int) {
	q, most := &m.header.kept, idleExpiry+requests
	if requests == 0 && m.goesByAge() {
		most = idleForgetting
	}
	for range most {
		if q.first == q.next || m.remembers(q.oldest) || m.state.cost >= segmentCost {
			return
		}
		key, k := m.findKept(q.first, m.state.getLong)
		mayAsk := func(s charter.Shard) bool { return m.reported(s, m.state.get) < k.revision }
		if q.oldest = k.deadline; m.remembers(k.deadline) || slices.ContainsFunc(k.shards, mayAsk) {
			return
		}
		m.state.remove(kindTxn.mark(k.id))
		m.state.setLong(key, nil)
		q.first++
		m.barThrough(k.deadline)
	}
}

// remembers reports whether the record of a transaction with some deadline is still within its term.
func (m *Machine) remembers(deadline Time) bool {
	if m.goesByAge() {
		return deadline >= max(m.aging().txns, 1) // the queue has 0 until it has been looked at
	}
	return m.header.clock.Sub(deadline) <= Memory
}

func (m *Machine) barThrough(deadline Time) {
	if m.goesByAge() {
		a := m.aging()
		a.forgotten = max(a.forgotten, deadline+1)
		m.saveAging(a)
	}
}

// mayHaveForgotten reports whether the shard may once have had a record of a transaction. Earlier rules did not note what they forgot,
// but they took no transaction that has a decider.
func (m *Machine) mayHaveForgotten(t *Txn) bool {
	if !t.HasDecider() && m.header.clock.Sub(t.Deadline) > Memory {
		return true
	}
	return m.goesByAge() && t.Deadline < m.aging().forgotten
}

// Kept returns how many decided transactions the shard remembers, and about the deadline of the oldest.
func (m *Machine) Kept() (count int, oldest Time) {
	return int(m.header.kept.next - m.header.kept.first), m.header.kept.oldest
}

// Unreported returns the shards whose reports it needs to forget the oldest few. It changes nothing.
func (m *Machine) Unreported(few int) (shards []charter.Shard) {
	for n, q := uint64(0), &m.header.kept; n < min(uint64(few), q.next-q.first); n++ {
		_, k := m.findKept(q.first+n, m.state.peekLong)
		for _, s := range k.shards {
			if s != m.shard && !slices.Contains(shards, s) && m.reported(s, m.state.peekLong) < k.revision {
				shards = append(shards, s)
			}
		}
	}
	return shards
}

// AwaitsEntries reports whether the shard has work that only further entries can do, whether or not any call comes:
// locks to end, or more transactions to forget than one entry can.
func (m *Machine) AwaitsEntries() bool {
	kept, _ := m.Kept()
	return m.HasLocks() || kept > idleExpiry
}
