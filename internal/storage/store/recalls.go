package store

import "quayside.example/ledgerwatch/reference"

// WouldRecall is [reference.Machine.WouldRecall], after [Copy.Ran].
func (c *Copy) WouldRecall(q *reference.Request) *reference.Result {
	if !c.openMachine() {
		return nil
	}
	return c.machine.WouldRecall(q)
}

// VersionAt returns the version that a key had at a revision, which is nil if it had none yet. It is unknown if it has expired, or has yet to be fetched.
func (c *Copy) VersionAt(key []byte, revision uint64) (v *reference.Version, isKnown bool) {
	if !c.openMachine() {
		return nil, false
	}
	w := &walker{Walk: Walk{Query: &reference.Query{Through: revision}, IsLate: func() bool { return false }}, Copy: c}
	link := w.linkOf(key)
	if w.lacks || link.Revision == 0 {
		return nil, !w.lacks
	}
	v, _, _ = c.version(link)
	return v, v != nil
}
