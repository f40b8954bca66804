package export

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

var (
	errCut       = errors.New("the export is cut short")
	errDamaged   = errors.New("the export is damaged")
	errMisplaced = fmt.Errorf("%w: a block is missing or out of place", errDamaged)
)

// A block is one of a file's, or else the failure to read one. Once it is checked, all is known of it that does not depend on its place.
type block struct {
	kind byte
	body []byte
	err  error

	page *Page
	rows []Row // the page's

	earlier      evidence.History
	newest, next reference.Link // the link to its first version, and the one that follows its last
}

// A source reads blocks in order, and checks the final hash.
type source struct {
	from     io.Reader
	hash     hash.Hash
	hasEnded bool
}

func newSource(from io.Reader, magic []byte) *source {
	s := &source{from: from, hash: sha256.New()}
	s.hash.Write(magic)
	return s
}

func (s *source) read() *block {
	b := new(block)
	b.err = s.readInto(b)
	s.hasEnded = b.err != nil || b.kind == KindEnd
	return b
}

func (s *source) readInto(b *block) error {
	var head [5]byte
	if err := fill(s.from, head[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if size > max(MaxPage, charter.MaxFile) {
		return errDamaged
	}
	b.kind, b.body = head[0], make([]byte, size)
	if err := fill(s.from, b.body); err != nil {
		return err
	}
	if b.kind != KindEnd {
		s.hash.Write(head[:])
		s.hash.Write(b.body)
	} else if string(b.body) != string(s.hash.Sum(nil)) || fill(s.from, head[:1]) == nil {
		return errDamaged
	}
	return nil
}

func fill(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCut
	}
	return err
}

// expect returns an error unless the block is good, and of that kind.
func (b *block) expect(kind byte) error {
	if b.err == nil && b.kind != kind {
		return errMisplaced
	}
	return b.err
}

func (b *block) decode(read func(*wire.Reader)) error {
	body := wire.NewReader(b.body)
	if read(body); body.Done() != nil {
		return fmt.Errorf("%w: %w", errDamaged, body.Err())
	}
	return nil
}

// checkPage also checks that each version is signed by its writer, so not even two firms can make one up.
func (b *block) checkPage(c *charter.Checker, q *reference.Query) error {
	p := new(Page)
	if err := b.decode(func(body *wire.Reader) { p.Read(body, q) }); err != nil {
		return err
	}
	if int(p.Epoch.Shard) >= c.Charter().Shards() {
		return errMisplaced
	}
	if err := p.Check(c, p.Epoch.Shard, p.Claims[0].Start, reference.WithValues); err != nil {
		return err
	}
	b.page, b.rows = p, make([]Row, len(p.Rows))
	for i := range p.Rows {
		v, _ := reference.ParseVersion(p.Rows[i].Version) // the page has just parsed it
		if _, err := evidence.CheckVersions(c, p.Rows[i].Record.Link(), []*reference.Version{v}); err != nil {
			return err
		}
		b.rows[i] = Row{v, p.Rows[i].Value}
	}
	return nil
}

func (b *block) checkEarlier(c *charter.Checker) (err error) {
	var named wire.Hash
	if err := b.decode(func(body *wire.Reader) { named = body.Hash(); b.earlier.Read(body) }); err != nil {
		return err
	}
	if len(b.earlier.Versions) == 0 {
		return fmt.Errorf("%w: a block has no versions", errDamaged)
	}
	if b.newest = b.earlier.Versions[0].Link(); b.newest.Hash != named {
		return fmt.Errorf("the version at revision %d has been changed", b.newest.Revision)
	}
	b.next, err = evidence.CheckVersions(c, b.newest, b.earlier.Versions)
	return err
}

// A stretch has about stretchBytes, and a block counts for blockBytes beside its body.
const stretchBytes, blockBytes = 1 << 20, 256

// A stretch is some consecutive blocks, which are checked in one task.
type stretch struct {
	blocks  []*block
	bytes   int
	checked chan struct{} // is closed when they are
}

func (s *source) readStretch() *stretch {
	t := &stretch{checked: make(chan struct{})}
	for t.bytes < stretchBytes && !s.hasEnded {
		b := s.read()
		t.blocks, t.bytes = append(t.blocks, b), t.bytes+blockBytes+len(b.body)
	}
	return t
}

// check verifies all the signatures together, which takes half the time. If that fails, it checks each, to find the false one.
func (t *stretch) check(c *charter.Checker, q *reference.Query) {
	defer close(t.checked)
	batch := c.NewBatch()
	if t.checkBy(batch.Checker(), q); !batch.Verify() {
		t.checkBy(c, q)
	}
}

func (t *stretch) checkBy(c *charter.Checker, q *reference.Query) {
	for _, b := range t.blocks {
		switch {
		case b.err != nil:
		case b.kind == KindPage:
			b.err = b.checkPage(c, q)
		case b.kind == KindEarlier:
			b.err = b.checkEarlier(c)
		}
	}
}
