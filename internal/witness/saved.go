package witness

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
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

// A journal is the rows of the last few seconds' batches. A row lists trails, each from where its
// record had got to. Most end in one of a few parcels, and an authenticator with its path is ten
// times the size of its leaf. So a parcel's seal is written once, and the trails point into it.
type journal struct {
	due                []*audit        // that the batch being built has acted on
	seals              []*chain.Parcel // that its row has so far
	first, saved, next uint64          // rows below saved may go at dropAt
	dropAt             time.Duration
}

// Each trail in a row begins with one of these.
const (
	wholeTrail = iota
	newSeal    // which follows; newSeal+n is the nth last that the row has
)

const (
	// sharedSeals is how far back a trail can point.
	sharedSeals = 32
	// maxLeaves bounds what one message can make a witness write.
	maxLeaves = 256
)

func journalRow(n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.RowVerified}, n)
}

// EndBatch writes what the batch's messages were verified by. Call it just before the disk commits.
func (w *Witness) EndBatch() {
	j, row := &w.journal, w.row[:0]
	for _, a := range j.due {
		if c := &a.record; c.tip().last.Position > c.logged.Position {
			row = j.appendTrail(row, c)
			c.logged = c.tip().last.Head
		}
	}
	if len(row) > 0 {
		w.Disk.Set(journalRow(j.next), row)
		j.next++
	}
	clear(j.seals)
	j.due, j.seals, w.row = j.due[:0], j.seals[:0], row
}

// appendTrail appends what a record has verified since it was last logged.
func (j *journal) appendTrail(b []byte, c *record) []byte {
	end := &c.tip().last
	p := end.parcel
	if p == nil || len(p.Points) > maxLeaves {
		return c.since(c.logged).Append(append(b, wholeTrail))
	}
	recent := j.seals[max(0, len(j.seals)-sharedSeals):]
	if i := slices.Index(recent, p); i >= 0 {
		b = append(b, byte(newSeal+len(recent)-i))
	} else {
		b = append(wire.AppendUint(append(b, newSeal), p.Server), p.Incarnation[:]...)
		b = append(p.Path.Append(wire.AppendHashes(b, p.Leaves())), p.Signature[:]...)
		j.seals = append(j.seals, p)
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendCount(b, end.index), end.stream.Shard), end.stream.Number)
	b = append(wire.AppendUint(b, c.logged.Position), c.logged.Hash[:]...)
	return wire.AppendHashes(b, c.digestsAfter(c.logged))
}

// A journalReader decodes the trails of one row.
type journalReader struct {
	*wire.Reader
	seals []storedSeal
}

type storedSeal struct {
	chain.Parcel // without its points
	tree         chain.Tree
}

func (r *journalReader) trail() *evidence.Trail {
	t := new(evidence.Trail)
	form := int(r.Byte())
	if form == wholeTrail {
		t.Read(r.Reader)
		return t
	}
	if form == newSeal {
		r.readSeal()
	}
	i := len(r.seals) - max(1, form-newSeal)
	if i < 0 {
		r.Fail("a pointer to a seal that the row lacks")
		return t
	}
	seal := &r.seals[i]
	leaf := r.UintBelow(uint64(len(seal.tree.Leaves())))
	stream := chain.Stream{Server: seal.Server, Incarnation: seal.Incarnation, Shard: charter.Shard(r.Uint32()), Number: r.Uint()}
	t.From = chain.Head{Position: r.Uint(), Hash: r.Hash()}
	t.Digests = r.Hashes(evidence.MaxTrail)
	t.To = chain.Authenticator{Stream: stream, Path: seal.tree.Path(int(leaf)).Then(seal.Path), Signature: seal.Signature}
	head := t.From
	for _, digest := range t.Digests {
		t.To.Position, t.To.Prev, t.To.Digest = head.Position+1, head.Hash, digest
		head = head.Next(digest)
	}
	return t
}

func (r *journalReader) readSeal() {
	var seal storedSeal
	seal.Server = charter.ID(r.Uint32())
	r.Fill(seal.Incarnation[:])
	leaves := r.Hashes(maxLeaves)
	seal.Path.Read(r.Reader)
	r.Fill(seal.Signature[:])
	if len(leaves) == 0 {
		r.Fail("a seal of nothing")
		return
	}
	seal.tree = chain.NewTree(leaves)
	r.seals = append(r.seals, seal)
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
	in := journalReader{Reader: wire.NewReader(row)}
	for len(in.Rest()) > 0 {
		t := in.trail()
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
	a.record.saved()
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
