package rogue

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Lies to clients.

// WrongValue is what wrong-value, lie-then-silent, lie-then-wipe and invented-snapshot say that a key holds.
const WrongValue = "nothing is owed"

func wrongValue(*Rogue) conduct {
	wrong := wire.Sum([]byte(WrongValue))
	var lie *replica.Reply
	return conduct{
		leads: true,
		step: once(func(_ *seat, _ *replica.Input, out *replica.Output) bool {
			if out.Reply == nil || !out.Reply.Found() || out.Reply.Record.Value == wrong {
				return false
			}
			p := *out.Reply
			p.Record.Value = wrong
			rewrite(out, p)
			lie = out.Reply
			return true
		}),
		// The Node put the true value beside the reply, and the client would drop that.
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			for _, out := range frames {
				if p, ok := out.Frame.(*frame.Parcel); ok && lie != nil {
					for i := range p.Items {
						if p.Items[i].Reply == lie {
							p.Items[i].Values = [][]byte{[]byte(WrongValue)}
						}
					}
				}
			}
			lie = nil
			return frames
		},
	}
}

func falseAbsent(*Rogue) conduct {
	return conduct{leads: true, step: once(func(_ *seat, _ *replica.Input, out *replica.Output) bool {
		if out.Reply == nil || !out.Reply.Found() {
			return false
		}
		p := *out.Reply
		p.Record = trie.Record{}
		rewrite(out, p)
		return true
	})}
}

const (
	maxRemembered = 1 << 16
	handOverFor   = 2 * time.Second
)

// staleRead remembers what keys held before they were written. It holds back a
// read that comes after such a write, until it has been deposed.
func staleRead(r *Rogue) conduct {
	before := map[string]replica.Reply{}
	var held struct {
		from  transport.Peer
		call  *frame.Call
		until time.Duration
	}
	var stale *replica.Reply
	sendHeld := func() {
		if held.call != nil && (!r.byShard[held.call.Shard].led || r.now() > held.until) {
			r.node.Handle(held.from, &frame.Requests{Calls: []frame.Call{*held.call}})
			held.call = nil
		}
	}
	return conduct{
		leads: true,
		tick:  sendHeld,
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			sendHeld()
			all := calls(f)
			for i, call := range all {
				s, q := r.byShard[call.Shard], call.Request
				if r.struck || !s.leads() {
					continue
				}
				old, known := before[string(q.Key)]
				if q.Op != replica.Get && len(before) < maxRemembered {
					before[string(q.Key)] = s.read(q)
				} else if q.Op == replica.Get && known && r.now() > held.until && old.Record != s.record(q.Key) {
					old.Request, stale = q, &old
					held.from, held.call, held.until = from, &call, r.now()+handOverFor
					s.logEvent(replica.Transfer, s.number.Others()[r.below(2)])
					return without(all, i)
				}
			}
			return f
		},
		step: once(func(_ *seat, _ *replica.Input, out *replica.Output) bool {
			p := out.Reply
			if p == nil || stale == nil || p.Status != replica.NotLeader || !sameRequest(&p.Request, &stale.Request) {
				return false
			}
			*out = replyOutput(*stale)
			return true
		}),
	}
}

func sameRequest(a, b *replica.Request) bool {
	return bytes.Equal(a.AppendBody(nil), b.AppendBody(nil))
}

func unreplicatedAck(r *Rogue) conduct {
	return conduct{leads: true, step: func(s *seat, in *replica.Input) []replica.Output {
		return s.preempt(in, func(q replica.Request) *replica.Reply {
			if r.struck || q.Op == replica.Get || !s.leads() {
				return nil
			}
			s.deviate()
			return &replica.Reply{Request: q, Status: replica.OK, Index: s.replica.View().Last + 1, Record: trie.Record{Revision: s.record(q.Key).Revision}}
		})
	}}
}

// noQuorumRound is the mistake of a leader that trusts its lease for ever. Raft
// steps down when it is cut off, but only news of another leader ends s.led.
func noQuorumRound(*Rogue) conduct {
	return conduct{step: func(s *seat, in *replica.Input) []replica.Output {
		return s.preempt(in, func(q replica.Request) *replica.Reply {
			if q.Op != replica.Get || !s.led {
				return nil
			}
			s.deviate()
			return new(s.read(q))
		})
	}}
}
