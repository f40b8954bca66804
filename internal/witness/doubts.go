package witness

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// Doubted tells a client which of other members' answers this server's own copy bears out. It replays nothing.
func (w *Witness) Doubted(from transport.Peer, f *frame.Doubts) {
	w.work.add(lane{member: from.Member, cause: doubts}, task{id: wire.Sum(wire.AppendUint(nil, f.ID)), bytes: frame.Size(f), do: func() {
		reply := &frame.BorneOut{ID: f.ID, Flags: make([]bool, len(f.Doubts))}
		for i := range f.Doubts {
			w.work.pause()
			reply.Flags[i] = w.bearsOut(from.Member, &f.Doubts[i])
		}
		w.cfg.Send(from, reply)
	}})
}

func (w *Witness) bearsOut(asker charter.ID, d *frame.Doubt) bool {
	if len(w.shards[d.Shard]) == 0 {
		return false
	}
	c := w.cfg.Store.Copy(d.Shard)
	at, isHere := c.PointAt(d.Index)
	if !isHere || len(d.Key) == 0 {
		return isHere && d.Gist == frame.Gist(at, wire.Hash{})
	}
	if !w.cfg.Checker.Charter().May(asker, charter.Read, d.Key) {
		return false
	}
	record, isKnown := recordAt(c, d.Key, at)
	return isKnown && d.Gist == frame.Gist(at, epoch.RecordHash(&record)) && !c.MayHaveBeenPending(d.Key, d.Index)
}
