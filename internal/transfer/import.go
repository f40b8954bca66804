package transfer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Imported says what an import has done.
type Imported struct {
	Export   *export.Report `json:"export,omitempty"` // nil for JSON lines
	Written  int            `json:"written"`
	Deleted  int            `json:"deleted"`
	Same     int            `json:"same"`
	Kept     int            `json:"conflicts"` // keys that hold something else, and were left alone
	Examples []string       `json:"conflict_examples,omitempty"`
}

const mostExamples = 100

func (d *Imported) count(t *gateway.Item, fate gateway.Fate) {
	switch {
	case fate == gateway.Same:
		d.Same++
	case fate == gateway.Differs:
		if d.Kept++; d.Kept <= mostExamples {
			d.Examples = append(d.Examples, string(t.Key))
		}
	case t.Deleted:
		d.Deleted++
	default:
		d.Written++
	}
}

// Import checks a whole export or file of JSON lines, and then writes its keys that have never been written. An export of changes
// also replaces and deletes what imports wrote. If a charter is given, the file must be a signed export of its union. It is safe to run again.
func (g *Gateway) Import(ctx context.Context, file io.Reader, trusted *charter.Charter) (*Imported, error) {
	s, err := g.newSpool()
	if err != nil {
		return nil, err
	}
	defer s.close()
	done := new(Imported)
	origin, err := s.fill(bufio.NewReaderSize(file, 64<<10), trusted, done)
	if err == nil && origin.Since != "" {
		err = s.mayReplace(ctx, &origin)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nNothing was written", err)
	}
	if err := s.apply(ctx, &origin, done); err != nil {
		return nil, gateway.Unknown.Because("%v\nThe import is incomplete: run it again", err)
	}
	return done, nil
}

func (s *spool) fill(in *bufio.Reader, trusted *charter.Charter, done *Imported) (origin export.Origin, err error) {
	if title, _ := in.Peek(len(export.Title)); string(title) != export.Title { // a failure to read comes again
		if trusted != nil {
			return origin, errors.New("the file is no signed export, so no charter can check it; for JSON lines, leave out --charter")
		}
		origin, err = readLines(in, s.take)
		return origin, errors.Join(err, s.endBatch())
	}
	r, err := export.Open(in, trusted)
	if errors.Is(err, evidence.ErrSecondDesign) {
		return origin, errors.New("this export is of the second design: turn it into JSON lines with ledgerwatch-convert, as CHANGELOG.md says")
	}
	if err == nil {
		done.Export, err = linesOf(r, s.take)
	}
	if err != nil {
		return origin, err
	}
	return done.Export.Origin, s.endBatch()
}

func (s *spool) apply(ctx context.Context, origin *export.Origin, done *Imported) error {
	replace := origin.Since != ""
	if replace {
		if err := s.setBookmark(ctx, origin, underWay+origin.ID); err != nil {
			return err
		}
	}
	if err := s.send(ctx, replace, done); err != nil {
		return err
	}
	if origin.ID == "" || !s.charter().May(s.client, charter.Write, origin.Prefix) || !s.charter().May(s.client, charter.Read, origin.Prefix) {
		return nil
	}
	if done.Kept > 0 { // perhaps because the union has the records of another export, and then goes on from that one
		if at, err := s.bookmark(ctx, origin); err != nil || at != "" {
			return err
		}
	}
	return s.setBookmark(ctx, origin, origin.ID)
}

// mayReplace returns an error unless an export of changes is the next in its series, and can undo no other client's write meanwhile.
func (s *spool) mayReplace(ctx context.Context, origin *export.Origin) error {
	c, prefix := s.charter(), string(origin.Prefix)
	if s.lowest != "" && (!strings.HasPrefix(s.lowest, prefix) || !strings.HasPrefix(s.highest, prefix)) {
		return fmt.Errorf("the file has keys outside its prefix %q", prefix)
	}
	for _, span := range reference.Prefix(origin.Prefix).Divide(c) {
		for _, id := range c.Clients() {
			key := []byte(span.From)
			if id != s.client && (c.May(id, charter.Create, key) || c.May(id, charter.Credit, key)) {
				return fmt.Errorf("an export taken with --since replaces and deletes, so the access rules must close its prefix %q "+
					"to all other clients, and %s may write there", prefix, c.Called(id))
			}
			if id == s.client && c.May(id, charter.Create, key) != c.May(id, charter.Write, key) {
				return fmt.Errorf("an export taken with --since replaces and deletes, and this gateway may only create some keys under %q", prefix)
			}
		}
	}
	switch at, err := s.bookmark(ctx, origin); {
	case err != nil || at == origin.Since || strings.TrimPrefix(at, underWay) == origin.ID:
		return err
	case at == "":
		return fmt.Errorf("it continues export %.16s, which has not been imported here: import the full export first", origin.Since)
	default:
		return fmt.Errorf("it continues export %s, but the last one here was %s: import them in order, and finish each", origin.Since, at)
	}
}

// A bookmark is a record with the ID of the last export that was imported, of one union and prefix. It keeps a series in order.
const (
	bookmarkInfix = export.Reserved + "bookmark "
	underWay      = "the unfinished "
)

func isBookmark(key []byte) bool { return bytes.Contains(key, []byte(bookmarkInfix)) }

func bookmarkKey(o *export.Origin) string { return string(o.Prefix) + bookmarkInfix + o.Union }

func (g *Gateway) bookmark(ctx context.Context, o *export.Origin) (string, error) {
	value, err := g.call(ctx, g.Patience, gateway.KeyPath+url.PathEscape(bookmarkKey(o)), nil)
	if is(err, gateway.Absent) {
		return "", nil
	}
	return string(value), err
}

func (g *Gateway) setBookmark(ctx context.Context, o *export.Origin, value string) error {
	batch := wire.AppendList(nil, []gateway.Item{{Key: []byte(bookmarkKey(o)), Value: []byte(value)}}, (*gateway.Item).Append)
	_, _, err := g.load(ctx, batch, true)
	return err
}
