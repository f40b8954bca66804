package transfer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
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
// and its write has the condition that this has not grown, even by a put and a delete. place.go has the rule for a key that has been written before.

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

// versionsPatiently is versions, tried again after a passing failure.
func (g *Gateway) versionsPatiently(ctx context.Context, key []byte, limit int) (page gateway.Page, err error) {
	err = g.retry(ctx, func(ctx context.Context) (err error) {
		page, err = g.versions(ctx, key, limit)
		return err
	})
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

// noteIfFirst puts in the bookmark whether there has never been one.
func (m *importer) noteIfFirst(ctx context.Context) error {
	page, err := m.versionsPatiently(ctx, m.markKey, 1)
	m.mark.Unbroken = err == nil && len(page.Writes) == 0 && page.Next == ""
	return err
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
	name := string(export.HistoryKey(key))
	m.turns.Store(name, turn{Version: r.Version})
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
	header, _, err := m.try(ctx, method, gateway.KeyPath+url.PathEscape(string(key)), http.Header{"If-Match": {gateway.ETag(expect)}}, r.value)
	if err == nil {
		wrote, _ := gateway.ParseETag(header.Get("ETag"))
		m.turns.Store(name, turn{r.Version, wrote})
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
	history := m.believed(held, name)
	l, err := m.lookUp(ctx, r.Write.Key, history)
	return err == nil && l.isDue(r.Version, history.Of(m.Charter.Union())), err
}
