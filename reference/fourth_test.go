package reference_test

import (
	"strconv"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// sinceFourth returns what the bank's rules must give.
func (b bank) sinceFourth(mended, before string) string {
	if b.Charter.Rules() >= charter.FourthRules {
		return mended
	}
	return before
}

func newestBank(t *testing.T) bank { return bankUnder(t, reference.NewestRules) }

func bankUnder(t *testing.T, rules int) bank {
	b := newBank(t)
	b.Amend(chartertest.Amended(founded, setRules(rules)))
	return b
}

// guardedPayment has all three shards prepare a payment that only compares a key of the third, and returns their votes.
func (b bank) guardedPayment() (*reference.Txn, []reference.Receipt) {
	return b.guardedPaymentDecidedAt(payer)
}

func (b bank) guardedPaymentDecidedAt(key string) (t *reference.Txn, votes []reference.Receipt) {
	t = b.Sign("c1", reference.Txn{DecidingKey: []byte(key), If: isAbsent(elsewhere), Actions: b.payment(10, 0).Actions})
	for s := range charter.Shard(shards) {
		votes = append(votes, b.Prepare(t, s).Receipt())
	}
	return t, votes
}

// recoverEmpty has a shard lose its ledger, and begin a new era.
func (b bank) recoverEmpty(s charter.Shard) {
	b.Now += 5 * second
	b.Shards[s] = evidencetest.NewUnion(founded).Shards[s]
	b.Amend(chartertest.Amended(b.Charter, recovery(s, b.Now)))
	b.Shards[s].Era = b.Charter.Version()
}

// L2004.
func TestARecoveredShardDoesNotAbortWhatAnotherHasCommitted(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		payment, votes := b.guardedPaymentDecidedAt(payee)
		outcome := b.Ask(payment, 1, votes...)
		b.recoverEmpty(2)
		lost := b.Ask(payment, 2)
		b.expect(lost, "forgotten")
		b.expect(b.Ask(payment, 0, lost.Receipt(), votes[1]), b.sinceFourth("prepared late", "aborted late"))
		b.Wait(time.Minute)
		b.Ask(payment, 0, outcome.Receipt())
		b.expectData(payee, "110")
		b.expectData(payer, b.sinceFourth("90", "100"))
	})
}

// L2004. The payer's shard aborts on the word of the payee's, which must then stand by it.
func TestAShardInDoubtDoesNotCommitByWhatWasLost(t *testing.T) {
	underRulesWithDoubt(t, bank.abortBesideALostCommit)
}

func (b bank) abortBesideALostCommit() {
	payment, votes := b.guardedPaymentDecidedAt(elsewhere)
	lostOutcome := b.Ask(payment, 2, votes...).Receipt()
	b.recoverEmpty(2)
	lost := b.Ask(payment, 2).Receipt()
	doubt := b.Ask(payment, 1, lost).Receipt()
	b.expect(b.Ask(payment, 1, append(votes, lostOutcome)...), "prepared late")
	resignation := b.Ask(payment, 1, b.Ask(payment, 0, lost, doubt).Receipt()).Receipt()
	outcome := b.Ask(payment, 0, lost, resignation)
	b.expect(outcome, "aborted late")
	b.expect(b.Ask(payment, 1, append(votes, lostOutcome)...), "prepared conflict")
	b.expect(b.Ask(payment, 1, outcome.Receipt()), "aborted late")
	b.expectData(payee, "100")
}

// L2008.
func TestAMemoOutlastsALeapOfTheClock(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		body := reference.Txn{Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("once")}
		b.Commit(b.Sign("c1", body))
		b.Wait(25 * time.Hour)
		b.Wait(time.Minute)
		b.expect(b.Commit(b.Sign("c1", body)), b.sinceFourth("aborted repeated", "committed"))
	})
}

func TestALeapIsRememberedAcrossACheckpoint(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	r.amend(setRules(charter.FourthRules))
	r.call(c.Put(keyOf("a"), "1", referencetest.Idempotent("once")))
	r.now += 25 * hour
	r.Machine = r.open(r.state, r.run().Checkpoint)
	if p := r.call(c.Put(keyOf("a"), "1", referencetest.Idempotent("once"))); !p.Repeated {
		t.Errorf("the repeat gives %+v", p)
	}
}

// W2005.
func TestNoCreditMakesAnUndecidedShortfallFalse(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		short := b.payment(150, 0)
		b.expect(b.Prepare(short, 0), "prepared short")
		b.expect(b.Commit(b.payment(-49, reference.NoFloor)), "committed")
		b.Wait(time.Minute) // which takes a checkpoint
		var overtakenAt uint64
		if overtaking := b.payment(-1, reference.NoFloor); b.Charter.Rules() >= charter.SixthRules { // it is past the deadline: see the next test
			credited := b.Commit(overtaking)
			b.expect(credited, "committed")
			overtakenAt = credited.Vote.Revision
		} else if overtaking.HasDecider() {
			b.expect(b.Prepare(overtaking, 0), "locked")
		} else {
			b.expect(b.Commit(overtaking), b.sinceFourth("aborted conflict", "committed"))
		}
		b.expect(b.Commit(b.payment(1, 0)), "committed")
		if v := b.Commit(short).Vote; overtakenAt != 0 && v != nil && v.State == reference.Committed && v.Revision >= overtakenAt {
			b.Errorf("the shortfall stands at revision %d, after a credit at %d", v.Revision, overtakenAt)
		}
		b.expect(b.Commit(b.payment(-50, reference.NoFloor)), "committed")
	})
}

// The shortfall's revision is at most its deadline, so a credit that is prepared after that follows it.
func TestAStalledShortfallKeepsCreditsOutOnlyUntilItsDeadline(t *testing.T) {
	for rules, want := range map[int]string{charter.FifthRules: "locked", charter.SixthRules: "prepared"} {
		b := bankUnder(t, rules)
		stalled := b.Sign("c1", reference.Txn{DecidingKey: []byte(payee), Deadline: b.Now + reference.Time(reference.MaxLife), Actions: b.payment(150, 0).Actions})
		b.expect(b.Prepare(stalled, 0), "prepared short")
		for isCheckpoint := false; !isCheckpoint; { // which the ceiling must outlast
			isCheckpoint = b.Union.Run(0).IsCheckpoint()
		}
		b.Pass(stalled.Deadline.Sub(b.Now) - time.Millisecond)
		b.expect(b.Prepare(b.txn(credit(payer, 100)), 0), "locked")
		b.Pass(3 * reference.MaxLife)
		b.expect(b.Prepare(b.txn(credit(payer, 100)), 0), want)
	}
}

// W2011.
func TestARepeatGetsItsOutcomeAfterItsRightsAreGone(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		pay := func(client, key, body string) *reference.Txn {
			return b.Sign(client, reference.Txn{Actions: []reference.Action{credit(payer, 1)}, Idempotency: reference.NewIdempotency(key, []byte(body))})
		}
		c := referencetest.NewClient(founded, "c1", 0)
		put := func(data string) evidencetest.Voted {
			return b.Step(c.Put(elsewhere, data, referencetest.Idempotent("once")))
		}
		b.Commit(pay("c1", "once", "one"))
		put("one")
		b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: []string{charter.Everyone}}}}))

		b.expect(b.Commit(pay("c1", "once", "one")), b.sinceFourth("aborted repeated", "aborted denied"))
		b.expect(put("one"), b.sinceFourth("ok", "denied"))
		b.expect(put("two"), b.sinceFourth(reference.Reused.String(), "denied")) // W3425
		b.expect(b.Commit(pay("c1", "once", "two")), b.sinceFourth("aborted idempotency key reused", "aborted denied"))
		for _, other := range []*reference.Txn{pay("c1", "another", "one"), pay("c2", "once", "one")} {
			b.expect(b.Commit(other), "aborted denied")
		}
		b.expectData(payer, "101")
		b.expectData(elsewhere, "one")
	})
}

// W2220 and W2200.
func TestAPutIsDeniedOnlyInTheBranchThatIsTaken(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		pay := func(record string) *reference.Txn {
			actions := append(b.payment(10, 0).Actions, b.Put(on(2, record), "paid"), b.Put(on(0, "settled/advice"), record))
			return b.Sign("c2", reference.Txn{If: isAbsent(on(2, record)), Actions: actions})
		}
		b.expect(b.Commit(pay("settled/17")), "committed")
		b.expect(b.Commit(pay("settled/17")), b.sinceFourth("committed", "aborted denied"))
		b.expect(b.Commit(pay("settled/18")), "aborted denied")
		b.expectData(payer, "90")
		b.expectData(on(0, "settled/advice"), "settled/17")
		b.expectData(on(2, "settled/18"), "absent")
	})
}

// A2221 and A2203. The client may not read these accounts.
func TestWhatABlindClientMayAddDoesNotDependOnTheBalance(t *testing.T) {
	b := newestBank(t)
	accepted := func(account, balance string) (count int) {
		b.Commit(b.txn(b.Put(account, balance)))
		for {
			v := b.Prepare(b.Sign("c2", reference.Txn{Actions: []reference.Action{credit(account, 1<<50)}}), 0)
			if v.Vote.State != reference.Committed || v.Vote.Refusal().Fault != reference.NoFault {
				b.expect(v, "aborted denied")
				return count
			}
			count++
		}
	}
	if poor, rich := accepted(on(0, "drop/poor"), "0"), accepted(on(0, "drop/rich"), "2000000000000000000"); poor != 1024 || rich != poor {
		t.Errorf("one account took %d credits, and the other %d", poor, rich)
	}
	b.expect(b.Commit(b.txn(credit(on(0, "drop/poor"), 1<<50))), "committed")
}

// H2300. The payee's shard never begins the era that was signed for it.
func TestAShardInDoubtBelievesOneWhoseRecoverWasNotUsed(t *testing.T) {
	underRulesWithDoubt(t, func(b bank) {
		payment, votes := b.guardedPaymentDecidedAt(elsewhere)
		b.commitAtThePayee(payment, votes)
		b.recoverEmpty(2)
		b.Amend(chartertest.Amended(b.Charter, recovery(1, b.Now)))
		b.expect(b.Ask(payment, 0, b.Ask(payment, 2).Receipt()), "prepared late")
		b.expect(b.Ask(payment, 0, b.Ask(payment, 1).Receipt()), "committed")
	})
}

// H3541. Each wide transaction has freed all its keys but the account, where it waits behind one that has stalled.
func TestFreedKeysLeaveRoomForOtherTransactions(t *testing.T) {
	b := newestBank(t)
	account, other := on(0, "busy"), on(0, "other")
	b.Commit(b.txn(b.Put(account, "0")))
	b.Prepare(b.txn(credit(account, 1), b.Put(on(1, "stopped"), "")), 0)
	wide := []reference.Action{credit(account, 1)}
	for i := range reference.MaxTxnKeys - 1 {
		wide = append(wide, reference.Action{Op: reference.Get, Key: []byte(on(0, "line"+strconv.Itoa(i)+"/"))})
	}
	for range 300 {
		if v := b.Commit(b.txn(wide...)); v.Vote.State != reference.Committed {
			t.Fatal("a wide transaction is", v.Vote.State)
		}
	}
	b.Commit(b.txn(b.Put(other, "made")))
	b.expectData(other, "made")
}

// L3543. The era of the first `recover` ends before it has an entry, and the second names a survivor.
func TestVersionsLeapThoughARestoredEraHadNoEntry(t *testing.T) {
	for _, isRestore := range []bool{true, false} {
		b, key, want := newestBank(t), on(0, "account"), uint64(2)
		b.Commit(b.txn(b.Put(key, "100")))
		first := recovery(0, b.Now)
		if base := b.Shards[0].Machine.Point(); isRestore {
			first.Name, first.Seats, first.Base = "", []string{"s1", "s2", "s3"}, charter.FormatBase(base.Index, base.Hash)
			want = reference.FirstCountIn(b.Charter.Version() + 2)
		}
		b.Amend(chartertest.Amended(b.Charter, first))
		for later := range uint64(2) { // a third makes it leap no further
			b.Amend(chartertest.Amended(b.Charter, recovery(0, b.Now)))
			b.Shards[0].Era = b.Charter.Version()
			b.Wait(time.Second)
			b.Commit(b.txn(b.Put(key, "5")))
			if got := must(b.Shards[0].Machine.Lookup([]byte(key))).Version; got != want+later {
				t.Errorf("restored: %t; the version is %d, and should be %d", isRestore, got, want+later)
			}
		}
	}
}
