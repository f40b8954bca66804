package session

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A key that is never free of transactions is read by one, under a lock.
//
// No settled version of it would do. Versions are in order of revision, and the revisions of payments that share an account need not be in
// order of time. So a version may have one payment and lack an earlier one, which a caller has already seen on another shard.
//
// A lock holds up the key's adds. So a session takes one at a time, for all the reads that began before it, and then rests.

// A busyKey has the reads of one key that wait for the next lock.
type busyKey struct {
	waiting    []*call // which are in no shard's lists
	isLocking  bool
	restsUntil time.Duration
}

// restPerLock is how many times as long as a lock took a session leaves its key alone, up to [lockedFor].
const restPerLock = 4

// readUnderLock takes a read out of its shard's lists, and has it wait for a lock.
func (s *Session) readUnderLock(c *call) {
	read := &call{shard: c.shard, request: c.request, startedAt: c.startedAt, deadline: c.deadline, done: c.done}
	c.done = func(*Result, error) {}
	s.end(c, nil, nil)
	k := s.txns.busyKeys[string(c.request.Key)]
	if k == nil {
		k = new(busyKey)
		s.txns.busyKeys[string(c.request.Key)] = k
	}
	s.hold(k, read)
	s.lockIfRested(k, s.host.Now())
}

func (s *Session) hold(k *busyKey, read *call) {
	k.waiting = append(k.waiting, read)
	s.underWay++
}

func (s *Session) lockIfRested(k *busyKey, now time.Duration) {
	if k.isLocking || now < k.restsUntil || len(k.waiting) == 0 {
		return
	}
	reads := k.waiting
	k.waiting, k.isLocking = nil, true
	first := slices.MinFunc(reads, func(a, b *call) int { return cmp.Compare(a.deadline, b.deadline) })
	get := Txn{Then: []Action{{Kind: reference.Get, Key: first.request.Key}}}
	s.StartTxn(get, first.deadline-now, func(r *TxnResult, err error) {
		ended := s.host.Now()
		k.isLocking, k.restsUntil = false, ended+min(restPerLock*(ended-now), lockedFor)
		s.underWay -= len(reads)
		for _, read := range reads {
			switch {
			case err == nil && len(r.Unread()) == 0:
				s.endUnderLock(read, r, ended)
			case s.closed:
				read.done(nil, ErrClosed)
			case err != nil && read == first: // the others have more time
				read.done(nil, err)
			default:
				s.hold(k, read)
			}
		}
	})
}

// endUnderLock gives a read what a transaction has found. That shows no heads, but any that are read after it are fresh.
func (s *Session) endUnderLock(read *call, r *TxnResult, now time.Duration) {
	if read.request.Op == reference.GetHeads {
		read.isFenced = true
		s.host.Random(read.request.Nonce[:]) // or an answer from before the lock would pass
		s.enter(read, now)
		return
	}
	read.done(resultUnderLock(r), nil)
}

// resultUnderLock returns what a transaction of one get has found, as a get's result.
func resultUnderLock(r *TxnResult) *Result {
	voter := &r.attempt.parts[0]
	result := &Result{Index: r.Revision, charter: r.charter, locked: r}
	result.receipt.Vouches = voter.first.vouches
	result.describeRecord(&voter.findings[0].Record, bytes.Clone(voter.findings[0].Value))
	return result
}

func (s *Session) tickBusyKeys(now time.Duration) {
	for _, key := range slices.Sorted(maps.Keys(s.txns.busyKeys)) {
		k := s.txns.busyKeys[key]
		s.refuseHeld(k, errContended, func(read *call) bool { return now >= read.deadline })
		if s.lockIfRested(k, now); !k.isLocking && len(k.waiting) == 0 && now >= k.restsUntil {
			delete(s.txns.busyKeys, key)
		}
	}
}

func (s *Session) abandonBusyKeys() {
	for _, key := range slices.Sorted(maps.Keys(s.txns.busyKeys)) {
		s.refuseHeld(s.txns.busyKeys[key], ErrClosed, func(*call) bool { return true })
	}
}

func (s *Session) refuseHeld(k *busyKey, err error, isRefused func(*call) bool) {
	k.waiting = slices.DeleteFunc(k.waiting, func(read *call) bool {
		if !isRefused(read) {
			return false
		}
		s.underWay--
		read.done(nil, err)
		return true
	})
}
