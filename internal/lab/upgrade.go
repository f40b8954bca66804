package lab

import (
	"context"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// upgrade switches the union to the newest rules, unless it has them, and returns once it serves under them.
func (u *Union) upgrade(ctx context.Context) error {
	if u.Charter.Rules() == reference.NewestRules {
		return nil
	}
	if u.Current(ctx).Rules() < reference.NewestRules {
		err := u.Amend(ctx, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(reference.NewestRules)})
		if err != nil && u.Current(ctx).Rules() < reference.NewestRules { // another host's lab may have been first
			return fmt.Errorf("cannot switch to rules %d: %w", reference.NewestRules, err)
		}
	}
	u.Charter = u.observer.Charter()
	if err := replaceFile(u.CharterFile(), u.Charter.File(), 0o644); err != nil {
		return err
	}
	return u.AwaitUpgraded(ctx)
}

// AwaitUpgraded returns once every gateway on this host has the newest rules, and every shard serves.
func (u *Union) AwaitUpgraded(ctx context.Context) error {
	if err := u.AwaitViews(ctx, func(v View) error { return reference.Serves(v.Rules) }); err != nil {
		return err
	}
	return u.AwaitServing(ctx)
}

// isAbsent reports whether a firm has processes on this host, and none of them has been started.
func (u *Union) isAbsent(firm string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := slices.DeleteFunc(u.nodes(), func(n *node) bool { return n.firm != firm })
	return len(own) > 0 && len(launched(own)) == 0
}
