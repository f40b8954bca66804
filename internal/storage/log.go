package storage

import (
	"encoding/binary"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
)

// The first bytes of the log's keys, and of those that other packages keep here.
const (
	rowSeals      = 'a' // batch → the seals that the batch's messages came under
	rowPiece      = 'c' // shard, position → one shard's records of one batch, packed
	rowCheckpoint = 'd' // shard, position → a Checkpoint
	rowOpening    = 'e' // shard, position → an Opening
	rowBatch      = 'f' // no batch from this number on is used

	RowPledges   = 'P' // batch → a witness's newest pledges of replies
	RowPrints    = 'h' // a witness's prints of replies
	RowTrack     = 'i' // how far a witness has audited a stream
	RowEvidence  = 'j' // evidence files
	RowRelease   = 'k' // releases of this server's streams
	RowOwner     = 'l' // whose disk this is
	RowTestimony = 'T' // what witnesses have signed that they bear out
)

// batchNumbers is how many numbers are reserved for batches at a time.
const batchNumbers = 1 << 12

// A Log holds a server's chains, one for each shard.
type Log struct {
	disk    Disk
	shards  []*ShardLog
	byShard map[charter.Shard]*ShardLog
	touched []*ShardLog

	// Only batches with seals are numbered.
	batch, reserved, sealsFrom uint64
	seals                      []byte // of the batch being built
	lastSeal                   *chain.Parcel
	sealCount                  uint64

	key, scratch, packed []byte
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

// OpenLog returns the log of those shards as the disk has it, and each shard's
// part of it.
func OpenLog(disk Disk, shards []charter.Shard) (*Log, []*ShardLog, error) {
	l := &Log{disk: disk, byShard: map[charter.Shard]*ShardLog{}}
	next, err := disk.Get([]byte{rowBatch})
	if err != nil {
		return nil, nil, err
	}
	if len(next) == 8 {
		l.batch = lastNumber(next)
	}
	logs := make([]*ShardLog, len(shards))
	for i, shard := range shards {
		if logs[i], err = l.Add(shard); err != nil {
			return nil, nil, err
		}
	}
	// A chain that nobody asked for still needs its seals.
	err = Each(disk, rowOpening, func(key, _ []byte) error {
		_, err := l.Add(charter.Shard(binary.BigEndian.Uint32(key[1:])))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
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

// EndBatch writes what was appended since the last call. The Disk's next Commit
// makes it durable.
func (l *Log) EndBatch() {
	for _, s := range l.touched {
		s.Flush()
		s.touched = false
	}
	if l.touched = l.touched[:0]; len(l.seals) == 0 {
		return
	}
	if l.batch >= l.reserved {
		l.reserved = l.batch + batchNumbers
		l.disk.Set([]byte{rowBatch}, numbered(nil, l.reserved))
	}
	l.disk.Set(batchRow(rowSeals, l.batch), l.seals)
	l.batch, l.seals, l.lastSeal, l.sealCount = l.batch+1, l.seals[:0], nil, 0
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
		n += s.grown
		for _, c := range s.Checkpoints {
			n += c.bytes
		}
	}
	return n
}
