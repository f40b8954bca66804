package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// heavyLedger returns entries that go on from a point, each with as many bytes of values as it may have.
// Their time is an hour ahead, so no member takes them. They share one value, and cost the rogue next to nothing.
func (r *Rogue) heavyLedger(in *epoch.Certified, after reference.Point, length int) (entries []*reference.Entry) {
	value := reference.NewValue(evidence.Salt{}, make([]byte, reference.MaxValue/4))
	put := reference.Request{Op: reference.Put, Key: []byte("heavy")}
	put.SetValue(value)
	puts := reference.MaxValues / len(value)
	for range length {
		e := &reference.Entry{
			Shard: in.Shard, Index: after.Index + 1, Prev: after.Hash,
			Time: reference.TimeOf(r.setup.Wall().Add(time.Hour)), Charter: r.charter().Version(), CharterHash: r.charter().Hash(), Era: in.Era,
			Requests: slices.Repeat([]reference.Request{put}, puts), Values: slices.Repeat([]reference.Value{value}, puts),
		}
		entries, after = append(entries, e), e.Point()
	}
	return entries
}

// heavyOffers sends the followers of each shard that it leads one heavy entry in each tick, in place of the Node's.
func heavyOffers(r *Rogue) conduct {
	const length = 10
	abandoned := make([]uint64, len(r.seats)) // the epoch of each shard
	return conduct{lead: func(o offer) bool {
		s := &r.seats[o.vouch.Shard]
		if abandoned[o.vouch.Shard] != o.vouch.Epoch && s.leads() && o.isNew {
			abandoned[o.vouch.Shard], r.struck = o.vouch.Epoch, true
			for i, e := range r.heavyLedger(s.epoch, o.entry.Before(), length) {
				v := epoch.Vouch{Shard: e.Shard, Epoch: o.vouch.Epoch, Point: e.Point(), NeedsNonce: true}
				r.after(time.Duration(i)*server.TickEvery, func() { r.out.Lead(o.followers, e, v) })
			}
		}
		return abandoned[o.vouch.Shard] == o.vouch.Epoch
	}, say: withhold[*epoch.Successor](r), send: without[*frame.Propose]}
}

// endlessLedger has epochs closed, says in each that it is at the end of a very long ledger, and supplies that to whoever asks.
func endlessLedger(r *Rogue) conduct {
	const length = 64
	ledgers, quarrel := make([][]*reference.Entry, len(r.seats)), r.quarrel().hear
	return conduct{
		say: rewrite(func(report *closing.Report) {
			if s := &r.seats[report.Shard]; report.Is(closing.HasEnd) && s.epoch != nil {
				if l := ledgers[report.Shard]; l == nil || l[0].Before() != report.End {
					ledgers[report.Shard] = r.heavyLedger(s.epoch, report.End, length)
				}
				report.End = ledgers[report.Shard][length-1].Point()
			}
		}),
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			w, ok := f.(*frame.Want)
			if !ok {
				return quarrel(from, f)
			}
			i := slices.IndexFunc(ledgers[w.Shard], func(e *reference.Entry) bool { return e.Point() == w.To })
			if i < 0 {
				return f
			}
			r.setup.Send(from, &frame.Supply{Shard: w.Shard, ID: w.ID, Urgent: w.Urgent, Entries: ledgers[w.Shard][i : i+1]})
			r.struck = true
			return nil
		},
	}
}
