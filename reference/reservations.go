package reference

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A transaction that waits at all its shards at once could deadlock. So it has a reservation at each, until it is decided there or its deadline passes.
// One that may hold locks elsewhere is aborted, rather than wait for a key that is reserved for its senior. Every cycle of waits has such a one.
//
// The leader keeps the queue. But it can have a patient transaction turned back only for a reservation or a lock that is truly there.

// These bound the reservations of a shard, and of one firm there. The youngest go without, and then only deadlines end their deadlocks.
const maxReservations, maxReservationsOfFirm = 24, 3

var reservationsKey = kindHeader.mark(wire.Hash{2})

type reservation struct {
	time     Time   // by the transaction's client; the earlier, the more senior
	id       uint64 // the beginning of the transaction's
	deadline Time
	firm     uint64
	keys     []uint64 // the beginnings of their hashes, in order. A collision costs at most a needless abort
}

func (r *reservation) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.time), r.id), r.deadline), r.firm)
	return wire.AppendList(b, r.keys, func(key *uint64, b []byte) []byte { return wire.AppendUint(b, *key) })
}

func readReservation(r *wire.Reader) reservation {
	return reservation{Time(r.Uint()), r.Uint(), Time(r.Uint()), r.Uint(), wire.ReadList(r, MaxTxnKeys, func(key *uint64, r *wire.Reader) { *key = r.Uint() })}
}

func (r *reservation) has(key uint64) bool {
	_, found := slices.BinarySearch(r.keys, key)
	return found
}

func beginningOf(h wire.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func bySeniority(r, other reservation) int {
	return cmp.Or(cmp.Compare(r.time, other.time), cmp.Compare(r.id, other.id))
}

func (m *Machine) reservationOf(t *Txn) reservation {
	r := reservation{time: t.Time, id: beginningOf(t.ID()), deadline: t.Deadline, firm: uint64(m.terms.Member(t.Client).Firm)}
	for _, n := range t.Needs(m.terms, m.shard) {
		r.keys = append(r.keys, beginningOf(wire.Sum(n.Key)))
	}
	slices.Sort(r.keys)
	return r
}

// reservations returns those in the item's value that have not lapsed, the most senior first.
func (m *Machine) reservations(value []byte) (list []reservation) {
	for r := wire.NewReader(value); len(r.Rest()) > 0 && len(list) < maxReservations; {
		if next := readReservation(r); next.deadline >= m.header.clock {
			list = append(list, next)
		}
	}
	return list
}

// keepReservation gives a transaction one, or takes it away, if it is of the kind that has them.
func (m *Machine) keepReservation(t *Txn, isDue bool) {
	if !t.AtOnce {
		return
	}
	own, b := m.reservationOf(t), []byte(nil)
	list := slices.DeleteFunc(m.reservations(m.state.getLong(reservationsKey)), func(r reservation) bool { return bySeniority(r, own) == 0 })
	if isDue {
		i, _ := slices.BinarySearchFunc(list, own, bySeniority)
		list = slices.Insert(list, i, own)
	}
	ofFirm := map[uint64]int{}
	for _, r := range list {
		if ofFirm[r.firm]++; ofFirm[r.firm] <= maxReservationsOfFirm {
			b = r.append(b)
		}
	}
	m.state.setLong(reservationsKey, b)
}

// isOutranked reports whether one of a patient transaction's keys is reserved for a senior, as any is to one that takes its shards in turn.
func (m *Machine) isOutranked(t *Txn, get func(wire.Hash) []byte) bool {
	if !t.Patient || m.terms.Rules() < charter.FourthRules {
		return false
	}
	list := m.reservations(get(reservationsKey))
	if len(list) == 0 {
		return false
	}
	own := m.reservationOf(t)
	return slices.ContainsFunc(list, func(r reservation) bool {
		return (!t.AtOnce || bySeniority(r, own) < 0) && slices.ContainsFunc(own.keys, r.has)
	})
}

func (m *Machine) mustGiveWay(t *Txn, get func(wire.Hash) []byte) bool {
	return m.isOutranked(t, get) && (t.AtOnce || t.Shards(m.terms)[0] != m.shard)
}

// MustGiveWay reports whether a patient transaction would now be aborted, rather than wait.
func (m *Machine) MustGiveWay(t *Txn) bool { return m.mustGiveWay(t, m.state.peekLong) }

// mayOvertake reports whether a transaction may take a lock for which its leader says that another waits.
func (m *Machine) mayOvertake(t *turn) bool {
	wouldShare := slices.ContainsFunc(t.stakes, func(k stake) bool { return k.state.Mode != Free })
	return t.Txn.Patient && (!t.Txn.AtOnce || !wouldShare) && !m.isOutranked(t.Txn, m.state.getLong)
}
