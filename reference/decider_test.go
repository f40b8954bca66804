package reference_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
)

func (b bank) stamp(s charter.Shard, stamps ...reference.Time) {
	for seat, p := range b.Shards[s].Members {
		p.Stamp = stamps[seat]
	}
}

func TestOnlyThePayersShardDecides(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	b.expect(b.Ask(payment, 1, votes...), "prepared")
	b.expect(b.Ask(payment, 0, votes[1:]...), "prepared")
	outcome := b.Ask(payment, 0, votes[0])
	b.expect(outcome, "committed")
	followed := b.Ask(payment, 2, outcome.Receipt())
	b.expect(followed, "committed")
	b.expect(b.Ask(payment, 1, followed.Receipt()), "prepared")
	b.Wait(time.Hour)
	b.expect(b.Ask(payment, 1, b.Ask(payment, 0).Receipt()), "committed")
	b.expectData(payer, "90")
	b.expectData(payee, "110")
}

// W3400. A shard's leader holds its clock back, and stamps too low or too high.
func TestTheDeciderCommitsAboveEachMiddleStamp(t *testing.T) {
	for s := range charter.Shard(shards) {
		for _, rogue := range []reference.Time{1, reference.EndOfTime - 1} {
			b := newestBank(t)
			payment, votes := b.guardedPayment()
			honest := b.Now + second/2
			b.stamp(s, 0, honest, honest)
			vote := b.Ask(payment, s)
			b.stamp(s, rogue, honest, honest)
			votes[s] = vote.Receipt()
			if highest := payment.Ask(1, 0, votes...).Step.Highest(b.Shards[0].Checker, epoch.Notarize); highest != honest {
				t.Errorf("the step brings the time %d, and not %d", highest, honest)
			}
			outcome := b.Ask(payment, 0, votes...)
			if b.expect(outcome, "committed"); outcome.Vote.Revision <= uint64(honest) || outcome.Vote.Revision > uint64(honest)+shards {
				t.Errorf("it commits at %d, where shard %d has stamped %d", outcome.Vote.Revision, s, honest)
			}
		}
	}
}

func TestAVoteWithNoStampDoesNotCount(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	unstamped := b.Ask(payment, 2)
	b.stamp(2, 1, 0, 0)
	b.expect(b.Ask(payment, 0, votes[0], votes[1], unstamped.Receipt()), "prepared")
	b.expect(b.Ask(payment, 0, votes[2]), "committed")
}

func TestAnAddOnOneShardNeedsAStampOnlyBesideAnother(t *testing.T) {
	b := newestBank(t)
	b.expect(b.Prepare(b.txn(credit(payee, 1)), 1), "committed")
	b.guardedPayment()
	beside := b.txn(credit(payee, 1))
	vote := b.Prepare(beside, 1)
	b.expect(vote, "prepared")
	b.expect(b.Prepare(beside, 1), "prepared")
	b.expect(b.Ask(beside, 1, vote.Receipt()), "committed")
}

func TestNoShardPreparesBeforeTheBirth(t *testing.T) {
	b := newestBank(t)
	early := b.Sign("c1", reference.Txn{Birth: b.Now + second/2, Actions: []reference.Action{credit(payee, 1)}})
	b.expect(b.Prepare(early, 1), "unvoted")
	b.Now = early.Birth
	b.expect(b.Prepare(early, 1), "committed")
}

func TestTheDeciderAbortsOnlyOnAGround(t *testing.T) {
	b := newestBank(t)
	keyed := func(body string, actions ...reference.Action) *reference.Txn {
		return b.Sign("c1", reference.Txn{Actions: actions, Idempotency: reference.NewIdempotency("key", []byte(body))})
	}
	stalled, refused := b.payment(10, 0), keyed("second", b.payment(20, 0).Actions...)
	b.expect(b.Commit(keyed("first", get(payee))), "committed")
	against := b.Prepare(refused, 1).Receipt()
	b.expect(b.Prepare(stalled, 0), "prepared")
	b.expect(b.Ask(stalled, 0, against, b.Ask(stalled, 1).Receipt()), "prepared")

	b.expect(b.Ask(refused, 0), "unvoted")
	b.expect(b.Ask(refused, 0, against), "aborted idempotency key reused")
	b.expect(b.Prepare(refused, 0), "aborted idempotency key reused")

	b.Now = stalled.Deadline
	b.expect(b.Ask(stalled, 0), "aborted late")
	b.expect(b.Prepare(b.txn(evidencetest.Add(payer, -100, 0)), 0), "committed")
}

func TestABodyMustHaveItsDecidingKey(t *testing.T) {
	body := reference.Txn{Birth: 1, DecidingKey: []byte(payer), Actions: []reference.Action{get(payee)}}
	if body.Close() == nil {
		t.Fatal("a shard that takes no part may decide")
	}
}

func TestTransactionsOfEarlierRulesEndByTheirVotesAndAreNotRepeated(t *testing.T) {
	b := bankUnder(t, charter.FourthRules)
	body := reference.Txn{Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("key")}
	whole, half := b.Sign("c1", body), b.payment(1, 0)
	votes := []reference.Receipt{b.Prepare(whole, 0).Receipt(), b.Prepare(whole, 1).Receipt()}
	b.expect(b.Prepare(half, 0), "prepared")
	b.expect(b.Prepare(b.Sign("c1", reference.Txn{Birth: 1, Actions: body.Actions}), 0), reference.Unsigned.String())

	b.Amend(chartertest.Amended(b.Charter, setRules(charter.FifthRules)))
	b.expect(b.Ask(half, 0, b.Prepare(half, 1).Receipt()), "aborted late")
	b.expect(b.Prepare(b.Sign("c1", body), 1), "locked")
	b.expect(b.Ask(whole, 1, votes...), "committed")
	b.expect(b.Ask(whole, 0, votes...), "committed")
	b.expect(b.Commit(b.Sign("c1", body)), "aborted repeated")
	b.expectData(payer, "90")
	b.expectData(payee, "110")
}

// restore has a shard lose all but so many entries, and begin a new era.
func (b bank) restore(s charter.Shard, entries int) {
	b.Now += 5 * second
	b.Truncate(s, entries)
	b.Amend(chartertest.Amended(b.Charter, recovery(s, b.Now)))
	b.Shards[s].Era = b.Charter.Version()
}

// This is why the others too keep a commit until all have reported.
func TestADeciderThatLostItsCommitLearnsItFromAnother(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	backup := len(b.Shards[0].Outcomes)
	b.Ask(payment, 2, b.Ask(payment, 0, votes...).Receipt())
	b.Wait(time.Hour)
	b.restore(0, backup)
	doubt := b.Ask(payment, 0, votes...)
	b.expect(doubt, "prepared late")
	b.expect(b.Ask(payment, 1, doubt.Receipt()), "prepared late")
	b.Ask(payment, 1, b.Ask(payment, 0, b.Ask(payment, 2).Receipt()).Receipt())
	b.expectData(payer, "90")
	b.expectData(payee, "110")
}

// The decider loses its commit. Shard 1 aborts once all have resigned, and then loses that too.
func TestARestoredShardBelievesNoCommitThatARecoveryMayHaveUndone(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	prepared := len(b.Shards[1].Outcomes)
	commit := b.Ask(payment, 0, votes...).Receipt()
	b.restore(0, 2)
	lost := b.Ask(payment, 0).Receipt()
	doubt := b.Ask(payment, 1, lost).Receipt()
	resigned := b.Ask(payment, 2, lost, doubt).Receipt()
	b.Ask(payment, 1, lost, resigned)
	abort := b.Ask(payment, 1, lost, resigned)
	b.expect(abort, "aborted late")
	b.expect(b.Ask(payment, 2, abort.Receipt()), "aborted late")
	b.restore(1, prepared)
	b.expect(b.Ask(payment, 1, commit), "prepared")
}

// The decider's `recover` never begins its era.
func TestARestoredShardBelievesALaterCommitBesideAVoidRecovery(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	b.Ask(payment, 0, votes...)
	b.Amend(chartertest.Amended(b.Charter, recovery(0, b.Now)))
	b.restore(1, len(b.Shards[1].Outcomes))
	b.expect(b.Ask(payment, 1), "prepared")
	b.expect(b.Ask(payment, 1, b.Ask(payment, 0).Receipt()), "committed")
}

// Anyone brings any receipts, those of lost entries too, while shards are set back to any point.
func TestNoRecoveriesMakeTwoLedgersDisagree(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		b := newestBank(t)
		g, opened := &tangle{T: r}, []int{len(b.Shards[0].Outcomes), len(b.Shards[1].Outcomes), 0}
		payment, receipts := b.guardedPayment()
		var isRestored [shards]bool
		var ends [shards]reference.Verdict // the outcome that each has given since it was last restored, or else its last word
		ask := func(s charter.Shard, brought []reference.Receipt) {
			v := b.Prepare(payment, s, brought...)
			if receipts = append(receipts, v.Receipt()); !ends[s].IsDecided() {
				ends[s] = v.Vote.Verdict
			}
		}
		if among(g, true, true, false) {
			ask(0, receipts)
		}
		for range rapid.IntRange(4, 24).Draw(r, "steps") {
			s := among[charter.Shard](g, 0, 1, 2)
			if among(g, false, false, false, true) {
				b.restore(s, rapid.IntRange(opened[s], len(b.Shards[s].Outcomes)).Draw(r, "entries"))
				isRestored[s], ends[s] = true, reference.Verdict{}
			}
			ask(s, slices.DeleteFunc(slices.Clone(receipts), func(reference.Receipt) bool { return among(g, false, true) }))
		}
		b.Wait(3 * time.Second)
		for i := range charter.Shard(4 * shards) {
			ask(i%shards, receipts[len(receipts)-shards:])
		}
		for s, end := range ends {
			disagrees := func(other reference.Verdict) bool {
				return other.IsDecided() && (other.State != end.State || other.Revision != end.Revision)
			}
			if end.IsDecided() && slices.ContainsFunc(ends[:], disagrees) || !end.IsDecided() && (end.State != reference.Forgotten || !isRestored[s]) {
				r.Fatalf("the shards end with %+v", ends)
			}
		}
	})
}

// Whichever shard loses a payment, the others stop its repeat.
func TestARepeatAppliesOnNoShardThatHasKeptItsPart(t *testing.T) {
	for lost := range charter.Shard(shards) {
		b := newestBank(t)
		body := reference.Txn{If: isAbsent(on(2, "a")), Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("once")}
		backup := len(b.Shards[lost].Outcomes)
		first := b.Commit(b.Sign("c1", body))
		b.expect(first, "committed")
		b.restore(lost, backup)
		b.Prepare(b.txn(get(on(lost, "opens the era"))), lost)
		b.Wait(3 * time.Second)
		again := b.Sign("c1", body)
		for s := range charter.Shard(shards) {
			if v := b.Prepare(again, s).Vote; s != lost && (v.Cause != reference.CauseRepeated || v.Revision != first.Vote.Revision) {
				t.Errorf("after shard %d is restored, shard %d votes %+v", lost, s, v.Verdict)
			}
		}
	}
}
