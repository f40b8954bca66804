package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// invent returns a valid entry that the Node knows nothing of, after a point, with a vouch like that of a real one.
func (r *Rogue) invent(like offer, after reference.Point, calls ...*frame.Call) offer {
	union, shard := r.charter(), like.vouch.Shard
	e := &reference.Entry{
		Shard: shard, Index: after.Index + 1, Prev: after.Hash,
		// A time in the past changes nothing, and makes the entry unlike any other.
		Time: 2 + reference.Time(r.inventions), Charter: union.Version(), CharterHash: union.Hash(), Era: r.seats[shard].epoch.Era,
	}
	r.inventions++
	for _, c := range calls {
		e.Requests, e.Values = append(e.Requests, c.Request), append(e.Values, c.Value)
	}
	like.entry, like.vouch.Point, like.vouch.NeedsNonce = e, e.Point(), true
	return like
}

// bare takes the results out of an offer's vouch, so that the fork is all that can be held against it.
func (o offer) bare() offer {
	dropResults(&o.vouch)
	return o
}

func dropResults(v *epoch.Vouch) { v.Results, v.Checkpoint = wire.Hash{}, reference.Checkpoint{} }

// split has show deal with one entry that has a write. The followers then get no more in that epoch, so only by comparing can they find the fork.
func (r *Rogue) split(show func(offer)) conduct {
	var forked epoch.Vouch
	var sides []frame.Outgoing // are sent again, since one that is lost in a partition would leave nothing for anybody to find
	return conduct{send: func(to transport.Peer, f frame.Frame) frame.Frame {
		if s, ok := f.(*frame.Statements); ok && r.struck && len(sides) < 2 && slices.ContainsFunc(s.Entries, func(e *reference.Entry) bool {
			return e != nil && e.Shard == forked.Shard && e.Index >= forked.Point.Index
		}) {
			sides = append(sides, frame.Outgoing{To: to, Frame: f})
		}
		return f
	}, tick: r.every(time.Second, func() {
		for _, side := range sides {
			r.setup.Send(side.To, side.Frame)
		}
	}), lead: func(o offer) bool {
		hasWrite := slices.ContainsFunc(o.entry.Requests, func(q reference.Request) bool { return !q.IsRead() })
		if !r.struck && hasWrite {
			forked, r.struck = o.vouch, true
			show(o)
		}
		return o.vouch.Shard == forked.Shard && o.vouch.Epoch == forked.Epoch
	}, say: func(_ charter.ID, s epoch.Statement) epoch.Statement {
		if shard, number := s.Within(); is[*epoch.Successor](s) && shard == forked.Shard && number == forked.Epoch {
			return nil // any base would lack one side, which is a proof of its own
		}
		return s
	}}
}

func fork(r *Rogue) conduct {
	return r.split(func(o offer) {
		r.leadOne(0, o)
		r.leadOne(1, r.invent(o, o.entry.Before()).bare())
	})
}

func forkOffset(r *Rogue) conduct {
	return r.split(func(o offer) {
		hidden := r.invent(o, o.entry.Before())
		r.leadOne(0, o)
		r.leadOne(1, r.invent(o, hidden.entry.Point()).bare())
	})
}

// replyAside answers a call from an entry that no follower sees. The Node's next entry is its rival.
func (r *Rogue) replyAside(a answer) {
	last := r.seats[a.call.Shard].led
	r.reply(a, r.invent(last, last.entry.Point(), a.call).vouch, nil)
}

func forkClient(r *Rogue) conduct {
	return conduct{answer: func(a answer) bool {
		if r.struck || a.call == nil || !a.call.Request.IsRead() {
			return false
		}
		r.replyAside(a)
		return true
	}}
}

func unreplicatedAck(r *Rogue) conduct {
	return conduct{hear: func(from transport.Peer, f frame.Frame) frame.Frame {
		call := r.firstWrite(from, f)
		if r.struck || call == nil || r.seats[call.Shard].led.entry == nil {
			return f
		}
		r.replyAside(answer{Answer: frame.Answer{Result: r.applied(&call.Request)}, to: from, vouches: r.seats[call.Shard].receipt, call: call})
		return nil
	}}
}

// twin does what a copy of the process's memory would: it says the same under a seal of its own. It shows that to one peer only:
// the last in the charter, since the lab's accomplices come first, and what only they see proves nothing.
func twin(r *Rogue) conduct {
	return conduct{send: func(to transport.Peer, f frame.Frame) frame.Frame {
		s, ok := f.(*frame.Statements)
		if !ok || r.struck {
			return f
		}
		if held := r.held(); len(held) > 0 && to.Member == slices.Max(r.peers(held[0].epoch)) {
			r.struck = true
			r.setup.Send(to, &frame.Statements{Parcel: r.sealAs(r.self.Incarnation, s.Parcel.Seal.Number, &held[0].vouch)})
		}
		return f
	}}
}
