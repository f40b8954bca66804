package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// AtPresent marks a transaction of only gets, whose caller may go on to read other keys at its revision, as etcd's STM does.
// That revision then has every write that was answered before, whatever the clocks show. It needs every shard.
func AtPresent(t Txn) Txn {
	t.isAtPresent = true
	return t
}

// GetAtPresent returns a get whose result's Index is a time that its shard's clock has moved to since the call. It needs only that shard.
// The key must not change until it is done.
func GetAtPresent(key []byte) Op { return Op{Kind: reference.Get, Key: key, isAtPresent: true} }

// getAtPresent reads the clock, and then the key. Only if nothing has moved the clock between those does it do so itself,
// by a transaction. That one's lock would hold up adds, but a shard that has any does not stand still.
func (s *Session) getAtPresent(shard charter.Shard, key []byte, deadline time.Duration, done func(*Result, error)) {
	byTxn := func() {
		s.StartTxn(Txn{Then: []Action{{Kind: reference.Get, Key: key}}}, deadline-s.host.Now(), func(r *TxnResult, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case len(r.Unread()) > 0:
				s.getAtPresent(shard, key, deadline, done)
			default:
				done(resultUnderLock(r), nil)
			}
		})
	}
	s.readClock(shard, deadline-s.host.Now(), func(before *Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.Start(Op{Kind: reference.Get, Key: key, Ordered: true}, deadline-s.host.Now(), func(got *Result, err error) {
			if err != nil || got.Index > before.Index {
				done(got, err)
			} else {
				byTxn()
			}
		})
	})
}

// presentRounds lets callers share the rounds in which all shards are asked for their clocks. Each waits for one that begins after it.
type presentRounds struct {
	isAsking bool
	next     []presentWaiter
}

type presentWaiter struct {
	*reading
	tell func(revision uint64)
}

// startAtPresent makes the transaction again if its shards were behind the others, once they have caught up.
func (s *Session) startAtPresent(txn Txn, timeout time.Duration, done func(*TxnResult, error)) {
	txn.isAtPresent = false
	readUnbounded(s, timeout, done, func(r *reading, end func(*TxnResult)) error {
		var try func(present uint64)
		try = func(present uint64) {
			s.StartTxn(txn, r.deadline-s.host.Now(), func(result *TxnResult, err error) {
				switch {
				case err != nil || r.hasEnded():
					r.fail(err)
				case result.Revision < present:
					r.settle([]charter.Shard{result.attempt.shards[0]}, nil, present, try)
				default:
					end(result)
				}
			})
		}
		rounds := &s.txns.present
		r.waits, rounds.next = true, append(slices.DeleteFunc(rounds.next, presentWaiter.hasEnded), presentWaiter{r, try})
		s.askForPresent()
		return nil
	})
}

func (s *Session) askForPresent() {
	rounds := &s.txns.present
	if rounds.next = slices.DeleteFunc(rounds.next, presentWaiter.hasEnded); rounds.isAsking || len(rounds.next) == 0 {
		return
	}
	waiters, deadline := rounds.next, time.Duration(0)
	rounds.next, rounds.isAsking = nil, true
	for _, w := range waiters {
		deadline = max(deadline, w.deadline)
	}
	ended := func(present uint64, err error) {
		for _, w := range waiters {
			if err != nil {
				w.fail(err)
			} else if !w.hasEnded() {
				w.tell(present)
			}
		}
		rounds.isAsking = false
		s.askForPresent()
	}
	readUnbounded(s, deadline-s.host.Now(), ended, func(r *reading, end func(uint64)) error {
		r.fresh(reference.Prefix(nil).Shards(s.charter()), nil, end)
		return nil
	})
}
