package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Reader checks an export as it reads it, and holds one block at a time.
type Reader struct {
	Header Header
	// Sections are by shard. Position is after the last block that was good.
	Sections []*Section
	Position Position
	Visitor  Visitor
	// Defer, if set, is given the checks of writers' signatures and of proofs, which are most of the work and may run on any
	// goroutine. The export is genuine only if they all pass.
	Defer func(check func() error)

	from    io.Reader
	trusted *charter.Charter // may be nil
	checker *chain.Checker
	proofs  [][]byte // of the block before, for a page that follows it
}

// Open reads the beginning of an export. If a charter is given, the export must be of its union. Otherwise
// it is checked only against the charter that it brings, which anybody could have made.
func Open(from io.Reader, trusted *charter.Charter) (*Reader, error) {
	r := &Reader{from: from, trusted: trusted}
	header, err := r.Position.Read(from)
	if err != nil {
		return nil, err
	}
	terms, err := r.Position.Read(from)
	if err != nil {
		return nil, err
	}
	fields := wire.NewReader(header.Body)
	if r.Header.Read(fields); header.Kind != KindHeader || terms.Kind != KindCharter || header.Shard+terms.Shard != 0 || fields.Done() != nil {
		return nil, errors.New("the export does not begin with a header and a charter")
	}
	c, err := parseCharter(terms.Body, trusted)
	switch {
	case err != nil:
		return nil, err
	case trusted != nil && !agree(trusted, c):
		return nil, errors.New("the export's charter has other amendments than this one")
	case r.Header.Since != nil && len(r.Header.Since) != c.Shards():
		return nil, errors.New("the export continues one with another number of shards")
	}
	r.checker = chain.NewChecker(c)
	for shard := range c.Shards() {
		r.Sections = append(r.Sections, NewSection(&r.Header, charter.Shard(shard)))
	}
	return r, nil
}

// maxStrangersWeight bounds a charter that nobody vouches for, to some two hundred megabytes.
const maxStrangersWeight = 1 << 21

// parseCharter looks at a charter before it builds it, as anybody can make one up that takes gigabytes.
// One of the trusted union can be that large only if a quorum of its firms has signed it so.
func parseCharter(file []byte, trusted *charter.Charter) (*charter.Charter, error) {
	d, err := charter.ParseDraft(file)
	var union wire.Hash
	if err == nil {
		union, err = d.Union()
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the export's charter: %w", err)
	case trusted != nil && trusted.Union() != union:
		return nil, fmt.Errorf("the export is from union %s, but the charter is of union %s", union.Short(), trusted.Union().Short())
	case trusted == nil && d.Weight() > maxStrangersWeight:
		return nil, errors.New("the export's charter is too large to be read on its own word: give that union's charter with --charter")
	}
	c, err := d.Charter()
	if err != nil {
		return nil, fmt.Errorf("the export's charter: %w", err)
	}
	return c, nil
}

func agree(a, b *charter.Charter) bool {
	version := min(a.Version(), b.Version())
	return a.At(version).Hash() == b.At(version).Hash()
}

// Charter returns the newest charter in the export so far.
func (r *Reader) Charter() *charter.Charter { return r.checker.Charter() }

// ReadAll reads and checks the rest of the export.
func (r *Reader) ReadAll() (*Report, error) {
	for {
		next := r.Position
		b, err := next.Read(r.from)
		if err != nil {
			return nil, err
		}
		if b.Kind == KindEnd && b.Shard == 0 {
			return r.end(b)
		}
		if err := r.take(b); err != nil {
			return nil, fmt.Errorf("at byte %d, in shard %d: %w", r.Position.Offset, b.Shard, err)
		}
		r.Position = next
	}
}

func (r *Reader) take(b Block) error {
	proofs := r.proofs
	r.proofs = nil
	switch {
	case b.Kind == KindCharter && b.Shard == 0:
		c, err := parseCharter(b.Body, r.trusted)
		if err != nil {
			return err
		} else if c.Version() <= r.Charter().Version() || !agree(c, r.Charter()) {
			return errors.New("a charter does not continue the one before")
		}
		r.checker.Learn(c)
		return nil
	case uint64(b.Shard) >= uint64(len(r.Sections)) || !slices.Contains([]byte{KindHeads, KindPage, KindProofs}, b.Kind):
		return errors.New("a block is of no known kind, or of no shard")
	case r.Sections[b.Shard].Complete():
		return errors.New("a block comes after the shard's last")
	case b.Kind == KindHeads:
		return r.Sections[b.Shard].TakeHeads(r.Charter(), b.Body)
	case b.Kind == KindProofs:
		fields := wire.NewReader(b.Body)
		r.proofs = fields.Strings(MaxEntries, MaxProof)
		return fields.Done()
	}
	s, page, fields := r.Sections[b.Shard], new(Page), wire.NewReader(b.Body)
	if page.Read(fields); fields.Done() != nil {
		return fields.Err()
	}
	opened, err := s.Open(page)
	if err != nil {
		return err
	}
	if proofs != nil && len(proofs) != len(page.Entries) {
		return errors.New("the proofs are not those of the page that follows them")
	}
	for i, proof := range proofs {
		page.Entries[i].Proof = proof
	}
	c := r.Charter()
	if check := func() error { return cmp.Or(r.checkWriters(c, b.Shard, page), checkProofs(c, page)) }; r.Defer != nil {
		r.Defer(check)
	} else if err := check(); err != nil {
		return err
	}
	return s.Take(opened, &r.Visitor)
}

func checkProofs(c *charter.Charter, p *Page) error {
	for _, e := range p.Entries {
		if len(e.Proof) == 0 {
			continue
		} else if err := checkProof(c, e.Proof, e.Version); err != nil {
			return err
		}
	}
	return nil
}

// checkWriters checks that the versions in scope are signed by their writers, so that not even two firms can make one up.
func (r *Reader) checkWriters(c *charter.Charter, shard charter.Shard, p *Page) error {
	checker := r.checker.Beside(c)
	check := func(checker *chain.Checker) error {
		for i := range p.Entries {
			e := &p.Entries[i]
			if !r.Header.Scope.Has(e.Write.Key) {
				continue
			}
			if writer := c.Member(e.Write.Client); writer == nil || writer.Server || c.ShardOf(wire.Sum(e.Write.Key)) != shard || !e.Write.Signed(checker) {
				return fmt.Errorf("in shard %d, revision %d is no write to that shard that a client has signed", shard, e.Revision)
			}
		}
		return nil
	}
	if batch := checker.NewBatch(); check(batch.Checker()) == nil && batch.Verify() {
		return nil
	}
	return check(checker)
}

func (r *Reader) end(b Block) (*Report, error) {
	for _, s := range r.Sections {
		if !s.Complete() {
			return nil, s.Missing()
		}
	}
	if !bytes.Equal(b.Body, End(NewestOf(r.Sections)).Body) {
		return nil, errors.New("the export's end does not match its shards")
	}
	if _, err := io.ReadFull(r.from, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, errors.New("something follows the export's end"))
	}
	return Summarize(r.Charter(), &r.Header, r.Sections), nil
}

// NewestOf returns each section's newest link.
func NewestOf(sections []*Section) []replica.Link {
	links := make([]replica.Link, len(sections))
	for i, s := range sections {
		links[i] = s.Newest
	}
	return links
}

// A Report says what a complete export holds.
type Report struct {
	ID     string `json:"id"`
	Since  string `json:"since,omitempty"` // the ID of the export that it continues
	Name   string `json:"name"`            // the union's
	Union  string `json:"union"`
	Scope  string `json:"scope"`
	Shards int    `json:"shards"`
	// Each shard is as of a moment between these, by the exporter's clock.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Counts
}

// Summarize reports on complete sections.
func Summarize(c *charter.Charter, h *Header, sections []*Section) *Report {
	p := &Report{
		ID: ID(c.Union(), &h.Scope, NewestOf(sections)).String(), Name: c.Name(), Union: c.Union().String(),
		Scope: h.Scope.String(), Shards: len(sections), From: sections[0].ReadAt, To: sections[0].ReadAt,
	}
	if h.Since != nil {
		p.Since = ID(c.Union(), &h.Scope, h.Since).String()
	}
	for _, s := range sections {
		if p.Add(s.Counts); s.ReadAt.Before(p.From) {
			p.From = s.ReadAt
		} else if s.ReadAt.After(p.To) {
			p.To = s.ReadAt
		}
	}
	return p
}

// String describes the export.
func (p *Report) String() string {
	text := fmt.Sprintf("Export %.16s of union %q (%.16s): %s.\n", p.ID, p.Name, p.Union, p.Scope)
	if p.Since != "" {
		text += fmt.Sprintf("It has only what changed since export %.16s.\n", p.Since)
	}
	text += fmt.Sprintf("It holds %d records and %d deleted keys, in %d versions. Two firms signed for each of its %d shards, and no key is missing.\n", p.Records, p.Deleted, p.Versions, p.Shards)
	if p.Cut > 0 {
		text += fmt.Sprintf("%d keys had earlier versions that are not in it. Those had expired, or have been left out.\n", p.Cut)
	}
	if p.Reserved > 0 {
		text += fmt.Sprintf("Besides, it holds %d keys under %s, which earlier imports wrote.\n", p.Reserved, ReservedPrefix)
	}
	return text + fmt.Sprintf("It is consistent for each shard, and NOT across shards: they were read between %s and %s, by the exporter's clock.",
		p.From.Format(evidence.TimeLayout), p.To.Format(evidence.TimeLayout))
}
