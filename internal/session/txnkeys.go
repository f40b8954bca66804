package session

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A key that transactions put or delete serves one at a time, however idle the union is. Those that wait for its lock have left the [txnGate],
// and each is aborted and tried again after an attempt's life. So an excess would make ever more work, and be refused only when its time was over.
//
// A long queue is no overload: a burst, a stall or many callers that each wait for an answer leave one too. An overload is a long queue that
// grows while the key serves. From then on the queue is kept short, and the rest is refused at the door (journal/bugs/bug-busy-key-refuses-late.md).

var errBusyKey = fmt.Errorf("%w (one of its keys is sent more transactions than it can take, one at a time)", ErrOverloaded)

// keyQueues has a queue for each key that a transaction under way needs alone, or that is overloaded.
type keyQueues struct {
	byKey map[string]*keyQueue
	all   int // the transactions under way, whether in a queue or not
}

type keyQueue struct {
	length            int
	least, leastOfAll int     // of its length and of all transactions, since its waits became long, or 0
	made              float64 // about so many have been, lately
	overloadedUntil   time.Duration
}

// keysNeededAlone gives none for a wide transaction, whose wait says little of any one key.
func (a *txnAttempt) keysNeededAlone() (keys []string) {
	if len(a.shards) > narrowShards {
		return nil
	}
	for _, action := range a.txn.Then {
		if action.Kind == reference.Put || action.Kind == reference.Delete {
			keys = append(keys, string(action.Key))
		}
	}
	return keys
}

// admit decides whether a new transaction may join the queues of some keys. An overload lasts for as long as some are refused.
func (qs *keyQueues) admit(keys []string, now time.Duration) error {
	for _, key := range keys {
		if q := qs.byKey[key]; q != nil && now < q.overloadedUntil && float64(q.length) > 1+q.made {
			q.overloadedUntil = now + contendedFor
			return errBusyKey
		}
	}
	return nil
}

// join counts a transaction in the queues of some keys until it is done, through all its attempts.
func (t *coordinator) join(keys []string) {
	qs, done := &t.s.txns.keys, t.done
	if qs.all++; qs.byKey == nil {
		qs.byKey = map[string]*keyQueue{}
	}
	for _, key := range keys {
		if qs.byKey[key] == nil {
			qs.byKey[key] = &keyQueue{}
		}
		qs.byKey[key].length++
	}
	t.done = func(r *TxnResult, err error) {
		now := t.s.host.Now()
		for _, key := range keys {
			if err == nil {
				qs.byKey[key].served(t.blockedAt != nil && now-t.startedAt > longLockWait, qs.all, now)
			}
			qs.byKey[key].length--
		}
		qs.all--
		t.done = done // so that it leaves only once
		done(r, err)
	}
}

// served notes that a transaction has been made, while so many are under way. Callers that only move from key to key are no overload.
func (q *keyQueue) served(hasWaitedLong bool, ofAll int, now time.Duration) {
	if q.made++; !hasWaitedLong {
		q.least, q.leastOfAll = 0, 0
		return
	}
	q.least, q.leastOfAll = min(cmp.Or(q.least, q.length), q.length), min(cmp.Or(q.leastOfAll, ofAll), ofAll)
	if growth := min(q.length-q.least, ofAll-q.leastOfAll); growth > q.least/4+keyQueueSlack {
		q.overloadedUntil = now + contendedFor
	}
}

// tick lets what was made count for about so long, and drops the queues that are idle.
func (qs *keyQueues) tick(countsFor, now time.Duration) {
	maps.DeleteFunc(qs.byKey, func(_ string, q *keyQueue) bool {
		q.made *= 1 - float64(TickEvery)/float64(countsFor)
		return q.length == 0 && now >= q.overloadedUntil
	})
}
