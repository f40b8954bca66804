package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// An inquest seeks the proof for a copy that has diverged. It walks along each member's receipts in turn, from the last root that
// the copy has worked out, to the first that names another.
//
// Attack: two members sign a false state root beside a stand-in, while the third home server is away. Defence: that one meets the
// root as it catches up. The stand-in has kept their vouches for it and for the root before, which is all that a replay needs.
type inquest struct {
	shard  charter.Shard
	walks  int // that have begun
	nextAt time.Duration

	asked charter.ID
	id    uint64       // of the open question
	after uint64       // the index of the last receipt
	start *epoch.Final // the last whose root the copy has
}

func (w *Witness) tickInquests(now time.Duration) {
	for _, e := range w.epochs {
		if e == nil {
			continue
		}
		c := w.cfg.Store.Copy(e.Shard)
		if !c.Diverged() || c.AwaitsLaterRoot() {
			delete(w.inquests, e.Shard)
			continue
		}
		q := w.inquests[e.Shard]
		if q == nil {
			q = &inquest{shard: e.Shard}
			w.inquests[e.Shard] = q
		}
		if now >= q.nextAt {
			q.asked, q.start, q.after = e.Seats[q.walks%charter.Seats].Server, nil, max(c.CheckpointOf(c.Ran()).Index, 1)-1
			q.nextAt, q.walks = now+spotEvery<<min(q.walks/(2*charter.Seats), inquestSlows), q.walks+1
			w.askForReceipt(q)
		}
	}
}

func (w *Witness) askForReceipt(q *inquest) {
	if q.id = w.random(); !w.ignores(q.asked) {
		w.cfg.Send(transport.Peer{Member: q.asked}, &frame.ExcerptAsk{ID: q.id, Shard: q.shard, After: q.after})
	}
}

// walkOn takes the receipt in an excerpt, if an inquest has asked for it.
func (w *Witness) walkOn(from charter.ID, x *frame.Excerpt) {
	f := x.End
	if f == nil {
		return
	}
	q, point := w.inquests[f.Epoch.Shard], f.Vouches[0].Point
	if q == nil || q.id != x.ID || q.asked != from || point.Index <= q.after {
		return
	}
	c := w.cfg.Store.Copy(q.shard)
	if point.Index > c.Ran().Index+evidence.MaxEntries || !c.Has(point) || audit.CheckReceipt(w.cfg.Checker, q.shard, f) != nil {
		return
	}
	if q.after = point.Index; hasState(c, f.Vouches.Agreed().Checkpoint) {
		q.start = f
		w.askForReceipt(q)
		return
	}
	q.asked = 0
	for _, v := range f.Vouches {
		if q.start == nil || q.start.Epoch.Number != v.Epoch || !v.HasResults() || w.ignores(v.By.Seal.Server) {
			continue
		}
		seat := slices.Index(q.start.Epoch.Seats[:], v.By.Seal.Process)
		if seat < 0 {
			continue
		}
		start := &q.start.Vouches[seat]
		w.work.add(lane{member: v.By.Seal.Server, cause: contradiction}, task{id: wire.Sum(v.Append(nil)), do: func() {
			w.replay(c, &inquiry{vouch: v}, start, false)
		}})
	}
}
