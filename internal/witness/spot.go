package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
)

// spotChecks is a server's part in the checks that outside witnesses make: see [dispute.SpotEvery].
type spotChecks struct {
	paid uint64 // the count of data bytes when it last asked for one
	// As an outside witness: the servers being checked, and when each member may next ask.
	busy map[charter.ID]bool
	next map[charter.ID]time.Duration
}

// Spot asks an outside witness to check a random stream, if this server has sent enough data since it last did.
func (w *Witness) Spot(dataSent uint64) {
	if dataSent < w.spot.paid+dispute.SpotEvery || len(w.audits) == 0 {
		return
	}
	w.spot.paid = dataSent
	a := w.audits[w.World.Random()%uint64(len(w.audits))]
	if outside := w.charter().Outside(a.shard.id); a.present() && a.verified.tip() != nil && len(outside) > 0 {
		w.send(outside[w.World.Random()%uint64(len(outside))], &frame.Tip{Why: frame.ToSpot, Authenticator: a.verified.tip().last.authenticator()})
	}
}

// spotCheck audits the one segment that holds an authenticator. Any proof that comes of it goes to the tracker by itself.
func (w *Witness) spotCheck(from charter.ID, a *chain.Authenticator) {
	accused, now := a.Stream.Server, w.World.Now()
	_, seated := w.charter().SeatOf(a.Stream.Shard, from)
	entitled := seated || !w.isServer(from)
	checks := w.isOutside(a.Stream.Shard) || w.standsIn(a.Stream.Shard)
	if tooSoon := w.spot.busy[accused] || now < w.spot.next[from]; tooSoon || !entitled || !checks {
		return
	}
	w.spot.busy[accused], w.spot.next[from] = true, now+spotEvery
	ch := &evidence.Challenge{Accused: accused, Shard: a.Stream.Shard, Audit: &evidence.AuditDemand{Target: *a, From: a.Position - 1}}
	w.Disputes.Ask(ch, func(*evidence.Answer, evidence.Outcome) { delete(w.spot.busy, accused) })
}

// standsIn reports whether this server may audit a shard in place of one of its holders that is shunned.
func (w *Witness) standsIn(shard charter.Shard) bool {
	seats := w.charter().Seats(shard)
	return slices.ContainsFunc(seats[:], func(id charter.ID) bool {
		return w.Disputes.Shunned(id) && slices.Contains(w.charter().StandIns(shard, id), w.Signer.Member)
	})
}
