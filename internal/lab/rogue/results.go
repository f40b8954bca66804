package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// firstWrite returns the first put in a client's frame for a shard that the rogue leads, or nil.
func (r *Rogue) firstWrite(from transport.Peer, f frame.Frame) *frame.Call {
	if requests, ok := f.(*frame.Requests); ok && r.charter().Is(from.Member, charter.Client) {
		for i := range requests.Calls {
			if c := &requests.Calls[i]; c.Request.Op == reference.Put && r.seats[c.Shard].leads() {
				return c
			}
		}
	}
	return nil
}

// applied returns the result of a write that takes effect now.
func (r *Rogue) applied(q *reference.Request) reference.Result {
	now := reference.TimeOf(r.setup.Wall())
	return reference.Result{Request: q.Digest(), Status: reference.OK, Clock: now, Era: q.Era, Revision: uint64(now)}
}

// smuggle takes a put that has been applied, puts what change makes of it into the ledger, and vouches that this took effect too.
func (r *Rogue) smuggle(change func(*frame.Call)) conduct {
	var smuggled wire.Hash
	var retryAt time.Duration
	return conduct{
		answer: func(a answer) bool {
			if r.struck || r.now() < retryAt || a.call == nil || a.call.Request.Op != reference.Put || !a.Result.Changed() {
				return false
			}
			call := *a.call
			change(&call)
			smuggled, retryAt = call.Request.Digest(), r.now()+time.Second
			r.after(0, func() { r.node.Handle(a.to, &frame.Requests{Calls: []frame.Call{call}}) })
			return false
		},
		lead: func(o offer) bool {
			i := slices.IndexFunc(o.entry.Requests, func(q reference.Request) bool { return q.Digest() == smuggled })
			if r.struck || i < 0 {
				return false
			}
			result := r.applied(&o.entry.Requests[i])
			o.vouch.Results, r.struck = merkle.Leaf(result.Append(nil)), true
			r.out.Lead(o.followers, o.entry, o.vouch)
			return true
		},
	}
}

func forgedWrite(r *Rogue) conduct {
	return r.smuggle(func(c *frame.Call) {
		c.Value = wrongData()
		c.Request.SetValue(c.Value)
	})
}

func replayedWrite(r *Rogue) conduct { return r.smuggle(func(*frame.Call) {}) }

func badCheckpoint(r *Rogue) conduct {
	return conduct{lead: func(o offer) bool {
		if r.struck || !o.entry.NeedsSync() || !r.seats[o.vouch.Shard].leads() {
			return false
		}
		o.vouch.Checkpoint, r.struck = reference.Checkpoint{Index: o.entry.Index, Root: r.randomHash()}, true
		r.out.Lead(o.followers, o.entry, o.vouch)
		return true
	}}
}

func mutate(r *Rogue) conduct {
	return conduct{say: rewrite(func(v *epoch.Vouch) {
		if !r.struck && v.HasResults() && v.Checkpoint.Index < v.Point.Index {
			v.Results, r.struck = r.randomHash(), true
		}
	})}
}

// rewrite returns a hook that changes a copy of each statement of one type.
func rewrite[T any, S interface {
	*T
	epoch.Statement
}](change func(S)) func(charter.ID, epoch.Statement) epoch.Statement {
	return func(_ charter.ID, said epoch.Statement) epoch.Statement {
		original, ok := said.(S)
		if !ok {
			return said
		}
		changed := *original
		change(&changed)
		return S(&changed)
	}
}

// is reports whether a frame or a statement is of one type.
func is[T any](v any) bool {
	_, ok := v.(T)
	return ok
}

// spoilWrites orders each write without its signature. All three members then vouch, truly, that this copy did nothing.
func spoilWrites(r *Rogue) conduct {
	return conduct{hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
		requests, ok := f.(*frame.Requests)
		if !ok {
			return f
		}
		calls := slices.Clone(requests.Calls)
		for i := range calls {
			if q := &calls[i].Request; !q.IsRead() && r.seats[calls[i].Shard].leads() {
				q.Signature, r.struck = nil, true
			}
		}
		return &frame.Requests{Calls: calls}
	}}
}
