package scenariotest

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

var (
	twoShards, _     = chartertest.New(7, 7, 2, 2)
	debtor, creditor = referencetest.Key(twoShards, 0, "debtor"), referencetest.Key(twoShards, 1, "creditor")
	debtorsLeader    = twoShards.Home(0)[0]
	paymentOfOne     = session.Txn{Then: []session.Action{
		{Kind: reference.Add, Key: []byte(debtor), By: -1}, {Kind: reference.Add, Key: []byte(creditor), By: 1},
	}}
	// feeOfOne takes from both accounts, and the creditor's shard decides it.
	feeOfOne = session.Txn{Then: []session.Action{
		{Kind: reference.Add, Key: []byte(creditor), By: -1, Floor: reference.NoFloor}, {Kind: reference.Add, Key: []byte(debtor), By: -1},
	}}
)

// playPayments runs a script on two shards with an account each. The debtor's leader takes orders.
func playPayments(t *testing.T, script func(*scene)) { playPaymentsKeptFor(t, second, script) }

func playPaymentsKeptFor(t *testing.T, retention time.Duration, script func(*scene)) {
	t.Parallel()
	for seed := range labtest.Seeds(uint64(2)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s := &scene{T: t, Stage: sim.NewStage(seed, sim.Setting{Shards: 2, Rogue: debtorsLeader, Retention: retention}, sim.Options{})}
			s.Wait(2 * second)
			s.mustCommit(session.Txn{Then: []session.Action{
				{Kind: reference.Put, Key: []byte(debtor), Value: []byte("10000")}, {Kind: reference.Put, Key: []byte(creditor), Value: []byte("0")},
			}})
			s.awaitTelling()
			script(s)
			if breach := s.End(); breach != nil && !s.isBeyondPromise {
				t.Error("the oracle finds a breach of", breach)
			}
		})
	}
}

func (s *scene) mustCommit(t session.Txn) {
	s.Helper()
	isDone := false
	s.Do(alice, func(c *session.Session) {
		c.StartTxn(t, 20*second, func(r *session.TxnResult, err error) { isDone = err == nil && r.Branch == session.Then })
	})
	s.await("the transaction has taken effect", 20*second, func() bool { return isDone })
}

func (s *scene) awaitTelling() {
	s.Helper()
	s.await("all shards have heard of the commit", 20*second, func() bool { return !s.Session(alice).HasUntoldShards() })
}

// onAccount has Bob make a call that the oracle does not record, since its model of a key knows of no adds.
func (s *scene) onAccount(op session.Op, seconds int) (data string) {
	s.Helper()
	var result *session.Result
	s.Do(bob, func(c *session.Session) { c.Start(op, 60*second, func(r *session.Result, _ error) { result = r }) })
	s.await("the call on an account is answered", time.Duration(seconds)*second, func() bool { return result != nil })
	return string(result.Value)
}

// These say how far a coordinator gets.
func preparesDebtor(step *reference.Step) bool { return step.Prepare && step.Shard == 0 }
func preparesAll(step *reference.Step) bool    { return step.Prepare }
func tellsNobody(step *reference.Step) bool {
	return step.Prepare || step.Shard == step.Txn.Decider(twoShards)
}

// abandon has Alice take some steps of a transaction, and die.
func (s *scene) abandon(t session.Txn, takes func(*reference.Step) bool) {
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if requests, ok := f.(*frame.Requests); ok && from == alice {
			return &frame.Requests{Calls: slices.DeleteFunc(slices.Clone(requests.Calls), func(c frame.Call) bool {
				return c.Request.Step != nil && !takes(c.Request.Step)
			})}
		}
		return f
	})
	s.Do(alice, func(c *session.Session) { c.StartTxn(t, 5*second, func(*session.TxnResult, error) {}) })
	s.await("the debtor is locked", second, func() bool { return s.HasLocks(0) })
	s.Wait(3 * moment)
	s.forget(alice)
	s.Tamper(nil)
}

func TestAPaymentThatItsCoordinatorLeftIsMadeWholeOrNotAtAll(t *testing.T) {
	playPayments(t, func(s *scene) {
		for i, takes := range []func(*reference.Step) bool{tellsNobody, preparesAll, preparesDebtor} { // only the first is made
			s.abandon(paymentOfOne, takes)
			if owes, has := s.onAccount(get(debtor), 2), s.onAccount(get(creditor), 1); owes != "9999" || has != "1" {
				s.Fatalf("after payment %d, the balances are %s and %s", i, owes, has)
			}
		}
	})
}

func TestALeaderThatLetsNoLockEndIsReplaced(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.Order("keep-locks")
		s.abandon(feeOfOne, preparesDebtor)
		if owes := s.onAccount(get(debtor), 10); owes != "10000" || s.Epoch().Seats[0].Server == debtorsLeader {
			s.Fatalf("the balance is %s, in the epoch %+v", owes, s.Epoch())
		}
	})
}

func TestWhoeverLiesAboutAVoteOrAnOutcomeIsProvenGuilty(t *testing.T) {
	for _, lie := range slices.DeleteFunc(rogue.LiesToPayers(), func(b rogue.Behaviour) bool { return b.Ends != rogue.Proven }) {
		t.Run(lie.Name, func(t *testing.T) {
			playPayments(t, func(s *scene) {
				s.Order(lie.Name)
				s.mustCommit(paymentOfOne)
				s.await("the lie is proven", 10*second, func() bool { return s.Node(twoShards.Home(0)[1]).Docket().IsExposed(debtorsLeader) })
				if owes := s.onAccount(get(debtor), 5); owes != "9999" {
					s.Fatalf("one payment has left %s", owes)
				}
			})
		})
	}
}

func TestNothingStarvesOnAnAccountThatIsNeverFree(t *testing.T) {
	playPayments(t, func(s *scene) {
		var pay func(*session.Session)
		pay = func(c *session.Session) {
			c.StartTxn(paymentOfOne, 5*second, func(_ *session.TxnResult, err error) {
				if pay(c); err != nil {
					s.Error(err)
				}
			})
		}
		for range 16 {
			s.Do(alice, pay)
			s.Wait(moment / 10)
		}
		s.onAccount(get(creditor), 1)
		s.onAccount(put(creditor, "1000000"), 1)
		s.Wait(10 * moment)
		if has := s.onAccount(get(creditor), 1); len(has) != 7 || has == "1000000" {
			s.Fatalf("the payments should go on from the put, and have left %s", has)
		}
	})
}

// H1340. After one transaction on all shards, each needs a report from every other.
func TestShardsGatherTheirReportsAFewAtATime(t *testing.T) {
	t.Parallel()
	const shards = 12
	s, everywhere := &scene{T: t, Stage: sim.NewStage(1, sim.Setting{Shards: shards}, sim.Options{})}, session.Txn{}
	defer s.End()
	for shard := range charter.Shard(shards) {
		everywhere.Then = append(everywhere.Then, session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(s.Charter(), shard, "key"))})
	}
	inquiries := map[int64]int{} // by second
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if requests, ok := f.(*frame.Requests); ok {
			for _, c := range requests.Calls {
				if step := c.Request.Step; step != nil && step.Txn == nil && len(step.Receipts) == 0 {
					inquiries[s.Wall().Unix()]++
				}
			}
		}
		return f
	})
	s.Wait(2 * second)
	s.mustCommit(everywhere)
	s.await("every shard has forgotten the transaction", 60*second, s.HasForgottenAll)
	if most := slices.Max(slices.Collect(maps.Values(inquiries))); most > 2*shards {
		t.Errorf("%d shards asked for %d reports in one second", shards, most)
	}
}

// W1202. etcd's STM reads its later keys at the revision of its first, so that must not lie before a put which has been answered.
func TestAReadFollowsAPutOnAnotherShardThoughPingsAreLate(t *testing.T) {
	readAfterPuts(t, 70*time.Millisecond)
}

func TestAReadFollowsAPutThoughPingsAreVeryLate(t *testing.T) {
	readAfterPuts(t, 150*time.Millisecond)
}

func readAfterPuts(t *testing.T, behind time.Duration) {
	playPayments(t, func(s *scene) {
		s.Mislead(twoShards.Home(1)[0], behind)
		read := session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte(referencetest.Key(twoShards, 1, "first"))}}}
		for range 10 {
			s.Wait(second / 10)
			written := s.put(alice, referencetest.Key(twoShards, 0, "later"), fmt.Sprint(s.Wall()))
			if r, err := s.beginTxn(read)(); err != nil {
				s.Fatal(err)
			} else if r.Revision < written {
				s.Fatalf("a transaction reads at %d, though a put at %d had been answered", r.Revision, written)
			}
		}
	})
}

// H3142.
func TestARepeatDoesNotBackdateAClientsNextTransaction(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		once := session.Op{Kind: reference.Put, Key: []byte("k"), IdempotencyKey: "once"}
		s.must(alice, once)
		s.Wait(25 * second)
		s.forget(alice)
		s.isBeyondPromise = true // the oracle takes the repeat of a put for a second write
		s.must(alice, once)
		s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("next")}}})
	})
}
