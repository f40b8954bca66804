package server

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Receipts in two hops. A follower that can answer every caller that asked for it does so, and says that beside its
// acknowledgement. The leader still logs every reply, and sends those that the follower did not.

// A caller is where a request's reply goes.
type caller struct {
	peer  transport.Peer
	inbox frame.Inbox
}

// maxListeners bounds the processes of one client that a follower answers. The oldest gives way.
const maxListeners = 64

func (n *Node) listen(from transport.Peer, inbox frame.Inbox) {
	if from.Conn == 0 {
		return
	}
	others := slices.DeleteFunc(n.listeners[from.Member], func(c caller) bool { return c.inbox == inbox })
	n.listeners[from.Member] = slices.Insert(others[:min(len(others), maxListeners-1)], 0, caller{from, inbox})
}

func (n *Node) listener(client charter.ID, inbox frame.Inbox) (transport.Peer, bool) {
	for _, c := range n.listeners[client] {
		if c.inbox == inbox {
			return c.peer, true
		}
	}
	return transport.Peer{}, false
}

// noteWitnessed logs how far each follower's stream is verified, where that is beyond its last message. An idle
// follower could otherwise be named at a position that is so old that nobody has a record of what follows.
func (s *shard) noteWitnessed() {
	if s.replica.Leader() != s.seat {
		return
	}
	for i := range s.peers {
		peer := &s.peers[i]
		seen, verified := s.replica.Seen(peer.seat), s.n.witness.Verified(s.id, peer.seat, s.replica.Hears(peer.seat))
		if seen != 0 && verified > seen {
			s.step(&replica.Input{Kind: replica.KindLocalEvent, Event: replica.Witnessed, Seat: peer.seat, Position: verified}, arrival{})
		}
	}
}

// inboxesOf returns the inbox of each result under a root, or nil if none has one.
func (s *shard) inboxesOf(root wire.Hash) (inboxes []frame.Inbox) {
	results, _ := s.replica.Pending(root)
	for i := range results {
		if inbox := s.n.routes[s.routeOf(&results[i].Reply.Request)].inbox; inbox != 0 {
			if inboxes == nil {
				inboxes = make([]frame.Inbox, len(results))
			}
			inboxes[i] = inbox
		}
	}
	return inboxes
}

// answer sends clients the results of the acknowledgement that was just logged, and reports whether it could.
// It has them from its replay of the leader.
func (s *shard) answer(ack *replica.Output, leader *peerReplica, from *arrival) bool {
	claim := from.claim
	if claim == nil || !claim.Message.AnsweredBy(ack.Message, s.log.Last.Position) {
		return false
	}
	// The claim before an append need not have been verified.
	ours := claim.Message.Seat == s.seat && claim.Message.To == s.replica.Stream()
	if !ours || from.seal.Stream(from.claimIndex) != from.seal.Stream(from.index) {
		return false
	}
	theirs := s.n.witness.Replica(leader.server.id, s.id)
	if theirs == nil {
		return false
	}
	results, tree := theirs.Pending(ack.Message.Results)
	if len(results) == 0 || len(results) != len(claim.Inboxes) {
		return false
	}
	type delivery struct {
		to     transport.Peer
		direct *frame.Direct
	}
	deliveries := make([]delivery, 0, 8)
	signed := &evidence.Ack{Authenticator: from.seal.Authenticator(from.claimIndex), Entry: claim.Entry}
	size := 0
	for i, inbox := range claim.Inboxes {
		if inbox == 0 {
			continue
		}
		reply := results[i].Reply
		to, listens := s.n.listener(reply.Request.Client, inbox)
		result := frame.Result{Entry: results[i].Entry, Path: tree.Path(i)}
		if listens && reply.Found() {
			result.Values = [][]byte{s.value(reply.Record.Revision)}
			size += len(result.Values[0])
		}
		if !listens || size > parcelBytes/2 {
			return false
		}
		at := slices.IndexFunc(deliveries, func(d delivery) bool { return d.to == to })
		if at < 0 {
			at, deliveries = len(deliveries), append(deliveries, delivery{to, &frame.Direct{Claim: signed}})
		}
		deliveries[at].direct.Results = append(deliveries[at].direct.Results, result)
	}
	for _, d := range deliveries {
		s.n.outbox.add(d.to, &s.log.Last, frame.Item{Entry: ack.Entry, Direct: d.direct})
	}
	return true
}
