package server

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// In these tests the rogue in seat 0 works on what a witness keeps: its runs, and what it has replayed beyond them.

// feedUnsigned has seat 2 replay so many events that do nothing, beyond the end of the rogue's stream.
func (u *union) feedUnsigned(events uint64) {
	var feed witness.Feed
	s := u.shard(0)
	for i := range events {
		feed.Add(2, s.log.Head.Position+1+i, &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Install}, witness.Source{}, nil)
	}
	run := frame.Feed{Number: s.log.Last.Number, Run: feed.Take()}
	u.deliver(u.seats[0], u.seats[2], &frame.Parcel{Feeds: []frame.Feed{run}, Seal: &chain.Parcel{Incarnation: u.node(0).incarnation}})
	for u.node(2).Audit() {
	}
}

// Seat 2 replays a false feed on which nothing is written, and so has committed all of that. The rogue
// ends the stream, and later shows its true end, which holds a write. That is not what seat 2 has committed.
func TestFalseFeedDoesNotConfirmAWriteThatTheWitnessLacks(t *testing.T) {
	t.Parallel()
	u := beforeTheFork(t, longRetention, noMoves)
	u.intercept = nil
	u.feedUnsigned(100)
	u.cutOff(2)
	missed := u.session.Missed()
	u.put(theKey, newer)
	u.run(1500 * time.Millisecond)
	written := u.view(1).Commit

	u.shard(0).openBlank(false)
	u.intercept = nil
	u.part(1, 2)
	u.part(0, 1) // so that the rogue is not refilled
	u.keep(promised, "the write is not confirmed, or seat 2 has it", func() bool {
		return u.session.Awaits(u.now) || u.session.Missed() > missed || u.view(2).Commit >= written
	})
}

// What was replayed beyond the end of a stream is kept, in case a client brings a signature for it.
// It is not parallel, as it goes by the heap of the whole process.
func TestUnsignedEndsOfStreamsDoNotPileUp(t *testing.T) {
	u := beforeTheFork(t, longRetention, noMoves)
	u.intercept = nil
	heapAfter := func(streams int, events uint64) int {
		for range streams {
			u.feedUnsigned(events)
			u.shard(0).openBlank(false)
			u.run(3 * time.Second)
		}
		return liveBytes()
	}
	const streams = 60
	start, plain, fed := heapAfter(0, 0), heapAfter(streams, 1), heapAfter(streams, 3500)
	if extra := fed - plain - (plain - start); extra > 4<<20 {
		t.Errorf("the unsigned ends of %d streams of one shard take %d MiB", streams, extra>>20)
	}
	runtime.KeepAlive(u)
}

// The rogue leads, and keeps seat 2 without the records that it needs to follow seat 1's feed. It makes seat 1
// close segments, and certifies each, so that seat 2 skips again and again. Each skip is a run, which
// the rogue never matches. They must not fill the record, so that it has no room for seat 1's next stream.
func TestRogueCannotFillTheRecordOfAnHonestServerWithSkips(t *testing.T) {
	t.Parallel()
	u := beforeTheFork(t, longRetention, noMoves)
	u.hideBehindAdmissions()
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Verdicts](f) })
	for round := range 20 {
		done := 0
		for i := range replica.RootEvery {
			op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, round, i), Value: []byte("v")}
			u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err); done++ })
		}
		u.await(promised, "the writes are done", func() bool { return done == replica.RootEvery })
	}
	junk := new(frame.Requests)
	for i := range uint64(replica.MaxRequests) {
		read := replica.Request{Op: replica.Get, Client: u.client, Key: bytes.Repeat([]byte("k"), replica.MaxKey), Nonce: i}
		junk.Calls = append(junk.Calls, frame.Call{Request: read})
	}
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] && to == u.client })
	for range 270 {
		for closed := len(u.shard(1).log.Checkpoints); len(u.shard(1).log.Checkpoints) == closed; u.step() {
			u.deliver(u.client, u.seats[1], junk)
		}
		u.run(2200 * time.Millisecond)
	}

	u.switchOff(0)
	u.intercept = nil
	u.expectTruth()
	u.start(u.seats[1], u.stop(1), 10)
	u.await(promised, "seat 1 has joined after its first restart", func() bool { return !u.view(1).Waiting })
	u.expectTruth()
}
