package witness

import (
	"slices"

	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// Supply gives an auditor or an outside witness an excerpt of the ledger, if it may see the shard's keys.
func (w *Witness) Supply(to transport.Peer, ask *frame.ExcerptAsk) {
	if !docket.MaySee(w.cfg.Checker.Charter(), to.Member, ask.Shard) {
		w.cfg.Send(to, &frame.Excerpt{ID: ask.ID})
		return
	}
	w.work.add(lane{member: to.Member, cause: excerpt}, task{id: wire.Sum(wire.AppendUint(nil, ask.ID)), do: func() { w.supply(to, ask) }})
}

func (w *Witness) supply(to transport.Peer, ask *frame.ExcerptAsk) {
	c := w.cfg.Store.Copy(ask.Shard)
	x, target := &frame.Excerpt{ID: ask.ID, Newest: c.Final().Index}, ask.Target
	lastStart := x.Newest
	if target == nil {
		next, _ := c.FinalAfter(ask.After)
		if x.End = receiptOf(next); x.End == nil {
			w.cfg.Send(to, x)
			return
		}
		target = x.End.Vouches.Agreed()
		lastStart = target.Point.Index - 1 // so that a walk along the ledger works out every state root
	}
	starts := slices.DeleteFunc(w.startsBefore(c, target, lastStart), func(f store.Final) bool { return !hasState(c, f.Checkpoint) })
	if len(starts) == 0 {
		w.cfg.Send(to, x)
		return
	}
	from := starts[0].Checkpoint
	w.prepare(loop.ForFirm(w.cfg.Checker.Charter().Member(to.Member).Firm), c, from.Index, target.Point, func(l past) {
		if s, err := proving.NewSegment(w.cfg.Checker, from, target, proving.Asked{Entries: l, Read: ask.Read}, c.Nodes(from)); err == nil {
			x.Start, x.Segment = receiptOf(starts[0]), s
		}
		w.cfg.Send(to, x)
	})
}
