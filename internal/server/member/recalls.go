package member

import (
	"slices"

	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// Rules before the fourth can give a write the result of its twin: another with the same number and fingerprint. Their results cannot
// change, so members see to it that such a result gets no receipt. A leader does not order the write. If a rogue does, the followers
// vouch for that entry as stand-ins would, and a receipt needs two members' results.

// bearsOut reports whether the key's versions show that a recalled result is true of a write.
func (m *Member) bearsOut(q *reference.Request, p *reference.Result) bool {
	v, isKnown := m.copy.VersionAt(q.Key, uint64(p.Clock))
	return isKnown && audit.IsTrueOf(q, p, v)
}

// mayOrder reports whether a request would get a result that is true of it, after some others in the next entry.
func (m *Member) mayOrder(q *reference.Request, earlier []reference.Request) bool {
	for i := range earlier {
		if q.IsTwinOf(&earlier[i]) {
			return false
		}
	}
	p := m.copy.WouldRecall(q)
	return p == nil || m.bearsOut(q, p)
}

// mayVouchFor reports whether each result of the entry that has just been run is known to be true of its request.
func (m *Member) mayVouchFor(o *reference.Outcome) bool {
	if len(o.Recalled) == 0 {
		return true
	}
	e := store.Bare{Copy: m.copy}.Find(o.Point)
	return e != nil && !slices.ContainsFunc(o.Recalled, func(i int) bool { return !m.bearsOut(&e.Requests[i], &o.Results[i]) })
}
