package replica

import (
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
			index := r.lookAhead()
			results.add(r.restOn(index, r.read(q, index)))
		default:
			r.scratch.entry = q.Append(r.scratch.entry[:0])
			if w := weight(r.scratch.entry, q); tail+w <= maxUncommitted && r.tail()+uint64(len(entries)) < LongTail {
				tail, room = tail+w, room-resultSize(q)
				writes, entries = append(writes, q), append(entries, &pb.Entry{Data: r.scratch.keep()}) // Raft copies it
			} else {
				r.decline(&Reply{Request: *q, Status: Busy})
			}
		}
	}
	last := r.log.lastIndex()
	if len(entries) > 0 && r.propose(entries) {
		// The appends bring the root, so the results are worked out between logging the writes and sending them.
		ready := r.node.Ready()
		r.keep(&ready)
		if r.lookAhead(); r.err != nil {
			return
		}
		for i, q := range writes {
			index := last + 1 + uint64(i)
			results.add(r.restOn(index, r.effectAt(index).result.reply(*q)))
		}
		r.pending.add(batch{position: asked, index: r.ahead.index}, results)
		r.act(&ready, nil)
		r.drain(nil)
		return
	}
	for _, q := range writes {
		r.decline(&Reply{Request: *q, Status: Busy})
	}
	if len(results.leaves) == 0 {
		return
	}
	r.pending.add(batch{position: asked, index: r.ahead.index}, results)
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
	index uint64 // of the last entry executed
}

// lookAhead executes the log to its end, and returns the index there.
func (r *Replica) lookAhead() uint64 {
	if r.ahead == nil {
		r.ahead = &ahead{index: r.commit}
	}
	r.executeThrough(r.log.lastIndex())
	return r.ahead.index
}

func (r *Replica) executeThrough(index uint64) {
	for r.ahead.index < index && r.err == nil {
		r.ahead.index++
		if f := r.effectAt(r.ahead.index); f.read {
			r.segment.touch(f.record.Key)
		}
	}
}

func (r *Replica) read(q *Request, index uint64) Reply {
	if r.err != nil {
		return Reply{}
	}
	key := wire.Sum(q.Key)
	r.segment.touch(key)
	record, err := r.recordAt(r.state, key, index)
	if err != nil {
		r.fail(err)
	}
	p := Reply{Request: *q, Status: OK, Index: index, Record: record}
	if q.Heads {
		p.Heads = &Heads{OfKey: Newest(&p.Record), OfShard: r.newestAt(index), RootIndex: r.rootIndex, Root: r.root}
	}
	if q.Heads || p.Record.Deleted() {
		p.Record = trie.Record{}
	}
	return p
}
