package gateway

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/next/client"
)

// A Txn that loses takes two round trips, one to write and one to get. Locks and
// counters lose often, and would set the slowest percentile of all writes. So on a key
// where one has lost lately, the get follows the write without waiting for its outcome.
const (
	// earlyAfter lets the rival write be applied. A get that came sooner would not see it.
	earlyAfter = 8 * time.Millisecond
	// calmAfter wins in a row, and a key is contended no more. It is also a mask.
	calmAfter = 1<<4 - 1
)

// contention remembers some keys on which Txns have lost. A race only loses a guess.
type contention struct {
	seed  maphash.Seed
	slots [1 << 12]atomic.Uint64 // most of a key's hash, and the wins that it has to go
}

func (c *contention) slot(key []byte) (slot *atomic.Uint64, tag, toGo uint64) {
	hash := maphash.Bytes(c.seed, key)
	slot, tag = &c.slots[hash%uint64(len(c.slots))], hash&^calmAfter
	if held := slot.Load(); held&^calmAfter == tag {
		toGo = held & calmAfter
	}
	return slot, tag, toGo
}

func (c *contention) likely(key []byte) bool {
	_, _, toGo := c.slot(key)
	return toGo > 0
}

func (c *contention) note(key []byte, lost bool) {
	if slot, tag, toGo := c.slot(key); lost {
		slot.Store(tag | calmAfter)
	} else if toGo > 0 {
		slot.Store(tag | (toGo - 1))
	}
}

// An earlyGet is begun before it is known to be needed.
type earlyGet struct {
	timer *time.Timer

	mu     sync.Mutex
	ended  bool
	result *client.Result // nil if it failed
	then   func(*client.Result)
}

func (c *call) getEarly(get client.Op) *earlyGet {
	// The Txn may succeed and be answered just as the get begins. That must not count as a refusal.
	e, detached := new(earlyGet), *c
	detached.caller = webCaller{context.Background()}
	e.timer = time.AfterFunc(earlyAfter, func() {
		detached.start(get, func(result *client.Result, _ *Problem) {
			e.mu.Lock()
			then := e.then
			e.ended, e.result = true, result
			if e.mu.Unlock(); then != nil {
				then(result)
			}
		})
	})
	return e
}

// cancel reports whether there is no get under way, nor will be.
func (e *earlyGet) cancel() bool { return e == nil || e.timer.Stop() }

// await calls then with the result, or with nil if there is none or the get has not begun.
func (e *earlyGet) await(then func(*client.Result)) {
	if e.cancel() {
		then(nil)
		return
	}
	e.mu.Lock()
	ended := e.ended
	e.then = then
	if e.mu.Unlock(); ended {
		then(e.result)
	}
}

// turns lets one call at a time read a key and then write it. If n did so at once all
// but one would lose, and try again: n² operations, with no order among them.
type turns struct {
	mu      sync.Mutex
	waiting map[string][]func() // for each key whose turn is taken
}

// take calls begin when the key's turn has come. It must be followed by pass.
func (t *turns) take(key []byte, begin func()) {
	t.mu.Lock()
	waiting, taken := t.waiting[string(key)]
	if t.waiting == nil {
		t.waiting = map[string][]func(){}
	}
	if taken {
		waiting = append(waiting, begin)
	}
	t.waiting[string(key)] = waiting
	if t.mu.Unlock(); !taken {
		begin()
	}
}

func (t *turns) pass(key []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	waiting := t.waiting[string(key)]
	if len(waiting) == 0 {
		delete(t.waiting, string(key))
		return
	}
	go waiting[0]() // it may end at once, and so may thousands behind it
	waiting[0], t.waiting[string(key)] = nil, waiting[1:]
}
