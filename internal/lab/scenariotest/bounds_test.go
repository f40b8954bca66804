package scenariotest

import (
	"errors"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H2620. Alice starts anew, and so has no session.
func TestAFirmFarBeyondItsQuotaIsDeniedAndMayDelete(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "4"})
		s.Wait(2 * second)
		for _, key := range []string{"a", "b", "c"} {
			s.put(alice, key, strings.Repeat(key, 800<<10))
		}
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
		s.forget(alice)
		s.Wait(2 * second)
		var err error
		s.Do(alice, func(c *session.Session) { // the oracle knows of no quota
			c.Start(put("d", "v"), 10*second, func(_ *session.Result, failure error) { err = failure })
		})
		if s.Wait(11 * second); !errors.Is(err, session.ErrDenied) || s.Epoch().Number > 1 {
			s.Fatalf("a put ends in epoch %d with: %v", s.Epoch().Number, err)
		}
		s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("a")})
		s.expect(bob, "a", "")
	})
}

// C2622. The shard with the values does not know the branch.
func TestATransactionThatWouldGetTooMuchHasNoEffect(t *testing.T) {
	playCarried(t, 2, func(s *wideScene) {
		record := []byte(s.key(1, 0))
		txn := session.Txn{If: []session.Compare{{Key: record}}, Then: []session.Action{{Kind: reference.Put, Key: record, Value: []byte("made")}}}
		for i := range 5 {
			s.openAccounts(strings.Repeat("v", 900<<10), s.key(0, i))
			txn.Then = append(txn.Then, session.Action{Kind: reference.Get, Key: []byte(s.key(0, i))})
		}
		if _, err := s.beginTxn(txn)(); !errors.Is(err, session.ErrTooLarge) || s.onAccount(get(string(record)), 2) != "" {
			s.Fatal("it is made, or fails with:", err)
		}
	})
}
