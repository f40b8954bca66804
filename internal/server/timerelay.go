package server

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A timeRelay gets the union's time through peers, for a server that has lost the councillors and that no three other firms could replace.
// It also passes on such a server's polls. One that can be replaced had better be, since its lease will run out.
//
// Attack: the peer makes up a reply, or hands over one that it had fetched earlier, so that the server's latest is too low.
// Defence: councillors sign these replies, each for a nonce that did not exist before the poll left. The peer can only delay them, as any network may.
type timeRelay struct {
	n        *Node
	polls    []relayedPoll                // those of the last [clock.Span]
	servedAt map[charter.ID]time.Duration // when the newest of them left that each councillor has answered with a time
	passAt   map[charter.ID]time.Duration // when each peer's next poll may be passed on
}

type relayedPoll struct {
	nonce uint64
	ask   clock.Ask
}

func newTimeRelay(n *Node) *timeRelay {
	return &timeRelay{n: n, servedAt: map[charter.ID]time.Duration{}, passAt: map[charter.ID]time.Duration{}}
}

// poll sends a poll through one server of each other firm, unless those are enough to do without this one.
func (r *timeRelay) poll(ask clock.Ask) {
	union, self := r.n.charter(), r.n.shared.Self.Server
	through := map[charter.Firm]charter.ID{}
	var relays []charter.ID
	for _, p := range r.n.shared.Peers.All() {
		firm, canServe := union.Member(p.ID).Firm, !p.IsSilent(ask.Sent) && !p.LacksTime && !p.Exposed && !p.IsLeaving()
		if canServe && firm != union.Member(self).Firm && through[firm] == 0 {
			through[firm], relays = p.ID, append(relays, p.ID)
		}
	}
	if len(relays) == 0 || len(relays) >= charter.Seats {
		return
	}
	var nonce [8]byte
	r.n.setup.Random(nonce[:])
	f := &frame.SignedTimeAsk{For: self, Nonce: binary.BigEndian.Uint64(nonce[:])}
	r.polls = slices.DeleteFunc(r.polls, func(p relayedPoll) bool { return ask.Sent-p.ask.Sent > clock.Span })
	r.polls = append(r.polls, relayedPoll{f.Nonce, ask})
	for _, id := range relays {
		r.n.setup.Send(transport.Peer{Member: id}, f)
	}
}

// passOn sends a peer's own poll to the councillors, at up to twice the pace of an honest one.
func (r *timeRelay) passOn(from charter.ID, f *frame.SignedTimeAsk) {
	if now := r.n.setup.Now(); f.For == from && now >= r.passAt[from] {
		r.passAt[from] = now + clock.GatewayPace/2
		for _, id := range r.n.charter().Councillors() {
			r.n.setup.Send(transport.Peer{Member: id}, f)
		}
	}
}

func (r *timeRelay) hear(from charter.ID, f *frame.SignedTime) {
	if f.For != r.n.shared.Self.Server {
		if _, hasAsked := r.passAt[f.For]; hasAsked && from == f.Councillor {
			r.n.setup.Send(transport.Peer{Member: f.For}, f)
		}
		return
	}
	i := slices.IndexFunc(r.polls, func(p relayedPoll) bool { return p.nonce == f.Nonce })
	if i < 0 {
		return
	}
	reply := f.Time.Reply
	reply.Ask = r.polls[i].ask
	r.n.time.reader.Hear(r.n.setup.Now(), f.Councillor, reply)
	if reply.State == clock.Serving {
		r.servedAt[f.Councillor] = max(r.servedAt[f.Councillor], reply.Ask.Sent)
	}
}

// showsCouncil reports whether enough councillors to certify an epoch have lately answered through peers, which can also bring them a proposal.
func (r *timeRelay) showsCouncil() bool {
	return len(r.servedAt) > 0 && countSince(r.servedAt, r.n.setup.Now()-clock.Span) >= r.n.charter().Quorum()
}

func countSince(moments map[charter.ID]time.Duration, since time.Duration) (n int) {
	for _, at := range moments {
		if at >= since {
			n++
		}
	}
	return n
}
