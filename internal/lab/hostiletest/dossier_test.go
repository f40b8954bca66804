package hostiletest

import (
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// dossier returns the costliest of each kind of evidence, in the frame that has it judged. Each proof and answer fails only at its last check.
func (a *arsenal) dossier() (frames []frame.Frame) {
	self, ledger := a.signer("c1"), referencetest.Ledger{Charter: a.Charter, Shard: a.shard}
	writer := referencetest.Client{Signer: self}
	entries := many(signatures/4/reference.MaxRequests, func(int) *reference.Entry {
		return ledger.Append(2, many(reference.MaxRequests, func(int) referencetest.Call { return writer.Put(string(a.siege.key(a.shard)), "", referencetest.Alone) })...)
	})
	segment := evidence.Segment{Passed: entries[:len(entries)-1], Last: entries[len(entries)-1]}
	claim := evidence.Claim{Shard: a.shard, Point: ledger.Head, Query: new(everything), Extract: evidence.Extract{End: reference.EndOfKeys}}
	a.SignClaim(&claim)

	trail, far := evidence.Trail{From: reference.Point{Index: ledger.Head.Index}, Digests: make([]wire.Hash, evidence.MaxTrail)}, a.vouch(0)
	far.Point = trail.From
	for _, digest := range trail.Digests {
		far.Point = far.Point.Next(digest)
	}
	near := a.Sign(epoch.Vouch{Shard: a.shard, Point: ledger.Head, Results: wire.Hash{1}, Checkpoint: reference.Checkpoint{Index: 1}}) // in another epoch than far
	closing := evidence.Closing{Vouch: *near, Successor: epoch.Successor{Next: a.receipt.Epoch.Epoch}}
	closing.Successor.Next.Number, closing.Successor.Next.Base = far.Epoch+1, far.Point
	closing.By = a.Say(&closing.Successor)

	challenge, summons := proving.NewChallenge(self, near), proving.NewSummons(self, a.Signer.Member, a.shard, [16]byte{})
	version := &reference.Version{Revision: 1, Write: entries[0].Requests[0]}
	undated := client.Op{Kind: client.Get, Key: a.key, Undated: true}
	direct, err := a.honest.Do(a.Context(), undated)
	for ; err == nil && !direct.Signed().Direct; direct, err = a.honest.Do(a.Context(), undated) {
	}
	a.Must(err)
	txn := &reference.Txn{Client: self.Member, Actions: []reference.Action{{Op: reference.Get, Key: a.key}}}
	a.Must(txn.Close())
	backed := evidence.BackedClaim{Claim: claim, Receipt: a.receipt.Vouches}
	backed.Lines = nil
	unbound := *a.receipt
	unbound.Result = a.noise(1 << 20)

	for _, item := range []evidence.Item{
		challenge, summons,
		&evidence.Answer{Segment: &segment}, &evidence.Opening{Epoch: *a.receipt.Epoch, Entry: *entries[0]}, &evidence.Acknowledgement{Left: a.receipt.Epoch},
		&evidence.FalseClaim{Claim: claim, Disputed: evidence.Line{Key: a.key, Revision: 1}, Entries: entries, Versions: many(1<<14, func(int) []byte { return a.noise(512) })},
		&evidence.LedgerFork{Shorter: *near, Longer: *a.Sign(far), Trail: trail}, &evidence.ClaimFork{Claim: *claim.Head(), Vouch: *a.Sign(far), Trail: &trail},
		&evidence.ShortBase{Closing: closing, Trail: trail, Refutation: &trail}, &evidence.LateVouch{Closing: closing},
		&evidence.SealFork{First: a.head(0), Second: a.head(0)}, &evidence.Retreat{Earlier: *a.Sign(far), Later: *near}, &evidence.Loss{Vouch: *near},
		a.receipt, &unbound, direct.Signed(), &evidence.History{Versions: slices.Repeat([]*reference.Version{version}, evidence.MaxPage)},
		&evidence.PartialReceipt{Excerpt: txn.Excerpt(make([]int, reference.MaxTxnKeys)...), Commit: reference.Receipt{Proof: a.noise(1 << 16)}},
		&evidence.ArchivedHistory{
			Final: epoch.Final{Epoch: a.receipt.Epoch, Vouches: *a.receipt.Vouches}, Key: a.key, Newest: version.Link(), Later: make([]wire.Hash, evidence.MaxLater),
			Page: evidence.History{Versions: slices.Repeat([]*reference.Version{version}, evidence.MaxPage)},
		},
		&evidence.Snapshot{Txn: txn, Keys: slices.Repeat([]evidence.KeyPage{{Key: a.key, Third: backed, Page: evidence.Page{Epoch: a.receipt.Epoch, Claims: [2]evidence.BackedClaim{backed, backed}}}}, reference.MaxTxnKeys)},
		&evidence.TxnReceipt{Txn: txn, Votes: slices.Repeat([]evidence.TxnVote{{Receipt: reference.Receipt{Proof: a.noise(1 << 16)}}}, reference.MaxTxnKeys)},
	} {
		switch file := evidence.File(a.Charter, item); item.Kind() {
		case evidence.KindChallenge:
			frames = append(frames, &frame.Demand{File: file})
		case evidence.KindAnswer:
			frames = append(frames, &frame.Defence{ID: challenge.ID(), File: file})
		default:
			frames = append(frames, &frame.Evidence{File: file})
		}
	}
	return frames
}

// checkAllEvidence demands that the frames' files can be decoded, and that there is one with each tag.
func (s *siege) checkAllEvidence(frames []frame.Frame) {
	const tagAt = len("ledgerwatch evidence 3\n") + len(wire.Hash{})
	isSent := map[byte]bool{}
	var file []byte
	for _, f := range frames {
		switch f := f.(type) {
		case *frame.Demand:
			file = f.File
		case *frame.Defence:
			file = f.File
		case *frame.Evidence:
			file = f.File
		default:
			continue
		}
		tag := file[tagAt]
		if tag == '5' { // which goes before the tag of an item with a stamp
			tag = file[tagAt+1]
		}
		if _, err := evidence.Decode(s.Charter.Union(), file); err != nil {
			s.Errorf("the evidence with the tag %c would be dropped: %v", tag, err)
		}
		isSent[tag] = true
	}
	for tag := range byte(255) {
		if kind := evidence.KindOf(append(file[:tagAt:tagAt], tag)); kind != 0 && !isSent[tag] {
			s.Errorf("this test lacks the %s with the tag %c", kind, tag)
		}
	}
}
