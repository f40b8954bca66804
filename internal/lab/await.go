package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

const (
	pollEvery    = 50 * time.Millisecond
	pollPatience = 2 * time.Second  // for every server to give its status
	remindEvery  = 10 * time.Second // of what a long wait is for
)

// Status asks every server and councillor for its status now, whatever partition is in force.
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

// AwaitServing returns once the union is [Serving], but for the firms that are absent.
func (u *Union) AwaitServing(ctx context.Context) error {
	return u.Await(ctx, func() error {
		status := u.Status(ctx)
		status.Servers = slices.DeleteFunc(status.Servers, func(s client.ServerStatus) bool { return u.isAbsent(s.Firm) })
		status.Councillors = slices.DeleteFunc(status.Councillors, func(s client.CouncillorStatus) bool { return u.isAbsent(s.Firm) })
		return Serving(u.observer.Charter(), status)
	})
}

// Serving returns nil if every shard serves, every server that is not evicted answers and has started, and every councillor votes.
func Serving(c *charter.Charter, status client.Status) error {
	for _, s := range status.Councillors {
		if !s.Voting {
			return fmt.Errorf("%s does not vote", s.Name)
		}
	}
	for _, s := range status.Servers {
		switch m := c.Member(s.ID); {
		case m != nil && m.Standing == charter.Evicted:
		case !s.Reachable:
			return fmt.Errorf("%s does not answer", s.Name)
		case s.Starting:
			return fmt.Errorf("%s is still starting", s.Name)
		}
	}
	if stopped := status.Stopped(); len(stopped) > 0 {
		return fmt.Errorf("%d shards do not serve, such as shard %d: %s", len(stopped), stopped[0].Shard, stopped[0].Reason)
	}
	return nil
}

// AtHome returns nil if every shard serves, with the servers and the leader that the charter gives it, all of them full.
func AtHome(status client.Status) error {
	for _, s := range status.Shards {
		switch {
		case !s.Serving:
			return fmt.Errorf("shard %d does not serve: %s", s.Shard, s.Reason)
		case !s.AtHome:
			return fmt.Errorf("shard %d is held by %v, which is not its home", s.Shard, s.Members)
		case len(s.StandIns)+len(s.Filling) > 0:
			return fmt.Errorf("in shard %d, %v lack the records and %v are filling", s.Shard, s.StandIns, s.Filling)
		}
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
		if leads != u.Charter.Shards() {
			return fmt.Errorf("%d of %d shards serve", leads, u.Charter.Shards())
		}
		return nil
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
		for _, s := range u.Status(ctx).Servers {
			if s.ID == server && s.Seats > 0 {
				return fmt.Errorf("%s still has a seat in %d shards", s.Name, s.Seats)
			}
		}
		return nil
	})
}

// AwaitHome returns once the union is [AtHome].
func (u *Union) AwaitHome(ctx context.Context) error {
	return u.Await(ctx, func() error { return AtHome(u.Status(ctx)) })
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
