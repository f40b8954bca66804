package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// spots is a server's part in spot checks.
//
// Attack: two members vouch for false results while the third is a stand-in, which runs nothing. Defence: each member
// and each client now and then shows a receipt to a server outside the epoch, which has one of the signers bear it out.
type spots struct {
	paid   uint64       // the data that this server had sent when it last asked for one
	checks []*spotCheck // that it has begun within spotEvery, oldest first
}

type spotCheck struct {
	id   uint64
	firm charter.Firm // that asked for it
	*frame.Spot
	asked    *epoch.SignedVouch // that of the member which is to supply the excerpt
	ends     time.Duration
	answered bool
}

func (w *Witness) random() uint64 {
	var b [8]byte
	w.cfg.Random(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// draw returns one of the elements that fit, at random.
func draw[T any](w *Witness, list []T, fits func(T) bool) (one T, ok bool) {
	list = slices.DeleteFunc(slices.Clone(list), func(x T) bool { return !fits(x) })
	if len(list) == 0 {
		return one, false
	}
	return list[w.random()%uint64(len(list))], true
}

func (w *Witness) tickSpots(now time.Duration) {
	s := &w.spots
	for ; len(s.checks) > 0 && now >= s.checks[0].ends; s.checks = s.checks[1:] {
		if check := s.checks[0]; !check.answered {
			w.cfg.Docket.Challenge(check.asked, check.Read)
		}
	}
	if sent := w.cfg.Sent().Data; sent >= s.paid+docket.SpotBytes {
		s.paid = sent
		w.askForSpot()
	}
}

// askForSpot shows an outside witness the receipt of some shard's newest checkpoint.
func (w *Witness) askForSpot() {
	e, ok := draw(w, w.epochs, func(e *epoch.Certified) bool { return e != nil && e.Seats.Has(w.cfg.Self.Server) })
	if !ok {
		return
	}
	c := w.cfg.Store.Copy(e.Shard)
	kept, _ := c.FinalAfter(max(c.Final().Checkpoint.Index, 1) - 1)
	receipt := receiptOf(kept)
	if receipt == nil {
		return
	}
	if outsider, ok := draw(w, w.cfg.Docket.OutsideWitnesses(&receipt.Vouches), func(id charter.ID) bool { return !e.Seats.Has(id) }); ok {
		w.cfg.Send(transport.Peer{Member: outsider}, &frame.Spot{Vouches: receipt.Vouches})
	}
}

// Spot begins a spot check, unless that member's firm has just had one.
func (w *Witness) Spot(from charter.ID, f *frame.Spot) {
	union := w.cfg.Checker.Charter()
	firm := union.Member(from).Firm
	isTooSoon := slices.ContainsFunc(w.spots.checks, func(c *spotCheck) bool { return c.firm == firm })
	if isTooSoon || !docket.MaySee(union, w.cfg.Self.Server, f.Vouches[0].Shard) {
		return
	}
	asked, ok := draw(w, f.Vouches[:], func(v epoch.SignedVouch) bool {
		return v.HasRun() && v.Shard == f.Vouches[0].Shard && !w.ignores(v.By.Seal.Server)
	})
	if !ok {
		return
	}
	check := &spotCheck{id: w.random(), firm: firm, Spot: f, asked: &asked, ends: w.cfg.Now() + spotEvery}
	w.spots.checks = append(w.spots.checks, check)
	w.cfg.Send(transport.Peer{Member: asked.By.Seal.Server}, &frame.ExcerptAsk{ID: check.id, Shard: asked.Shard, Target: &asked.Vouch, Read: f.Read})
}

// Supplied replays the excerpt for a spot check. If that neither bears the vouches out nor convicts, the supplier is challenged.
func (w *Witness) Supplied(from charter.ID, x *frame.Excerpt) {
	i := slices.IndexFunc(w.spots.checks, func(c *spotCheck) bool { return c.id == x.ID && c.asked.By.Seal.Server == from && !c.answered })
	if i < 0 {
		w.walkOn(from, x)
		return
	}
	check := w.spots.checks[i]
	check.answered = true
	w.cfg.Go(loop.ForFirm(check.firm), func() func() {
		proofs, err := audit.Replay(w.cfg.Checker, x, &check.asked.Vouch, &check.Vouches, nil)
		return func() {
			for _, p := range proofs {
				w.submit(p, nil)
			}
			if err != nil && len(proofs) == 0 {
				w.cfg.Docket.Challenge(check.asked, check.Read)
			}
		}
	})
}
