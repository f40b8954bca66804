package scenariotest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// These tests are about transactions that somebody else has finished: a rogue, or an earlier call with the same idempotency key.

var voucher = session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(twoShards, 0, "voucher")), Value: []byte("paid")}

func addOne(key string) session.Action {
	return session.Action{Kind: reference.Add, Key: []byte(key), By: 1}
}

// beginTxn has Alice begin a transaction, and returns a function that waits for its end.
func (s *scene) beginTxn(t session.Txn) func() (*session.TxnResult, error) {
	var result *session.TxnResult
	var err error
	s.Do(alice, func(c *session.Session) {
		c.StartTxn(t, 20*second, func(r *session.TxnResult, failure error) { result, err = r, failure })
	})
	return func() (*session.TxnResult, error) {
		s.Helper()
		s.await("the transaction has ended", 21*second, func() bool { return result != nil || err != nil })
		return result, err
	}
}

// slowClock puts one of the two shards' clocks behind the other's, though not so far that anybody complains.
func (s *scene) slowClock(shard charter.Shard) {
	for _, id := range twoShards.Home(shard) {
		if others := twoShards.Home(1 - shard); !slices.Contains(others[:], id) {
			s.SetClock(id, -15*moment)
			s.Mislead(id, 15*moment)
		}
	}
	s.Wait(2 * second)
}

// intercept does something, and then takes away the first frame with a wanted step.
func (s *scene) intercept(do func(), isWanted func(*reference.Step) bool) (caught frame.Call) {
	s.Helper()
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if requests, ok := f.(*frame.Requests); ok {
			if i := slices.IndexFunc(requests.Calls, func(c frame.Call) bool { return c.Request.Step != nil && isWanted(c.Request.Step) }); i >= 0 {
				caught = requests.Calls[i]
				return nil
			}
		}
		return f
	})
	do()
	s.await("the step is sent", second, func() bool { return caught.Request.Step != nil })
	s.Tamper(nil)
	return caught
}

func (s *scene) carry(from charter.ID, c frame.Call) {
	c.Request.Client = from
	s.Send(from, twoShards.Home(c.Request.Step.Shard)[0], &frame.Requests{Calls: []frame.Call{c}})
}

func (s *scene) expectNextAddToFollow(key string, answer func() (*session.TxnResult, error)) {
	s.Helper()
	first, err := answer()
	next, failure := s.beginTxn(session.Txn{Then: []session.Action{addOne(key)}})()
	if err := errors.Join(err, failure); err != nil {
		s.Fatal(err)
	}
	if next.Revision <= first.Revision {
		s.Fatalf("an add has the revision %d, though it began after one at %d had been answered", next.Revision, first.Revision)
	}
}

func TestAnAddFollowsATransactionThatARogueHasCommittedOnOneShardOnly(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.slowClock(1)
		var answer func() (*session.TxnResult, error)
		begin := func() { answer = s.beginTxn(session.Txn{Then: []session.Action{voucher, addOne(creditor)}}) }
		own := s.intercept(begin, func(*reference.Step) bool { return true })

		// The leader that has that step gets both votes by errands, and has its own shard decide before it answers.
		voteBy := func(errand frame.Call) []reference.Receipt {
			asker := 1 - errand.Request.Step.Shard
			errand.Request.Nonce = [len(errand.Request.Nonce)]byte{3: byte(asker)}
			send := func() { s.carry(twoShards.Home(asker)[0], errand) }
			return s.intercept(send, func(step *reference.Step) bool { return len(step.Receipts) > 0 }).Request.Step.Receipts
		}
		txn := own.Request.Step.Txn
		other, _ := txn.Prepare(twoShards, 1, nil)
		votes := slices.Concat(voteBy(frame.Call{Request: other}), voteBy(own))
		s.carry(bob, frame.Call{Request: txn.Ask(bob, 0, votes...)})
		s.await("only the decider has committed", second, func() bool { return !s.HasLocks(0) && s.HasLocks(1) })
		s.carry(alice, own)
		s.expectNextAddToFollow(creditor, answer)
	})
}

func TestAnAddFollowsATransactionWhoseRepeatHasBeenAnswered(t *testing.T) {
	playPayments(t, func(s *scene) { s.expectNextAddToFollow(debtor, s.beginTxn(s.commitOnlyBesideTheMemo())) })
}

func TestAnAddFollowsARepeatThoughItsShardHearsOfNoOutcome(t *testing.T) {
	playPayments(t, func(s *scene) {
		keyed := s.commitOnlyBesideTheMemo()
		isOutcome := func(c frame.Call) bool {
			step := c.Request.Step
			return step != nil && step.Txn != nil && step.Txn.Idempotency.IsSet() && !step.Prepare && step.Shard == 0
		}
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if r, ok := f.(*frame.Requests); ok {
				return &frame.Requests{Calls: slices.DeleteFunc(slices.Clone(r.Calls), isOutcome)}
			}
			return f
		})
		s.expectNextAddToFollow(debtor, s.beginTxn(keyed))
		s.Tamper(nil)
		if owes := s.onAccount(get(debtor), 5); owes != "10000" {
			s.Errorf("a fee, its repeat and an add have left %s", owes)
		}
	})
}

// commitOnlyBesideTheMemo returns a transaction with an idempotency key, of whose commit the debtor's slow shard has not heard.
func (s *scene) commitOnlyBesideTheMemo() session.Txn {
	s.slowClock(0)
	keyed := feeOfOne
	keyed.IdempotencyKey = "once"
	if s.abandon(keyed, tellsNobody); s.HasLocks(1) || !s.HasLocks(0) {
		s.Fatal("only the shard that keeps the memo should have committed")
	}
	return keyed
}

func TestARepeatIsNotDeniedForTheKeyThatItHasCreated(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "voucher", Create: []string{charter.Everyone}}}})
		s.Wait(2 * second)
		keyed := session.Txn{Then: []session.Action{voucher, addOne(creditor)}, IdempotencyKey: "once"}
		s.mustCommit(keyed)
		repeat, err := s.beginTxn(keyed)()
		if err != nil || !repeat.Repeated {
			s.Fatalf("the payment was made, and its repeat hears %+v, %v", repeat, err)
		}
		if v, err := evidence.Judge(s.Charter(), repeat.Receipt()); err != nil || !strings.Contains(v.Text, "repeats a transaction") {
			s.Fatalf("the verdict on its receipt is %+v, %v", v, err)
		}
		keyed.IdempotencyKey = "another"
		if _, err := s.beginTxn(keyed)(); !errors.Is(err, session.ErrDenied) || s.onAccount(get(creditor), 1) != "1" {
			s.Fatalf("another payment with that voucher hears %v", err)
		}
	})
}

// forgeVerdict returns a reply in which all three members have signed another verdict.
func (s *scene) forgeVerdict(reply frame.Reply, lie func(*reference.Verdict)) frame.Reply {
	result, _ := reference.ParseResult(reply.Answers[0].Encoded) // an honest leader has made it
	if result.Vote == nil {
		return reply
	}
	lie(&result.Vote.Verdict)
	vouches := *reply.Vouches
	for i := range vouches {
		v, by := &vouches[i], vouches[i].By.Seal.Process
		v.Results = merkle.Leaf(result.Append(nil))
		sealer := sealing.NewSealer(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), by.Server)), by.Incarnation, 1<<40)
		v.By = sealer.Seal(chain.Nonce{}, [][]byte{v.Vouch.Append(nil)}).Revealed()[0].Authenticator(0)
	}
	return frame.Reply{Vouches: &vouches, Answers: []frame.Answer{{Encoded: result.Append(nil)}}}
}

func TestAClientTakesNoVerdictThatItsTransactionCannotHave(t *testing.T) {
	for name, lie := range map[string]func(*reference.Verdict){
		"else":  func(v *reference.Verdict) { v.Else = true },
		"short": func(v *reference.Verdict) { v.Refusals[0].Fault = reference.Short },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.isBeyondPromise = true
				s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
					if replies, ok := f.(*frame.Replies); ok && to == alice {
						return &frame.Replies{Replies: []frame.Reply{s.forgeVerdict(replies.Replies[0], lie)}}
					}
					return f
				})
				if r, err := s.beginTxn(session.Txn{Then: []session.Action{voucher}})(); !errors.Is(err, session.ErrUnknown) || !strings.Contains(err.Error(), "cannot have") {
					s.Fatalf("a lone put ends in %+v, %v", r, err)
				}
			})
		})
	}
}
