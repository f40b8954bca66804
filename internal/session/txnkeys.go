package session

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/session/door"
	"quayside.example/ledgerwatch/reference"
)

// A key that transactions across shards put or delete serves one at a time. Each that waited for it at its shard would lapse,
// and be tried again, and hold other keys meanwhile. So only a few of a session's rivals go there. The rest wait here, which costs nothing.
// Each client thus has about the same number in the shard's queue, and gets an equal share of the key.

const (
	placesAtKey = 2  // beside the one that has the key
	wideActions = 32 // as leaders count. Wide transactions pass the narrow ones there, and so have queues of their own here
)

var errBusyKey = fmt.Errorf("%w (one of its keys is sent more transactions than it can take, one at a time)", ErrOverloaded)

// A keyQueue is the session's transactions that have one key as their busiest.
type keyQueue struct {
	shard   *shard
	door    door.Door
	waiting []*txnAttempt
	passed  []*coordinator // through all their attempts
}

type keyQueueName struct {
	key    string
	isWide bool
}

// queueFor returns the queue at the key for which a new transaction has the most rivals, or nil if it has none.
func (a *txnAttempt) queueFor() *keyQueue {
	t := &a.s.txns
	busiest := a.busiestKey(1)
	if busiest == nil {
		return nil
	}
	name := keyQueueName{string(busiest), len(a.txn.Then)+len(a.txn.Else) >= wideActions}
	if t.queues[name] == nil {
		if t.queues == nil {
			t.queues = map[keyQueueName]*keyQueue{}
		}
		t.queues[name] = &keyQueue{shard: &a.s.shards[a.s.charter().ShardOf(busiest)]}
	}
	return t.queues[name]
}

// awaitPlace goes on with a first attempt once it has a place at its busiest key.
func (a *txnAttempt) awaitPlace() {
	if q := a.queue; q == nil {
		a.soundDoubtful()
	} else if q.waiting = append(q.waiting, a); len(q.waiting) == 1 && q.hasRoom() {
		q.pass()
	}
}

func (q *keyQueue) pass() {
	a := q.waiting[0]
	q.waiting[0], q.waiting, q.passed = nil, q.waiting[1:], append(q.passed, a.coordinator)
	a.passedAt = a.s.host.Now()
	a.soundDoubtful()
}

func (q *keyQueue) hasRoom() bool {
	places := placesAtKey
	for _, t := range q.passed {
		if t.attempt.isBoundFor(q.shard) {
			places--
		}
	}
	return places > 0
}

// isBoundFor reports whether an attempt waits for a shard's vote, or soon will. One that has its keys there, or is held up elsewhere, leaves its place to the next.
func (a *txnAttempt) isBoundFor(h *shard) bool {
	p := a.partOn(h.id)
	if a.decider == nil { // it has yet to begin
		return a.s.host.Now()-a.passedAt < a.s.usualSilence()
	}
	return p.state == reference.Unvoted && p.isAsked
}

// age returns how long the oldest that has a place has had it, up to mostQueueAge. It is 0 for nil.
// The wait for a place does not count: servers would take that for starvation, and hold other firms back.
func (q *keyQueue) age(now time.Duration) time.Duration {
	if q == nil {
		return 0
	}
	return min(now-q.passed[0].passedAt, mostQueueAge)
}

// release lets those go for which there is room.
func (q *keyQueue) release(now time.Duration) {
	for len(q.waiting) > 0 && q.hasRoom() {
		q.door.Served(now)
		q.pass()
	}
}

// leave gives up the place of a transaction that is done.
func (q *keyQueue) leave(t *coordinator) {
	if i := slices.Index(q.passed, t); i >= 0 {
		q.passed = slices.Delete(q.passed, i, i+1)
		if !t.s.closed {
			q.release(t.s.host.Now())
		}
	}
}

// reviewKeyQueues refuses those that can wait no longer, and lets others go.
func (s *Session) reviewKeyQueues(now time.Duration) {
	var refused []*txnAttempt
	var standing []*keyQueue
	maps.DeleteFunc(s.txns.queues, func(_ keyQueueName, q *keyQueue) bool {
		if len(q.waiting) > 0 {
			standing = append(standing, q)
		}
		return len(q.waiting)+len(q.passed) == 0 && q.door.IsIdle(now)
	})
	slices.SortFunc(standing, func(p, q *keyQueue) int { return p.waiting[0].number - q.waiting[0].number })
	for _, q := range standing {
		q.waiting = slices.DeleteFunc(q.waiting, func(a *txnAttempt) bool {
			isRefused := s.closed || !a.hasTimeToRetry()
			if isRefused {
				refused = append(refused, a)
			}
			return isRefused
		})
		q.release(now)
	}
	for _, a := range refused { // their callers may start others meanwhile
		if s.closed {
			a.fail(ErrClosed)
		} else {
			a.fail(errContended)
		}
	}
}
