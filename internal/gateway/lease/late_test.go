package lease

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
)

// overloaded is a store that can be listed, and in which every write runs out of time.
type overloaded struct {
	store
	union   *charter.Charter
	terms   []client.Record
	deletes atomic.Int32
	watches atomic.Int32
}

func (o *overloaded) Charter() *charter.Charter { return o.union }

func (o *overloaded) Range(context.Context, client.Range) (*client.Listing, error) {
	return &client.Listing{Records: o.terms}, nil
}

func (o *overloaded) Watch(context.Context, client.Feed) (*client.Watcher, error) {
	o.watches.Add(1)
	return nil, client.ErrOverloaded
}

func (o *overloaded) Do(ctx context.Context, op client.Op) (*client.Result, error) {
	if op.Kind == client.Delete {
		o.deletes.Add(1)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// withANotice returns the book of a firm that has no lease, and one notice.
func withANotice() (*Book, *overloaded, Expiry) {
	union, _ := chartertest.New(4, 4, 1, 1)
	o, began := &overloaded{union: union}, time.Now()
	b := &Book{client: o, self: union.Named("c1"), terms: union.LeasesOf(0) + "term/", wake: make(chan struct{}, 1), timer: func() time.Duration { return time.Since(began) }}
	o.terms = []client.Record{record([]byte(b.terms+noticeInfix+"9"), noticeOf(map[ID]uint64{1: 1}))}
	return b, o, Expiry{Logger: slog.New(slog.DiscardHandler)}
}

func record(key, value []byte) (r client.Record) {
	r.Key, r.Value, r.Revision, r.Version = key, value, 7, 1
	return r
}

func TestANewLeaseIsFollowedWhileAnOldNoticeIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, o, e := withANotice()
		go b.Expire(t.Context(), e)
		b.rouse()
		if synctest.Wait(); o.deletes.Load() != 1 {
			t.Fatalf("one notice has got %d deletes", o.deletes.Load())
		}
		o.terms = append(o.terms, record(keyOf(b.terms, 2), []byte("2")))
		b.rouse()
		if synctest.Wait(); o.watches.Load() != 1 {
			t.Error("the new lease is not followed while the delete waits")
		}
	})
}

// A gateway whose listings are slow makes no other, and its watch tells of each notice only once.
func TestANoticeIsDeletedAgainIfThatHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, o, e := withANotice()
		b.take(o.terms, 7, true)
		for range 2 {
			b.dropNotices(t.Context(), e)
			b.dropNotices(t.Context(), e) // as at the next batch, while the delete waits
			b.expiring.Wait()
		}
		if o.deletes.Load() != 2 {
			t.Errorf("the notice has got %d deletes in two rounds", o.deletes.Load())
		}
	})
}

// notetaker is a store that only takes notices.
type notetaker struct {
	store
	notices chan []byte
}

func (n notetaker) Do(_ context.Context, op client.Op) (*client.Result, error) {
	n.notices <- op.Value
	return &client.Result{}, nil
}

// Another gateway has granted the lease, and this one lists the leases only every few seconds.
func TestALateRenewalOfAnUnlistedLeaseIsNamedInANotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _, e := withANotice()
		n := notetaker{notices: make(chan []byte, 100)}
		b.client = n
		go b.tellOfLate(t.Context(), e)
		defer b.Hold(5)(false)
		select {
		case notice := <-n.notices:
			if !bytes.Equal(notice, noticeOf(map[ID]uint64{5: 0})) {
				t.Errorf("the notice is %x", notice)
			}
		case <-time.After(MinTerm * time.Second / 2):
			t.Fatal("half of the shortest term has passed with no notice")
		}
		if len(b.wake) == 0 {
			t.Error("the gateway does not list the leases, and so could not stamp this one at the quota")
		}
	})
}
