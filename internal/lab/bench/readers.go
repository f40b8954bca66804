package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

// Readers is what watches and listings have taken, if there were any.
type Readers struct {
	// A change's delay counts from its revision, which stands for a time before its write was answered.
	Changes  int64   `json:"changes,omitempty"` // over all watchers
	WatchP50 float64 `json:"watch_p50_ms,omitempty"`
	WatchP99 float64 `json:"watch_p99_ms,omitempty"`
	// Each page has pageKeys keys with their values, at a fresh revision.
	PageP50      float64 `json:"page_p50_ms,omitempty"`
	PageWorst    float64 `json:"page_worst_ms,omitempty"`
	TagPageP50   float64 `json:"tag_page_p50_ms,omitempty"`
	TagPageWorst float64 `json:"tag_page_worst_ms,omitempty"`
	// A short page has shortKeys keys, of all shards.
	ShortPageP50 float64 `json:"short_page_p50_ms,omitempty"`
}

const pageKeys, shortKeys = 1000, 10

func (r *Readers) describe() (text string) {
	if r.Changes > 0 {
		text += fmt.Sprintf("watchers     %d changes; median %.1f ms, 99%% within %.1f ms\n", r.Changes, r.WatchP50, r.WatchP99)
	}
	if r.PageP50 > 0 {
		text += fmt.Sprintf("pages        median %.1f ms, worst %.1f ms; within a tag %.1f ms and %.1f ms; of ten keys %.1f ms\n", r.PageP50, r.PageWorst, r.TagPageP50, r.TagPageWorst, r.ShortPageP50)
	}
	return text
}

func newDelays() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

// A Watch begins to follow every key until ctx ends, and returns the function that waits for each batch.
type Watch func(ctx context.Context) (next func() (*client.Batch, error), err error)

func (b *Bench) watch(ctx context.Context) (end func(*Report) error) {
	return Follow(ctx, b.Watchers, func(i int) Watch {
		return func(ctx context.Context) (func() (*client.Batch, error), error) {
			w, err := b.clients[i%len(b.clients)].Watch(ctx, client.Feed{Span: reference.Prefix(nil)})
			return func() (*client.Batch, error) { return w.Next(ctx) }, err
		}
	})
}

// Follow runs some watches. The function that it returns waits up to a minute until they have caught up, and reports on them.
func Follow(ctx context.Context, watchers int, watchOf func(i int) Watch) (end func(*Report) error) {
	var group errgroup.Group
	ctx, cancel := context.WithCancel(ctx)
	ending, delays := make(chan struct{}), make([]*hdrhistogram.Histogram, max(watchers, 0))
	for i := range delays {
		delays[i] = newDelays()
		group.Go(func() error { return follow(ctx, watchOf(i), ending, delays[i]) })
	}
	return func(r *Report) error {
		close(ending)
		defer cancel()
		defer time.AfterFunc(time.Minute, cancel).Stop()
		err, all := group.Wait(), newDelays()
		for _, some := range delays {
			all.Merge(some)
		}
		r.Changes, r.WatchP50, r.WatchP99 = all.TotalCount(), percentileMillis(all, 50), percentileMillis(all, 99)
		return err
	}
}

func follow(ctx context.Context, watch Watch, ending <-chan struct{}, delays *hdrhistogram.Histogram) error {
	next, err := watch(ctx)
	if err != nil {
		return err
	}
	for batch, last := new(client.Batch), uint64(reference.EndOfTime); batch.Through < last; {
		if batch, err = next(); err != nil {
			return err
		}
		now := reference.TimeOf(time.Now())
		for i := range batch.Changes {
			_ = delays.RecordValue(max(now.Sub(reference.Time(batch.Changes[i].Revision)).Microseconds(), 1)) // a watch ends before it is an hour behind
		}
		select {
		case <-ending:
			last = min(last, uint64(now))
		default:
		}
	}
	return nil
}

// list times pages of the load's keys, and then of keys that it stores under one tag.
func (b *Bench) list(ctx context.Context, r *Report) error {
	tag := fmt.Sprintf("{%d}", time.Now().UnixNano())
	untagged := func(i int) reference.Span {
		return reference.Span{From: string([]byte{byte(i * 128 / b.Pages)}), To: reference.EndOfKeys}
	}
	all, err := b.timePages(ctx, pageKeys, untagged)
	short, shortErr := b.timePages(ctx, shortKeys, untagged)
	r.ShortPageP50, err = percentileMillis(short, 50), errors.Join(err, shortErr)
	var puts errgroup.Group
	puts.SetLimit(64)
	tagged := func(i int) string { return fmt.Sprintf("%s%010d", tag, i) }
	for i := range b.Pages * pageKeys {
		puts.Go(func() error {
			_, err := b.clients[0].Put(ctx, []byte(tagged(i)), make([]byte, b.ValueSize))
			return err
		})
	}
	if err := errors.Join(err, puts.Wait()); err != nil {
		return err
	}
	one, err := b.timePages(ctx, pageKeys, func(i int) reference.Span {
		return reference.Span{From: tagged(i * pageKeys), To: reference.Prefix([]byte(tag)).To}
	})
	r.PageP50, r.PageWorst, r.TagPageP50, r.TagPageWorst = percentileMillis(all, 50), percentileMillis(all, 100), percentileMillis(one, 50), percentileMillis(one, 100)
	return err
}

func (b *Bench) timePages(ctx context.Context, keys int, spanOf func(page int) reference.Span) (*hdrhistogram.Histogram, error) {
	waits := newDelays()
	for i := range b.Pages {
		began := time.Now()
		page, err := b.clients[0].Range(ctx, client.Range{Span: spanOf(i), Limit: keys})
		if err != nil {
			return waits, err
		} else if len(page.Records) != keys {
			return waits, fmt.Errorf("a page has only %d keys: store more with --keys", len(page.Records))
		}
		_ = waits.RecordValue(time.Since(began).Microseconds()) // a page times out long before an hour
	}
	return waits, nil
}
