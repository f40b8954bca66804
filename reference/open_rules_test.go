package reference_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func earlierBank(t *testing.T) bank {
	b := newBank(t)
	b.Amend(chartertest.Amended(founded, setRules(charter.FourthRules-1)))
	return b
}

// L2004. The payer's shard is brought the recovered shard's word before the payee's outcome, as by a rogue or an older server.
func TestARecoveryTearsNoPaymentUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L2004", "is 100, and should be 90")
	b := earlierBank(t)
	payment, votes := b.guardedPayment()
	outcome := b.Ask(payment, 1, votes...)
	b.recoverEmpty(2)
	b.Ask(payment, 0, b.Ask(payment, 2).Receipt(), votes[1])
	b.Wait(time.Minute)
	b.Ask(payment, 0, outcome.Receipt())
	b.expectData(payee, "110")
	b.expectData(payer, "90")
}

// A2221. The client may not read these accounts. They are so full that the test is quick, yet have room for all that rules 4 let it add.
func TestCreditsRevealNoBalanceUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "A2221", "credits, and the richer one")
	b := earlierBank(t)
	if poor, rich := b.creditBlindly(on(0, "drop/poor"), "8000000000000000000"), b.creditBlindly(on(0, "drop/rich"), "8050000000000000000"); poor != rich {
		t.Errorf("one account took %d credits, and the richer one %d", poor, rich)
	}
}

// creditBlindly opens an account, and counts the largest credits that it takes.
func (b bank) creditBlindly(account, balance string) (count int) {
	b.Commit(b.txn(b.Put(account, balance)))
	for ; ; count++ {
		b.Prepare(b.Sign("c2", reference.Txn{Actions: []reference.Action{credit(account, 1<<50)}}), 0)
		if b.Data(account) == balance {
			return count
		}
		balance = b.Data(account)
	}
}

// W2206. These are a gateway's requests: it sends a blank put as a create, and answers 400 if that conflicts. Under rules 4 it sends a tentative transaction.
func TestARefusedBlankPutLeavesItsKeyUnusedUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "W2206", `says "idempotency key reused", and should say "ok"`)
	b, c := earlierBank(t), referencetest.NewClient(founded, "c1", 0)
	b.expect(b.Step(c.Put(elsewhere, "v")), "ok")
	b.expect(b.Step(c.Put(elsewhere, "", referencetest.If(0), referencetest.Idempotent("once"))), "conflict")
	b.expect(b.Step(c.Put(elsewhere, "meant", referencetest.Idempotent("once"))), "ok")
}
