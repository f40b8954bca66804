package reference

import (
	"cmp"
	"math/bits"
	"slices"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An Unfinished transaction holds locks on a shard: it is prepared, or some of its adds wait for their turn.
// A server keeps its body and its values meanwhile, since the state has only their digests.
type Unfinished struct {
	Proposal  uint64 // the shard's own, which names it there
	Deadline  Time
	Body      wire.Hash // the SHA-256 of what [Txn.Append] appends
	IsDecided bool

	locks, bytes int // that it holds
	// freed are the keys that it has given up, from the fourth rules on. None is ever taken out, even in a false state, as servers rely on it in later claims.
	freed stakeSet
}

// A stakeSet has some of a transaction's keys on one shard, by their numbers in [Txn.Needs].
type stakeSet [MaxTxnKeys / 64]uint64

func (s *stakeSet) add(number int) { s[number/64] |= 1 << (number % 64) }

func (s *stakeSet) has(number int) bool { return s[number/64]>>(number%64)&1 != 0 }

func (s *stakeSet) size() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// These are the bits of a byte in the encoding of an [Unfinished]. With the second, its freed keys come last.
const unfinishedDecided, unfinishedFreed = 1, 2

func (u *Unfinished) append(b []byte) []byte {
	var flags byte
	if u.IsDecided {
		flags |= unfinishedDecided
	}
	if u.freed.size() > 0 {
		flags |= unfinishedFreed
	}
	b = append(wire.AppendUint(wire.AppendUint(b, u.Proposal), u.Deadline), u.Body[:]...)
	if b = wire.AppendCount(wire.AppendCount(append(b, flags), u.locks), u.bytes); flags&unfinishedFreed == 0 {
		return b
	}
	return wire.AppendUint(wire.AppendUint(b, u.freed[0]), u.freed[1])
}

func readUnfinished(r *wire.Reader) Unfinished {
	u := Unfinished{Proposal: r.Uint(), Deadline: Time(r.Uint()), Body: r.Hash()}
	flags := r.UintBelow(2 * unfinishedFreed)
	u.IsDecided, u.locks, u.bytes = flags&unfinishedDecided != 0, int(r.Uint32()), int(r.Uint32())
	if flags&unfinishedFreed != 0 {
		u.freed = stakeSet{r.Uint(), r.Uint()}
	}
	return u
}

// Besides [MaxUnfinished], these bound what all the transactions on one shard hold, and so what a proof needs of it.
const maxLocks, maxHeld = 2 * MaxUnfinished, 64 << 20

// So many freed keys count as one lock, since they take less room in a proof than the hold of one add.
const freedPerLock = 64

// books are the long values that a segment has opened. They change too often to be encoded each time, and are put back at the checkpoint.
type books struct {
	unfinished []Unfinished // by proposal
	accounts   map[wire.Hash]*account
}

var unfinishedKey = kindUnfinished.mark(wire.Hash{})

func (m *Machine) openBooks() {
	if m.books == nil {
		list, err := parseUnfinished(m.state.getLong(unfinishedKey))
		m.state.fail(err)
		m.books = &books{list, map[wire.Hash]*account{}}
	}
}

func parseUnfinished(value []byte) (list []Unfinished, err error) {
	r := wire.NewReader(value)
	for len(r.Rest()) > 0 {
		list = append(list, readUnfinished(r))
	}
	return list, r.Err()
}

func (m *Machine) closeBooks() {
	if m.books == nil {
		return
	}
	var b []byte
	for _, u := range m.books.unfinished {
		b = u.append(b)
	}
	values := []trie.Item{{Key: unfinishedKey, Value: b}}
	for key, a := range m.books.accounts {
		values = append(values, trie.Item{Key: key, Value: a.append(nil)})
	}
	slices.SortFunc(values, trie.Compare) // a proof has its nodes in the order in which they are needed
	for _, v := range values {
		m.state.setLong(v.Key, v.Value)
	}
	m.books = nil
}

// HasLocks reports whether any transaction is unfinished.
func (m *Machine) HasLocks() bool { return m.header.unsettled != 0 }

// Unfinished returns those transactions, oldest first. The list is valid until the next entry runs.
func (m *Machine) Unfinished() []Unfinished {
	if m.books != nil {
		return m.books.unfinished
	}
	list, err := parseUnfinished(m.state.peekLong(unfinishedKey))
	m.state.fail(err)
	return list
}

func (b *books) hasRoomFor(u Unfinished) bool {
	for i := range b.unfinished {
		u.locks, u.bytes = u.locks+b.unfinished[i].locks+b.unfinished[i].freed.size()/freedPerLock, u.bytes+b.unfinished[i].bytes
	}
	return len(b.unfinished) < MaxUnfinished && u.locks <= maxLocks && u.bytes <= maxHeld
}

func (b *books) find(proposal uint64) (int, bool) {
	return slices.BinarySearchFunc(b.unfinished, proposal, func(u Unfinished, p uint64) int { return cmp.Compare(u.Proposal, p) })
}

// A stake is one of a transaction's keys on this shard, while a step works on it.
type stake struct {
	Need
	number  int // among those keys
	item    wire.Hash
	state   KeyState
	account *account // nil unless the transaction adds to it

	isUnsure bool // whether its add can be made depends on how others end
}

// save puts a stake's state back. Only one with the key's account can say how far adds are settled. Any other has given up its lock,
// and is here because another of its transaction's keys still waits.
func (m *Machine) save(k *stake) {
	knowsAdds := k.account != nil || m.terms.Rules() < rulesTrueSteps
	if k.account != nil && len(k.account.holds) > 0 {
		k.state.Settled = Time(k.account.holds[0].at - 1)
	} else if knowsAdds && k.state.Mode == Adding { // all that hold it have been refused
		k.state.Settled = m.header.clock
	}
	var buf [trie.MaxValue]byte
	if value := k.state.append(buf[:0]); len(value) > 0 {
		m.state.set(k.item, value)
	} else {
		m.state.remove(k.item)
	}
}

func (m *Machine) lock(stakes []stake, u Unfinished) {
	for i := range stakes {
		k := &stakes[i]
		k.state.Mode, k.state.holders, k.state.Settled = k.Mode, k.state.holders+1, Time(u.Proposal-1)
		m.save(k)
	}
	m.books.unfinished = append(m.books.unfinished, u)
	m.header.unsettled = m.books.unfinished[0].Proposal
}

// noNumber is that of a stake whose add began to wait before the fourth rules.
const noNumber = -1

// unlock gives up one lock of the transaction with that proposal, among whose stakes the key has that number. The stake must then be saved.
func (m *Machine) unlock(o *Outcome, k *stake, proposal uint64, number int) {
	b := m.books
	i, found := b.find(proposal)
	if !found {
		m.state.fail(trie.ErrShape) // only an invented root has such a lock
		return
	}
	if k.state.holders == 1 && k.state.awaitedUntil != 0 {
		m.noteClosure(o, k.item, &k.state)
	}
	k.state.holders--
	if m.SettlesKeysApart() && number != noNumber {
		b.unfinished[i].freed.add(number)
	}
	if b.unfinished[i].locks--; b.unfinished[i].locks > 0 {
		return
	}
	b.unfinished, o.Finished = slices.Delete(b.unfinished, i, i+1), append(o.Finished, proposal)
	if m.header.unsettled = 0; len(b.unfinished) > 0 {
		m.header.unsettled = b.unfinished[0].Proposal
	}
}
