package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Link is what the chain holds at one position.
type Link struct{ Digest, Hash wire.Hash }

// A Replay is what came of running the reference over a segment.
type Replay struct {
	Segment *Segment
	Links   []Link // one for each entry
	// Guilt is set if the segment deviates, and then of what follows only Due is:
	// the outputs that the rules required from the guilty position on.
	Guilt *Guilt

	Replica *replica.Replica      // as it is after the last input
	Due     []replica.Output      // that input's outputs beyond the segment's end
	Senders []chain.Authenticator // of the messages received, in a self-contained segment
	Line    replica.Line          // as at the segment's first entry, if that is a checkpoint
	Opened  uint64                // position of the last opening in the segment, or 0
	Blank   bool                  // that opening is blank
	// Handover is on the position before that, in the stream that this one continues.
	Handover *chain.Authenticator
	// Advances are how the proof nodes' roots led to the replica's.
	Advances []trie.Advance

	verified uint64 // see ReplayAfter
}

// Hash returns the chain's hash at a position, if the segment shows it.
func (p *Replay) Hash(position uint64) (hash wire.Hash, ok bool) {
	if first := p.Segment.First(); position >= first && position <= p.Segment.End.Position {
		return p.Links[position-first].Hash, true
	}
	return hash, false
}

// Trail returns the trail from a position that the segment shows.
func (p *Replay) Trail(position uint64) Trail {
	links := p.Links[position-p.Segment.First():]
	t := Trail{From: chain.Head{Position: position, Hash: links[0].Hash}, To: p.Segment.End}
	for _, link := range links[1:] {
		t.Digests = append(t.Digests, link.Digest)
	}
	return t
}

// Contradicts returns the fork between the segment and a genuine authenticator,
// or nil if they agree or are about different things.
func (p *Replay) Contradicts(a *chain.Authenticator) *Fork {
	if hash, ok := p.Hash(a.Position); ok && a.Stream == p.Segment.End.Stream && hash != a.Hash() {
		return &Fork{A: TrailOf(*a), B: p.Trail(a.Position)}
	}
	return nil
}

// Replay checks that the segment is signed, and runs the reference over it with
// its own proof nodes. An error means that it shows nothing, either way.
func (s *Segment) Replay(c *chain.Checker) (*Replay, error) {
	if err := s.checkBounds(s.size()); err != nil {
		return nil, err
	}
	state, err := trie.OpenProof(s.ProofNodes)
	if err != nil {
		return nil, fmt.Errorf("the proof nodes: %w", err)
	}
	journal := &trie.Journal{State: state}
	p, err := s.replay(c, journal, 0)
	if err == nil {
		p.Advances = journal.Advances
	}
	return p, err
}

// ReplayOn is Replay with records read from state, for whoever must find out
// which proof nodes the segment needs.
func (s *Segment) ReplayOn(c *chain.Checker, state trie.State) (*Replay, error) {
	return s.ReplayAfter(c, state, 0)
}

func (s *Segment) replay(c *chain.Checker, state trie.State, verified uint64) (*Replay, error) {
	p := &Replay{Segment: s, verified: verified}
	if err := p.link(c); err != nil {
		return nil, err
	}
	gate, err := replica.NewGate(c, s.End.Stream.Shard, s.End.Stream.Server)
	if err != nil {
		return nil, err
	}
	// Signatures cost half as much in batches. If any is bad, the replay is done again
	// one by one, so that guilt never rests on a batch that failed.
	batch := c.NewBatch()
	if err = p.run(gate, batch.Checker(), state); !batch.Verify() {
		p = &Replay{Segment: s, Links: p.Links, verified: verified}
		err = p.run(gate, c, state)
	}
	if err != nil {
		return nil, err
	}
	if p.Guilt != nil {
		return &Replay{Segment: s, Links: p.Links, Guilt: p.Guilt, Due: p.Due}, nil
	}
	if s.Full != nil {
		if err := p.checkFull(c); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// ReplayAfter is ReplayOn for a witness that has itself verified the entries up to a position, and will
// check the hash there. It looks at no signature in those, and the segment has Senders only for the rest.
// Its Full is not signed, or the verifier would take those for the first messages' senders. So guilt that
// this finds is no proof.
func (s *Segment) ReplayAfter(c *chain.Checker, state trie.State, verified uint64) (*Replay, error) {
	if err := s.checkBounds(s.size()); err != nil {
		return nil, err
	}
	return s.replay(c, state, verified)
}

// link checks that the server signed every entry.
func (p *Replay) link(c *chain.Checker) error {
	s := p.Segment
	if len(s.Entries) == 0 || uint64(len(s.Entries)) > s.End.Position {
		return errors.New("the segment has no entries, or more than its position allows")
	}
	head := chain.Head{Position: s.First() - 1, Hash: s.Prev}
	p.Links = make([]Link, len(s.Entries))
	for i, entry := range s.Entries {
		digest := wire.Sum(entry)
		head = head.Next(digest)
		p.Links[i] = Link{Digest: digest, Hash: head.Hash}
	}
	if head.Hash != s.End.Hash() {
		return errors.New("the entries do not hash to the authenticator")
	}
	if err := s.End.Check(c); err != nil {
		return err
	}
	if s.Full != nil && p.verified == 0 && !c.Signed(s.End.Stream.Server, keys.ForSegment, s.fullDigest(), s.Full.Signature) {
		return errors.New("the self-contained segment's signature is wrong")
	}
	return nil
}

// run steps the reference through the entries, and stops at the first that
// should not be there. It never looks for an entry beyond the last. It checks the inputs'
// signatures with c, which may be a batch's and put that off.
func (p *Replay) run(gate replica.Gate, c *chain.Checker, state trie.State) (err error) {
	s := p.Segment
	next := 0
	if s.StartsBlank() {
		p.Replica = replica.NewAt(gate, s.First()-1)
	} else if p.Replica, p.Due, err = replica.Restore(state, gate, s.First(), s.Entries[0]); err != nil {
		return fmt.Errorf("the segment does not start from a usable checkpoint: %w", err)
	} else {
		next, p.Line = 1, p.Replica.Line()
	}

	describe := func(entry []byte) string { return replica.Describe(gate.Checker.Charter(), gate.Shard, entry) }
	var cause []byte
	deviate := func(i int, required string) error {
		p.Guilt = &Guilt{Stream: s.End.Stream, Position: s.First() + uint64(i), Signed: describe(s.Entries[i]), Required: required}
		if cause != nil {
			p.Guilt.After = describe(cause)
		}
		return nil
	}
	for i := next; i < len(s.Entries); i++ {
		entry := s.Entries[i]
		if len(p.Due) > 0 {
			if !bytes.Equal(entry, p.Due[0].Entry) {
				required := describe(p.Due[0].Entry)
				if required == describe(entry) {
					required += difference(entry, p.Due[0].Entry)
				}
				return deviate(i, required)
			}
			p.Due = p.Due[1:]
			continue
		}
		if !replica.KindOf(entry).IsInput() {
			return deviate(i, "nothing more until a further input")
		}
		if err := replica.CheckRules(entry); err != nil {
			return err
		}
		current := p.Replica.Gate()
		current.Checker = c
		admit, known := current.Admit, s.First()+uint64(i) <= p.verified
		if known {
			admit = replica.ParseInput
		}
		in, refusal := admit(entry)
		if refusal == nil && in.Kind == replica.KindReceive && s.Full != nil && !known {
			if len(p.Senders) == len(s.Full.Senders) {
				return errors.New("the self-contained segment lacks a sender's signature")
			}
			beside := &s.Full.Senders[len(p.Senders)]
			var sender chain.Authenticator
			sender, refusal = current.Sender(in, beside.Path, beside.Signature)
			p.Senders = append(p.Senders, sender)
		}
		if refusal != nil {
			return deviate(i, "that it not be logged, because "+refusal.Error())
		}
		if p.Due, err = p.Replica.Step(state, in); errors.Is(err, replica.ErrOutOfTurn) {
			return deviate(i, "that "+err.Error())
		} else if err != nil {
			return fmt.Errorf("position %d cannot be replayed: %w", s.First()+uint64(i), err)
		}
		if cause = entry; in.Kind == replica.KindOpen {
			p.Opened, p.Blank = s.First()+uint64(i), in.Blank()
		}
	}
	if writer := p.Replica.Stream(); writer != s.End.Stream.ID() {
		return deviate(len(s.Entries)-1, fmt.Sprintf("that it be sealed only as part of stream %s, which it belongs to", writer))
	}
	return nil
}

// difference points to where two entries part, as their descriptions leave out details.
func difference(signed, required []byte) string {
	at := 0
	for at < min(len(signed), len(required)) && signed[at] == required[at] {
		at++
	}
	return fmt.Sprintf(" (the two entries differ from byte %d)", at)
}

// checkFull checks what a clean self-contained segment must still hold.
func (p *Replay) checkFull(c *chain.Checker) error {
	s := p.Segment
	if len(p.Senders) != len(s.Full.Senders) {
		return errors.New("the self-contained segment has signatures for messages that it lacks")
	}
	handover := s.Full.Handover
	if p.Opened == 0 || p.Blank {
		if handover != nil {
			return errors.New("the self-contained segment hands over to no opening")
		}
		return nil
	}
	opening, err := replica.ParseInput(s.Entries[p.Opened-s.First()])
	if err != nil {
		return err
	}
	before := chain.StreamOf(s.End.Stream.Server, s.End.Stream.Shard, opening.Continues)
	hash, _ := p.Hash(p.Opened - 1)
	if handover == nil || handover.Stream != before || handover.Position != p.Opened-1 || handover.Hash() != hash {
		return errors.New("the self-contained segment does not sign the position that its opening continues")
	}
	p.Handover = handover
	return handover.Check(c)
}

// Convict returns the guilt that the segment proves.
func (s *Segment) Convict(c *chain.Checker) (*Guilt, error) {
	p, err := s.Replay(c)
	if err != nil {
		return nil, err
	}
	if p.Guilt == nil {
		return nil, errors.New("the segment is genuine, and the server did in it just what the rules require")
	}
	return p.Guilt, nil
}
