package session

import (
	"fmt"
	"os"
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A coordinator sees one transaction through its attempts. It holds nothing that anyone else needs: if the client dies, the shards decide alone.
//
// An attempt that has left can be carried on by whoever has seen it. So another begins only once a shard has signed that the last is aborted.
type coordinator struct {
	s        *Session
	txn      Txn
	draft    reference.Txn     // what all attempts share
	values   []reference.Value // by action of the draft
	deadline time.Duration
	aborts   int
	done     func(*TxnResult, error)
}

// trialChain prepares the last shard with adds in a round of its own, so that it decides at once.
var trialChain = os.Getenv("TRIAL_CHAIN") != ""

// coordination is what a session's transactions share.
type coordination struct {
	clock    unionClock
	unsigned []*reference.Txn // the next Flush signs them together
	paused   []*participant   // to be asked again at the next tick
}

// StartTxn is [Session.Start] for a transaction that has passed its Check, and compares no value. Its done may call StartTxn too.
func (s *Session) StartTxn(txn Txn, timeout time.Duration, done func(*TxnResult, error)) {
	now := s.host.Now()
	t := &coordinator{s: s, txn: txn, deadline: now + min(timeout, MaxTimeout), done: done}
	t.draft, t.values = s.draftTxn(&txn)
	a, err := t.newAttempt(s.txns.clock.read(s.host.Wall(), now))
	if err != nil {
		done(nil, err)
		return
	}
	var doubtful [][]byte
	for i := range a.parts {
		h := a.parts[i].shard
		if err := s.admit(h, now); err != nil {
			done(nil, err)
			return
		}
		if !s.seemsToServe(h, now) || !s.txns.clock.isKnown(now) {
			doubtful = append(doubtful, a.body.Needs(s.charter(), h.id)[0].Key)
		}
	}
	if len(doubtful) > 0 {
		t.sound(doubtful)
	} else {
		a.advance()
	}
}

func (s *Session) seemsToServe(h *shard, now time.Duration) bool {
	return h.epoch() != nil && !s.peer(h.epoch().Leader()).down && (h.count == 0 || now-h.quietSince < quietAfter)
}

// sound begins the first attempt once the shards of some keys have told their clocks. A transaction that is sent into an outage
// stays in doubt, and keeps keys locked on its other shards. One that was never sent can be refused.
func (t *coordinator) sound(keys [][]byte) {
	awaited, failed := len(keys), false
	for _, key := range keys {
		t.s.Start(Op{Kind: reference.GetClock, Key: key}, t.deadline-t.s.host.Now(), func(_ *Result, err error) {
			switch awaited--; {
			case failed:
			case err != nil:
				failed = true
				t.done(nil, err)
			case awaited == 0:
				t.try(t.s.txns.clock.read(t.s.host.Wall(), t.s.host.Now()))
			}
		})
	}
}

// try begins an attempt, given the time by the shards' clocks.
func (t *coordinator) try(clock reference.Time) {
	if a, err := t.newAttempt(clock); err != nil {
		t.done(nil, err)
	} else {
		a.advance()
	}
}

// newAttempt fixes a body, and the order in which its shards are prepared.
//
// A patient attempt waits for locks, and takes its shards one at a time in ascending order, so that it cannot deadlock. Any other takes
// all at once, but for those with adds, which come last: a stalled shard that is to hold a payment's record must not freeze a busy account.
// Across shards only every second attempt is patient, since one with very many shards may not reach them all in time.
func (t *coordinator) newAttempt(clock reference.Time) (*txnAttempt, error) {
	s, c, now := t.s, t.s.charter(), t.s.host.Now()
	a := &txnAttempt{coordinator: t, body: t.draft}
	s.host.Random(a.body.Nonce[:])
	a.body.Time, a.body.Patient = reference.TimeOf(s.host.Wall()), t.aborts%2 == 1 || t.hasOneShard()
	life := s.life(a.body.Patient || t.aborts > 0, t.deadline-now)
	a.body.Deadline, a.lapsesAt = min(clock+reference.Time(life), reference.EndOfTime-1), now+life
	if err := a.body.Close(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrTooLarge, err)
	}
	shards := a.body.Shards(c)
	a.shards, a.parts = shards, make([]participant, len(shards))
	lastAdd := -1
	for i, shard := range shards {
		a.parts[i] = participant{txnAttempt: a, shard: &s.shards[shard]}
		if a.body.Patient {
			a.parts[i].round = i
		} else if slices.ContainsFunc(a.body.Needs(c, shard), func(n reference.Need) bool { return n.Mode == reference.Adding }) {
			a.parts[i].round, lastAdd = 1, i
		}
	}
	if trialChain && lastAdd >= 0 {
		a.parts[lastAdd].round = 2
	}
	return a, nil
}

func (t *coordinator) hasOneShard() bool {
	var first *shard
	for key := range t.txn.Keys {
		h := &t.s.shards[t.s.charter().ShardOf(key)]
		if first != nil && h != first {
			return false
		}
		first = h
	}
	return true
}

var errContended = fmt.Errorf("%w (its time ran out while other transactions held its keys, or while its shards were slow or their clocks apart; see `ledgerwatch status`)", ErrRefused)

// conclude acts on an attempt whose outcome all the shards that had prepared it have logged.
func (t *coordinator) conclude(a *txnAttempt) {
	s, now := t.s, t.s.host.Now()
	switch cause := a.tally.Cause; {
	case a.tally.State == reference.Committed || cause == reference.CauseRepeated:
		t.done(newTxnResult(a), nil)
	case cause == reference.CauseDenied:
		t.done(nil, ErrDenied)
	case cause == reference.CauseReused:
		t.done(nil, ErrReused)
	case cause == reference.CauseTooLarge:
		t.done(nil, fmt.Errorf("%w: the values that it gets from one shard may have %d bytes", ErrTooLarge, reference.MaxValues))
	case t.deadline-now < s.patientTime(len(a.parts)): // one that was still under way at the deadline would be in doubt
		t.done(nil, errContended)
	default:
		t.aborts++
		t.try(max(a.clock, s.txns.clock.read(s.host.Wall(), now)))
	}
}

// A unionClock follows the time by the shards' clocks, so that a client whose own clock is wrong still sets deadlines that they accept.
// That matters because an attempt whose deadline is too far ahead is neither prepared nor aborted, and stays in doubt until then.
//
// A shard's clock is never ahead of its slowest member's, so the reading that is furthest ahead is the best.
type unionClock struct {
	best reference.Time
	at   time.Duration
}

func (u *unionClock) isKnown(now time.Duration) bool { return u.best != 0 && now-u.at < clockFor }

func (u *unionClock) least(now time.Duration) reference.Time {
	return u.best + reference.Time(now-u.at)
}

func (u *unionClock) note(clock reference.Time, now time.Duration) {
	if clock > u.least(now) || !u.isKnown(now) {
		u.best, u.at = clock, now
	}
}

// read trusts the client's own clock as long as that is no further ahead than an idle shard's lags.
func (u *unionClock) read(wall time.Time, now time.Duration) reference.Time {
	own, least := reference.TimeOf(wall), u.least(now)
	if own < least || own.Sub(least) > idleLag {
		return least
	}
	return own
}
