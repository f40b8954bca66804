package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/wire"
)

// A judge carries out a transaction that compares values. A shard cannot, as its ledger has only their salted digests.
//
// So a first try reads the keys, and the judge chooses the branch. If that only reads, the transaction happened there. Otherwise the
// next try takes the branch, on the condition that each compared key is still at the revision that was read, or else reads them again.
//
// Each try follows from the one before, and has an idempotency key that follows from the caller's. So all copies of
// a transaction go through the same tries, and get the same outcomes.
type judge struct {
	client   *Client
	txn      Txn
	deadline time.Time
	done     func(*TxnResult, error)

	reads []Action // of the compared keys, and then of the others that a branch with no write gets
	terms wire.Hash
	tries int
}

var errChanging = fmt.Errorf("%w (other writers kept changing a key whose value it compares, until the time was up)", ErrRefused)

func newJudge(c *Client, txn Txn, deadline time.Time, done func(*TxnResult, error)) *judge {
	j := &judge{client: c, txn: txn, deadline: deadline, done: done}
	for _, compare := range txn.If {
		j.mustRead(compare.Key)
	}
	for _, actions := range [...][]Action{txn.Then, txn.Else} {
		if !session.Writes(actions) {
			for _, a := range actions {
				j.mustRead(a.Key)
			}
		}
	}
	if txn.IdempotencyKey != "" {
		j.terms = wire.Sum(txn.Terms())
	}
	return j
}

func (j *judge) indexOf(key []byte) int {
	return slices.IndexFunc(j.reads, func(a Action) bool { return bytes.Equal(a.Key, key) })
}

func (j *judge) mustRead(key []byte) {
	if j.indexOf(key) < 0 {
		j.reads = append(j.reads, Action{Kind: Get, Key: key})
	}
}

// begin has the first try take its second branch, like any other that reads.
func (j *judge) begin() { j.try([]Compare{{Key: j.reads[0].Key, Relation: Less}}, nil, Else) }

func (j *judge) try(unchanged []Compare, actions []Action, branch Branch) {
	txn := Txn{If: unchanged, Then: actions, Else: j.reads, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: j.terms[:]}
	if txn.IdempotencyKey != "" && j.tries > 0 { // the first has the caller's own, so that its use for another write is noticed
		txn.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(txn.IdempotencyKey)), "\n", j.tries)
	}
	j.tries++
	began := time.Now()
	j.client.transact(txn, j.deadline, func(r *TxnResult, err error) {
		switch {
		case err != nil || r.Branch == Short:
			j.done(r, err)
		case r.Branch == Then:
			r.Branch = branch
			j.done(r, nil)
		default:
			j.choose(r, time.Since(began))
		}
	})
}

// choose goes on from a try that has read the keys, and took so long.
func (j *judge) choose(r *TxnResult, took time.Duration) {
	read, branch, unchanged := r.Effects, Then, make([]Compare, len(j.txn.If))
	for i, compare := range j.txn.If {
		found := &read[j.indexOf(compare.Key)]
		if !compare.Holds(found) {
			branch = Else
		}
		unchanged[i] = Compare{Key: compare.Key, Target: ModRevision, Number: int64(found.Revision)}
	}
	switch actions := j.txn.Actions(branch); {
	case !session.Writes(actions):
		r.Branch, r.Effects = branch, make([]Effect, len(actions))
		for i, a := range actions {
			r.Effects[i] = read[j.indexOf(a.Key)]
		}
		j.done(r, nil)
	case j.tries > 1 && time.Until(j.deadline) < 4*took && !r.Repeated: // a try that was still under way at the deadline would be in doubt
		j.done(nil, errChanging)
	default:
		j.try(unchanged, actions, branch)
	}
}
