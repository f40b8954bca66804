package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/client"
)

// watcherBytes is what a watcher counts for, beside the batch that it is being given.
const watcherBytes = 16 << 10

// A watcher for which the source has no room asks again after turnPause, and ends after turnPatience.
const turnPause, turnPatience = 100 * time.Millisecond, 30 * time.Second

var errEmpty = fmt.Errorf("%w: the range of keys is empty", client.ErrInvalid)

// An Account is a caller's share of the gateway's memory.
type Account interface {
	Hold(bytes int) (release func(), hasRoom bool)
}

// A watcher is one caller's place in a feed.
type watcher struct {
	*subscription
	feed      client.Feed // as it was asked for
	through   uint64      // the revision through which it has been given all
	own       Cursor      // stands there too, or is nil
	isAlone   bool        // its last batch came past a stalled subscription
	vainTries int         // in a row, at catching up
}

// Watch gives a feed's batches to deliver, in order, until that fails or ctx ends, and returns why. No batch splits a revision.
// The first is empty, comes within patience, and says where the watch begins. Later empty ones show progress.
func (h *Hub) Watch(ctx context.Context, f client.Feed, account Account, patience time.Duration, deliver func(client.Batch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(h.ctx, func() { cancel(ErrClosed) })()
	if f.From >= f.To {
		return errEmpty
	}
	release, hasRoom := account.Hold(watcherBytes)
	if !hasRoom {
		return ErrCrowded
	}
	defer release()
	w, err := h.begin(ctx, f, patience)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer h.leave(w.subscription, w)
	for b := (&client.Batch{Through: w.through}); err == nil; {
		if err = give(b, account, deliver); err == nil {
			b, err = w.next(ctx)
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// begin asks the source where a feed begins, and whether it may be read. Only that knows a fresh revision.
func (h *Hub) begin(ctx context.Context, f client.Feed, patience time.Duration) (*watcher, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	own, err := inTurn(ctx, func() (Cursor, error) { return h.source.Watch(ctx, f) })
	if err != nil {
		return nil, err
	}
	w := &watcher{feed: f, through: own.Through(), own: own}
	w.subscription, err = h.join(w)
	return w, err
}

func give(b *client.Batch, account Account, deliver func(client.Batch) error) error {
	if size := sizeOf(b.Changes); size > 0 {
		release, hasRoom := account.Hold(size)
		if !hasRoom {
			return ErrCrowded
		}
		defer release()
	}
	for _, piece := range pieces(b) {
		if err := deliver(piece); err != nil {
			return err
		}
	}
	return nil
}

func (w *watcher) next(ctx context.Context) (b *client.Batch, err error) {
	rest := w.feed
	rest.After = w.through
	for b == nil {
		patience := stalledAfter
		if w.isAlone {
			patience, w.isAlone = turnPause, false
		}
		switch kept, isStalled := w.await(ctx, w.through, patience); {
		case ctx.Err() != nil:
			err = ctx.Err()
		case isStalled:
			b, err = w.tryAlone(ctx, rest)
			w.isAlone = b != nil
		case kept != nil && kept.serves(rest):
			b, w.own = kept.only(rest), nil
		default:
			b, err = w.catchUpIfBehind(ctx, rest)
		}
		if err != nil {
			return nil, err
		}
	}
	w.through = b.Through
	return b, nil
}

// catchUpIfBehind returns no batch if the watcher turns out to be ahead of a subscription that was only beginning.
// It may be waiting for the future, and must not keep a place meanwhile.
func (w *watcher) catchUpIfBehind(ctx context.Context, rest client.Feed) (*client.Batch, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if w.awaitPlace(ctx) <= rest.After {
			cancel()
		}
	}()
	b, err := inTurn(ctx, func() (*client.Batch, error) { return w.catchUp(ctx, rest) })
	if ctx.Err() != nil {
		err = nil
	}
	return b, err
}

// inTurn asks again while the source has no room, since it is other callers who have filled it.
func inTurn[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(turnPause) {
		answer, err := ask()
		if !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil || time.Since(began) > turnPatience {
			return answer, err
		}
	}
}

// catchUp may return no batch where watchers of other keys share the places, since this one's may be locked. A slow batch gets more time at each try.
func (w *watcher) catchUp(ctx context.Context, rest client.Feed) (*client.Batch, error) {
	if w.isOfShard() {
		return w.tryAlone(ctx, rest)
	}
	if err := w.catchingUp.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.catchingUp.Release(1)
	return w.askSource(ctx, rest)
}

// tryAlone returns no batch if the watcher's own keys are held up too.
func (w *watcher) tryAlone(ctx context.Context, rest client.Feed) (*client.Batch, error) {
	places := w.catchingUp
	if w.vainTries > 0 {
		places = w.retrying
	}
	if err := places.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer places.Release(1)
	ctx, cancel := context.WithTimeout(ctx, aloneFor<<min(w.vainTries, 3))
	defer cancel()
	b, err := w.askSource(ctx, rest)
	switch deadline, _ := ctx.Deadline(); {
	case b != nil:
		w.vainTries = 0
	case time.Until(deadline) < turnPause: // the source may give up just before
		w.vainTries, err = w.vainTries+1, nil
	case errors.Is(err, client.ErrOverloaded):
		time.Sleep(turnPause)
		err = nil
	}
	return b, err
}

func (w *watcher) askSource(ctx context.Context, rest client.Feed) (*client.Batch, error) {
	if w.own == nil {
		own, err := w.hub.source.Watch(ctx, rest)
		if err != nil {
			return nil, err
		}
		w.own = own
	}
	return w.own.Next(ctx)
}
