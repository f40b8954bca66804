package storage

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
)

// A server that opens blank may have to go back to its chain as it was before, and show that to its witnesses. So those
// segments can be pinned. Once they are dropped they are no part of the log, but stay on the disk with their senders' seals.

// A Pin names the end of a chain before a blank opening. Its owner stores it, and sets it again after a restart.
type Pin struct {
	Opening uint64 // its position
	Batch   uint64 // the last whose seals the entries before it may refer to
}

// NextPin returns the pin for a blank opening that is the next entry.
func (s *ShardLog) NextPin() Pin { return Pin{s.Head.Position + 1, s.log.batch} }

// SetPin keeps the segments before a blank opening until [ShardLog.Unpin] or [ShardLog.CutToPin].
func (s *ShardLog) SetPin(pin Pin) {
	s.pin = pin
	if n := s.pinned(); n < len(s.Checkpoints) && s.Checkpoints[n].Position > pin.Opening { // they were dropped before a restart
		s.aside, s.Checkpoints = slices.Clone(s.Checkpoints[:n]), s.Checkpoints[n:]
	}
}

// pinned counts the retained segments that are pinned.
func (s *ShardLog) pinned() (n int) {
	for n < len(s.Checkpoints) && s.Checkpoints[n].Position < s.pin.Opening {
		n++
	}
	return n
}

// Oldest returns the first segment that is on the disk, even if that is dropped.
func (s *ShardLog) Oldest() Checkpoint {
	if len(s.aside) > 0 {
		return s.aside[0]
	}
	return s.Checkpoints[0]
}

// Unpin deletes the segments that only the pin has kept.
func (s *ShardLog) Unpin() {
	if len(s.aside) > 0 {
		s.deleteRows(0, s.pin.Opening, rowPiece, rowCheckpoint)
		s.log.sealsFrom = 0
	}
	s.pin, s.aside = Pin{}, nil
}

// CutToPin deletes the blank opening and all that follows it, so that the chain ends as it did before.
// No stream that is cut off may be continued.
func (s *ShardLog) CutToPin() error {
	s.deleteRows(s.pin.Opening, chain.MaxPosition, rowPiece, rowCheckpoint, rowOpening)
	*s = ShardLog{log: s.log, shard: s.shard, touched: s.touched}
	s.log.sealsFrom = 0
	return s.load()
}

func (s *ShardLog) deleteRows(from, to uint64, kinds ...byte) {
	for _, kind := range kinds {
		s.log.disk.DeleteRange(positionRow(kind, s.shard, from), positionRow(kind, s.shard, to))
	}
}

// deleteSeals deletes those of the batches in [from, to), but for what the pins of some shards keep.
func (l *Log) deleteSeals(from, to uint64, shards []*ShardLog) {
	if from >= to {
		return
	}
	i := slices.IndexFunc(shards, func(s *ShardLog) bool { return len(s.aside) > 0 })
	if i < 0 {
		l.disk.DeleteRange(sealsRow(from), sealsRow(to))
		return
	}
	l.deleteSeals(from, min(to, shards[i].aside[0].batch), shards[i+1:])
	l.deleteSeals(max(from, shards[i].pin.Batch+1), to, shards[i+1:])
}
