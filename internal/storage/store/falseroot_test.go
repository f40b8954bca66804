package store_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// Two colluders sign a state root that says it is settled further than it is, and an honest server fills from that.
// They have it run a write at a settled revision, keep that entry's receipt from it, and ask for a claim.
func TestNoClaimOnAFalseStateRootConvictsTheServerThatFilledFromIt(t *testing.T) {
	for _, how := range []string{"an old transaction commits", "a new write is made"} {
		t.Run(how, func(t *testing.T) {
			c, _ := chartertest.New(4, 4, 1, 2)
			union, key := evidencetest.NewUnion(c), referencetest.Key(c, 0, "key")
			across := func(key string) *reference.Txn {
				return union.Sign("c1", reference.Txn{Actions: []reference.Action{union.Put(key, "new"), {Op: reference.Get, Key: []byte(referencetest.Key(c, 1, "other"))}}})
			}
			union.Wait(0) // for the first checkpoint
			old := across(key)
			outcome := union.Prepare(old, 1, union.Prepare(old, 0).Receipt()).Receipt()
			union.Prepare(across(referencetest.Key(c, 0, "second")), 0)
			union.Wait(time.Minute)
			union.Wait(time.Nanosecond)
			const spoilt, checkpoint, final = 3, 4, 5
			if how == "an old transaction commits" {
				union.Ask(old, 0, outcome)
			} else {
				key = referencetest.Key(c, 0, "third")
				union.Step(referencetest.NewClient(c, "c1", 1).Put(key, "new"))
			}

			u := &truth{checker: union.Shards[0].Checker, entries: []*reference.Entry{nil}, outcomes: []*reference.Outcome{{}}}
			colluder, honest := u.newServer(), u.newServer()
			for _, o := range union.Shards[0].Outcomes {
				e := union.Shards[0].Find(o.Point)
				colluder.Append(e, store.Note{})
				if e.Index == spoilt { // which copies the oldest proposal into the header
					colluder.Records().Unfinished()[0].Proposal += uint64(time.Hour)
				}
				if u.entries, u.outcomes = append(u.entries, e), append(u.outcomes, colluder.Run()); e.Index == spoilt {
					colluder.Records().Unfinished()[0].Proposal -= uint64(time.Hour)
				}
			}
			colluder.Settle(u.final(checkpoint))
			honest.FillTo(u.final(checkpoint))
			honest.fetch(colluder)
			honest.follow(final).Append(u.entries[final+1], store.Note{})
			honest.runAll()

			q := &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: honest.Settled()}
			if honest.Ran().Index != final+1 || q.Through == 0 {
				t.Fatalf("it has run %d entries, and is settled through %d", honest.Ran().Index, q.Through)
			}
			extract, _, ok := honest.Walk(store.Walk{Query: q, Stop: reference.EndOfKeys, Lines: 10, IsLate: func() bool { return false }})
			claim := &evidence.Claim{Epoch: 1, Point: u.point(final), Checkpoint: u.final(final).Checkpoint, Query: q, Extract: extract}
			sealer := sealing.NewSealer(charter.NewSigner(c, chartertest.Key("s1")), chain.Incarnation{1}, 1)
			claim.By = sealer.Seal(chain.Nonce{}, [][]byte{claim.Statement()}).Revealed()[0].Authenticator(0)
			proof, err := proving.NewFalseClaim(u.checker, claim, evidence.Line{Key: []byte(key), Revision: 1}, nil, store.Bare{Copy: colluder.Copy})
			if isMade := ok && q.Through >= honest.Compacted(); isMade && err == nil {
				t.Fatalf("the honest server makes the claim, and the verdict is %+v", must(proof.Convict(u.checker)))
			}
		})
	}
}
