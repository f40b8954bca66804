package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// What an entry of the Raft log does depends only on the state at the root before it and on the entries
// since. So it is worked out once and kept as an effect, which serves a leader's results and, later, the commit.
//
// A witness replays the other two replicas of a shard. Its copies nearly always have the same log, and may
// share their effects. An effect is used only by a replica that has the same root and table, and whose own log
// has the same running hash at that entry. One that has another log starts again from its root, by itself.
//
// A server's own replica shares nothing. A copy is driven by a peer's unsigned word, and what a server
// signs must not depend on that (P4).

// An execution is the effects of up to RootEvery entries that follow a root. It only grows.
type execution struct {
	from    origin    // set once the root is taken
	first   Link      // the shard's newest version before the first entry
	lastRow wire.Hash // and its last row of prints
	table   table     // after the last
	spoilt  bool      // the table is not, because an entry failed half way
	effects []effect
	// tags has a byte of each effect's key. Most keys have not been written, and this shows it without a look at the effects.
	tags [RootEvery]byte
}

// An origin is all that the effects after a root depend on, but for their entries.
type origin struct {
	log   Point
	root  wire.Hash
	table string
}

// An effect is what one entry did.
type effect struct {
	log    wire.Hash // the running hash at the entry
	order  bool
	read   bool   // it read the key's record
	wrote  bool   // and replaced it
	terms  uint64 // the amendment that a write was judged by, or 0
	result result
	record trie.Record // Key is set if it was read, and the rest if it was written
	before Link        // the key's version that it replaced
	newest Link        // the shard's newest version afterwards
}

func tagOf(key wire.Hash) byte { return key[16] }

// find returns the last record that the first n effects wrote for a key, or nil.
func (e *execution) find(key wire.Hash, n int) *trie.Record {
	for n > 0 {
		if n = bytes.LastIndexByte(e.tags[:n], tagOf(key)); n >= 0 && e.effects[n].wrote && e.effects[n].record.Key == key {
			return &e.effects[n].record
		}
	}
	return nil
}

// changes returns the last record that was written for each key, in order of key.
func (e *execution) changes() []trie.Record {
	list := make([]trie.Record, 0, len(e.effects))
	for i := range e.effects {
		if f := &e.effects[i]; f.wrote && e.find(f.record.Key, len(e.effects)) == &f.record {
			list = append(list, f.record)
		}
	}
	slices.SortFunc(list, trie.Compare)
	return list
}

// Executions lets the replicas of one shard, on one goroutine and one store, share their effects.
type Executions struct{ recent [2]*execution }

// ShareExecutions has the replica use s, from its next root or checkpoint on. It changes no output.
// With nil, the replica at once offers the others nothing more.
func (r *Replica) ShareExecutions(s *Executions) { r.shared = s }

func (s *Executions) find(from origin) *execution {
	for i := 0; s != nil && i < len(s.recent); i++ {
		if e := s.recent[i]; e != nil && e.from == from {
			return e
		}
	}
	return nil
}

func (s *Executions) offer(e *execution) {
	if s != nil {
		s.recent = [...]*execution{e, s.recent[0]}
	}
}

func (r *Replica) newExecution(encodedTable []byte) *execution {
	t, err := parseTable(encodedTable)
	if err != nil {
		r.fail(err)
	}
	return &execution{first: t.newest, lastRow: t.lastRow, table: t}
}

func (r *Replica) origin() origin {
	return origin{r.log.pointAt(r.rootIndex), r.root, string(r.rootTable)}
}

// startAtRoot finds the execution that follows the replica's root. It may have looked ahead into one already.
func (r *Replica) startAtRoot(ahead []*execution) {
	from := r.origin()
	found := r.shared.find(from)
	if len(ahead) == 0 {
		if ahead = append(ahead, found); found == nil {
			ahead[0] = r.newExecution(r.rootTable)
		}
	}
	if r.executions = ahead; ahead[0] != found {
		ahead[0].from = from
		r.shared.offer(ahead[0])
	}
}

// place returns which of the replica's executions has an index beyond the root, and where.
func (r *Replica) place(index uint64) (k, i int) {
	n := int(index - r.rootIndex - 1)
	return n / RootEvery, n % RootEvery
}

// effectAt returns the effect of an entry of this replica's log. It must have been asked for all before, since the root.
func (r *Replica) effectAt(index uint64) *effect {
	k, i := r.place(index)
	if k == len(r.executions) {
		// No correct run gets here early. But this execution may come to be shared, and only its own entries are checked then.
		if len(r.executions[k-1].effects) < RootEvery {
			r.fail(errors.New("an entry beyond a root is executed before all up to it are"))
			return new(effect)
		}
		r.executions = append(r.executions, r.newExecution(r.executions[k-1].table.encode()))
	}
	e := r.executions[k]
	if i < len(e.effects) && e.effects[i].log != r.log.at(index).hash || i == len(e.effects) && e.spoilt {
		e = r.executeAgain(k, index-uint64(i), index)
	}
	if i == len(e.effects) {
		r.execute(e, index)
	}
	if r.err != nil {
		return new(effect)
	}
	if e.effects[i].terms > uint64(r.gate.terms.Version()) { // as execute would have found
		r.fail(ErrUnknownCharter)
	}
	return &e.effects[i]
}

// executeAgain replaces the replica's kth execution, which is of another log from an index on.
func (r *Replica) executeAgain(k int, first, differs uint64) *execution {
	encoded, from := r.rootTable, r.executions[k].from
	if k > 0 {
		encoded = r.executions[k-1].table.encode()
	}
	e := r.newExecution(encoded)
	e.from, r.executions = from, append(r.executions[:k], e)
	for index := first; index < differs && r.err == nil; index++ {
		r.execute(e, index)
	}
	if k == 0 && r.err == nil {
		r.shared.offer(e)
	}
	return e
}

// recordAt returns a key's record as of an index whose effect the replica has had. It may be a tombstone.
func (r *Replica) recordAt(state trie.State, key wire.Hash, index uint64) (trie.Record, error) {
	if index > r.rootIndex {
		for k, i := r.place(index); k >= 0; k, i = k-1, RootEvery-1 {
			if record := r.executions[k].find(key, i+1); record != nil {
				return *record, nil
			}
		}
	}
	return state.Get(r.root, key)
}

// newestAt returns the shard's newest version as of such an index.
func (r *Replica) newestAt(index uint64) Link {
	if index == r.rootIndex {
		return r.executions[0].first
	}
	k, i := r.place(index)
	return r.executions[k].effects[i].newest
}

// execute adds the effect of the entry at an index, which is the execution's next.
func (r *Replica) execute(e *execution, index uint64) {
	entry, t := r.log.at(index), &e.table
	f := effect{log: entry.hash, order: isOrder(entry.data)}
	e.spoilt = true
	if f.order {
		t.obey(entry)
	} else if q := entry.write(); q.Op != 0 {
		f.terms, f.result.status = t.version, Denied
		// Every replica checks the rules, so a leader cannot wave a write through.
		if terms := r.gate.terms.At(int(t.version)); terms == nil { // only after an invented checkpoint
			r.fail(ErrUnknownCharter)
		} else if terms.May(q.Client, true, q.Key) {
			f.result = t.once(&q, FirstSeq(terms.Roster(r.gate.Shard)), func() result { return r.write(t, &f, index, &q, terms.Rules()) })
		}
	}
	if r.err == nil {
		f.newest, e.tags[len(e.effects)] = t.newest, tagOf(f.record.Key)
		e.effects, e.spoilt = append(e.effects, f), false
	}
	if len(e.effects) == RootEvery && chain.Accountable {
		t.lastRow = wire.Sum(e.printRow())
	}
}

// write is the whole of the key-value rules. A key's revision is the Raft index
// of its last write, so it only ever rises, across deletes too. To a caller a
// deleted key is absent, and at revision 0; its tombstone only carries its history on.
func (r *Replica) write(t *table, f *effect, index uint64, q *Request, rules int) result {
	f.read, f.record.Key = true, wire.Sum(q.Key)
	old, err := r.recordAt(r.state, f.record.Key, index-1)
	if err != nil {
		r.fail(err)
	}
	res := result{status: OK, index: index}
	if old.Exists() {
		res.before = old.Revision
	}
	if !q.MayFollow(old.Revision, old.Exists()) {
		res.status = Conflict
		return res
	}
	if q.Op == Delete && !old.Exists() {
		return res
	}
	f.wrote, f.before = true, Newest(&old)
	t.newest = Link{index, wire.Sum(r.version(index, f.before, t.newest))}
	f.record.Revision, f.record.History = index, t.newest.Hash
	if c := &f.record; q.Op == Put {
		c.Value, c.Created, c.Version, c.Writer = q.Value, cmp.Or(old.Created, index), old.Version+1, uint32(q.Client)
	} else if rules >= rulesNamingDeleters {
		c.Writer = uint32(q.Client)
	}
	return res
}

// version encodes the one that the write at an index leaves, in scratch memory.
func (r *Replica) version(index uint64, ofKey, ofShard Link) []byte {
	v := Version{Revision: index, OfKey: ofKey, OfShard: ofShard}
	r.scratch.version = append(v.appendLinks(r.scratch.version[:0]), r.log.at(index).data...)
	return r.scratch.version
}
