package transfer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An import writes a record once, however often it is run and by whom. A bookmark cannot see to that: it moves only after
// a batch, a waiver voids it, and others may delete it. So each try looks at the key's own history first,
// and its write has the condition that this has not grown, even by a put and a delete.

// A record is what a key is to hold.
type record struct {
	*replica.Version // of the exported union
	value            []byte
}

// leftAs reports whether a write in the importing union left its key as a version of the exported one did.
func leftAs(w evidence.SignedWrite, v *replica.Version) bool {
	theirs := evidence.ShowAs("", "", v)
	return w.Op == theirs.Op && w.Digest == theirs.Digest
}

func historyPath(key []byte, limit int) string {
	return gateway.HistoryPath + url.PathEscape(string(key)) + "?limit=" + strconv.Itoa(limit)
}

// versions returns so many of a key's newest versions, deletes included.
func (g *Gateway) versions(ctx context.Context, key []byte, limit int) (page gateway.Page, err error) {
	_, body, err := g.try(ctx, http.MethodGet, historyPath(key, limit)+"&format=json", nil, nil)
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	return page, err
}

// noteBeginning puts in the bookmark how far each shard has come.
func (m *importer) noteBeginning(ctx context.Context) error {
	m.mark.Began = make([]uint64, m.target.Shards())
	reads := newPool(ctx, m.Parallel)
	for shard := range charter.Shard(m.target.Shards()) {
		reads.run(func(ctx context.Context) error {
			file, err := m.heads(ctx, shard, m.markKey)
			if err != nil {
				return err
			}
			reply, err := export.OpenHeads(m.target, shard, file)
			if err == nil {
				m.mark.Began[shard] = reply.Index
			}
			return err
		})
	}
	return reads.wait()
}

// replaces reports whether the import may change keys that have been written before.
func (m *importer) replaces() bool { return m.Overwrite || m.mark.Since != "" }

// set gives a key the export's record. A write whose outcome is unknown is not simply sent again.
func (m *importer) set(ctx context.Context, r record) error {
	defer m.meter.add(0, 1)
	for {
		err := m.retry(ctx, func(ctx context.Context) error { return m.trySet(ctx, r) })
		if !is(err, gateway.Conflict) {
			return err
		}
	}
}

func (m *importer) trySet(ctx context.Context, r record) error {
	key, t := r.Write.Key, &m.mark.Tally
	page, err := m.versions(ctx, key, 1)
	if err != nil {
		return err
	}
	newest := evidence.SignedWrite{Op: replica.Delete.String()}
	if len(page.Writes) > 0 {
		newest = page.Writes[0]
	}
	if leftAs(newest, r.Version) {
		m.count(&t.Same)
		return nil
	}
	if may, err := m.mayReplace(ctx, r, newest.Revision); err != nil {
		return err
	} else if !may {
		m.mu.Lock()
		defer m.mu.Unlock()
		if t.Kept++; len(t.Examples) < maxExamples {
			t.Examples = append(t.Examples, string(key))
		}
		return nil
	}
	method, done, expect := http.MethodPut, &t.Written, newest.Revision
	if r.Write.Op == replica.Delete {
		method, done = http.MethodDelete, &t.Deleted
	} else if newest.Op == replica.Delete.String() {
		expect += replica.StillAbsent
	}
	m.written.Store(string(export.HistoryKey(key)), true)
	_, _, err = m.try(ctx, method, gateway.KeyPath+url.PathEscape(string(key)), http.Header{"If-Match": {gateway.ETag(expect)}}, r.value)
	if err == nil {
		m.count(done)
	}
	return err
}

// mayReplace reports whether a record may follow its key's version at a revision, which is 0 if that key was never written.
func (m *importer) mayReplace(ctx context.Context, r record, revision uint64) (bool, error) {
	switch {
	case revision == 0:
		return true, nil
	case !m.replaces() || revision > m.mark.Began[m.target.ShardOf(wire.Sum(r.Write.Key))]:
		return false, nil
	case m.mark.Overwrites:
		return true, nil
	}
	name := export.HistoryKey(r.Write.Key)
	held, err := m.read(ctx, name)
	if err != nil {
		return false, err
	}
	page, err := m.versions(ctx, r.Write.Key, evidence.MaxPage)
	if err != nil {
		return false, err
	}
	history := m.believed(held, name)
	if at, known := history.VouchedAt(m.target.Union()); known && leftSince(at, r, page) {
		return false, nil
	}
	return !hasHadItsTurn(r, history.Of(m.Charter.Union()), page), nil
}

// leftSince reports whether a key has, or may have, been as a record leaves it after a revision. An import stores a key's
// history after its record. So a write that is newer than that history may be by an import that ended between the two.
func leftSince(revision uint64, r record, own gateway.Page) bool {
	for _, w := range own.Writes {
		if w.Revision <= revision {
			return false
		} else if leftAs(w, r.Version) {
			return true
		}
	}
	return own.Next != ""
}

// hasHadItsTurn reports whether an earlier import may have written a record, by its key's imported history and that key's own.
// Where they cannot tell, it says that one has, and the key is then reported as left alone.
func hasHadItsTurn(r record, imported []export.PastVersion, own gateway.Page) bool {
	older := slices.DeleteFunc(slices.Clone(imported), func(v export.PastVersion) bool { return v.Revision >= r.Revision })
	if later := imported[:len(imported)-len(older)]; slices.ContainsFunc(later, func(v export.PastVersion) bool { return v.Link() == r.Link() }) {
		// An import got past it. That write is lost only if the key is as an older version left it, and never was as this or a later one did.
		lost := slices.IndexFunc(own.Writes, leftAsAny(older)) == 0 && !slices.ContainsFunc(own.Writes, leftAsAny(later))
		return !lost || own.Next != ""
	}
	// An import may have ended between a record and its history. The key then had that record after the version before it,
	// or a user has put that version back, so that the key has had one of the two more often than its imports account for.
	this, previous := []export.PastVersion{{Version: r.Version}}, older[:min(1, len(older))]
	first, before := slices.IndexFunc(own.Writes, leftAsAny(this)), slices.IndexFunc(own.Writes, leftAsAny(previous))
	if first < 0 {
		return false
	} else if before < 0 || first < before {
		return true
	}
	counted := this
	if r.Write.Op == replica.Delete { // all deletes look alike
		counted = previous
	}
	matches := leftAsAny(counted)
	imports := slices.DeleteFunc(slices.Clone(older), func(v export.PastVersion) bool { return !matches(evidence.ShowAs("", "", v.Version)) })
	writes := slices.DeleteFunc(own.Writes, func(w evidence.SignedWrite) bool { return !matches(w) })
	return len(writes) > len(imports)
}

func leftAsAny(versions []export.PastVersion) func(evidence.SignedWrite) bool {
	return func(w evidence.SignedWrite) bool {
		return slices.ContainsFunc(versions, func(v export.PastVersion) bool { return leftAs(w, v.Version) })
	}
}
