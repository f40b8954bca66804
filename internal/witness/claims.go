package witness

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/wire"
)

// Disputed takes a genuine claim that a client has seen contradicted, and builds the proof if it is false.
func (w *Witness) Disputed(from charter.ID, f *frame.Dispute) {
	claim, accused := &f.Claim, f.Claim.By.Seal.Server
	// A lane holds one dispute of each server, since one proof is enough, and a claim may be large.
	w.work.add(lane{member: from, cause: dispute}, task{id: wire.Sum(wire.AppendUint(nil, accused)), do: func() {
		c := w.cfg.Store.Copy(claim.Shard)
		if w.ignores(accused) || !c.Has(claim.Point) {
			return
		}
		w.prepare(loop.ForFirm(w.cfg.Checker.Charter().Member(from).Firm), c, claim.Checkpoint.Index, claim.Point, func(l past) {
			if p, err := proving.NewFalseClaim(w.cfg.Checker, claim, f.Line, w.earliestRoot(c, claim), l); err == nil {
				w.submit(p, nil)
			}
		})
	}})
}

// earliestRoot returns the vouch, of a claim's process and epoch, with the oldest state root that is still here. It is nil if none is older than the claim's own.
func (w *Witness) earliestRoot(c *store.Copy, claim *evidence.Claim) (earliest *epoch.SignedVouch) {
	first := &epoch.SignedVouch{Vouch: epoch.Vouch{Shard: claim.Shard, Epoch: claim.Epoch}, By: claim.By}
	r := w.recordOf(&first.Vouch, claim.By)
	if r == nil {
		return nil
	}
	first.Point.Index = max(r.sitting.epoch.Base.Index, c.Floor().Index) + 1
	oldest := claim.Checkpoint.Index
	for _, v := range w.othersBy(c, r, first) {
		if v.HasResults() && v.Checkpoint.Index < oldest && hasState(c, v.Checkpoint) {
			earliest, oldest = v, v.Checkpoint.Index
		}
	}
	return earliest
}
