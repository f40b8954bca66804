package reference

// Settled returns the revision through which the shard's versions are complete: no later entry leaves one at or below it. It never falls.
// The shard has also decided every transaction for which it has proposed that or less.
func (m *Machine) Settled() Time {
	if m.HasLocks() {
		return Time(m.header.unsettled - 1)
	}
	return m.header.clock
}
