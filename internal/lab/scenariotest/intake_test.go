package scenariotest

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/comparing"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H3102.
func TestUnderAQuotaFutilePutsDoNotFillTheLedger(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FourthRules}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
		s.Wait(2 * second)
		number, large := s.Epoch().Number, strings.Repeat("v", reference.MaxValue)
		for range 80 {
			_, _ = s.try(bob, swap("k", 1, large), 3*second)
		}
		if kept := s.Node(a).Status().LogBytes >> 20; kept > 3*20 { // each member takes 18 MiB, and a little more as time passes
			s.Errorf("the ledger has %d MiB", kept)
		}
		s.put(alice, "other", "v")
		s.expect(bob, "k", "old")
		s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("k")})
		s.Wait(60 * second)
		if s.put(bob, "k", "new"); s.Epoch().Number != number {
			s.Error("the epoch has changed")
		}
	})
}

// H3364.
func TestRivalComparesWithinTheQuotaAreNotShed(t *testing.T) {
	knownbug.Open(t, "H3364", "rival transactions have failed")
	play(t, sim.Setting{Rules: charter.FourthRules}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "4"})
		s.Wait(2 * second)
		s.expectRivalComparesToPass()
	})
}

// H3364's control.
func TestRivalComparesAreAllMadeWithoutAQuota(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FourthRules}, (*scene).expectRivalComparesToPass)
}

// expectRivalComparesToPass has Alice put 3 MB in all, by transactions that compare one key's value and write it again.
func (s *scene) expectRivalComparesToPass() {
	const rivals = 30
	open := session.Action{Kind: reference.Put, Key: []byte("state"), Value: []byte("open")}
	s.mustCommit(session.Txn{Then: []session.Action{open}})
	txn := session.Txn{
		If:   []session.Compare{{Key: open.Key, Target: session.FieldValue, Relation: reference.Equal, Value: open.Value}},
		Then: []session.Action{open, {Kind: reference.Put, Key: []byte("document"), Value: make([]byte, 100_000)}},
	}
	made := 0
	var failures []error
	s.Do(alice, func(c *session.Session) {
		transact := func(t session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
			c.StartTxn(t, deadline.Sub(s.Wall()), done)
		}
		client := comparing.Client{Self: alice, Charter: s.Charter, Now: s.Wall, Transact: transact}
		for range rivals {
			client.Start(txn, s.Wall().Add(10*second), func(_ *session.TxnResult, err error) {
				if err != nil {
					failures = append(failures, err)
					return
				}
				made++
			})
		}
	})
	s.await("all have ended", 11*second, func() bool { return made+len(failures) == rivals })
	if len(failures) > 0 {
		s.Errorf("%d of %d rival transactions have failed: %v", len(failures), rivals, failures[0])
	}
}
