package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// Messages that would destroy a shard if a replica acted on them. They are in the stream that its
// peers hear, and are addressed as they should be, so only replay can tell that they are false.

// highestTerm is the highest that a message may bring.
const highestTerm = 1<<61 - 1

func hugeTerm(r *Rogue) conduct {
	return conduct{
		tick: func() {
			if r.struck {
				return
			}
			for _, s := range r.seats {
				if others := s.number.Others(); !s.replica.View().Waiting {
					s.forge(replica.Message{Type: replica.Round, Seat: others[0], Term: highestTerm}, replica.Message{Type: replica.Round, Seat: others[1], Term: highestTerm})
				}
			}
		},
		say: r.insistOnce(),
	}
}

// eraseShard tries every way in which a replica gives up its log. It shows the two honest replicas
// their own signatures, as if they had lost data. It has one commit an entry that its leader lacks, so
// that the proof against the rogue would make it give way. And in a higher term it sends both a long
// log of nothing, and offers them the empty state.
func eraseShard(r *Rogue) conduct {
	var heard sightings
	return conduct{
		hear: heard.hear,
		tick: func() {
			if r.struck || len(heard) == 0 || !slices.ContainsFunc(r.seats, (*seat).follows) {
				return
			}
			for _, sighting := range heard {
				a := sighting.authenticator()
				r.send(transport.Peer{Member: a.Stream.Server}, &frame.Reminder{Roster: r.charter().Roster(a.Stream.Shard).Number, Authenticator: a})
			}
			for _, s := range r.seats {
				if s.follows() {
					s.forge(s.erasure()...)
				}
			}
		},
		say: r.insistOnce(),
	}
}

func (s *seat) erasure() []replica.Message {
	v, committed := s.replica.View(), s.replica.Committed()
	nothing := func(n int, term uint64) []replica.LogEntry { return slices.Repeat([]replica.LogEntry{{Term: term}}, n) }
	messages := []replica.Message{{
		Type: replica.Append, Seat: s.number.Third(v.Lead), Term: v.Term, Index: committed.Index, LogTerm: v.Term, LogHash: committed.Hash,
		Entries: nothing(replica.MaxRequests, v.Term), Commit: committed.Index + replica.MaxRequests,
	}}
	for _, to := range s.number.Others() {
		messages = append(messages,
			replica.Message{Type: replica.Append, Seat: to, Term: v.Term + 1, Entries: nothing(replica.MaxRequests, v.Term+1), Commit: replica.MaxRequests},
			offer(to, v.Term+1, v.RootIndex+farAhead, trie.Empty))
	}
	return messages
}

// farAhead is a distance in the Raft log that no honest replica covers while an attack lasts.
const farAhead = 1 << 10 * replica.RootEvery

// insistOnce returns a say hook that repeats every message of the strike's batch as a send challenge,
// which its receiver must log whether it has verified the message or not.
func (r *Rogue) insistOnce() func([]frame.Outgoing) []frame.Outgoing {
	var insisted bool
	return func(frames []frame.Outgoing) []frame.Outgoing {
		if !r.struck || insisted {
			return frames
		}
		insisted = true
		for _, out := range frames {
			if p, ok := out.Frame.(*frame.Parcel); ok {
				r.insist(out.To, p)
			}
		}
		return frames
	}
}

func (r *Rogue) insist(to transport.Peer, p *frame.Parcel) {
	for i, item := range p.Items {
		if item.Message == nil {
			continue
		}
		a := p.Seal.Authenticator(i)
		in := replica.Input{
			Kind: replica.KindReceive, From: a.Stream.Server, Seat: r.byShard[a.Stream.Shard].number, Stream: a.Stream.ID(),
			Position: a.Position, Prev: a.Prev, Message: item.Message,
		}
		ch := &evidence.Challenge{
			Accused: to.Member, Shard: a.Stream.Shard,
			Send: &evidence.SendDemand{Entry: in.Append(nil), Sender: evidence.SenderOf(a), Values: item.Values},
		}
		ch.Sign(r.signer)
		r.send(to, &frame.Evidence{Item: ch})
	}
}
