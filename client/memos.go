package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/wire"
)

// Under rules 4, a transaction that compares values has one memo, at its lowest key. Every try is tentative, so only
// the one that takes a branch leaves it, and its body says which branch that was.
//
// Under earlier rules every try leaves a memo, and so they form a chain. Each has an idempotency key that follows from the
// caller's, so all copies of a transaction go through the same tries, and get the same outcomes.

// withMemo gives a try its idempotency key, if the caller has one.
func (j *judge) withMemo(try Txn, branch Branch) Txn {
	try.IdempotencyKey, try.IdempotencyBody = j.txn.IdempotencyKey, j.terms[:]
	switch {
	case j.hasOneMemo:
		try.IdempotencyBody = append(j.terms[:], byte(branch))
		return session.Tentative(j.withLowest(try))
	case try.IdempotencyKey != "" && j.tries > 0:
		try.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(try.IdempotencyKey)), "\n", j.tries)
	}
	return try
}

// withLowest has a try name the transaction's lowest key, to no effect. One that only reads names an account by
// an add in the branch that it does not take, since a comparison would hold up the account's payments.
func (j *judge) withLowest(try Txn) Txn {
	isLowest := func(key []byte) bool { return bytes.Equal(key, j.lowest) }
	isAccount := slices.ContainsFunc(slices.Concat(j.txn.Then, j.txn.Else), func(a Action) bool { return a.Kind == Add && isLowest(a.Key) })
	onlyReads := try.If[0].Relation == never(nil).Relation
	switch {
	case slices.ContainsFunc(slices.Collect(try.Keys), isLowest):
	case isAccount && onlyReads:
		try.Then = append(slices.Clip(try.Then), Action{Kind: Add, Key: j.lowest, Floor: NoFloor})
	default:
		try.If = append(try.If, always(j.lowest))
	}
	return try
}

var errLapsed = fmt.Errorf("%w (an earlier copy has ended, and its idempotency key has just lapsed)", ErrUnknown)

func isTurnedDown(err error) bool { return errors.Is(err, ErrReused) || errors.Is(err, ErrDenied) }

func (j *judge) beginWithOneMemo() {
	j.hasOneMemo = true
	j.try(j.reading(), j.forbidden, Then, func(r *TxnResult, err error) {
		if unread, is := errors.AsType[*UnreadError](err); is {
			r = unread.Result
		}
		switch {
		case isTurnedDown(err):
			j.recall(err, Else)
		case r != nil && r.Repeated:
			j.recall(errLapsed, Then)
		default:
			j.take(Then, r, err)
		}
	})
}

// recall looks for the memo of an earlier copy that took one of some branches, and then for that of a chain. It changes nothing.
func (j *judge) recall(otherwise error, branches ...Branch) {
	if len(branches) == 0 {
		j.beginChain()
		return
	}
	j.try(j.reading(), j.txn.Actions(branches[0]), branches[0], func(r *TxnResult, err error) {
		switch {
		case isTurnedDown(err):
			j.recall(otherwise, branches[1:]...)
		case err == nil && !r.Repeated:
			j.done(nil, otherwise)
		default:
			j.take(branches[0], r, err)
		}
	})
}

// beginChain first files the caller's idempotency key under the lowest key, if no try would. Its use for another write there is then noticed.
// The tries themselves do not name that key, since the firm may still have gateways whose tries do not.
func (j *judge) beginChain() {
	j.hasOneMemo, j.tries = false, 0
	read := func(_ *TxnResult, err error) {
		if err != nil {
			j.done(nil, err)
			return
		}
		j.try(j.reading(), j.forbidden, Then, func(r *TxnResult, err error) { j.take(Then, r, err) })
	}
	if j.txn.IdempotencyKey == "" || j.indexOf(j.lowest) >= 0 {
		read(nil, nil)
		return
	}
	claim := Txn{If: j.reading(), Then: j.forbidden, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: append(j.terms[:], "claim"...)}
	j.client.transact(j.withLowest(claim), j.deadline, read)
}
