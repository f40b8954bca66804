package witness

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Doubted tells a client which of other members' answers and results this server's own copy bears out. It replays nothing.
//
// Doubts have a share of time of their own. Behind replays they would be late, and the client would then hand them in, to be replayed too.
func (w *Witness) Doubted(from transport.Peer, f *frame.Doubts) {
	w.lookUps.add(lane{member: from.Member, cause: doubts}, task{id: wire.Sum(wire.AppendUint(nil, f.ID)), bytes: frame.Size(f), do: func() {
		reply := &frame.BorneOut{ID: f.ID, Findings: make([]frame.Finding, len(f.Doubts))}
		for i := range f.Doubts {
			w.lookUps.pause()
			reply.Findings[i] = w.find(from.Member, &f.Doubts[i])
		}
		w.cfg.Send(from, reply)
	}})
}

func (w *Witness) find(asker charter.ID, d *frame.Doubt) frame.Finding {
	union := w.cfg.Checker.Charter()
	home := union.Home(d.Shard)
	isConcerned := len(w.shards[d.Shard]) > 0 || slices.Contains(home[:], w.cfg.Self.Server)
	if !isConcerned || len(d.Key) > 0 && !union.May(asker, charter.Read, d.Key) {
		return frame.CannotTell
	}
	c := w.cfg.Store.Copy(d.Shard)
	at, isKnown := c.PointAt(d.Index)
	var own wire.Hash
	switch {
	case !d.IsOfEntry && len(d.Key) == 0: // a stand-in's answer has only its ledger
	case c.Ran().Index < d.Index:
		return frame.NotYet
	case !isKnown:
	case d.IsOfEntry:
		own, _, isKnown = c.ResultsAt(at)
	default:
		var record reference.Record
		record, isKnown = recordAt(c, d.Key, at)
		own = epoch.RecordHash(&record)
	}
	switch {
	case isKnown && d.Gist != frame.Gist(at, own):
		return frame.Refuted
	case !isKnown || len(d.Key) > 0 && c.MayHaveBeenPending(d.Key, d.Index):
		return frame.CannotTell
	}
	return frame.Confirmed
}
