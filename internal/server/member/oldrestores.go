package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A restore under rules 1 to 3 left no time in the shard's state. This file keeps readers from the revisions at which one may have lost writes.

// noteEraTime keeps the first time that it sees the members of its era give an entry.
func (m *Member) noteEraTime(o *reference.Outcome) {
	if m.epoch.Era == 0 || m.loadEraTime() != 0 {
		return
	}
	if e := m.copy.Entry(o.Point.Index); e != nil && e.Time > 1 && e.Era == m.epoch.Era {
		m.eraSeenAt = e.Time
		m.srv.KeepNote(m.shard, []byte{noteEra}, wire.AppendUint(wire.AppendCount(nil, e.Era), e.Time))
	}
}

func (m *Member) loadEraTime() reference.Time {
	if m.eraSeenAt == 0 {
		if r := wire.NewReader(m.srv.Note(m.shard, []byte{noteEra})); int(r.Uint32()) == m.epoch.Era {
			m.eraSeenAt = reference.Time(r.Uint())
		}
	}
	return m.eraSeenAt
}

// ReadableFrom is [Member.Recovered] for readers. If the state does not say when a restore took effect, and its own time may be backdated,
// it is the earliest at which this server knows that it had: by an entry, or because it would have lapsed.
func (m *Member) ReadableFrom() uint64 {
	union := m.srv.Checker.Charter()
	r := union.Recovery(m.shard, m.epoch.Era)
	if r == nil || r.Survivor != 0 || union.At(r.Era).Rules() >= charter.FourthRules {
		return m.Recovered()
	}
	ahead := max(0, m.copy.Clock().Sub(m.clock())) // it lapses by wall clocks
	latest := min(m.copy.Clock(), reference.TimeOf(r.Time.Add(closing.RecoveryLapse+ahead)))
	if m.loadEraTime() != 0 {
		latest = min(latest, m.eraSeenAt)
	}
	return max(m.Recovered(), uint64(latest))
}
