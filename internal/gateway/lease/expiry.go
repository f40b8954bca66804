package lease

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

const (
	// lookEvery is how often a gateway that knows of no lease looks for one that another has granted.
	lookEvery = 5 * time.Second
	// mostEndings bounds the leases that a gateway ends at once, and mostRenewals those that it renews.
	mostEndings, mostRenewals = 64, 512
	// patience bounds a page of a listing, or the ending of one lease.
	patience = 10 * time.Second
	// While some shard is stopped, an ending gives up its place after longestPlace. It may be waiting for that shard, and others need not.
	longestPlace = 250 * time.Millisecond
	// slowListing is how long a listing may take that is made every lookEvery. Each lease that has ever ended slows it.
	slowListing = time.Second
)

// An Expiry is what [Book.Expire] and [Book.Sweep] need of their gateway.
type Expiry struct {
	// Committer returns one whose calls end with a context.
	Committer func(context.Context) Committer
	Logger    *slog.Logger
	// Dir is the gateway's own, or empty if it has none.
	Dir string
	// AllServe reports whether every shard seems to.
	AllServe func() bool
}

func (b *Book) termSpan() reference.Span { return reference.Prefix([]byte(b.terms)) }

// rouse has Expire look for leases now.
func (b *Book) rouse() { signal(b.wake) }

func signal(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

// Expire ends the firm's leases as they run out, whichever gateway has granted them, until ctx ends.
func (b *Book) Expire(ctx context.Context, e Expiry) {
	defer b.expiring.Wait()
	b.expiring.Go(func() { b.tellOfLate(ctx, e) })
	b.expiring.Go(func() { b.tendBeacon(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.wake:
		case <-time.After(lookEvery):
		}
		if err := b.follow(ctx, e); err != nil && ctx.Err() == nil {
			e.Logger.Debug("cannot follow the firm's leases", "error", err)
		}
	}
}

// follow watches the leases until there are none, or for good if it is dear to look for them again.
func (b *Book) follow(ctx context.Context, e Expiry) error {
	began := b.timer()
	records, revision, err := b.listTerms(ctx)
	if err != nil {
		return err
	}
	mayRest := b.timer()-began < slowListing
	if b.take(records, revision, true) == 0 {
		if b.dropNotices(ctx, e); mayRest {
			return nil
		}
	}
	beginning, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	watcher, err := b.client.Watch(beginning, client.Feed{Span: b.termSpan(), After: revision})
	if err != nil {
		return err
	}
	var ending sync.WaitGroup
	defer ending.Wait()
	heard := map[bool]chan struct{}{} // leases that could not be ended have a pass of their own, so that they hold up no others
	for _, haveFailed := range []bool{false, true} {
		batches := make(chan struct{}, 1)
		heard[haveFailed] = batches
		defer close(batches)
		ending.Go(func() {
			for range batches {
				b.endDue(ctx, e, haveFailed)
			}
		})
	}
	for {
		batch, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		records = records[:0]
		for i := range batch.Changes {
			records = append(records, batch.Changes[i].Record)
		}
		if b.take(records, batch.Through, false) == 0 {
			if b.dropNotices(ctx, e); mayRest {
				return nil
			}
		}
		for _, batches := range heard {
			signal(batches)
		}
	}
}

// take notes some records of terms, which may be all that there are, and returns the number of leases.
func (b *Book) take(records []client.Record, through uint64, areAll bool) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.counting.hear(through, b.timer())
	union := b.client.Charter()
	if r := union.NewestRecovery(union.ShardOf([]byte(b.terms))); r != nil {
		b.counting.enterEra(r.Era)
	}
	seen := map[ID]bool{}
	for i := range records {
		switch id, ok := b.idOf(records[i].Key); {
		case bytes.HasPrefix(records[i].Key, []byte(b.terms+noticeInfix)):
			b.counting.heed(&records[i])
		case !ok:
		case records[i].Deleted():
			delete(b.counting.leases, id)
		default:
			seen[id] = true
			b.counting.see(id, records[i].Revision, records[i].Value)
		}
	}
	if areAll {
		maps.DeleteFunc(b.counting.leases, func(id ID, _ *count) bool { return !seen[id] })
	}
	return len(b.counting.leases)
}

// endDue tries once to end each lease that has run out. One that has been renewed meanwhile stays.
func (b *Book) endDue(ctx context.Context, e Expiry, haveFailed bool) {
	found, version := map[ID]*count{}, b.client.Charter().Version()
	b.mu.Lock()
	for id, l := range b.counting.leases {
		if l.hasFailed == haveFailed && l.awaitsCharter <= version && b.counting.isDue(id) {
			found[id] = l
		}
	}
	b.mu.Unlock()
	for id, l := range found {
		select {
		case b.endings <- struct{}{}:
		case <-ctx.Done():
			return
		}
		due, isDue := b.beginEnding(id, l)
		if !isDue {
			<-b.endings
			continue
		}
		b.expiring.Go(func() {
			leave := sync.OnceFunc(func() { <-b.endings })
			defer leave()
			if haveFailed || !e.AllServe() {
				defer time.AfterFunc(longestPlace, leave).Stop()
			}
			b.expire(ctx, e, id, l, due)
		})
	}
}

// beginEnding reports whether a lease is still due, which it is not if there has been an outage since. It returns its count as of then.
func (b *Book) beginEnding(id ID, l *count) (due count, isDue bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.isEnding = b.counting.leases[id] == l && b.counting.isDue(id) && b.timer()-b.counting.heardAt <= longestGap
	return *l, l.isEnding
}

func (b *Book) expire(ctx context.Context, e Expiry, id ID, l *count, due count) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	version := b.client.Charter().Version()
	err := b.ruleOutRenewals(ctx, id, due)
	if err == nil {
		_, err = b.end(ctx, e.Committer(ctx), id, Unchanged(keyOf(b.terms, id), l.revision), func([][]byte) error { return nil })
	}
	if errors.Is(err, errFrozen) {
		b.changeCount(func(*countdown) { l.isEnding, l.awaitsCharter = false, version+1 })
	}
	if err == nil || errors.Is(err, ErrNotFound) {
		return // the watch will tell
	}
	e.Logger.Debug("cannot end a lease yet", "lease", id, "error", err)
	b.mu.Lock()
	defer b.mu.Unlock()
	l.isEnding = false
	if !errors.Is(err, errRenewed) && !errors.Is(err, client.ErrOverloaded) { // whatever else has stopped this may have stopped its renewals
		l.hasFailed = true
		b.counting.reprieve(l)
	}
}

// secondsLeft returns what is left of a lease's term. This gateway may have yet to see its renewal, which is then recent.
func (b *Book) secondsLeft(id ID, revision uint64, term int64) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l := b.counting.leases[id]; l != nil && l.revision == revision && l.term < forever {
		return int64(b.counting.left(l, b.timer()) / time.Second)
	}
	b.rouse()
	return term - 1
}
