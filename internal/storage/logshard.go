package storage

import (
	"errors"
	"fmt"
	"sort"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

var errHole = fmt.Errorf("the log has a hole: %w", ErrDamaged)

// A ShardLog is one shard's chain, across all its streams.
type ShardLog struct {
	Head        chain.Head
	Last        chain.Point  // the entry at Head
	Checkpoints []Checkpoint // where each retained segment starts
	Openings    []Opening    // of every stream, also those whose entries are dropped

	log   *Log
	shard charter.Shard
	pin   Pin
	aside []Checkpoint // dropped, but pinned

	unflushed uint64 // the position of the first entry that is in no piece
	grown     uint64 // bytes of the last segment that its Checkpoint does not count yet
	touched   bool
	received  int // messages since the last checkpoint
	packer    packer
}

// A Checkpoint is the first entry of a segment. A blank opening counts as one.
type Checkpoint struct {
	chain.Point
	RootOrdinal uint64 // the [State.Ordinal] of the oldest root that the segment reads
	batch       uint64
	bytes       uint64
}

// An Opening is the first entry of a stream.
type Opening struct {
	Stream chain.StreamID
	Blank  bool
	Before chain.Point // the last entry of the stream before
}

// Position returns the position of the opening entry.
func (o *Opening) Position() uint64 { return o.Before.Position + 1 }

func (s *ShardLog) rows(kind byte, from uint64, visit func(position uint64, row []byte) error) error {
	return each(s.log.disk, positionRow(kind, s.shard, from), positionRow(kind, s.shard, chain.MaxPosition), func(key, row []byte) error {
		return visit(lastNumber(key), row)
	})
}

func (s *ShardLog) load() error {
	err := s.rows(rowOpening, 0, func(position uint64, row []byte) error {
		r, o := wire.NewReader(row), Opening{}
		o.Stream.Read(r)
		o.Blank = r.Bool()
		o.Before = chain.Point{Shard: s.shard, Number: s.number(), Position: position - 1, Prev: r.Hash(), Digest: r.Hash()}
		s.Openings = append(s.Openings, o)
		return r.Done()
	})
	err = errors.Join(err, s.rows(rowCheckpoint, 0, func(position uint64, row []byte) error {
		r := wire.NewReader(row)
		point := chain.Point{Shard: s.shard, Number: s.OpeningAt(position).Stream.Number, Position: position, Prev: r.Hash(), Digest: r.Hash()}
		s.Checkpoints = append(s.Checkpoints, Checkpoint{Point: point, RootOrdinal: r.Uint(), batch: r.Uint(), bytes: r.Uint()})
		return r.Done()
	}))
	if err != nil {
		return err
	} else if (len(s.Checkpoints) == 0) != (len(s.Openings) == 0) {
		return errHole
	} else if len(s.Checkpoints) == 0 {
		return nil
	}
	last := &s.Checkpoints[len(s.Checkpoints)-1]
	s.Head = chain.Head{Position: last.Position - 1, Hash: last.Prev}
	last.bytes, err = readEntries(s.log.disk, s.shard, last.Position, chain.MaxPosition-1, func(entry, _ []byte) { s.extend(entry) })
	if err == nil && s.Head.Position < max(last.Position, s.Openings[len(s.Openings)-1].Position()) {
		err = errHole
	}
	return err
}

func (s *ShardLog) extend(entry []byte) {
	if !chain.Accountable {
		s.Head.Position++
		s.Last = chain.Point{Shard: s.shard, Number: s.number(), Position: s.Head.Position}
		return
	}
	s.Last = chain.Point{Shard: s.shard, Number: s.number(), Position: s.Head.Position + 1, Prev: s.Head.Hash, Digest: wire.Sum(entry)}
	s.Head = s.Head.Next(s.Last.Digest)
}

// Append adds an entry to the chain. beside is nil, or for a received message
// what Beside or BesideWhole returned.
func (s *ShardLog) Append(entry, beside []byte) {
	if !s.touched {
		s.touched, s.log.touched = true, append(s.log.touched, s)
	}
	if s.packer.empty() {
		s.unflushed = s.Head.Position + 1
	}
	s.packer.entries = wire.AppendBytes(wire.AppendBytes(s.packer.entries, entry), beside)
	s.extend(entry)
}

// AppendCheckpoint is Append for the entry that starts a segment.
func (s *ShardLog) AppendCheckpoint(entry []byte, rootOrdinal uint64) {
	if s.Flush(); len(s.Checkpoints) > 0 {
		s.Checkpoints[len(s.Checkpoints)-1].bytes += s.grown
		s.grown = 0
		s.saveCheckpoint() // with its final size
	}
	s.packer.restart()
	s.Append(entry, nil)
	s.Checkpoints = append(s.Checkpoints, Checkpoint{Point: s.Last, RootOrdinal: rootOrdinal, batch: s.log.batch})
	s.saveCheckpoint()
	s.received = 0
}

func (s *ShardLog) saveCheckpoint() {
	c := s.Checkpoints[len(s.Checkpoints)-1]
	row := wire.AppendUint(wire.AppendUint(wire.AppendUint(append(c.Prev[:], c.Digest[:]...), c.RootOrdinal), c.batch), c.bytes)
	s.log.disk.Set(positionRow(rowCheckpoint, s.shard, c.Position), row)
}

// AppendOpening is Append for a stream's first entry. A blank one starts a segment, which
// reads no root older than rootOrdinal.
func (s *ShardLog) AppendOpening(entry []byte, stream chain.StreamID, blank bool, rootOrdinal uint64) {
	s.Openings = append(s.Openings, Opening{Stream: stream, Blank: blank, Before: s.Last})
	row := append(append(wire.AppendBool(stream.Append(nil), blank), s.Last.Prev[:]...), s.Last.Digest[:]...)
	s.log.disk.Set(positionRow(rowOpening, s.shard, s.Head.Position+1), row)
	if blank {
		s.AppendCheckpoint(entry, rootOrdinal)
	} else {
		s.Append(entry, nil)
	}
}

// number returns that of the newest stream.
func (s *ShardLog) number() uint64 {
	if len(s.Openings) == 0 {
		return 0
	}
	return s.Openings[len(s.Openings)-1].Stream.Number
}

// OpeningAt returns the opening of the stream that holds a position.
func (s *ShardLog) OpeningAt(position uint64) Opening {
	if next := sort.Search(len(s.Openings), func(i int) bool { return s.Openings[i].Position() > position }); next > 0 {
		return s.Openings[next-1]
	}
	return Opening{}
}

// Flush writes the shard's newest entries as a piece, where ReadSegment finds them.
func (s *ShardLog) Flush() {
	if s.packer.empty() {
		return
	}
	l := s.log
	l.key = bulkOf(rowPiece, s.shard, s.unflushed).Append(l.key[:0])
	l.packed = s.packer.pack(l.packed[:0])
	l.disk.Set(l.key, l.packed)
	s.grown += uint64(len(l.packed))
}

// Find returns the index of a stream's opening, if this chain passes through that stream.
func (s *ShardLog) Find(stream chain.StreamID) (i int, ok bool) {
	i = sort.Search(len(s.Openings), func(i int) bool { return s.Openings[i].Stream.Number >= stream.Number })
	return i, i < len(s.Openings) && s.Openings[i].Stream == stream
}

// Span returns the first and the last entry of a stream, if this chain passes through it.
func (s *ShardLog) Span(stream chain.StreamID) (first uint64, last chain.Point, ok bool) {
	i, ok := s.Find(stream)
	if !ok {
		return 0, last, false
	}
	return s.Openings[i].Position(), s.LastOf(i), true
}

// LastOf returns the last entry of the stream with the i-th opening.
func (s *ShardLog) LastOf(i int) chain.Point {
	if i+1 < len(s.Openings) {
		return s.Openings[i+1].Before
	}
	return s.Last
}

// SegmentAt returns the first and the last entry of the segment that holds a
// position and, if there is one yet, the next. It is false if that is dropped.
func (s *ShardLog) SegmentAt(position uint64) (start Checkpoint, end chain.Point, ok bool) {
	next := sort.Search(len(s.Checkpoints), func(i int) bool { return s.Checkpoints[i].Position > position })
	if next == 0 {
		return start, end, false
	}
	if end = s.Last; next < len(s.Checkpoints) {
		end = s.Checkpoints[next].Point
	}
	return s.Checkpoints[next-1], end, true
}

// DropSegments deletes the n oldest segments, which must leave one. Any that are pinned are dropped only together with
// the one after them, so that a restart can tell, and are only set aside.
func (s *ShardLog) DropSegments(n int) (dropped bool) {
	pinned := s.pinned()
	if n <= pinned {
		return false
	}
	s.deleteRows(s.Checkpoints[pinned].Position, s.Checkpoints[n].Position, rowPiece, rowCheckpoint)
	s.aside, s.Checkpoints = append(s.aside, s.Checkpoints[:pinned]...), s.Checkpoints[n:]
	return true
}

// ReadSegment returns a shard's flushed entries from a checkpoint up to end, and
// what is beside each.
func ReadSegment(r Reader, shard charter.Shard, start Checkpoint, end uint64) (entries, beside [][]byte, err error) {
	_, err = readEntries(r, shard, start.Position, end, func(entry, b []byte) {
		entries, beside = append(entries, entry), append(beside, b)
	})
	if err == nil && len(entries) != int(end-start.Position+1) {
		err = errHole
	}
	if err != nil {
		return nil, nil, fmt.Errorf("shard %d, positions %d to %d: %w", shard, start.Position, end, err)
	}
	return entries, beside, nil
}

// readEntries visits the entries from a checkpoint up to end or to the last there
// is, which the visitor may keep. It returns the size of their pieces.
func readEntries(r Reader, shard charter.Shard, position, end uint64, visit func(entry, beside []byte)) (size uint64, err error) {
	var unpacked []byte
	err = each(r, positionRow(rowPiece, shard, position), positionRow(rowPiece, shard, end+1), func(key, piece []byte) error {
		before, ok := len(unpacked), false
		if unpacked, ok = unpack(unpacked, piece); !ok || lastNumber(key) != position {
			return errHole
		}
		size += uint64(len(piece))
		for in := wire.NewReader(unpacked[before:]); len(in.Rest()) > 0 && position <= end; position++ {
			entry, beside := in.Bytes(len(unpacked)), in.Bytes(len(unpacked))
			if in.Err() != nil {
				return errHole
			}
			visit(entry, beside)
		}
		return nil
	})
	return size, err
}
