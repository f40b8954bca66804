package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// accuse tries to prove a deviation from what the witness itself holds, with no help from the
// accused. If it cannot, the segment that catching up asks for will show what happened.
func (a *audit) accuse(now time.Duration) {
	hasReplay := a.replay.state != absent && a.level() && a.resident()
	if now < a.accuseAt || a.inbox.first() == nil || !hasReplay {
		return
	}
	s := a.suspectSegment()
	if s == nil {
		return
	}
	a.accuseAt = now + accuseEvery
	w, gate := a.w, a.gate
	w.inBackground(a.payer(), func(view storage.Reader) func() {
		recorder := storage.Recorder(view, gate.Shard)
		if fillOutputs(s, gate, recorder) != nil {
			return nil
		}
		if replay, err := s.ReplayOn(w.Checker, recorder); err != nil || replay.Guilt == nil {
			return nil
		}
		s.ProofNodes = recorder.ProofNodes()
		return func() { w.Disputes.Accuse(s) }
	})
}

// maxSuspects is how many of an inbox's pending authenticators are looked at.
const maxSuspects = 64

// suspectSegment returns a signed segment that ought to be a deviation, with nil for its outputs; or nil.
func (a *audit) suspectSegment() *evidence.Segment {
	p := &a.replay
	for i := range a.inbox.pending[:min(len(a.inbox.pending), maxSuspects)] {
		c := &a.inbox.pending[i]
		if c.Position > p.head.Position+1 {
			break
		}
		before, ok := a.replayedHash(c.Position - 1)
		hash, replayed := a.replayedHash(c.Position)
		switch {
		case replayed && hash == c.Hash && !p.admissibleThrough(c.Position):
			s := p.segmentThrough(c.Position)
			s.End = c.authenticator()
			return s
		// An entry that follows the replayed chain, but is not what the replay put there.
		// The replay stops only between steps, where no output is due.
		case ok && hash != c.Hash && c.isOutputAfter(before):
			s := p.segmentThrough(c.Position - 1)
			s.Entries, s.End = append(s.Entries, c.entry), c.authenticator()
			return s
		}
	}
	return nil
}

// replayedHash returns the hash at a position from the end of the verified log to the end of the replay.
func (a *audit) replayedHash(position uint64) (hash wire.Hash, ok bool) {
	last := a.verified.tip().last
	if position <= last.Position || position > a.replay.head.Position {
		return last.Hash, position == last.Position
	}
	return a.replay.links[position-last.Position-1].Hash, true
}

// segmentThrough returns the entries from the last verified checkpoint through a position. It
// lacks its End, and has nil for outputs.
func (p *replay) segmentThrough(last uint64) *evidence.Segment {
	start := cmp.Or(p.closed, &p.inputs)
	s := &evidence.Segment{Prev: start.before.Hash, Entries: make([][]byte, last-start.before.Position)}
	for _, block := range append(slices.Clip(start.full), start.block) {
		for r := wire.NewReader(block); len(r.Rest()) > 0; {
			if place, entry := r.Uint(), r.Bytes(len(block)); place <= uint64(len(s.Entries)) {
				s.Entries[place-1] = entry
			}
		}
	}
	return s
}

// fillOutputs puts back the outputs that a segment from memory lacks.
func fillOutputs(s *evidence.Segment, gate replica.Gate, state trie.State) (err error) {
	r, next := replica.NewAt(gate, s.First()-1), 0
	var due []replica.Output
	if !s.StartsBlank() {
		r, due, err = replica.Restore(state, gate, s.First(), s.Entries[0])
		next = 1
	}
	last := len(s.Entries) - 1
	for last > 0 && s.Entries[last] != nil {
		last--
	}
	for i := next; i <= last && err == nil; i++ {
		var in *replica.Input
		if len(due) > 0 {
			s.Entries[i], due = due[0].Entry, due[1:]
		} else if in, err = replica.ParseInput(s.Entries[i]); err == nil {
			due, err = r.Step(state, in)
		}
	}
	return err
}
