package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// Proposals returns the pending amendments that firms have left with the councillors, each with all the signatures that are known for it.
// Those are genuine, but the changes may be invalid: see [charter.Charter.Preview].
func (c *Client) Proposals(ctx context.Context) ([]*charter.Amendment, error) {
	return c.Propose(ctx, nil)
}

// Propose leaves with the councillors an amendment that this client's firm has signed, as [charter.Amendment.Encode] returns it, in place
// of that firm's last. It returns what [Client.Proposals] then would. Neither may be called while the other is under way.
func (c *Client) Propose(ctx context.Context, signed []byte) (list []*charter.Amendment, err error) {
	c.CatchUp(ctx)
	live, keepers := c.Charter(), 0
	for _, answer := range c.askApprovals(ctx, signed) {
		keeps := signed == nil
		for _, firm := range slices.Sorted(maps.Keys(answer)) {
			keeps = keeps || bytes.Equal(answer[firm], signed)
			if a, err := live.ApprovalOf(firm, answer[firm]); err == nil {
				list = gather(live, list, a)
			}
		}
		if keeps {
			keepers++
		}
	}
	if keepers < live.Quorum() {
		return nil, fmt.Errorf("%w: only %d of the %d councillors that it takes have done as asked: see `ledgerwatch status`, and try again", ErrRefused, keepers, live.Quorum())
	}
	return list, nil
}

// gather adds an amendment to a list, or else its signatures to the one that is there.
func gather(c *charter.Charter, list []*charter.Amendment, a *charter.Amendment) []*charter.Amendment {
	leaf := c.Leaf(a)
	i := slices.IndexFunc(list, func(other *charter.Amendment) bool { return c.Leaf(other) == leaf })
	if i < 0 {
		return append(list, a)
	}
	maps.Copy(list[i].Signatures, a.Signatures)
	return list
}

// askApprovals gives up on any councillor after a few seconds.
func (c *Client) askApprovals(ctx context.Context, own []byte) (answers []map[charter.Firm][]byte) {
	ctx, cancel := context.WithTimeout(ctx, catchUpFor)
	defer cancel()
	var dueAt time.Duration
	_ = c.await(ctx, c.session.ForgetApprovals, func() bool {
		if c.loop.Now() >= dueAt {
			dueAt = c.loop.Now() + 4*publishEvery
			c.session.AskApprovals(own)
		}
		given, awaited := c.session.Approvals()
		return awaited == 0 && len(given) >= c.Charter().Quorum()
	})
	c.call(func() {
		answers, _ = c.session.Approvals()
		c.session.ForgetApprovals()
	})
	return answers
}
