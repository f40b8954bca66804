package witness

import (
	"encoding/binary"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// The batch that acts on a message must also store how far its sender is verified, or a crash
// would let that sender take the message back. A row for each stream in each batch would be dear.
// So a batch has one row for them all, in the journal, which is dropped once the records' own rows
// have caught up with it.

// A journal is the rows of the last few seconds' batches.
type journal struct {
	due                []*audit // that the batch being built has acted on
	row                []byte
	first, saved, next uint64 // rows below saved may go at dropAt
	dropAt             time.Duration
}

func journalRow(n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.RowVerified}, n)
}

// EndBatch writes what the batch's messages were verified by. Call it just before the disk commits.
func (w *Witness) EndBatch() {
	j := &w.journal
	for _, a := range j.due {
		if c := &a.record; c.tip().last.Position > c.logged {
			j.row = c.since(max(c.logged, c.base.Position)).Append(j.row)
			c.logged = c.tip().last.Position
		}
	}
	if len(j.row) > 0 {
		w.Disk.Set(journalRow(j.next), j.row)
		j.next++
	}
	j.due, j.row = j.due[:0], j.row[:0]
}

// note has the batch store all that an audit has verified.
func (j *journal) note(a *audit) {
	if n := len(j.due); n == 0 || j.due[n-1] != a {
		j.due = append(j.due, a)
	}
}

// trim is called when every audit that was due has been saved.
func (j *journal) trim(disk storage.Disk, now time.Duration) {
	if now < j.dropAt {
		return
	}
	if j.saved > j.first {
		disk.DeleteRange(journalRow(j.first), journalRow(j.saved))
	}
	j.first, j.saved, j.dropAt = j.saved, j.next, now+2*choresEvery
}

func (w *Witness) loadJournal(key, row []byte) error {
	w.journal.next = binary.BigEndian.Uint64(key[1:]) + 1
	in := wire.NewReader(row)
	for len(in.Rest()) > 0 {
		t := new(evidence.Trail)
		t.Read(in)
		a := w.find(t.To.Stream.Server, t.To.Stream.Shard)
		if in.Err() != nil || a == nil {
			continue
		}
		if c, tip := &a.record, a.record.tip(); tip != nil && tip.covers(t.To.Stream, t.From.Position) && t.To.Position > tip.last.Position {
			c.store(tip, t)
			tip.last = signatureOf(&t.To)
			c.restartMemory()
		}
	}
	if err := in.Done(); err != nil {
		return fmt.Errorf("the journal of verified entries: %w", err)
	}
	return nil
}

// save writes the audit's rows, so that a restart goes on from there.
func (a *audit) save() {
	a.noteWitnesses()
	if a.record.flush(); !a.record.changed {
		return
	}
	a.record.changed, a.record.logged = false, a.record.stored.Position
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, a.server), a.shard.id), a.waiver)
	b = append(wire.AppendUint(wire.AppendUint(b, a.commits.ledTerm), a.commits.led.Index), a.commits.led.Hash[:]...)
	b = a.record.append(a.certifier.newest.append(b))
	a.w.Disk.Set(binary.BigEndian.AppendUint32(storage.Row(storage.RowAudit, a.shard.id), uint32(a.server)), b)
}

func (w *Witness) loadAudit(_, row []byte) error {
	in := wire.NewReader(row)
	a := w.auditOf(charter.ID(in.Uint32()), charter.Shard(in.Uint32()))
	if a == nil {
		return in.Err()
	}
	a.waiver = in.Uint()
	a.commits.ledTerm, a.commits.led = in.Uint(), replica.Point{Index: in.Uint(), Hash: in.Hash()}
	a.certifier.newest.read(in)
	if a.record.read(in); in.Done() != nil {
		return fmt.Errorf("the record of an audit: %w", in.Err())
	}
	if tip := a.record.tip(); tip != nil {
		a.target = tip.last
	}
	return nil
}
