package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// The first bytes of the log's keys, and of those that other packages keep here.
const (
	rowSeals      = 'a' // batch → the seals that the batch's messages came under
	rowJournal    = 'b' // batch → the batch's records, of every shard
	rowPiece      = 'c' // shard, position → one shard's records from there on
	rowCheckpoint = 'd' // shard, position → a Checkpoint
	rowOpening    = 'e' // shard, position → an Opening
	rowBatch      = 'f' // the number of a batch that is not yet used

	RowPromises = 'P' // batch → a witness's newest promises of replies
	RowPrints   = 'h' // a witness's prints of replies
	RowTrack    = 'i' // how far a witness has audited a stream
	RowEvidence = 'j' // evidence files
	RowRelease  = 'k' // releases of this server's streams
	RowOwner    = 'l' // whose disk this is
)

// journalBytes is how much of the journal builds up before it is sorted into
// pieces. It is well under a memtable, so most of it never reaches a table.
const journalBytes = 3 << 20

// A Log holds a server's chains, one for each shard.
//
// A batch touches dozens of shards with a few entries each, but is read back a
// shard at a time. So each batch is written as one row of a short-lived journal,
// which only recovery reads, and every so often each shard's records are written
// again as one piece, and the journal is dropped.
type Log struct {
	disk    Disk
	shards  []*ShardLog
	byShard map[charter.Shard]*ShardLog

	batch     uint64 // the number of the batch being built
	touched   []*ShardLog
	seals     []byte
	lastSeal  *chain.Parcel
	sealCount uint64

	journalFrom, sealsFrom uint64
	journalSize            int
	scratch, packed        []byte
}

// Row returns the key that is a first byte, a shard and then any further bytes.
func Row(kind byte, shard charter.Shard, rest ...byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 48), kind), uint32(shard)), rest...)
}

func positionRow(kind byte, shard charter.Shard, position uint64) []byte {
	return binary.BigEndian.AppendUint64(Row(kind, shard), position)
}

func batchRow(kind byte, batch uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, batch)
}

func rowNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// OpenLog returns the log of those shards as the disk has it, and each shard's
// part of it.
func OpenLog(disk Disk, shards []charter.Shard) (*Log, []*ShardLog, error) {
	l := &Log{disk: disk, byShard: map[charter.Shard]*ShardLog{}}
	next, err := disk.Get([]byte{rowBatch})
	if err != nil {
		return nil, nil, err
	}
	if len(next) == 8 {
		l.batch = rowNumber(next)
	}
	logs := make([]*ShardLog, len(shards))
	for i, shard := range shards {
		if logs[i], err = l.Add(shard); err != nil {
			return nil, nil, err
		}
	}
	// A chain that nobody asked for still has records in the journal, and needs its seals.
	err = Each(disk, rowOpening, func(key, _ []byte) error {
		_, err := l.Add(charter.Shard(binary.BigEndian.Uint32(key[1:])))
		return err
	})
	if err != nil {
		return nil, nil, err
	}

	err = each(disk, []byte{rowJournal}, []byte{rowJournal + 1}, func(key, row []byte) error {
		l.batch = max(l.batch, rowNumber(key)+1)
		journal, err := s2.Decode(nil, row)
		r := wire.NewReader(journal)
		for err == nil && len(r.Rest()) > 0 {
			s, first, records := l.byShard[charter.Shard(r.Uint32())], r.Uint(), r.Bytes(len(journal))
			if err = r.Err(); err == nil && s == nil {
				err = fmt.Errorf("%w: it holds a shard that was never opened", errDamaged)
			} else if err == nil {
				err = s.recover(first, records, true)
			}
		}
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("the log's journal: %w", err)
	}
	l.sort()
	return l, logs, nil
}

// Add returns a shard's part of the log, the same one each time. It is empty if
// the server has never held the shard.
func (l *Log) Add(shard charter.Shard) (*ShardLog, error) {
	if s := l.byShard[shard]; s != nil {
		return s, nil
	}
	s := &ShardLog{log: l, shard: shard}
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("the log of shard %d: %w", shard, err)
	}
	l.shards, l.byShard[shard] = append(l.shards, s), s
	return s, nil
}

// Shards returns the shards whose chains have an entry, ascending.
func (l *Log) Shards() (list []charter.Shard) {
	for _, s := range l.shards {
		if s.Head.Position > 0 {
			list = append(list, s.shard)
		}
	}
	slices.Sort(list)
	return list
}

// each is Scan for a function that can fail.
func each(r Reader, lo, hi []byte, visit func(key, value []byte) error) error {
	var failed error
	err := r.Scan(lo, hi, func(key, value []byte) bool {
		failed = visit(key, value)
		return failed == nil
	})
	if err != nil {
		return err
	}
	return failed
}

// Each calls visit for every row of one kind, in order, until it fails.
func Each(r Reader, kind byte, visit func(key, value []byte) error) error {
	return each(r, []byte{kind}, []byte{kind + 1}, visit)
}

func (l *Log) setPacked(key, value []byte) int {
	l.packed = s2.Encode(l.packed[:cap(l.packed)], value)
	l.disk.Set(key, l.packed)
	return len(l.packed)
}

// EndBatch writes what was appended since the last call. The Disk's next Commit
// makes it durable.
func (l *Log) EndBatch() {
	if len(l.touched) == 0 {
		return
	}
	b := l.scratch[:0]
	for _, s := range l.touched {
		if records := s.unsorted[s.journalled:]; len(records) > 0 {
			b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, s.shard), s.journalFirst), records)
		}
		s.journalled, s.touched = len(s.unsorted), false
	}
	l.scratch, l.touched = b, l.touched[:0]
	l.setPacked(batchRow(rowJournal, l.batch), b)
	if len(l.seals) > 0 {
		l.disk.Set(batchRow(rowSeals, l.batch), l.seals)
	}
	l.seals, l.lastSeal, l.sealCount = l.seals[:0], nil, 0
	l.batch++
	if l.journalSize += len(b); l.journalSize >= journalBytes {
		l.sort()
	}
}

// sort moves everything in the journal into pieces.
func (l *Log) sort() {
	for _, s := range l.shards {
		s.Flush()
	}
	l.disk.DeleteRange(batchRow(rowJournal, l.journalFrom), batchRow(rowJournal, l.batch))
	l.disk.Set([]byte{rowBatch}, binary.BigEndian.AppendUint64(nil, l.batch))
	l.journalFrom, l.journalSize = l.batch, 0
}

// DropSeals deletes the senders' seals that no retained entry refers to.
func (l *Log) DropSeals() {
	needed := l.batch
	for _, s := range l.shards {
		if len(s.Checkpoints) > 1 || s.Refers() {
			needed = min(needed, s.Checkpoints[0].batch)
		}
	}
	if needed > l.sealsFrom {
		l.disk.DeleteRange(batchRow(rowSeals, l.sealsFrom), batchRow(rowSeals, needed))
		l.sealsFrom = needed
	}
}

// Bytes returns the size of the retained entries, as stored.
func (l *Log) Bytes() (n uint64) {
	for _, s := range l.shards {
		for _, c := range s.Checkpoints {
			n += c.bytes
		}
	}
	return n
}
