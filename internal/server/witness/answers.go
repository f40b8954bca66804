package witness

import (
	"cmp"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// examineAnswer checks the record in an answer whose ledger is here. Most that clients hand in are true, and have only
// met a write. So it first looks among the key's versions, and replays only if those do not bear the answer out.
func (w *Witness) examineAnswer(c *store.Copy, r *record, q *inquiry) {
	v, read := &q.vouch, q.read
	record, isKnown := recordAt(c, read.Key, v.Point)
	isTrue := isKnown && epoch.RecordHash(&record) == v.Answer.Record
	switch {
	case isTrue && !c.MayHaveBeenPending(read.Key, v.Point.Index):
		q.conclude()
		return
	case c.Ran().Index == 0:
		return
	}
	start, _ := startFor(c, v, w.othersBy(c, r, v))
	w.prepare(loop.Own, c, cmp.Or(start, v).Checkpoint.Index, v.Point, func(l past) {
		if p, err := proving.NewWrongResult(w.cfg.Checker, v, start, proving.Asked{Entries: l, Read: read}, c.Nodes); err == nil {
			w.submit(p, q.conclude)
		} else if !isTrue && (isKnown && v.Point.Index > c.Floor().Index || q.isBeforeFill(c)) {
			w.challengeInTurn(q, read)
		}
	})
}

// doubtedRead returns the read that a vouch answers from a ledger which is not here, unless the record is the one that the key had
// as far as this copy has that epoch. Only the signer can then bear the record out. It is nil for any other vouch.
func (w *Witness) doubtedRead(c *store.Copy, q *inquiry) *reference.Request {
	v := &q.vouch
	if !evidence.IsAnswerTo(&v.Vouch, q.read) || c.Ran().Index == 0 {
		return nil
	}
	index := min(v.Point.Index, c.Ran().Index)
	for _, s := range w.shards[v.Shard] {
		if s.epoch.Number > v.Epoch {
			index = min(index, s.epoch.Base.Index)
		}
	}
	at, isHere := c.PointAt(index)
	if record, isKnown := recordAt(c, q.read.Key, at); isHere && isKnown && epoch.RecordHash(&record) == v.Answer.Record {
		return nil
	}
	return q.read
}

// recordAt finds a key's record at some point, if that is recent or the versions are kept.
func recordAt(c *store.Copy, key []byte, at reference.Point) (record reference.Record, isKnown bool) {
	records := c.Records()
	if records == nil || !c.Has(at) || c.Ran().Index < at.Index {
		return record, false
	}
	now, err := records.Lookup(key)
	if now.Index <= at.Index {
		return now, err == nil
	}
	if record, isKnown = c.Overtaken(key, at.Index); isKnown {
		return record, true
	}
	next := c.VersionAfter(key, at.Index, now.Link())
	if next == nil {
		return record, false
	}
	found := c.History(key, next.OfKey, 1)
	if len(found) == 0 {
		return record, next.OfKey.Revision == 0
	}
	v, _ := reference.ParseVersion(found[0]) // the store has just parsed it
	return v.Record(), true
}
