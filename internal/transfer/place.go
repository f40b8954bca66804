package transfer

import (
	"context"
	"slices"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Values recur, so they cannot say which of a key's writes stands for which record. The key's imported history therefore notes a *place*:
// the revision, in the importing union, of the write that stands for its newest record. Imports account for the key up to there, and no further.
//
// So a record that is new to the history is due unless the key has had it after the place. And the history's newest record has been lost
// if the key has not had it at the place or after. The history is stored after the record, so a place may be early, which only leaves a key alone.

// A turn is what became of a record.
type turn struct {
	*replica.Version
	wrote uint64 // the revision of its write, or 0 if none is known to have been made
}

// A lookup is a key's own history, with its place.
type lookup struct {
	writes []evidence.SignedWrite // newest first
	whole  bool                   // they go back to the key's first
	place  uint64
	// vouchedAt is the shard's revision when the place was noted, or 0.
	vouchedAt uint64
	// again says that this export may have been imported before.
	again bool
	// lastLikeImport is the revision of the last write that looks like an import's, or 0.
	lastLikeImport uint64
}

// noted returns the place in a history, if an import from this export's union has left one.
func (m *importer) noted(h export.Imported) (place, vouchedAt uint64, known bool) {
	if len(h) == 0 || h[len(h)-1].Union != m.Charter.Union() {
		return 0, 0, false
	}
	return h.Place(m.target.Union())
}

// lookUp reads a key's own history. If no place is noted, nothing there is accounted for, unless the place is gone and no import of this export can have come before this one.
func (m *importer) lookUp(ctx context.Context, key []byte, h export.Imported) (lookup, error) {
	page, err := m.versionsPatiently(ctx, key, evidence.MaxPage)
	l, known := lookup{writes: page.Writes, whole: page.Next == "", again: !m.goesOnUnbroken()}, false
	if i := slices.IndexFunc(l.writes, m.looksImported); i >= 0 {
		l.lastLikeImport = l.writes[i].Revision
	}
	if l.place, l.vouchedAt, known = m.noted(h); known || err != nil || l.again {
		return l, err
	}
	gone, err := m.hadPlace(ctx, key, h)
	if gone {
		l.place = m.lastImported(l, m.mark.Began[m.target.ShardOf(wire.Sum(key))])
	}
	return l, err
}

// hadPlace reports whether a key with no place may once have had one. If not, its writes may be by
// another series with the same records, whose import ended before it stored the key's first history.
func (m *importer) hadPlace(ctx context.Context, key []byte, h export.Imported) (bool, error) {
	if h != nil {
		return h.Of(m.Charter.Union()) != nil, nil
	}
	page, err := m.versionsPatiently(ctx, export.HistoryKey(key), 1)
	return len(page.Writes) > 0, err
}

// lastImported returns the revision of a key's last write up to a revision, if that looks like an import's, or else 0.
// Somebody else's may follow a record that a series with another prefix has written.
func (m *importer) lastImported(l lookup, upTo uint64) uint64 {
	last := l.upTo(upTo)
	if slices.ContainsFunc(l.writes, func(w evidence.SignedWrite) bool { return w.Revision == last && m.looksImported(w) }) {
		return last
	}
	return 0
}

// looksImported reports whether a write is conditional, and by this importer or the last.
func (m *importer) looksImported(w evidence.SignedWrite) bool {
	return w.If != nil && (w.Writer == m.self || w.Writer == m.found.writer)
}

func (m *importer) goesOnUnbroken() bool { return m.mark.Unbroken && m.mark.Since != "" }

// upTo returns the revision of the last write that is not after another revision. If that write is out of sight, it returns the other.
func (l lookup) upTo(revision uint64) uint64 {
	if i := slices.IndexFunc(l.writes, func(w evidence.SignedWrite) bool { return w.Revision <= revision }); i >= 0 {
		return l.writes[i].Revision
	} else if l.whole {
		return 0
	}
	return revision
}

// last returns the revision of the key's last write, or 0.
func (l lookup) last() uint64 {
	if len(l.writes) == 0 {
		return 0
	}
	return l.writes[0].Revision
}

// lacks reports whether the key is known not to have had a record at its place or since.
func (l lookup) lacks(r export.PastVersion) bool { return l.reaches(l.place) && !l.hasBeenAs(r) }

// hasBeenAs reports whether the key is seen to have been as a record leaves it, at its place or since. A key that was never written needed no delete.
func (l lookup) hasBeenAs(r export.PastVersion) bool {
	return l.had(l.place, r) || l.place == 0 && r.Write.Op == replica.Delete
}

// reaches reports whether all the writes after a revision are in sight.
func (l lookup) reaches(revision uint64) bool {
	return l.whole || len(l.writes) > 0 && l.writes[len(l.writes)-1].Revision <= revision
}

// had reports whether a write at or after a revision left the key as one of some versions did.
func (l lookup) had(from uint64, versions ...export.PastVersion) bool {
	return slices.ContainsFunc(l.writes, func(w evidence.SignedWrite) bool {
		return w.Revision >= from && slices.ContainsFunc(versions, func(v export.PastVersion) bool { return leftAs(w, v.Version) })
	})
}

// isDue reports whether no import has written a record, or a restore has lost that write. Where it cannot tell it says no, and the key is reported as left alone.
func (l lookup) isDue(r *replica.Version, imported []export.PastVersion) bool {
	this := export.PastVersion{Version: r}
	older := slices.DeleteFunc(slices.Clone(imported), func(v export.PastVersion) bool { return v.Revision >= r.Revision })
	later := imported[:len(imported)-len(older)]
	if len(later) == 0 {
		return l.isNew(this)
	}
	// What a user has written in place of a lost record stays.
	asBefore := l.had(l.last(), older...)
	neverHad := l.whole && !l.had(0, this) && !l.had(0, later...)
	switch next := later[len(later)-1]; {
	case imported[0].Link() == r.Link():
		shortened := imported[len(imported)-1].OfKey.Revision != 0 // so only the place can tell that the key is as before
		return (asBefore || shortened && l.place == l.last()+1) && l.lacks(this)
	case next.Link() == r.Link(): // the place is that of a later record, and says nothing of this one
		return asBefore && neverHad
	case next.Revision > r.Revision && next.OfKey.Revision >= r.Revision: // the history has been shortened
		return neverHad
	}
	return l.isNew(this) // the exported union has undone the later ones
}

// isNew reports whether the key has not had a record since its place. If it has, that may be by an import which did not get to store the history.
// If the key was so at its place, an earlier import of the record wrote nothing, and left its only trace in a history that may be lost.
// An import's write after the place may be of a later record, which this one must not follow.
func (l lookup) isNew(r export.PastVersion) bool {
	if l.again && l.hasBeenAs(r) || l.lastLikeImport > l.place {
		return false
	}
	return !l.had(l.place+1, r) && (l.vouchedAt == 0 || l.reaches(l.vouchedAt))
}

// after returns the place after a turn of the history's newest record which is not known to have written it. The place moves
// only to the very next write, since one that comes between may stand for a later record, whose history has been lost.
func (l lookup) after(r *replica.Version) uint64 {
	place := l.upTo(l.place)
	for _, w := range slices.Backward(l.writes) {
		if w.Revision >= place && leftAs(w, r) {
			return w.Revision
		} else if w.Revision > place {
			break
		}
	}
	return place
}

// afterOlder returns the place after a turn of an older record. If the key is as that one left it, and lacks the newest, then
// the newest belongs just after its last write. No place stays further on than that, since a restore gives out the lost revisions again.
func (l lookup) afterOlder(r *replica.Version, newest export.PastVersion) uint64 {
	switch last := l.last(); {
	case last > 0 && leftAs(l.writes[0], r) && l.lacks(newest):
		return last + 1
	case l.place > last+1:
		return last
	}
	return l.place
}

// placeFor returns the place to note when a history changes. The turn is empty if the key's record is not in this batch.
func (m *importer) placeFor(ctx context.Context, t turn, before, after export.Imported) (uint64, error) {
	place, _, known := m.noted(before)
	versions := after.Of(m.Charter.Union())
	newest := t.Version != nil && versions[0].Link() == t.Link()
	switch {
	case newest && t.wrote != 0:
		return t.wrote, nil
	case t.Version == nil && (known || !m.goesOnUnbroken() || versions == nil):
		return place, nil
	}
	key, _ := after.Key()
	l, err := m.lookUp(ctx, key, before)
	switch {
	case t.Version == nil:
		return l.place, err
	case newest:
		return l.after(t.Version), err
	}
	return l.afterOlder(t.Version, versions[0]), err
}
