package member

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// H2331.
func TestACopyWhoseNewestReceiptIsAnErasBaseRanksInThatEra(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1)
	shard := evidencetest.NewShard(union, 0)
	kept, err := store.Open(disk.NewMemory(), shard.Checker, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	c, o := kept.Copy(0), shard.Run(reference.Point{}, 1)
	c.Append(shard.Find(o.Point), store.Note{})
	c.Run()
	c.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint, Proof: shard.Final(o).Append(nil)})
	next := shard.Successor(o.Point).Next
	next.Era = 1
	_, rank, err := ranking.OpenRank(shard.Checker, held(c, epochtest.Certify(union, next)))
	if err != nil || rank.Era != next.Era || rank.Point != o.Point {
		t.Errorf("it ranks as %+v: %v", rank, err)
	}
}

// L564. It needs that to be given the ledger, should its records be the last.
func TestAnAdoptedDiskKeepsItsLastSeat(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	successor, err := union.Succeed(chartertest.Succession(union, time.Unix(1<<30, 0), []string{"empty"}))
	if err != nil {
		t.Fatal(err)
	}
	shard := evidencetest.NewShard(union, 0)
	seat := shard.Epoch
	shard.NextEpoch(reference.Point{})
	for _, was := range []row{{epoch: seat}, {epoch: shard.Epoch, satIn: seat}} {
		kept, _ := store.Open(disk.NewMemory(), shard.Checker, 1<<20)
		saved, _, err := Adopt(successor, 0, kept.Copy(0), was.encode(), Vouched{})
		if w, _ := decodeRow(0, saved); err != nil || w.satIn == nil || w.satIn.Number != seat.Number {
			t.Errorf("from epoch %d it keeps %+v: %v", was.epoch.Number, w.satIn, err)
		}
	}
}
