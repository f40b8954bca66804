package hostiletest

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An inventedRun is a correct run of s1's that no process has made. Its stream opens blank.
type inventedRun struct {
	*siege
	signer  chain.Signer
	stream  chain.Stream
	state   trie.State
	replica *replica.Replica
	entries [][]byte
	head    chain.Head
	prev    wire.Hash
	heard   uint64
}

func inventedStream(number uint64) chain.StreamID {
	return chain.StreamID{Number: number, Incarnation: chain.Incarnation{9}}
}

func (s *siege) newRun(shard charter.Shard, number uint64, state trie.State) *inventedRun {
	r := &inventedRun{siege: s, signer: s.signer("s1"), state: state}
	r.stream = chain.StreamOf(r.signer.Member, shard, inventedStream(number))
	gate, err := replica.NewGate(s.checker, shard, r.signer.Member)
	s.Must(err)
	r.replica = replica.New(gate)
	r.step(&replica.Input{Kind: replica.KindOpen, Stream: r.stream.ID(), Edition: new(replica.EditionOf(s.Charter, shard))})
	return r
}

func (r *inventedRun) step(in *replica.Input) {
	outputs, err := r.replica.Step(r.state, in)
	r.Must(err)
	r.push(in.Append(nil))
	for _, out := range outputs {
		r.push(slices.Clone(out.Entry))
	}
}

func (r *inventedRun) push(entry []byte) {
	r.entries, r.prev, r.head = append(r.entries, entry), r.head.Hash, r.head.Next(wire.Sum(entry))
}

func (r *inventedRun) seat() replica.Seat {
	seat, _ := r.Charter.SeatOf(r.stream.Shard, r.signer.Member)
	return replica.Seat(seat)
}

// hear logs a message that nobody sent. Only a self-contained segment has to show its senders' signatures.
func (r *inventedRun) hear(from replica.Seat, m replica.Message) {
	r.heard++
	m.Seat, m.To = r.seat(), r.stream.ID()
	r.step(&replica.Input{
		Kind: replica.KindReceive, Verified: true, From: r.Charter.Seats(r.stream.Shard)[from], Seat: from,
		Stream: chain.StreamID{Number: 1}, Position: r.heard, Message: &m,
	})
}

func (r *inventedRun) segment() *evidence.Segment {
	return &evidence.Segment{Entries: r.entries, End: r.signer.Authenticate(r.stream, r.head.Position, r.prev, wire.Sum(r.entries[len(r.entries)-1]))}
}
