package hostiletest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A resumedRun is a correct run of an attacker's replica, from an invented checkpoint.
type resumedRun struct {
	*attacker
	evidence.Segment
	stream       chain.Stream
	seat         replica.Seat
	replica      *replica.Replica
	state        trie.State
	before, head chain.Head
	nodes        map[wire.Hash]*trie.Node
}

func newResumedRun(a *attacker, shard charter.Shard) *resumedRun {
	seat, _ := a.Charter.SeatOf(shard, a.Member)
	r := &resumedRun{attacker: a, seat: replica.Seat(seat), head: chain.Head{Position: 999}, nodes: map[wire.Hash]*trie.Node{}}
	r.stream, r.state = chain.StreamOf(a.Member, shard, chain.StreamID{Number: 9, Incarnation: chain.Incarnation{9}}), &trie.Scratch{Stored: r}
	return r
}

func (r *resumedRun) Load(ref trie.Ref) (*trie.Node, error) { return r.nodes[ref.Hash], nil }

// begin logs a checkpoint of a replica that has joined, and has committed nothing.
func (r *resumedRun) begin(leader replica.Seat, log [][]byte, root wire.Hash, table []byte) {
	id, edition := r.stream.ID(), replica.EditionOf(r.Charter, r.stream.Shard)
	b := id.Append([]byte{byte(replica.KindCheckpoint), replica.EntryRules})
	b = append(new(replica.Line).Append(b), 1, 0, 2, byte(replica.NoSeat), 0) // opened, installed, joined, farewell, lost
	b = edition.Roster.Append(append(append(b, 0), edition.Hash[:]...))
	for range charter.Seats {
		b = append(id.Append(b), make([]byte, 8)...)
	}
	b = append(b, 0, 0, 2, byte(leader), byte(leader), byte(replica.NoSeat)) // floor, term, vote, leader, quick
	b = wire.AppendList(append(b, make([]byte, 2+len(wire.Hash{}))...), log, func(e *[]byte, b []byte) []byte { return wire.AppendBytes(append(b, 2), *e) })
	b = append(wire.AppendBytes(append(append(b, 0), root[:]...), table), 0, 0)
	gate, err := replica.NewGate(r.checker, r.stream.Shard, r.Member)
	r.Must(err)
	var due []replica.Output
	r.replica, due, err = replica.Restore(r.state, gate, r.head.Position+1, b)
	r.Must(err)
	r.log(b, due...)
}

func (r *resumedRun) log(entry []byte, outputs ...replica.Output) {
	for _, out := range append([]replica.Output{{Entry: entry}}, outputs...) {
		r.Entries, r.before, r.head = append(r.Entries, slices.Clone(out.Entry)), r.head, r.head.Next(wire.Sum(out.Entry))
	}
}

func (r *resumedRun) step(in *replica.Input) {
	due, err := r.replica.Step(r.state, in)
	r.Must(err)
	r.log(in.Append(nil), due...)
}

func (r *resumedRun) sign() *evidence.Segment {
	r.End = r.Authenticate(r.stream, r.head.Position, r.before.Hash, wire.Sum(r.Entries[len(r.Entries)-1]))
	return &r.Segment
}

// The rogue has its victim relay a challenge to the rogue itself, and answers it truly, with a segment that is slow to replay: the
// replica leads, and has a move to mark but no room for that, so each step looks through a thousand orders.
func TestLongBugSlowAnswerMakesAnHonestServerSuspected(t *testing.T) {
	labtest.Long(t)
	const opVacate = byte(replica.Delete) + 2
	s := newSiege(t)
	var slow *evidence.Segment
	var answered sync.Map
	ready, asked := make(chan struct{}), make(chan struct{}, 64)
	rogue := s.as("s1", func(a *attacker, f frame.Frame) {
		e, ok := f.(*frame.Evidence)
		if !ok {
			return
		}
		if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Audit.Target.Stream.Number == 9 {
			if _, again := answered.LoadOrStore(ch.ID(), true); !again {
				<-ready
				a.offer(a.encode(&frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: slow}}))
				asked <- struct{}{}
			}
		}
	})
	shards := s.shards(true)
	r := newResumedRun(rogue, shards[0])
	move := (&charter.Move{From: s.Charter.Roster(shards[0]), Seat: int(r.seat.Others()[0])}).Append(nil)
	r.begin(r.seat, slices.Repeat([][]byte{append([]byte{opVacate}, move...)}, 1000), wire.Hash{}, slices.Concat([]byte{0, 0, 0, 1}, move, make([]byte, 1+len(wire.Hash{}))))
	for range 16 {
		for range 4000 {
			r.log((&replica.Input{Kind: replica.KindLocalEvent, Event: replica.Install}).Append(nil)) // it changes nothing
		}
		r.step(&replica.Input{Kind: replica.KindLocalEvent, Event: replica.Checkpoint})
	}
	slow = r.sign()
	slow.Full = new(evidence.Full)
	slow.SignFull(rogue.Signer)
	close(ready)

	ch := &evidence.Challenge{Accused: rogue.Member, Shard: shards[0], Audit: &evidence.AuditDemand{Target: slow.End, From: slow.First()}}
	ch.Sign(rogue.Signer)
	rogue.offer(rogue.encode(&frame.Evidence{Item: ch}))
	rogue.offer(rogue.encode(&frame.Parcel{Seal: slow.End.Parcel(), Items: []frame.Item{{}}}))
	for answers := range 2 {
		select {
		case <-asked:
		case <-time.After(15 * time.Second):
			if answers == 0 {
				t.Fatal("the victim has not asked for the slow answer")
			}
		}
	}
	time.Sleep(time.Second)
	audit, err := s.Client("c2").AuditShard(labtest.Context(s), s.victim.Name, s.shards(false)[0], nil)
	if s.Must(err); audit.Verdict != "clean" {
		s.Fatalf("an auditor suspects the honest server, whose log has a few entries: the verdict is %q", audit.Verdict)
	}
}
