package reference

// LookForIdleSessionsAgain has the next entry do without the shortcut in [Machine.visitSession].
func (m *Machine) LookForIdleSessionsAgain() { m.state.hasNoVisitDue = false }
