package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// watched is one message to a peer replica that calls for an answer. If neither
// it nor any later one gets any, the message becomes a send challenge (R11).
type watched struct {
	posted
	position uint64 // 0 if none is watched
	at       time.Duration
	detached bool // its values are copies
}

func (w *watched) watch(p posted, position uint64, now time.Duration) {
	switch p.item.Message.Type {
	case replica.Round, replica.Append, replica.PreVote, replica.Vote, replica.JoinRequest:
		if w.position == 0 && chain.Accountable {
			*w = watched{posted: p, position: position, at: now}
		}
	}
}

func (w *watched) answered(position uint64) {
	if position >= w.position {
		*w = watched{}
	}
}

func (s *shard) watchSent(now time.Duration) {
	for i := range s.peers {
		peer, w := &s.peers[i], s.peers[i].sent
		peer.sent.detach()
		// A seal is made at the end of its moment, which a paused server may not have reached.
		if sealed := w.position != 0 && w.seal.Server != 0; !sealed || now-w.at <= s.n.charter().Limits().Patience/3 {
			continue
		}
		// A returning server's shards catch up in turn, and this one may be waiting for its own.
		if excused := peer.server.usable() && peer.server.returning(now); !excused && !peer.server.challenged {
			peer.sent = watched{}
			s.challenge(peer.server, w.posted)
		} else if w.isLarge() {
			peer.sent = watched{} // every shard could keep one for as long as the peer is away. The next message takes its place
		}
	}
}

// isLarge reports whether the message's values take much memory.
func (w *watched) isLarge() bool {
	size := 0
	for _, value := range w.item.Values {
		size += len(value)
	}
	return size > largeRelay
}

// detach copies small values, since each points into the frame that it came in. Most messages are answered before a tick calls it.
func (w *watched) detach() {
	if w.detached || len(w.item.Values) == 0 || w.isLarge() {
		return
	}
	w.detached, w.item.Values = true, slices.Clone(w.item.Values) // the parcel has the same list
	for i, value := range w.item.Values {
		w.item.Values[i] = slices.Clone(value)
	}
}

func (s *shard) challenge(to *peerServer, p posted) {
	a := p.seal.Authenticator(p.index)
	in := replica.Input{
		Kind: replica.KindReceive, From: s.n.signer.Member, Seat: s.seat, Stream: a.Stream.ID(),
		Position: a.Position, Prev: a.Prev, Message: p.item.Message,
	}
	ch := &evidence.Challenge{Accused: to.id, Shard: s.id, Send: &evidence.SendDemand{
		Entry: in.Append(nil), Sender: evidence.SenderOf(a), Values: p.item.Values,
	}}
	// With a value missing the challenge would be invalid, and no answer would come.
	if ch.Sign(s.n.signer); ch.Check(s.n.Checker) == nil {
		to.challenged = true
		s.n.disputes.Deliver(ch, func(*evidence.Answer, evidence.Outcome) { to.challenged = false })
	}
}
