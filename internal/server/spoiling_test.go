package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A feed is unsigned, so a rogue can take a witness's replay anywhere beyond its record, and no proof comes of it.

// A falseInput is one that a rogue feeds and does not log, so many positions beyond the end of its stream.
type falseInput struct {
	beyond uint64
	input  *replica.Input
	sender *evidence.Sender
}

func (u *union) feedFalsely(rogue, to replica.Seat, inputs ...falseInput) {
	var feed witness.Feed
	for _, f := range inputs {
		feed.Add(to, u.shard(rogue).log.Head.Position+1+f.beyond, f.input, witness.Source{Sender: f.sender}, nil)
	}
	u.deliver(u.seats[rogue], u.seats[to], &frame.Parcel{
		Feeds: []frame.Feed{{Number: u.stream(rogue).Number, Run: feed.Take()}}, Seal: &chain.Parcel{Incarnation: u.stream(rogue).Incarnation},
	})
	for u.node(to).Audit() {
	}
}

// appendToItself returns an append that a rogue has signed for its own seat, which no gate admits. It follows the rogue's
// commit index, whose entry is of logTerm.
func (u *union) appendToItself(rogue replica.Seat, term, logTerm, commit uint64, entries []replica.LogEntry) falseInput {
	s := u.shard(rogue)
	m := &replica.Message{
		Type: replica.Append, Seat: rogue, To: u.stream(rogue), Roster: s.roster.Number,
		Term: term, Index: s.replica.Committed().Index, LogTerm: logTerm, LogHash: s.replica.Committed().Hash, Commit: commit, Entries: entries,
	}
	signed := u.forge(rogue, madeUp(1), 9, frame.Item{Entry: m.Append(nil)}).Seal.Authenticator(0)
	in := &replica.Input{Kind: replica.KindReceive, From: u.seats[rogue], Seat: rogue, Stream: madeUp(1), Position: 9, Message: m, Verified: true}
	return falseInput{input: in, sender: evidence.SenderOf(signed)}
}

// signedPut returns a client's write, made without a session.
func (u *union) signedPut(client charter.ID, seq uint64, key []byte) frame.Call {
	value := []byte("v")
	call := frame.Call{Value: value, Request: replica.Request{Op: replica.Put, Client: client, Key: key, Value: wire.Sum(value), Size: 1, Session: 1, Seq: seq, Done: seq}}
	replica.SignWrites(chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]}, []*replica.Request{&call.Request})
	return call
}

// The rogue leads, and logs no amendment. It has each message verified by a mark, then feeds an edition
// that it has not logged, and only then sends the message.
func TestLeaderCannotKeepARevokedClientWritingByAFalseFeed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	revoked := u.charter.Named("c2").ID
	rogue := u.node(0)
	rogue.disputes.Amended = func() { rogue.keptUp = rogue.charter() }
	var held [charter.Seats][]*frame.Parcel
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, isParcel := f.(*frame.Parcel)
		seat := slices.Index(u.seats[:], to)
		if !isParcel || from != u.seats[0] || seat < 0 {
			return false
		}
		u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: p.Seal, Items: make([]frame.Item, len(p.Items))})
		if p.CarriesEntry() {
			held[seat] = append(held[seat], &frame.Parcel{Seal: p.Seal, Items: p.Items})
		}
		return true
	})
	amended := chartertest.Amended(u.newest(), charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	u.every(moment, func() {
		for _, seat := range replica.Seat(0).Others() {
			s, verified := u.shard(0), u.node(seat).witness.Latest(u.seats[0], 0).Position
			if verified < s.log.Head.Position {
				s.feedFromDisk(s.peerAt(seat), &frame.FeedAsk{From: verified + 1, Inline: true})
			} else if len(held[seat]) > 0 {
				u.feedFalsely(0, seat, falseInput{input: &replica.Input{Kind: replica.KindEdition, Edition: new(replica.EditionOf(amended, 0))}})
				for _, p := range held[seat] {
					u.deliver(u.seats[0], u.seats[seat], p)
				}
				held[seat] = nil
			}
		}
	})
	var key []byte
	seq := uint64(0)
	u.every(200*time.Millisecond, func() {
		seq++
		key = fmt.Append(nil, "late ", u.now/time.Second)
		rogue.request(transport.Peer{Member: revoked}, &frame.Requests{Calls: []frame.Call{u.signedPut(revoked, seq, key)}}) // it turns nobody away
	})
	u.run(time.Second)
	u.must(u.session.Learn(amended))
	u.run(3 * patience)
	late := key
	u.run(2 * time.Second)
	s := u.shard(1)
	record, err := s.replica.Lookup(&s.state, wire.Sum(late))
	if u.must(err); record.Exists() || u.view(1).Enacted != 1 {
		t.Fatalf("long after it was revoked, a client has written revision %d; amendment %d is enacted\n%s", record.Revision, u.view(1).Enacted, u)
	}
}

// The rogue is elected before it has heard that the last write is committed. It feeds the former leader a message
// from itself, which replaces that write, and falls silent. Its replay then contradicts that replica's log.
func TestFalseFeedCannotMakeAFollowerWaitForADeadLeader(t *testing.T) {
	t.Parallel()
	const rogue = replica.Seat(2)
	u := newUnion(t, longRetention)
	u.put(theKey, "paid")
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[rogue] && (carries(f, replica.AppendAck) || carries(f, replica.RoundAck))
	})
	u.shard(rogue).logEvent(replica.Depose, 0)
	u.await(patience, "the rogue leads", func() bool { return u.view(0).Lead == rogue })
	u.step()
	v := u.view(rogue)
	if v.Commit >= u.view(0).Commit {
		t.Fatalf("the rogue has committed as much as the former leader\n%s", u)
	}
	u.feedFalsely(rogue, 0, u.appendToItself(rogue, v.Term+1, v.Term-1, 0, []replica.LogEntry{{Term: v.Term + 1}}))
	u.switchOff(rogue)
	u.await(promised, "an honest replica leads", func() bool { return u.view(0).Lead == 0 || u.view(1).Lead == 1 })
	u.expectValue("paid")
}

// A server's own replica shares the effects of entries with its replays. The rogue follows, and feeds the other follower
// messages from itself, by which its replay seems to lead while its log is cut. So that replay executes the first entry
// beyond a root, which is the rogue's client's next write, as if the entry before had not been.
func TestFalseFeedCannotSpoilTheEffectsThatAnHonestReplicaShares(t *testing.T) {
	t.Parallel()
	const rogue, victim = replica.Seat(2), replica.Seat(1)
	u := newUnion(t, longRetention)
	for u.view(0).Last < replica.RootEvery-2 {
		u.put("other", "v")
	}
	u.run(2 * time.Second)
	accomplice, term := u.charter.Named("c2").ID, u.view(0).Term
	var calls []frame.Call
	var entries []replica.LogEntry
	for seq := range uint64(3) {
		calls = append(calls, u.signedPut(accomplice, 1+seq, []byte(theKey)))
		entries = append(entries, replica.LogEntry{Term: term, Write: calls[seq].Request.Append(nil)})
	}
	u.deliver(accomplice, u.seats[0], &frame.Requests{Calls: calls[:2]})
	u.run(5 * moment)

	var inputs []falseInput
	s, beyond := u.shard(rogue), uint64(0)
	feed := func(f falseInput) {
		outputs, _ := s.replica.Step(s.state.State, f.input) // it may refuse to go on
		f.beyond, beyond = beyond, beyond+1+uint64(len(outputs))
		inputs = append(inputs, f)
	}
	read := falseInput{input: &replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: accomplice, Key: []byte("absent")}}}}
	feed(u.appendToItself(rogue, term+1, term, 0, []replica.LogEntry{{Term: term + 1}, {Term: term + 1}}))
	feed(read)
	feed(u.appendToItself(rogue, term+2, term, replica.RootEvery-1, entries))
	feed(read)
	feed(u.appendToItself(rogue, term+3, term, replica.RootEvery, entries[1:]))
	u.feedFalsely(rogue, victim, inputs...)
	u.switchOff(rogue)

	u.run(2 * time.Second)
	u.deliver(accomplice, u.seats[0], &frame.Requests{Calls: calls[2:]})
	u.writeMuch()
	u.shard(victim).logEvent(replica.Checkpoint, 0)
	if u.run(promised); u.view(victim).Root != u.view(0).Root || u.distrusted(victim) {
		t.Fatalf("an honest replica has other records than its leader\n%s", u)
	}
}
