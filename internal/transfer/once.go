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
	} else if m.afterNewWaiver(page.Receipt) {
		return nil, errWaived
	} else if len(page.Versions) == 0 {
		return nil, nil
	}
	return page.Versions[0], nil
}

// afterNewWaiver reports whether a receipt's shard knew of a waiver or a restore that came after the import began.
// It may then have given out revisions again, so they no longer show what users have written since.
func (m *importer) afterNewWaiver(receipt *evidence.Receipt) bool {
	if receipt == nil {
		return false
	}
	reply, err := replica.ParseReply(receipt.Entry)
	return err == nil && uint64(reply.Waiver) > m.mark.Waiver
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
	key := r.Write.Key
	newest, err := m.newestVersion(ctx, key)
	if err != nil {
		return err
	}
	log, err := m.readIntents(ctx, key)
	if err != nil {
		return err
	}
	this := origin{m.Charter.Union(), m.sectionOf(key).Waiver(), r.Revision}
	present, imported, err := m.standsFor(ctx, log, newest)
	if err != nil {
		return err
	}
	forced, same := m.overwrites(key, newest), leftAs(newest, r)
	// Another import's write may be on its way. Only a new version stops it, and a delete of an absent key makes none.
	threatened := same && log.awaitsOlder(newest, this)
	mayWrite := forced || imported && m.replaces() && this.follows(present)
	if newest == nil { // an import may have found it as a later delete would leave it
		mayWrite = forced || !threatened && (!imported || !present.exportedAfter(this))
	}
	if mayWrite && (!same || threatened && r.Write.Op == replica.Put) {
		return m.write(ctx, r, this, newest, log)
	}
	if same && (mayWrite || imported && this.exportedAfter(present)) {
		// The version now stands for this record too, so that none in between follows it.
		err = m.seal(ctx, log, newest, this)
	} else if imported {
		err = m.seal(ctx, log, newest, present)
	}
	if err != nil {
		return err
	}
	if same { // another import may have written and sealed between the two reads, which leaves nothing pending
		if now, err := m.newestVersion(ctx, key); err != nil {
			return err
		} else if linkTo(now) != linkTo(newest) {
			return &gateway.Problem{Outcome: gateway.Conflict}
		}
	}
	// With Overwrite the threat is told only once, as an interrupted import leaves its intent for ever.
	if same && (!threatened || forced && present == this) {
		m.count(&m.mark.Tally.Same)
	} else {
		m.leaveAlone(key)
	}
	return nil
}

func (m *importer) leaveAlone(key []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := &m.mark.Tally
	if t.Kept++; len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, string(key))
	}
}

// overwrites reports whether the import may take a key's newest version for its own, whoever wrote it.
func (m *importer) overwrites(key []byte, newest *replica.Version) bool {
	return m.mark.Overwrites && (newest == nil || newest.Revision <= m.mark.Began[m.target.ShardOf(wire.Sum(key))])
}

// write logs the intent to write a record after its key's newest version, and then does so if that is still the newest.
func (m *importer) write(ctx context.Context, r record, this origin, newest *replica.Version, log intentLog) error {
	q := replica.Request{Op: r.Write.Op, Client: m.target.Named(m.self).ID, Key: r.Write.Key, If: true, Value: r.Write.Value}
	after := linkTo(newest)
	if q.Expect = after.Revision; newest == nil || newest.Write.Op == replica.Delete {
		q.Expect += replica.StillAbsent
	}
	next := intent{m.nameOfRequest(after, &q), nameOfVersion(newest), this}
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
	header, _, err := m.try(ctx, method, gateway.KeyPath+url.PathEscape(string(q.Key)), http.Header{"If-Match": {gateway.ETag(q.Expect)}}, r.value)
	if err == nil {
		revision, _ := gateway.ParseETag(header.Get("ETag"))
		err = m.retry(ctx, func(ctx context.Context) error { return m.sealWritten(ctx, q.Key, revision, next) })
	}
	if err == nil {
		m.count(done)
	}
	return err
}

// sealWritten seals the intent of a write that this import has made at a revision, unless the key has been written again.
func (m *importer) sealWritten(ctx context.Context, key []byte, revision uint64, pending intent) error {
	made, err := m.newestVersion(ctx, key)
	if err != nil || made == nil || made.Revision != revision || m.nameOfRequest(made.OfKey, &made.Write) != pending.write {
		return err
	}
	log, err := m.readIntents(ctx, key)
	if err != nil {
		return err
	}
	// Another import may since have taken it for a later record with the same value.
	for _, name := range []wire.Hash{pending.write, nameOfVersion(made)} {
		if other, found := log.find(name); found && other.exportedAfter(pending.record) {
			pending.record = other
		}
	}
	return m.seal(ctx, log, made, pending.record)
}
