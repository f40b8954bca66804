package lab

import (
	"context"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// upgrade switches the union to some rules, unless it has them, and returns once it serves under them.
func (u *Union) upgrade(ctx context.Context, rules int) error {
	if u.Charter.Rules() >= rules {
		return nil
	}
	if u.Current(ctx).Rules() < rules {
		err := u.Amend(ctx, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(rules)})
		if err != nil && u.Current(ctx).Rules() < rules { // another host's lab may have been first
			return fmt.Errorf("cannot switch to rules %d: %w", rules, err)
		}
	}
	u.Charter = u.observer.Charter()
	if err := replaceFile(u.CharterFile(), u.Charter.File(), 0o644); err != nil {
		return err
	}
	return u.AwaitUpgraded(ctx)
}

// AwaitUpgraded returns once every gateway on this host has the union's rules, and every shard serves.
func (u *Union) AwaitUpgraded(ctx context.Context) error {
	rules := u.Current(ctx).Rules()
	hasRules := func(v View) error {
		if v.Rules < rules {
			return fmt.Errorf("a gateway still goes by rules %d", v.Rules)
		}
		return reference.Serves(v.Rules)
	}
	if err := u.AwaitViews(ctx, hasRules); err != nil {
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
