package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// writeAll puts each key, or deletes it if its value is empty.
func writeAll(t *testing.T, c *client.Client, records map[string]string) {
	var writes sync.WaitGroup
	for some := range slices.Chunk(slices.Collect(maps.Keys(records)), 16) {
		writes.Go(func() {
			for _, key := range some {
				op := client.Op{Kind: client.Put, Key: []byte(key), Value: []byte(records[key])}
				if len(op.Value) == 0 {
					op.Kind = client.Delete
				}
				if _, err := c.Do(labtest.Context(t), op); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writes.Wait()
}

// listAll returns the keys of all of a range's pages, and checks their values.
func listAll(t *testing.T, c *client.Client, r client.Range, records map[string]string) (keys []string) {
	for more := true; more; {
		page, err := c.Range(labtest.Context(t), r)
		if err != nil || len(page.Records) > r.Limit || len(page.Records) == 0 && (page.More || len(keys) > 0) {
			t.Fatalf("after %d keys, a page is empty, too long or refused: %v", len(keys), err)
		}
		for _, record := range page.Records {
			if keys = append(keys, string(record.Key)); string(record.Value) != records[string(record.Key)] {
				t.Fatalf("%q has another value", record.Key)
			}
		}
		r, more = page.Next, page.More
	}
	return keys
}

func TestListingsAndWatchesMergeUnevenShards(t *testing.T) {
	t.Parallel()
	c := labtest.InProcess(t, 4, 4, 1, 12).Client("c1")
	watcher, err := c.Watch(labtest.Context(t), client.Feed{Previous: true}) // with no bounds
	if err != nil {
		t.Fatal(err)
	}
	records, deleted := map[string]string{"\x00": "low", "\xff\xff": "high"}, map[string]string{}
	for i := range 200 {
		records[fmt.Sprint("even/", i)], records[fmt.Sprintf("tagged/{%d}/%d", i%3, i)], records[fmt.Sprint("gone/", i)] = "e", "t", "g"
		deleted[fmt.Sprint("gone/", i)] = ""
	}
	for i := range 10 {
		records[fmt.Sprint("large/", i)] = strings.Repeat(fmt.Sprint(i), reference.MaxValue)
	}
	writeAll(t, c, records)
	writeAll(t, c, deleted)
	maps.DeleteFunc(records, func(_, value string) bool { return value == "g" })

	for _, r := range []client.Range{
		{Span: reference.Prefix(nil), Limit: 1000}, {Span: reference.Prefix([]byte("even/1")), Limit: 7}, {Span: reference.Prefix([]byte("tagged/")), Limit: 90},
		{Span: reference.Prefix([]byte("tagged/{1}")), Limit: 67}, {Span: reference.Span{From: "even/99", To: "large/2"}, Limit: 1}, {Span: reference.Span{From: "z", To: "a"}, Limit: 1},
		{Span: reference.Span{From: "tagged/{2}"}, Limit: 50}, // W1705
	} {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(records)), func(key string) bool { return key < r.From || r.To != "" && key >= r.To })
		if got := listAll(t, c, r, records); !slices.Equal(got, want) {
			t.Errorf("from %q it lists %d keys, and should list %d", r.From, len(got), len(want))
		}
	}
	if mirror := follow(t, c, watcher); !maps.Equal(mirror, records) {
		t.Errorf("the changes lead to %d records, and should lead to %d", len(mirror), len(records))
	}
}

// follow applies a watcher's changes up to the present.
func follow(t *testing.T, c *client.Client, w *client.Watcher) map[string]string {
	mirror, last := map[string]string{}, w.Through()
	now, err := c.Snapshot(labtest.Context(t))
	for batch := new(client.Batch); ; batch, err = w.Next(labtest.Context(t)) {
		if err != nil {
			t.Fatal(err)
		}
		for _, change := range batch.Changes {
			old, existed := mirror[string(change.Key)]
			if change.Revision <= last || existed != (change.Previous != nil) || existed && string(change.Previous.Value) != old {
				t.Fatalf("the change of %q at %d does not follow from those before", change.Key, change.Revision)
			}
			if mirror[string(change.Key)], last = string(change.Value), change.Revision; change.Deleted() {
				delete(mirror, string(change.Key))
			}
		}
		if w.Through() >= now {
			return mirror
		}
	}
}

func TestARangeNeedsTheRightToAllOfIt(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 2, 2, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "b", Read: []string{"c2"}, Write: []string{charter.Everyone}}}
	})
	c, records := u.Client("c1"), map[string]string{"a": "1", "b": "2", "c": "3"}
	writeAll(t, c, records)
	_, listing := c.Range(labtest.Context(t), client.Range{Span: reference.Span{From: "a", To: "b\x00"}})
	_, watching := c.Watch(labtest.Context(t), client.Feed{Span: reference.Prefix(nil)})
	_, getting := c.GetAt(labtest.Context(t), []byte("b"), 0)
	if !errors.Is(listing, client.ErrDenied) || !errors.Is(watching, client.ErrDenied) || !errors.Is(getting, client.ErrDenied) {
		t.Errorf("not all are denied: %v; %v; %v", listing, watching, getting)
	}
	if keys := listAll(t, c, client.Range{Span: reference.Prefix(nil), Readable: true, Limit: 1}, records); fmt.Sprint(keys) != "[a c]" {
		t.Error("what it may read is", keys)
	}
}

// H2981. The members get to a range, and to a watch, only after an amendment has closed some of its keys.
func TestWhatIsReadableIsReadWhileAnAmendmentSpreads(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 2, 1)
	c, ctx := u.Client("c2"), labtest.Context(t)
	watcher, err := c.Watch(ctx, client.Feed{Readable: true})
	expect(t, err, nil)
	_, err = c.Txn(ctx, client.Txn{Then: []client.Action{{Kind: client.Put, Key: []byte("closed")}, {Kind: client.Put, Key: []byte("open")}}})
	expect(t, err, nil)

	rangeAsked, noteRange := context.WithCancel(ctx)
	watchAsked, noteWatch := context.WithCancel(ctx)
	defer noteRange()
	defer noteWatch()
	u.Lose(func(_ string, f frame.Frame) bool {
		ask, isAsk := f.(*frame.ClaimsAsk)
		if isAsk && ask.Query.Changes {
			noteWatch()
		} else if isAsk {
			noteRange()
		}
		return isAsk
	})
	var reading sync.WaitGroup
	reading.Go(func() {
		if page, err := c.Range(ctx, client.Range{Readable: true}); err != nil || len(page.Records) != 1 || string(page.Records[0].Key) != "open" {
			t.Errorf("the range gives %+v, %v", page, err)
		}
	})
	reading.Go(func() {
		batch, err := watcher.Next(ctx)
		for err == nil && len(batch.Changes) == 0 {
			batch, err = watcher.Next(ctx)
		}
		if err != nil || len(batch.Changes) != 1 || string(batch.Changes[0].Key) != "open" {
			t.Errorf("the watch gives %+v, %v", batch, err)
		}
	})
	<-rangeAsked.Done()
	<-watchAsked.Done()
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "closed"}}})
	u.Lose(func(string, frame.Frame) bool { return false })
	reading.Wait()
}
