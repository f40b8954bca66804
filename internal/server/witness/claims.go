package witness

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Disputed takes a genuine claim that a client has seen contradicted, and builds the proof if it is false.
// The client sends it again until its signer is exposed, or it is told that the claim is judged.
func (w *Witness) Disputed(peer transport.Peer, f *frame.Dispute) {
	from, claim, accused := peer.Member, &f.Claim, f.Claim.By.Seal.Server
	judged := func() { w.cfg.Send(peer, &frame.Judged{IDs: []wire.Hash{f.ID()}}) }
	// A lane holds one dispute of each server, since one proof is enough, and a claim may be large.
	w.work.add(lane{member: from, cause: dispute}, task{id: wire.Sum(wire.AppendUint(nil, accused)), do: func() {
		c := w.cfg.Store.Copy(claim.Shard)
		if w.ignores(accused) {
			judged()
			return
		}
		if head := claim.Head(); !c.Has(claim.Point) || w.Refutes(&head.Vouch) {
			w.examineClaim(from, head, 1)
			return
		}
		w.prepare(loop.ForFirm(w.cfg.Checker.Charter().Member(from).Firm), c, claim.Checkpoint.Index, claim.Point, func(l past) {
			p, err := proving.NewFalseClaim(w.cfg.Checker, claim, f.Line, w.earliestRoot(c, claim), l)
			var write uint64
			if err != nil {
				var later *epoch.SignedVouch
				if write, later = w.vouchForRuledOut(c, claim, l); later != nil {
					p, err = proving.NewBrokenWatermark(w.cfg.Checker, claim, f.Line, write, later, l)
				}
			}
			switch {
			case err == nil:
				w.submit(p, nil)
			case c.Ran().Index >= claim.Point.Index && (!hasState(c, claim.Checkpoint) || errors.Is(err, evidence.ErrTooLarge)):
				w.examineClaim(from, claim.Head(), 1)
			case errors.Is(err, evidence.ErrTrueClaim) && write == 0 && w.recordOf(&claim.Head().Vouch, claim.By) != nil:
				judged() // only a member of that epoch is sure to have any write that the claim has ruled out
			}
		})
	}})
}

// vouchForRuledOut returns the first write beyond a claim's ledger, if that is dated below its revision, or else 0.
// It also returns the nearest vouch of its process for that write, or nil.
func (w *Witness) vouchForRuledOut(c *store.Copy, claim *evidence.Claim, l past) (uint64, *epoch.SignedVouch) {
	for index := claim.Point.Index + 1; index <= c.Head().Index; index++ {
		point, _ := c.PointAt(index)
		e := l.Find(point)
		if e == nil || uint64(e.Time) >= claim.Query.Through {
			break
		}
		if !e.HasWrites() {
			continue
		}
		at := &epoch.SignedVouch{Vouch: epoch.Vouch{Shard: claim.Shard, Epoch: claim.Epoch, Point: point}, By: claim.By}
		for _, v := range w.othersBy(c, w.recordOf(&at.Vouch, claim.By), at) {
			if v.Point.Index >= index && c.Has(v.Point) {
				return index, v
			}
		}
		return index, nil
	}
	return 0, nil
}

// examineClaim holds the head of a claim whose ledger or state root is not here against its process's vouches, for as long as
// some are likely to come. If none contradicts it, it is challenged.
func (w *Witness) examineClaim(from charter.ID, head *epoch.SignedVouch, looks int) {
	c := w.cfg.Store.Copy(head.Shard)
	if w.ignores(head.By.Seal.Server) || c.IsEmpty() {
		return
	}
	for _, v := range w.othersBy(c, w.recordOf(&head.Vouch, head.By), head) {
		var entries proving.Entries = w.pastOf(c)
		if distance(head, v) > longestTrail || c.Has(head.Point) {
			entries = noEntries{}
		}
		if p := proving.NewClaimFork(head, v, entries); p != nil {
			w.submit(p, nil)
			return
		}
	}
	switch {
	case looks < mostLooks:
		again := task{id: wire.Sum(head.Append(nil)), due: w.cfg.Now() + lookAgain, do: func() { w.examineClaim(from, head, looks+1) }}
		w.work.add(lane{member: from, cause: dispute, signer: head.By.Seal.Server, isAgain: true}, again)
	case head.Point.Index > c.Floor().Index:
		w.cfg.Docket.Challenge(head, nil)
	}
}

// noEntries are for a proof that is not worth a walk along the ledger.
type noEntries struct{}

func (noEntries) Find(reference.Point) *reference.Entry { return nil }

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
