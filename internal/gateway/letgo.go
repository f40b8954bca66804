package gateway

import (
	"container/list"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
)

// A gateway learns that it is cut off only after it has taken some calls. One rule says which of those it lets go:
// any whose caller will send it to another gateway, until it makes a write that is not safe to repeat.
// The client may yet carry out a write that is let go, but under the same idempotency key.
//
// A call waits for the union in two ways, and both follow that rule: for an ending (orLetGo), or under a context ([call.context]).

// A wait is let go once it has lasted letGoAfter. A gateway that only lacks the time keeps a read for readsGoOnWithin: it answers
// those that need none once the councillors' last word has lapsed, and every other gateway may lack the time too.
const letGoAfter, letGoEvery, readsGoOnWithin = 250 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second

// A purpose is what a wait is for. It says how long a gateway that only lacks the time keeps that.
type purpose time.Duration

const (
	toWrite = purpose(letGoAfter)
	toRead  = purpose(readsGoOnWithin)
	toWatch = purpose(math.MaxInt64)
)

func purposeOf(writes bool) purpose {
	if writes {
		return toWrite
	}
	return toRead
}

var (
	errReadLetGo  = Refused.Because("%v (this gateway is cut off from the union); it is safe to send again", client.ErrRefused)
	errWriteLetGo = Unknown.Because("%v (this gateway is cut off from the union); send it again with the same idempotency key, within an hour", client.ErrUnknown)
)

// repeatables are the waits that may be let go. It is safe for concurrent use.
type repeatables struct {
	mu      sync.Mutex
	waiting list.List // of *repeatable, oldest first
}

type repeatable struct {
	since   time.Time
	purpose purpose
	letGo   func()
}

// orLetGo returns an ending for one of a call's operations. It calls then, unless that has been told that the operation is let go.
func orLetGo[Result any, Ending ~func(*Result, *Problem)](c *call, writes bool, then Ending) Ending {
	if !c.repeatsRefusals {
		return then
	}
	why := errReadLetGo
	if writes {
		why = errWriteLetGo
	}
	place := c.repeatables.add(purposeOf(writes), func() { then(nil, why) })
	return func(result *Result, problem *Problem) {
		if !c.repeatables.remove(place) {
			then(result, problem)
		}
	}
}

// context returns one that also ends when the call is let go. A call's contexts are on one goroutine, and the newest must be ended first.
func (c *call) context(parent context.Context, p purpose) (_ context.Context, end func()) {
	if !c.repeatsRefusals {
		return parent, func() {}
	}
	ctx, cancel := context.WithCancelCause(parent)
	place := c.repeatables.add(p, func() { cancel(errReadLetGo) })
	c.contexts = append(c.contexts, place)
	return ctx, func() {
		c.contexts = c.contexts[:len(c.contexts)-1]
		c.repeatables.remove(place)
		cancel(nil)
	}
}

// stay comes before each write. Unless that is safe to repeat, the call can be let go no more.
func (c *call) stay() *Problem {
	if !c.repeatsRefusals || c.repeatsDoubts {
		return nil
	}
	if slices.ContainsFunc(c.contexts, c.repeatables.remove) {
		return errReadLetGo
	}
	c.repeatsRefusals = false
	return nil
}

// orWhyLetGo returns the problem of a call, unless that is only what came of letting it go.
func orWhyLetGo(ctx context.Context, problem *Problem) *Problem {
	if problem != nil && problem.Outcome == Refused && errors.Is(context.Cause(ctx), errReadLetGo) {
		return errReadLetGo
	}
	return problem
}

func (r *repeatables) add(p purpose, letGo func()) *list.Element {
	waiting := &repeatable{time.Now(), p, letGo}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.PushBack(waiting)
}

// remove takes away a wait. It may be called again.
func (r *repeatables) remove(place *list.Element) (wasLetGo bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.Remove(place) == nil
}

// letGo ends those that have waited long enough.
func (r *repeatables) letGo(isAlone bool) {
	var old []*repeatable
	r.mu.Lock()
	for place := r.waiting.Front(); place != nil; {
		waiting, next := place.Value.(*repeatable), place.Next()
		waited := time.Since(waiting.since)
		if waited < letGoAfter {
			break
		}
		if isAlone || waited >= time.Duration(waiting.purpose) {
			r.waiting.Remove(place)
			old, place.Value = append(old, waiting), nil
		}
		place = next
	}
	r.mu.Unlock()
	for _, waiting := range old {
		waiting.letGo()
	}
}
