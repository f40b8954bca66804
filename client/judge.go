package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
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

	reads      []Action // of the compared keys, and then of the others that a branch with no write gets
	forbidden  []Action // the first try has it in the branch that it does not take, so that the shards deny that
	lowest     []byte
	terms      wire.Hash
	tries      int
	isAnchored bool // each try names the lowest key
}

var errChanging = fmt.Errorf("%w (other writers kept changing a key whose value it compares, until the time was up)", ErrRefused)

func newJudge(c *Client, txn Txn, deadline time.Time, done func(*TxnResult, error)) *judge {
	j := &judge{client: c, txn: txn, deadline: deadline, done: done, lowest: slices.MinFunc(slices.Collect(txn.Keys), bytes.Compare)}
	j.forbidden = txn.Forbidden(c.Charter(), c.session.Self())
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

// never is a comparison that does not hold, so that a try takes its second branch. always is one that does. Neither needs the right to read.
func never(key []byte) Compare  { return Compare{Key: key, Relation: Less} }
func always(key []byte) Compare { return Compare{Key: key, Relation: NotEqual, Number: -1} }

// begin files the caller's idempotency key under the transaction's lowest key, so that its use for another write there is noticed.
//
// If that key is not read, each try names it all the same. Before rules 4 the firm may have gateways whose tries do not, and a repeat
// must find their memos. So there a claim of its own names it. A repeat goes the way of its first copy, whatever the rules are by then.
func (j *judge) begin() {
	if j.txn.IdempotencyKey == "" || j.indexOf(j.lowest) >= 0 {
		j.read(j.fail)
		return
	}
	first, second := j.anchor, j.claim
	if j.client.Charter().Rules() < charter.FourthRules {
		first, second = second, first
	}
	first(func(err error) {
		if errors.Is(err, ErrReused) {
			second(j.fail)
		} else {
			j.fail(err)
		}
	})
}

func (j *judge) fail(err error) { j.done(nil, err) }

func (j *judge) anchor(fail func(error)) {
	j.isAnchored = true
	j.read(fail)
}

func (j *judge) claim(fail func(error)) {
	j.isAnchored = false
	txn := Txn{If: []Compare{never(j.reads[0].Key)}, Then: j.forbidden, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: append(j.terms[:], "claim"...)}
	j.nameLowest(&txn)
	j.client.transact(txn, j.deadline, func(_ *TxnResult, err error) {
		if err != nil {
			fail(err)
		} else {
			j.read(j.fail)
		}
	})
}

// read makes the first try, which takes its second branch like any other that reads.
func (j *judge) read(fail func(error)) {
	j.tries = 0
	j.try([]Compare{never(j.reads[0].Key)}, j.forbidden, Else, fail)
}

// nameLowest has a try name the transaction's lowest key, to no effect. An account is named by an add, if the first branch is
// free for one, since a comparison would hold up its payments.
func (j *judge) nameLowest(try *Txn) {
	isLowest := func(key []byte) bool { return bytes.Equal(key, j.lowest) }
	isAccount := func(a Action) bool { return a.Kind == Add && isLowest(a.Key) }
	switch {
	case slices.ContainsFunc(slices.Collect(try.Keys), isLowest):
	case len(try.Then) == 0 && slices.ContainsFunc(slices.Concat(j.txn.Then, j.txn.Else), isAccount):
		try.Then = []Action{{Kind: Add, Key: j.lowest, Floor: NoFloor}}
	default:
		try.If = append(try.If, always(j.lowest))
	}
}

func (j *judge) try(unchanged []Compare, actions []Action, branch Branch, fail func(error)) {
	txn := Txn{If: unchanged, Then: actions, Else: j.reads, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: j.terms[:]}
	if txn.IdempotencyKey != "" && j.tries > 0 { // the first has the caller's own
		txn.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(txn.IdempotencyKey)), "\n", j.tries)
	}
	if j.isAnchored {
		j.nameLowest(&txn)
	}
	j.tries++
	began := time.Now()
	j.client.transact(txn, j.deadline, func(r *TxnResult, err error) {
		switch unread, isUnread := errors.AsType[*UnreadError](err); {
		case isUnread && unread.Result.Branch == Then:
			unread.Result.Branch = branch
			fail(unread)
		case isUnread:
			fail(fmt.Errorf("%w (it compared values at revision %d, and they cannot be read again: %s)", ErrUnknown, unread.Result.Revision, unread.reason))
		case err != nil:
			fail(err)
		case r.Branch == Else:
			j.choose(r, time.Since(began))
		case r.Branch == Then:
			r.Branch = branch
			j.done(r, nil)
		default:
			j.done(r, nil)
		}
	})
}

// choose goes on from a try that has read the keys, and took so long.
func (j *judge) choose(r *TxnResult, took time.Duration) {
	read, branch, unchanged := r.Effects, Then, make([]Compare, 0, len(j.txn.If))
	for _, compare := range j.txn.If {
		found := &read[j.indexOf(compare.Key)]
		if !compare.Holds(found) {
			branch = Else
		}
		if j.indexOf(compare.Key) == len(unchanged) { // its first comparison
			unchanged = append(unchanged, Compare{Key: compare.Key, Target: ModRevision, Number: int64(found.Revision)})
		}
	}
	switch actions := j.txn.Actions(branch); {
	case !session.Writes(actions):
		r.Branch, r.Effects = branch, make([]Effect, len(actions))
		for i, a := range actions {
			r.Effects[i] = read[j.indexOf(a.Key)]
		}
		j.done(r, nil)
	case j.tries > 1 && time.Until(j.deadline) < 4*took && !r.Repeated: // a try that was still under way at the deadline would be in doubt
		j.fail(errChanging)
	default:
		j.try(unchanged, actions, branch, j.fail)
	}
}
