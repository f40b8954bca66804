package archive

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An image is all the parts of one.
type image struct {
	parts  []*stored
	parent *image // nil if it builds on none, or if the archive lacks that
}

func (m *image) point() reference.Point { return m.parts[0].to }

// An imageGatherer has one archive's images so far, by shard. The last may be unfinished.
type imageGatherer map[charter.Shard][]*image

// add takes the next part in the archive's order, and returns the image that it finishes, or nil.
func (g imageGatherer) add(k *stored) *image {
	list := g[k.shard]
	if k.part == 0 {
		list = slices.DeleteFunc(list, func(m *image) bool { return !m.parts[len(m.parts)-1].isLastPart })
		m := new(image)
		for _, earlier := range list {
			if earlier.point() == k.from {
				m.parent = earlier
			}
		}
		list = append(list, m)
	}
	if g[k.shard] = list; len(list) == 0 {
		return nil
	}
	m := list[len(list)-1]
	if k.part != uint64(len(m.parts)) || k.part > 0 && k.to != m.point() {
		return nil
	}
	if m.parts = append(m.parts, k); !k.isLastPart {
		return nil
	}
	return m
}

// readPart returns a part's receipt and pieces.
func (k *stored) readPart() (proof []byte, pieces []store.Piece, err error) {
	body, err := k.readBody()
	if err != nil {
		return nil, nil, err
	}
	r := wire.NewReader(body)
	for proof = r.Bytes(maxPart); len(r.Rest()) > 0 && r.Err() == nil; {
		pieces = append(pieces, readPiece(r))
	}
	if r.Err() != nil {
		return nil, nil, forgery{r.Err()}
	}
	return proof, pieces, nil
}

// pieces yields the image's, with the versions and values that it leaves to its parent. It ends with the first error.
func (m *image) pieces(yield func(store.Piece, error) bool) {
	var inherit func() (store.Piece, error, bool)
	if m.parent != nil {
		var stop func()
		inherit, stop = iter.Pull2(m.parent.pieces)
		defer stop()
	}
	for _, k := range m.parts {
		_, pieces, err := k.readPart()
		for i := 0; i < len(pieces) && err == nil; i++ {
			p := &pieces[i]
			if isLeftOut(p) {
				err = complete(p, inherit)
			}
			if err == nil && !yield(*p, nil) {
				return
			}
		}
		if err != nil {
			yield(store.Piece{}, err)
			return
		}
	}
}

func isLeftOut(p *store.Piece) bool {
	if len(p.Version) > 0 || len(p.Item.Value) == 0 || !reference.IsRecordKey(p.Item.Key) {
		return false
	}
	record, err := reference.ParseRecord(p.Item.Value)
	return err == nil && record.Revision != 0 // or else the key has only a lock
}

// complete takes a record's version and value from the parent's pieces, which are in the same order.
func complete(p *store.Piece, inherit func() (store.Piece, error, bool)) error {
	for inherit != nil {
		old, err, ok := inherit()
		if err != nil {
			return fmt.Errorf("the image that it builds on: %s", err.Error()) // whose own file is to blame
		}
		if order := bytes.Compare(old.Item.Key[:], p.Item.Key[:]); ok && order == 0 {
			p.Version, p.Value = old.Version, old.Value
			return nil
		} else if !ok || order > 0 {
			break
		}
	}
	return errors.New("the image that it builds on is missing")
}

// piecesAtOnce and bytesAtOnce bound what goes into a copy between two commits.
const piecesAtOnce, bytesAtOnce = 8192, 8 << 20

// A copyFailure is the copy's own, and says nothing of the archive.
type copyFailure struct{ error }

// fill puts an image into an empty copy, which checks it against its receipt. It shows each piece to visit, unless that is nil.
func (m *image) fill(checker *charter.Checker, c *store.Copy, commit func() error, visit func(*store.Piece)) (at place, err error) {
	proof, _, err := m.parts[0].readPart()
	if err != nil {
		return at, err
	}
	f, err := m.parts[0].openReceipt(checker, proof)
	if err != nil {
		return at, err
	}
	fill := c.FillFromImage(storeFinal(f, proof))
	var batch []store.Piece
	var size int
	flush := func() error {
		refused := fill.Take(batch)
		if err := errors.Join(c.Err(), commit()); err != nil {
			return copyFailure{err}
		} else if batch, size = batch[:0], 0; refused != nil {
			return forgery{refused}
		}
		return nil
	}
	for p, err := range m.pieces {
		if batch, size = append(batch, p), size+len(p.Value); err == nil && (len(batch) == piecesAtOnce || size >= bytesAtOnce) {
			err = flush()
		}
		if err != nil {
			return at, err
		}
		if reference.IsRunningKey(p.Item.Key) {
			copy(at.running[:], p.Item.Value)
		}
		if visit != nil {
			visit(&p)
		}
	}
	if err := flush(); err != nil {
		return at, err
	}
	if err := fill.End(); err != nil || c.Ran() != m.point() {
		return at, forgery{errors.Join(errors.New("it is not the state at that entry"), err)}
	}
	at.Point = m.point()
	return at, nil
}

// openImage checks an image in memory. It notes what is wrong with it, in which case visit has been shown nothing that counts.
func (a *Archives) openImage(m *image, visit func(*store.Piece)) (at place, ok bool) {
	d := disk.NewMemory()
	s, err := store.Open(d, a.checker, 16<<20)
	if err == nil {
		at, err = m.fill(a.checker, s.Copy(m.parts[0].shard), func() error { return disk.CommitAndSync(d) }, visit)
	}
	if err != nil {
		a.noteBlock(m.parts[0], err)
	}
	return at, err == nil
}
