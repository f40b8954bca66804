package archive

import (
	"slices"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A draft is a run of one shard's entries, encoded for a section, that awaits a receipt.
type draft struct {
	from    reference.Point
	running wire.Hash // before the first entry
	body    []byte
	keys    []byte
	entries []drafted
	room    int // that the next body is likely to need
}

// drafted is what a draft knows of an entry, in case a section ends there.
type drafted struct {
	point            reference.Point
	clock            reference.Time
	running          wire.Hash
	path             merkle.Path
	bodyEnd, keysEnd int
	hasWrites        bool
}

// add takes an entry that has been run. One that was run before takes the place of those from its index on, and any other
// that does not follow begins the draft anew. So does one with versions under earlier rules, which no later receipt proves.
func (d *draft) add(r store.Replayed) {
	e, o := r.Entry, r.Outcome
	isUnprovable := len(o.Changes) > 0 && o.Running == o.RunningBefore
	if d.keepThrough(e.Before()); isUnprovable {
		*d = draft{}
		return
	}
	if len(d.entries) == 0 {
		d.from, d.running, d.body = e.Before(), o.RunningBefore, slices.Grow(d.body, d.room)
	}
	d.body = wire.AppendCount(e.AppendWhole(d.body), len(o.Changes))
	for i := range o.Changes {
		change := &o.Changes[i]
		value := change.Sum
		if value == nil && change.Record.Exists() && change.Record.Position >= reference.MaxRequests {
			value = r.Value(change)
		}
		d.body = wire.AppendBytes(wire.AppendBytes(d.body, change.Version), value)
		d.keys = appendFingerprint(d.keys, reference.RecordKey(change.Key))
	}
	d.entries = append(d.entries, drafted{o.Point, o.Clock, o.Running, o.SummaryPath(), len(d.body), len(d.keys), hasWrites(e, len(o.Changes))})
}

func hasWrites(e *reference.Entry, versions int) bool {
	for i := range e.Requests {
		if !e.Requests[i].IsRead() {
			return true
		}
	}
	return versions > 0
}

// through returns the entries up to a point, or none if the draft lacks that.
func (d *draft) through(p reference.Point) []drafted {
	if n := p.Index - d.from.Index; p.Index > d.from.Index && n <= uint64(len(d.entries)) && d.entries[n-1].point == p {
		return d.entries[:n]
	}
	return nil
}

func (d *draft) keepThrough(p reference.Point) {
	var last drafted
	if d.entries = d.through(p); len(d.entries) > 0 {
		last = d.entries[len(d.entries)-1]
	}
	d.body, d.keys = d.body[:last.bodyEnd], d.keys[:last.keysEnd]
}

func anyWrites(entries []drafted) bool {
	return slices.ContainsFunc(entries, func(e drafted) bool { return e.hasWrites })
}

// epochOf returns the epoch with which a receipt begins.
func epochOf(f *store.Final) (e epoch.Epoch) {
	e.Read(wire.NewReader(f.Proof))
	return e
}

// cut takes out the section that ends at a receipt. It returns nil if the draft lacks that entry.
func (d *draft) cut(f *store.Final) *parcel {
	entries := d.through(f.Point)
	if entries == nil {
		return nil
	}
	e, last := epochOf(f), entries[len(entries)-1]
	lead := last.path.Append(append(wire.AppendUint(wire.AppendBytes(nil, f.Proof), last.clock), d.running[:]...))
	p := &parcel{
		block: block{kind: kindSection, shard: e.Shard, era: e.Era, epoch: e.Number, from: d.from, to: f.Point},
		body:  [2][]byte{lead, d.body[:last.bodyEnd]}, keys: d.keys[:last.keysEnd],
		points: make([]reference.Point, len(entries)),
	}
	for i := range entries {
		p.points[i] = entries[i].point
	}
	rest := draft{from: f.Point, running: last.running, entries: slices.Delete(d.entries, 0, len(entries)), room: min(last.bodyEnd/4*5, mostRoom)}
	if len(rest.entries) > 0 {
		rest.body, rest.keys = append(make([]byte, 0, rest.room), d.body[last.bodyEnd:]...), slices.Clone(d.keys[last.keysEnd:])
	}
	for i := range rest.entries {
		rest.entries[i].bodyEnd -= last.bodyEnd
		rest.entries[i].keysEnd -= last.keysEnd
	}
	*d = rest
	return p
}

// mostRoom bounds what a draft takes before it needs it.
const mostRoom = 1 << 20
