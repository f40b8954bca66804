package export

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// ErrOtherFormat reports a file of another kind, or an export that a later release has written.
var ErrOtherFormat = errors.New("this is no signed export of format 3 or 4: if another release has written it, use that one")

// A Row is a key's newest version, which may be a delete, with its value.
type Row struct {
	*reference.Version
	Value reference.Value
}

// A Visitor is given each key's row, with the first of its earlier versions, and then the rest of those with a nil row.
// What it is given is genuine only if [Reader.ReadAll] succeeds.
type Visitor func(key []byte, row *Row, earlier *evidence.History) error

// A Reader checks an export as it reads it. It first checks each block by itself, which is nearly all of the work, and then that each is in its place.
type Reader struct {
	Header
	checker *charter.Checker
	query   *reference.Query
	report  Report

	source     *source
	ahead      []*stretch // the next first
	aheadBytes int
	cores      int
	start      func(task func())
}

// mostCores is as many as one goroutine can read for.
const mostCores = 8

// Spread has the reader check blocks ahead, on so many processors, for each of which it holds about 2 MiB. It calls start with each task,
// which may run on another goroutine, and ends by itself. The verdict is the same.
func (r *Reader) Spread(cores int, start func(task func())) {
	r.cores, r.start = min(cores, mostCores), start
}

// Open reads the beginning of an export. If a charter is given, the export must be of its union or of a predecessor.
// Otherwise it is checked only by the charter that it brings, which anybody could have made.
func Open(from io.Reader, trusted *charter.Charter) (*Reader, error) {
	magic := make([]byte, len(Magic))
	switch err := fill(from, magic); {
	case err != nil:
		return nil, err
	case evidence.IsSecondDesign(magic):
		return nil, evidence.ErrSecondDesign
	case string(magic) != Magic && string(magic) != partMagic:
		return nil, ErrOtherFormat
	}
	r := &Reader{source: newSource(from, magic), start: func(task func()) { task() }}
	b := r.source.read()
	if err := b.expect(kindCharter); err != nil {
		return nil, err
	}
	c, err := parseCharter(b.body, trusted)
	if err != nil {
		return nil, fmt.Errorf("the export's charter: %w", err)
	}
	b = r.source.read()
	if err := b.expect(kindHeader); err != nil {
		return nil, err
	}
	if err := b.decode(func(body *wire.Reader) { r.read(body, string(magic) == partMagic) }); err != nil {
		return nil, err
	}
	if r.Charter > c.Version() || !c.Is(r.Reader, charter.Client) || r.Part.Of > c.Shards() {
		return nil, errors.New("the export's header does not fit its charter")
	}
	r.checker, r.query = charter.NewChecker(c), r.Query(c)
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

// peek returns the next block, once it is checked.
func (r *Reader) peek() *block {
	for !r.source.hasEnded && (len(r.ahead) == 0 || r.aheadBytes < 2*r.cores*stretchBytes) {
		t := r.source.readStretch()
		r.ahead, r.aheadBytes = append(r.ahead, t), r.aheadBytes+t.bytes
		r.start(func() { t.check(r.checker, r.query) })
	}
	if len(r.ahead) == 0 {
		return &block{err: errMisplaced}
	}
	<-r.ahead[0].checked
	return r.ahead[0].blocks[0]
}

// take passes the next block, which must be of that kind.
func (r *Reader) take(kind byte) (*block, error) {
	b := r.peek()
	if err := b.expect(kind); err != nil {
		return nil, err
	}
	t := r.ahead[0]
	if t.blocks = t.blocks[1:]; len(t.blocks) == 0 {
		r.ahead, r.aheadBytes = slices.Delete(r.ahead, 0, 1), r.aheadBytes-t.bytes
	}
	return b, nil
}

// ReadAll reads and checks the rest of the export. The visitor may be nil.
func (r *Reader) ReadAll(visit Visitor) (*Report, error) {
	for _, shard := range r.Shards(r.Union()) {
		if err := r.section(shard, visit); err != nil {
			return nil, fmt.Errorf("in shard %d: %w", shard, err)
		}
	}
	if _, err := r.take(KindEnd); err != nil {
		return nil, err
	}
	return r.summarize(), nil
}

func (r *Reader) section(shard charter.Shard, visit Visitor) error {
	for start := ""; start != reference.EndOfKeys; {
		b, err := r.take(KindPage)
		if err != nil {
			return err
		}
		if b.page.Epoch.Shard != shard || b.page.Claims[0].Start != start {
			return errors.New("a page is missing or out of place")
		}
		for i := range b.rows {
			if err := r.versions(&b.rows[i], visit); err != nil {
				return err
			}
		}
		start = b.page.End()
	}
	return nil
}

// versions follows a key's versions back from its row.
func (r *Reader) versions(row *Row, visit Visitor) error {
	next, count := row.OfKey, 1
	for first := row; first != nil || r.continues(next); first = nil {
		earlier := new(evidence.History)
		if r.continues(next) {
			b, err := r.take(KindEarlier)
			if err != nil {
				return err
			}
			earlier, next = &b.earlier, b.next
		}
		if count += len(earlier.Versions); visit == nil {
			continue
		}
		if err := visit(row.Write.Key, first, earlier); err != nil {
			return err
		}
	}
	r.report.Count(row, count, next.Revision > r.Since)
	return nil
}

// continues reports whether the next block goes on from a link. One that no link leads to is left, and then stands where a page must.
func (r *Reader) continues(from reference.Link) bool {
	if from.Revision == 0 {
		return false
	}
	b := r.peek()
	return b.kind == KindEarlier && b.newest == from
}
