package server

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// forkAroundAMove returns two branches of the rogue's stream. On the near one seat 2 has been replaced, the key
// has a newer value that is confirmed, and the rogue has restarted. On the far one seat 2 has heard of none of that.
func forkAroundAMove(t *testing.T) (near, far *union) {
	side := func(without replica.Seat) *union {
		u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.confirm()
		u.rogue(0)
		u.switchOff(without)
		return u
	}
	near, far = side(2), side(1)
	delete(far.nodes, far.outside())
	// The rogue challenges nobody, which would show its signature to the other side.
	far.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == far.seats[0] && challengeIn(f) != nil })
	near.replaceSeat2()
	near.startClient(11)
	near.put(theKey, "newer")
	near.confirm()
	end := near.head(0).Position
	near.start(near.seats[0], near.node(0).Disk.(*storage.Memory).Clone(), 2)
	near.await(promised, "it leads again", func() bool { return near.view(0).Lead == 0 && near.view(0).CaughtUp })
	near.readOften(3)
	far.lengthen(func() bool { return far.head(0).Position > end+100 })
	return near, far
}

// confirmsAfterCrossing lets seat 2 judge a result of the far side, and then brings its client to the near side.
func confirmsAfterCrossing(near, far *union, result *session.Result) bool {
	far.run(2 * patience)
	near.now = max(near.now, far.now)
	near.session, near.checkers[near.client] = far.session, far.checkers[far.client]
	near.every(moment, func() { far.now = near.now }) // the client's clock
	for end := near.now + promised; near.now < end; near.step() {
		if waits, confirmed := near.session.Confirmation(result); !waits {
			return confirmed
		}
	}
	return false
}

// A delete of nothing leaves no version, so a key's history agrees with it even if it is not in the log.
// If that were confirmed, the rogue could apply it afterwards, to a value that was written later.
func TestConfirmedDeleteOfNothingCannotEraseALaterWrite(t *testing.T) {
	t.Parallel()
	near, far := forkAroundAMove(t)
	var signed *frame.Requests
	far.observe(func(_, _ charter.ID, f frame.Frame) {
		if requests, ok := f.(*frame.Requests); ok {
			signed = requests
		}
	})
	key := []byte("lock")
	if !confirmsAfterCrossing(near, far, far.do(session.Op{Kind: replica.Delete, Key: key})) {
		return
	}
	near.startClient(13)
	near.put(string(key), "held")
	near.confirm()
	near.node(0).request(transport.Peer{Member: near.client, Conn: 1}, signed)
	near.run(patience)
	if !near.do(session.Op{Kind: replica.Get, Key: key}).Found {
		t.Fatalf("a confirmed write is erased by a delete that was confirmed before it began\n%s", near)
	}
}

// A reply about a key that was never written has no version to read, but still costs a walk of the trie.
func TestLookingUpRepliesIsPaidFor(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	report := &frame.Report{}
	first, _ := u.shard(2).replica.CommittedAt(1)
	for i := range 1000 {
		reply := replica.Reply{Request: replica.Request{Op: replica.Get, Client: u.client, Key: fmt.Append(nil, i)}, Status: replica.OK, Index: 1, Print: first.Short().Print}
		report.Streams = append(report.Streams, frame.Sighting{Stream: u.head(0).Stream, Reply: reply.Append(nil)})
	}
	looked := 0
	for range 100 {
		for _, verdict := range u.node(2).witness.Report(u.client, report).Verdicts {
			if verdict == frame.Confirmed {
				looked++
			}
		}
	}
	if looked == 0 || looked > 20_000 {
		t.Fatalf("one firm has had %d keys looked up in one moment", looked)
	}
}

// The rogue pads the far branch, so that a swap fails there at a high index. It has the same signed write applied on
// the near branch, at a lower one. Once that is overwritten, the key's history agrees with the conflict.
func TestConflictIsNotConfirmedIfItsWriteWasApplied(t *testing.T) {
	t.Parallel()
	near, far := forkAroundAMove(t)
	key := []byte("lock")
	for range 2 {
		far.writeMuch()
	}
	// The far branch has the key at the revision at which the near one will have it last.
	last := far.do(session.Op{Kind: replica.Put, Key: key, Value: []byte("other")}).Index
	var signed *frame.Requests
	far.observe(func(_, _ charter.ID, f frame.Frame) {
		if requests, ok := f.(*frame.Requests); ok {
			signed = requests
		}
	})
	swap := far.do(session.Op{Kind: replica.Put, Key: key, Value: []byte("mine"), If: true})
	near.node(0).request(transport.Peer{Member: near.client, Conn: 1}, signed)
	near.run(patience)
	seen := string(near.do(session.Op{Kind: replica.Get, Key: key}).Value)
	for near.view(0).Commit+1 < last {
		near.put("padding", "v")
	}
	near.put(string(key), "other")
	near.put("padding", "v")
	near.put("padding", "v")
	near.confirm()
	if confirmsAfterCrossing(near, far, swap) && seen == "mine" {
		t.Fatalf("a swap is confirmed to have failed, and a confirmed read has seen its value\n%s", near)
	}
}

// The leader loses its disk before seat 2 has replayed a thousand writes of one key. Each is looked up in that key's history.
func TestReceiptsOfABusyKeyAreLookedUpInTime(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.cutOff(2)
	for range 1000 {
		u.put(theKey, truth)
	}
	u.run(patience)
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 2)
	u.confirm()
}

// Seat 0 leads, and is cut off. Its successor answers, and loses its disk. Seat 0 meets that one's new stream, and the
// client, before it meets the third replica, which alone has the writes. So it still takes itself for a leader that is up to date.
func TestDeposedLeaderGivesUpNoTrueWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put(theKey, truth)
	u.confirm()
	u.cutOff(0)
	for range 3 {
		u.put(theKey, newer)
	}
	u.run(patience)
	signer := u.view(1).Lead
	u.intercept = nil
	u.cutOff(signer.Third(0))
	lookups := 0
	u.observe(func(_, to charter.ID, f frame.Frame) {
		report, ok := f.(*frame.Report)
		if ok && to == u.seats[0] && u.view(0).CaughtUp && slices.ContainsFunc(report.Streams, func(s frame.Sighting) bool { return len(s.Reply) > 0 }) {
			lookups++
		}
	})
	u.start(u.seats[signer], storage.NewMemory(), 2)
	u.run(4 * patience)
	if lookups == 0 || u.missed() > 0 {
		t.Fatalf("seat 0 was asked %d times to look the writes up, and %d were given up\n%s", lookups, u.session.Missed(), u)
	}
	u.intercept = nil
	u.confirm()
	u.expectValue(newer)
}

// A reply that lies beyond all that the shard has committed is still given up, once its signer has caught up again.
func TestReplyBeyondTheCommitOfARefilledSignerIsGivenUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put(theKey, truth)
	u.confirm()
	reply := replica.Reply{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}, Status: replica.OK, Index: 1000}
	report := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: reply.Append(nil)}}}
	u.loseDisk(0, storage.NewMemory(), 2)
	u.await(promised, "it is given up", func() bool { return u.node(2).witness.Report(u.client, report).Verdicts[0] == frame.Gone })
}

// As TestReceiptsOfABusyKeyAreLookedUpInTime, with several busy keys, which are written on meanwhile.
// No one report has the budget for all their histories.
func TestReceiptsOfSeveralBusyKeysAreLookedUpInTime(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	writeEach := func(times int) {
		for range times {
			for key := range 16 {
				op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, "busy ", key), Value: []byte(truth)}
				u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) })
			}
		}
		u.await(promised, "the writes are done", func() bool { return u.session.UnderWay() == 0 })
	}
	u.confirm()
	u.cutOff(2)
	writeEach(150)
	u.run(patience)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 2)
	writeEach(400)
	u.confirm()
}

// A leader's answer is in doubt at a witness that next sees it install a snapshot, so the witness looks it up.
func TestRequestForAHistoryIsLookedUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	ask := func() *replica.Reply {
		item, err := evidence.Decode(u.charter.Union(), u.do(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true}).Receipt())
		u.must(err)
		reply, err := replica.ParseReply(item.(*evidence.Receipt).Entry)
		u.must(err)
		return reply
	}
	first := ask()
	u.put("other", "v")
	second := ask()
	u.put(theKey, newer)
	last := ask()
	u.confirm()
	verdictOn := func(reply replica.Reply, heads *replica.Heads) frame.Verdict {
		reply.Heads = heads
		return u.node(2).witness.Report(u.client, &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: reply.Append(nil)}}}).Verdicts[0]
	}
	replies := []*replica.Reply{first, second, last}
	for i, reply := range replies {
		for k, other := range replies {
			if confirmed := verdictOn(*reply, other.Heads) == frame.Confirmed; confirmed != (i == k) {
				t.Errorf("reply %d with the heads of reply %d is confirmed: %t", i, k, confirmed)
			}
		}
	}
}

// The successor has skipped the part of one branch that the leaver has verified of the other. Only seat 1 could compare the two.
func TestForkIsProvenAlthoughItsOnlyWitnessIsEvicted(t *testing.T) {
	t.Parallel()
	near, far := forkAroundAMove(t)
	rogue, successor := near.seats[0], near.outside()
	near.amend(charter.Change{Kind: charter.EvictServer, Name: near.charter.Member(near.seats[1]).Name})
	near.switchOff(0)
	near.switchOff(1)
	near.takeIn(far, far.seats[2])
	near.await(promised, "the fork is proven", func() bool { return near.nodes[successor].disputes.State(rogue) == dispute.Exposed })
}

// As that, with eight thousand receipts, each some thousand versions back.
func TestThousandsOfReceiptsOfBusyKeysAreLookedUpInTime(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	writeEach := func(thousands int) {
		for range thousands {
			for i := range 1000 {
				op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, "busy ", i%8), Value: []byte(truth)}
				u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) })
			}
			u.await(promised, "the writes are done", func() bool { return u.session.UnderWay() == 0 })
		}
	}
	u.confirm()
	u.cutOff(2)
	writeEach(8)
	u.run(patience)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 2)
	began := u.now
	writeEach(4)
	if u.confirm(); u.now-began > promised || u.missed() > 0 {
		t.Fatalf("it took %v, and %d were given up", u.now-began, u.session.Missed())
	}
}

// A conflict that the rogue has had applied much later is refuted by every walk, though the first leaves shortcuts past that version.
func TestNoShortcutPassesTheVersionThatRefutesAConflict(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	first := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)})
	u.writeOften(theKey, 70)
	applied, err := replica.ParseReply(u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), If: true, Expect: u.get().Revision}).Signed().Entry)
	u.must(err)
	u.writeOften(theKey, 70)
	u.confirm()
	conflict := *applied
	conflict.Status, conflict.Index, conflict.Record.Revision = replica.Conflict, first.Index+1, first.Index
	verdictOn := func(entry []byte) frame.Verdict {
		return u.node(2).witness.Report(u.client, &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: entry}}}).Verdicts[0]
	}
	for range 2 {
		if ofPut, ofConflict := verdictOn(first.Signed().Entry), verdictOn(conflict.Append(nil)); ofPut != frame.Confirmed || ofConflict != frame.Gone {
			t.Fatalf("the verdict on the true put is %d, and on the false conflict %d", ofPut, ofConflict)
		}
	}
}
