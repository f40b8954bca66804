package gateway

import (
	"container/list"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
)

// A gateway learns that it is cut off only after it has taken some calls. It lets those go whose callers are sure
// to repeat them at another, and safely. The client may yet carry out such a write, but under the same idempotency key.

// A call is let go if it has waited letGoAfter. A gateway that only lacks the time keeps a read for readsGoOnWithin: it answers
// those that need none once the councillors' last word has lapsed, and every other gateway may lack the time too.
const letGoAfter, letGoEvery, readsGoOnWithin = 250 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second

var (
	errReadLetGo  = Refused.Because("%v (this gateway is cut off from the union); it is safe to send again", client.ErrRefused)
	errWriteLetGo = Unknown.Because("%v (this gateway is cut off from the union); send it again with the same idempotency key, within an hour", client.ErrUnknown)
)

// repeatables are the operations under way that may be let go. It is safe for concurrent use.
type repeatables struct {
	mu      sync.Mutex
	waiting list.List // of *repeatable, oldest first
}

type repeatable struct {
	since  time.Time
	writes bool
	letGo  func()
}

// orLetGo returns an ending for one of a call's operations. It calls then, unless that has been told that the operation is let go.
func orLetGo[Result any, Ending ~func(*Result, *Problem)](c *call, writes bool, idempotencyKey string, then Ending) Ending {
	if !c.isRepeated || writes && idempotencyKey == "" && !c.isRenewal {
		return then
	}
	why := errReadLetGo
	if writes {
		why = errWriteLetGo
	}
	place := c.repeatables.add(writes, func() { then(nil, why) })
	return func(result *Result, problem *Problem) {
		if !c.repeatables.remove(place) {
			then(result, problem)
		}
	}
}

func (r *repeatables) add(writes bool, letGo func()) *list.Element {
	waiting := &repeatable{time.Now(), writes, letGo}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.PushBack(waiting)
}

// remove takes away an operation that has ended.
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
		if isAlone || waiting.writes || waited >= readsGoOnWithin {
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
