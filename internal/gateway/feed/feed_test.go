package feed_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/feed"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

const tick = 100 * time.Millisecond

// large is the value of many changes, so that they fill a subscription and take no memory.
var large = make([]byte, reference.MaxValue)

// A union is a list of changes, and a hub that follows it.
type union struct {
	*feed.Hub
	t     *testing.T
	polls atomic.Int64

	mu             sync.Mutex
	charter        *charter.Charter
	changes        []client.Change
	oldest, newest uint64
}

func newUnion(t *testing.T) *union {
	u := &union{t: t, newest: 1}
	u.charter, _ = chartertest.New(4, 4, 2, 8)
	u.Hub = feed.NewHub(u, u.charter.Named("c1").ID)
	t.Cleanup(u.Close)
	return u
}

func (u *union) Charter() *charter.Charter {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.charter
}

// write gives some keys one revision.
func (u *union) write(value []byte, keys ...string) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.newest += 2
	for _, key := range keys {
		u.changes = append(u.changes, client.Change{Record: client.Record{Key: []byte(key), Value: value, Revision: u.newest}, Previous: new(client.Record)})
	}
	return u.newest
}

func (u *union) read(f client.Feed) (*client.Batch, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	readable := f.Span.Readable(u.charter, u.charter.Named("c1").ID)
	if f.After == 0 {
		f.After = u.newest
	}
	if f.After < u.oldest {
		return nil, &client.CompactedError{Oldest: u.oldest}
	} else if !f.Readable && !readable.Covers(f.Span) {
		return nil, client.ErrDenied
	}
	b := &client.Batch{Through: max(f.After, min(f.After+20, u.newest))}
	for _, c := range u.changes {
		if !f.Previous {
			c.Previous = nil
		}
		if f.After < c.Revision && c.Revision <= b.Through && readable.Has(c.Key) {
			b.Changes = append(b.Changes, c)
		}
	}
	return b, nil
}

type cursor struct {
	*union
	client.Feed
}

func (u *union) Watch(_ context.Context, f client.Feed) (feed.Cursor, error) {
	b, err := u.read(f)
	if err == nil && f.After == 0 {
		f.After = b.Through
	}
	return &cursor{u, f}, err
}

func (c *cursor) Through() uint64 { return c.After }

func (c *cursor) Next(ctx context.Context) (*client.Batch, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(tick):
	}
	c.polls.Add(1)
	b, err := c.read(c.Feed)
	if err == nil {
		c.After = b.Through
	}
	return b, err
}

// A caller watches, and is its own account.
type caller struct {
	client.Feed
	got     []string
	through uint64
	held    atomic.Int64
	stop    func()
	ended   chan error
}

func (c *caller) Hold(bytes int) (release func(), hasRoom bool) {
	release = func() { c.held.Add(-int64(bytes)) }
	if hasRoom = c.held.Add(int64(bytes)) <= 64<<20; !hasRoom {
		release()
	}
	return release, hasRoom
}

func describe(changes []client.Change) (list []string) {
	for _, c := range changes {
		list = append(list, fmt.Sprint(c.Revision, string(c.Key), len(c.Value), c.Previous != nil))
	}
	return list
}

// watch starts a caller that pauses after each batch.
func (u *union) watch(f client.Feed, pause time.Duration) *caller {
	ctx, stop := context.WithCancel(u.t.Context())
	c := &caller{Feed: f, stop: stop, ended: make(chan error, 1)}
	go func() {
		c.ended <- u.Hub.Watch(ctx, f, c, time.Minute, func(b client.Batch) error {
			if n := len(b.Changes); b.Through < c.through || n > 0 && (b.Changes[0].Revision <= c.through || b.Changes[n-1].Revision > b.Through) {
				u.t.Errorf("after %d came %v through %d", c.through, describe(b.Changes), b.Through)
			}
			if c.through == 0 {
				c.After = b.Through
			}
			c.got, c.through = append(c.got, describe(b.Changes)...), b.Through
			time.Sleep(pause)
			return nil
		})
	}()
	synctest.Wait()
	return c
}

// judge waits for a watch to end, and holds what it got against all the changes.
func (u *union) judge(c *caller, why error) {
	u.t.Helper()
	if err := <-c.ended; !errors.Is(err, why) || c.held.Load() != 0 {
		u.t.Errorf("a watch ended with %v, not %v, and holds %d bytes", err, why, c.held.Load())
	}
	var want []client.Change
	for _, change := range u.changes {
		if !c.Previous {
			change.Previous = nil
		}
		if c.After < change.Revision && change.Revision <= c.through && (reference.Spans{c.Span}).Has(change.Key) {
			want = append(want, change)
		}
	}
	if !reflect.DeepEqual(c.got, describe(want)) {
		u.t.Errorf("a watch of %.20q got\n%v\nand not\n%v", c.From, c.got, describe(want))
	}
}

func prefix(text string) client.Feed { return client.Feed{Span: reference.Prefix([]byte(text))} }

func TestWatchersThatComeAndGoAndLagMissNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(labtest.Seed(t), 0))
	prefixes := []string{"", "a", "a/1", "b", "c/", "{x}", "{y}/2"}
	for range 10 {
		synctest.Test(t, func(t *testing.T) {
			u := newUnion(t)
			var callers []*caller
			for range 400 {
				key := func(group string) string { return fmt.Sprint(group, "/", r.IntN(3)) }
				newest := u.write(large[:r.IntN(2)*len(large)], []string{key("a"), key("b"), key("c"), key("{x}"), key("{y}")}[r.IntN(4):][:1+r.IntN(2)]...)
				if r.IntN(10) == 0 {
					f := prefix(prefixes[r.IntN(len(prefixes))])
					f.Previous, f.After = r.IntN(4) == 0, uint64(r.IntN(2))*r.Uint64N(newest+10)
					callers = append(callers, u.watch(f, []time.Duration{0, 0, tick, 5 * tick}[r.IntN(4)]))
				} else if len(callers) > 0 && r.IntN(12) == 0 {
					callers[0].stop()
					u.judge(callers[0], context.Canceled)
					callers = callers[1:]
				}
				time.Sleep(time.Duration(r.Int64N(int64(tick))))
			}
			time.Sleep(5 * time.Minute)
			u.Close()
			for _, c := range callers {
				if u.judge(c, feed.ErrClosed); c.through < u.newest {
					t.Errorf("a watch got to %d of %d", c.through, u.newest)
				}
			}
		})
	}
}

func TestWatchersShareOneSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUnion(t)
		pollsIn := func(ticks int) int64 {
			before := u.polls.Load()
			time.Sleep(time.Duration(ticks) * tick)
			return u.polls.Load() - before
		}
		var callers []*caller
		for i := range 50 {
			f := prefix(fmt.Sprint(i))
			f.After = 1 // so each must catch up first
			u.write(nil, fmt.Sprint(i))
			callers = append(callers, u.watch(f, 0))
		}
		time.Sleep(time.Minute + tick/2)
		u.write(nil, "1")
		if n := pollsIn(100); n != 100 {
			t.Errorf("50 watchers asked %d times in 100 ticks", n)
		}
		for _, c := range callers {
			c.stop()
			u.judge(c, context.Canceled)
		}
		if n := pollsIn(100); n != 0 || u.Watchers() != 0 {
			t.Errorf("%d watchers are left, and asked %d times", u.Watchers(), n)
		}
	})
}

// That it cannot go on shows that the subscription has not kept its changes.
func TestAWatcherThatIsTooFarBehindIsToldSoAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUnion(t)
		slow, quick := u.watch(prefix(""), time.Minute), u.watch(prefix(""), 0)
		for range 100 {
			u.write(large, "k")
			time.Sleep(2 * tick)
		}
		u.mu.Lock()
		u.oldest = u.newest
		u.mu.Unlock()
		u.judge(slow, client.ErrCompacted)
		quick.stop()
		if u.judge(quick, context.Canceled); len(quick.got) != 100 {
			t.Errorf("the quick watcher got %d changes", len(quick.got))
		}
	})
}

func TestAWatchEndsRatherThanSkip(t *testing.T) {
	for why, cause := range map[error]func(*union){
		client.ErrCompacted: func(u *union) { u.oldest = u.newest + 1 }, // as after a recovery
		client.ErrDenied: func(u *union) {
			u.charter = chartertest.Amended(u.charter, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "a/", Read: []string{"c2"}}}})
		},
		feed.ErrCrowded: func(u *union) {
			for i := range 100 {
				u.changes = append(u.changes, client.Change{Record: client.Record{Key: fmt.Append(nil, "a/", i), Value: large, Revision: u.newest + 1}})
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			u := newUnion(t)
			c := u.watch(prefix("a"), 0)
			time.Sleep(5 * tick / 2)
			u.mu.Lock()
			cause(u)
			u.mu.Unlock()
			u.write(nil, "a/x")
			u.judge(c, why)
		})
	}
}
