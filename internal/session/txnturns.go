package session

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// An attempt that asks all its shards at once holds some keys while it waits for others. Among many rivals most such attempts
// deadlock and are aborted, and a busy key is then nearly always held in vain (journal/one-way-to-wait.md).
//
// So where the session has lately met locks, an attempt takes those shards in turn, in the ascending order that all clients share.
// Rivals queue at the first shard on which they meet, and hold none of each other's keys meanwhile. Only time depends on any of this.

const (
	plainActions  = 3 // of a plain payment: two adds and a record
	narrowShards  = 4 // the most that a narrow attempt has
	mostContended = 6 // an attempt with more contended keys would lapse before it had had all its turns
)

// contendedKeys are those for whose locks the session's transactions have lately waited.
type contendedKeys struct {
	until   map[string]time.Duration
	sweptAt time.Duration
}

func (c *contendedKeys) add(key []byte, now time.Duration) {
	if c.until == nil {
		c.until = map[string]time.Duration{}
	}
	c.until[string(key)] = now + contendedFor
}

func (c *contendedKeys) has(key []byte, now time.Duration) bool { return c.until[string(key)] > now }

func (c *contendedKeys) sweep(now time.Duration) {
	if now-c.sweptAt >= contendedFor {
		c.sweptAt = now
		maps.DeleteFunc(c.until, func(_ string, until time.Duration) bool { return until <= now })
	}
}

// noteContention takes a shard's word that a lock is in the way. That names no key, so a wide attempt would blame too many.
func (p *participant) noteContention(now time.Duration) {
	p.blockedAt = p.shard
	if len(p.parts) > narrowShards {
		return
	}
	contended := &p.s.txns.contended
	for _, n := range p.body.Needs(p.s.charter(), p.shard.id) {
		contended.add(n.Key, now)
	}
	for key := range p.txn.Keys { // else the key behind a queue would seem free, and the order of turns would waver
		if contended.has(key, now) {
			contended.add(key, now)
		}
	}
}

// keysNeededAlone yields those that the first branch puts or deletes.
func (t *coordinator) keysNeededAlone(yield func([]byte) bool) {
	for i := range t.txn.Then {
		if a := &t.txn.Then[i]; (a.Kind == reference.Put || a.Kind == reference.Delete) && !yield(a.Key) {
			return
		}
	}
}

// joinRivals counts a transaction at the keys that it needs alone, through all its attempts.
func (t *coordinator) joinRivals() {
	if t.s.txns.rivals == nil {
		t.s.txns.rivals = map[string]int{}
	}
	rivals, done := t.s.txns.rivals, t.done
	var keys []string
	for key := range t.keysNeededAlone {
		keys = append(keys, string(key))
		rivals[keys[len(keys)-1]]++
	}
	t.done = func(r *TxnResult, err error) {
		for _, key := range keys {
			if rivals[key]--; rivals[key] == 0 {
				delete(rivals, key)
			}
		}
		t.done = done // so that it leaves only once
		if t.s.txns.ended++; t.queue != nil {
			t.queue.leave(t)
		}
		done(r, err)
	}
}

// planTurns chooses the shards that vote one after another, before all the others are asked.
//
// The first of them decides, unless consents name the decider. It is locked for longest, and a decider is released a round before the others.
func (a *txnAttempt) planTurns(now time.Duration) {
	if len(a.parts) == 1 {
		return
	}
	contended, areTooMany := a.contendedParts(now)
	// Other clients have other busiest keys. So one that knows where it will wait keeps to the order that they share.
	isInOrder := func(p *participant) bool {
		return len(a.parts) <= narrowShards && len(contended) > 1 && slices.Contains(contended, p)
	}
	switch busiest := a.busiestPart(); {
	case busiest != nil && !areTooMany && !isInOrder(busiest): // or else it would wait in one long queue, and then in all the others
		a.turns = []*participant{busiest}
	case a.isStuck(now):
		a.turns = []*participant{a.partOn(a.blockedAt.id)}
	case len(contended) > 1:
		a.turns = contended[:len(contended)-1] // the last goes with the others, which saves a round
	default:
		a.turns = contended
	}
	if len(a.turns) == 0 || len(a.body.Consents) > 0 {
		return
	}
	for key := range a.txn.Keys {
		if a.s.charter().ShardOf(key) == a.turns[0].shard.id {
			a.body.DecidingKey = key
			return
		}
	}
}

// busiestPart returns the shard of the key that most of the session's transactions need alone, or nil if this one has no rival for any.
// Among equals it is the lowest. Plain payments keep to the common order.
//
// Rivals that share many keys so queue at one shard, and hold nothing meanwhile. Where each was last blocked is a matter of chance:
// they would begin at different shards, and abort each other at every attempt (journal/bugs/bug-rivals-begin-at-different-shards.md).
func (a *txnAttempt) busiestPart() *participant {
	if key := a.busiestKey(2); key != nil && len(a.body.Actions) > plainActions {
		return a.partOn(a.s.charter().ShardOf(key))
	}
	return nil
}

// busiestKey returns nil unless so many of the session's transactions need one of its keys alone.
func (t *coordinator) busiestKey(least int) (busiest []byte) {
	union := t.s.charter()
	isLower := func(key []byte) bool {
		return cmp.Or(cmp.Compare(union.ShardOf(key), union.ShardOf(busiest)), bytes.Compare(key, busiest)) < 0
	}
	for key := range t.keysNeededAlone {
		if rivals := t.s.txns.rivals[string(key)]; rivals > least || rivals == least && (busiest == nil || isLower(key)) {
			least, busiest = rivals, key
		}
	}
	return busiest
}

// isStuck reports whether an attempt goes first to where the last was blocked, so that it holds nothing in that long queue.
// It is old enough by then to have the holders of its other keys give way. Plain payments keep to the common order, as they would deadlock with each other.
func (a *txnAttempt) isStuck(now time.Duration) bool {
	return a.blockedAt != nil && now-max(a.startedAt, a.passedAt) > stuckAfter && len(a.body.Actions) > plainActions
}

// contendedParts returns those with contended keys, in ascending order, unless the keys are too many.
func (a *txnAttempt) contendedParts(now time.Duration) (parts []*participant, areTooMany bool) {
	var keys []string
	for key := range a.txn.Keys {
		if !a.s.txns.contended.has(key, now) || slices.Contains(keys, string(key)) {
			continue
		}
		if keys = append(keys, string(key)); len(keys) > mostContended {
			return nil, true
		}
		parts = append(parts, a.partOn(a.s.charter().ShardOf(key)))
	}
	slices.SortFunc(parts, func(p, q *participant) int { return cmp.Compare(p.shard.id, q.shard.id) })
	return slices.Compact(parts), false
}
