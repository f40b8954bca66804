package witness

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// The batch that acts on a message must also store how far its sender is verified, or a crash
// would let that sender take the message back. That takes the new digests, and the signature that
// they lead to. The digests go into a piece of the verified log, where they stay. But a trail's signature
// and an audit's row are thirty times the size of a digest, and the next batch makes them needless.
// So those are written seldom, and meanwhile each batch has one row of the journal for all its signatures:
//
//	row  = any number of (seal, leaf, run, position, position less committed)
//	seal = 0 leaves path signature | n        n: the nth last seal of this row
//
// Most signatures of a batch are in one of a few parcels, so each parcel's seal is written once.

// A journal is the rows of the last few seconds' batches.
type journal struct {
	due         []*audit        // of which the batch being built must store all that is verified
	seals       []*chain.Parcel // that its row has so far
	piece       []byte
	first, next uint64 // the numbers of its rows
	trimAt      time.Duration
}

const (
	// sharedSeals is how far back a row can point.
	sharedSeals = 32
	// maxLeaves bounds what one message can make a witness write.
	maxLeaves = 256
)

func journalRow(n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.RowVerified}, n)
}

// note has the batch store all that an audit has verified.
func (j *journal) note(a *audit) {
	if n := len(j.due); n == 0 || j.due[n-1] != a {
		j.due = append(j.due, a)
	}
}

// EndBatch writes what the batch's messages were verified by, and the signatures that wait. Call it just before the disk commits.
func (w *Witness) EndBatch() {
	w.renewHearBudgets()
	w.keepArrivals()
	w.intake.stored = false
	j := &w.journal
	for _, a := range j.due {
		if a.verified.changed { // the journal goes on from the audit's row, so that must be up to date
			a.save()
		}
	}
	row := w.row[:0]
	for _, a := range j.due {
		if c := &a.verified; c.tip().last.Position > c.logged {
			j.piece = c.writePiece(j.piece[:0], j.next)
			row = j.appendEnd(row, c.tip())
		}
	}
	if len(row) > 0 {
		w.Disk.Set(journalRow(j.next), row)
		j.next++
	}
	clear(j.seals)
	j.due, j.seals, w.row = j.due[:0], j.seals[:0], row
}

// appendEnd appends how far a run has come, with the signature there.
func (j *journal) appendEnd(b []byte, r *run) []byte {
	end := &r.last
	p, leaf, recent := end.parcel, end.index, j.seals[max(0, len(j.seals)-sharedSeals):]
	if p == nil || len(p.Points) > maxLeaves {
		p, leaf = new(end.authenticator()).Parcel(), 0
	}
	if i := slices.Index(recent, p); i >= 0 {
		b = wire.AppendCount(b, len(recent)-i)
	} else {
		b = wire.AppendHashes(wire.AppendCount(b, 0), p.Leaves())
		b = (&evidence.Sender{Path: p.Path, Signature: p.Signature}).Append(b)
		j.seals = append(j.seals, p)
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendCount(b, leaf), r.id), end.Position)
	return wire.AppendUint(b, end.Position-min(r.committed, end.Position))
}

// trimJournal deletes the rows that no verified log needs any more.
func (w *Witness) trimJournal(now time.Duration) {
	j := &w.journal
	if now < j.trimAt {
		return
	}
	j.trimAt = now + saveEvery
	needed := j.next
	for _, a := range w.audits {
		if c := &a.verified; c.logged > c.stored.Position {
			needed = min(needed, c.loggedIn)
		}
	}
	if needed > j.first {
		w.Disk.DeleteRange(journalRow(j.first), journalRow(needed))
		j.first = needed
	}
}

// A loggedEnd is what a row of the journal says of a run.
type loggedEnd struct {
	position, committed uint64
	seal                *loggedSeal
	leaf                int
}

type loggedSeal struct {
	leaves []wire.Hash
	evidence.Sender
}

// loadJournal brings each verified log from its audit's row up to the last batch.
func (w *Witness) loadJournal() error {
	ends := map[uint32]loggedEnd{}
	err := storage.Each(w.Disk, storage.RowVerified, func(key, row []byte) error {
		w.journal.next = binary.BigEndian.Uint64(key[1:]) + 1
		return readEnds(wire.NewReader(row), ends)
	})
	for _, a := range w.audits {
		if tip := a.verified.tip(); err == nil && tip != nil && ends[tip.id].position > tip.last.Position {
			err = a.verified.resume(ends[tip.id])
		}
	}
	if err != nil {
		return fmt.Errorf("the journal of verified entries: %w", err)
	}
	return nil
}

func readEnds(in *wire.Reader, ends map[uint32]loggedEnd) error {
	var seals []*loggedSeal
	for len(in.Rest()) > 0 && in.Err() == nil {
		back := int(in.UintBelow(uint64(len(seals) + 1)))
		if back == 0 {
			seal := &loggedSeal{leaves: in.Hashes(maxLeaves)}
			seal.Read(in)
			seals, back = append(seals, seal), 1
		}
		end := loggedEnd{seal: seals[len(seals)-back]}
		end.leaf = int(in.UintBelow(uint64(len(end.seal.leaves))))
		id := in.Uint32()
		end.position = in.Uint()
		end.committed = end.position - in.UintBelow(end.position+1)
		ends[id] = end
	}
	return in.Done()
}

// resume extends the tip by its pieces, up to where the journal says that it had come.
func (c *verifiedLog) resume(end loggedEnd) error {
	tip := c.tip()
	digests, _, err := c.readPieces(tip, tip.last.Position, end.position)
	if err != nil {
		return err
	}
	path := chain.NewTree(end.seal.leaves).Path(end.leaf).Then(end.seal.Path)
	signed := &chain.Authenticator{Stream: tip.last.stream, Position: end.position, Path: path, Signature: end.seal.Signature}
	head, links := tip.last.Head, make([]evidence.Link, len(digests))
	for i, digest := range digests {
		signed.Prev, signed.Digest = head.Hash, digest
		head = head.Next(digest)
		links[i] = evidence.Link{Digest: digest, Hash: head.Hash}
	}
	if chain.PositionLeaf(signed.Stream.Shard, signed.Stream.Number, head.Position, head.Hash) != end.seal.leaves[end.leaf] {
		return fmt.Errorf("digests that do not lead to their signature: %w", storage.ErrDamaged)
	}
	c.remember(links)
	tip.last, tip.committed = signatureOf(signed), max(tip.committed, end.committed)
	c.logged, c.digests = end.position, nil
	return nil
}
