package server

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A correct run can still be a nuisance: any replica may start an election at any time, and a leader
// may be as slow as it likes. No proof comes of that. So a replica ignores a peer, for a time that
// doubles, if it keeps ending terms without then serving, or if as leader it gives no receipt for a
// request that this replica has passed on. It heeds the peer again if the shard then has no leader.

// A peer is ignored once its faults add up to maxFaults. An election that this replica agreed to
// beforehand counts for little, since an honest peer may have to try several times.
const invitedFault, uninvitedFault, maxFaults = 1, 3, 9

// nuisance is what a replica holds against a peer.
type nuisance struct {
	invited      uint64 // the last term for which the peer had this replica's pre-vote
	faults       int
	faultAt      time.Duration
	leadsSince   time.Duration // 0 unless it leads
	since, until time.Duration // it is ignored
	lasts        time.Duration
	followedAt   time.Duration // by the third replica, while this one was ignoring it
	// unserved is how long relayed calls waited for it in vain, in terms that have lately ended.
	unserved, unservedAt time.Duration
	elections            elections
}

// elections counts those on a long tail of uncommitted entries, in which a peer has asked for this
// replica's vote or given it its own. Each adds to that tail, and a replica whose tail is too long may not
// stand. So a rogue that kept holding elections, and let nothing commit, could leave a shard that no honest
// replica can ever lead.
type elections struct {
	count int
	last  uint64 // the end of the candidate's log at the latest
}

// maxElections is far more than an honest peer needs to commit something, and adds little to a long tail.
const maxElections = 64

// spent reports whether the peer has had its elections, and none has led to a commit.
func (e *elections) spent(commit uint64) bool { return e.count >= maxElections && commit <= e.last }

// noteElection counts a vote, or a request for one, that is heeded.
func (s *shard) noteElection(peer *peerReplica, m *replica.Message) {
	switch commit := s.replica.Committed().Index; {
	case m.Type == replica.Vote:
		peer.nuisance.elections.note(m.Index, commit)
	case m.Type == replica.VoteAck && !m.Rejected:
		peer.nuisance.elections.note(s.replica.View().Last, commit)
	}
}

func (e *elections) note(last, commit uint64) {
	if commit > e.last {
		e.count = 0
	}
	if last >= commit+replica.LongTail {
		e.count, e.last = e.count+1, last
	}
}

// termEndedBy counts a message that has raised this replica's term, if its sender started that term of
// its own accord. Otherwise a rogue leader could hand over to one honest replica until the other ignored it.
func (s *shard) termEndedBy(peer *peerReplica, m *replica.Message, now time.Duration) {
	n, theirs := &peer.nuisance, s.n.witness.Replica(peer.server.id, s.id)
	// Only its replay can clear the peer, and a rogue can spoil that at will.
	if theirs != nil && (theirs.View().Vote != peer.seat || theirs.HandedOver() == m.Term) {
		return
	}
	if s.wantsRidOf(s.third(peer), now) {
		return
	}
	if now-n.faultAt > faultsForgotten+n.lasts {
		n.faults, n.lasts = 0, 0
	}
	fault := uninvitedFault
	if m.Term == n.invited {
		fault = invitedFault
	}
	if n.faults, n.faultAt, n.leadsSince = n.faults+fault, now, 0; n.faults >= maxFaults {
		s.ignore(peer, now, "it keeps ending terms")
	}
}

// invitesToStand reports whether a message has its receiver start a term. That is no fault of its sender's: a leader
// that hands over, or a replica that gives its pre-vote, would otherwise be blamed for the very term that it gives away.
func invitesToStand(m *replica.Message) bool {
	return m.Type == replica.TakeOver || m.Type == replica.PreVoteAck && !m.Rejected
}

// wantsRidOf reports whether this replica ignores a peer, or soon will for giving no receipts. It
// cannot then hold an election against the third replica, which has only come to the same view.
func (s *shard) wantsRidOf(peer *peerReplica, now time.Duration) bool {
	if s.ignores(peer, now) {
		return true
	}
	return len(s.relays) > 0 && s.relays[0].leader == peer && now-s.relays[0].since > s.n.charter().Limits().Patience/2
}

// leads notes that the peer is followed. One that goes on leading has not ended a term for nothing.
func (n *nuisance) leads(now time.Duration) {
	if n.leadsSince = cmp.Or(n.leadsSince, now); now-n.leadsSince > servesAfter {
		n.faults = 0
	}
}

func (s *shard) ignore(peer *peerReplica, now time.Duration, why string) {
	n := &peer.nuisance
	if now-n.until > faultsForgotten+n.lasts {
		n.lasts = 0
	}
	n.lasts = min(max(minIgnored, 2*n.lasts), maxIgnored)
	n.since, n.until, n.faults = now, now+n.lasts, maxFaults-uninvitedFault
	s.n.Logger.Warn("ignoring a peer for a while", "server", s.n.charter().Member(peer.server.id).Name, "shard", s.id, "because", why, "for", n.lasts)
}

// ignores reports whether a peer is being ignored, and the shard can do without it.
func (s *shard) ignores(peer *peerReplica, now time.Duration) bool {
	return now < peer.nuisance.until && s.third(peer).server.usable()
}

// heedAgain ends the ignoring of a peer if the shard has gone without a leader meanwhile. It must
// end, and not merely pause: the peer would be elected, be ignored at once, and be blamed for the next term.
//
// If the third replica still follows the peer, the shard has a leader, and that replica is given time to
// lose patience too. Otherwise the two would ignore a rogue in turns, and elect it in turns.
func (s *shard) heedAgain(peer *peerReplica, now time.Duration) {
	n := &peer.nuisance
	if now >= n.until {
		return
	}
	third := s.n.witness.Replica(s.third(peer).server.id, s.id)
	if third != nil && third.View().Lead == peer.seat && now-n.since < 2*s.n.charter().Limits().Patience {
		n.followedAt = now
	}
	if now-max(s.leaderlessSince, n.since, n.followedAt) > heedAfter {
		n.until, n.faults = now, 0
	}
}

// A relay is a client's call that this follower has passed on to the leader.
type relay struct {
	client        transport.Peer
	call          frame.Call
	request       wire.Hash
	term          uint64
	leader        *peerReplica
	since, sendAt time.Duration
}

// maxRelays bounds the calls that a follower relays for one firm's clients in one shard, a large one
// counting for several. A leader takes in as many as a follower may have in all.
const maxRelays = 16

func relaySize(call *frame.Call) int { return 1 + len(call.Value)>>18 }

func digestOf(q *replica.Request) wire.Hash { return wire.Sum(q.AppendBody(nil)) }

// relayed takes in a call that a client thinks is being ignored, from that client or from a follower.
func (n *Node) relayed(from transport.Peer, call *frame.Call) {
	s, c := n.byShard[call.Shard], n.charter()
	if !s.seated || from.Member == n.signer.Member {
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
			account := valueAccount{s.n.charter().Member(peer.server.id).Firm, s}
			s.n.outbox.add(peer.server.address(), &s.log.Last, s.withValue(*item, account))
		}
	}
}

// relayAnswered passes a receipt from the leader on to its client.
func (s *shard) relayAnswered(from charter.ID, p *frame.Parcel, i int) {
	item := &p.Items[i]
	if byHolders := s.heldBy(from) && s.heldBy(item.Ack.Authenticator.Stream.Server); item.Reply == nil || !item.Whole || !byHolders {
		return
	}
	request := digestOf(&item.Reply.Request)
	if at := slices.IndexFunc(s.relays, func(r relay) bool { return r.request == request }); at >= 0 {
		s.n.send(s.relays[at].client, &frame.Relayed{Receipt: *p.Receipt(i), Values: item.Values[:min(len(item.Values), 1)]})
		s.relays = slices.Delete(s.relays, at, at+1)
	}
}

// endRelays drops the calls that were relayed in an earlier term. How long they waited still counts
// against that term's leader, which could otherwise have itself elected anew whenever its time was nearly up.
func (s *shard) endRelays(term uint64, now time.Duration) {
	if len(s.relays) == 0 || s.relays[0].term == term {
		return
	}
	oldest := &s.relays[0]
	n := &oldest.leader.nuisance
	n.unserved, n.unservedAt = n.unservedLately(now)+now-oldest.since, now
	s.relays = slices.DeleteFunc(s.relays, func(r relay) bool { return r.term != term })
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
	// It is no fault of the leader's if it needs this replica, or if this server was held up.
	excused := !s.third(leader).server.usable() || v.BelowFloor || v.Offer != nil || s.n.wasPaused(now)
	s.relays = slices.DeleteFunc(s.relays, func(r relay) bool {
		q := &r.call.Request
		return !c.May(q.Client, q.Op != replica.Get, q.Key) || excused && now-r.since > c.Limits().Patience
	})
	waited := leader.nuisance.unservedLately(now)
	if len(s.relays) > 0 {
		waited += now - s.relays[0].since
	}
	if waited > c.Limits().Patience && !excused {
		s.relays, leader.nuisance.unserved = nil, 0
		s.ignore(leader, now, "it gives no receipt for a request")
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

// offers is a leader's watch on a follower that catches up by snapshot. The log reaches back only a few hundred
// writes, so on a busy shard every snapshot is out of date by the time that it has arrived. Each is fetched
// faster than the last, as only the difference is sent. Once that gains no more, writes must wait for a moment.
type offers struct {
	index   uint64        // of the newest
	root    wire.Hash     // that the follower last asked for
	askedAt time.Duration // when it turned to that one
	fetched int           // how many roots it has asked for since it was last level
	// levelSince is 0 unless it follows by log. Its witness needs a moment more to be able to follow the feed.
	levelSince time.Duration
	// Writes may be rationed until the first of these, and then not again before the second. A
	// rogue follower could otherwise slow the shard for good.
	rationUntil, restUntil time.Duration
}

// Writes are rationed, to so much weight in a tick, once a follower has asked for a few roots and
// the last took it only a moment, or has asked for many.
const fewFetched, manyFetched, rationedWeight = 3, 12, 8 << 10

func (o *offers) asked(root wire.Hash, now time.Duration) {
	if root == o.root {
		return
	}
	near := o.fetched >= fewFetched && now-o.askedAt < quickFetch
	o.root, o.askedAt, o.fetched = root, now, o.fetched+1
	if (near || o.fetched > manyFetched) && now >= o.restUntil {
		o.rationUntil, o.restUntil = now+rationFor, now+rationEvery
	}
}

// note takes in whether the follower is following by log.
func (o *offers) note(level bool, now time.Duration) {
	if !level {
		o.levelSince = 0
	} else if o.levelSince = cmp.Or(o.levelSince, now); o.settled(now) {
		o.fetched = 0
	}
}

func (o *offers) settled(now time.Duration) bool {
	return o.levelSince != 0 && now-o.levelSince >= settleFor
}

func (o *offers) rations(now time.Duration) bool { return now < o.rationUntil && !o.settled(now) }

// room returns the weight of the writes that the replica is to take now.
func (s *shard) room() int {
	room := s.replica.Room() - s.reserved
	if s.rationed {
		return min(room, s.ration)
	}
	return room
}
