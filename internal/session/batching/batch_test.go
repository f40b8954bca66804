package batching_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/batching"
	"quayside.example/ledgerwatch/reference"
)

var union, _ = chartertest.New(4, 4, 1, 16)

// A bank has one payer, no record at first, and perhaps a key whose shard is stopped.
type bank struct {
	funds        int64
	stopped      string
	transactions int
}

func (b *bank) isStopped(key []byte) bool {
	return b.stopped != "" && union.ShardOf(key) == union.ShardOf([]byte(b.stopped))
}

func (b *bank) pay(transfers []batching.Transfer) (outcomes []batching.Outcome) {
	batching.Door{
		Charter: func() *charter.Charter { return union },
		Now:     time.Now,
		Probe: func(key []byte, done func(error)) {
			done(map[bool]error{true: session.ErrRefused}[b.isStopped(key)])
		},
		Transact: func(txn session.Txn, done func(*session.TxnResult, error)) {
			b.transactions++
			for key := range txn.Keys {
				if b.isStopped(key) {
					done(nil, session.ErrRefused)
					return
				}
			}
			if debit := txn.Then[0]; b.funds+debit.By < debit.Floor {
				done(&session.TxnResult{Branch: session.Short, Fault: reference.Short, FaultKey: debit.Key}, nil)
			} else {
				b.funds += debit.By
				done(&session.TxnResult{}, nil)
			}
		},
	}.Start(transfers, func(all []batching.Outcome) { outcomes = all })
	return outcomes
}

func transfersOf(amounts []int64) (transfers []batching.Transfer) {
	for i, amount := range amounts {
		transfers = append(transfers, batching.Transfer{Record: fmt.Sprint("pay/{a}", i), From: "{a}", To: "{a}b", Amount: amount})
	}
	return transfers
}

func TestShortPaymentsAreJudgedInOrderByFewTransactions(t *testing.T) {
	var amounts []int64
	for i := range int64(1000) {
		amounts = append(amounts, 100+i*37%90)
	}
	amounts[400], amounts[401], amounts[402], amounts[999] = 30, 30, 15, 5
	b, funds := &bank{funds: 50}, int64(50)
	for i, o := range b.pay(transfersOf(amounts)) {
		want := batching.Short
		if amounts[i] <= funds {
			want, funds = batching.Paid, funds-amounts[i]
		}
		if o.State != want {
			t.Errorf("payment %d of %d is %v, and should be %v", i, amounts[i], o.State, want)
		}
	}
	if b.funds != 0 || b.transactions > 100 {
		t.Errorf("%d is left after %d transactions", b.funds, b.transactions)
	}
}

func TestAStoppedPayeeFailsOnlyItsOwnPayment(t *testing.T) {
	b := &bank{funds: 100, stopped: "away"}
	for b.isStopped([]byte("{a}")) {
		b.stopped += "!"
	}
	transfers := transfersOf([]int64{1, 1, 1, 1})
	transfers[1].To = b.stopped
	for i, o := range b.pay(transfers) {
		if isAway := i == 1; isAway != errors.Is(o.Err, session.ErrRefused) || isAway == (o.State == batching.Paid) {
			t.Errorf("payment %d is %v: %v", i, o.State, o.Err)
		}
	}
}
