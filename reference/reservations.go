package reference

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// This file only replays the rules before the fifth, whose way to wait is in awaited.go.
//
// The leader keeps the queue for locks, and says when a request would overtake another. Under the fourth rules, a request that is told to wait
// leaves a reservation until it is done or its deadline passes. A patient transaction is turned back on the leader's word only if one of those bears it out.
//
// Attack: a client keeps a shared lock for ever, by taking each before the last has ended. Defence: nobody joins a lock for which another waits.
//
// A transaction that waits at all its shards at once could deadlock. So it is senior to those that do not, and to younger ones that do. One that may
// hold locks elsewhere is aborted, rather than wait for a key that is reserved for its senior. Every cycle of waits has such a one.
//
// Attack: a client always has a senior reservation. Defence: one that has long given way becomes stubborn, and then only a deadline ends a deadlock.

// These bound the reservations of a shard, and of one firm there. The most junior go without, which costs only time.
const maxReservations, maxReservationsOfFirm = 48, 6

// junior is the rank of whatever does not wait at all its shards at once.
const junior = EndOfTime

var reservationsKey = kindHeader.mark(wire.Hash{2})

type reservation struct {
	rank     Time   // the transaction's time, or junior
	id       uint64 // the beginning of the transaction's, or of the hash of a write's key
	deadline Time
	firm     uint64
	keys     []reservedKey // in order
}

// A reservedKey is the beginning of a key's hash, with a [Mode] in its last two bits. A collision costs only time.
type reservedKey uint64

func newReservedKey(key []byte, mode Mode) reservedKey {
	return reservedKey(beginningOf(wire.Sum(key))).in(mode)
}

func (k reservedKey) in(mode Mode) reservedKey { return k&^reservedKey(Exclusive) | reservedKey(mode) }

func (k reservedKey) mode() Mode { return Mode(k) & Exclusive }

func beginningOf(h wire.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func bySeniority(r, other reservation) int {
	return cmp.Or(cmp.Compare(r.rank, other.rank), cmp.Compare(r.deadline, other.deadline), cmp.Compare(r.id, other.id))
}

// modeOf returns how a key is reserved.
func (r *reservation) modeOf(k reservedKey) Mode {
	if i, _ := slices.BinarySearch(r.keys, k.in(Free)); i < len(r.keys) && r.keys[i] <= k.in(Exclusive) {
		return r.keys[i].mode()
	}
	return Free
}

func (r *reservation) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.rank), r.id), r.deadline), r.firm)
	return wire.AppendList(b, r.keys, func(k *reservedKey, b []byte) []byte { return wire.AppendUint(b, *k) })
}

// reservations returns those in the item's value that have not lapsed, the most senior first.
func (m *Machine) reservations(value []byte) (list []reservation) {
	readKey := func(k *reservedKey, r *wire.Reader) { *k = reservedKey(r.Uint()) }
	for r := wire.NewReader(value); len(r.Rest()) > 0 && r.Err() == nil && len(list) < maxReservations; {
		next := reservation{Time(r.Uint()), r.Uint(), Time(r.Uint()), r.Uint(), wire.ReadList(r, MaxTxnKeys, readKey)}
		if next.deadline >= m.header.clock {
			list = append(list, next)
		}
	}
	return list
}

func (m *Machine) reservationOf(t *Txn) reservation {
	r := reservation{rank: junior, id: beginningOf(t.ID()), deadline: t.Deadline, firm: uint64(m.terms.Member(t.Client).Firm)}
	if t.AtOnce {
		r.rank = t.Time
	}
	for _, n := range t.Needs(m.terms, m.shard) {
		r.keys = append(r.keys, newReservedKey(n.Key, n.Mode))
	}
	slices.Sort(r.keys)
	return r
}

func (m *Machine) mayReserve(t *Txn) bool { return t.Patient && m.terms.Rules() == charter.FourthRules }

// keepReservation has a transaction's follow its state. A senior keeps its own while it holds its locks, so that others still give way.
func (m *Machine) keepReservation(t *turn) {
	if m.mayReserve(t.Txn) {
		m.setReservation(m.reservationOf(t.Txn), t.State == Unvoted || t.State == Prepared && t.Txn.AtOnce)
	}
}

// reserveFor takes a write that must wait for a lock.
func (m *Machine) reserveFor(w write) {
	key, deadline := newReservedKey(w.Key, Exclusive), m.header.clock+Time(MaxLife)
	m.setReservation(reservation{junior, uint64(key), deadline, uint64(m.terms.Member(w.Client).Firm), []reservedKey{key}}, true)
}

func (m *Machine) setReservation(own reservation, isDue bool) {
	list := slices.DeleteFunc(m.reservations(m.state.getLong(reservationsKey)), func(r reservation) bool { return r.id == own.id })
	if isDue {
		i, _ := slices.BinarySearchFunc(list, own, bySeniority)
		list = slices.Insert(list, i, own)
	}
	var b []byte
	ofFirm := map[uint64]int{}
	for _, r := range list {
		if ofFirm[r.firm]++; ofFirm[r.firm] <= maxReservationsOfFirm {
			b = r.append(b)
		}
	}
	m.state.setLong(reservationsKey, b)
}

// rivals reports whether one of a patient transaction's keys is reserved for a senior, and whether one is for a use that excludes its own.
func (m *Machine) rivals(t *Txn, get func(wire.Hash) []byte) (hasSenior, hasOpponent bool) {
	if !m.mayReserve(t) {
		return false, false
	}
	own := m.reservationOf(t)
	for _, r := range m.reservations(get(reservationsKey)) {
		for _, k := range own.keys {
			if mode := r.modeOf(k); mode != Free && r.id != own.id {
				hasSenior = hasSenior || r.rank != junior && bySeniority(r, own) < 0
				hasOpponent = hasOpponent || !mode.Admits(k.mode())
			}
		}
	}
	return hasSenior, hasOpponent
}

func (m *Machine) mustGiveWay(t *Txn, get func(wire.Hash) []byte) bool {
	hasSenior, _ := m.rivals(t, get)
	return hasSenior && !t.Stubborn && (t.AtOnce || t.Shards(m.terms)[0] != m.shard)
}

// isCrowdedOut reports whether a transaction is turned back on its leader's word.
func (m *Machine) isCrowdedOut(t *turn) bool {
	return t.Contested && !t.Txn.HasDecider() && !m.mayOvertake(t)
}

// mayOvertake reports whether a transaction may take locks for which its leader says that another waits.
// A lock that has ended in this very entry counts as held, since the leader could not yet have let the other go.
func (m *Machine) mayOvertake(t *turn) bool {
	hasSenior, hasOpponent := m.rivals(t.Txn, m.state.getLong)
	isHeld := len(t.outcome.Finished) > 0 || slices.ContainsFunc(t.stakes, func(k stake) bool { return k.state.Mode != Free })
	return t.Txn.Patient && !hasSenior && (!hasOpponent || !isHeld)
}
