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

// A Visitor is given each key's row, with the first of its earlier versions, and then the rest of those with a nil row.
// What it is given is genuine only if [Reader.ReadAll] succeeds.
type Visitor func(key []byte, row *Row, earlier *evidence.History) error

// A Reader checks an export as it reads it, and holds one page at a time.
type Reader struct {
	Header
	checker *charter.Checker
	report  Report
	moments []Moment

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
	if r.Charter > c.Version() || !c.Is(r.Reader, charter.Client) || len(r.Since) != 0 && len(r.Since) != len(r.Shards(c)) {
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
	for _, shard := range r.Shards(r.Union()) {
		if err := r.section(shard, visit); err != nil {
			return nil, fmt.Errorf("in shard %d: %w", shard, err)
		}
	}
	if r.kind != KindEnd || !bytes.Equal(r.body, r.hashBefore) || fill(r.from, make([]byte, 1)) == nil {
		return nil, errDamaged
	}
	return r.summarize(), nil
}

// Sequel returns the header of an export that continues this one. It takes the place of ReadAll, and checks only the receipts.
func (r *Reader) Sequel() (*Header, error) {
	for _, shard := range r.Shards(r.Union()) {
		_, _, err := r.begin(shard)
		for err == nil && (r.kind == KindClaim || r.kind == KindEarlier) {
			err = r.advance()
		}
		if err != nil {
			return nil, err
		}
	}
	return &Header{r.Scope, r.moments}, nil
}

func (r *Reader) begin(shard charter.Shard) (*Query, Moment, error) {
	receipt := new(evidence.Receipt)
	if err := r.take(KindMoment, receipt.Read); err != nil {
		return nil, Moment{}, err
	}
	if receipt.Epoch.Shard != shard {
		return nil, Moment{}, errors.New("the shard is missing")
	}
	q, at, err := r.Begin(r.checker, len(r.moments), receipt)
	r.moments = append(r.moments, at)
	return q, at, err
}

func (r *Reader) section(shard charter.Shard, visit Visitor) error {
	q, at, err := r.begin(shard)
	if err != nil {
		return err
	}
	for {
		claim := new(Claim)
		if err := r.take(KindClaim, claim.Read); err != nil {
			return err
		}
		if err := claim.Check(r.checker, q, at); err != nil {
			return err
		}
		for i := range claim.Rows {
			if err := r.versions(&claim.Rows[i], q.Since, visit); err != nil {
				return err
			}
		}
		if q.From = claim.To; claim.IsLast() {
			return nil
		}
	}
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
	r.report.count(row, count, next.Revision > since)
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
