package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Each fork is made once, and is then kept up for as long as the order stands.

func fork(r *Rogue) conduct       { return forkReplicas(r, false) }
func forkOffset(r *Rogue) conduct { return forkReplicas(r, true) }

// forkReplicas shows one peer replica the branch, and everyone else the trunk.
// A message goes to one receiver, so the two are signed at different positions
// unless something else is signed too: a mark, a tip or a segment.
func forkReplicas(r *Rogue, offset bool) conduct {
	var b *branch
	var dupe, other transport.Peer
	return conduct{
		tick: func() {
			if b != nil || len(r.seats) == 0 {
				return
			}
			s := r.seats[r.below(len(r.seats))]
			others, i := s.number.Others(), r.below(2)
			if s.replica.View().Waiting {
				return
			}
			b, dupe, other = s.sprout(), s.holder(others[i]), s.holder(others[1-i])
			s.dictate(s.idle())
			// A join request is a message that any replica may send at any time.
			s.logEvent(replica.Rejoin, others[0])
			s.logEvent(replica.Rejoin, others[1])
		},
		step: func(s *seat, in *replica.Input) []replica.Output { return b.step(s, in) },
		hear: func(_ transport.Peer, f frame.Frame) frame.Frame { b.challenged(f); return f },
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			if !b.grow(frames) {
				return frames
			}
			if offset {
				frames = b.signMessagesOnly(frames)
			}
			for i := range frames {
				b.answer(&frames[i])
				if f, ok := frames[i].Frame.(*frame.Segment); ok && frames[i].To == dupe {
					frames[i].Frame = &frame.Segment{Segment: b.segment(f.Segment), Certificate: f.Certificate, Openings: f.Openings}
				}
				p, ok := frames[i].Frame.(*frame.Parcel)
				if !ok || frames[i].To != dupe {
					continue
				}
				var signed bool
				if frames[i].Frame, signed = b.graft(p); signed && !r.struck {
					if r.struck = true; !offset {
						r.send(other, b.marks(p))
					}
				}
			}
			return frames
		},
	}
}

// marks returns the trunk's authenticators in a parcel, without their entries.
func (b *branch) marks(p *frame.Parcel) *frame.Parcel {
	points := slices.DeleteFunc(slices.Clone(p.Seal.Points), func(point chain.Point) bool { return point.Shard != b.shard })
	return b.r.sealed(&frame.Parcel{Seal: &chain.Parcel{Incarnation: p.Seal.Incarnation, Points: points}, Items: make([]frame.Item, len(points))})
}

// signMessagesOnly withholds every signature on the stream that does not come with
// a message or a reply. A send challenge would sign the dupe's message on the trunk.
func (b *branch) signMessagesOnly(frames []frame.Outgoing) []frame.Outgoing {
	frames = b.r.withhold(frames, func(point *chain.Point, item *frame.Item) bool { return point.Shard == b.shard && item.Entry == nil })
	return slices.DeleteFunc(frames, func(out frame.Outgoing) bool {
		switch f := out.Frame.(type) {
		case *frame.Tip:
			return f.Authenticator.Stream == b.stream
		case *frame.Segment:
			return f.Segment.End.Stream == b.stream
		}
		if a := carried[evidence.Answer](out.Frame); a != nil {
			return a.Segment != nil && a.Segment.End.Stream == b.stream
		}
		ch := carried[evidence.Challenge](out.Frame)
		return ch != nil && ch.Send != nil && ch.Origin == b.stream.Server && ch.Shard == b.shard
	})
}

const (
	quietFor = 2 * time.Second // since a quiet client's last request
	pickyFor = 3 * time.Second // after which any client will do
)

func forkClient(r *Rogue) conduct {
	var b *branch
	var dupe transport.Peer
	anyoneAt := r.now() + pickyFor
	return conduct{
		leads: true,
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			b.challenged(f)
			last, known := r.askedAt[from.Member]
			for _, call := range calls(f) {
				if s := r.byShard[call.Shard]; b == nil && call.Request.Op == replica.Get && s.leads() && (!known || r.now()-last > quietFor || r.now() > anyoneAt) {
					b, dupe = s.sprout(), from
					s.dictate(s.idle())
				}
			}
			return f
		},
		step: func(s *seat, in *replica.Input) []replica.Output { return b.step(s, in) },
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			if !b.grow(frames) {
				return frames
			}
			for i := range frames {
				b.answer(&frames[i])
				if p, ok := frames[i].Frame.(*frame.Parcel); ok && frames[i].To == dupe && !r.struck {
					frames[i].Frame, r.struck = b.graft(p)
				}
			}
			return frames
		},
	}
}
