package reference

// Settled returns the revision through which the shard's versions are complete: no later entry leaves one at or below it. It never falls.
// The shard has also decided every transaction for which it has proposed that or less.
func (m *Machine) Settled() Time {
	if m.HasLocks() {
		return Time(m.header.unsettled - 1)
	}
	return m.header.clock
}

// Freshness follows the results of a Get that is sent again and again, and says which one its caller may take.
//
// A transaction that is pending on the key may be visible on another shard already. So the caller waits until all that were pending at
// first are decided. Their revisions are then at most the shard's clock, and it waits until the key is settled through that too.
// It takes no lock, so a key that is never free of adds neither starves it nor waits for it.
type Freshness struct{ first, second Time }

// Take reports whether a result has every transaction that anyone had seen before the Get began.
func (f *Freshness) Take(p *Result) (isFresh bool) {
	switch {
	case p.Ahead == 0:
		return true
	case f.first == 0:
		f.first = p.Ahead
	case f.second == 0 && p.Clock >= f.first:
		f.second = p.Ahead
	}
	return f.second != 0 && p.Clock >= f.second
}
