package member

import "quayside.example/ledgerwatch/reference"

// Before rules 4 a leap of the shard's clock ended memos early, and the program of that time noted them beside its copy.
// A repeat would apply again, so its call is refused until the shard has aged by a memo's life.
// Limit: a member that has filled since the leap has no such notes.

// A shard's notes begin with these.
const (
	noteLeaps  = 'l' // is there if any of the next may be
	noteLapsed = 'm' // memo[32]
	noteKept   = 'k' // → a list of testimonies
	noteEra    = 'e' // → an era, and the first time that was seen in it
)

// dropLapses deletes the notes once they have had their time.
func (m *Member) dropLapses() {
	if m.hasLapses && m.isFull() && m.copy.Records() != nil && m.copy.Records().Age() > reference.LongestMemo {
		m.hasLapses = false
		m.srv.DropNotes(m.shard, noteLeaps)
		m.srv.DropNotes(m.shard, noteLapsed)
	}
}

// mayRepeatUnseen reports whether a leap under earlier rules has ended a request's memo early.
func (m *Member) mayRepeatUnseen(q *reference.Request) bool {
	if !m.hasLapses || m.copy.Records() == nil {
		return false
	}
	key, hasMemo := m.copy.Records().MemoOf(q)
	return hasMemo && len(m.srv.Note(m.shard, append([]byte{noteLapsed}, key[:]...))) > 0
}
