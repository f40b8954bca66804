package storage

import (
	"encoding/binary"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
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
	l.disk.Set(sealsRow(l.batch), l.seals)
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
		l.deleteSeals(l.sealsFrom, needed, l.shards)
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
