package replica

import (
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Bounds that tests press against.
const (
	MaxTail        = maxTail
	MaxTable       = maxTable
	MaxHeard       = maxHeard
	MaxNumber      = maxNumber
	SegmentEntries = segmentEntries
)

// EntryAt returns an entry of the Raft log, beyond its base.
func (r *Replica) EntryAt(index uint64) LogEntry {
	e := r.log.at(index)
	return LogEntry{Term: e.term, Write: e.data}
}

// TermAt returns the term of an entry of the Raft log, or of its base.
func (r *Replica) TermAt(index uint64) uint64 { return r.log.termAt(index) }

// HashAt returns the running hash of the Raft log at an index, or zero if the log does not reach there.
func (r *Replica) HashAt(index uint64) (hash wire.Hash) {
	if r.log.reaches(index) {
		hash = r.log.pointAt(index).Hash
	}
	return hash
}

// Next returns the point after one more entry.
func (p Point) Next(e LogEntry) Point { return p.next(e) }

// Reaches reports whether the replica's log is at or beyond another's floor.
func (r *Replica) Reaches(other *Replica) bool { return !other.belowFloor(r.log.last()) }

// Enact sets the amendment in force, as an invented checkpoint can.
func (r *Replica) Enact(version uint64) {
	r.orders.version, r.executions[0].table.version = version, version
}

// RecodeCheckpoint decodes a checkpoint and encodes it again.
func RecodeCheckpoint(entry []byte) ([]byte, error) {
	k, err := parseCheckpoint(entry)
	if err != nil {
		return nil, err
	}
	return k.append(nil), nil
}

// InventCheckpoint returns a checkpoint with the same log as another, and other records or sessions under it.
func InventCheckpoint(entry []byte, emptyRoot, emptyTable bool) []byte {
	k, _ := parseCheckpoint(entry)
	if emptyRoot {
		k.root = trie.Empty
	}
	if emptyTable {
		k.rootTable = new(table).encode()
	}
	return k.append(nil)
}

// SharesWith reports whether two replicas have one execution since their root.
func (r *Replica) SharesWith(other *Replica) bool { return r.executions[0] == other.executions[0] }

// RecodeSessions decodes a table of sessions and encodes it again.
func RecodeSessions(table []byte) ([]byte, error) {
	t, err := parseTable(table)
	return t.encode(), err
}

// InventRoles returns a checkpoint with every leader, candidacy and transfer that can be written, in its own term and in the lowest two.
func InventRoles(entry []byte) (invented [][]byte) {
	k, _ := parseCheckpoint(entry)
	for _, k.term = range []uint64{k.term, 0, 1} {
		for k.lead = range NoSeat + 1 {
			for k.candidacy = range askingForVotes + 1 {
				for k.transfer.to = range uint64(NoSeat) + 1 {
					for _, k.transfer.ticks = range []uint64{0, electionTicks - 1} {
						invented = append(invented, k.append(nil))
					}
				}
			}
		}
	}
	return invented
}
