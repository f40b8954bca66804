package replicatest

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// MaxProof is the size that no proof may reach.
const MaxProof = 8 << 20

// A Log is one server's chain. A copy of it is a backup.
type Log struct {
	Member  charter.ID
	Entries []Entry // position 1 first
	shard   *Shard
}

// An Entry is one position of a chain.
type Entry struct {
	Bytes  []byte
	Stream chain.StreamID // that it belongs to
	Hash   wire.Hash
	depth  int
	// For a reply that a follower has acknowledged: that message, and the path to its root of results.
	ack  *Envelope
	path chain.Path
}

// Head returns the end of the chain.
func (l Log) Head() chain.Head { return l.headAt(uint64(len(l.Entries))) }

func (l Log) headAt(position uint64) chain.Head {
	if position == 0 {
		return chain.Head{}
	}
	return chain.Head{Position: position, Hash: l.Entries[position-1].Hash}
}

func (l *Log) add(e Entry) {
	e.Hash = l.Head().Next(wire.Sum(e.Bytes)).Hash
	l.Entries = append(l.Entries, e)
}

func (l Log) describe(entry []byte) string {
	return replica.Describe(l.shard.Charter(), l.shard.ID, entry)
}

// Branch returns the chain of a rogue that logged other entries after a position.
func (l Log) Branch(after uint64, entries ...[]byte) Log {
	stream := l.Entries[min(after, l.Head().Position-1)].Stream
	l.Entries = slices.Clip(l.Entries[:after])
	for _, entry := range entries {
		l.add(Entry{Bytes: entry, Stream: stream})
	}
	return l
}

// Starts returns the positions at which segments start.
func (l Log) Starts() []uint64 {
	starts := []uint64{1}
	for i, e := range l.Entries {
		if replica.KindOf(e.Bytes) == replica.KindCheckpoint {
			starts = append(starts, uint64(i+1))
		}
	}
	return starts
}

// Authenticator returns the server's signature on a position.
func (l Log) Authenticator(position uint64) chain.Authenticator {
	e := &l.Entries[position-1]
	stream := chain.StreamOf(l.Member, l.shard.ID, e.Stream)
	return l.shard.Signer(l.Member).Authenticate(stream, position, l.headAt(position-1).Hash, wire.Sum(e.Bytes))
}

// Receipt returns the entry at a position with its authenticator, and with the follower's
// acknowledgement if it is a reply that has one.
func (l Log) Receipt(position uint64) *evidence.Receipt {
	e := &l.Entries[position-1]
	p := &evidence.Receipt{Authenticator: l.Authenticator(position), Entry: e.Bytes}
	if e.ack != nil {
		p.Ack, p.Path = l.shard.Ack(*e.ack), e.path
	}
	return p
}

// Ack returns a message with its sender's authenticator, as the second half of a receipt.
func (h *Shard) Ack(e Envelope) *evidence.Ack {
	entry, sender := e.Message.Append(nil), h.Sender(e)
	return &evidence.Ack{Entry: entry, Authenticator: chain.Authenticator{
		Stream: chain.StreamOf(e.From, h.ID, e.Stream), Position: e.Position, Prev: e.Prev, Digest: wire.Sum(entry),
		Path: sender.Path, Signature: sender.Signature,
	}}
}

// Sender returns the signature that belongs beside a received message. It follows
// package chain's description of a seal and not its code.
func (h *Shard) Sender(e Envelope) evidence.Sender {
	path := chain.Path{Siblings: make([]wire.Hash, e.Depth), Lefts: 1<<e.Depth - 1}
	root := path.Root(chain.PositionLeaf(h.ID, e.Stream.Number, e.Position, chain.Link(e.Prev, e.Position, wire.Sum(e.Message.Append(nil)))))
	signed := wire.Sum(slices.Concat(wire.AppendUint(nil, e.From), e.Stream.Incarnation[:], root[:]))
	return evidence.Sender{Path: path, Signature: h.Signer(e.From).Sign(keys.ForSeal, signed)}
}

// Segment returns positions first to last, with the proof nodes that they need.
func (l Log) Segment(first, last uint64) *evidence.Segment {
	s := &evidence.Segment{Prev: l.headAt(first - 1).Hash, End: l.Authenticator(last)}
	for _, e := range l.Entries[first-1 : last] {
		s.Entries = append(s.Entries, e.Bytes)
	}
	recorder := trie.RecordOpened(l.shard.State)
	_, _ = s.ReplayOn(l.shard.Checker, recorder) // whoever judges the segment meets the same error
	s.ProofNodes = recorder.ProofNodes()
	return s
}

// Full returns a segment in self-contained form.
func (l Log) Full(first, last uint64) *evidence.Segment {
	s := l.Segment(first, last)
	s.Full = new(evidence.Full)
	for position := first; position <= last; position++ {
		e := &l.Entries[position-1]
		switch in, err := replica.ParseInput(e.Bytes); {
		case err != nil:
		case in.Kind == replica.KindReceive:
			s.Full.Senders = append(s.Full.Senders, l.shard.Sender(Envelope{Input: in, Depth: e.depth}))
		case in.Blank():
			s.Full.Handover = nil
		case in.Kind == replica.KindOpen && position > 1:
			s.Full.Handover = new(l.Authenticator(position - 1))
		}
	}
	s.SignFull(l.shard.Signer(l.Member))
	return s
}

// Audit is [Shard.Audit] for one chain.
func (l Log) Audit() (largest int) {
	h := l.shard
	h.t.Helper()
	bounds := append(l.Starts(), l.Head().Position)
	for i, first := range bounds[:len(bounds)-1] {
		// A witness may also start at a blank opening, knowing nothing of what came before.
		if opening := bounds[i+1] - 1; opening > first && isBlankOpening(l.Entries[opening-1].Bytes) {
			l.replay(opening, bounds[i+1])
		}
		largest = max(largest, l.replay(first, bounds[i+1]))
	}
	return largest
}

func isBlankOpening(entry []byte) bool {
	in, err := replica.ParseInput(entry)
	return err == nil && in.Blank()
}

// replay checks that a segment's self-contained form replays cleanly, and returns the size of its file.
func (l Log) replay(first, last uint64) int {
	h := l.shard
	h.t.Helper()
	file := evidence.Encode(h.Charter().Union(), l.Full(first, last))
	item, err := evidence.Decode(h.Charter().Union(), file)
	var replay *evidence.Replay
	if err == nil {
		replay, err = item.(*evidence.Segment).Replay(h.Checker)
	}
	switch {
	case err != nil:
		h.t.Fatalf("member %d's segment from position %d does not replay: %v", l.Member, first, err)
	case replay.Guilt != nil:
		h.t.Fatalf("honest member %d is convicted: %+v", l.Member, *replay.Guilt)
	case len(file) >= MaxProof:
		h.t.Errorf("member %d's segment from position %d takes %d bytes", l.Member, first, len(file))
	}
	return len(file)
}
