package witness_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func underRules(rules uint16) func(*charter.Draft) { return func(d *charter.Draft) { d.Rules = rules } }

// disputeClaim has a process leave a key out of a claim, whose ledger or root invent changes.
func (r *rig) disputeClaim(by *evidencetest.Process, invent func(*reference.Outcome)) {
	put := r.run(r.honest.Put("first", "v")).Changes[0]
	r.grow(2)
	invented := *r.last
	invent(&invented)
	claim := r.shard.Claim(by, &invented, reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision})
	r.Disputed(peerOf(r.honest), &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: put.Record.Revision}})
}

var inventions = map[string]func(*reference.Outcome){
	"a rival ledger":       func(o *reference.Outcome) { o.Point.Hash[0]++ },
	"a ledger just ahead":  func(o *reference.Outcome) { o.Point.Index++ },
	"a ledger far ahead":   func(o *reference.Outcome) { o.Point.Index += 1 << 30 },
	"a false root":         func(o *reference.Outcome) { o.Checkpoint.Root[0]++ },
	"a root beyond itself": func(o *reference.Outcome) { o.Checkpoint.Index += 1 << 30 },
}

// K11.
func TestAFalseClaimOnAnInventedLedgerIsProven(t *testing.T) {
	for name, invent := range inventions {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.disputeClaim(r.rogue, invent)
			r.wait(time.Second)
			r.grow(1)
			if r.wait(time.Minute); !r.isProven() {
				t.Error("nothing is proven")
			}
		})
	}
}

// K11.
func TestAnInventedClaimOfAProcessThatSignsNothingElseIsChallenged(t *testing.T) {
	for name, invent := range inventions {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, underRules(reference.NewestRules))
			r.disputeClaim(evidencetest.NewProcess(r.shard.Checker.Charter(), r.rogue.Server, 2), invent)
			if r.wait(time.Minute); r.docket.State(r.rogue.Server) != docket.Suspected {
				t.Errorf("it is %s", r.docket.State(r.rogue.Server))
			}
		})
	}
}

// K11.
func TestAMemberCanDefendEachOfItsClaims(t *testing.T) {
	r := newRig(t, underRules(reference.NewestRules))
	var claims []*evidence.Claim
	for _, run := range []func(...referencetest.Call) *reference.Outcome{r.run, r.runLater, r.run, r.runLater} { // at checkpoints, and between them
		run(r.honest.Put("k", "v"))
		r.settle()
		claims = append(claims, r.shard.Claim(r.shard.Members[1], r.last, reference.Query{}))
	}
	if last := claims[len(claims)-1]; last.Checkpoint.Index != last.Point.Index {
		t.Fatal("no claim is at a checkpoint")
	}
	for _, claim := range claims {
		if a, _ := r.defence(claim.Head()).(*evidence.Answer); a == nil || a.Loss != nil {
			t.Errorf("the answer for entry %d is %+v", claim.Point.Index, a)
		}
	}
}

// K11. The root is a true one, but too far back for a replay.
func TestAFalseClaimOnAnOldRootIsProven(t *testing.T) {
	r := newRig(t)
	for range evidence.MaxEntries {
		r.run()
	}
	r.disputeClaim(r.rogue, func(o *reference.Outcome) { o.Checkpoint = reference.Checkpoint{} })
	if r.wait(time.Minute); !r.isProven() {
		t.Error("nothing is proven")
	}
}

// disputeOldVersion has a process leave out of a claim a key's version that was replaced so many times before the epoch. It returns the dispute.
func (r *rig) disputeOldVersion(by *evidencetest.Process, times int) *frame.Dispute {
	put := r.run(r.honest.Put("k", "old")).Changes[0]
	for ; times > 0; times -= reference.MaxRequests {
		var puts []referencetest.Call
		for range min(times, reference.MaxRequests) {
			puts = append(puts, r.honest.Put("k", "new", referencetest.Alone))
		}
		r.runLater(puts...)
	}
	r.nextEpoch()
	r.run()
	r.settle()
	claim := r.shard.Claim(by, r.last, reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision})
	dispute := &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: put.Record.Revision}}
	r.Disputed(peerOf(r.honest), dispute)
	return dispute
}

// K11.
func TestAFalseClaimAboutVersionsFromBeforeItsEpochIsProven(t *testing.T) {
	for _, hasSeat := range []bool{true, false} {
		t.Run(fmt.Sprint("by the process with the seat: ", hasSeat), func(t *testing.T) {
			r := newRig(t, underRules(reference.NewestRules))
			liar := r.rogue
			if !hasSeat {
				liar = evidencetest.NewProcess(r.shard.Checker.Charter(), r.rogue.Server, 2)
			}
			r.disputeOldVersion(liar, 3)
			if r.wait(time.Minute); !r.isProven() {
				t.Error("it is", r.docket.State(liar.Server))
			}
		})
	}
}

// K11. Only the hashes of all newer versions tie an old one to the root that the liar has signed, so no proof can be shorter than those.
func TestAProofOfAFalseClaimNeedsEveryNewerVersion(t *testing.T) {
	const newer = 200
	r := newRig(t, underRules(reference.NewestRules))
	d := r.disputeOldVersion(r.rogue, newer)
	p := must(proving.NewFalseClaim(r.shard.Checker, &d.Claim, d.Line, nil, store.Bare{Copy: r.copy}))
	must(p.Convict(r.shard.Checker))
	t.Logf("each version takes %d bytes", len(p.Versions[0]))
	for i := range newer {
		short := *p
		short.Versions = slices.Delete(slices.Clone(p.Versions), i, i+1)
		if _, err := short.Convict(r.shard.Checker); !errors.Is(err, evidence.ErrLacking) {
			t.Fatalf("without version %d the verdict is: %v", i, err)
		}
	}
}
