package comparing

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A transaction that compares values has one memo, at its lowest key. Every try is tentative, so only
// the one that takes a branch leaves it, and its body says which branch that was.
//
// Before rules 4 every try left a memo, and so they formed a chain. Each has an idempotency key that follows from the caller's.
// No chain is begun now, but a repeat after the upgrade must follow one, so that it gets the same outcomes and applies nothing twice.

// withMemo gives a try its idempotency key, if the caller has one.
func (j *judge) withMemo(try session.Txn, branch session.Branch) session.Txn {
	try.IdempotencyKey, try.IdempotencyBody = j.txn.IdempotencyKey, j.terms[:]
	switch {
	case j.hasOneMemo:
		try.IdempotencyBody = append(j.terms[:], byte(branch))
		return session.Tentative(session.TryOf(&j.txn, j.withKeepers(try)))
	case try.IdempotencyKey != "" && j.tries > 0:
		try.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(try.IdempotencyKey)), "\n", j.tries)
	}
	return try
}

// withKeepers has a try meet the memo of any earlier copy. If the lowest key's shard may have lost that, another that took part has it.
func (j *judge) withKeepers(try session.Txn) session.Txn {
	if try, j.meetsAll = j.naming(j.lowest, try), j.mayHaveLostMemo(); !j.meetsAll {
		return try
	}
	c, isMet := j.Charter(), map[charter.Shard]bool{}
	for key := range try.Keys {
		isMet[c.ShardOf(key)] = true
	}
	for key := range j.txn.Keys {
		if shard := c.ShardOf(key); !isMet[shard] && session.MayName(j.lowest, key) {
			try, isMet[shard] = j.naming(key, try), true
		}
	}
	return try
}

func (j *judge) mayHaveLostMemo() bool {
	c := j.Charter()
	return c.NewestRecovery(c.ShardOf(j.lowest)) != nil
}

// naming has a try name a key, to no effect. One that only reads names an account by
// an add in the branch that it does not take, since a comparison would hold up the account's payments.
func (j *judge) naming(key []byte, try session.Txn) session.Txn {
	isKey := func(other []byte) bool { return bytes.Equal(other, key) }
	isAccount := slices.ContainsFunc(slices.Concat(j.txn.Then, j.txn.Else), func(a session.Action) bool { return a.Kind == reference.Add && isKey(a.Key) })
	onlyReads := try.If[0].Relation == never(nil).Relation
	switch {
	case slices.ContainsFunc(slices.Collect(try.Keys), isKey):
	case isAccount && onlyReads:
		try.Then = append(slices.Clip(try.Then), session.Action{Kind: reference.Add, Key: key, Floor: reference.NoFloor})
	default:
		try.If = append(slices.Clip(try.If), always(key))
	}
	return try
}

var errLapsed = fmt.Errorf("%w (an earlier copy has ended, and its idempotency key has just lapsed: read the record, as a repeat would apply afresh)", session.ErrStaysUnknown)

func isTurnedDown(err error) bool {
	return errors.Is(err, session.ErrReused) || errors.Is(err, session.ErrDenied)
}

func isRepeat(r *session.TxnResult, err error) bool {
	if unread, is := errors.AsType[*session.UnreadError](err); is {
		r = unread.Result
	}
	return r != nil && r.Repeated
}

func (j *judge) beginWithOneMemo() {
	j.hasOneMemo = true
	j.try(j.reading(), j.forbiddenAtHome(), session.Then, func(r *session.TxnResult, err error) {
		switch {
		case isTurnedDown(err):
			j.recallAny(err, session.Else)
		case isRepeat(r, err):
			j.recallAny(errLapsed, session.Then)
		default:
			j.take(session.Then, r, err)
		}
	})
}

// recallAny looks for the memo of an earlier copy that took one of some branches, and then for that of a chain.
func (j *judge) recallAny(otherwise error, branches ...session.Branch) {
	opening := j.firstMemo()
	if j.needsClaim() {
		opening = j.claim()
	}
	j.recall(otherwise, branches, func() { j.joinChain(opening, func(error) { j.done(nil, otherwise) }) })
}

// recall looks for the one memo of a copy that took one of some branches. It changes nothing, and calls next if each look is turned down.
func (j *judge) recall(otherwise error, branches []session.Branch, next func()) {
	if len(branches) == 0 {
		next()
		return
	}
	j.hasOneMemo = true
	j.try(j.reading(), j.txn.Actions(branches[0]), branches[0], func(r *session.TxnResult, err error) {
		switch {
		case isTurnedDown(err):
			j.recall(otherwise, branches[1:], next)
		case err == nil && r.Branch == session.Else:
			j.done(nil, otherwise)
		default:
			j.take(branches[0], r, err)
		}
	})
}

// needsClaim reports whether no try of a chain would file the caller's idempotency key under the lowest key.
func (j *judge) needsClaim() bool { return j.indexOf(j.lowest) < 0 }

// claim returns the step that files it there.
func (j *judge) claim() session.Txn {
	return j.naming(j.lowest, session.Txn{If: j.reading(), Then: j.forbidden, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: append(j.terms[:], "claim"...)})
}

// firstMemo returns a step that meets the memo of a chain's first try, and does nothing else.
func (j *judge) firstMemo() session.Txn {
	first := slices.MinFunc(j.reads, func(a, b session.Action) int { return bytes.Compare(a.Key, b.Key) })
	return session.Txn{If: []session.Compare{never(first.Key)}, IdempotencyKey: j.txn.IdempotencyKey, IdempotencyBody: j.terms[:]}
}

// joinChain follows a chain, if a step finds that an earlier copy has begun one.
func (j *judge) joinChain(step session.Txn, otherwise func(error)) {
	j.Transact(session.Tentative(step), j.deadline, func(r *session.TxnResult, err error) {
		switch {
		case isRepeat(r, err):
			j.hasOneMemo, j.tries = false, 0
			j.read(nil)
		case err == nil || isTurnedDown(err):
			otherwise(err)
		default:
			j.done(nil, err)
		}
	})
}

// beginBesideChains goes on from a look for a chain that has found none of its own. A caller that gives its own body may
// have given an earlier copy another, as a gateway does for reads at a revision. It must hear of that one's memo,
// unless it has its own, for then the other is a different record's.
func (j *judge) beginBesideChains(err error) {
	if errors.Is(err, session.ErrReused) && len(j.txn.IdempotencyBody) > 0 {
		j.recall(err, []session.Branch{session.Then, session.Else}, func() { j.done(nil, err) })
	} else {
		j.beginWithOneMemo()
	}
}

// chainLife is how long after its first try a chain may still end. An outcome can be found only while that try's memo lasts.
const chainLife = time.Hour

var errLateInChain = fmt.Errorf("%w (a copy with this idempotency key was begun long ago and left unfinished, which before rules 4 blocks the key for a day)", session.ErrRefused)

func (j *judge) isLate(revision uint64) bool { return j.lateAfter != 0 && revision > j.lateAfter }

// noteRead bounds the rest of a chain. Only the memo after the first is looked for once that has lapsed, so the others must follow it closely.
func (j *judge) noteRead(revision uint64) {
	if j.readAt = revision; j.lateAfter == 0 {
		j.lateAfter = revision + uint64(chainLife)
	} else {
		j.lateAfter = min(j.lateAfter, revision+uint64(chainLife/60))
	}
}

// hasOutlastedRead reports whether a try has met the memo of an earlier chain, whose read has lapsed and has just been made afresh.
func (j *judge) hasOutlastedRead(r *session.TxnResult, err error) bool {
	if unread, is := errors.AsType[*session.UnreadError](err); is {
		r = unread.Result
	}
	return r != nil && r.Repeated && r.Revision != 0 && r.Revision+uint64(reference.MaxLife) < j.readAt // one shard may be a little behind another
}

// ruleOutOther looks for the memo that the next try would have left in the other branch, unless this branch's try will meet that anyway.
func (j *judge) ruleOutOther(branch session.Branch, then func()) {
	own, other := j.txn.Then, j.txn.Else
	if branch == session.Else {
		own, other = other, own
	}
	filedAt := func(actions []session.Action) []byte {
		return slices.MinFunc(slices.Concat(actions, j.reads), func(a, b session.Action) int { return bytes.Compare(a.Key, b.Key) }).Key
	}
	if !session.Writes(other) || session.Writes(own) && bytes.Equal(filedAt(own), filedAt(other)) {
		then()
		return
	}
	j.Transact(j.withMemo(session.Txn{If: []session.Compare{never(filedAt(other))}}, branch), j.deadline, func(r *session.TxnResult, err error) {
		switch {
		case j.hasOutlastedRead(r, err):
			j.done(nil, errLapsed)
		case err == nil || isTurnedDown(err):
			then()
		default:
			j.done(nil, err)
		}
	})
}
