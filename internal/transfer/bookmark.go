package transfer

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/wire"
)

// A bookmark is a record that names the last export that was imported, of one union and prefix. It keeps a series in order:
// only a restore lets it go back to an older state of the keys, and every replacement, its own too, depends on its text.
//
//	text = ["the unfinished "] ID [" up to revision " the newest write of the series] [" after restore " how many the union had had] " with marks"
//	       [" and held to revision " the newest write of another series that has found one of its keys the same] {" or " ID}
//
// An unfinished one has " from " and the ID that it continues after its own, since files that end at one state may begin at different ones.
//
// The further IDs are of exports that had the same newest write. Nothing says which came first, so the series may go on from any.
type bookmark struct{ key, text string }

const (
	orExport   = " or "
	fromExport = " from "
	splitInto  = "a series that comes in "

	// mostIDs bounds those of one bookmark.
	mostIDs = 8

	// unknownRevision is the newest write of a series that does not tell it, so that no export passes for a later one.
	unknownRevision = math.MaxUint64
)

func isBookmark(key []byte) bool { return bytes.Contains(key, []byte(gateway.BookmarkInfix)) }

func (g *Gateway) bookmarkText(id string, newest uint64) string {
	if newest != 0 && newest != unknownRevision {
		id += fmt.Sprint(gateway.UpTo, newest)
	}
	if n := restores(g.charter()); n > 0 {
		id += fmt.Sprint(gateway.AfterRestore, n)
	}
	return id + gateway.WithMarks
}

// predatesMarks reports whether the series was begun by a program whose writes cannot be told from anyone else's.
func (b *bookmark) predatesMarks() bool {
	return b.text != "" && !strings.Contains(b.text, gateway.WithMarks)
}

// restores counts the recoveries that may have undone writes, in a union and those that it succeeds.
func restores(c *charter.Charter) (n uint64) {
	for ; c != nil; c = c.Predecessor() {
		for era := range c.Version() + 1 {
			for shard := range charter.Shard(c.Shards()) {
				if r := c.Recovery(shard, era); r != nil && r.Survivor == 0 {
					n++
				}
			}
		}
	}
	return n
}

// predatesARestore reports whether some of what the bookmark calls imported may be gone.
func (b *bookmark) predatesARestore(c *charter.Charter) bool {
	return b.text != "" && b.number(gateway.AfterRestore, 0) < restores(c)
}

func (b *bookmark) hasBegun() bool { return b.text != "" && b.id() != gateway.NotBegun }

func (b *bookmark) isFinished() bool { return !strings.HasPrefix(b.text, gateway.UnderWay) }

// finishedBy returns the text once the changes since an export are in. If other changes were begun, it stays unfinished.
func (b *bookmark) finishedBy(since string) string {
	text := strings.Replace(b.text, fromExport+since, "", 1)
	if strings.Contains(text, fromExport) {
		return b.text
	}
	return strings.TrimPrefix(text, gateway.UnderWay)
}

func (b *bookmark) id() string {
	id, _, _ := strings.Cut(strings.TrimPrefix(b.text, gateway.UnderWay), " ")
	return id
}

// ids returns all the exports that the records are as of.
func (b *bookmark) ids() []string {
	return append([]string{b.id()}, strings.Split(b.text, orExport)[1:]...)
}

func (b *bookmark) names(id string) bool { return slices.Contains(b.ids(), id) }

// besides returns the end of the text for another export of the same records.
func (b *bookmark) besides(id string) (text string) {
	others := slices.DeleteFunc(b.ids(), func(other string) bool { return other == id })
	for _, other := range others[:min(len(others), mostIDs-1)] {
		text += orExport + other
	}
	return text
}

func (b *bookmark) newest() uint64 { return b.number(gateway.UpTo, unknownRevision) }

// number returns the one that follows some words of the text.
func (b *bookmark) number(words string, otherwise uint64) uint64 {
	return gateway.NumberIn(b.text, words, otherwise)
}

// bookmarkKey returns the key of the bookmark of an export's series. Each part is a series of its own.
func bookmarkKey(o *export.Origin) string {
	if o.Part.IsWhole() {
		return wholeKey(o)
	}
	return fmt.Sprint(string(o.Prefix), gateway.BookmarkInfix, wire.Sum(fmt.Append(nil, o.Union, " ", o.Part)))
}

// wholeKey returns that of the series of all shards. If the keys come in parts, it holds [splitText] in place of a bookmark.
func wholeKey(o *export.Origin) string { return string(o.Prefix) + gateway.BookmarkInfix + o.Union }

// splitText has none of a bookmark's words, so a series of another prefix neither takes the parts' keys over nor holds them back. It reports them.
func splitText(p export.Part) string { return fmt.Sprint(splitInto, p.Of, " parts") }

// checkSplit returns an error if the keys of this union and prefix have come here divided in another way.
// Series that overlap so would share their marks but not their bookmarks, and older changes of one could undo the other's.
func (s *spool) checkSplit(ctx context.Context) error {
	whole, err := s.bookmarkAt(ctx, wholeKey(&s.origin))
	if err != nil {
		return err
	}
	switch isSplit := strings.HasPrefix(whole.text, splitInto); {
	case isSplit && whole.text != splitText(s.origin.Part):
		return fmt.Errorf("these keys have been imported here as %s: go on with as many, or import into a new union", whole.text)
	case !isSplit && whole.text != "" && !s.origin.Part.IsWhole():
		return errors.New("these keys have been imported here from an export of all shards: go on with such, or import into a new union")
	}
	return nil
}

// noteSplit comes before a part's first writes. It fails if another import has got there since checkSplit.
func (s *spool) noteSplit(ctx context.Context) error {
	if s.origin.Part.IsWhole() {
		return nil
	}
	return s.move(ctx, &bookmark{key: wholeKey(&s.origin)}, splitText(s.origin.Part))
}

// bookmark returns that of an export's series. Its text is empty if there is none.
func (g *Gateway) bookmark(ctx context.Context, o *export.Origin) (*bookmark, error) {
	return g.bookmarkAt(ctx, bookmarkKey(o))
}

func (g *Gateway) bookmarkAt(ctx context.Context, key string) (*bookmark, error) {
	get := fmt.Appendf(nil, `{"then": [{"get_base64": %q}]}`, base64.StdEncoding.EncodeToString([]byte(key))) // nginx takes no zero byte in a path
	answer, err := g.call(ctx, g.Patience, gateway.TxnPath, get)
	if err != nil {
		return nil, err
	}
	var got gateway.TxnAnswer
	if err := json.Unmarshal(answer, &got); err != nil || len(got.Results) != 1 {
		return nil, errors.New("the answer about the bookmark is not a gateway's")
	}
	return &bookmark{key, string(got.Results[0].Bytes())}, nil
}

// move gives a bookmark another text, unless it has changed since it was read.
func (s *spool) move(ctx context.Context, b *bookmark, text string) error {
	text = gateway.Held(text, b.number(gateway.HeldTo, 0))
	batch := wire.AppendList(nil, []gateway.Item{{Key: []byte(b.key), Value: []byte(text)}}, (*gateway.Item).Append)
	_, fates, err := s.load(ctx, batch, b)
	if err != nil {
		return err
	} else if fates[0] == gateway.Differs {
		return fmt.Errorf("the key %q holds something other than a bookmark: delete it", b.key)
	}
	b.text = text
	return nil
}

// noteReach comes before a full import's writes, so that no older series with a shorter prefix takes them over. See [gateway.ReachKey].
func (s *spool) noteReach(ctx context.Context) error {
	if len(s.origin.Prefix) == 0 || s.hasIndices || !s.origin.Part.IsWhole() {
		return nil
	}
	reach, err := s.bookmarkAt(ctx, string(gateway.ReachKey([]byte(bookmarkKey(&s.origin)))))
	if err != nil || reach.text != "" && reach.newest() >= s.newest {
		return err
	}
	return s.move(ctx, reach, fmt.Sprint("a full export", gateway.UpTo, s.newest))
}
