package client

import (
	"context"
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A Fence keeps keys from being created in some spans, for a few seconds. So a listing at its Revision has all that a transaction must delete
// to leave them empty, if that transaction has passed through the fence's Guard.
type Fence = session.Fence

// ErrFenceEnded is the ErrRefused of a fence that has ended before it was raised everywhere, or before its transaction was made.
var ErrFenceEnded = session.ErrFenceEnded

// RaiseFence raises one on each shard of some spans. The client needs the right to write all of them.
func (c *Client) RaiseFence(ctx context.Context, spans ...reference.Span) (*Fence, error) {
	life, cancel := context.WithTimeout(ctx, reference.MaxFenceLife)
	defer cancel()
	f, err := read(life, c, DefaultTimeout, func(timeout time.Duration, done func(*Fence, error)) func() {
		return c.session.RaiseFence(spans, timeout, done)
	})
	if err != nil && life.Err() != nil && ctx.Err() == nil {
		return nil, ErrFenceEnded
	}
	return f, err
}

// liftingPatience bounds how long LiftFence waits for a shard.
const liftingPatience = 250 * time.Millisecond

// LiftFence ends a fence early, given the revision of its transaction, or 0 if that has had no effect. If the outcome is unknown, leave the fence to end by itself.
func (c *Client) LiftFence(f *Fence, revision uint64) {
	_, _ = read(context.Background(), c, liftingPatience, func(timeout time.Duration, done func(*Fence, error)) func() { // a failure costs only time
		return c.session.LiftFence(f, revision, timeout, done)
	})
}
