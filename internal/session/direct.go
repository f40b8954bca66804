package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A call asks for its receipt from a follower, which saves a hop, unless that has lately gone wrong. A follower may
// be out of this client's reach, or tell the leader that it has answered when it has not, and no proof comes of that.
const (
	listenEvery = time.Second      // at most, to a server whose connection keeps breaking
	indirectFor = 10 * time.Second // after a call to the shard has had no answer
)

// listening is what a client has told a server of its inbox.
type listening struct {
	told     bool
	closedAt time.Duration // when a connection to it last broke, or 0
}

// inboxFor returns the inbox that a shard's calls are to name now, or 0.
func (s *Session) inboxFor(h *shard, now time.Duration) frame.Inbox {
	if now < h.indirectUntil || !chain.Accountable {
		return 0
	}
	inbox := s.inbox
	for _, id := range h.seats {
		v := s.server(id)
		if s.shunned(id) {
			continue
		}
		if !v.told && (v.closedAt == 0 || now-v.closedAt >= listenEvery) {
			v.told = true
			s.send(id, &frame.Listen{Inbox: s.inbox})
		}
		if v.closedAt != 0 && now-v.closedAt < 2*listenEvery {
			inbox = 0
		}
	}
	return inbox
}

// answeredDirectly acts on the results that a follower has sent beside acknowledgement i. If it accepts any, both
// halves must be confirmed: the leader's shows that the results are right, and the follower's that they are committed.
func (s *Session) answeredDirectly(p *frame.Parcel, h *held) {
	item := &p.Items[h.point]
	claim, id := item.Direct.Claim, p.Seal.Points[h.point].Shard
	leader := s.server(claim.Authenticator.Stream.Server)
	for i := range item.Direct.Results {
		result := &item.Direct.Results[i]
		s.noteFlow(id, leader, result.Reply)
		c := s.callOf(id, result.Reply)
		if c == nil {
			continue
		}
		holds := func(id charter.ID) bool { return slices.Contains(c.shard.seats[:], id) && !s.shunned(id) }
		switch {
		case !holds(leader.id) || !holds(p.Seal.Server):
			s.inquire(s.server(p.Seal.Server))
			if c.shard.indirectUntil = s.Host.Now() + indirectFor; c.at == leader {
				s.land(c)
				c.backOff(s.Host.Now())
			}
		case result.Reply.Status == replica.Expired:
			s.expired(c, result.Reply.Index)
		case !result.Reply.Status.Succeeded():
			if c.at == leader {
				s.refused(c, result.Reply)
			}
		default:
			if !h.accepted {
				h.accepted, leader.heardAt = true, s.Host.Now()
				s.Hold(&evidence.Receipt{Authenticator: claim.Authenticator, Entry: claim.Entry})
				s.spot(p, h.point)
			}
			signed := Result{parcel: p.Seal, point: h.point, entry: result.Entry, ack: claim, path: result.Path, directAck: item.Entry}
			s.accept(c, leader, result.Reply, result.Whole, result.Values, signed)
		}
	}
}
