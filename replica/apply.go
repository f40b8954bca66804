package replica

import (
	"cmp"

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

// Lookup returns the key's record as of the applied index, changing nothing. It may be a tombstone.
func (r *Replica) Lookup(state trie.State, key wire.Hash) (trie.Record, error) {
	if record := r.overlay.find(key); record != nil {
		return *record, nil
	}
	return state.Get(r.root, key)
}

// records is what entries are executed on: the applied state, or a leader's view of its whole log.
type records interface {
	get(key wire.Hash) trie.Record
	// set takes a record, the revision that it replaces, and its version.
	set(record trie.Record, replaced uint64, version []byte)
}

// applied is the records as of the commit index.
type applied struct{ r *Replica }

func (a applied) get(key wire.Hash) trie.Record {
	record, err := a.r.Lookup(a.r.state, key)
	if err != nil {
		a.r.fail(err)
	}
	if a.r.ahead == nil { // or else it has counted the key
		a.r.segment.touch(key)
	}
	return record
}

func (a applied) set(record trie.Record, replaced uint64, version []byte) {
	a.r.overlay.set(record)
	if a.r.keeper != nil {
		a.r.keeper.Versioned(record.Revision, replaced, version)
	}
}

// apply applies the committed entry at index, the next in order.
func (r *Replica) apply(index uint64) {
	if r.ahead != nil {
		r.ahead.executeThrough(index)
	}
	r.commit = index
	mark := r.table.mark
	q, res := r.execute(&r.table, applied{r}, index, r.log.at(index).data)
	if r.table.mark != mark {
		r.table.markHash = r.log.at(index).hash
	}
	if r.ahead != nil {
		r.ahead.forget(index)
	}
	if o, ok := r.state.(Onlooker); ok {
		o.Decided(r.position, index, res.reply(q))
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

// execute gives an entry of the Raft log its effect on a table and on records.
func (r *Replica) execute(t *table, on records, index uint64, entry []byte) (q Request, res result) {
	if len(entry) == 0 {
		return q, res
	}
	if isOrder(entry) {
		o, _ := parseOrder(entry) // it came through the gate
		t.obey(o)
		return q, res
	}
	q, _ = ParseWrite(entry)
	// Every replica checks the rules, so a leader cannot wave a write through.
	if terms := r.gate.terms.At(int(t.version)); terms == nil { // only after an invented checkpoint
		r.fail(ErrUnknownCharter)
	} else if res.status = Denied; terms.May(q.Client, true, q.Key) {
		res = t.once(&q, func() result { return r.write(t, on, index, &q, entry, terms.Rules()) })
	}
	return q, res
}

func (res result) reply(q Request) Reply {
	return Reply{Request: q, Status: res.status, Index: res.index, Record: trie.Record{Revision: res.before}}
}

// write is the whole of the key-value rules. A key's revision is the Raft index
// of its last write, so it only ever rises, across deletes too. To a caller a
// deleted key is absent, and at revision 0; its tombstone only carries its history on.
func (r *Replica) write(t *table, on records, index uint64, q *Request, entry []byte, rules int) result {
	key := wire.Sum(q.Key)
	old := on.get(key)
	res := result{status: OK, index: index}
	if old.Exists() {
		res.before = old.Revision
	}
	if q.If && q.Expect != res.before {
		res.status = Conflict
		return res
	}
	if q.Op == Delete && !old.Exists() {
		return res
	}
	version := Version{Revision: index, OfKey: Newest(&old), OfShard: t.newest}
	r.scratch.version = append(version.appendLinks(r.scratch.version[:0]), entry...)
	t.newest = Link{index, wire.Sum(r.scratch.version)}
	record := trie.Record{Key: key, Revision: index, History: t.newest.Hash}
	if q.Op == Put {
		record.Value, record.Created, record.Version, record.Writer = q.Value, cmp.Or(old.Created, index), old.Version+1, uint32(q.Client)
	} else if rules >= rulesNamingDeleters {
		record.Writer = uint32(q.Client)
	}
	on.set(record, old.Revision, r.scratch.version)
	return res
}

func (r *Replica) takeRoot(index uint64, root wire.Hash, table []byte) {
	r.rootIndex, r.root, r.rootTable = index, root, table
	r.overlay.clear()
	if r.keeper != nil {
		if err := r.keeper.Rooted(index, root, r.table.newest); err != nil {
			r.fail(err)
		}
	}
}

// giveUp tells the keeper of the acknowledged and uncommitted writes beyond an index, before they are cut from the log.
func (r *Replica) giveUp(after uint64) {
	acked := min(max(r.peers[0].acked.index, r.peers[1].acked.index, r.peers[2].acked.index), r.log.lastIndex())
	for index := max(after, r.commit) + 1; index <= acked && r.keeper != nil; index++ {
		if q := r.log.at(index).write(); q.Op != 0 {
			r.keeper.GaveUp(index, q)
		}
	}
}

// install replaces the state by a snapshot that Raft has accepted.
func (r *Replica) install(s *pb.Snapshot) {
	logHash, root, table := splitSnapshot(s)
	if s.Metadata.GetTerm() > r.log.last().term { // or else it is of the same leader, and has what the log has
		r.giveUp(0)
	}
	r.table, _ = parseTable(table) // it came through the gate
	r.log = raftLog{base: logPoint{s.Metadata.GetTerm(), s.Metadata.GetIndex()}, baseHash: logHash}
	r.commit = r.log.base.index
	r.takeRoot(r.commit, root, table)
}
