package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// versionsWait is how long one replica may take over one ask, before the next is tried.
const versionsWait = 2 * time.Second

// HistoryOptions adjust [Client.History]. The zero value asks for the first page, as long as can be.
type HistoryOptions struct {
	From  replica.Link // for a later page: what Next returned for the page before
	Limit int          // on its versions; at most [evidence.MaxPage]
	// Confirm waits until the read of the history's head is confirmed, as [Client.ConfirmResults] does.
	// No fork can then undo the history. It is off by default, as it takes about two seconds and all three replicas. Turn it on for a
	// history that will be relied on as evidence (journal/keeping-receipts.md).
	Confirm bool
}

// ErrNotKept says that no replica which answers has a version. It has expired, or is still being fetched.
var ErrNotKept = errors.New("no replica that answers keeps that version")

// History returns a page of a key's versions, newest first, deletes included. [evidence.File] makes
// it a file that anyone can check. A page ends early only where no replica that answers has the next version.
func (c *Client) History(ctx context.Context, key []byte, options HistoryOptions) (*evidence.History, error) {
	read, page, from := Op{Kind: Get, Key: key, Heads: true}, new(evidence.History), options.From
	if err := read.Check(); err != nil {
		return nil, err
	}
	if options.Limit <= 0 || options.Limit > evidence.MaxPage {
		options.Limit = evidence.MaxPage
	}
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	result, err := c.Do(ctx, read) // for a later page too, which the same access rules govern
	if err == nil && options.Confirm {
		if err = c.ConfirmResults(ctx, result); err != nil {
			err = fmt.Errorf("%w: the history was read, but not confirmed: %w", ErrRefused, err)
		}
	}
	if err != nil {
		return nil, err
	}
	if from == (replica.Link{}) {
		page.Receipt, from = result.Signed(), result.Heads.OfKey
	}
	for shard := c.Charter().ShardOf(wire.Sum(key)); from.Revision != 0; {
		if page.Versions, err = c.Versions(ctx, shard, from, replica.AlongKey, 0, options.Limit); err != nil {
			return nil, err
		}
		switch {
		case len(page.Versions) > 0 && !bytes.Equal(page.Versions[0].Write.Key, key):
			return nil, fmt.Errorf("%w: the page that was asked for is of another key", ErrInvalid)
		case slices.ContainsFunc(page.Versions, func(v *replica.Version) bool { return c.Charter().Member(v.Write.Client) == nil }):
			return nil, fmt.Errorf("%w: a writer is named by an amendment that this client has yet to hear of", ErrRefused)
		case len(page.Versions) > 0:
			return page, nil
		case page.Receipt == nil:
			return nil, ErrNotKept
		}
		select { // A newest version never expires, but a follower may not have committed it yet.
		case <-ctx.Done():
		case <-time.After(5 * session.TickEvery):
		}
	}
	return page, nil
}

// Versions returns up to limit versions of a shard that are above a revision, from a link back along
// a chain. Each has the hash that the link before it names; [evidence.CheckVersions] also checks the
// writers' signatures. The list ends early only where no replica that answers has the next, nor a server that has lately left.
func (c *Client) Versions(ctx context.Context, shard charter.Shard, from replica.Link, along replica.Along, above uint64, limit int) ([]*replica.Version, error) {
	ask := &frame.VersionsAsk{Shard: shard, From: from, Along: along, Above: above}
	list, err := c.followVersions(ctx, c.holders(shard), ask, limit)
	if err != nil {
		return nil, err
	} else if len(list) >= limit || ask.From.Revision <= above {
		return list, nil
	}
	// A server that has left keeps what it could not hand over. It may well be gone, and that must cost little time.
	wait := versionsWait + versionsWait/2
	if deadline, bounded := ctx.Deadline(); bounded {
		wait = min(wait, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var former []charter.ID
	c.call(func() { former = c.session.FormerHolders(shard) })
	older, _ := c.followVersions(ctx, former, ask, limit-len(list))
	return append(list, older...), nil
}

// versionsAt is [Client.Versions] of only some servers, and only of the branch that each follows.
func (c *Client) versionsAt(ctx context.Context, holders []charter.ID, shard charter.Shard, from replica.Link, along replica.Along, above uint64, limit int) ([]*replica.Version, error) {
	return c.followVersions(ctx, holders, &frame.VersionsAsk{Shard: shard, From: from, Along: along, Above: above, OwnBranch: true}, limit)
}

// followVersions takes up to limit versions from some servers, and moves the ask on past them. After an error it returns those that it has.
func (c *Client) followVersions(ctx context.Context, holders []charter.ID, next *frame.VersionsAsk, limit int) (list []*replica.Version, err error) {
	// A replica is asked until it gives less than it could. Then the next has its turn.
	for turn, inVain := 0, 0; len(list) < limit && next.From.Revision > next.Above && inVain < len(holders); {
		turn %= len(holders)
		wanted := min(limit-len(list), frame.MaxVersions)
		ask := *next
		ask.Limit = uint64(wanted)
		answer, err := c.askVersions(ctx, holders[turn], func(id uint64) frame.Frame { ask.ID = id; return &ask })
		if err != nil {
			return list, err
		}
		if answer == nil {
			holders, inVain = slices.Delete(holders, turn, turn+1), 0
			continue
		}
		var found []*replica.Version
		if found, next.From = answer.Follow(ask.From, ask.Along, ask.Above, wanted); len(found) > 0 {
			list, inVain = append(list, found...), 0
		} else {
			inVain++
		}
		if len(found) < wanted {
			turn++
		}
	}
	if len(holders) == 0 {
		return list, fmt.Errorf("%w: no server of shard %d answers", ErrRefused, next.Shard)
	}
	return list, nil
}

// holders returns a shard's servers that are not shunned, the likeliest to answer first.
func (c *Client) holders(shard charter.Shard) (list []charter.ID) {
	c.call(func() { list = c.session.Holders(shard) })
	return list
}

// askVersions returns a server's answer, or nil if it gives none in time.
func (c *Client) askVersions(ctx context.Context, server charter.ID, ask func(id uint64) frame.Frame) (*frame.Versions, error) {
	answers := make(chan *frame.Versions, 1)
	var forget func()
	if !c.call(func() { forget = c.session.AskVersions(server, ask, func(f *frame.Versions) { answers <- f }) }) {
		return nil, errClosed
	}
	select {
	case answer := <-answers:
		return answer, nil
	case <-time.After(versionsWait):
	case <-ctx.Done():
	}
	if c.call(forget); ctx.Err() != nil {
		return nil, fmt.Errorf("%w: the versions did not come in time: %w", ErrRefused, ctx.Err())
	}
	return nil, nil
}
