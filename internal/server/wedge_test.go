package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// In these tests one firm tries to stop a shard without signing anything false, so that no proof
// can come of it. The two honest replicas must go on serving all the same.

// servesWithin reports whether an operation that starts now gets its result in time.
func (u *union) servesWithin(limit time.Duration, op session.Op) (served bool) {
	done := false
	u.session.Start(op, limit, func(_ *session.Result, err error) { served, done = err == nil, true })
	for !done {
		u.step()
	}
	return served
}

var readTheKey = session.Op{Kind: replica.Get, Key: []byte(theKey)}

// isCall reports whether a frame brings a client's requests, directly or through a follower.
func isCall(f frame.Frame) bool {
	switch f.(type) {
	case *frame.Requests, *frame.Relay:
		return true
	}
	return false
}

// standAgain has a leader step down, as it does when it hears no follower, and stand at once.
func standAgain(s *shard) {
	for s.replica.View().Lead == s.seat {
		s.logEvent(replica.Tick, 0)
	}
	s.logEvent(replica.Campaign, 0)
}

// deliverWithout hands a seat a parcel, in which it overlooks the messages that a function picks.
func (u *union) deliverWithout(from charter.ID, to replica.Seat, p *frame.Parcel, overlook func(*replica.Message) bool) {
	encoded, _ := frame.Encode(u.checkers[from], p)
	decoded, err := frame.Decode(u.checkers[u.seats[to]], from, u.seats[to], encoded)
	u.must(err)
	for i, item := range decoded.(*frame.Parcel).Items {
		if item.Input != nil && overlook(item.Message) {
			decoded.(*frame.Parcel).Items[i].Input = nil
		}
	}
	u.node(to).Handle(transport.Peer{Member: from}, decoded)
}

// A leader that ignores every client is replaced once a follower has waited for a receipt for
// `patience`. This one has itself elected anew a little sooner, again and again.
func TestLeaderCannotIgnoreClientsByKeepingItsTermsShort(t *testing.T) {
	for _, term := range []time.Duration{patience / 2, patience - time.Second, patience + moment} {
		u := newUnion(t, longRetention)
		u.intercept = func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[0] && isCall(f) }
		next := u.now + term
		u.everyMoment = func() {
			if u.now >= next && u.view(0).Lead == 0 {
				next = u.now + term
				standAgain(u.shard(0))
			}
		}
		if !u.servesWithin(promised, readTheKey) {
			t.Errorf("with terms of %v, a read got no result in %v\n%s", term, promised, u)
		}
	}
}

// Every election adds an entry to the log, and a replica with too many uncommitted entries may not
// stand, since its checkpoints are bounded. A leader that overlooks all acknowledgements commits
// nothing. If it can have itself elected often enough while the shard is idle, neither honest replica
// can ever lead again.
func TestLeaderCannotFillTheLogsWithUncommittedEntries(t *testing.T) {
	for _, term := range []time.Duration{3 * time.Second, 35 * time.Second} {
		u := newUnion(t, longRetention)
		rogue := u.shard(0)
		u.intercept = func(from, to charter.ID, f frame.Frame) bool {
			p, ok := f.(*frame.Parcel)
			if ok = ok && to == u.seats[0]; ok {
				u.deliverWithout(from, 0, p, func(m *replica.Message) bool { return m.Type == replica.AppendAck && !m.Rejected })
			}
			return ok
		}
		u.everyMoment = func() { // its own timers would have it step down
			rogue.peers[0].lagging, rogue.peers[1].lagging, rogue.tickAt = lagging{}, lagging{}, u.now+time.Hour
			rogue.peers[0].sent, rogue.peers[1].sent = watched{}, watched{}
		}
		tail := func(seat replica.Seat) uint64 { return u.view(seat).Last - u.view(seat).Commit }
		for u.view(0).Lead == 0 { // a leader adds an entry at each checkpoint too, up to a limit
			rogue.logEvent(replica.Checkpoint, 0)
			u.step()
		}
		for before := uint64(0); tail(1) > before; u.run(term) {
			before = tail(1)
			standAgain(rogue)
		}
		left := tail(1)
		u.intercept, u.everyMoment = nil, nil
		delete(u.nodes, u.seats[0])
		if !u.servesWithin(promised, readTheKey) {
			t.Errorf("with terms of %v the rogue left %d uncommitted entries, and a read got no result in %v\n%s", term, left, promised, u)
		}
	}
}

// A peer is blamed for a term if the witness's copy of its replica has voted for itself. This one has
// its request for votes verified first, then spoils that copy with an unsigned feed, and only then
// sends the request.
func TestPeerCannotEndTermsUnblamedBySpoilingItsReplay(t *testing.T) {
	u := newUnion(t, longRetention)
	rogue, first := u.shard(2), u.view(0).Term
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		switch {
		case ok && to == u.seats[2]: // it has no wish to lead
			u.deliverWithout(from, 2, p, func(m *replica.Message) bool { return m.Type == replica.VoteAck })
			return true
		case ok && from == u.seats[2] && len(p.Items) > 0 && p.Items[0].Message != nil && p.Items[0].Message.Type == replica.Vote:
			u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: p.Seal, Items: make([]frame.Item, len(p.Items))})
			var spoiler witness.Feed
			spoiler.Add(0, rogue.log.Head.Position+1, &replica.Input{Kind: replica.KindOpen, Continues: rogue.replica.Stream()}, witness.Source{}, nil)
			feed := frame.Feed{Number: rogue.log.Last.Number, Run: spoiler.Take()}
			u.deliver(from, to, &frame.Parcel{Feeds: []frame.Feed{feed}, Seal: &chain.Parcel{Incarnation: p.Seal.Incarnation}})
			for u.nodes[to].Audit() {
			}
		}
		return false
	}
	u.everyMoment = func() {
		rogue.campaignAt = u.now + time.Hour
		if lead := u.view(2).Lead; u.now%(3*time.Second) == 0 && lead != replica.NoSeat && lead != 2 {
			rogue.logEvent(replica.Depose, 0)
		}
	}
	u.run(5 * time.Minute)
	// It is ignored for 10 s after its third, and then for twice as long after each further one.
	if terms := u.view(0).Term - first; terms > 80 {
		t.Errorf("in five minutes the shard went through %d terms\n%s", terms, u)
	}
}

// A leader serves its followers' relayed calls ahead of its clients'. This follower relays its own
// firm's writes all the time, to take all the room in the log. The smaller they are, the more a leader takes in.
func TestFollowerCannotStarveWritesByRelaying(t *testing.T) {
	for name, size := range map[string]uint32{"largest": replica.MaxValue, "largest that counts as one relay": 1<<18 - 1} {
		t.Run(name, func(t *testing.T) { floodWithRelays(t, size) })
	}
}

func floodWithRelays(t *testing.T, size uint32) {
	u := newUnion(t, longRetention)
	accomplice := u.charter.Clients()[0]
	for _, id := range u.charter.Clients() {
		if u.charter.Member(id).Firm == u.charter.Member(u.seats[2]).Firm {
			accomplice = id
		}
	}
	if accomplice == u.client {
		t.Fatal("the honest client is of the rogue's firm")
	}
	// Both followers are 40 ms from the leader, so that its log is seldom all committed.
	type delayed struct {
		frame.Outgoing
		from charter.ID
		at   time.Duration
	}
	var inFlight []delayed
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		slow := from != u.client && to == u.seats[0]
		if slow {
			inFlight = append(inFlight, delayed{frame.Outgoing{To: transport.Peer{Member: to}, Frame: f}, from, u.now + 4*moment})
		}
		return slow
	}
	large := make([]byte, replica.MaxValue)
	signer, digest, seq := chain.Signer{Member: accomplice, Union: u.charter.Union(), Key: u.keys[accomplice]}, wire.Sum(large[:size]), uint64(0)
	u.everyMoment = func() {
		for ; len(inFlight) > 0 && inFlight[0].at <= u.now; inFlight = inFlight[1:] {
			u.deliver(inFlight[0].from, u.seats[0], inFlight[0].Frame)
		}
		for range maxRelays * u.charter.Firms() {
			seq++
			q := replica.Request{Op: replica.Put, Client: accomplice, Key: []byte("junk"), Session: 1, Seq: seq, Done: seq, Value: digest, Size: size}
			replica.SignWrites(signer, []*replica.Request{&q})
			u.node(0).Handle(transport.Peer{Member: u.seats[2]}, &frame.Relay{Call: frame.Call{Request: q, Value: large[:size]}})
		}
	}
	u.run(10 * moment)
	if !u.servesWithin(time.Second, session.Op{Kind: replica.Put, Key: []byte(theKey), Value: large}) {
		t.Errorf("an honest client's write got no room in a second\n%s", u)
	}
}

// A witness that is stuck asks for a segment, and challenges if that gets it nowhere. This rogue has
// signed a position that it can never show, and answers every request with a segment that the witness has had.
func TestRogueCannotPutOffChallengesWithOldSegments(t *testing.T) {
	u := newUnion(t, longRetention)
	lie := u.forge(2, u.shard(2).replica.Stream(), u.head(2).Position+1000, frame.Item{})
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, challenge := f.(*frame.Evidence)
		return challenge && to == u.seats[2]
	}
	u.deliver(u.seats[2], u.seats[1], lie)
	u.await(promised, "the rogue is suspected", func() bool { return u.node(1).disputes.State(u.seats[2]) != dispute.Trusted })
}

// The same wedge from the other side: while the honest replicas are parted, the rogue elects one of them
// again and again and acknowledges nothing. That one then may not stand, nor vote for the other's shorter log.
func TestFollowerCannotFillALeadersLogByElectingIt(t *testing.T) {
	u := newUnion(t, longRetention)
	rogue := u.shard(2)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && to == u.seats[2] {
			u.deliverWithout(from, 2, p, func(m *replica.Message) bool { return from != u.seats[0] || m.Type == replica.Append })
			return true
		}
		return from == u.seats[0] && to == u.seats[1] || from == u.seats[1] && to == u.seats[0]
	}
	for u.view(0).Lead == 0 { // checkpoints save the test the first thousand elections
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.everyMoment = func() {
		rogue.peers[0].forgive()
		if rogue.campaignAt = u.now + time.Hour; u.view(2).Lead == 0 {
			rogue.logEvent(replica.Depose, 0) // it cannot win, but the term ends
		}
	}
	tail := func() uint64 { return u.view(0).Last - u.view(0).Commit }
	for u.run(promised); ; {
		before := tail()
		if u.run(promised); tail() == before {
			break
		}
	}
	left := tail()
	u.intercept, u.everyMoment = nil, nil
	delete(u.nodes, u.seats[2])
	if left < replica.LongTail {
		t.Fatalf("the attack has stopped at %d entries\n%s", left, u)
	}
	if !u.servesWithin(promised, readTheKey) {
		t.Errorf("the rogue left %d uncommitted entries, and a read got no result in %v\n%s", left, promised, u)
	}
}
