package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A relay is a client's call that this follower has passed on to the leader.
type relay struct {
	client        transport.Peer
	call          frame.Call
	request       wire.Hash
	term          uint64
	leader        *peerReplica
	since, sendAt time.Duration
	// receipt is the leader's latest, if that came without the value of the record that it found.
	receipt *evidence.Receipt
	found   trie.Record
}

// maxRelays bounds the calls that a follower relays for one firm's clients in one shard, a large one
// counting for several. A leader takes in as many as a follower may have in all.
const maxRelays = 16

// maxRelayedBytes bounds the values of the large writes that a follower relays for one firm's clients, over all its
// shards. Here too a leader takes in as much as a follower may have in all.
const largeRelay, maxRelayedBytes = 4 << 10, 8 << 20

// hasRoomForRelay reports whether a call may be kept, given how many bytes its sender has in each shard.
func (n *Node) hasRoomForRelay(call *frame.Call, most int, bytesIn func(*shard) int) bool {
	if len(call.Value) <= largeRelay {
		return true
	}
	held := len(call.Value)
	for _, s := range n.shards {
		held += bytesIn(s)
	}
	return held <= most
}

func (s *shard) bytesRelayedFor(firm charter.Firm) (bytes int) {
	for i := range s.relays {
		if r := &s.relays[i]; s.n.charter().Member(r.client.Member).Firm == firm {
			bytes += len(r.call.Value)
		}
	}
	return bytes
}

func (s *shard) bytesAwaitedBy(follower charter.ID) (bytes int) {
	if peer := s.peerOf(follower); peer != nil {
		for _, a := range peer.awaits {
			if a.call != nil {
				bytes += len(a.call.Value)
			}
		}
	}
	return bytes
}

func relaySize(call *frame.Call) int { return 1 + len(call.Value)>>18 }

func digestOf(q *replica.Request) wire.Hash { return wire.Sum(q.AppendBody(nil)) }

// relayed takes in a call that a client thinks is being ignored, from that client or from a follower.
func (n *Node) relayed(from transport.Peer, call *frame.Call) {
	s, c := n.byShard[call.Shard], n.charter()
	if !s.seated || s.stopped() || from.Member == n.signer.Member {
		return
	}
	if seat, seated := c.SeatOf(s.id, from.Member); seated {
		s.serveRelay(s.peerAt(replica.Seat(seat)), call)
		return
	}
	others, request := 0, digestOf(&call.Request)
	for _, r := range s.relays {
		if r.request == request {
			return
		} else if c.Member(r.client.Member).Firm == c.Member(from.Member).Firm {
			others += relaySize(&r.call)
		}
	}
	if !n.hasRoomForRelay(call, maxRelayedBytes, func(s *shard) int { return s.bytesRelayedFor(c.Member(from.Member).Firm) }) {
		return
	}
	v := s.replica.View()
	if follows := v.Lead != replica.NoSeat && v.Lead != s.seat; follows && from.Member == call.Request.Client && others < maxRelays {
		s.relays = append(s.relays, relay{client: from, call: *call, request: request, term: v.Term, leader: s.peerAt(v.Lead), since: n.Host.Now()})
		n.activeAt = n.Host.Now()
	}
}

// awaited is a call that a follower has relayed to this leader.
type awaited struct {
	request wire.Hash
	weight  int
	size    int         // as a relay
	call    *frame.Call // nil once it is logged
}

// relayedWeight is about how much of the log's room one follower's calls may hold. They go ahead of
// the firms' queues, so a rogue follower would otherwise take it all.
const relayedWeight = 32 << 10

func (peer *peerReplica) awaiting(request wire.Hash) int {
	return slices.IndexFunc(peer.awaits, func(a awaited) bool { return a.request == request })
}

// hasRelays reports whether any of the follower's calls has yet to be logged.
func (peer *peerReplica) hasRelays() bool {
	return len(peer.awaits) > 0 && peer.awaits[len(peer.awaits)-1].call != nil
}

// serveRelay queues a follower's call ahead of all others, so that no flood can make this leader seem to ignore it.
func (s *shard) serveRelay(peer *peerReplica, call *frame.Call) {
	request, held := digestOf(&call.Request), 0
	for _, a := range peer.awaits {
		held += a.size
	}
	// A firm's last call may take it past its bound.
	if peer.server.shunned() || peer.awaiting(request) >= 0 || held >= (maxRelays+maxRelays/4)*s.n.charter().Firms() {
		return
	}
	if !s.n.hasRoomForRelay(call, maxRelayedBytes*s.n.charter().Firms(), func(s *shard) int { return s.bytesAwaitedBy(peer.server.id) }) {
		return
	}
	s.n.queue(s)
	peer.awaits = append(peer.awaits, awaited{request, s.replica.Weigh(&call.Request), relaySize(call), call})
}

// admitRelays returns the relayed calls to log now, each follower's in their order. It reserves room
// for those that lack nothing else. None is logged only to be told Busy, which is no receipt.
func (s *shard) admitRelays() (calls []frame.Call) {
	if s.reserved = 0; !s.peers[0].hasRelays() && !s.peers[1].hasRelays() {
		return nil
	}
	room, resultRoom := s.replica.Room(), s.replica.ResultRoom()
	for i := range s.peers {
		awaits, held := s.peers[i].awaits, 0
		for k := 0; k < len(awaits) && held < relayedWeight; k++ {
			a := &awaits[k]
			if held += a.weight; a.call == nil {
				continue
			}
			if a.weight > room {
				s.reserved += a.weight
				break
			}
			size := replica.ResultSize(&a.call.Request)
			if size > resultRoom { // it is first to be served when an acknowledgement makes room
				break
			}
			calls, room, resultRoom, a.call = append(calls, *a.call), room-a.weight, resultRoom-size, nil
		}
	}
	return calls
}

// serveRelays logs the relayed calls that there is room for.
func (s *shard) serveRelays() {
	s.relaying = true
	s.serve(s.admitRelays())
	s.relaying = false
}

// answerRelays sends a reply to the followers that wait for it.
func (s *shard) answerRelays(item *frame.Item) {
	if item.Reply.Status == replica.Busy && !s.relaying { // it refuses a copy that came another way
		return
	}
	for i := range s.peers {
		peer := &s.peers[i]
		if len(peer.awaits) == 0 {
			continue
		}
		if at := peer.awaiting(digestOf(&item.Reply.Request)); at >= 0 {
			peer.awaits = slices.Delete(peer.awaits, at, at+1)
			account := valueAccount{firm: s.n.charter().Member(peer.server.id).Firm, relayed: true}
			s.n.outbox.add(peer.server.address(), &s.log.Last, s.withValue(*item, account))
		}
	}
}

// relayAnswered passes a receipt from the leader on to its client.
func (s *shard) relayAnswered(from charter.ID, p *frame.Parcel, i int) {
	item := &p.Items[i]
	if byHolders := s.heldBy(from) && s.heldBy(item.Ack.Authenticator.Stream.Server); item.Reply == nil || !byHolders {
		return
	}
	request := digestOf(&item.Reply.Request)
	at := slices.IndexFunc(s.relays, func(r relay) bool { return r.request == request })
	if at < 0 {
		return
	}
	r := &s.relays[at]
	if !item.Whole {
		r.receipt, r.found = p.Receipt(i), item.Reply.Record
		s.completeRelays()
		return
	}
	s.n.send(r.client, &frame.Relayed{Receipt: *p.Receipt(i), Values: item.Values[:min(len(item.Values), 1)]})
	s.relays = slices.Delete(s.relays, at, at+1)
}

// completeRelays passes on the receipts that came without their values, once this replica has committed those itself.
// A leader has room for only so many, and a client could otherwise make an honest one seem to withhold the rest.
// A value that is not here counts as withheld. One that the client's firm has no room for is left for the client to ask for.
func (s *shard) completeRelays() {
	s.relays = slices.DeleteFunc(s.relays, func(r relay) bool {
		if r.receipt == nil || r.found.Revision > s.replica.View().Commit {
			return false
		}
		account := s.n.valuesFor(r.client.Member)
		hadRoom, value := s.n.hasRoomForValue(account), s.spendValue(r.found.Revision, account)
		if hadRoom && wire.Sum(value) != r.found.Value {
			return false
		}
		s.n.send(r.client, &frame.Relayed{Receipt: *r.receipt, Values: [][]byte{value}})
		return true
	})
}

// stopRelayClocks takes the time since the last tick off what the relayed calls have waited. A leader
// answers only for the time in which this replica was running, and following it.
func (s *shard) stopRelayClocks(now time.Duration) {
	for i := range s.relays {
		r := &s.relays[i]
		r.since = min(now, r.since+now-s.n.lastTick)
	}
}

// passRelaysOn keeps the relayed calls for the next leader when a term ends, unless that is this replica. How long they waited still counts against the last.
// If they were dropped, a leader could have itself elected anew as each one came, and would never be seen to keep one waiting.
func (s *shard) passRelaysOn(v *replica.View, now time.Duration) {
	if len(s.relays) > 0 && s.relays[0].term != v.Term {
		oldest := &s.relays[0]
		oldest.leader.nuisance.addUnserved(now-oldest.since, now)
	}
	if v.Lead == s.seat {
		s.relays = nil
	}
	for i := range s.relays {
		r := &s.relays[i]
		if r.term != v.Term {
			r.term, r.since, r.sendAt = v.Term, now, 0
		}
		if v.Lead != replica.NoSeat {
			r.leader = s.peerAt(v.Lead)
		}
	}
}

func (n *nuisance) addUnserved(d, now time.Duration) {
	n.unserved, n.unservedAt = n.unservedLately(now)+d, now
}

func (n *nuisance) unservedLately(now time.Duration) time.Duration {
	if now-n.unservedAt > faultsForgotten {
		return 0
	}
	return n.unserved
}

// watchRelays passes calls on to the leader, and replaces one that lets any wait too long.
func (s *shard) watchRelays(v *replica.View, leader *peerReplica, now time.Duration) {
	c := s.n.charter()
	// It is no fault of the leader's if it needs this replica.
	excused := !s.third(leader).server.usable() || v.BelowFloor || v.Offer != nil
	s.relays = slices.DeleteFunc(s.relays, func(r relay) bool {
		q := &r.call.Request
		return !c.May(q.Client, q.Op != replica.Get, q.Key) || excused && now-r.since > c.Limits().Patience
	})
	s.completeRelays()
	// A long tail waits for a commit as a call does. On an idle shard a rogue could otherwise lead for long enough to be cleared
	// of ending terms, and end those of the honest replicas until their elections were paused: tails.go.
	if longTail := v.Last >= v.Commit+replica.LongTail; longTail && len(s.relays) == 0 && !excused {
		leader.nuisance.addUnserved(s.n.ranSinceLastTick(now), now)
	}
	waited := leader.nuisance.unservedLately(now)
	if len(s.relays) > 0 {
		waited += now - s.relays[0].since
	}
	if waited > c.Limits().Patience && !excused {
		s.relays, leader.nuisance.unserved = nil, 0
		s.ignore(leader, now, "it gives no receipt for a request, or commits nothing")
		s.logEvent(replica.Depose, 0)
		return
	}
	for i := range s.relays {
		if r := &s.relays[i]; now >= r.sendAt {
			r.sendAt = now + relayEvery
			s.n.send(leader.server.address(), &frame.Relay{Call: r.call})
		}
	}
}
