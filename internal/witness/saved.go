package witness

import (
	"encoding/binary"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// save writes the audit's rows, so that a restart goes on from there.
func (a *audit) save() {
	a.saveAt = a.w.World.Now() + saveEvery
	a.noteWitnesses()
	a.saveInherited()
	a.overflow.saveAs(storage.RowOverflow)
	if a.verified.flush(); !a.verified.changed {
		return
	}
	a.verified.changed = false
	b := wire.AppendUint(a.appendName(nil), a.waiver)
	b = append(wire.AppendUint(wire.AppendUint(b, a.commits.ledTerm), a.commits.led.Index), a.commits.led.Hash[:]...)
	b = a.certifier.released.append(a.verified.append(a.certifier.newest.append(b)))
	if a.replaced != nil {
		b = a.replaced.Append(b)
	}
	a.w.Disk.Set(a.row(storage.RowAudit), b)
}

// noteWentBack stores that at once, in the batch that stores the verified log.
func (a *audit) noteWentBack(wentBack bool) {
	if a.wentBack = wentBack; wentBack {
		a.w.Disk.Set(a.row(storage.RowWentBack), []byte{1})
	} else {
		a.w.Disk.Delete(a.row(storage.RowWentBack))
	}
}

func (a *audit) row(kind byte) []byte {
	return binary.BigEndian.AppendUint32(storage.Row(kind, a.shard.id), uint32(a.server))
}

func (a *audit) appendName(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, a.server), a.shard.id)
}

// readName returns the audit that a row is of, or nil.
func (w *Witness) readName(in *wire.Reader) *audit {
	return w.auditOf(charter.ID(in.Uint32()), charter.Shard(in.Uint32()))
}

// saveAs writes the row that lists the runs of an inheritance or an overflow, if they have changed.
func (c *verifiedLog) saveAs(kind byte) {
	switch a := c.audit; {
	case !c.changed:
	case len(c.runs) == 0:
		c.w.Disk.Delete(a.row(kind))
	default:
		c.w.Disk.Set(a.row(kind), c.append(a.appendName(nil)))
	}
	c.changed = false
}

// loadRuns reads the rows that saveAs has written, each into one of its audit's logs.
func (w *Witness) loadRuns(kind byte, name string, logOf func(*audit) *verifiedLog) error {
	return storage.Each(w.Disk, kind, func(_, row []byte) error {
		in := wire.NewReader(row)
		if a := w.readName(in); a != nil {
			if logOf(a).read(in); in.Done() != nil {
				return fmt.Errorf("the %s of an audit: %w", name, in.Err())
			}
		}
		return in.Err()
	})
}

func (w *Witness) loadAudit(_, row []byte) error {
	in := wire.NewReader(row)
	a := w.readName(in)
	if a == nil {
		return in.Err()
	}
	a.waiver = in.Uint()
	a.commits.ledTerm, a.commits.led = in.Uint(), replica.Point{Index: in.Uint(), Hash: in.Hash()}
	a.certifier.newest.read(in)
	if a.verified.read(in); len(in.Rest()) > 0 { // the rows of earlier builds end here
		a.certifier.released.read(in)
	}
	if len(in.Rest()) > 0 {
		a.replaced = new(chain.Authenticator)
		a.replaced.Read(in)
	}
	if in.Done() != nil {
		return fmt.Errorf("the verified log of an audit: %w", in.Err())
	}
	if tip := a.verified.tip(); tip != nil {
		a.target = tip.last
	}
	mark, err := w.Disk.Get(a.row(storage.RowWentBack))
	a.wentBack = mark != nil
	return err
}
