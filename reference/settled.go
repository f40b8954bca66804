package reference

// Settled returns the revision through which the shard's versions are complete: no later entry leaves one at or below it. It never falls.
func (m *Machine) Settled() Time { return m.header.clock }
