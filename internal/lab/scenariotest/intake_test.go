package scenariotest

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// H3102.
func TestUnderAQuotaFutilePutsDoNotFillTheLedger(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{}, func(s *scene) {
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

// There is no quota.
func TestAClientThatMayWriteNothingDoesNotFillTheLedger(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: []string{charter.Everyone}, Write: []string{s.Charter().Called(alice)}}}})
		s.Wait(2 * second)
		number, large := s.Epoch().Number, strings.Repeat("v", reference.MaxValue)
		for range 80 {
			_, _ = s.try(bob, put("k", large), 3*second)
		}
		if kept := s.Node(a).Status().LogBytes >> 20; kept > 3*18 {
			s.Errorf("the ledger has %d MiB", kept)
		}
		s.expect(bob, "k", "old")
		if s.put(alice, "k", large); s.Epoch().Number != number {
			s.Error("the epoch has changed")
		}
	})
}

func TestAClientThatMayWriteNothingSendsAllThatAnotherConsentsTo(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: []string{charter.Everyone}, Write: []string{s.Charter().Called(bob)}}}})
		s.Wait(2 * second)
		large := []byte(strings.Repeat("v", reference.MaxValue))
		for range 60 {
			s.mustCommit(s.consentedByBob(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("k"), Value: large}}}))
		}
	})
}

// H3364.
func TestRivalComparesWithinTheQuotaAreNotShed(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.setSmallQuota()
		s.expectRivalComparesToPass(ids{alice}, false)
	})
}

// H3364, across shards and with idempotency keys.
func TestRivalComparesOfTwoFirmsAreNotShed(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.setSmallQuota()
		s.expectRivalComparesToPass(ids{alice, bob}, true)
	})
}

// H3364's control.
func TestRivalComparesAreAllMadeWithoutAQuota(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) { s.expectRivalComparesToPass(ids{alice}, false) })
}

// H3364. The rival's try waits for a shard that hears none of it, and has locked nothing.
func TestAStalledRivalKeepsNoCompareOut(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		s.setSmallQuota()
		stalled, hasStalled, isMade := s.rivalCompare(), false, false
		s.passes = func(_ charter.ID, step *reference.Step) bool {
			isRival := step.Txn != nil && len(step.Txn.Shards(s.Charter())) > 1
			hasStalled = hasStalled || isRival
			return !isRival
		}
		s.Transact(alice, stalled, time.Minute, func(*session.TxnResult, error) {})
		s.await("the rival has stalled", second, func() bool { return hasStalled })
		s.Transact(alice, session.Txn{If: stalled.If, Then: stalled.Then[:1]}, second, func(r *session.TxnResult, err error) {
			isMade = err == nil && r.Branch == session.Then
		})
		s.await("the other is made", second, func() bool { return isMade })
	})
}

func (s *scene) setSmallQuota() {
	s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "4"})
	s.Wait(2 * second)
}

// rivalCompare returns a transaction that compares one key's value, writes it again, and puts 100 kB on the last shard.
func (s *scene) rivalCompare() session.Txn {
	open := session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(s.Charter(), 0, "state")), Value: []byte("open")}
	document := referencetest.Key(s.Charter(), charter.Shard(s.Charter().Shards()-1), "document")
	s.mustCommit(session.Txn{Then: []session.Action{open}})
	return session.Txn{
		If:   []session.Compare{{Key: open.Key, Target: session.FieldValue, Relation: reference.Equal, Value: open.Value}},
		Then: []session.Action{open, {Kind: reference.Put, Key: []byte(document), Value: make([]byte, 100_000)}},
	}
}

// expectRivalComparesToPass has some clients put 3 MB in all by such transactions.
func (s *scene) expectRivalComparesToPass(clients ids, areIdempotent bool) {
	txn, rivals, made := s.rivalCompare(), 30, 0
	var failures []error
	for i := range rivals {
		if areIdempotent {
			txn.IdempotencyKey = strconv.Itoa(i)
		}
		s.Transact(clients[i%len(clients)], txn, 10*second, func(r *session.TxnResult, err error) {
			if err != nil {
				failures = append(failures, err)
			} else if r.Branch == session.Then && !r.Repeated {
				made++
			}
		})
	}
	s.await("all have ended", 11*second, func() bool { return made+len(failures) == rivals })
	if len(failures) > 0 {
		s.Errorf("%d of %d rival transactions have failed: %v", len(failures), rivals, failures[0])
	}
}
