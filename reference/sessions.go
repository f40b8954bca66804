package reference

import (
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A session is how a signed write takes effect at most once, ever. Its decision is remembered until the
// session says that it is done with that number, and from then on the number is refused.
//
// Like a tombstone, a session is never forgotten. So any number of processes can write with one client's
// key, and nothing but its own word makes a session's write expire.
type session struct {
	key   wire.Hash
	done  uint64 // lower numbers are refused
	next  uint64 // above every number that was decided, and at most done + Window
	swept uint64 // the decisions from here to done are still to be removed
}

// sweepStep is the most decisions that one write removes. It adds only one, so they do not pile up.
const sweepStep = 3

// A fingerprint tells a write from another of the same number. A client numbers each write once, unless its memory is rolled
// back with its machine. Only that client can sign such a write, so the fingerprint need be safe only against chance.
type fingerprint [8]byte

// slot returns the key of a write's decision. Numbers that are a Window apart take turns in one slot.
func (s *session) slot(seq uint64) wire.Hash {
	key := kindDecision.mark(s.key)
	key[2] = byte(seq % Window) // early in the key, or a busy session's slots would hang from a long line of branches
	return key
}

// once returns a write's decision, and makes it only if there is none yet. A denial is remembered too.
// Otherwise a leader could keep a write that was reported as refused, and apply it when the access rules change.
func (m *Machine) once(w write) decision {
	s := m.loadSession(w.Request)
	if w.Seq < s.done {
		return decision{status: Expired}
	}
	if d, ok := m.recall(&s, w); ok {
		return d
	}
	switch {
	case w.Era < m.header.era: // it may have been decided in a part of the ledger that was lost
		return decision{status: OldEra}
	case w.Era > m.header.era:
		return decision{status: Busy}
	case m.isLocked(w.Key):
		return decision{status: Locked}
	}
	d := m.decide(w)
	m.remember(&s, w, d)
	return d
}

func (m *Machine) loadSession(q *Request) session {
	var buf [16]byte
	s := session{key: kindSession.mark(wire.Sum(wire.AppendUint(wire.AppendUint(buf[:0], q.Client), q.Session)))}
	if value := m.state.get(s.key); len(value) > 0 {
		r := wire.NewReader(value)
		s.done, s.next, s.swept = r.Uint(), r.Uint(), r.Uint()
		m.state.fail(r.Done())
	}
	return s
}

// recall returns the decision under a write's number, if there is one.
func (m *Machine) recall(s *session, w write) (decision, bool) {
	value := m.state.get(s.slot(w.Seq))
	if len(value) == 0 {
		return decision{}, false
	}
	var decided fingerprint
	r := wire.NewReader(value)
	seq := r.Uint()
	r.Fill(decided[:])
	d := readDecision(r)
	m.state.fail(r.Done())
	if decided != fingerprint(w.digest[:]) {
		d = decision{status: Expired}
	}
	return d, seq == w.Seq
}

func (m *Machine) remember(s *session, w write, d decision) {
	s.done, s.next = max(s.done, w.Done), max(s.next, w.Seq+1)
	if s.next > Window { // the slots of lower numbers have passed to higher ones
		s.swept = max(s.swept, s.next-Window)
	}
	for end := min(s.done, s.swept+sweepStep); s.swept < end; s.swept++ {
		m.state.remove(s.slot(s.swept))
	}
	var buf [trie.MaxValue]byte
	m.state.set(s.slot(w.Seq), d.append(append(wire.AppendUint(buf[:0], w.Seq), w.digest[:len(fingerprint{})]...)))
	m.state.set(s.key, wire.AppendUint(wire.AppendUint(wire.AppendUint(buf[:0], s.done), s.next), s.swept))
}
