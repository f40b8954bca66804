package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
)

// An Audit is the result, or the progress so far, of replaying a server's
// retained log for one shard.
type Audit struct {
	// Verdict is "clean", "proof" or "open", and empty until the audit ends. It is "none" if
	// nothing could be replayed, or not the receipt's own entry, because that history is gone.
	Verdict string
	File    []byte // the proof, or the open challenge
	Server  string
	Shard   charter.Shard

	Segments, Entries int
	Released          bool // older history was released by its witnesses, and dropped
	Compared          bool // both resident witnesses found the receipt on the chain that they audited
	Lost              bool // the server admits losing part of the log
}

// AuditReceipt audits the log that a receipt comes from, up to that receipt, and
// has the receipt compared by the shard's witnesses. It needs no state. progress
// may be nil, and must be quick.
func (c *Client) AuditReceipt(ctx context.Context, receiptFile []byte, progress func(Audit)) (*Audit, error) {
	receipt, err := decode[*evidence.Receipt](c, receiptFile)
	if err != nil {
		return nil, err
	}
	if _, err := receipt.Check(c.loop.Checker); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return c.audit(ctx, receipt.Authenticator, receipt, nil, progress)
}

// catchUpFor is how long CatchUp waits for servers that know another charter.
const catchUpFor = 2 * time.Second

// CatchUp learns from the servers whatever amendments and moves the client's charter
// lacks, as an audit needs them all. It gives up on any server after a few seconds.
func (c *Client) CatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpFor)
	defer cancel()
	_ = c.await(ctx, func() { c.session.Refresh() }, func() bool {
		known := c.Charter()
		return c.session.Refreshed() && !slices.ContainsFunc(known.Servers(), func(id charter.ID) bool {
			status, _, reachable := c.session.StatusOf(id)
			return reachable && status.Summary.Charter != known.Digest()
		})
	})
}

// AuditShard audits all that a server retains of a shard that it holds or has held.
func (c *Client) AuditShard(ctx context.Context, server string, shard charter.Shard, progress func(Audit)) (*Audit, error) {
	id, err := c.holder(server, shard)
	if err != nil {
		return nil, err
	}
	head, _, err := c.heads(ctx, id, shard)
	if err != nil {
		return nil, err
	}
	return c.audit(ctx, head, nil, nil, progress)
}

// holder returns the server of that name, if it holds or has held the shard.
func (c *Client) holder(server string, shard charter.Shard) (charter.ID, error) {
	m := c.Charter().Named(server)
	if m == nil || !m.Server {
		return 0, fmt.Errorf("%w: the charter has no server %q", ErrInvalid, server)
	}
	if _, holds := c.Charter().Held(shard, m.ID); !holds {
		held := c.Charter().ShardsOf(m.ID)
		return 0, fmt.Errorf("%w: %s does not hold shard %d; it holds %d shards, such as %v", ErrInvalid, server, shard, len(held), held[:min(len(held), 8)])
	}
	return m.ID, nil
}

// heads asks a server and its residents for its latest authenticator, and gives those
// that are silent a second. It returns the server's own or else a witness's, and
// also what each of the three showed.
func (c *Client) heads(ctx context.Context, server charter.ID, shard charter.Shard) (chain.Authenticator, map[charter.ID]chain.Authenticator, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*c.Charter().Limits().Patience)
	defer cancel()
	var head chain.Authenticator
	var askAt time.Duration
	shown := map[charter.ID]chain.Authenticator{}
	err := c.await(ctx, func() {}, func() bool {
		residents := c.Charter().Residents(shard, server)
		seats := [...]charter.ID{server, residents[0], residents[1]}
		for _, id := range seats {
			if a := c.session.TakeHead(id, server, shard); a != nil {
				if shown[id] = *a; id == server || len(shown) == 1 {
					head = *a
				}
			}
		}
		if c.loop.Now() < askAt || len(shown) > 0 {
			return len(shown) == len(seats) || c.loop.Now() >= askAt
		}
		for _, id := range seats {
			c.session.AskHead(id, server, shard)
		}
		askAt = c.loop.Now() + time.Second
		return false
	})
	if err != nil {
		return head, nil, fmt.Errorf("neither %s nor its witnesses gave an authenticator to start from: %w", c.Charter().Member(server).Name, err)
	}
	return head, shown, nil
}

// audit runs an audit up to target, until it ends in a clean bill, a proof, an overdue
// challenge or no verdict.
func (c *Client) audit(ctx context.Context, target chain.Authenticator, receipt *evidence.Receipt, inspect func(*evidence.Replay) evidence.Proof, progress func(Audit)) (*Audit, error) {
	server := target.Stream.Server
	report := Audit{Server: c.Charter().Member(server).Name, Shard: target.Stream.Shard}
	var run *dispute.Audit
	var began time.Duration
	var missed int
	begin := func() {
		if missed = c.session.Missed(); receipt != nil {
			c.session.Hold(receipt)
		}
		began = c.loop.Now() // after the receipt's arrival, or the verdict would not wait for it
		run = dispute.StartAudit(c.session.Disputes(), target, func() {
			if run != nil {
				report.Segments, report.Entries, report.Released, report.Lost = run.Segments, run.Entries, run.Released, run.Lost
			}
			if progress != nil {
				progress(report)
			}
		})
		run.Inspect = inspect
	}
	err := c.await(ctx, begin, func() bool {
		disputes := c.session.Disputes()
		switch open := disputes.Overdue(run.Waiting); {
		case disputes.State(server) == dispute.Exposed:
			report.Verdict, report.File = "proof", c.encode(disputes.Proof(server))
		case open != nil:
			report.Verdict, report.File = "open", c.encode(open)
		case !run.Done:
		case run.Entries == 0, receipt != nil && !run.TargetReplayed:
			report.Verdict = "none"
		case receipt == nil || !c.session.Awaits(began):
			report.Verdict, report.Compared = "clean", receipt != nil && c.session.Missed() == missed
		case c.loop.Now()-began > 4*c.Charter().Limits().Patience: // a witness may be away
			report.Verdict = "clean"
		}
		return report.Verdict != ""
	})
	c.call(func() {
		if run != nil {
			run.Stop()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("the audit did not finish: %w", err)
	}
	return &report, nil
}
