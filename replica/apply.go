package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An Onlooker is the State of a replay that wants to know what became of writes.
type Onlooker interface {
	// Decided says that the entry at a Raft index was applied, by a position of the
	// stream, and what a leader would reply. An empty entry has no Op. A checkpoint
	// applies the entries since its root again.
	Decided(position, index uint64, outcome Reply)
}

// Lookup returns the key's record as of the applied index, changing nothing. It may be a tombstone.
func (r *Replica) Lookup(state trie.State, key wire.Hash) (trie.Record, error) {
	return r.recordAt(state, key, r.commit)
}

// Spent reports whether the committed log has decided a write, or would refuse it for ever, and whether it still
// remembers that this very write met a conflict. It also returns how many bytes it has read.
func (r *Replica) Spent(q *Request) (spent, conflicted bool, read int) {
	for index := r.rootIndex + 1; index <= r.commit; index++ {
		entry := r.log.at(index)
		logged := entry.write()
		if read += len(entry.data); logged.Op != 0 && logged.Client == q.Client && logged.Session == q.Session && logged.Seq == q.Seq {
			k, i := r.place(index)
			if status := r.executions[k].effects[i].result.status; status != Denied {
				return true, status == Conflict && fingerprintOf(&logged) == fingerprintOf(q), read
			}
		}
	}
	t, _ := parseTable(r.rootTable) // it has been parsed before
	return t.spent(q), t.conflicted(q), read + len(r.rootTable)
}

// apply applies the committed entry at index, the next in order.
func (r *Replica) apply(index uint64) {
	r.log.committed = r.log.landmarkAt(index)
	if r.ahead != nil {
		r.executeThrough(index)
	}
	f := r.effectAt(index)
	if r.commit = index; r.err != nil {
		return
	}
	if f.order {
		r.orders.obey(r.log.at(index))
	}
	if f.read && r.ahead == nil { // or else it has counted the key
		r.segment.touch(f.record.Key)
	}
	if f.wrote && r.keeper != nil {
		r.keeper.Versioned(index, f.before.Revision, r.version(index, f.before, r.newestAt(index-1)))
	}
	if o, ok := r.state.(Onlooker); ok {
		o.Decided(r.position, index, f.result.reply(r.log.at(index).write()))
	}
	if index%RootEvery == 0 {
		e := r.executions[0]
		root, err := r.state.Advance(r.root, e.changes())
		if err != nil {
			r.fail(err)
			return
		}
		if r.keeper != nil && chain.Accountable {
			r.keeper.Strode(index, r.log.strideTo(index), e.printRow())
		}
		r.takeRoot(index, root, e.table.encode(), slices.Delete(r.executions, 0, 1))
	}
}

func (res result) reply(q Request) Reply {
	return Reply{Request: q, Status: res.status, Index: res.index, Record: trie.Record{Revision: res.before}}
}

func (r *Replica) takeRoot(index uint64, root wire.Hash, table []byte, ahead []*execution) {
	r.rootIndex, r.root, r.rootTable = index, root, table
	r.startAtRoot(ahead)
	if r.keeper != nil {
		if err := r.keeper.Rooted(index, root, r.newestAt(index)); err != nil {
			r.fail(err)
		}
	}
}

// ListTail tells a keeper of the writes that are acknowledged and uncommitted, as if the log were given up. It changes nothing.
func (r *Replica) ListTail(keeper Keeper) { r.tellOfTail(keeper, 0) }

// giveUp tells the keeper of the acknowledged and uncommitted writes beyond an index, before they are cut from the log.
func (r *Replica) giveUp(after uint64) { r.tellOfTail(r.keeper, after) }

// lastAcked returns the last index that this replica has acknowledged to a leader, which may have answered a client on that.
func (r *Replica) lastAcked() uint64 {
	return min(max(r.peers[0].acked.index, r.peers[1].acked.index, r.peers[2].acked.index), r.log.lastIndex())
}

// LastWrite returns the point of the last write that is committed or acknowledged here, or zero if the log shows none.
func (r *Replica) LastWrite() Point {
	for index := max(r.commit, r.lastAcked()); index > r.log.base.index; index-- {
		if entry := r.log.at(index).data; len(entry) > 0 && !isOrder(entry) {
			return r.log.pointAt(index)
		}
	}
	return Point{}
}

func (r *Replica) tellOfTail(keeper Keeper, after uint64) {
	for index, acked := max(after, r.commit)+1, r.lastAcked(); index <= acked && keeper != nil; index++ {
		if q := r.log.at(index).write(); q.Op != 0 {
			keeper.GaveUp(index, q)
		}
	}
}

// install replaces the state by a snapshot that Raft has accepted.
func (r *Replica) install(s *pb.Snapshot) {
	r.installed = r.position
	logHash, root, encoded := splitSnapshot(s)
	r.giveUp(0)                 // even for the leader that sent the tail, which may have forked since
	t, _ := parseTable(encoded) // it came through the gate
	r.log = raftLog{base: logPoint{s.Metadata.GetTerm(), s.Metadata.GetIndex()}, baseHash: logHash}
	r.commit, r.orders = r.log.base.index, t.obeyed
	r.takeRoot(r.commit, root, encoded, nil)
}
