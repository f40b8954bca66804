package rehearse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
)

type recovery struct{ rehearsal }

// Recover has two members of a shard lose their disks at once, and then two vanish for good. Calls fail meanwhile, but no write may be lost.
func Recover(ctx context.Context, o Options) error {
	r := &recovery{rehearsal{Options: o, hasOutage: true}}
	return r.play(ctx, lab.Config{}, []step{
		{"A server is backed up.", func(ctx context.Context) error { return r.backUp(ctx, r.victims()[0]) }},
		{"It and a peer lose their disks at once. The firms sign what status asks for.", r.loseDisks},
		{"Both are destroyed, and never return. The firms recover their shards, and evict them.", r.loseServers},
	})
}

func (r *recovery) victims() []string {
	home := r.Charter.Home(0)
	return []string{r.Charter.Called(home[0]), r.Charter.Called(home[1])}
}

// destroy freezes the victims first, so that neither can help to replace the other.
func (r *recovery) destroy() error {
	v := r.victims()
	return errors.Join(r.Pause(v[0]), r.Pause(v[1]), r.Wipe(v[0]), r.Wipe(v[1]))
}

func (r *recovery) loseDisks(ctx context.Context) error {
	v := r.victims()
	r.trial.DisksLost = v
	r.say("   %s starts from its backup, and %s from nothing.", v[0], v[1])
	if err := errors.Join(r.destroy(), os.Rename(r.copyOf(v[0]), r.DataDir(v[0])), r.StartAll(v)); err != nil {
		return err
	}
	return r.follow(ctx, "status", "--gateway", r.Manifest().Gateways[0].HTTP)
}

func (r *recovery) loseServers(ctx context.Context) error {
	r.trial.Excused = r.victims()
	if err := r.destroy(); err != nil {
		return err
	}
	return r.follow(ctx, r.as("f1", "disks", "--gone", strings.Join(r.victims(), ","))...)
}

// follow has the firms sign the amendment that a command asks for, once that covers every shard of the two victims.
func (r *recovery) follow(ctx context.Context, args ...string) error {
	var advice gateway.Status
	err := r.Await(ctx, func() error {
		said, err := r.command(ctx, append(args, "--json")...)
		if err == nil {
			err = json.Unmarshal([]byte(said), &advice)
		}
		home := r.Charter.Home(0)
		for _, h := range r.Status(ctx).Shards {
			hasBoth := slices.Contains(h.Members[:], home[0]) && slices.Contains(h.Members[:], home[1])
			if err == nil && hasBoth && !strings.Contains(advice.Amendment, fmt.Sprintf(" %d/%d/", h.Shard, h.Epoch)) {
				return fmt.Errorf("shard %d has lost two members, and the advice is %q", h.Shard, advice.Amendment)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.amend(ctx, "f1 f2 f3 f4", advice.Amendment)
}
