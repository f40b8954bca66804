package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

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

// Lookup returns the key's record as of the applied index, changing nothing.
func (r *Replica) Lookup(state trie.State, key wire.Hash) (trie.Record, error) {
	if record := r.overlay.find(key); record != nil {
		return *record, nil
	}
	return state.Get(r.root, key)
}

func (r *Replica) get(key wire.Hash) trie.Record {
	r.segment.touch(key)
	record, err := r.Lookup(r.state, key)
	if err != nil {
		r.fail(err)
	}
	return record
}

// apply applies the committed entry at index, the next in order.
func (r *Replica) apply(index uint64) {
	r.commit = index
	q, res := r.decide(index, r.log.at(index))
	if q.Op != 0 && len(r.writes) > 0 && r.writes[0].index == index {
		r.reply(res.reply(r.takeWrite()))
	}
	if o, ok := r.state.(Onlooker); ok {
		o.Decided(r.position, index, *res.reply(q))
	}
	if index%RootEvery == 0 && r.err == nil {
		root, err := r.state.Advance(r.root, r.overlay.sorted())
		if err != nil {
			r.fail(err)
			return
		}
		r.takeRoot(index, root, r.table.encode())
	}
}

// decide gives an entry its effect on the table and the records.
func (r *Replica) decide(index uint64, e *logged) (q Request, res result) {
	if q = e.write(); isOrder(e.data) {
		o, _ := parseOrder(e.data) // it came through the gate
		r.table.obey(o)
	} else if q.Op != 0 {
		// Every replica checks the rules, so a leader cannot wave a write through.
		if terms := r.gate.terms.At(int(r.table.version)); terms == nil { // only after an invented checkpoint
			r.fail(ErrUnknownCharter)
		} else if res.status = Denied; terms.May(q.Client, true, q.Key) {
			res = r.table.once(&q, func() result { return r.write(index, &q) })
		}
	}
	return q, res
}

func (res result) reply(q Request) *Reply {
	return &Reply{Request: q, Status: res.status, Index: res.index, Record: trie.Record{Revision: res.before}}
}

// write is the whole of the key-value rules. A key's revision is the Raft index
// of its last write, so it only ever rises, across deletes too.
func (r *Replica) write(index uint64, q *Request) result {
	key := wire.Sum(q.Key)
	old := r.get(key)
	res := result{status: OK, index: index, before: old.Revision}
	switch {
	case q.If && q.Expect != old.Revision:
		res.status = Conflict
	case q.Op == Delete:
		r.overlay.set(trie.Record{Key: key})
	default:
		record := trie.Record{Key: key, Value: q.Value, Revision: index, Created: index, Version: 1, Writer: uint32(q.Client)}
		if old.Revision != 0 {
			record.Created, record.Version = old.Created, old.Version+1
		}
		r.overlay.set(record)
	}
	return res
}

func (r *Replica) takeRoot(index uint64, root wire.Hash, table []byte) {
	r.rootIndex, r.root, r.rootTable = index, root, table
	r.overlay.clear()
	if r.keeper != nil {
		if err := r.keeper.Rooted(index, root); err != nil {
			r.fail(err)
		}
	}
}

// install replaces the state by a snapshot that Raft has accepted.
func (r *Replica) install(s *pb.Snapshot) {
	root, table := wire.Hash(s.Data), s.Data[len(wire.Hash{}):]
	r.table, _ = parseTable(table) // it came through the gate
	r.log = raftLog{base: logPoint{s.Metadata.GetTerm(), s.Metadata.GetIndex()}}
	r.commit = r.log.base.index
	r.takeRoot(r.commit, root, table)
}
