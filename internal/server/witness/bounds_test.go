package witness_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
)

// defence returns the answer that the witness gives to a challenge of its own vouch, or nil.
func (r *rig) defence(v *epoch.SignedVouch) evidence.Item {
	return r.defenceOf(proving.NewChallenge(r.honest.Signer, v))
}

func (r *rig) defenceOf(ch *evidence.Challenge) evidence.Item {
	r.Defend(peerOf(r.honest), ch)
	r.wait(10 * time.Second)
	for _, f := range sentOf[*frame.Defence](r) {
		item, _ := evidence.Decode(r.shard.Checker.Charter().Union(), f.File)
		if _, err := ch.SettledBy(r.shard.Checker, item); err == nil {
			return item
		}
	}
	return nil
}

// A2071.
func TestAFirmThatStallsItsWorkerStopsNoProofAndNoDefence(t *testing.T) {
	r := newRig(t)
	receipt := r.grow(3)
	r.stalled = loop.ForFirm(r.shard.Checker.Charter().Member(r.rogue.Server).Firm)
	for id := range uint64(8) {
		r.Supply(peerOf(r.accomplice), &frame.ExcerptAsk{ID: id})
	}
	r.wait(time.Second)
	r.lie()
	r.Supply(peerOf(r.honest), new(frame.ExcerptAsk))
	if a, _ := r.defence(&receipt.Vouches[1]).(*evidence.Answer); a == nil || a.Segment == nil || !r.isProven() || len(sentOf[*frame.Excerpt](r)) != 1 {
		t.Errorf("the answer is %+v, the lie is proven: %v, and %d excerpts are supplied", a, r.isProven(), len(sentOf[*frame.Excerpt](r)))
	}
}

// H2074.
func TestADisputeOverALongLedgerDoesNotHoldTheServerUp(t *testing.T) {
	r := newRig(t)
	put := r.run(r.honest.Put("first", "v")).Changes[0]
	r.grow(300)
	query := reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision}
	dispute := func(picked ...reference.Change) (longest time.Duration) {
		claim := r.shard.Claim(r.rogue, r.last, query, picked...)
		r.Disputed(peerOf(r.accomplice), &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: query.Through}})
		return r.wait(10 * time.Second)
	}
	if longest := dispute(put); longest > 50*readTakes || r.isProven() {
		t.Errorf("a true claim has held the server up for %v, and is proven false: %v", longest, r.isProven())
	}
	if longest := dispute(); longest > 50*readTakes || !r.isProven() {
		t.Errorf("a false claim has held the server up for %v, and is proven false: %v", longest, r.isProven())
	}
}

// H2075.
func TestALedgerIsWalkedForAnExcuseOnlyToConvict(t *testing.T) {
	r := newRig(t)
	first := r.grow(0)
	r.grow(300)
	sound := r.shard.Successor(r.last.Point)
	sound.Excuse = &epoch.Excuse{{By: chain.Authenticator{Seal: new(chain.Seal)}}, {By: chain.Authenticator{Seal: new(chain.Seal)}}}
	r.reads = 0
	r.handIn(r.accomplice, &sound, nil)
	if r.wait(10 * time.Second); r.reads > 10 || r.isProven() {
		t.Errorf("a sound base has taken %d reads, and convicts: %v", r.reads, r.isProven())
	}
	short := r.shard.Successor(first.Vouches[0].Point)
	short.Excuse = &epoch.Excuse{first.Vouches[1], first.Vouches[2]}
	r.handIn(r.accomplice, &short, nil)
	if longest := r.wait(10 * time.Second); longest > 50*readTakes || !r.isProven() {
		t.Errorf("a short base has held the server up for %v, and convicts: %v", longest, r.isProven())
	}
}

// A1203.
func TestAFloodOfDoubtsHoldsUpNothingAndShowsNoHiddenRecord(t *testing.T) {
	r := newRig(t, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "secret", Write: []string{charter.Everyone}}}
	})
	changes := r.run(r.honest.Put("open", "v"), r.honest.Put("secret", "v")).Changes
	at := r.last.Point
	r.run(r.honest.Put("open", "w"))
	r.grow(0)
	flood := slices.Repeat([]frame.Doubt{{Index: at.Index, Key: make([]byte, reference.MaxKey)}}, frame.MaxDoubts)
	for id := range uint64(1000) {
		r.Doubted(peerOf(r.accomplice), &frame.Doubts{ID: 1 + id, Doubts: flood})
	}
	doubt := func(of, record reference.Change) frame.Doubt {
		return frame.Doubt{Index: at.Index, Key: of.Key, Gist: frame.Gist(at, epoch.RecordHash(&record.Record))}
	}
	r.Doubted(peerOf(r.honest), &frame.Doubts{Doubts: []frame.Doubt{doubt(changes[0], changes[0]), doubt(changes[0], changes[1]), doubt(changes[1], changes[1])}})
	r.lie()
	longest, replies := r.wait(time.Minute), sentOf[*frame.BorneOut](r)
	i := slices.IndexFunc(replies, func(f *frame.BorneOut) bool { return f.ID == 0 })
	if longest > 50*readTakes || !r.isProven() || len(replies) > 8 || i < 0 || !slices.Equal(replies[i].Findings, []frame.Finding{frame.Confirmed, frame.Refuted, frame.CannotTell}) {
		t.Errorf("the server is held up for %v, the lie is proven: %v, and the honest client has reply %d of %d", longest, r.isProven(), i, len(replies))
	}
}
