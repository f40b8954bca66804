package reference

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Gateways keep etcd's leases as records, and a holder renews its lease every few seconds. If each renewal were a version, an idle lock would
// use up any quota, and the disks besides. So from the sixth rules on a renewal only stamps the lease's record with the shard's clock (journal/renewals-without-versions.md).
//
// Both requests below are deletes, on a condition, of a key that is never written: that of the lease's record with a suffix. They have an idempotency key, but leave no memo.
// Each is a conflict, as it is under any rules, so all that its result says about its key is true.
// If the shard has heeded it, the result is marked as a repeat, and its clock is the lease's stamp. A new version of the record has its revision as its stamp.
//
// Attack: a client fills the disks with stamps. Defence: there is one for each key that has been written, whose last version counts against the quota for ever.
const (
	// RenewSuffix makes the request that gives a new stamp to the lease whose record has the expected revision, unless that is sealed.
	RenewSuffix = "/renew"
	// SealSuffix makes the request that seals a lease, if it has the expected stamp. A gateway may then end it, on the condition that its record is unchanged.
	SealSuffix = "/seal"
)

// A stamp says when a version of a lease's record was last renewed.
type stamp struct {
	revision, renewed uint64
	isSealed          bool
}

// StampsLeases reports whether a charter's rules heed those requests.
func StampsLeases(c *charter.Charter) bool { return c.Rules() >= charter.SixthRules }

// isAboutAStamp reports whether a write is one of those requests.
func (m *Machine) isAboutAStamp(w write) bool {
	hasForm := w.Op == Delete && w.If && w.Expect != 0 && w.Expect < EndOfTime && w.Idempotency.IsSet()
	hasSuffix := bytes.HasSuffix(w.Key, []byte(RenewSuffix)) || bytes.HasSuffix(w.Key, []byte(SealSuffix))
	return hasForm && hasSuffix && StampsLeases(m.terms) && m.terms.IsLeaseRecord(w.Key) && len(m.state.get(RecordKey(w.Key))) == 0
}

// applyToStamp heeds nothing about a record that a transaction may already have deleted.
func (m *Machine) applyToStamp(w write) decision {
	leaseKey := w.Key[:bytes.LastIndexByte(w.Key, '/')]
	lease, err := ParseKeyState(m.state.get(RecordKey(leaseKey)))
	m.state.fail(err)
	renews := bytes.HasSuffix(w.Key, []byte(RenewSuffix))
	item := kindUsage.mark(wire.Sum(slices.Concat([]byte("stamp "), leaseKey)))
	s := m.stampOf(item, lease.Revision)
	switch {
	case !lease.Exists(), lease.IsPending(), renews && (s.isSealed || w.Expect != lease.Revision):
		return decision{status: Conflict, clock: m.header.clock}
	case renews:
		s.renewed = m.revisionAbove(max(m.header.clock, m.floorOf(w.Request)))
		m.header.clock = Time(s.renewed)
		m.state.set(item, s.append(nil))
	case w.Expect == s.renewed:
		s.isSealed = true
		m.state.set(item, s.append(nil))
	}
	return decision{status: Conflict, clock: Time(s.renewed), repeated: true}
}

func (m *Machine) stampOf(item wire.Hash, revision uint64) stamp {
	r := wire.NewReader(m.state.get(item)) // an invented root could have any numbers, so none is malformed
	if s := (stamp{r.Uint(), r.UintBelow(EndOfTime), r.Bool()}); s.revision == revision {
		return s
	}
	return stamp{revision: revision, renewed: revision}
}

func (s stamp) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, s.revision), s.renewed), s.isSealed)
}
