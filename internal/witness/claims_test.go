package witness_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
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
	r.Disputed(r.honest.Signer.Member, &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: put.Key, Revision: put.Record.Revision}})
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

// K11. An older program could not answer such a challenge.
func TestAnInventedClaimOfAProcessThatSignsNothingElseIsChallenged(t *testing.T) {
	for rules, want := range map[uint16]docket.State{charter.FourthRules - 1: docket.Trusted, charter.FourthRules: docket.Suspected} {
		for name, invent := range inventions {
			t.Run(string(want)+"/"+name, func(t *testing.T) {
				r := newRig(t, underRules(rules))
				r.disputeClaim(evidencetest.NewProcess(r.shard.Checker.Charter(), r.rogue.Server, 2), invent)
				if r.wait(time.Minute); r.docket.State(r.rogue.Server) != want {
					t.Errorf("it is %s", r.docket.State(r.rogue.Server))
				}
			})
		}
	}
}

// K11.
func TestAMemberCanDefendEachOfItsClaims(t *testing.T) {
	r := newRig(t, underRules(charter.FourthRules))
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
