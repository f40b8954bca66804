package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// The first versions of a page's keys come with it, or are else fetched at once. The rest of a long history goes straight to the file.
const historiesAtOnce, firstVersions, laterVersions = 32, 16, 1024

func writeBlock(w io.Writer, kind byte, body []byte) error {
	_, err := w.Write(export.AppendHead(nil, kind, len(body)))
	if err == nil {
		_, err = w.Write(body)
	}
	return err
}

// writeSection writes the part of an export that has one shard.
func (g *Gateway) writeSection(ctx context.Context, w io.Writer, shard charter.Shard, q *reference.Query) error {
	for start := ""; start != reference.EndOfKeys; {
		page, err := g.page(ctx, shard, q, start, true)
		if err == nil {
			err = writeBlock(w, export.KindPage, page.encoded)
		}
		if err == nil {
			err = g.writeEarlier(ctx, w, page.Rows, page.earlier, q.After)
		}
		if err != nil {
			return err
		}
		g.Progress.add(len(page.Rows), 0)
		start = page.End()
	}
	return nil
}

// writeEarlier writes the versions behind some rows, as far as they are above a revision and are kept.
func (g *Gateway) writeEarlier(ctx context.Context, w io.Writer, rows []reference.Row, brought []gateway.Earlier, since uint64) error {
	firsts, isAll := make([]*evidence.History, len(rows)), make([]bool, len(rows))
	for _, e := range brought {
		if e.Row < len(rows) {
			firsts[e.Row], isAll[e.Row] = above(&e.History, since), e.IsAll
		}
	}
	var lacking []int
	for i := range rows {
		if rows[i].Replaces.Revision > since && firsts[i] == nil && !isAll[i] {
			lacking = append(lacking, i)
		}
	}
	err := each(ctx, len(lacking), historiesAtOnce, func(ctx context.Context, n int) (err error) {
		i := lacking[n]
		firsts[i], err = g.versions(ctx, rows[i].Key, rows[i].Replaces, since, firstVersions)
		return err
	})
	for i, h := range firsts {
		for err == nil && h != nil {
			first := h.Versions[0].Link().Hash
			if err = writeBlock(w, export.KindEarlier, h.Append(first[:])); err != nil || isAll[i] {
				break
			}
			h, err = g.versions(ctx, rows[i].Key, h.Next(), since, laterVersions)
		}
	}
	return err
}

// above cuts a history down to the versions above a revision. It returns nil if there are none.
func above(h *evidence.History, since uint64) *evidence.History {
	if h.Versions = slices.DeleteFunc(h.Versions, func(v *reference.Version) bool { return v.Revision <= since }); len(h.Versions) == 0 {
		return nil
	}
	return h
}

// versions returns some of a key's versions, from a link back, that are above a revision, or nil if there are none, or none are kept.
func (g *Gateway) versions(ctx context.Context, key []byte, link reference.Link, since uint64, limit int) (*evidence.History, error) {
	var h *evidence.History
	if link.Revision <= since {
		return h, nil
	}
	file, err := g.call(ctx, g.Patience, gateway.KeyURL(gateway.HistoryPath, string(key), url.Values{"from": {gateway.FormatLink(link)}, "limit": {fmt.Sprint(limit)}}), nil)
	if is(err, gateway.Absent) {
		return h, nil
	} else if err != nil {
		return nil, err
	}
	item, err := evidence.Decode(g.charter().Union(), file)
	if h, _ = item.(*evidence.History); h == nil {
		return nil, errors.Join(errors.New("the gateway has answered with another file than was asked for"), err)
	}
	if above(h, since) == nil {
		return nil, errors.New("the gateway has answered with other versions than were asked for")
	}
	return h, nil
}
