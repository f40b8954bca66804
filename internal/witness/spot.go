package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

type spotCheck struct {
	paid uint64 // the count of data bytes at the last tip
	// As an outside witness: the servers being checked, and when each tipper is next heard.
	busy map[charter.ID]bool
	next map[charter.ID]time.Duration
}

// Spot tips off an outside witness about a random stream, if this server has sent
// enough data since it last did.
func (w *Witness) Spot(dataSent uint64) {
	if dataSent < w.spot.paid+dispute.SpotEvery || len(w.tracks) == 0 {
		return
	}
	w.spot.paid = dataSent
	if t := w.tracks[w.World.Random()%uint64(len(w.tracks))]; t.shard != nil && t.confirmed.position > t.released {
		outside := w.Checker.Charter().Outside(t.stream.Shard)
		to := outside[w.World.Random()%uint64(len(outside))]
		w.World.Send(transport.Peer{Member: to}, &frame.Tip{Why: frame.ToSpot, Authenticator: t.confirmed.authenticator()})
	}
}

// spotCheck audits the one segment that holds an authenticator. Any proof that
// comes of it goes to the docket by itself.
func (w *Witness) spotCheck(from charter.ID, a *chain.Authenticator) {
	accused, now := a.Stream.Server, w.World.Now()
	c := w.Checker.Charter()
	if _, resident := c.SeatOf(a.Stream.Shard, from); !resident && c.Member(from).Server || !w.isOutside(a.Stream.Shard) || w.spot.busy[accused] || now < w.spot.next[from] {
		return
	}
	if w.spot.busy == nil {
		w.spot.busy, w.spot.next = map[charter.ID]bool{}, map[charter.ID]time.Duration{}
	}
	w.spot.busy[accused], w.spot.next[from] = true, now+time.Second
	ch := &evidence.Challenge{Accused: accused, Shard: a.Stream.Shard, Audit: &evidence.AuditDemand{Target: *a, From: a.Position - 1}}
	w.Docket.Ask(ch, func(*evidence.Answer, evidence.Outcome) { delete(w.spot.busy, accused) })
}
