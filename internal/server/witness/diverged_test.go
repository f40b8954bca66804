package witness_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// K9. This server was away, and has fetched only the newest receipt. The colluders say nothing, and the stand-in shows those that it has kept.
func TestAServerThatCatchesUpProvesTheFalseRootOfTwoColluders(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	union, self := r.shard.Checker.Charter(), r.shard.Members[1].Server
	standIn, accomplice := evidencetest.NewProcess(union, union.Candidates(0)[3], 1), r.shard.Members[2]
	r.shard.Members[1] = standIn
	r.nextEpoch()
	receipt := func(o *reference.Outcome) *epoch.Final {
		f := r.shard.Final(o)
		f.Vouches[1] = *standIn.Sign(epoch.Vouch{Epoch: f.Epoch.Number, Point: o.Point, NeedsNonce: true})
		return f
	}
	kept := []*epoch.Final{receipt(r.run())}
	for r.last = r.shard.Run(r.last.Point, 1); ; r.last = r.shard.Run(r.last.Point, r.last.Clock+reference.Time(time.Minute), r.honest.Put("k", "w")) {
		if r.copy.Append(r.shard.Find(r.last.Point), store.Note{}); r.last.IsCheckpoint() {
			break
		}
	}
	lie := *r.last
	lie.Checkpoint.Root[0]++
	kept = append(kept, receipt(&lie))
	for r.copy.Settle(store.Final{Point: lie.Point, Checkpoint: lie.Checkpoint, Proof: kept[1].Append(nil)}); r.copy.Run() != nil; {
	}
	if !r.copy.Diverged() {
		t.Fatal("the copy has not diverged")
	}
	for range 60 {
		r.wait(time.Second)
		asks := sentOf[*frame.ExcerptAsk](r)
		r.sent = nil
		for _, ask := range asks {
			for _, f := range kept {
				if f.Vouches[0].Point.Index > ask.After {
					r.Supplied(standIn.Server, &frame.Excerpt{ID: ask.ID, End: f})
					break
				}
			}
		}
	}
	if !r.isProven() || !r.docket.IsExposed(accomplice.Server) || r.docket.IsExposed(standIn.Server) || r.docket.IsExposed(self) {
		t.Errorf("the evidence is %+v", r.docket.Exhibits())
	}
}
