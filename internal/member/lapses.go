package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Before rules 4 a leap of the shard's clock ended memos early, so that a repeat after the upgrade would apply again.
// So a member notes those memos beside its copy, and refuses their calls for as long as they would have lasted without the leap.
// Limit: a member that fills afterwards has no such notes.

// A shard's notes begin with these.
const (
	noteLeaps  = 'l' // → total landed
	noteLapsed = 'm' // memo[32] → when it would have ended, by the clock less all its leaps
	noteKept   = 'k' // → a list of testimonies
	noteEra    = 'e' // → an era, and the first time that was seen in it
)

// leaps sums up the steps of over [mostBackdated] that the shard's clock has taken under earlier rules.
type leaps struct {
	total  reference.Time
	landed reference.Time // after the last. Both are 0 once no memo can be older
}

func (m *Member) loadLeaps() *leaps {
	if m.leaps == nil {
		r := wire.NewReader(m.srv.Note(m.shard, []byte{noteLeaps}))
		m.leaps = &leaps{reference.Time(r.Uint()), reference.Time(r.Uint())}
	}
	return m.leaps
}

// noteLapses takes the outcome of an entry, which may be run more than once.
func (m *Member) noteLapses(o *reference.Outcome) {
	l, records := m.loadLeaps(), m.copy.Records()
	if from := max(o.From, l.landed); o.Clock.Sub(from) > mostBackdated && records != nil && m.srv.Checker.Charter().At(records.Charter()).Rules() < charter.FourthRules && records.HasHadMemos() {
		l.total, l.landed = l.total+o.Clock-from, o.Clock
		m.srv.KeepNote(m.shard, []byte{noteLeaps}, wire.AppendUint(wire.AppendUint(nil, l.total), l.landed))
	}
	for _, lapse := range o.Lapses {
		if due := min(lapse.Made+l.total, l.landed) + reference.Time(lapse.Life); lapse.Made < l.landed && due > o.Clock {
			m.srv.KeepNote(m.shard, append([]byte{noteLapsed}, lapse.Key[:]...), wire.AppendUint(nil, due-l.total))
		}
	}
	if l.landed != 0 && o.Clock.Sub(l.landed) > reference.LongestMemo {
		*l = leaps{}
		m.srv.DropNotes(m.shard, noteLeaps)
		m.srv.DropNotes(m.shard, noteLapsed)
	}
}

// mayRepeatUnseen reports whether a leap has ended a request's memo early, or is about to.
func (m *Member) mayRepeatUnseen(q *reference.Request) bool {
	l, records := m.loadLeaps(), m.copy.Records()
	if records == nil || l.landed == 0 {
		return false
	}
	key, hasMemo := records.MemoOf(q)
	if !hasMemo {
		return false
	}
	next := max(records.Clock(), m.srv.Latest()) + reference.Time(tickEvery)
	willLeap := next.Sub(records.Clock()) > mostBackdated
	if made, may := records.MayLapse(key, next); may && (willLeap || made < l.landed) {
		return true
	}
	due := wire.NewReader(m.srv.Note(m.shard, append([]byte{noteLapsed}, key[:]...))).Uint()
	return due != 0 && reference.Time(due)+l.total >= records.Clock()
}
