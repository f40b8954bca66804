package member

import (
	"bytes"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
)

// MayClaim reports whether it has a seat and the records, so that it can be expected to make claims in this epoch.
func (m *Member) MayClaim() bool { return m.isFull() && !m.srv.Checker.Charter().AwaitsUpgrade() }

// Settled returns the newest receipt of this epoch, and a revision through which that ledger is settled in some spans. They are nil and 0 if there is none.
//
// Attack: a claim names the receipt's state root, which two colluders have chosen if this member was a stand-in when it vouched.
// Defence: that must be the root which it has itself.
func (m *Member) Settled(spans reference.Spans) (*epoch.Vouches, uint64) {
	f, settled := m.receipt, m.copy.SettledIn(spans)
	if f == nil || f.Epoch.Number != m.epoch.Number || settled == 0 {
		return nil, 0
	}
	if v := f.Vouches.Agreed(); v.Point != m.copy.Final().Point || v.Checkpoint != m.copy.CheckpointOf(v.Point) {
		return nil, 0
	}
	if watermark := uint64(m.agreedWatermark()); m.hasNoFinalLock() && watermark > settled && m.isOnRoll() {
		settled = watermark
	}
	return &f.Vouches, settled
}

// hasNoFinalLock reports whether the ledger of the newest receipt is settled through its clock, so that only later entries can leave a version.
func (m *Member) hasNoFinalLock() bool {
	clock := m.clocks.advance(m.copy.Final().Index)
	return clock != 0 && m.copy.Settled() == uint64(clock)
}

// Recovered returns the revision at which the shard's era began. Writes below it may have been lost.
func (m *Member) Recovered() uint64 {
	if m.epoch.Era == 0 {
		return 0
	}
	named := reference.Recovered(m.srv.Checker.Charter(), m.shard, m.epoch.Era)
	if records := m.copy.Records(); records != nil {
		return max(named, uint64(records.Recovered()))
	}
	return named
}

// Hurry says that a reader waits for the shard to be settled through a revision. Once the union's time has reached that,
// a leader moves the shard's there, and passes receipts on at once. So a shard ticks more than each second only for a reader, and
// all readers of one revision share the tick. If the reader waits for many shards, or is in no hurry, they share a watermark instead.
// It reports whether a Step must follow.
func (m *Member) Hurry(revision uint64, latest reference.Time, mayShare bool) bool {
	l := m.leader
	if l == nil || m.state != Open || revision <= l.wanted || revision > max(l.newestClock, uint64(latest)) {
		return false
	}
	if mayShare && revision > l.newestClock && m.hasNoFinalLock() && (m.IsWatermarked(revision) || m.crew.want(reference.Time(revision))) {
		return false
	}
	if l.firstWanted <= m.copy.Settled() {
		l.firstWanted = revision
	}
	if l.wanted = revision; l.isReceiptAwaited() {
		l.passOn()
	}
	return true
}

// isReceiptAwaited reports whether the newest receipt may be what a reader waits for, and the followers lack it.
func (l *leader) isReceiptAwaited() bool {
	return l.wanted != 0 && l.passed != nil && l.passed[0].Point != l.newest[0].Point && l.m.copy.Settled() < l.wanted && l.firstWanted <= l.newestClock
}

// isClockAwaited reports whether a reader waits for the shard's clock to move.
func (l *leader) isClockAwaited() bool {
	if l.wanted == 0 {
		return false
	}
	records := l.m.copy.Records()
	return records != nil && l.wanted > uint64(records.Clock()) && l.wanted <= uint64(l.entryTime())
}

// A change is a write to a key.
type change struct {
	key      []byte
	revision uint64
}

// noteChanges keeps those of an entry that ends a segment, as the first after a sleep does. They leave the copy's memory at once.
func (l *leader) noteChanges(o *reference.Outcome) {
	if !o.IsCheckpoint() {
		return
	}
	l.checkpointed = nil
	for i := range o.Changes {
		l.checkpointed = append(l.checkpointed, change{bytes.Clone(o.Changes[i].Key), o.Changes[i].Record.Revision})
	}
}

// FirstChange returns the revision of a recent change that a query would pick, or 0. That need not be final. Only a leader says.
func (m *Member) FirstChange(q *reference.Query) uint64 {
	if m.leader == nil {
		return 0
	}
	for _, c := range m.leader.checkpointed {
		if q.After < c.revision && c.revision <= q.Through && q.Spans.Has(c.key) {
			return c.revision
		}
	}
	return m.copy.FirstChange(q)
}

// IsWatermarked reports whether all three members have given a watermark through a revision. That takes no Step of this one.
func (m *Member) IsWatermarked(revision uint64) bool { return uint64(m.agreedWatermark()) >= revision }
