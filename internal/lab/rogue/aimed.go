package rogue

import (
	"bytes"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Each of these is stopped by one rule alone, so it shows whether that rule is there. They need a union
// of one shard and a load that suits them, which the simulator provides, so they are not among the [Behaviours].
const (
	// FalseResult asks the followers to sign a false result, for a read of a key that was never written.
	// A witness that then wants to see the log is shown it from the next checkpoint on, which nobody has certified.
	FalseResult = "false-result"
	// FalseResultOnAnotherLine is the same, but that checkpoint claims a history of which no witness has seen anything.
	FalseResultOnAnotherLine = "false-result-on-another-line"
	// EndEveryTerm gives no receipts while it leads, and ends the term of any other leader before that one can serve.
	EndEveryTerm = "end-every-term"
)

var aimed = []script{
	{Behaviour{Name: FalseResult}, func(r *Rogue) conduct { return falseResult(r, false) }},
	{Behaviour{Name: FalseResultOnAnotherLine}, func(r *Rogue) conduct { return falseResult(r, true) }},
	{Behaviour{Name: EndEveryTerm}, endEveryTerm},
}

// A falseState has one record under every key.
type falseState struct {
	trie.State
	record trie.Record
	used   bool
}

func (s *falseState) Get(_, key wire.Hash) (trie.Record, error) {
	s.record.Key, s.used = key, true
	return s.record, nil
}

func falseResult(r *Rogue, anotherLine bool) conduct {
	var (
		written []byte // the key of the last put, whose record is passed off as another's
		closed  bool   // a checkpoint has followed the lie
		beyond  uint64 // a position after that checkpoint
		asks    = map[charter.ID]frame.SegmentAsk{}
	)
	return conduct{
		leads: true,
		step: func(s *seat, in *replica.Input) []replica.Output {
			if r.struck && !closed && in.Kind == replica.KindLocalEvent && in.Event == replica.Checkpoint {
				closed = true
				return s.falseCheckpoint(in, anotherLine)
			}
			if r.struck || !s.leads() || len(in.Requests) != 1 {
				return s.run(in)
			}
			if q := in.Requests[0]; q.Op == replica.Put {
				written = slices.Clone(q.Key)
			} else if record := s.record(written); q.Op == replica.Get && record.Exists() {
				return s.runOn(&falseState{State: s.state, record: record}, in)
			}
			return s.run(in)
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			if ask, ok := f.(*frame.SegmentAsk); ok && r.struck {
				asks[from.Member] = *ask
				return nil
			}
			return f
		},
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			return r.withhold(frames, func(point *chain.Point, _ *frame.Item) bool {
				if closed {
					beyond = max(beyond, point.Position)
				}
				return false
			})
		},
		tick: func() {
			for _, id := range slices.Sorted(maps.Keys(asks)) {
				if ask := asks[id]; beyond != 0 {
					r.node.Handle(transport.Peer{Member: id}, &frame.SegmentAsk{Stream: ask.Stream, Need: beyond, HaveStream: ask.Stream.ID(), Have: beyond})
					delete(asks, id)
				}
			}
		},
	}
}

// runOn is run on a false state. The rogue has struck if the reference looks at that.
func (s *seat) runOn(state *falseState, in *replica.Input) []replica.Output {
	real := s.state
	s.state = state
	outputs := s.run(in)
	if s.state = real; state.used {
		s.deviate()
	}
	return outputs
}

// falseCheckpoint runs an input that makes a checkpoint, and may put another line into that.
func (s *seat) falseCheckpoint(in *replica.Input, anotherLine bool) []replica.Output {
	outputs := s.run(in)
	if line := s.replica.Line().Hash; anotherLine {
		other := wire.Sum(line[:])
		outputs[0].Entry = bytes.Replace(outputs[0].Entry, line[:], other[:], 1)
	}
	return outputs
}

// endEveryTerm is censor, but takes the lead back as soon as it has heard from another leader. Honest servers wait for their disks, so it is the quicker.
func endEveryTerm(r *Rogue) conduct {
	withhold := censor(r).say
	return conduct{
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			for _, s := range r.seats {
				if s.follows() {
					s.logEvent(replica.Depose, 0)
				}
			}
			return r.withhold(withhold(frames), func(_ *chain.Point, item *frame.Item) bool {
				return item.Message != nil && item.Message.Type.Acknowledges()
			})
		},
	}
}
