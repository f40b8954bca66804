package transfer

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"

	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Nothing in a write says that an import made it: values recur, and programs use the same clients and conditions. So an import
// logs each write ahead, as an *intent*, in a record of its own for each key. A version is an import's if an intent names it, and
// otherwise it is taken for a user's. Intents that are deleted, or lost in a restore, can therefore only cause a key to be left alone.
//
// An intent is *pending* until its write has been made, and names a request. It is then *sealed*, and names that very version by its hash.
// A restore lets anybody make the same request again, so only sealed intents count after a waiver or a restore.
//
//	file   = "ledgerwatch import intents 2\n" list of intent, newest first
//	intent = write[32] after[32] union[32] waiver revision

const (
	intentsPrefix = export.ReservedPrefix + "intents/"
	intentsMagic  = "ledgerwatch import intents 2\n"
	// maxIntents is how many are kept for a key. The earlier ones count after a restore has taken that key back.
	maxIntents = 32
)

func intentsKey(key []byte) []byte { return []byte(intentsPrefix + wire.Sum(key).String()) }

// An intent says that a write, if it is ever made, stands for a record.
type intent struct {
	write  wire.Hash // see nameOfRequest and nameOfVersion
	after  wire.Hash // the name of the version that it follows, or zero once it is sealed
	record origin
}

// An origin is where a record comes in its key's history in the exported union.
type origin struct {
	union wire.Hash
	// waiver is the last that its shard knew of when it was exported. After one, revisions may be given out again.
	waiver   uint32
	revision uint64
}

// follows reports whether a record is known to be newer than another.
func (o origin) follows(other origin) bool {
	return o.union == other.union && o.waiver >= other.waiver && o.revision > other.revision
}

// exportedAfter reports whether a record comes from a later state of the same union than another.
func (o origin) exportedAfter(other origin) bool {
	return o.union == other.union && cmp.Or(cmp.Compare(o.waiver, other.waiver), cmp.Compare(o.revision, other.revision)) > 0
}

// nameOfRequest names a write by all that is known before it is sent, and by the importing union's last waiver or restore.
func (m *importer) nameOfRequest(after replica.Link, q *replica.Request) wire.Hash {
	known := replica.Request{Op: q.Op, Client: q.Client, Key: q.Key, If: q.If, Expect: q.Expect, Value: q.Value}
	return wire.Sum(known.AppendBody(after.Append(wire.AppendUint(nil, m.mark.Waiver))))
}

// nameOfVersion names a version by its hash, which a restore does not give out again. Nil has a name too, for a key that was never written.
func nameOfVersion(v *replica.Version) wire.Hash { return wire.Sum(linkTo(v).Append(nil)) }

func linkTo(v *replica.Version) replica.Link {
	if v == nil {
		return replica.Link{}
	}
	return v.Link()
}

// An intentLog is a key's intents, as they were read.
type intentLog struct {
	key      []byte // of the record that holds them
	revision uint64
	intents  []intent
}

// readIntents believes only a client that may write the key, which could as well replace that key itself.
func (m *importer) readIntents(ctx context.Context, key []byte) (intentLog, error) {
	log := intentLog{key: intentsKey(key)}
	held, err := m.read(ctx, log.key)
	if writer := m.target.Named(held.writer); writer != nil && m.target.May(writer.ID, true, key) {
		log.intents = parseIntents(held.value)
	}
	log.revision = held.revision
	return log, err
}

// parseIntents returns nil if the file is damaged.
func parseIntents(file []byte) []intent {
	body, ok := bytes.CutPrefix(file, []byte(intentsMagic))
	r := wire.NewReader(body)
	intents := wire.ReadList(r, maxIntents, func(i *intent, r *wire.Reader) {
		i.write, i.after, i.record = r.Hash(), r.Hash(), origin{r.Hash(), r.Uint32(), r.Uint()}
	})
	if !ok || r.Done() != nil {
		return nil
	}
	return intents
}

func (i *intent) append(b []byte) []byte {
	b = append(append(append(b, i.write[:]...), i.after[:]...), i.record.union[:]...)
	return wire.AppendUint(wire.AppendUint(b, i.record.waiver), i.record.revision)
}

// find returns the record that a write stands for, if it is an import's.
func (l intentLog) find(write wire.Hash) (record origin, found bool) {
	if i := slices.IndexFunc(l.intents, func(i intent) bool { return i.write == write }); i >= 0 {
		return l.intents[i].record, true
	}
	return record, false
}

// awaitsOlder reports whether a write of an older record than this may yet follow a version.
func (l intentLog) awaitsOlder(v *replica.Version, this origin) bool {
	name := nameOfVersion(v)
	return slices.ContainsFunc(l.intents, func(i intent) bool { return i.after == name && this.exportedAfter(i.record) })
}

// standsFor returns the record that a version, which may be nil, stands for, if it is an import's.
func (m *importer) standsFor(ctx context.Context, l intentLog, v *replica.Version) (record origin, imported bool, err error) {
	if record, imported = l.find(nameOfVersion(v)); imported || v == nil {
		return record, imported, nil
	}
	if record, imported = l.find(m.nameOfRequest(v.OfKey, &v.Write)); imported {
		err = m.checkNoWaiver(ctx)
	}
	return record, imported, err
}

// seal logs that a version, which may be nil, stands for a record. No other write can follow the one before it, so those intents go.
func (m *importer) seal(ctx context.Context, l intentLog, v *replica.Version, record origin) error {
	if v != nil {
		before := wire.Sum(v.OfKey.Append(nil))
		l.intents = slices.DeleteFunc(slices.Clone(l.intents), func(i intent) bool { return i.after == before })
	}
	return m.logIntent(ctx, l, intent{write: nameOfVersion(v), record: record})
}

// logIntent stores an intent, unless it is there. Its outcome is Conflict if the log has changed since it was read.
func (m *importer) logIntent(ctx context.Context, l intentLog, next intent) error {
	if slices.Contains(l.intents, next) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(l.intents), func(i intent) bool { return i.write == next.write })
	file := wire.AppendList([]byte(intentsMagic), append([]intent{next}, others[:min(len(others), maxIntents-1)]...), (*intent).append)
	_, _, err := m.try(ctx, http.MethodPut, gateway.KeyPath+url.PathEscape(string(l.key)), http.Header{"If-Match": {gateway.ETag(l.revision)}}, file)
	return err
}
