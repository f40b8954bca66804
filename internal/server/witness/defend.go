package witness

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Defend answers a valid demand on this server. Everyone gets an acknowledgement at once. Those who may see a shard's keys then get the ledger.
func (w *Witness) Defend(from transport.Peer, d evidence.Demand) {
	union, id := w.cfg.Checker.Charter(), d.ID()
	reply := func(answer evidence.Item) {
		w.cfg.Send(from, &frame.Defence{ID: id, File: evidence.File(union, answer)})
	}
	reply(proving.NewAcknowledgement(w.cfg.Signer, d, nil))
	ch, ok := d.(*evidence.Challenge)
	if !ok || !docket.MaySee(union, from.Member, ch.Vouch.Shard) {
		return
	}
	w.work.add(lane{member: from.Member, cause: challenge}, task{id: wire.Sum(wire.AppendUint(id[:], from.Conn)), do: func() {
		c := w.cfg.Store.Copy(ch.Vouch.Shard)
		starts := w.startsBefore(c, &ch.Vouch.Vouch, c.Final().Index)
		after := ch.Vouch.Point.Index
		if len(starts) > 0 {
			after = starts[0].Checkpoint.Index
		}
		w.prepare(loop.Defence, c, after, ch.Vouch.Point, func(l past) {
			if answer := w.answer(l, ch, starts); answer != nil && w.cfg.Store.Err() == nil {
				reply(answer)
			}
		})
	}})
}

// startsBefore returns the last few receipts, up to an index, from whose checkpoints a vouch's entry may be replayed, newest first.
// Each is the last for its checkpoint. The zero one is the empty state.
func (w *Witness) startsBefore(c *store.Copy, v *epoch.Vouch, last uint64) (starts []store.Final) {
	const few = 3
	f, ok := store.Final{}, v.HasRun() || v.Claim != nil
	end := v.Point.Index
	if v.Answer != nil { // the read comes after the entry
		end++
	}
	shared := min(v.Checkpoint.Index, w.branchOf(c, v.Point))
	if ok && v.Point.Index > evidence.MaxEntries {
		f, ok = c.FinalAfter(v.Point.Index - evidence.MaxEntries - 1)
	}
	for ; ok && f.Index <= last && f.Checkpoint.Index < end && f.Checkpoint.Index <= shared; f, ok = c.FinalAfter(f.Index) {
		starts = slices.DeleteFunc(starts, func(earlier store.Final) bool { return earlier.Checkpoint == f.Checkpoint })
		starts = append(starts[max(0, len(starts)+1-few):], f)
	}
	slices.Reverse(starts)
	return starts
}

// branchOf returns the index after which the entries up to a point were set aside. A later checkpoint does not lead to them.
func (w *Witness) branchOf(c *store.Copy, p reference.Point) uint64 {
	for !c.Has(p) {
		e := w.pastOf(c).Find(p)
		if e == nil {
			break
		}
		p = e.Before()
	}
	return p.Index
}

// answer returns the ledger behind a vouch, or the reason why the server need not have it, or else admits that it is lost.
// It returns nil if the ledger is here, but is more than an answer can hold.
func (w *Witness) answer(l past, ch *evidence.Challenge, starts []store.Final) evidence.Item {
	c, v, isTooLarge := l.Copy, &ch.Vouch, false
	if e := l.Find(v.Point); e != nil && !v.HasResults() && v.Claim == nil && ch.Get == nil {
		return &evidence.Answer{Entry: e}
	}
	if f, _ := c.FinalAfter(v.Point.Index - 1); v.Claim != nil && f.Point == v.Point && f.Checkpoint == v.Checkpoint {
		return &evidence.Answer{Final: receiptOf(f)}
	}
	for _, f := range starts {
		s, err := proving.NewSegment(w.cfg.Checker, f.Checkpoint, &v.Vouch, proving.Asked{Entries: l, Read: ch.Get}, c.Nodes(f.Checkpoint))
		if err == nil {
			return &evidence.Answer{Segment: s, Final: receiptOf(f)}
		}
		isTooLarge = isTooLarge || errors.Is(err, evidence.ErrTooLarge)
	}
	if a := w.truncation(c, ch); a != nil {
		return a
	}
	if e := w.cfg.DeletedIn(v.Shard); e != nil && e.Number > v.Epoch && w.cfg.IsHeirOf(v.By.Seal.Incarnation) {
		return proving.NewAcknowledgement(w.cfg.Signer, ch, e)
	}
	if a := w.opening(l, ch); a != nil {
		return a
	}
	if isTooLarge {
		return nil
	}
	return &evidence.Answer{Loss: proving.NewLoss(w.cfg.Signer, w.cfg.Self.Incarnation, v)}
}

// opening returns the answer for the first entry of an epoch, or nil.
func (w *Witness) opening(l past, ch *evidence.Challenge) *evidence.Opening {
	in, entry := w.keptEpoch(ch.Vouch.Shard, ch.Vouch.Epoch), l.Find(ch.Vouch.Point)
	if in == nil || entry == nil {
		return nil
	}
	a := &evidence.Opening{Epoch: *in, Entry: *entry}
	if _, err := a.Settle(w.cfg.Checker, ch); err != nil {
		return nil
	}
	return a
}

// truncation returns the answer that the ledger was old enough to be dropped, or nil if it was not.
func (w *Witness) truncation(c *store.Copy, ch *evidence.Challenge) *evidence.Answer {
	index, limits := ch.Vouch.Point.Index, w.cfg.Checker.Charter().Limits()
	now := max(reference.TimeOf(w.cfg.Wall()), c.Clock()) // its own clock may have gone back since
	for f, ok := c.FinalAfter(index - 1); ok; f, ok = c.FinalAfter(f.Index) {
		receipt, nodes := receiptOf(f), c.Nodes(f.Checkpoint)
		if f.Checkpoint.Index < index || receipt == nil || nodes == nil {
			continue
		}
		a, err := proving.NewTruncatedAnswer(w.cfg.Checker, receipt, nodes)
		if err != nil {
			return nil
		}
		if s, err := a.Settle(w.cfg.Checker, ch); err != nil || s.NotBefore.Sub(now.Wall()) > limits.Patience/2 {
			return nil
		}
		return a
	}
	return nil
}
