package member

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/wire"
)

// A row is what a Member keeps on the disk beside its copy. An operator's commands change it while the server is stopped.
//
//	row = epoch, its decision unless it is epoch 0, isFrozen, isLost, provenEra, kept(era index), (0 | 1 deletedIn), and from rules 4 on perhaps satIn
type row struct {
	epoch            *epoch.Certified
	isFrozen, isLost bool
	provenEra        int
	kept             closing.Kept
	deletedIn, satIn *epoch.Certified
}

// isDiscarded reports whether the operator has asked for the copy to be salvaged, whoever holds the shard.
func (w row) isDiscarded() bool { return w.isFrozen && w.isLost }

func (w row) encode() []byte {
	b := w.epoch.Epoch.Append(nil)
	if w.epoch.Number > 0 {
		b = w.epoch.Decision.Append(b)
	}
	b = wire.AppendCount(wire.AppendBool(wire.AppendBool(b, w.isFrozen), w.isLost), w.provenEra)
	b = wire.AppendUint(wire.AppendCount(b, w.kept.Era), w.kept.Index)
	if b = wire.AppendOptional(b, w.deletedIn, (*epoch.Certified).Append); w.satIn != nil {
		return w.satIn.Append(b)
	}
	return b
}

func decodeRow(s charter.Shard, saved []byte) (row, error) {
	w, r := row{epoch: new(epoch.Certified)}, wire.NewReader(saved)
	if w.epoch.Epoch.Read(r); w.epoch.Number > 0 {
		w.epoch.Decision.Read(r)
	}
	w.isFrozen, w.isLost, w.provenEra = r.Bool(), r.Bool(), int(r.Uint32())
	w.kept = closing.Kept{Era: int(r.Uint32()), Index: r.Uint()}
	if w.deletedIn = wire.ReadOptional(r, (*epoch.Certified).Read); len(r.Rest()) > 0 {
		w.satIn = new(epoch.Certified)
		w.satIn.Read(r)
	}
	if r.Done() != nil {
		return w, fmt.Errorf("the epoch of shard %d: %w", s, r.Done())
	}
	return w, nil
}

// held returns the proof, for [ranking.OpenRank], of the newest final point at which a copy can work out the records, or nil.
func held(c *store.Copy, e *epoch.Certified) []byte {
	receipt := c.Held()
	isLater := e.Base.Index > receipt.Index
	if e.Base == receipt.Point && receipt.Index > 0 {
		var f epoch.Final
		f.Read(wire.NewReader(receipt.Proof))
		isLater = e.Era > f.Epoch.Era
	}
	if e.Number > 0 && isLater && c.MayBeginAt(e.Base) {
		return e.Append(nil)
	}
	return receipt.Proof
}

// ErrSound reports that a copy is not one that an operator may discard.
var ErrSound = errors.New("this server has no frozen or diverged copy of it: see `ledgerwatch status`")

// Discard deletes a copy that has diverged, and has one that is frozen or of an earlier era salvaged when the server starts.
// It returns the row to save in place of the given one. That keeps the epoch, and bars the server from closing it, since the entries that it has vouched for are gone.
func Discard(s charter.Shard, c *store.Copy, saved []byte) ([]byte, error) {
	if saved == nil {
		return nil, ErrSound
	}
	w, err := decodeRow(s, saved)
	if err != nil {
		return nil, err
	}
	if !w.isFrozen && !c.Diverged() && w.provenEra >= w.epoch.Era {
		return nil, ErrSound
	}
	if !c.Diverged() {
		w.isFrozen, w.isLost = true, true
		return w.encode(), nil
	}
	c.Delete()
	return row{epoch: w.epoch, isLost: w.epoch.Number > 0, provenEra: w.epoch.Era}.encode(), nil
}
