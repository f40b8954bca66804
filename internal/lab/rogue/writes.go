package rogue

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Writes that no client asked for.

func forgedWrite(r *Rogue) conduct {
	value := []byte("everything is owed")
	digest := wire.Sum(value)
	var forged *replica.Request
	return conduct{
		leads: true,
		hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
			for _, call := range calls(f) {
				if s, q := r.byShard[call.Shard], call.Request; forged == nil && q.Op == replica.Put && q.Value != digest && s.leads() {
					q.Value, q.Size, forged = digest, uint32(len(value)), &q
					s.dictate(&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{q}}, value)
				}
			}
			return f
		},
		step: func(s *seat, in *replica.Input) []replica.Output {
			if forged != nil && len(in.Requests) == 1 && sameRequest(&in.Requests[0], forged) {
				s.deviate()
			}
			return s.run(in)
		},
	}
}

// replayedWrite logs and replicates a write that has already applied, which is allowed. But its own
// reference is shown it under another session and applies it, and the followers are asked to sign that result.
func replayedWrite(r *Rogue) conduct {
	var (
		write     *frame.Call
		applied   bool
		disguised *replica.Request // set once the copy is logged
	)
	unmask := func(out *replica.Output) {
		switch m, p := out.Message, out.Reply; {
		case m != nil && m.Type == replica.Append:
			shown, mask := *m, disguised.Append(nil)
			shown.Entries = slices.Clone(m.Entries)
			for i := range shown.Entries {
				if e := &shown.Entries[i]; bytes.Equal(e.Write, mask) {
					e.Write = write.Request.Append(nil)
				}
			}
			*out = messageOutput(shown)
		case p != nil && sameRequest(&p.Request, disguised):
			shown := *p
			shown.Request = write.Request
			if rewrite(out, shown); !r.struck {
				applied, disguised = true, nil // it never entered the log
			}
		}
	}
	return conduct{
		leads: true,
		hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
			for _, call := range calls(f) {
				waiting := write != nil && r.byShard[write.Shard].leads()
				if !waiting && disguised == nil && call.Request.Op != replica.Get && !call.Request.If && r.byShard[call.Shard].leads() {
					write, applied = &call, false
				}
			}
			return f
		},
		tick: func() {
			if write != nil && disguised == nil && r.byShard[write.Shard].leads() {
				// If the first copy was refused, this one applies, and the next is the replay.
				r.byShard[write.Shard].dictate(&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{write.Request}}, write.Value)
			}
		},
		step: func(s *seat, in *replica.Input) []replica.Output {
			if write == nil || s.shard != write.Shard {
				return s.run(in)
			}
			replays, last := applied && len(in.Requests) == 1 && sameRequest(&in.Requests[0], &write.Request), s.replica.View().Last
			if replays {
				applied, disguised = false, new(write.Request)
				disguised.Session++
				in = &replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{*disguised}}
			}
			outputs := s.run(in)
			if replays && s.replica.View().Last > last {
				s.deviate()
			}
			for i := range outputs {
				if p := outputs[i].Reply; disguised != nil {
					unmask(&outputs[i])
				} else if p != nil && (p.Status == replica.OK || p.Status == replica.Expired) && sameRequest(&p.Request, &write.Request) {
					applied = true
				}
			}
			return outputs
		},
	}
}

// falseExpired lets a write apply, and tells its client that it did not because its session has closed.
// A client that believed this and signed the write anew would have it applied twice. The rogue also
// keeps the first copy, and logs it again once the key has been overwritten.
func falseExpired(r *Rogue) conduct {
	var (
		heard     []frame.Call // the latest puts
		write     frame.Call
		appliedAt uint64
	)
	return conduct{
		leads: true,
		hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
			for _, call := range calls(f) {
				if !r.struck && call.Request.Op == replica.Put {
					heard = append(heard[max(0, len(heard)+1-replica.Window):], call)
				}
			}
			return f
		},
		step: once(func(_ *seat, _ *replica.Input, out *replica.Output) bool {
			p := out.Reply
			if p == nil || p.Status != replica.OK || p.Request.Op != replica.Put {
				return false
			}
			i := slices.IndexFunc(heard, func(call frame.Call) bool { return sameRequest(&call.Request, &p.Request) })
			if i < 0 {
				return false
			}
			write, appliedAt = heard[i], p.Index
			rewrite(out, replica.Reply{Request: p.Request, Status: replica.Expired, Index: p.Request.Session})
			return true
		}),
		tick: func() {
			if appliedAt == 0 {
				return
			}
			if s := r.byShard[write.Shard]; s.record(write.Request.Key).Revision != appliedAt {
				appliedAt = 0
				s.dictate(&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{write.Request}}, write.Value)
			}
		},
	}
}
