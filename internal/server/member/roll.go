package member

import (
	"bytes"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
)

// A claim may rest on a watermark only if its ledger's roll names the process that makes it: see [reference.Machine.Roll].

// A rollCheck is what [Member.isOnRoll] last found. A listing of idle shards so reads no state for that.
type rollCheck struct {
	epoch      uint64
	final      reference.Point
	checkpoint reference.Checkpoint
	isNamed    bool
}

// isOnRoll reports whether the ledger of the newest receipt lets this process claim beyond its clock.
func (m *Member) isOnRoll() bool {
	if !reference.HasRolls(m.srv.Checker.Charter()) {
		return true
	}
	final := m.copy.Final().Point
	check := rollCheck{m.epoch.Number, final, m.copy.CheckpointOf(final), true}
	if m.rollCheck != check {
		check.isNamed = m.copy.Ran().Index >= final.Index && m.isNamedBy(final.Index)
		m.rollCheck = check
	}
	return check.isNamed
}

// isNamedBy reports whether the newest roll names this process in this epoch, and is no later than an entry.
func (m *Member) isNamedBy(index uint64) bool {
	records := m.copy.Records()
	if records == nil {
		return false
	}
	names, since, err := records.Roll()
	return err == nil && since <= index && bytes.Contains(names, epoch.RollName(m.epoch.Number, m.srv.Self))
}
