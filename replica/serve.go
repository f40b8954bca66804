package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// serve handles clients' requests. A leader works out every result at once, and holds it until a
// follower has signed it too (results.go).
func (r *Replica) serve(requests []Request) {
	asked := r.position
	tail, room := r.log.weightOf(r.commit, r.log.lastIndex()), maxPending-r.pending.size
	results := &r.scratch.results
	results.reset()
	var writes []*Request
	var entries []*pb.Entry
	for i := range requests {
		switch q := &requests[i]; {
		case !r.gate.terms.May(q.Client, q.Op != Get, q.Key):
			r.decline(&Reply{Request: *q, Status: Denied})
		case r.membership != joined:
			r.decline(&Reply{Request: *q, Status: Waiting})
		case !r.leads():
			r.decline(&Reply{Request: *q, Status: NotLeader, Index: raftID(r.lead)})
		case resultSize(q) > room:
			r.decline(&Reply{Request: *q, Status: Busy})
		case q.Op == Get:
			room -= resultSize(q)
			results.add(new(r.lookAhead().read(q)))
		default:
			r.scratch.entry = q.Append(r.scratch.entry[:0])
			if w := weight(r.scratch.entry, q); tail+w <= maxUncommitted {
				tail, room = tail+w, room-resultSize(q)
				writes, entries = append(writes, q), append(entries, &pb.Entry{Data: r.scratch.keep()}) // Raft copies it
			} else {
				r.decline(&Reply{Request: *q, Status: Busy})
			}
		}
	}
	proposed := len(entries) > 0 && r.propose(entries)
	for i, q := range writes {
		if proposed {
			results.add(new(r.lookAhead().executeNext(q, entries[i].Data)))
		} else {
			r.decline(&Reply{Request: *q, Status: Busy})
		}
	}
	if len(results.leaves) == 0 {
		return
	}
	r.pending.add(batch{position: asked, index: r.ahead.index}, results)
	if proposed {
		r.drain(nil) // the appends bring the root
		return
	}
	// One follower makes a quorum, and each message is logged twice and replayed four
	// times. So only the one that lately answered first is asked, unless it is in arrears.
	for _, seat := range r.others() {
		if seat == r.quick || r.quick == NoSeat || len(r.pending.batches) > maxArrears {
			r.ask(seat, r.pending.newest(), false)
		}
	}
}

// maxArrears is how many batches of results may wait before both followers are asked.
const maxArrears = 2

// ahead is the state that a leader's whole log leads to, uncommitted entries included. Results
// come from it, reads too. A read at the commit index would not do: a rogue leader could have a
// write acknowledged, hand out its receipt, never log that acknowledgement, and then answer reads
// from before the write by a correct run.
type ahead struct {
	r       *Replica
	index   uint64 // of the last entry executed
	table   table
	changes []change // by ascending index
	tags    []byte   // a byte of each one's key, as in an overlay
	applied int      // how many of those the applied state has by now
}

// A change is the record that an entry wrote.
type change struct {
	record trie.Record
	index  uint64
}

// lookAhead returns the state at the end of the log, or beyond it if this step has added to that.
func (r *Replica) lookAhead() *ahead {
	if r.ahead == nil {
		r.ahead = &ahead{r: r, index: r.commit, table: table{order: r.table.order, newest: r.table.newest, sessions: r.table.clone()}}
	}
	r.ahead.executeThrough(r.log.lastIndex())
	return r.ahead
}

func (a *ahead) executeThrough(index uint64) {
	for a.index < index && a.r.err == nil {
		a.index++
		a.r.execute(&a.table, a, a.index, a.r.log.at(a.index).data)
	}
}

// executeNext executes a write that is about to enter the log, and returns its result.
func (a *ahead) executeNext(q *Request, entry []byte) Reply {
	a.index++
	_, res := a.r.execute(&a.table, a, a.index, entry)
	return res.reply(*q)
}

func (a *ahead) read(q *Request) Reply {
	p := Reply{Request: *q, Status: OK, Index: a.index, Record: a.get(wire.Sum(q.Key))}
	if q.Heads {
		p.Heads = &Heads{OfKey: Newest(&p.Record), OfShard: a.table.newest, RootIndex: a.r.rootIndex, Root: a.r.root}
	}
	if q.Heads || p.Record.Deleted() {
		p.Record = trie.Record{}
	}
	return p
}

func (a *ahead) get(key wire.Hash) trie.Record {
	a.r.segment.touch(key)
	for i := len(a.tags) - 1; i >= a.applied; i-- {
		if a.tags[i] == tagOf(key) && a.changes[i].record.Key == key {
			return a.changes[i].record
		}
	}
	return applied{a.r}.get(key)
}

func (a *ahead) set(record trie.Record, _ uint64, _ []byte) {
	a.changes, a.tags = append(a.changes, change{record, a.index}), append(a.tags, tagOf(record.Key))
}

// forget drops the change made at an index, which the applied state now has.
func (a *ahead) forget(index uint64) {
	if a.applied == len(a.changes) || a.changes[a.applied].index != index {
		return
	}
	if a.applied++; 2*a.applied >= len(a.changes) {
		a.changes, a.tags, a.applied = slices.Delete(a.changes, 0, a.applied), slices.Delete(a.tags, 0, a.applied), 0
	}
}
