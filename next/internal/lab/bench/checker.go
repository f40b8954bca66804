package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"quayside.example/ledgerwatch/next/client"
)

// A checker checks every answer as it arrives, without a lock or a search.
// Revisions order a key's writes, so it is enough to remember the revision of
// each write, and the newest that any finished operation has shown for each key.
// The workload deletes nothing. That takes 24 bytes for a write, 8 for a key and
// none for a read. A checker is safe for concurrent use.
type checker struct {
	records
	// blind says that the answer to a put does not tell what it replaced, which
	// etcd's API does only at a price.
	blind  bool
	newest table[atomic.Uint64] // by key
	writes table[write]
	issued atomic.Uint64 // writes

	mu       sync.Mutex
	wrong    int
	examples []string
}

const maxExamples = 10

// never is the revision of a write that had no effect.
const never = math.MaxUint64

type write struct {
	key uint64
	// revision is set by the write's answer or by a read of its value, whichever
	// comes first, and the other must agree.
	revision atomic.Uint64
	found    uint64 // one more than the key's revision according to the answer, or 0
}

func (w *write) settle(revision uint64) bool {
	return w.revision.CompareAndSwap(0, revision) || w.revision.Load() == revision
}

// A call is an operation that has begun.
type call struct {
	kind  kind
	key   uint64
	write uint64
	floor uint64 // the key's newest revision when it began
}

func newChecker(r records, capacity int) *checker {
	return &checker{records: r, newest: newTable[atomic.Uint64](capacity), writes: newTable[write](capacity)}
}

// begin returns the operation to send, and what finish needs to judge its answer.
func (c *checker) begin(k kind, key uint64) (call, client.Op) {
	began := call{kind: k, key: key, floor: c.newest.at(key).Load()}
	op := client.Op{Kind: client.Get, Key: c.key(key)}
	if k != get {
		began.write = c.issued.Add(1) - 1
		c.writes.at(began.write).key = key
		// An insert's key is fresh, so it expects revision 0.
		op.Kind, op.Value, op.If = client.Put, c.value(nil, key, began.write), k != put
		if op.If {
			op.Expect = began.floor
		}
	}
	return began, op
}

// finish judges an outcome. It regenerates values in scratch.
func (c *checker) finish(began call, r *client.Result, err error, scratch []byte) {
	var fault string
	switch {
	case err == nil && began.kind == get:
		fault = c.judgeRead(began, r, scratch)
	case err == nil:
		fault = c.judgeWrite(began, r)
	case began.kind != get && (errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrInvalid)):
		if !c.writes.at(began.write).settle(never) {
			c.report("key %x: a write was refused, yet its value was read", c.key(began.key))
		}
	}
	if fault != "" {
		c.report("key %x: %s (answer: revision %d, shard at %d; known before it began: revision %d)", c.key(began.key), fault, r.Revision, r.Index, began.floor)
	}
}

func (c *checker) judgeRead(began call, r *client.Result, scratch []byte) string {
	switch {
	case r.Revision < began.floor:
		return "a read is stale"
	case r.Found != (r.Revision != 0) || r.Index < r.Revision:
		return "a read's answer contradicts itself"
	case !r.Found:
		return ""
	}
	number, ok := c.writeOf(began.key, r.Value)
	if !ok || number >= c.issued.Load() || !bytes.Equal(r.Value, c.value(scratch, began.key, number)) {
		return "a read returned a value that was never written to it"
	}
	if !c.writes.at(number).settle(r.Revision) {
		return "a read returned a value under a revision that its write did not have"
	}
	c.raise(began.key, r.Revision)
	return ""
}

func (c *checker) judgeWrite(began call, r *client.Result) string {
	w := c.writes.at(began.write)
	wrote := r.Index
	if r.Conflict {
		wrote = never
	}
	if c.blind && began.kind == put {
		// All that is known is that it replaced nothing older than this.
		r = &client.Result{Conflict: r.Conflict, Found: began.floor != 0, Revision: began.floor}
	}
	switch {
	case r.Revision < began.floor:
		return "a write found a stale record"
	case r.Found != (r.Revision != 0) || wrote <= r.Revision:
		return "a write's answer contradicts itself"
	case r.Conflict != (began.kind != put && r.Revision != began.floor):
		return "a write's outcome does not follow from its condition"
	case !w.settle(wrote):
		return "a write's value was read under a revision that it did not write"
	}
	if !c.blind || began.kind != put {
		w.found = r.Revision + 1
	}
	if r.Conflict {
		c.raise(began.key, r.Revision)
	} else {
		c.raise(began.key, wrote)
	}
	return ""
}

func (c *checker) raise(key, revision uint64) {
	newest := c.newest.at(key)
	for old := newest.Load(); old < revision && !newest.CompareAndSwap(old, revision); {
		old = newest.Load()
	}
}

func (c *checker) report(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wrong++; len(c.examples) < maxExamples {
		c.examples = append(c.examples, fmt.Sprintf(format, args...))
	}
}
