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

// The first versions of a page's keys are fetched at once. The rest of a long history goes straight to the file.
const historiesAtOnce, firstVersions, laterVersions = 32, 16, 1024

func writeBlock(w io.Writer, kind byte, body []byte) error {
	_, err := w.Write(export.AppendBlock(nil, kind, body))
	return err
}

// writeSection writes the part of an export that has one shard.
func (g *Gateway) writeSection(ctx context.Context, w io.Writer, shard charter.Shard, q *reference.Query) error {
	for start := ""; start != reference.EndOfKeys; {
		page, err := g.page(ctx, shard, q, start)
		if err == nil {
			err = writeBlock(w, export.KindPage, page.Append(nil))
		}
		if err == nil {
			err = g.writeEarlier(ctx, w, page.Rows, q.After)
		}
		if err != nil {
			return err
		}
		start = page.End()
	}
	return nil
}

// writeEarlier writes the versions behind some rows, as far as they are above a revision and are kept.
func (g *Gateway) writeEarlier(ctx context.Context, w io.Writer, rows []reference.Row, since uint64) error {
	rows = slices.DeleteFunc(rows, func(row reference.Row) bool { return row.Replaces.Revision <= since })
	firsts := make([]*evidence.History, len(rows))
	err := each(ctx, len(rows), historiesAtOnce, func(ctx context.Context, i int) (err error) {
		firsts[i], err = g.versions(ctx, rows[i].Key, rows[i].Replaces, since, firstVersions)
		return err
	})
	for i, h := range firsts {
		for err == nil && h != nil {
			first := h.Versions[0].Link().Hash
			if err = writeBlock(w, export.KindEarlier, h.Append(first[:])); err == nil {
				h, err = g.versions(ctx, rows[i].Key, h.Next(), since, laterVersions)
			}
		}
	}
	return err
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
	if h.Versions = slices.DeleteFunc(h.Versions, func(v *reference.Version) bool { return v.Revision <= since }); len(h.Versions) == 0 {
		return nil, errors.New("the gateway has answered with other versions than were asked for")
	}
	return h, nil
}
