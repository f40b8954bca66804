package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// versionsWait is how long one server may take over one ask, before the next is tried.
const versionsWait = 2 * time.Second

// HistoryOptions adjust [Client.History]. The zero value asks for the first page, as long as can be.
type HistoryOptions struct {
	From  reference.Link // for a later page: what Next returned for the page before
	Limit int            // on its versions; at most [evidence.MaxPage]
}

// ErrNotKept says that a version of the key has expired, by the word of two members that have all the others.
// If too few such members answer, the error is [ErrRefused].
var ErrNotKept = errors.New("the shard's members do not keep that version of this key")

var errStillFilling = fmt.Errorf("%w: the shard's members have yet to fetch its old versions", ErrRefused)

// History returns a page of a key's versions, newest first, deletes included. [evidence.File] makes
// it a file that anyone can check. A page ends early only where the next version is not kept.
// It has the salts on which two firms agree.
func (c *Client) History(ctx context.Context, key []byte, options HistoryOptions) (*evidence.History, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	told := saltWords{}
	page, err := c.page(ctx, key, options, told)
	if err != nil {
		return nil, err
	}
	page.Salts, err = c.agreeOnSalts(ctx, page.Versions, told)
	return page, err
}

// page is [Client.History] without the salts.
func (c *Client) page(ctx context.Context, key []byte, options HistoryOptions, told saltWords) (*evidence.History, error) {
	if options.Limit <= 0 || options.Limit > evidence.MaxPage {
		options.Limit = evidence.MaxPage
	}
	result, err := c.Do(ctx, Op{Kind: Get, Key: key, Heads: true}) // for a later page too, which the same access rules govern
	if err != nil {
		return nil, err
	}
	page, from := new(evidence.History), options.From
	if from == (reference.Link{}) {
		page.Receipt, from = result.Signed(), result.Heads.OfKey
	} else if newest := result.Heads.OfKey; from.Revision > newest.Revision || from.Index > newest.Index { // it is another key's, and its index means nothing to these members
		return nil, ErrNotKept
	}
	page.Versions, err = c.versions(ctx, key, from, options.Limit, told)
	switch {
	case err != nil:
		return nil, err
	case len(page.Versions) == 0 && page.Receipt == nil:
		return nil, ErrNotKept
	case len(page.Versions) == 0 && from.Revision != 0: // a newest version never expires
		return nil, fmt.Errorf("%w: no member has the key's newest version", ErrRefused)
	}
	return page, nil
}

// Earlier returns up to limit of the versions before a row of a [Client.Page]. They end early only where the next is not kept.
// Two members have signed for the row, so unlike [Client.History] this needs no read of the key.
func (c *Client) Earlier(ctx context.Context, row *reference.Row, limit int) (page *evidence.History, err error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	page, told := new(evidence.History), saltWords{}
	if page.Versions, err = c.versions(ctx, row.Key, row.Replaces, min(limit, evidence.MaxPage), told); err != nil {
		return page, err
	}
	page.Salts, err = c.agreeOnSalts(ctx, page.Versions, told)
	return page, err
}

// versions returns up to limit of a key's versions, from a link back. Each has the hash that the link before it names.
// A server is asked until it gives less than it could. Then the next has its turn, so that none can feed the client slowly.
// Silence says nothing of what a server keeps, so the turns go round until enough have answered, or ctx ends.
func (c *Client) versions(ctx context.Context, key []byte, from reference.Link, limit int, told saltWords) (list []*reference.Version, err error) {
	shard, lacking := c.Charter().ShardOf(key), denials{}
	var round []charter.ID
	var members [charter.Seats]charter.ID
	for len(list) < limit && from.Revision != 0 && !lacking.showExpiry(members) {
		if len(round) == 0 {
			if !c.call(func() { round, members = c.session.Holders(shard), c.session.Members(shard) }) {
				return nil, session.ErrClosed
			}
			if round = slices.DeleteFunc(round, lacking.include); len(round) == 0 {
				return nil, errStillFilling
			}
		}
		ask := frame.HistoryAsk{Key: slices.Clone(key), From: from, Limit: min(limit-len(list), frame.MaxVersions)}
		answer, err := c.askHistory(ctx, round[0], ask)
		if err != nil {
			return nil, err
		}
		if answer == nil {
			round = round[1:]
			continue
		}
		found := follow(&ask, answer.Versions, told, c.Charter().Member(round[0]).Firm)
		if len(found) == 0 {
			lacking[round[0]], round = answer.Whole, round[1:]
			continue
		}
		list, from = append(list, found...), found[len(found)-1].OfKey
		round = slices.AppendSeq(round, maps.Keys(lacking)) // they may have the next version
		clear(lacking)
		if len(found) < ask.Limit {
			round = append(round[1:], round[0])
		}
	}
	if slices.ContainsFunc(list, func(v *reference.Version) bool { return c.Charter().Member(v.Write.Client) == nil }) {
		return nil, fmt.Errorf("%w: a writer is named by an amendment that this client has yet to hear of", ErrRefused)
	}
	return list, nil
}

// denials has the servers that lack a version, each with its [frame.History.Whole].
type denials map[charter.ID]bool

func (d denials) include(server charter.ID) bool {
	_, ok := d[server]
	return ok
}

// showExpiry reports whether two members with whole histories lack the version. One of them is honest.
func (d denials) showExpiry(members [charter.Seats]charter.ID) bool {
	return len(slices.DeleteFunc(members[:], func(id charter.ID) bool { return !d[id] })) >= 2
}

// follow returns as many of an answer's versions as are truly those that were asked for, and notes their salts as a firm's word.
func follow(ask *frame.HistoryAsk, encoded [][]byte, told saltWords, by charter.Firm) (list []*reference.Version) {
	link := ask.From
	for _, b := range encoded[:min(len(encoded), ask.Limit)] {
		var salt evidence.Salt
		v, err := link.Open(b[copy(salt[:], b):])
		if err != nil || !bytes.Equal(v.Write.Key, ask.Key) {
			break
		}
		if v.Write.Op == Put {
			told.add(v.Revision, by, salt)
		}
		list, link = append(list, v), v.OfKey
	}
	return list
}

// Recall returns the version that a write left at a revision, and the value that it put. Servers keep a replaced value
// for the charter's history window, and after that the error is [ErrNotKept]. It fetches every later version of the key on the way.
func (c *Client) Recall(ctx context.Context, key []byte, revision uint64) (*reference.Version, []byte, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	v, _, err := c.versionBefore(ctx, key, revision+1)
	if err != nil {
		return nil, nil, err
	} else if v == nil || v.Revision != revision {
		return nil, nil, ErrNotKept
	}
	value, err := c.valueOf(ctx, v)
	return v, value, err
}

// versionBefore returns a key's last version before a revision, or nil if it had none, and the revision of the next, or 0.
func (c *Client) versionBefore(ctx context.Context, key []byte, revision uint64) (_ *reference.Version, replacedAt uint64, _ error) {
	for options := (HistoryOptions{Limit: 4}); ; options.Limit = min(4*options.Limit, frame.MaxVersions) {
		page, err := c.page(ctx, key, options, saltWords{})
		if err != nil {
			return nil, 0, err
		}
		for _, v := range page.Versions {
			if v.Revision < revision {
				return v, replacedAt, nil
			}
			replacedAt = v.Revision
		}
		if options.From = page.Next(); options.From.Revision == 0 {
			return nil, replacedAt, nil
		}
	}
}

func (c *Client) valueOf(ctx context.Context, v *reference.Version) ([]byte, error) {
	values, err := c.Values(ctx, []*reference.Version{v})
	if err == nil && values[0] == nil && v.Write.Op == Put {
		err = ErrNotKept
	}
	return values[0], err
}

// valuesAtOnce bounds the values of one ask, and so how long a server spends on it.
const valuesAtOnce = 128

// Values returns what some consecutive versions of a [Client.History] have put. A value is nil for a delete, and where it is no longer kept.
func (c *Client) Values(ctx context.Context, versions []*reference.Version) ([][]byte, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	values := make([][]byte, len(versions))
	for i, v := range versions {
		if v.Write.Op != Put || values[i] != nil {
			continue
		}
		if err := c.fetchValues(ctx, versions[i:], values[i:]); err != nil || values[i] == nil { // values expire in order
			return values, err
		}
	}
	return values, nil
}

// fetchValues sets the value of the first version unless it has expired, and any others that come with it.
func (c *Client) fetchValues(ctx context.Context, versions []*reference.Version, values [][]byte) error {
	first, lacking := versions[0], denials{}
	shard, members := c.Charter().ShardOf(first.Write.Key), [charter.Seats]charter.ID{}
	c.call(func() { members = c.session.Members(shard) })
	for _, server := range c.holders(shard) {
		answer, err := c.askHistory(ctx, server, frame.HistoryAsk{Key: first.Write.Key, From: first.Link(), Limit: min(len(versions), valuesAtOnce), Values: true})
		if err != nil {
			return err
		} else if answer == nil {
			continue
		}
		for i, value := range answer.Values[:min(len(answer.Values), len(versions))] {
			if len(value) > 0 && versions[i].Write.Carries(value) {
				values[i] = slices.Clip(reference.Value(value).Data())
			}
		}
		if lacking[server] = answer.Whole; values[0] != nil || lacking.showExpiry(members) {
			return nil
		}
	}
	return fmt.Errorf("%w: a server that may have the value does not answer, or has yet to fetch it", ErrRefused)
}

func (c *Client) holders(shard charter.Shard) (servers []charter.ID) {
	c.call(func() { servers = c.session.Holders(shard) })
	return servers
}

// askHistory returns nil if the server does not answer.
func (c *Client) askHistory(ctx context.Context, server charter.ID, ask frame.HistoryAsk) (answer *frame.History, err error) {
	answers := make(chan *frame.History, 1)
	var forget func()
	if !c.call(func() { forget = c.session.AskHistory(server, ask, func(f *frame.History) { answers <- f }) }) {
		return nil, session.ErrClosed
	}
	select {
	case answer = <-answers:
		return answer, nil
	case <-time.After(versionsWait):
	case <-ctx.Done():
		err = fmt.Errorf("%w: the versions did not come in time: %w", ErrRefused, ctx.Err())
	}
	c.call(forget)
	return nil, err
}
