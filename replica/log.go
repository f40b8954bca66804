package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A logPoint is the end of a Raft log.
type logPoint struct{ term, index uint64 }

func (p logPoint) behind(q logPoint) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func (p logPoint) orLater(q logPoint) logPoint {
	if p.behind(q) {
		return q
	}
	return p
}

// raftLog is the tail of the Raft log. It always reaches back to the root, so a
// snapshot can be continued from it.
type raftLog struct {
	base    logPoint // the last entry dropped
	entries []logged
}

type logged struct {
	entry *pb.Entry
	term  uint64  // the entry's, two pointers nearer
	write Request // Op is 0 in an empty entry or an order
	total int     // the weight of the log up to here, from an arbitrary origin
}

// weight is what a write costs in a checkpoint, in exhibits and in values held.
func weight(encoded []byte, q *Request) int {
	if len(encoded) == 0 {
		return 0
	}
	return max(len(encoded), 512) + int(q.Size)/64
}

func (l *raftLog) lastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *raftLog) last() logPoint { return l.point(l.lastIndex()) }

func (l *raftLog) point(index uint64) logPoint { return logPoint{l.termAt(index), index} }

func (l *raftLog) at(index uint64) *logged { return &l.entries[index-l.base.index-1] }

func (l *raftLog) termAt(index uint64) uint64 {
	if index == l.base.index {
		return l.base.term
	}
	return l.at(index).term
}

// holds reports whether the log has that entry.
func (l *raftLog) holds(p logPoint) bool {
	return p.index >= l.base.index && p.index <= l.lastIndex() && l.termAt(p.index) == p.term
}

// weightOf returns the weight of the entries in (after, upTo].
func (l *raftLog) weightOf(after, upTo uint64) int {
	if after >= upTo {
		return 0
	}
	first := l.at(after + 1)
	return l.at(upTo).total - first.total + weight(first.entry.Data, &first.write)
}

// put stores an entry, dropping any that it replaces. Its write has been parsed before.
func (l *raftLog) put(e *pb.Entry) *logged {
	l.entries = l.entries[:e.GetIndex()-l.base.index-1]
	item := logged{entry: e, term: e.GetTerm()}
	if len(e.Data) > 0 && !isOrder(e.Data) {
		item.write, _ = ParseWrite(e.Data)
	}
	if item.total = weight(e.Data, &item.write); len(l.entries) > 0 {
		item.total += l.entries[len(l.entries)-1].total
	}
	l.entries = append(l.entries, item)
	return &l.entries[len(l.entries)-1]
}

func (l *raftLog) dropThrough(index uint64) {
	base := l.point(index)
	l.entries = slices.Delete(l.entries, 0, int(index-l.base.index))
	l.base = base
}

// storage shows a replica to Raft.
type storage struct {
	r    *Replica
	hard *pb.HardState
}

func voters() *pb.ConfState { return &pb.ConfState{Voters: []uint64{1, 2, 3}} }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) { return s.hard, voters(), nil }
func (s storage) FirstIndex() (uint64, error)                         { return s.r.log.base.index + 1, nil }
func (s storage) LastIndex() (uint64, error)                          { return s.r.log.lastIndex(), nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch l := &s.r.log; {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.termAt(index), nil
	}
}

// Entries cuts batches by count and by the size of their values, which Raft
// cannot see, rather than by the size of their protobuf form.
func (s storage) Entries(lo, hi, _ uint64) ([]*pb.Entry, error) {
	l := &s.r.log
	if lo <= l.base.index {
		return nil, raft.ErrCompacted
	}
	hi = min(hi, lo+MaxRequests)
	entries := make([]*pb.Entry, 0, hi-lo)
	for size := 0; lo < hi && size < MaxValue; lo++ {
		entries = append(entries, l.at(lo).entry)
		size += int(l.at(lo).write.Size)
	}
	return entries, nil
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	r := s.r
	if r.rootIndex == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshot(r.log.point(r.rootIndex), append(r.root[:len(r.root):len(r.root)], r.rootTable...)), nil
}

// snapshot's data is the root followed by the table.
func snapshot(at logPoint, data []byte) *pb.Snapshot {
	return &pb.Snapshot{Data: data, Metadata: &pb.SnapshotMetadata{ConfState: voters(), Index: &at.index, Term: &at.term}}
}
