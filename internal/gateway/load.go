package gateway

import (
	"bytes"
	"cmp"
	"net/http"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// LoadPath takes a batch of an import: a list of items, as package wire has it. The answer has a [Fate] for each.
// A key is written only if it never has been, unless the query has replace=true.
// Every write has a condition that cannot come true again, so a batch is safe to repeat, and a late copy undoes nothing.
const LoadPath = "/v1/load"

// Bounds on a batch.
const (
	MaxItems = 512
	MaxBatch = 2 << 20
)

// An Item says what a key is to hold.
//
//	item = key value deleted
type Item struct {
	Key, Value []byte
	Deleted    bool
}

// Append appends the item's encoding.
func (t *Item) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b, t.Key), t.Value), t.Deleted)
}

// A Fate is what became of an [Item].
type Fate = byte

// The fates.
const (
	Written Fate = 'W'
	Same    Fate = 'S' // the key was as the item says already
	Differs Fate = 'D' // and was left alone
)

var (
	errBatch     = Invalid.Because("the request is no batch of records: use `ledgerwatch import`")
	errOvertaken = Refused.Because("a key changed while it was being replaced; it is safe to send the batch again")
)

// ParseItems decodes a batch.
func ParseItems(batch []byte) ([]Item, error) {
	r := wire.NewReader(batch)
	items := wire.ReadList(r, MaxItems, func(t *Item, r *wire.Reader) {
		*t = Item{r.Bytes(reference.MaxKey), r.Bytes(reference.MaxValue), r.Bool()}
	})
	return items, r.Done()
}

func (g *Gateway) serveLoad(w http.ResponseWriter, r *http.Request) *Problem {
	query, problem := front.Query(r, "replace")
	replace, understood := front.Wish(query["replace"])
	if problem != nil || !understood {
		return cmp.Or(problem, errBatch)
	}
	body, problem := front.ReadBody(w, r, MaxBatch, errBatch)
	items, err := ParseItems(body)
	if problem != nil || err != nil {
		return cmp.Or(problem, errBatch)
	}
	const callBytes = 4 << 10
	if !front.Hold(w, len(items)*callBytes) {
		return front.ErrCrowded
	}
	c := &call{Gateway: g, door: httpDoor, caller: webCaller{r.Context()}, deadline: g.deadlineFor(time.Time{})}
	fates, problem := c.createAll(items)
	if problem == nil {
		problem = c.reconcileAll(items, fates, replace)
	}
	if problem == nil {
		return send(w, "application/octet-stream", fates)
	} else if problem.Outcome == Refused {
		return Unknown.Because("some of the batch may have been written, but not all: %s", problem.Reason)
	}
	return problem
}

func (t *Item) write(expect uint64) client.Op {
	if t.Deleted {
		return client.Op{Kind: client.Delete, Key: t.Key, If: true, Expect: expect}
	}
	return client.Op{Kind: client.Put, Key: t.Key, Value: t.Value, If: true, Expect: expect}
}

// createAll writes the keys that have never been written, and takes the others to differ.
func (c *call) createAll(items []Item) ([]Fate, *Problem) {
	fates, problems := make([]Fate, len(items)), make([]*Problem, len(items))
	var writes sync.WaitGroup
	writes.Add(len(items))
	for i := range items {
		c.start(items[i].write(reference.StillAbsent), func(result *client.Result, problem *Problem) {
			fates[i], problems[i] = Written, problem
			if problem == nil && result.Conflict {
				fates[i] = Differs
			}
			writes.Done()
		})
	}
	writes.Wait()
	return fates, cmp.Or(problems...)
}

// reconcileAll looks at the keys that were there already. It reads few at once, as each may hold a large value.
func (c *call) reconcileAll(items []Item, fates []Fate, replace bool) *Problem {
	var problems [16]*Problem
	var readers sync.WaitGroup
	for r := range problems {
		readers.Go(func() {
			for i := r; i < len(items) && problems[r] == nil; i += len(problems) {
				if fates[i] == Differs {
					fates[i], problems[r] = c.reconcile(&items[i], replace)
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(problems[:]...)
}

func (c *call) reconcile(t *Item, replace bool) (Fate, *Problem) {
	now, problem := c.do(client.Op{Kind: client.Get, Key: t.Key})
	switch {
	case problem != nil:
		return 0, problem
	case now.Found != t.Deleted && bytes.Equal(now.Value, t.Value):
		return Same, nil
	case !replace:
		return Differs, nil
	}
	expect := now.Revision
	if !now.Found {
		if now, problem = c.do(client.Op{Kind: client.Get, Key: t.Key, Heads: true}); problem != nil {
			return 0, problem
		}
		expect = reference.StillAbsent + now.Heads.OfKey.Revision
	}
	result, problem := c.do(t.write(expect))
	if problem == nil && result.Conflict {
		problem = errOvertaken
	}
	return Written, problem
}
