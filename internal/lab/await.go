package lab

import (
	"context"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

const (
	pollEvery    = 50 * time.Millisecond
	pollPatience = 2 * time.Second  // for every server to give its status
	remindEvery  = 10 * time.Second // of what a long wait is for
)

// Status asks every server for its status now, whatever partition is in force.
func (u *Union) Status(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	return u.observer.Poll(ctx)
}

// Await calls check until it returns nil. It gives up when a process crashes,
// or with the latest complaint when ctx ends.
func (u *Union) Await(ctx context.Context, check func() error) error {
	var complaint error
	for reminded := time.Now(); ; {
		err := check()
		if err == nil {
			return nil
		}
		if complaint == nil || ctx.Err() == nil { // a check cut short says nothing new
			complaint = err
		}
		if err := u.Crashes(); err != nil {
			return err
		}
		if time.Since(reminded) > remindEvery {
			u.log.Info("still waiting", "because", complaint)
			reminded = time.Now()
		}
		if err := Sleep(ctx, pollEvery); err != nil {
			return fmt.Errorf("stopped waiting (%w): %w", err, complaint)
		}
	}
}

// AwaitServing returns once the union is [Directory.Serving].
func (u *Union) AwaitServing(ctx context.Context) error {
	return u.Await(ctx, func() error { return u.Serving(u.Status(ctx)) })
}

// Serving returns nil if every shard has a leader that serves, and every server
// that is not exposed answers and has all its join grants.
func (d *Directory) Serving(status client.Status) error {
	leads := 0
	for _, s := range status.Servers {
		switch {
		case s.State == "exposed":
		case !s.Reachable:
			return fmt.Errorf("%s does not answer", s.Name)
		case s.Waiting > 0:
			return fmt.Errorf("%s lacks join grants for %d shards", s.Name, s.Waiting)
		default:
			leads += s.Leads
		}
	}
	return d.allLed(leads)
}

func (d *Directory) allLed(leads int) error {
	if leads != d.Charter.Shards() {
		return fmt.Errorf("there are %d leaders for %d shards", leads, d.Charter.Shards())
	}
	return nil
}

// awaitGateways returns once each gateway has seen every shard serve.
func (u *Union) awaitGateways(ctx context.Context) error {
	return u.AwaitViews(ctx, func(v View) error {
		leads := 0
		for _, s := range v.Servers {
			if s.State != "exposed" {
				leads += s.Leads
			}
		}
		return u.allLed(leads)
	})
}

// AwaitTrusted returns once every gateway on this host trusts every server.
func (u *Union) AwaitTrusted(ctx context.Context) error {
	return u.AwaitViews(ctx, func(v View) error { return v.Trusts() })
}

// AwaitViews returns once check finds no fault with the view of any gateway on this host.
func (u *Union) AwaitViews(ctx context.Context, check func(View) error) error {
	return u.Await(ctx, func() error { return CheckViews(ctx, u.Manifest().Gateways, check) })
}

// AwaitVacated returns once a server has no seat left.
func (u *Union) AwaitVacated(ctx context.Context, server charter.ID) error {
	return u.Await(ctx, func() error {
		c := u.Current(ctx)
		if shards := c.ShardsOf(server); len(shards) > 0 {
			return fmt.Errorf("%s still holds shards %v", c.Member(server).Name, shards)
		}
		return nil
	})
}

// AwaitHome returns once every seat is where the charter wants it.
func (u *Union) AwaitHome(ctx context.Context) error {
	return u.Await(ctx, func() error {
		c := u.Current(ctx)
		for shard := range charter.Shard(c.Shards()) {
			if c.Seats(shard) != c.Home(shard) {
				return fmt.Errorf("shard %d is held by %v, and belongs with %v", shard, c.Seats(shard), c.Home(shard))
			}
		}
		return nil
	})
}

// Sleep waits for so long, or returns the error of a context that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
