package transfer

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/wire"
)

// A bookmark is a record that names the last export that was imported, of one union and prefix. It keeps a series in order:
// it never goes back to an older state of the keys, and every replacement, its own too, depends on its text.
//
//	text = ["the unfinished "] ID [" up to revision " the newest write of the series]
type bookmark struct{ key, text string }

const (
	bookmarkInfix = export.Reserved + "bookmark "
	underWay      = "the unfinished "
	upTo          = " up to revision "

	// unknownRevision is the newest write of a series that does not tell it, so that no export passes for a later one.
	unknownRevision = math.MaxUint64
)

func isBookmark(key []byte) bool { return bytes.Contains(key, []byte(bookmarkInfix)) }

func bookmarkText(id string, newest uint64) string {
	if newest == 0 || newest == unknownRevision {
		return id
	}
	return fmt.Sprint(id, upTo, newest)
}

func (b *bookmark) isFinished() bool { return !strings.HasPrefix(b.text, underWay) }

func (b *bookmark) id() string {
	id, _, _ := strings.Cut(strings.TrimPrefix(b.text, underWay), upTo)
	return id
}

func (b *bookmark) newest() uint64 {
	_, digits, _ := strings.Cut(b.text, upTo)
	revision, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return unknownRevision
	}
	return revision
}

// bookmark returns that of an export's series. Its text is empty if there is none.
func (g *Gateway) bookmark(ctx context.Context, o *export.Origin) (*bookmark, error) {
	key := string(o.Prefix) + bookmarkInfix + o.Union
	text, err := g.call(ctx, g.Patience, gateway.KeyPath+url.PathEscape(key), nil)
	if is(err, gateway.Absent) {
		err = nil
	}
	return &bookmark{key, string(text)}, err
}

// move gives a bookmark another text, unless it has changed since it was read.
func (g *Gateway) move(ctx context.Context, b *bookmark, text string) error {
	batch := wire.AppendList(nil, []gateway.Item{{Key: []byte(b.key), Value: []byte(text)}}, (*gateway.Item).Append)
	_, fates, err := g.load(ctx, batch, b)
	if err != nil {
		return err
	} else if fates[0] == gateway.Differs {
		return fmt.Errorf("the key %q holds something other than a bookmark: delete it", b.key)
	}
	b.text = text
	return nil
}
