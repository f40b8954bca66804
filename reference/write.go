package reference

import (
	"cmp"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A write is one copy of a request, at its place in the entry that is being run.
type write struct {
	*Request
	digest   wire.Hash
	position uint32
	outcome  *Outcome
}

// A decision is what became of a write. Sessions and memos remember it.
type decision struct {
	status           Status
	revision, before uint64
	repeated         bool
	clock            Time // the shard's just after the decision, if that says something about the key. A revision is that clock
}

func (d decision) append(b []byte) []byte {
	b = wire.AppendUint(append(b, byte(d.status)), d.revision)
	if d.revision == 0 {
		b = wire.AppendUint(b, d.clock)
	}
	return wire.AppendBool(wire.AppendUint(b, d.before), d.repeated)
}

func readDecision(r *wire.Reader) decision {
	d := decision{status: Status(r.Byte()), revision: r.UintBelow(EndOfTime)}
	if d.clock = Time(d.revision); d.revision == 0 {
		d.clock = Time(r.UintBelow(EndOfTime))
	}
	d.before, d.repeated = r.UintBelow(EndOfTime), r.Bool()
	return d
}

// write answers one copy of a write. It passes through once (sessions.go), decide, and apply.
func (m *Machine) write(w write, p *Result) {
	switch {
	case m.terms.ShardOf(w.Key) != m.shard:
		p.Status = WrongShard
	case m.isFull() || !m.hasRoomAbove(m.floorOf(w.Request)):
		p.Status = Busy
	case !m.terms.Is(w.Client, charter.Client) || !hasSigned(m.checker.At(m.terms.Version()), w.Client, w.digest, w.Signature):
		p.Status = Unsigned
	default:
		d := m.once(w)
		p.Status, p.Revision, p.Repeated, p.Clock = d.status, d.revision, d.repeated, d.clock
		if d.before != 0 && m.terms.May(w.Client, charter.Read, w.Key) {
			p.Before = d.before
		}
	}
}

// decide judges a write that its session has not seen.
func (m *Machine) decide(w write) decision {
	least := charter.Write
	if w.Op == Put {
		least = charter.Create
	}
	opensSum := w.Op == Put && m.terms.BookIssuedAt(w.Key) != nil && m.terms.IsActiveClient(w.Client)
	switch {
	case !m.terms.May(w.Client, least, w.Key) && !opensSum && !m.isRecalledDespiteRights(w):
		return decision{status: Denied}
	case m.isAboutAStamp(w):
		return m.applyToStamp(w)
	case w.Idempotency.IsSet():
		return m.applyIdempotently(w)
	}
	return m.apply(w)
}

// apply is the whole of the rules for keys. To a caller a deleted key is absent, and at revision 0.
// Its tombstone carries its history on, and shows that it has been written. The delete of an absent key leaves none,
// unless its condition is that the key has never been written: that is how an import carries a deleted key over.
func (m *Machine) apply(w write) decision {
	key := RecordKey(w.Key)
	old, err := ParseKeyState(m.state.get(key))
	m.state.fail(err)
	d := decision{status: OK}
	if old.Exists() {
		d.before = old.Revision
	} else if w.Op == Delete {
		m.leaveTrace(ofKey, w.Key)
	}
	switch {
	case !w.MayFollow(old.Revision, old.Exists()) && !m.isUntouched(w, &old.Record):
		d.status = Conflict
	case w.rewritesBooks(m.terms, old.Exists()):
		d = decision{status: Denied}
	case old.Revision != 0 && !m.terms.May(w.Client, charter.Write, w.Key), (w.Op == Put || w.leavesFirstTombstone()) && m.isAtQuota(w.Client):
		d = decision{status: Denied}
	case w.Op == Put || old.Exists() || w.leavesFirstTombstone():
		d.revision = m.revisionAbove(max(m.header.clock, m.floorOf(w.Request)))
		m.header.clock = Time(d.revision)
		record := m.leaveVersion(w.outcome, &Version{Revision: d.revision, Position: w.position, Write: *w.Request}, &old.Record)
		var buf [trie.MaxValue]byte
		m.state.set(key, record.Append(buf[:0]))
	}
	if d.status.Succeeded() {
		d.clock = m.header.clock
	}
	return d
}

func (w write) leavesFirstTombstone() bool { return w.If && w.Expect == StillAbsent }

// proposal returns the next number above the clock that equals the shard's own modulo the number of
// shards. So no two writes of a union have one revision.
func (m *Machine) proposal() uint64 { return m.revisionAbove(m.header.clock) }

// isFull reports whether the entry, or time itself, has no room for another write.
func (m *Machine) isFull() bool { return m.state.cost >= maxCost || m.proposal() >= EndOfTime }

// countAfter returns the count of versions that a put leaves. A restore may have lost versions of a key, whose counts
// must not come again for other values. So its first put since then begins a range that belongs to the era.
func (m *Machine) countAfter(old *Record) uint64 {
	if old.Exists() && old.Index <= m.header.restored && m.header.restored != 0 {
		return FirstCountIn(m.header.era)
	}
	return old.Version + 1
}

// FirstCountIn returns the count to which a key's leaps, at its first put after a restore.
func FirstCountIn(era int) uint64 { return uint64(era)<<32 + 1 }

// leaveVersion completes a version that has its revision, position and write. It returns the record that is to replace old.
func (m *Machine) leaveVersion(o *Outcome, v *Version, old *Record) Record {
	h, w := &m.header, &v.Write
	if v.Index, v.OfKey, v.OfShard = h.point.Index, old.Link(), h.newest; w.Op == Put {
		v.Created, v.Count = cmp.Or(old.Created, v.Revision), m.countAfter(old)
	}
	usualRest := 256
	if v.Part != nil {
		usualRest += len(v.Part.Path.Siblings) * len(wire.Hash{})
	}
	leaf := v.Append(make([]byte, 1, len(w.Key)+len(w.Signature)+usualRest)) // with the first byte of a Merkle leaf, which spares VersionHash's copy
	encoded, record := leaf[1:], v.record(wire.Sum(leaf))
	h.newest, m.late = record.Link(), max(m.late, uint64(h.clock)-min(uint64(h.clock), v.Revision))
	m.extendRunning(record.History)
	m.chargeRecord(w.Key, old, &record)
	o.Changes = append(o.Changes, Change{Key: w.Key, Old: *old, Record: record, Version: encoded})
	return record
}
