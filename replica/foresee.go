package replica

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A witness must know what a leader will reply before the leader does, in case the
// leader then loses its log. Nothing here changes a replica or bears on a verdict.

// A Reach is which of a leader's replies acknowledgements let go: those to the
// reads logged before the position Answers, and the writes up to the Raft Index.
type Reach struct{ Answers, Index uint64 }

// Acknowledges reports whether a message of this type can let replies go.
func (t Type) Acknowledges() bool { return t == RoundAck || t == AppendAck }

// Reach returns how far an acknowledgement goes, in its term.
func (m *Message) Reach() Reach {
	if m.Type == AppendAck && !m.Flag {
		return Reach{m.Answers, m.Index}
	}
	return Reach{Answers: m.Answers}
}

// Owes reports whether any request within a reach is still unanswered.
func (r *Replica) Owes(within Reach) bool {
	return len(r.reads) > 0 && r.reads[0].after < within.Answers || len(r.writes) > 0 && r.writes[0].index <= within.Index
}

// Foresee calls each with the digest of every reply that acknowledgements in a term
// would let go if they reached as far as to, but not if they stopped at from.
func (r *Replica) Foresee(state trie.State, term uint64, from, to Reach, each func(wire.Hash)) error {
	if term != r.term || !r.Owes(to) {
		return nil
	}
	var buf [256]byte
	for _, p := range r.reads {
		if from.Answers <= p.after && p.after < to.Answers {
			each(wire.Sum(p.reply.Append(buf[:0])))
		}
	}
	if to.Index <= from.Index {
		return nil
	}
	through := min(to.Index, r.log.lastIndex())
	ahead := Replica{gate: r.gate, state: applied{state, r}, overlay: r.scratch.ahead}
	defer func() { r.scratch.ahead = ahead.overlay; r.scratch.ahead.clear() }()
	ahead.table = table{r.table.order, r.table.copyFor(&r.log, r.commit+1, through)}
	for index, writes := r.commit+1, r.writes; index <= through && len(writes) > 0; index++ {
		q, res := ahead.decide(index, r.log.at(index))
		if ahead.err != nil {
			return ahead.err
		}
		if writes[0].index != index {
			continue
		}
		if writes = writes[1:]; index > from.Index {
			each(wire.Sum(res.reply(q).Append(buf[:0])))
		}
	}
	return nil
}

// applied is the state as of a replica's applied index, whatever root is named.
type applied struct {
	trie.State
	r *Replica
}

func (a applied) Get(_, key wire.Hash) (trie.Record, error) { return a.r.Lookup(a.State, key) }

// copyFor returns a table on which some of the log's writes have the same results
// as on this one. Only a table that is nearly full needs other clients than theirs.
func (t *sessions) copyFor(log *raftLog, first, last uint64) sessions {
	c := sessions{size: t.size}
	add := func(from *clientSessions) {
		to, found := find(&c.clients, func(c clientSessions) charter.ID { return c.id }, *from)
		if !found {
			to.open = slices.Clone(to.open)
			for i := range to.open {
				to.open[i].results = slices.Clone(to.open[i].results)
			}
		}
	}
	if uint64(t.size)+2*(last+1-first) > maxTable {
		for i := range t.clients {
			add(&t.clients[i])
		}
	}
	for index := first; index <= last; index++ {
		if i, found := slices.BinarySearchFunc(t.clients, log.at(index).write().Client, byClient); found {
			add(&t.clients[i])
		}
	}
	return c
}

func byClient(c clientSessions, id charter.ID) int { return int(c.id) - int(id) }
