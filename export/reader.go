package export

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// ErrOtherFormat reports a file of another kind, or an export that a later release has written.
var ErrOtherFormat = errors.New("this is no signed export of format 3: if another release has written it, use that one")

// A Row is a key's newest version, which may be a delete, with its value.
type Row struct {
	*reference.Version
	Value reference.Value
}

// A Visitor is given each key's row, with the first of its earlier versions, and then the rest of those with a nil row.
// What it is given is genuine only if [Reader.ReadAll] succeeds.
type Visitor func(key []byte, row *Row, earlier *evidence.History) error

// A Reader checks an export as it reads it, and holds one page at a time.
type Reader struct {
	Header
	checker *charter.Checker
	report  Report

	from io.Reader
	hash hash.Hash
	// The next block has been read already.
	kind       byte
	body       []byte
	hashBefore []byte
}

// Open reads the beginning of an export. If a charter is given, the export must be of its union or of a predecessor.
// Otherwise it is checked only by the charter that it brings, which anybody could have made.
func Open(from io.Reader, trusted *charter.Charter) (*Reader, error) {
	r := &Reader{hash: sha256.New()}
	r.from = io.TeeReader(from, r.hash)
	magic := make([]byte, len(Magic))
	switch err := fill(r.from, magic); {
	case err != nil:
		return nil, err
	case evidence.IsSecondDesign(magic):
		return nil, evidence.ErrSecondDesign
	case string(magic) != Magic:
		return nil, ErrOtherFormat
	}
	if err := r.advance(); err != nil {
		return nil, err
	}
	c, err := parseCharter(r.body, trusted)
	if err != nil {
		return nil, fmt.Errorf("the export's charter: %w", err)
	}
	r.checker = charter.NewChecker(c)
	if err := r.take(kindCharter, func(body *wire.Reader) { body.Fixed(len(r.body)) }); err != nil {
		return nil, err
	}
	if err := r.take(kindHeader, r.read); err != nil {
		return nil, err
	}
	if r.Charter > c.Version() || !c.Is(r.Reader, charter.Client) {
		return nil, errors.New("the export's header does not fit its charter")
	}
	return r, nil
}

// maxStrangersWeight bounds a charter that nobody vouches for, to some two hundred megabytes.
const maxStrangersWeight = 1 << 21

// parseCharter looks at a charter before it builds it, as anybody can make one up that takes gigabytes.
func parseCharter(file []byte, trusted *charter.Charter) (*charter.Charter, error) {
	d, err := charter.ParseDraft(file)
	if err != nil {
		return nil, err
	}
	if d.Weight() > maxStrangersWeight && (trusted == nil || d.Weight() > trusted.Draft().Weight()) {
		return nil, fmt.Errorf("it is too large to be read on its own word, so give a copy that is as new with --charter: %w", charter.ErrEarly)
	}
	c, err := d.Charter()
	if err != nil || trusted == nil {
		return c, err
	}
	own := trusted.Of(c.Union())
	if own == nil {
		return nil, fmt.Errorf("it is of union %s, but the one given is of union %s", c.Union().Short(), trusted.Union().Short())
	}
	if version := min(own.Version(), c.Version()); own.At(version).Hash() != c.At(version).Hash() {
		return nil, errors.New("it has other amendments than the one given")
	}
	return c, nil
}

// Union returns the export's own charter.
func (r *Reader) Union() *charter.Charter { return r.checker.Charter() }

func (r *Reader) advance() (err error) {
	r.hashBefore = r.hash.Sum(r.hashBefore[:0])
	r.kind, r.body, err = readBlock(r.from)
	return err
}

// take decodes the next block, which must be of that kind.
func (r *Reader) take(kind byte, read func(*wire.Reader)) error {
	if r.kind != kind {
		return fmt.Errorf("%w: a block is missing or out of place", errDamaged)
	}
	body := wire.NewReader(r.body)
	if read(body); body.Done() != nil {
		return fmt.Errorf("%w: %w", errDamaged, body.Err())
	}
	return r.advance()
}

// ReadAll reads and checks the rest of the export. The visitor may be nil.
func (r *Reader) ReadAll(visit Visitor) (*Report, error) {
	q := r.Query(r.Union())
	for _, shard := range r.Shards(r.Union()) {
		if err := r.section(shard, q, visit); err != nil {
			return nil, fmt.Errorf("in shard %d: %w", shard, err)
		}
	}
	if r.kind != KindEnd || !bytes.Equal(r.body, r.hashBefore) || fill(r.from, make([]byte, 1)) == nil {
		return nil, errDamaged
	}
	return r.summarize(), nil
}

func (r *Reader) section(shard charter.Shard, q *reference.Query, visit Visitor) error {
	for start := ""; start != reference.EndOfKeys; {
		page := new(Page)
		if err := r.take(KindPage, func(body *wire.Reader) { page.Read(body, q) }); err != nil {
			return err
		}
		if err := page.Check(r.checker, shard, start, reference.WithValues); err != nil {
			return err
		}
		for i := range page.Rows {
			v, _ := reference.ParseVersion(page.Rows[i].Version) // the page has just parsed it
			if err := r.versions(&Row{v, page.Rows[i].Value}, q.After, visit); err != nil {
				return err
			}
		}
		start = page.End()
	}
	return nil
}

// versions follows a key's versions back from its row. Each must be signed by its writer, so not even two firms can make one up.
func (r *Reader) versions(row *Row, since uint64, visit Visitor) error {
	key, count := row.Write.Key, 1
	next, err := evidence.CheckVersions(r.checker, row.Link(), []*reference.Version{row.Version})
	for first := row; err == nil && (first != nil || r.continues(next)); first = nil {
		earlier := new(evidence.History)
		if next, err = r.earlier(earlier, next); err == nil && visit != nil {
			err = visit(key, first, earlier)
		}
		count += len(earlier.Versions)
	}
	r.report.Count(row, count, next.Revision > since)
	return err
}

// earlier takes the next block if it goes on from a link, and returns the link that follows.
func (r *Reader) earlier(h *evidence.History, from reference.Link) (reference.Link, error) {
	if !r.continues(from) {
		return from, nil
	}
	if err := r.take(KindEarlier, func(body *wire.Reader) { body.Hash(); h.Read(body) }); err != nil {
		return from, err
	}
	return evidence.CheckVersions(r.checker, from, h.Versions)
}

func (r *Reader) continues(from reference.Link) bool {
	return r.kind == KindEarlier && bytes.HasPrefix(r.body, from.Hash[:])
}
