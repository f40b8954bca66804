package reference

import (
	"bytes"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A session is how a signed write takes effect at most once, ever. Its decision is remembered until the
// session says that it is done with that number, and from then on the number is refused.
//
// Any number of processes can write with one client's key. Before the fourth rules a session is never forgotten. See [idleFor] for later ones.
type session struct {
	key   wire.Hash
	done  uint64 // lower numbers are refused
	next  uint64 // above every number that was decided, and at most done + Window
	swept uint64 // the decisions from here to done are still to be removed
	// latest is the highest time of a write that it has decided. It is 0, and left out, if the session began under earlier rules.
	latest Time
}

// sweepStep is the most decisions that one write removes. It adds only one, so they do not pile up.
const sweepStep = 3

// A fingerprint is all that rules before the fourth keep of a write's digest, to tell it from another of the same number.
//
// Attack: a client searches out two writes with one fingerprint, and so gets a receipt for the second that has the result of the first.
// Defence: the fourth rules keep the whole digest. Under earlier ones, members check each [Outcome.Recalled] result before they vouch for it.
type fingerprint [8]byte

// bindsDecisions reports whether a decision is kept with the whole digest of its write.
func (m *Machine) bindsDecisions() bool { return m.terms.Rules() >= charter.FourthRules }

// slot returns the key of a write's decision. Numbers that are a Window apart take turns in one slot.
func (s *session) slot(seq uint64) wire.Hash {
	key := kindDecision.mark(s.key)
	key[2] = byte(seq % Window) // early in the key, or a busy session's slots would hang from a long line of branches
	return key
}

// once returns a write's decision, and makes it only if there is none yet. A denial is remembered too.
// Otherwise a leader could keep a write that was reported as refused, and apply it when the access rules change.
func (m *Machine) once(w write) decision {
	w.outcome.Results[w.position].IsBound = m.bindsDecisions()
	s := m.loadSession(sessionOf(w.Request))
	if w.Seq < s.done {
		return decision{status: Expired}
	}
	d, isDecided, err := m.recall(m.state.get(s.slot(w.Seq)), w)
	if m.state.fail(err); isDecided {
		if d.status.Succeeded() && !m.bindsDecisions() {
			w.outcome.Recalled = append(w.outcome.Recalled, int(w.position))
		}
		return d
	}
	switch {
	case m.mayBeForgotten(w.Request):
		return decision{status: Expired}
	case w.Era < m.header.era: // it may have been decided in a part of the ledger that was lost
		return decision{status: OldEra}
	case w.Era > m.header.era:
		return decision{status: Busy}
	case m.mustWait(w), w.Op == Put && m.holdAtFence(w.Key):
		return decision{status: Locked}
	}
	if s.isNew() && !m.admitSession(w) {
		return decision{status: Unheeded}
	}
	d = m.decide(w)
	m.remember(&s, w, d)
	return d
}

func (s *session) isNew() bool { return s.next == 0 }

func sessionOf(q *Request) session {
	var buf [16]byte
	return session{key: kindSession.mark(wire.Sum(wire.AppendUint(wire.AppendUint(buf[:0], q.Client), q.Session)))}
}

func (m *Machine) loadSession(s session) session {
	if value := m.state.get(s.key); len(value) > 0 {
		r := wire.NewReader(value)
		if s.done, s.next, s.swept = r.Uint(), r.Uint(), r.Uint(); m.bindsDecisions() && len(r.Rest()) > 0 {
			s.latest = Time(r.UintBelow(EndOfTime))
		}
		m.state.fail(r.Done())
	}
	return s
}

// recall returns the decision under a write's number, if the item in its slot is that.
// Under the fourth rules, a decision that has only a fingerprint is no write's.
func (m *Machine) recall(item []byte, w write) (d decision, isDecided bool, err error) {
	if len(item) == 0 {
		return d, false, nil
	}
	var decided fingerprint
	r := wire.NewReader(item)
	seq := r.Uint()
	r.Fill(decided[:])
	d = readDecision(r)
	if m.bindsDecisions() && !bytes.Equal(r.Fixed(len(r.Rest())), w.digest[len(decided):]) || decided != fingerprint(w.digest[:]) {
		d = decision{status: Expired}
	}
	return d, seq == w.Seq, r.Done()
}

// WouldRecall returns the result that a request might get as one of the next entry's [Outcome.Recalled], or nil.
func (m *Machine) WouldRecall(q *Request) *Result {
	if q.IsRead() || q.Step != nil || m.bindsDecisions() {
		return nil
	}
	s := sessionOf(q)
	item, _ := m.state.peek(s.slot(q.Seq)) // running the request would meet the same error
	d, isDecided, _ := m.recall(item, write{Request: q, digest: q.Digest()})
	if !isDecided || !d.status.Succeeded() {
		return nil
	}
	return &Result{Status: d.status, Clock: d.clock, Revision: d.revision, Before: d.before, Repeated: d.repeated}
}

// IsTwinOf reports whether two different writes have one number and one fingerprint.
func (q *Request) IsTwinOf(other *Request) bool {
	if q.IsRead() || q.Step != nil || q.Seq != other.Seq || q.Session != other.Session || q.Client != other.Client {
		return false
	}
	ours, theirs := q.Digest(), other.Digest()
	return ours != theirs && fingerprint(ours[:]) == fingerprint(theirs[:])
}

func (m *Machine) remember(s *session, w write, d decision) {
	if s.latest != 0 || s.isNew() && m.terms.Rules() >= charter.FourthRules {
		s.latest = max(s.latest, w.Time, 1)
	}
	s.done, s.next = max(s.done, w.Done), max(s.next, w.Seq+1)
	if s.next > Window { // the slots of lower numbers have passed to higher ones
		s.swept = max(s.swept, s.next-Window)
	}
	m.sweep(s)
	var buf [trie.MaxValue]byte
	item := d.append(append(wire.AppendUint(buf[:0], w.Seq), w.digest[:len(fingerprint{})]...))
	if m.bindsDecisions() {
		item = append(item, w.digest[len(fingerprint{}):]...)
	}
	m.state.set(s.slot(w.Seq), item)
	m.saveSession(s)
}

func (m *Machine) sweep(s *session) {
	for end := min(s.done, s.swept+sweepStep); s.swept < end; s.swept++ {
		m.state.remove(s.slot(s.swept))
	}
}

func (m *Machine) saveSession(s *session) {
	var buf [40]byte
	item := wire.AppendUint(wire.AppendUint(wire.AppendUint(buf[:0], s.done), s.next), s.swept)
	if s.latest != 0 {
		item = wire.AppendUint(item, s.latest)
	}
	m.state.set(s.key, item)
}
