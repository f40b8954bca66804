package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/internal/session"
)

// withWaivers is for a transaction that has met the mark of an earlier payment. A record that was deleted on purpose may be used again,
// and its history then reaches beyond that payment. So this says how far each record's does, and reports whether any has one.
func (c *Client) withWaivers(txn Txn, deadline time.Time) (waived Txn, hasAny bool) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	records := txn.Records()
	newest := make([]uint64, len(records))
	var reading errgroup.Group
	for i, record := range records {
		reading.Go(func() error {
			r, err := c.Do(ctx, Op{Kind: Get, Key: record, Heads: true})
			if err == nil {
				newest[i] = r.Heads.OfKey.Revision
			}
			return err
		})
	}
	_ = reading.Wait() // a record that cannot be read gets no waiver
	for i, record := range records {
		if newest[i] != 0 {
			txn, hasAny = session.Waiving(txn, record, newest[i]), true
		}
	}
	return txn, hasAny
}
