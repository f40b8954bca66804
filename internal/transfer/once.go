package transfer

import (
	"context"
	"errors"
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
// and its write has the condition that this has not grown, even by a put and a delete.
//
// Without Overwrite it replaces only a version that is shown to be an import's own write of an older record: see intent.go.

// A record is what a key is to hold.
type record struct {
	*replica.Version // of the exported union
	value            []byte
}

// leftAs reports whether a key's newest version in the importing union, or the lack of one, leaves it as a record would.
func leftAs(newest *replica.Version, r record) bool {
	if newest == nil || newest.Write.Op == replica.Delete {
		return r.Write.Op == replica.Delete
	}
	return r.Write.Op == replica.Put && r.Write.Value == newest.Write.Value
}

func historyPath(key []byte, limit int) string {
	return gateway.HistoryPath + url.PathEscape(string(key)) + "?limit=" + strconv.Itoa(limit)
}

// newestVersion returns a key's newest version, which may be a delete, or nil if it was never written.
func (m *importer) newestVersion(ctx context.Context, key []byte) (*replica.Version, error) {
	_, file, err := m.try(ctx, http.MethodGet, historyPath(key, 1), nil, nil)
	if err != nil {
		return nil, err
	}
	item, err := evidence.Decode(m.target.Union(), file)
	page, ok := item.(*evidence.History)
	if !ok {
		return nil, errors.Join(errors.New("the gateway has not sent a key's history"), err)
	} else if len(page.Versions) == 0 {
		return nil, nil
	}
	return page.Versions[0], nil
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
func (m *importer) replaces() bool { return m.mark.Overwrites || m.mark.Since != "" }

// set gives a key the export's record. A write whose outcome is unknown is not simply sent again.
func (m *importer) set(ctx context.Context, r record) error {
	defer m.meter.add(0, 1)
	for {
		err := m.retry(ctx, func(ctx context.Context) error {
			if err := m.trySet(ctx, r); !mustReadAgain(err) {
				return err
			} else if _, err := m.read(ctx, r.Write.Key); err != nil { // a history has no values, and so is no such read
				return err
			}
			return m.trySet(ctx, r)
		})
		if !is(err, gateway.Conflict) {
			return err
		}
	}
}

func (m *importer) trySet(ctx context.Context, r record) error {
	key, t := r.Write.Key, &m.mark.Tally
	newest, err := m.newestVersion(ctx, key)
	if err != nil {
		return err
	}
	log, err := m.readIntents(ctx, key)
	if err != nil {
		return err
	}
	this := origin{m.Charter.Union(), m.sectionOf(key).Waiver(), r.Revision}
	var present intent
	var imported bool
	if newest != nil {
		present.write = nameOf(newest.OfKey, &newest.Write)
		present.record, imported = log.find(present.write)
	}
	switch forced := m.overwrites(key, newest); {
	case leftAs(newest, r):
		// The version now stands for this record too, so that none in between follows it.
		if newest != nil && (forced || imported && this.exportedAfter(present.record)) {
			err = m.logIntent(ctx, log, intent{present.write, this})
		}
		if err == nil {
			m.count(&t.Same)
		}
		return err
	case newest == nil || forced || imported && m.replaces() && this.follows(present.record):
		return m.write(ctx, r, this, newest, log)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if t.Kept++; len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, string(key))
	}
	return nil
}

// overwrites reports whether the import may take a key's newest version for its own, whoever wrote it.
func (m *importer) overwrites(key []byte, newest *replica.Version) bool {
	return m.mark.Overwrites && (newest == nil || newest.Revision <= m.mark.Began[m.target.ShardOf(wire.Sum(key))])
}

// write logs the intent to write a record after its key's newest version, and then does so if that is still the newest.
func (m *importer) write(ctx context.Context, r record, this origin, newest *replica.Version, log intentLog) error {
	q := replica.Request{Op: r.Write.Op, Client: m.target.Named(m.self).ID, Key: r.Write.Key, If: true, Value: r.Write.Value}
	var after replica.Link
	if newest != nil {
		after = newest.Link()
	}
	if q.Expect = after.Revision; newest == nil || newest.Write.Op == replica.Delete {
		q.Expect += replica.StillAbsent
	}
	next := intent{nameOf(after, &q), this}
	// The same write may be on its way for a later record with the same value.
	if other, found := log.find(next.write); found && other.exportedAfter(this) && !m.overwrites(q.Key, newest) {
		next.record = other
	}
	if err := m.logIntent(ctx, log, next); err != nil {
		return err
	}
	method, done := http.MethodPut, &m.mark.Tally.Written
	if q.Op == replica.Delete {
		method, done = http.MethodDelete, &m.mark.Tally.Deleted
	}
	_, _, err := m.try(ctx, method, gateway.KeyPath+url.PathEscape(string(q.Key)), http.Header{"If-Match": {gateway.ETag(q.Expect)}}, r.value)
	if err == nil {
		m.count(done)
	}
	return err
}
