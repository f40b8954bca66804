package scenariotest

import (
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestThreeFirmsSignATransactionThatOnlyReads(t *testing.T) {
	for name, lose := range map[string]func(*scene){
		"killed":  func(s *scene) { s.Kill(c) },
		"paused":  func(s *scene) { s.Pause(c, 20*second) },
		"cut off": func(s *scene) { s.Isolate(c) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				if text := s.readSignedBy(a, b, c); !strings.Contains(text, "no ledger has it") {
					s.Fatalf("three full members have voted on it:\n%s", text)
				}
				lose(s)
				for range 2 { // during the failover, and beside a stand-in
					if text := s.readSignedBy(a, b); strings.Contains(text, s.Charter().Called(c)+" of firm") {
						s.Fatalf("a member that is away has signed:\n%s", text)
					}
				}
			})
		})
	}
}

func TestALieToATransactionThatOnlyReadsIsNotBelievedAndIsProven(t *testing.T) {
	for _, lie := range []string{"omit-key", "alter-key"} {
		for _, liar := range (ids{a, c}) {
			t.Run(fmt.Sprint(lie, "/", liar), func(t *testing.T) {
				play(t, sim.Setting{Rogue: liar}, func(s *scene) {
					s.Order(lie)
					s.readSignedBy(b, a+c-liar)
					s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(liar) })
					s.expectTrusted(b, a+c-liar, x)
				})
			})
		}
	}
}

// readSignedBy makes a transaction whose comparison fails, and returns what the verifier says of its receipt.
func (s *scene) readSignedBy(some ...charter.ID) string {
	s.Helper()
	key := []byte("k")
	txn := session.Txn{If: []session.Compare{{Key: key, Target: reference.FieldCreated}}, Else: []session.Action{{Kind: reference.Get, Key: key}}}
	var r *session.TxnResult
	s.Transact(alice, txn, 10*second, func(result *session.TxnResult, _ error) { r = result })
	s.await("it is answered", 10*second, func() bool { return r != nil })
	v, err := evidence.Judge(s.Charter(), r.Receipt())
	if err != nil || r.Branch != session.Else || string(r.Effects[0].Value) != "old" || !v.Values[0].Matches([]byte("old")) {
		s.Fatalf("%+v: %v", r, err)
	}
	_, signers, _ := strings.Cut(v.Text, "\nServers ")
	signers, _, _ = strings.Cut(signers, " signed ")
	isTold := strings.Contains(v.Text, "a comparison did not hold") && strings.Count(signers, " of firm ") == charter.Seats
	for _, id := range some {
		isTold = isTold && strings.Contains(signers, s.Charter().Called(id)+" of firm")
	}
	if !isTold {
		s.Fatalf("the receipt does not show the branch, signed by three with %v:\n%s", some, v.Text)
	}
	return v.Text
}
