package store

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An archive outlives any layout of the disk. So what it takes from a copy, and gives back to an empty one, has only the reference's own encodings.
// [Copy.StoredCheckpoint], [Copy.StoredFinalFrom], [Copy.Replay] and [Copy.Image] are for the copy of a [Shadow].

// A Piece is part of the image of a checkpoint: an item of the trie, with its version and value if it is a record.
// With no item, its Value is the body or a value of an unfinished transaction.
type Piece struct {
	Item    trie.Item
	Version []byte
	Value   reference.Value
}

// ErrNotKept says that a copy lacks some of what was asked for.
var ErrNotKept = errors.New("the server does not keep that part of the ledger")

// StoredCheckpoint returns a checkpoint on the disk that lies at most two segments before an entry, and the newest such.
func (c *Copy) StoredCheckpoint(index uint64) (at reference.Checkpoint, ok bool) {
	from := index - min(index, 2*reference.MaxSegment)
	ok = from == 0 && c.oldest == 0
	c.scanFrom(rowRoot, from, func(row []byte) bool {
		var t root
		if !c.decode("a checkpoint", row, t.read) || t.Index > index {
			return false
		}
		at, ok = t.checkpoint(), true
		return true
	})
	return at, ok
}

// StoredFinalFrom returns the lowest Final on the disk at or above an index.
func (c *Copy) StoredFinalFrom(index uint64) (f Final, ok bool) {
	c.scanFrom(rowFinal, index, func(row []byte) bool {
		ok = c.decode("a receipt", row, f.read)
		return false
	})
	return f, ok
}

// A Replayed is an entry with its values and its outcome. Value gives that of a version which a transaction has left.
type Replayed struct {
	Entry   *reference.Entry
	Outcome *reference.Outcome
	Value   func(*reference.Change) reference.Value
}

// Replay runs the line from a stored checkpoint again, until visit returns false. It changes nothing.
func (c *Copy) Replay(from reference.Checkpoint, visit func(Replayed) bool) error {
	var m *reference.Machine
	for index := from.Index + 1; ; index++ {
		// A recorder keeps all that it makes, so each segment has its own if that is stored.
		if nodes := c.Nodes(from); nodes != nil && index == from.Index+1 {
			var err error
			if m, err = reference.Open(c.store.checker, c.shard, trie.NewRecorder(nodes), from, epoch.Notarize); err != nil {
				return err
			}
		}
		row := c.entryRow(index)
		e := c.whole(row)
		if e == nil || m == nil {
			return errors.Join(ErrNotKept, c.store.err)
		}
		o, err := m.Run(e)
		if err != nil {
			return err
		}
		c.notePrepared(&entryRow{Entry: e}, o.Prepared)
		if !visit(Replayed{e, o, c.valueLeftBy}) || c.store.err != nil {
			return c.store.err
		}
		for _, proposal := range o.Finished {
			delete(c.open.prepared, proposal)
		}
		from = o.Checkpoint
	}
}

func (c *Copy) valueLeftBy(change *reference.Change) reference.Value {
	return c.preparedValue(change.Proposal, &change.Record)
}

// Image visits the pieces of a stored checkpoint, the items in order of their keys, until each returns false. It returns the checkpoint's entry
// to begin with. Records that no entry after since has written come without their versions and values.
func (c *Copy) Image(at reference.Checkpoint, since uint64, begin func(reference.Point), each func(Piece) bool) error {
	t, ok := c.rootAt(at.Index)
	if !ok || t.checkpoint() != at {
		return ErrNotKept
	}
	begin(t.Point)
	var failed error
	ended, err := triewalk.From(source{c}, t.ref, wire.Hash{}, func(item *trie.Item) bool {
		var p Piece
		p, failed = c.pieceOf(item, since)
		return failed == nil && each(p)
	})
	if !ended || err != nil {
		return errors.Join(err, failed)
	}
	h, err := reference.Summarize(source{c}, t.ref)
	for _, u := range h.Unfinished {
		p := c.prepared(u.Proposal)
		if p.Step == nil {
			return ErrNotKept
		}
		goesOn := each(Piece{Value: p.Txn.Append(nil)})
		for _, value := range p.Values(p.beside) {
			goesOn = goesOn && each(Piece{Value: value})
		}
		if !goesOn {
			break
		}
	}
	return errors.Join(err, c.store.err)
}

func (c *Copy) pieceOf(item *trie.Item, since uint64) (Piece, error) {
	p := Piece{Item: trie.Item{Key: item.Key, Value: item.Value}}
	if !reference.IsRecordKey(item.Key) {
		return p, nil
	}
	record, err := reference.ParseRecord(item.Value)
	if err != nil || record.Index <= since {
		return p, err
	}
	c.noteSighting(item)
	if p.Version, p.Value = c.readVersion(item), c.Value(&record); p.Version == nil || record.Exists() && p.Value == nil {
		return p, errors.Join(ErrNotKept, c.store.err)
	}
	return p, nil
}

// An ImageFill puts the image of a checkpoint into an empty copy. After an error the copy must be deleted.
type ImageFill struct {
	copy  *Copy
	loose pieces
}

// FillFromImage begins a fill to f's checkpoint.
func (c *Copy) FillFromImage(f Final) *ImageFill {
	c.FillTo(f)
	return &ImageFill{c, pieces{others: map[wire.Hash][]byte{}}}
}

// Take takes the next pieces, in which every record has its version and value.
func (f *ImageFill) Take(list []Piece) error {
	c := f.copy
	if c.fill == nil {
		return errors.New("the receipt of an image names no checkpoint")
	}
	var items []trie.Item
	for _, p := range list {
		if len(p.Item.Value) == 0 {
			f.loose.others[p.Value.Digest()] = p.Value
			continue
		}
		if len(items) > 0 && trie.Compare(items[len(items)-1], p.Item) >= 0 {
			return errors.New("the items of an image are out of order")
		}
		at, err := c.takeRecordOf(p)
		if err != nil {
			return err
		}
		items = append(items, trie.Item{Key: p.Item.Key, Value: slices.Clone(p.Item.Value), Notes: at.notes()})
	}
	c.editDraft(items)
	return c.store.err
}

func (c *Copy) takeRecordOf(p Piece) (address, error) {
	if !reference.IsRecordKey(p.Item.Key) {
		return address{}, nil
	}
	record, err := reference.ParseRecord(p.Item.Value)
	if err != nil || record.Revision == 0 {
		return address{}, err
	}
	v, err := record.Link().Open(p.Version)
	if err != nil || record.Exists() && !record.Holds(p.Value) || !record.Exists() && len(p.Value) > 0 {
		return address{}, fmt.Errorf("the image has the wrong version or value for revision %d", record.Revision)
	}
	salt := p.Value.Salt()
	return c.writeFetched(fetched{record.Link(), v.Write.Key, slices.Concat(salt[:], p.Version), p.Value}), nil
}

// End fails unless the pieces were exactly those of the checkpoint.
func (f *ImageFill) End() error {
	c := f.copy
	if c.fill == nil || c.fill.draft.Hash != c.fill.target.Checkpoint.Root {
		return errors.New("the image does not have the state root that its receipt names")
	}
	for c.endFill(); c.fill != nil; c.endFill() {
		if c.diverged || c.store.err != nil || !c.takePrepared(&f.loose) {
			return errors.Join(errors.New("the image lacks an unfinished transaction, or is no state"), c.store.err)
		}
	}
	return c.store.err
}
