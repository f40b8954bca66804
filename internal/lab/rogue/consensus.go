package rogue

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Lies to peer replicas, and to witnesses.

// doubleVote hands leadership to both followers at once, so that they campaign in
// the same term.
func doubleVote(r *Rogue) conduct {
	type vote struct {
		term uint64
		seat replica.Seat
	}
	cast := map[*seat]vote{}
	var tryAt time.Duration
	return conduct{
		leads: true,
		tick: func() {
			for _, s := range r.seats {
				v, others := s.replica.View(), s.number.Others()
				if !r.struck && r.now() >= tryAt && s.leads() && v.Peers[others[0]].Match == v.Last && v.Peers[others[1]].Match == v.Last {
					tryAt = r.now() + time.Second/2
					s.logEvent(replica.Transfer, others[0])
					s.logEvent(replica.Transfer, others[1])
				}
			}
		},
		step: once(func(s *seat, in *replica.Input, out *replica.Output) bool {
			if out.Message == nil || out.Message.Type != replica.VoteAck {
				return false
			}
			m := *out.Message
			if !m.Rejected {
				cast[s] = vote{m.Term, m.Seat}
				return false
			}
			if first := cast[s]; first.term != in.Message.Term || first.term != m.Term || first.seat == m.Seat {
				return false
			}
			m.Rejected = false
			*out = messageOutput(m)
			return true
		}),
	}
}

func badCheckpoint(r *Rogue) conduct {
	return conduct{
		tick: func() {
			if !r.struck && len(r.seats) > 0 {
				r.seats[r.below(len(r.seats))].logEvent(replica.Checkpoint, 0)
			}
		},
		step: once(func(s *seat, _ *replica.Input, out *replica.Output) bool {
			root := s.replica.View().Root
			at := bytes.LastIndex(out.Entry, root[:])
			if replica.KindOf(out.Entry) != replica.KindCheckpoint || at < 0 {
				return false
			}
			other := wire.Sum(root[:])
			out.Entry = slices.Concat(out.Entry[:at], other[:], out.Entry[at+len(root):])
			return true
		}),
	}
}

// offer returns the offer of a state that has no sessions.
func offer(to replica.Seat, term, index uint64, root wire.Hash) replica.Message {
	return replica.Message{Type: replica.Offer, Seat: to, Term: term, LogTerm: term, Index: index, Root: root, Table: append(replica.Link{}.Append(wire.AppendCount(nil, 0)), make([]byte, len(root))...)}
}

// badSnapshot passes its last root off as the next one. The follower can fetch
// that state whole, and would lose the writes in between by installing it.
func badSnapshot(*Rogue) conduct {
	return conduct{leads: true, step: once(func(s *seat, _ *replica.Input, out *replica.Output) bool {
		m, v := out.Message, s.replica.View()
		if m == nil || m.Type != replica.Append && m.Type != replica.Offer {
			return false
		}
		lie := offer(m.Seat, m.Term, v.RootIndex+replica.RootEvery, v.Root)
		lie.Roster, lie.To = m.Roster, m.To
		*out = messageOutput(lie)
		return true
	})}
}

// falseGrant gives a join grant that would let a restarted replica vote again in an old term, and
// for a log that lacks what it had acknowledged.
func falseGrant(*Rogue) conduct {
	return conduct{step: once(func(_ *seat, _ *replica.Input, out *replica.Output) bool {
		if out.Message == nil || out.Message.Type != replica.JoinGrant || out.Message.Index == 0 {
			return false
		}
		m := *out.Message
		m.Term, m.LogTerm, m.Index = 1, 0, 0
		*out = messageOutput(m)
		return true
	})}
}
