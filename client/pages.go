package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// pageWait is how long one replica has to itself, before the next is asked as well.
// It allows for a few asks before it at a busy server.
const pageWait = 3 * time.Second

// MaxPrefix bounds the prefix of a listing or an export.
const MaxPrefix = replica.MaxKey - 8

// Heads returns two firms' receipt for the state of a shard, from which [Client.Page] reads its keys with
// a prefix. The client must be allowed to read that prefix.
func (c *Client) Heads(ctx context.Context, shard charter.Shard, prefix []byte) (*Result, error) {
	terms := c.Charter()
	if len(prefix) > MaxPrefix || uint64(shard) >= uint64(terms.Shards()) {
		return nil, fmt.Errorf("%w: give a prefix of up to %d bytes, and a shard below %d", ErrInvalid, MaxPrefix, terms.Shards())
	}
	// Any key of the shard will do. No access rule has a zero byte, so this one is under the prefix's.
	key := append(append(make([]byte, 0, len(prefix)+5), prefix...), 0, 0, 0, 0, 0)
	for n := uint32(1); terms.ShardOf(wire.Sum(key)) != shard; n++ {
		binary.BigEndian.PutUint32(key[len(key)-4:], n)
	}
	return c.Do(ctx, Op{Kind: Get, Key: key, Heads: true})
}

// Page returns the encoding of a page that passes [export.Ask.Open], from whichever replica first gives one.
// It returns ErrNotKept if each says that it has no such records or changes. A page of earlier versions is
// empty only if no replica that answers in time has any, nor a server that has left and says that it keeps some.
func (c *Client) Page(ctx context.Context, shard charter.Shard, ask *export.Ask) ([]byte, error) {
	if uint64(shard) >= uint64(c.Charter().Shards()) {
		return nil, fmt.Errorf("%w: there is no shard %d", ErrInvalid, shard)
	}
	var up, down, keepers []charter.ID
	if !c.call(func() { up, down = c.session.Suppliers(shard); keepers = c.session.Keepers(shard) }) {
		return nil, errClosed
	}
	// One replica's word that it has nothing counts for nothing. Of two, one is honest.
	const believed = 2
	page, empty, err := c.pageFrom(ctx, append(up, down...), shard, ask, believed, max(believed, len(up)))
	switch {
	case page != nil || err != nil:
		return page, err
	case empty < believed:
		return nil, fmt.Errorf("%w: no server of shard %d gave a true page", ErrRefused, shard)
	case ask.Part != export.Earlier:
		return nil, ErrNotKept
	}
	if page, _, err = c.pageFrom(ctx, keepers, shard, ask, 0, len(keepers)); page != nil || err != nil {
		return page, err
	}
	return new(export.Page).Append(nil), nil
}

// pageFrom asks some servers in turn for a true page, and counts those that say that they have none. It stops when
// enough have, or when the rest are slow and at least so many have as are believed.
func (c *Client) pageFrom(ctx context.Context, unasked []charter.ID, shard charter.Shard, ask *export.Ask, believed, enough int) (page []byte, empty int, err error) {
	var forgets []func()
	defer c.call(func() {
		for _, forget := range forgets {
			forget()
		}
	})
	answers, awaited := make(chan []byte, len(unasked)), 0
	for (len(unasked) > 0 || awaited > 0) && empty < enough {
		if len(unasked) > 0 {
			if !c.call(func() {
				forgets = append(forgets, c.session.AskPage(unasked[0], shard, ask, func(page []byte) { answers <- page }))
			}) {
				return nil, empty, errClosed
			}
			unasked, awaited = unasked[1:], awaited+1
		}
		select {
		case encoded := <-answers:
			awaited--
			if err := checkPage(ask, encoded); err == nil {
				return encoded, empty, nil
			} else if errors.Is(err, export.ErrEmpty) {
				empty++
			}
		case <-time.After(pageWait):
			if len(unasked) == 0 && empty >= believed {
				awaited = 0
			}
		case <-ctx.Done():
			return nil, empty, fmt.Errorf("%w: no server of shard %d gave the page in time", ErrRefused, shard)
		}
	}
	return nil, empty, nil
}

func checkPage(ask *export.Ask, encoded []byte) error {
	page, r := new(export.Page), wire.NewReader(encoded)
	if page.Read(r); r.Done() != nil {
		return r.Err()
	}
	if _, err := ask.Open(page); err != nil || ask.Part != export.Earlier || len(page.Entries) > 0 {
		return err
	}
	return export.ErrEmpty
}
