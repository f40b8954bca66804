package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// A Point names a Raft log up to an index by the running hash of its entries, terms included.
// Raft compares logs by term and index alone, which is enough only while no leader forks.
type Point struct {
	Index uint64
	Hash  wire.Hash
}

// next returns the point after one more entry.
func (p Point) next(e LogEntry) Point {
	if !chain.Accountable {
		binary.BigEndian.PutUint64(p.Hash[:], e.Term)
		return Point{p.Index + 1, p.Hash}
	}
	return p.after(e.digest())
}

// after is next for an entry's digest, which is all that a [Stride] has of it.
func (p Point) after(digest wire.Hash) Point {
	var both [2 * hashSize]byte
	copy(both[:], p.Hash[:])
	copy(both[hashSize:], digest[:])
	return Point{p.Index + 1, wire.Sum(both[:])}
}

// A logPoint is the end of a Raft log, as elections and floors compare it.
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
	base     logPoint // the last entry dropped
	baseHash wire.Hash
	entries  []logged
	// Nearly every question is about the last entry or the last committed one, and the entries
	// are seldom in the processor's cache. So these two are copied here. Index 0 stands for none.
	newest, committed landmark
}

type landmark struct {
	Point
	term uint64
}

// A logged entry is small and has one pointer, as a server holds a few hundred thousand.
type logged struct {
	term   uint64
	hash   wire.Hash // of the log up to here
	data   []byte    // a write, an order, or nothing
	size   int32     // of the write's value
	weight int32
	total  int // the weight of the log up to here, from an arbitrary origin
}

// write decodes the entry, which has been parsed before. Op is 0 unless it is a write.
func (e *logged) write() (q Request) {
	if len(e.data) > 0 && !isOrder(e.data) {
		q, _ = ParseWrite(e.data)
	}
	return q
}

// weight is what a write costs in a checkpoint, in proof nodes and in values held.
func weight(encoded []byte, q *Request) int {
	if len(encoded) == 0 {
		return 0
	}
	return max(len(encoded), minWeight) + int(q.Size)/64
}

func (l *raftLog) lastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *raftLog) last() logPoint { return l.point(l.lastIndex()) }

func (l *raftLog) point(index uint64) logPoint { return logPoint{l.termAt(index), index} }

func (l *raftLog) at(index uint64) *logged { return &l.entries[index-l.base.index-1] }

func (l *raftLog) landmarkAt(index uint64) landmark {
	switch index {
	case l.base.index:
		return landmark{Point{index, l.baseHash}, l.base.term}
	case l.newest.Index:
		return l.newest
	case l.committed.Index:
		return l.committed
	}
	e := l.at(index)
	return landmark{Point{index, e.hash}, e.term}
}

func (l *raftLog) termAt(index uint64) uint64 { return l.landmarkAt(index).term }

func (l *raftLog) pointAt(index uint64) Point { return l.landmarkAt(index).Point }

// reaches reports whether the log can say what it has at an index.
func (l *raftLog) reaches(index uint64) bool { return index >= l.base.index && index <= l.lastIndex() }

// holds reports whether the log is known to be the one that p names, up to there.
func (l *raftLog) holds(p Point) bool { return l.reaches(p.Index) && l.pointAt(p.Index) == p }

// differs reports whether the log is known to be another.
func (l *raftLog) differs(p Point) bool { return l.reaches(p.Index) && l.pointAt(p.Index) != p }

// weightOf returns the weight of the entries in (after, upTo].
func (l *raftLog) weightOf(after, upTo uint64) int {
	if after >= upTo {
		return 0
	}
	first := l.at(after + 1)
	return l.at(upTo).total - first.total + int(first.weight)
}

// batchEnd returns the index after the last entry of [lo, hi) that one append may bring.
func (l *raftLog) batchEnd(lo, hi uint64) uint64 {
	end := lo
	for size := 0; end < min(hi, lo+MaxRequests) && size < MaxValue; end++ {
		size += int(l.at(end).size)
	}
	return end
}

// put stores an entry, dropping any that it replaces, and returns its write.
func (l *raftLog) put(index uint64, e LogEntry) Request {
	l.cutFrom(index)
	item := logged{term: e.Term, hash: l.pointAt(index - 1).next(e).Hash, data: e.Write}
	q := item.write()
	item.size, item.weight = int32(q.Size), int32(weight(e.Write, &q))
	if item.total = int(item.weight); len(l.entries) > 0 {
		item.total += l.entries[len(l.entries)-1].total
	}
	l.entries, l.newest = append(l.entries, item), landmark{Point{index, item.hash}, item.term}
	return q
}

// cutFrom drops the entries from an index on, which are not committed.
func (l *raftLog) cutFrom(index uint64) {
	if index <= l.lastIndex() {
		l.entries, l.newest = l.entries[:index-l.base.index-1], landmark{}
	}
}

func (l *raftLog) dropThrough(index uint64) {
	base, hash := l.point(index), l.pointAt(index).Hash
	l.entries = slices.Delete(l.entries, 0, int(index-l.base.index))
	l.base, l.baseHash = base, hash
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
	return raftEntries(lo, int(l.batchEnd(lo, hi)-lo), func(i int) LogEntry { e := l.at(lo + uint64(i)); return LogEntry{e.term, e.data} }), nil
}

// raftEntries returns n entries from an index on, in Raft's form.
func raftEntries(first uint64, n int, entry func(i int) LogEntry) []*pb.Entry {
	boxes := make([]struct {
		pb.Entry
		term, index uint64
	}, n)
	entries := make([]*pb.Entry, n)
	for i := range boxes {
		b, e := &boxes[i], entry(i)
		b.term, b.index = e.Term, first+uint64(i)
		b.Term, b.Index, b.Data = &b.term, &b.index, e.Write
		entries[i] = &b.Entry
	}
	return entries
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	r := s.r
	if r.rootIndex == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshot(r.log.point(r.rootIndex), r.log.pointAt(r.rootIndex).Hash, r.root, r.rootTable), nil
}

// snapshot's data is the log's hash, the root and the table.
func snapshot(at logPoint, logHash, root wire.Hash, table []byte) *pb.Snapshot {
	data := slices.Concat(logHash[:], root[:], table)
	return &pb.Snapshot{Data: data, Metadata: &pb.SnapshotMetadata{ConfState: voters(), Index: &at.index, Term: &at.term}}
}

func splitSnapshot(s *pb.Snapshot) (logHash, root wire.Hash, table []byte) {
	r := wire.NewReader(s.Data)
	return r.Hash(), r.Hash(), r.Rest()
}
