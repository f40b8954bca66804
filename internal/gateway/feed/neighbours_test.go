package feed_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/feed"
)

// A hindrance comes before each request for a batch, and may delay or fail it.
type hindrance func(context.Context, client.Feed) error

// A hindered source takes a tick to find a fresh revision.
type hindered struct {
	*union
	hinder hindrance
}

type hinderedCursor struct {
	*cursor
	hinder hindrance
}

func newHinderedUnion(t *testing.T, hinder hindrance) *union {
	u := newUnion(t)
	u.Hub = feed.NewHub(hindered{u, hinder}, u.charter.Named("c1").ID)
	t.Cleanup(u.Close)
	return u
}

func (h hindered) Watch(ctx context.Context, f client.Feed) (feed.Cursor, error) {
	if f.After == 0 {
		time.Sleep(tick)
	}
	c, err := h.union.Watch(ctx, f)
	return hinderedCursor{c.(*cursor), h.hinder}, err
}

func (c hinderedCursor) Next(ctx context.Context) (*client.Batch, error) {
	if err := c.hinder(ctx, c.Feed); err != nil {
		return nil, err
	}
	return c.cursor.Next(ctx)
}

// stalling gives some feeds no batch.
func stalling(isStalled func(client.Feed) bool) hindrance {
	return func(ctx context.Context, f client.Feed) error {
		if isStalled(f) {
			<-ctx.Done()
		}
		return ctx.Err()
	}
}

func (u *union) resume(text string, after uint64) *caller {
	f := prefix(text)
	f.After = after
	return u.watch(f, 0)
}

// hasAll ends a watch, which must have been given every change.
func (u *union) hasAll(c *caller) {
	u.t.Helper()
	c.stop()
	if u.judge(c, context.Canceled); c.through < u.newest {
		u.t.Errorf("the watch is silent: it has got to revision %d of %d", c.through, u.newest)
	}
}

// H2093
func TestWatchersOfTheFutureHoldUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const future = 1 << 40
		u := newHinderedUnion(t, stalling(func(f client.Feed) bool { return f.After == future }))
		u.write(nil, "b")
		for range 8 {
			u.resume("a", future)
		}
		time.Sleep(time.Second)
		behind := u.resume("b", 1)
		time.Sleep(time.Second)
		u.hasAll(behind)
	})
}

// H2094
func TestNewcomersOnRisingKeysHoldUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUnion(t)
		first := u.watch(prefix("acct/"), 0)
		time.Sleep(time.Second + tick/2)
		newest := u.write(nil, "acct/1")
		for i := range 40 {
			u.resume(fmt.Sprintf("order/%03d/", i), newest)
			time.Sleep(tick / 4)
		}
		u.hasAll(first)
	})
}

// H2097
func TestAWatchOutlastsOthersReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRoom atomic.Bool
		u := newHinderedUnion(t, func(context.Context, client.Feed) error {
			if hasRoom.Load() {
				return nil
			}
			return client.ErrOverloaded
		})
		c := u.resume("a", 1)
		u.write(nil, "a")
		time.Sleep(5 * time.Second)
		hasRoom.Store(true)
		time.Sleep(2 * time.Second)
		u.hasAll(c)
	})
}

// H2095
func TestNoWatchOfATagNeedsAnotherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u *union
		u = newHinderedUnion(t, stalling(func(f client.Feed) bool { return len(f.Shards(u.Charter())) > 1 }))
		var last *caller
		for i := range 80 {
			last = u.resume(fmt.Sprintf("{%d}", i), 1)
		}
		time.Sleep(time.Second)
		u.write(nil, "{79}")
		time.Sleep(30 * time.Second)
		u.hasAll(last)
	})
}

const lockedKey = "{desk}/cash"

// newCrowdedUnionWithALock has so many tags watched that further watchers share their shard's subscription. No feed with lockedKey gets a batch.
func newCrowdedUnionWithALock(t *testing.T) *union {
	u := newHinderedUnion(t, stalling(func(f client.Feed) bool { return f.From <= lockedKey && lockedKey < f.To }))
	for i := range 64 {
		u.resume(fmt.Sprintf("{%d}", i), 1)
	}
	return u
}

// H2015. A transaction with a stopped shard has locked one key, whose watchers share their shard's subscription with another.
func TestALockedKeyHoldsUpNoOtherWatchOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newCrowdedUnionWithALock(t)
		for range 8 {
			u.resume(lockedKey, 1)
		}
		free := u.resume("{desk}/trades/", 1)
		time.Sleep(time.Second)
		u.write(nil, "{desk}/trades/1")
		time.Sleep(10 * time.Second)
		u.hasAll(free)
	})
}

// H3341. The subscription has passed the revision from which the locked key's watchers resume, and many changes follow.
func TestLockedWatchersThatAreBehindHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newCrowdedUnionWithALock(t)
		u.write(nil, "{desk}/trades/1")
		free := u.resume("{desk}/trades/", 1)
		time.Sleep(time.Second)
		for range 4 {
			u.resume(lockedKey, 1)
		}
		for range 200 {
			u.write(nil, "{desk}/trades/1")
		}
		time.Sleep(30 * time.Second)
		u.hasAll(free)
	})
}
