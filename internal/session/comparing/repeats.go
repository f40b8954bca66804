package comparing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// An ending is told how a transaction has ended.
type ending = func(*session.TxnResult, error)

// startAtHome fixes the key with which the idempotency key is stored, once for all tries. If the request has two homes, an earlier copy's counts.
// So does one that the last release has chosen for a branch: see homes.go.
func (c Client) startAtHome(txn session.Txn, deadline time.Time, done ending) {
	if txn.IdempotencyKey == "" {
		c.startChecked(txn, deadline, done)
		return
	}
	homes := txn.BranchHomes()
	if homes == nil {
		c.startAtOwnHome(txn, deadline, done)
		return
	}
	newJudge(c, txn, deadline, done).findHome(homes, func(found []byte) {
		if found == nil {
			c.startAtOwnHome(txn, deadline, done)
		} else {
			c.startChecked(session.FiledAt(found, txn), deadline, done)
		}
	})
}

func (c Client) startAtOwnHome(txn session.Txn, deadline time.Time, done ending) {
	home, other := txn.Homes(c.Charter(), c.Self)
	if other == nil {
		c.startChecked(txn, deadline, done)
		return
	}
	c.findMemo(txn, other, deadline, func(isFound bool, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case isFound:
			c.startChecked(session.FiledAt(other, txn), deadline, done)
		default:
			c.startChecked(session.FiledAt(home, txn), deadline, done)
		}
	})
}

// findMemo asks whether the request's idempotency key is stored with some key. It changes nothing.
func (c Client) findMemo(txn session.Txn, home []byte, deadline time.Time, done func(isFound bool, err error)) {
	c.look(lookAt(home, txn), deadline, done)
}

func lookAt(home []byte, txn session.Txn) session.Txn {
	return session.Txn{If: []session.Compare{never(home)}, IdempotencyKey: txn.IdempotencyKey, IdempotencyBody: []byte("look")} // no memo has this body
}

func (c Client) look(look session.Txn, deadline time.Time, done func(isFound bool, err error)) {
	c.Transact(session.Tentative(look), deadline, func(_ *session.TxnResult, err error) {
		if err == nil || isTurnedDown(err) {
			done(errors.Is(err, session.ErrReused), nil)
		} else {
			done(false, err)
		}
	})
}

// startBarred denies a transaction only if neither its records nor its idempotency key show an earlier copy. Absent records may have been deleted.
func (c Client) startBarred(txn session.Txn, deadline time.Time, done ending) {
	c.confirmDenial(txn, session.ErrDenied, deadline, func(r *session.TxnResult, err error) {
		if errors.Is(err, session.ErrDenied) {
			c.startAtHome(txn, deadline, done)
		} else {
			done(r, err)
		}
	})
}

// recallBarred ends a transaction that must have no effect. If its idempotency key is in use, a try that never takes a branch asks for the first outcome.
// That outcome is unknown if it has results to show, which the caller may have lost the right to read, or if a judge has stored it.
func (c Client) recallBarred(txn session.Txn, deadline time.Time, done ending) {
	if txn.IdempotencyKey == "" {
		done(nil, session.ErrDenied)
		return
	}
	doubt := fmt.Errorf("%w with its idempotency key has ended, and the caller may no longer ask how", session.ErrMayHaveHappened)
	c.findMemo(txn, txn.Home(), deadline, func(isFound bool, err error) {
		shows := func(a session.Action) bool { return a.Kind == reference.Get || a.Kind == reference.Delete }
		isJudged := func(c session.Compare) bool { return c.Target == session.FieldValue || c.CountsVersions() }
		switch {
		case err != nil:
			done(nil, err)
		case !isFound:
			done(nil, session.ErrDenied)
		case slices.ContainsFunc(slices.Concat(txn.Then, txn.Else), shows) || slices.ContainsFunc(txn.If, isJudged):
			done(nil, doubt)
		default:
			try := session.Txn{If: []session.Compare{never(txn.Home())}, Then: txn.Then, IdempotencyKey: txn.IdempotencyKey, IdempotencyBody: txn.Terms()}
			c.Transact(session.Tentative(session.TryOf(&txn, try)), deadline, func(r *session.TxnResult, err error) {
				switch {
				case errors.Is(err, session.ErrReused):
					done(nil, session.ErrDenied)
				case err != nil || !r.Repeated:
					done(nil, doubt)
				default:
					r.Effects = make([]session.Effect, len(txn.Actions(r.Branch)))
					done(r, nil)
				}
			})
		}
	})
}

// startUnlessBarred also denies a transaction with the consent of a revoked client, which shards do only from rules 6 on. A repeat must still get its outcome.
func (c Client) startUnlessBarred(txn session.Txn, deadline time.Time, done ending) {
	switch denial := txn.CheckConsenters(c.Charter()); {
	case session.IsBarred(&txn):
		c.recallBarred(txn, deadline, done)
	case denial == nil:
		c.start(txn, deadline, done)
	case txn.IdempotencyKey == "":
		done(nil, denial)
	default:
		c.findMemo(txn, txn.Home(), deadline, func(isFound bool, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case isFound:
				c.start(txn, deadline, done)
			default:
				done(nil, denial)
			}
		})
	}
}

// confirmDenial ends a transaction that has been denied. A caller takes that for "not paid", but a right or a consent may have lapsed since an earlier copy.
// So if it has records, the denial stands only once they are seen to be absent, and not lost. If they exist, this is a repeat, and takes the other branch.
func (c Client) confirmDenial(txn session.Txn, denial error, deadline time.Time, done ending) {
	var look session.Txn
	records := txn.Records()
	for _, record := range records {
		look.If = append(look.If, session.Compare{Key: record, Target: reference.FieldCreated})
	}
	if len(records) == 0 || !txn.WasEverAllowed(c.Charter(), c.Self) {
		done(nil, denial)
		return
	}
	branch, repeat := txn.RepeatBranch(), session.Txn{If: look.If, Else: txn.Else}
	if branch == session.Then {
		repeat = session.Txn{If: txn.If, Then: txn.Then}
	}
	mayBeLost := func(record []byte) bool { return session.MayHaveLost(c.Charter(), record, c.Now()) }
	doubt := fmt.Errorf("%w may have happened: have its record read by a firm that may (%s)", session.ErrMayHaveHappened, denial.Error())
	c.Transact(look, deadline, func(r *session.TxnResult, err error) {
		switch areAbsent := err == nil && r.Branch == session.Then; {
		case areAbsent && slices.ContainsFunc(records, mayBeLost):
			done(nil, fmt.Errorf("%w may have happened, as a restore may have lost its record: see `ledgerwatch torn` (%s)", session.ErrMayHaveHappened, denial.Error()))
		case areAbsent:
			done(nil, denial)
		case err != nil || session.Writes(txn.Actions(branch)):
			done(nil, doubt)
		default:
			c.Transact(repeat, deadline, func(r *session.TxnResult, err error) {
				if err != nil || r.Branch != branch {
					r, err = nil, doubt
				}
				done(r, err)
			})
		}
	})
}
