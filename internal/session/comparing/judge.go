// Package comparing carries out transactions that compare values, by means of others that do not. It does no I/O, so the simulator runs it too.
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

// A Client makes transactions that compare no value.
type Client struct {
	Self    charter.ID
	Charter func() *charter.Charter
	Now     func() time.Time
	// Transact gives a result in which no key is unread, or else a [session.UnreadError].
	Transact func(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error))
	// Rivals is the same for all of a client's transactions. It may be nil.
	Rivals *Rivals
}

// Start carries out any transaction that has passed its Check.
func (c Client) Start(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	if session.IsBarred(&txn) {
		c.startBarred(txn, deadline, done)
		return
	}
	c.startAtHome(txn, deadline, func(r *session.TxnResult, err error) {
		if errors.Is(err, session.ErrDenied) {
			c.confirmDenial(txn, err, deadline, done)
		} else {
			done(r, err)
		}
	})
}

func (c Client) startChecked(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	c.startUnlessBarred(session.CheckedBy(c.Charter(), txn), deadline, func(r *session.TxnResult, err error) {
		if errors.Is(err, session.ErrCheckAgain) {
			c.startChecked(txn, deadline, done)
		} else {
			done(r, err)
		}
	})
}

func (c Client) start(txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	if err := checkVersions(c.Charter(), txn); err != nil {
		done(nil, err)
	} else if slices.ContainsFunc(txn.If, func(c session.Compare) bool { return c.Target == session.FieldValue }) {
		newJudge(c, txn, deadline, done).begin()
	} else if slices.ContainsFunc(txn.If, func(compare session.Compare) bool {
		return doubtsVersionsSince(c.Charter(), txn, compare, unknownLead) != 0
	}) {
		c.judgeVersions(txn, deadline, done)
	} else {
		c.Transact(txn, deadline, done)
	}
}

// A judge carries out a transaction that compares values. A shard cannot, as its ledger has only their salted digests.
//
// So a first try reads the keys, and the judge chooses the branch. If that only reads, the transaction happened there. Otherwise the
// next try takes the branch, on the condition that each compared key is still at the revision that was read, or else reads them again.
// For a transaction with an idempotency key, see memos.go. One with consents has no judge, as no try would be what they have signed.
type judge struct {
	Client
	txn      session.Txn
	deadline time.Time
	done     func(*session.TxnResult, error)

	reads      []session.Action // of the compared keys, and then of the others that a branch with no write gets
	forbidden  []session.Action // the first step has it in the branch that it does not take, so that the shards deny that
	lowest     []byte
	terms      wire.Hash
	tries      int
	triedAt    time.Time
	hasOneMemo bool
	meetsAll   bool   // the last try has gone to all of the transaction's shards
	readAt     uint64 // the revision of the chain's last read
	lateAfter  uint64 // the last revision at which a chain may end, or 0

	stoodBackAt []session.Compare // the revisions that it had read when it last looked for a rival
}

var errChanging = fmt.Errorf("%w (other writers kept changing a key whose value it compares, until the time was up)", session.ErrRefused)

func newJudge(c Client, txn session.Txn, deadline time.Time, done func(*session.TxnResult, error)) *judge {
	j := &judge{Client: c, txn: txn, deadline: deadline, done: done, lowest: txn.Home()}
	for _, compare := range txn.If {
		j.mustRead(compare.Key)
	}
	for _, actions := range [...][]session.Action{txn.Then, txn.Else} {
		if !session.Writes(actions) {
			for _, a := range actions {
				j.mustRead(a.Key)
			}
		}
	}
	all := session.Txn{Then: slices.Concat(txn.Then, txn.Else, j.reads)}
	if j.forbidden = all.Forbidden(c.Charter(), c.Self); j.forbidden == nil {
		j.forbidden = txn.BreaksBooks(c.Charter(), c.Self)
	}
	if txn.IdempotencyKey != "" {
		j.terms = wire.Sum(txn.Terms())
	}
	return j
}

func (j *judge) indexOf(key []byte) int {
	return slices.IndexFunc(j.reads, func(a session.Action) bool { return bytes.Equal(a.Key, key) })
}

func (j *judge) mustRead(key []byte) {
	if j.indexOf(key) < 0 {
		j.reads = append(j.reads, session.Action{Kind: reference.Get, Key: key})
	}
}

// never is a comparison that does not hold, so that a try takes its second branch. always is one that does. Neither needs the right to read.
func never(key []byte) session.Compare { return session.Compare{Key: key, Relation: reference.Less} }
func always(key []byte) session.Compare {
	return session.Compare{Key: key, Relation: reference.NotEqual, Number: -1}
}

func (j *judge) begin() {
	switch terms := j.Charter(); {
	case j.txn.IdempotencyKey == "":
		j.read(j.forbidden)
	case terms.At(0).Rules() < charter.FourthRules && j.needsClaim(): // the oldest chains have no claim
		j.joinChain(j.firstMemo(), j.beginBesideChains)
	default:
		j.beginWithOneMemo()
	}
}

// reading returns the comparisons of a try that only reads.
func (j *judge) reading() []session.Compare { return []session.Compare{never(j.reads[0].Key)} }

// read makes the first try, unless the transaction has one memo.
func (j *judge) read(notTaken []session.Action) {
	j.try(j.reading(), notTaken, session.Then, func(r *session.TxnResult, err error) { j.take(session.Then, r, err) })
}

// try sends a transaction whose first branch stands for one of the caller's, and whose second reads.
func (j *judge) try(compares []session.Compare, actions []session.Action, branch session.Branch, ended func(*session.TxnResult, error)) {
	txn := j.withMemo(session.Txn{If: compares, Then: actions, Else: j.reads}, branch)
	// A chain's tries must be the same as in the copy that began it.
	if isReading := compares[0].Relation == never(nil).Relation; !isReading && !j.isInChain() && errors.Is(txn.Check(), session.ErrTooLarge) {
		txn, ended = j.withMemo(session.Txn{If: compares, Then: actions}, branch), j.orReadAgain(ended)
	}
	labelled := txn
	if labelled.If = append(slices.Clip(txn.If), session.Label(compares[0].Key, branch)); labelled.Check() == nil {
		txn = labelled
	}
	if session.IsBlind(&j.txn) {
		txn = session.Blind(txn)
	}
	j.tries, j.triedAt = j.tries+1, j.Now()
	j.Transact(txn, j.deadline, ended)
}

// orReadAgain is for a try that has no room to name its keys a second time, and so reads nothing if they have changed.
func (j *judge) orReadAgain(ended func(*session.TxnResult, error)) func(*session.TxnResult, error) {
	return func(r *session.TxnResult, err error) {
		if err != nil || r.Branch != session.Else {
			ended(r, err)
		} else {
			j.readAgain()
		}
	}
}

func (j *judge) isInChain() bool { return j.txn.IdempotencyKey != "" && !j.hasOneMemo }

func (j *judge) readAgain() {
	if j.hasOneMemo {
		j.beginWithOneMemo()
	} else {
		j.read(nil)
	}
}

// take goes on from the outcome of a try at a branch.
func (j *judge) take(branch session.Branch, r *session.TxnResult, err error) {
	switch unread, isUnread := errors.AsType[*session.UnreadError](err); {
	case j.hasOutlastedRead(r, err):
		j.done(nil, errLapsed)
	case isUnread && unread.Result.Branch == session.Then:
		j.restate(unread.Result, branch)
		j.done(nil, unread)
	case isUnread:
		j.done(nil, fmt.Errorf("%w (it compared values at revision %d, and they cannot be read again: %s)", unread.Unwrap(), unread.Result.Revision, unread.Reason.Error()))
	case err != nil || r.Branch == session.Short:
		j.done(r, err)
	case r.Branch == session.Then:
		j.restate(r, branch)
		j.done(r, nil)
	default:
		j.choose(r)
	}
}

// restate makes the result of a try that of the caller's branch. The try may have had a further action, to name the lowest key.
func (j *judge) restate(r *session.TxnResult, branch session.Branch) {
	r.Branch, r.Effects = branch, r.Effects[:min(len(r.Effects), len(j.txn.Actions(branch)))]
}

// choose goes on from a try that has read the keys.
func (j *judge) choose(r *session.TxnResult) {
	if err := checkVersions(j.Charter(), j.txn); err != nil { // the read may have brought news of a restore
		j.done(nil, err)
		return
	}
	if j.hasOneMemo && !j.meetsAll && j.mayHaveLostMemo() {
		j.readAgain()
		return
	}
	read, branch, unchanged := r.Effects, session.Then, make([]session.Compare, 0, len(j.txn.If))
	for _, compare := range j.txn.If {
		found := &read[j.indexOf(compare.Key)]
		if j.mayBeAnotherLife(compare, found, r) {
			j.done(nil, j.refuseAnotherLife(compare.Key))
			return
		}
		if !compare.Holds(found) {
			branch = session.Else
		}
		if j.indexOf(compare.Key) == len(unchanged) { // its first comparison
			unchanged = append(unchanged, session.Compare{Key: compare.Key, Target: reference.FieldRevision, Number: int64(found.Revision)})
		}
	}
	if j.txn.IdempotencyKey == "" || j.hasOneMemo {
		j.follow(branch, r, unchanged)
		return
	}
	j.noteRead(r.Revision)
	j.ruleOutOther(branch, func() { j.follow(branch, r, unchanged) })
}

// follow takes the branch that a try's reads have decided.
func (j *judge) follow(branch session.Branch, r *session.TxnResult, unchanged []session.Compare) {
	read := r.Effects
	if j.isLate(r.AnsweredAt()) { // so the next try only looks for its memo
		unchanged[0] = never(unchanged[0].Key)
	}
	switch actions := j.txn.Actions(branch); {
	case j.isLate(r.Revision):
		j.done(nil, errLateInChain)
	case !session.Writes(actions) && !j.hasOneMemo:
		r.Branch, r.Effects = branch, make([]session.Effect, len(actions))
		for i, a := range actions {
			r.Effects[i] = read[j.indexOf(a.Key)]
		}
		j.done(r, nil)
	case j.tries > 1 && j.deadline.Sub(j.Now()) < 4*j.Now().Sub(j.triedAt) && !r.Repeated: // a try that was still under way at the deadline would be in doubt
		j.done(nil, errChanging)
	default:
		j.tryBranch(branch, unchanged)
	}
}

// tryBranch makes the try that takes a branch if the keys are unchanged, unless it stands back for a rival.
func (j *judge) tryBranch(branch session.Branch, unchanged []session.Compare) {
	actions, leave := j.txn.Actions(branch), func() {}
	if waits := j.standBack(unchanged, actions); waits {
		return
	}
	if j.mindsRivals() {
		leave = j.Rivals.enter(actions)
	}
	j.try(unchanged, actions, branch, func(r *session.TxnResult, err error) {
		leave()
		if j.hasOneMemo && isTurnedDown(err) { // another copy may just have taken the other branch
			j.recallAny(err, session.Then, session.Else)
		} else {
			j.take(branch, r, err)
		}
	})
}
