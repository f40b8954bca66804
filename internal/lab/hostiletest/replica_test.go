package hostiletest

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func (s *siege) incarnation() chain.Incarnation { return chain.Incarnation(s.noise(16)) }

// stream invents one that is numbered above the real s1's. Its number is a new one, or as often the last again.
func (s *siege) stream() chain.StreamID {
	s.number += s.Uint64N(2)
	return chain.StreamID{Number: 2 + s.number, Incarnation: s.incarnation()}
}

// parcel signs an entry, or a mark if it is nil, at one position of each of some shards.
// No position is ever signed twice, so that there is no proof to end the attack.
func (a *attacker) parcel(stream chain.StreamID, position uint64, entry []byte, shards ...charter.Shard) *frame.Parcel {
	p := &frame.Parcel{Seal: new(chain.Parcel)}
	digest := wire.Sum(entry)
	for _, shard := range shards {
		p.Seal.Points, p.Items = append(p.Seal.Points, chain.Point{Shard: shard, Number: stream.Number, Position: position, Digest: digest}), append(p.Items, frame.Item{Entry: entry})
	}
	a.Seal(stream.Incarnation, []*chain.Parcel{p.Seal})
	return p
}

// A counterpart is what the victim last said on a shard, so that what it is told can
// be nearly right: pure noise would fail the first check and test no other.
type counterpart struct {
	replica.Message
	stream   chain.StreamID
	position uint64
}

// hostileRaft sends messages that are signed, well formed and rightly addressed, but that no correct
// run gives. The victim must act on none, since it cannot verify any.
func hostileRaft(t *testing.T, messages int) {
	s := newSiege(t)
	var mu sync.Mutex
	heard, answers := map[charter.Shard]counterpart{}, map[replica.Type]int{}
	self, position, askedForLog := s.stream(), uint64(100), false
	a := s.as("s1", func(_ *attacker, f frame.Frame) {
		mu.Lock()
		defer mu.Unlock()
		switch f := f.(type) {
		case *frame.Tip:
			if head := f.Authenticator; head.Stream.Server == s.victim.ID {
				heard[head.Stream.Shard] = counterpart{heard[head.Stream.Shard].Message, head.Stream.ID(), head.Position}
			}
		case *frame.SegmentAsk:
			askedForLog = askedForLog || f.Stream.ID() == self
		case *frame.FeedAsk:
			askedForLog = askedForLog || f.Stream.ID() == self
		case *frame.Parcel:
			for i, item := range f.Items {
				if m, point := item.Message, f.Seal.Points[i]; m != nil && m.To == self {
					answers[m.Type]++
				} else if m != nil && m.Term != 0 {
					heard[point.Shard] = counterpart{*m, f.Seal.Stream(i).ID(), point.Position}
				}
			}
		}
	})
	tell := func(shard charter.Shard, compose func(counterpart) replica.Message) {
		mu.Lock()
		c := heard[shard]
		mu.Unlock()
		m := compose(c)
		seat, _ := s.Charter.SeatOf(shard, s.victim.ID)
		m.Seat, m.To, position = replica.Seat(seat), c.stream, position+1
		a.send(a.parcel(self, position, m.Append(nil), shard))
	}
	shards := s.shards(true)
	s.Eventually("the victim's attention", func() error {
		for _, shard := range shards {
			a.send(&frame.HeadAsk{Server: s.victim.ID, Shard: shard})
			tell(shard, func(counterpart) replica.Message { return replica.Message{Type: replica.JoinRequest} })
		}
		a.send(&frame.Ping{Incarnation: self.Incarnation, Hears: true})
		mu.Lock()
		defer mu.Unlock()
		if len(heard) < len(shards) || !askedForLog {
			return errors.New("the victim has not named its streams, or has not asked for the attacker's log")
		}
		return nil
	})
	for i := range messages {
		// Absurd numbers come last, since a shard's term never comes down again.
		near := func(n uint64) uint64 {
			if i > messages*3/4 && s.IntN(20) == 0 {
				return 1<<(s.IntN(3)+60) - s.Uint64N(3)
			}
			return []uint64{n, n, n, n + 1, max(n, 1) - 1, 0, (n/replica.RootEvery + 1) * replica.RootEvery}[s.IntN(7)]
		}
		shard := shards[s.IntN(len(shards))]
		tell(shard, func(c counterpart) replica.Message {
			m := replica.Message{
				Type: replica.Round + replica.Type(s.IntN(int(replica.JoinGrant))), Answers: near(c.position),
				Heartbeat: s.IntN(3) == 0, Rejected: s.IntN(3) == 0, Forced: s.IntN(3) == 0,
				Term: near(c.Term), Index: near(c.Index), Commit: near(c.Commit), Hint: near(c.Index),
				Root: wire.Hash(s.noise(32)), Table: make([]byte, 32+s.IntN(4)),
			}
			m.LogTerm = near([]uint64{c.LogTerm, m.Term}[s.IntN(2)])
			for range s.IntN(1 << s.IntN(8)) {
				m.Entries = append(m.Entries, replica.LogEntry{Term: m.Term})
			}
			return m
		})
		if i%100 == 0 {
			a.send(&frame.Ping{Incarnation: self.Incarnation, Hears: true})
			a.send(&frame.SnapshotPart{Shard: shard, Part: s.noise(s.IntN(200))})
			a.barrier()
		}
	}
	a.barrier()
	s.withstood("hostile Raft messages")
	mu.Lock()
	defer mu.Unlock()
	if len(answers) > 0 {
		t.Errorf("the victim acted on messages that it cannot have verified, and sent %v", answers)
	}
}

func TestHostileRaftMessages(t *testing.T) { hostileRaft(t, 4000) }

func TestLongHostileRaftMessages(t *testing.T) {
	labtest.Long(t)
	hostileRaft(t, 20_000)
}

// A member can invent incarnations at the price of a signature each, and then either
// ignore the challenges for them or admit at once that it has lost their logs.
func TestLongInventedIncarnations(t *testing.T) {
	labtest.Long(t)
	t.Parallel()
	for _, admits := range []bool{false, true} {
		t.Run(fmt.Sprint("admits=", admits), func(t *testing.T) {
			s := newSiege(t)
			a := s.as("s1", func(a *attacker, f frame.Frame) {
				if e, ok := f.(*frame.Evidence); ok && admits {
					if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil {
						a.offer(a.encode(&frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Loss: evidence.NewLoss(a.Signer, ch.Audit.Target.Stream, 0)}}))
					}
				}
			})
			for range 30_000 {
				a.send(a.parcel(s.stream(), 100, nil, s.shards(true)...))
			}
			a.barrier()
			s.withstood("30,000 invented incarnations")
		})
	}
}

// A witness keeps what it cannot yet compare or replay, and a member chooses its size.
func TestLongFeedsThatLeadNowhere(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	a, self, shards := s.as("s1", nil), s.stream(), s.shards(true)
	// Each item is 128 pointers to writes, which take 3 bytes here and far more in memory.
	item := append([]byte{2<<6 | 1, 128, 1}, bytes.Repeat([]byte{0, 1, 1}, replica.MaxRequests)...)
	run := append(wire.AppendUint(nil, uint64(5000)), bytes.Repeat(item, 16_000)...)
	for _, shard := range shards {
		p := a.parcel(self, 50, nil, shard)
		p.Feeds = []frame.Feed{{Shard: shard, Number: self.Number, Run: run}}
		a.send(p)
	}
	a.barrier()
	s.withstood("feeds that lead nowhere")
}

func TestLongEntriesThatCanNeverBeCompared(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	a, self, shards := s.as("s1", nil), s.stream(), s.shards(true)
	entry := s.noise(replica.MaxEntry / 2)
	for position := range uint64(200) {
		a.send(a.parcel(self, 100+position, entry, shards[0]))
	}
	a.barrier()
	s.withstood("400 MiB of signed entries")
}
