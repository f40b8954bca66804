package gateway

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// LoadPath takes a batch of an import: a list of items, as package wire has it. The answer has a [Fate] for each.
// A key is written only if it never has been or, with replace=true in the query, if an import with the same parameter series, or an older and narrower one, wrote it last
// and the key that the parameter bookmark names has the value in holds. Every write has a condition that cannot come
// true again, so a batch is safe to repeat. A later import moves the bookmark first, so a late copy undoes nothing.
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
	// Unmarked is Same, for a key that was created as an import of 13fd760d does it. No series can replace it.
	Unmarked Fate = 'U'
)

var (
	errBatch     = Invalid.Because("the request is no batch of records: use `ledgerwatch import`")
	errOvertaken = Refused.Because("a key changed while it was being replaced; it is safe to send the batch again")
	errUnordered = Invalid.Because("a batch that replaces records must name its bookmark: upgrade the command `ledgerwatch`")
	errMovedOn   = Conflict.Because("another import has moved the bookmark")
)

// ParseItems decodes a batch.
func ParseItems(batch []byte) ([]Item, error) {
	r := wire.NewReader(batch)
	items := wire.ReadList(r, MaxItems, func(t *Item, r *wire.Reader) {
		*t = Item{r.Bytes(reference.MaxKey), r.Bytes(reference.MaxValue), r.Bool()}
	})
	return items, r.Done()
}

// A loading is the call that brings a batch.
type loading struct {
	*call
	ctx        context.Context // the request's
	mayReplace bool
	bookmark   []byte
	holds      string
	series     string
	newest     uint64 // the revision of the file's newest write in its own union, or 0 if that is unknown
}

func (g *Gateway) serveLoad(w http.ResponseWriter, r *http.Request) *Problem {
	query, problem := front.Query(r, "replace", "bookmark", "holds=", "series=", "newest")
	newest, badNumber := strconv.ParseUint(cmp.Or(query.Get("newest"), "0"), 10, 64)
	replace, understood := front.Wish(query["replace"])
	if problem != nil || !understood || badNumber != nil {
		return cmp.Or(problem, errBatch)
	}
	body, problem := front.ReadBody(w, r, MaxBatch, errBatch)
	items, err := ParseItems(body)
	if problem != nil || err != nil {
		return cmp.Or(problem, errBatch)
	}
	var bookmark []byte
	if replace || newest != 0 { // no other batch goes by one
		bookmark = []byte(query.Get("bookmark"))
	}
	if problem := g.permitLoad(w, items, bookmark); problem != nil {
		return problem
	}
	const callBytes = 4 << 10
	if !front.Hold(w, len(items)*callBytes) {
		return front.ErrCrowded
	}
	c := &loading{g.webCall(w, r), r.Context(), replace, bookmark, query.Get("holds"), query.Get("series"), newest}
	fates, problem := c.createAll(items)
	if problem == nil {
		problem = c.reconcileAll(items, fates)
	}
	if problem == nil {
		return send(w, "application/octet-stream", fates)
	} else if problem.Outcome == Refused {
		return Unknown.Because("some of the batch may have been written, but not all: %s", problem.Reason)
	} else if problem.Outcome == Denied { // as by a quota
		return Denied.Because("some of the batch may have been written, but one key was %s", problem.Reason)
	}
	return problem
}

// write returns an item's write on a condition, with the mark of an import. Anyone can guess that, so it must not cover the value.
func (c *loading) write(t *Item, expect uint64) client.Op {
	op := client.Op{Kind: client.Put, Key: t.Key, Value: t.Value, If: true, Expect: expect}
	if t.Deleted {
		op.Kind, op.Value = client.Delete, nil
	}
	if expect != reference.StillAbsent || !export.IsBookkeeping(op.Key, uint32(len(op.Value))) { // a mark costs a memo
		op.IdempotencyKey, op.IdempotencyBody = mark(c.series, expect), t.Key
	}
	return op
}

// createAll writes the keys that have never been written, and takes the others to differ.
func (c *loading) createAll(items []Item) ([]Fate, *Problem) {
	fates, problems := make([]Fate, len(items)), make([]*Problem, len(items))
	var writes sync.WaitGroup
	writes.Add(len(items))
	for i := range items {
		c.start(c.write(&items[i], reference.StillAbsent), func(result *client.Result, problem *Problem) {
			fates[i], problems[i] = Written, problem
			if problem == nil && (result.Conflict || result.Repeated) {
				fates[i] = Differs
			}
			writes.Done()
		})
	}
	writes.Wait()
	return fates, cmp.Or(problems...)
}

// reconcileAll looks at the keys that were there already. It reads few at once, as each may hold a large value.
func (c *loading) reconcileAll(items []Item, fates []Fate) *Problem {
	var problems [16]*Problem
	var readers sync.WaitGroup
	for r := range problems {
		readers.Go(func() {
			defer rescue.By(c.cfg.Logger, func() { problems[r] = errBug })
			for i := r; i < len(items) && problems[r] == nil; i += len(problems) {
				if fates[i] == Differs {
					fates[i], problems[r] = c.reconcile(&items[i])
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(problems[:]...)
}

func (c *loading) reconcile(t *Item) (Fate, *Problem) {
	now, problem := c.do(client.Op{Kind: client.Get, Key: t.Key})
	if problem != nil {
		return 0, problem
	}
	switch isSame := now.Found != t.Deleted && bytes.Equal(now.Value, t.Value); {
	case isSame && (!c.mayReplace && c.series == "" || export.IsBookkeeping(t.Key, uint32(len(t.Value)))):
		return Same, nil
	case !isSame && !c.mayReplace:
		return Differs, nil
	default:
		return c.goByWriter(t, isSame)
	}
}

// goByWriter decides a key's fate by who made its newest version. Access rules cannot keep out the programs that share the importer's client.
func (c *loading) goByWriter(t *Item, isSame bool) (Fate, *Problem) {
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	page, err := c.client.History(ctx, t.Key, client.HistoryOptions{Limit: 1})
	switch {
	case err != nil:
		return 0, explain(client.Get, false, err)
	case len(page.Versions) == 0 && !c.mayReplace:
		return Same, nil
	case len(page.Versions) == 0: // a recovery has undone them
		return 0, errOvertaken
	}
	v := page.Versions[0]
	// A second delete would leave no version, but a memo in the way of the next put.
	staysAsItIs := !c.mayReplace || t.Deleted && v.Write.Op == client.Delete
	switch isOwn := c.isOwn(&v.Write); {
	case isOwn && (isSame || staysAsItIs):
		return Same, nil
	case !c.mayReplace && v.Write.If && v.Write.Expect == reference.StillAbsent && !v.Write.Idempotency.IsSet():
		return Unmarked, nil
	case staysAsItIs:
		return c.holdBack(c.otherBookmark(&v.Write))
	case !isOwn:
		if may, problem := c.mayTakeOver(c.otherBookmark(&v.Write)); !may {
			return Differs, problem
		}
	}
	return c.replace(t, v)
}

func (c *loading) replace(t *Item, v *reference.Version) (Fate, *Problem) {
	// A later import moves the bookmark before it writes. So either that shows here, or its write comes after this version.
	if problem := c.checkBookmark(); problem != nil {
		return 0, problem
	}
	result, problem := c.do(c.writeOver(t, v))
	if problem == nil && (result.Conflict || result.Repeated) {
		problem = errOvertaken
	}
	return Written, problem
}

func (c *loading) checkBookmark() *Problem {
	if len(c.bookmark) == 0 {
		return errUnordered
	}
	now, problem := c.do(client.Op{Kind: client.Get, Key: c.bookmark})
	if problem == nil && string(now.Value) != c.holds {
		return errMovedOn
	}
	return problem
}

func (c *loading) writeOver(t *Item, v *reference.Version) client.Op {
	if v.Write.Op == client.Delete {
		return c.write(t, reference.StillAbsent+v.Revision)
	}
	return c.write(t, v.Revision)
}
