package witness

import (
	"cmp"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
)

// examineAnswer checks the record in an answer whose ledger is here. Most that clients hand in are true, and have only
// met a write. So it first looks among the key's versions, and replays only if those do not bear the answer out.
func (w *Witness) examineAnswer(c *store.Copy, r *record, v *epoch.SignedVouch, read *reference.Request) {
	record, isKnown := recordAt(c, read.Key, v.Point)
	if isKnown && epoch.RecordHash(&record) == v.Answer.Record || c.Ran().Index == 0 {
		return
	}
	start, _ := startFor(c, v, w.othersBy(c, r, v))
	w.prepare(loop.Own, c, cmp.Or(start, v).Checkpoint.Index, v.Point, func() {
		if p, err := evidence.NewWrongResult(w.cfg.Checker, v, start, evidence.Asked{Entries: store.Bare{Copy: c}, Read: read}, c.Nodes); err == nil {
			w.submit(p, nil)
		} else if isKnown && v.Point.Index > c.Floor().Index {
			w.cfg.Docket.Challenge(v, read)
		}
	})
}

// recordAt returns the record that a key had at a point, if few versions have followed.
func recordAt(c *store.Copy, key []byte, at reference.Point) (record reference.Record, isKnown bool) {
	records := c.Records()
	if records == nil || !c.Has(at) || c.Ran().Index < at.Index {
		return record, false
	}
	record, err := records.Lookup(key)
	if record.Index <= at.Index {
		return record, err == nil
	}
	link := record.Link()
	for range mostVersions {
		found := c.History(key, link, 1)
		if len(found) == 0 {
			break
		}
		v, _ := reference.ParseVersion(found[0]) // the store has just parsed it
		if link = v.OfKey; v.Index <= at.Index {
			return v.Record(), true
		}
	}
	return reference.Record{}, link.Revision == 0
}
