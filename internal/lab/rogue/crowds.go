package rogue

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// These hide one lie among many true statements. They need a script's load, and so are not among the [Behaviours].
const (
	LieInFlood = "lie-in-flood" // sends a reader hundreds of true vouches that it has not asked for, and then a false answer
	LieInLag   = "lie-in-lag"   // as a follower, answers as of the entry before the key's last write, and after hundreds of those falsely
)

// crowd is more than a client hands in at once.
const crowd = 300

func lieInFlood(r *Rogue) conduct {
	var flood func(times int)
	var endsAt time.Duration
	lie := r.misreadOnce((*reading).invent, nil)
	return conduct{hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
		if r.now() < endsAt {
			flood(2)
		}
		return f
	}, direct: func(a reading) bool {
		if flood != nil {
			return lie(a)
		}
		v := epoch.Vouch{Shard: a.Shard, Epoch: a.Epoch, Point: a.Point, Results: r.randomHash()}
		bare := epoch.Vouch{Shard: a.Shard, Epoch: a.Epoch, Point: a.Point}
		r.sign(&bare, func(by chain.Authenticator) { // the other two seats' are forged, so each reply is a stray
			f := &frame.Replies{Replies: []frame.Reply{{Vouches: &epoch.Vouches{{Vouch: v, By: by}, {Vouch: v, By: by}, {Vouch: bare, By: by}}}}}
			flood, endsAt = func(times int) {
				for range times {
					r.setup.Send(a.to, f)
				}
			}, r.now()+time.Second
			flood(crowd)
		})
		return false
	}}
}

func lieInLag(r *Rogue) conduct {
	last, lagged, isRepeat := map[string]reading{}, 0, false
	return conduct{hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
		if asked, ok := f.(*frame.Requests); ok && len(asked.Calls) > 0 {
			isRepeat = asked.Calls[0].AsOf != 0
		}
		return f
	}, direct: func(a reading) bool {
		call := r.requests[a.Answer.Request]
		if call == nil || isRepeat || r.struck {
			return false
		}
		old, isKnown := last[string(call.Request.Key)]
		if last[string(call.Request.Key)] = a; !isKnown || old.Answer.Record == a.Answer.Record {
			return false
		}
		old.to, old.Answer = a.to, new(*old.Answer)
		old.Answer.Request = a.Answer.Request
		if lagged++; lagged > crowd {
			old.Answer.Record, r.struck = epoch.RecordHash(&reference.Record{Revision: 1}), true
		}
		r.out.Direct(old.to, old.Vouch, nil)
		return true
	}}
}
