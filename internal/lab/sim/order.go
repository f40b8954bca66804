package sim

import (
	"bytes"
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A place is where a call took effect.
type place struct {
	index    uint64
	position int
}

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.index, other.index), p.position-other.position)
}

// checkHistory demands that the shard's calls are linearizable.
//
// An outage leaves too many calls open at once to search for an order. So the final ledger proposes one, and an outcome for
// each write whose client learnt none. Package history judges that by its own model, so a wrong proposal can only fail.
func (l *ledger) checkHistory() {
	var answered, unknown []*call
	writes := map[wire.Hash]*call{}
	for _, c := range l.w.load.calls {
		switch {
		case c.ledger != l || c.Outcome == history.Refused:
		case c.Outcome == history.Unknown || l.hasUndone(c.claim):
			unknown = append(unknown, c)
		case c.Kind == reference.Get:
			answered = append(answered, c)
		default:
			answered, writes[c.request] = append(answered, c), c
		}
	}
	outcomes := l.replay(func(at place, o history.Operation, request wire.Hash, hasChanged bool) {
		if c := writes[request]; c != nil {
			c.place = at
			return
		}
		i := slices.IndexFunc(unknown, func(c *call) bool {
			return c.Key == o.Key && c.Kind == o.Kind && c.Value == o.Value && c.If == o.If && c.Expect == o.Expect
		})
		if hasChanged && i < 0 {
			l.w.breach(linearizable, "shard %d: entry %d applies a write that was refused, or never made", l.shard, at.index)
		} else if hasChanged {
			o.Call, o.Return = unknown[i].Call, l.w.now
			answered, unknown = append(answered, &call{Operation: o, place: at}), slices.Delete(unknown, i, i+1)
		}
	})
	for _, c := range answered {
		if c.Direct {
			c.place = placeOfDirectRead(c, answered)
		} else if c.Kind == reference.Get {
			c.place = l.placeOfRead(c, outcomes[c.point])
		}
	}
	slices.SortStableFunc(answered, func(a, b *call) int { return a.compare(b.place) })
	var h history.History
	for _, c := range answered {
		h.Operations = append(h.Operations, c.Operation)
	}
	if err := h.CheckInOrder(); err != nil {
		l.w.breach(linearizable, "%v", err)
	}
}

// placeOfRead puts the reads of entries that need no sync, which may not be in the final ledger, after the last entry that does.
func (l *ledger) placeOfRead(c *call, o *reference.Outcome) place {
	synced := l.lastSynced(c.point)
	if synced == c.point && o != nil {
		for i := range o.Results {
			if bytes.Equal(o.Encoded(i), c.result) {
				return place{synced.Index, i}
			}
		}
	}
	return place{synced.Index, reference.MaxRequests}
}

// replay runs the final ledger, and visits each write where it is decided.
func (l *ledger) replay(visit func(at place, o history.Operation, request wire.Hash, hasChanged bool)) map[reference.Point]*reference.Outcome {
	outcomes := map[reference.Point]*reference.Outcome{}
	replay, decided := l.synced(disk.NewMemory()), map[wire.Hash]bool{}
	for _, p := range l.line[1:] {
		e := l.entries[p]
		replay.Append(e, store.Note{})
		outcome := replay.Run()
		if outcome == nil {
			l.w.breach(serves, "shard %d: the final entry %d cannot be run", l.shard, p.Index)
			break
		}
		outcomes[p] = outcome
		l.accuseAnswers(replay)
		for i, r := range outcome.Results {
			q := &e.Requests[i]
			if q.IsRead() || q.Step != nil || !r.Status.Succeeded() || decided[r.Request] {
				continue
			}
			if decided[r.Request] = true; q.Era < l.eraAt(p.Index) {
				l.w.breach(distinctEras, "shard %d: entry %d applies a write of an earlier era", l.shard, p.Index)
			}
			visit(place{p.Index, i}, history.Operation{
				Kind: q.Op, Key: string(q.Key), Value: string(e.Values[i].Data()), If: q.If, Expect: q.Expect,
				Outcome: history.Answered, Found: r.Before != 0, Revision: r.Before, Index: r.Revision,
			}, r.Request, r.Changed())
		}
	}
	return outcomes
}

// eraAt returns the era in which an entry became final.
func (l *ledger) eraAt(index uint64) (era int) {
	for _, e := range l.epochs {
		if e.Base.Index < index {
			era = max(era, e.Era)
		}
	}
	return era
}
