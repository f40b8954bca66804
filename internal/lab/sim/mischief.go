package sim

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// loot is what the rogue firms have been sent by honest members. They pool it, and
// their clients, which also work like any other, make mischief with it.
type loot struct {
	receipts []evidence.Receipt // of replies, and of messages between replicas
	frames   []frame.Frame      // challenges, answers, pleas, tips and releases
	requests []*frame.Requests  // the rogue clients' own
}

// maxLoot bounds each kind. Beyond it a new item takes a random one's place, so
// some stay until long after their segments are dropped.
const maxLoot = 256

func hoard[T any](w *world, list *[]T, item T) {
	if len(*list) < maxLoot {
		*list = append(*list, item)
	} else if w.chance(0.2) {
		(*list)[w.rand.IntN(maxLoot)] = item
	}
}

func (w *world) plunder(to *member, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Parcel:
		if len(f.Items) > 0 {
			i := w.rand.IntN(len(f.Items))
			receipt := evidence.Receipt{Authenticator: f.Seal.Authenticator(i)}
			if len(f.Items[i].Entry) <= evidence.MaxReply {
				receipt.Entry = f.Items[i].Entry
			}
			hoard(w, &w.loot.receipts, receipt)
		}
	case *frame.Evidence:
		if ch, ok := f.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Accused == to.ID {
			w.coverUp(ch)
		}
		if f.Guilt == nil {
			hoard(w, &w.loot.frames, frame.Frame(f))
		}
	case *frame.Plea, *frame.Tip, *frame.Releases:
		hoard(w, &w.loot.frames, f)
	}
}

// coverUp has a second rogue answer for the first, with its own release twice over.
func (w *world) coverUp(ch *evidence.Challenge) {
	for _, m := range w.servers {
		if m.rogue && m.ID != ch.Accused && m.process != nil {
			release := evidence.NewRelease(m.signer(), ch.Audit.Target.Stream, chain.MaxPosition-1)
			answer := &evidence.Answer{Challenge: ch.ID(), Releases: []evidence.Release{release, release}}
			m.process.send(frame.Outgoing{To: transport.Peer{Member: ch.Origin}, Frame: &frame.Evidence{Item: answer}})
		}
	}
}

// meddle sends one frame that no honest client would.
func (p *process) meddle() {
	w, l := p.w, &p.w.loot
	if len(l.receipts) == 0 {
		return
	}
	receipt := pick(w, l.receipts...)
	a := receipt.Authenticator
	to := pick(w, pick(w, w.servers...), pick(w, w.seats(a.Stream.Shard)...), pick(w, w.seats(a.Stream.Shard)...))
	var f frame.Frame
	switch w.rand.IntN(7) {
	case 0:
		sighting := frame.Sighting{Stream: a.Stream, Positions: []uint64{pick(w, 0, 1, a.Position), a.Position + pick[uint64](w, 0, 1, 1<<40)}}
		sighting.Stream.Incarnation[0] ^= pick[byte](w, 0, 0, 1)
		f = &frame.Report{Salt: w.rand.Uint64(), Streams: []frame.Sighting{sighting}}
	case 1:
		receipt.Entry = pick(w, receipt.Entry, receipt.Entry, pick(w, l.receipts...).Entry)
		receipt.Authenticator.Digest = pick(w, a.Digest, a.Digest, wire.Sum(receipt.Entry))
		f = &frame.Receipts{Receipts: []evidence.Receipt{receipt}}
	case 2:
		f = &frame.Tip{Why: pick(w, frame.ToCompare, frame.ToSpot, frame.ToRelease), Authenticator: a}
	case 3, 4:
		ch := &evidence.Challenge{Accused: a.Stream.Server, Shard: a.Stream.Shard, Audit: &evidence.AuditDemand{
			Target: a, From: pick(w, 0, a.Position-1, w.rand.Uint64N(a.Position), a.Position, a.Position+1<<20),
			Owed: pick(w, nil, nil, &receipt, new(pick(w, l.receipts...))),
		}}
		ch.Sign(p.signer())
		f = &frame.Evidence{Item: ch}
	case 5:
		if len(l.frames) == 0 {
			return
		}
		f = pick(w, l.frames...)
	default:
		if len(l.requests) == 0 {
			return
		}
		old := pick(w, l.requests...)
		f, to = &frame.Requests{Calls: slices.Clone(old.Calls[:1])}, pick(w, w.seats(old.Calls[0].Shard)...)
	}
	w.count("frames of mischief")
	p.send(frame.Outgoing{To: transport.Peer{Member: to.ID}, Frame: f})
}
