package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// knownFill writes past several roots of shard 0.
func knownFill(u *union, value string) {
	u.t.Helper()
	started, done := 0, 0
	for i := 0; started < 3*replica.RootEvery; i++ {
		if key := fmt.Append(nil, "other ", i); u.charter.ShardOf(wire.Sum(key)) == 0 {
			started++
			u.session.Start(session.Op{Kind: replica.Put, Key: key, Value: []byte(value)}, promised, func(_ *session.Result, err error) { u.must(err); done++ })
		}
	}
	u.await(promised, "the writes are done", func() bool { return done == started })
	u.run(time.Second)
}

// The leader answers a read that one witness has not been fed, and then opens a blank stream in another process. It
// shows the end of the old stream to whoever challenges for it, so that witness can still confirm the read.
func TestBugTrueReadOfADisplacedStreamIsGivenUp(t *testing.T) {
	knownbug.Open(t, "H22", "a true read was given up, though its server admits no loss and shows i")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.part(0, 2)
	u.expectTruth()
	u.step()
	old, end := u.rogue(0).byShard[0], u.head(0)
	u.start(u.seats[0], storage.NewMemory(), 2)
	u.intercept = nil
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		if ch == nil || to != u.seats[0] || ch.Audit == nil || ch.Audit.Target.Stream != end.Stream {
			return false
		}
		u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: u.segmentAt(old, ch.Audit.From)}})
		return true
	})
	if u.awaitVerdicts(); u.session.Missed() > 0 {
		t.Fatalf("a true read was given up, though its server admits no loss and shows its log\n%s", u)
	}
}

// A successor begins to fetch from a replica that then gives up its branch of a fork. That replica still
// has the root, but no longer its records. The successor must turn to the root that it is offered now.
func TestBugSuccessorKeepsToTheRootOfADiscardedBranch(t *testing.T) {
	t.Parallel()
	side := func(leader replica.Seat, value string) *union {
		u := bootUnion(t, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(0)
		u.switchOff(3 - leader)
		loseAll[*frame.SnapshotPart](u)
		u.lose(func(from, _ charter.ID, f frame.Frame) bool {
			if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
				ping.Leaving = true // so that nobody hands leadership back
			}
			return false
		})
		u.run(2 * pingEvery)
		u.shard(0).logEvent(replica.Transfer, leader)
		u.await(patience, "the honest replica leads", func() bool { return u.view(leader).Lead == leader })
		knownFill(u, value)
		return u
	}
	near, far := side(1, "near"), side(2, "far")
	knownFill(far, "far again")
	spare := near.outside()
	near.await(promised, "the spare server is learning the shard", func() bool {
		l := near.nodes[spare].learning.of[0]
		return l != nil && l.fetch != nil && l.from == near.seats[1]
	})
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return to == spare && (from == near.seats[2] || is[*frame.SnapshotPart](f))
	}
	near.expectExposure()
	near.expectTruth()
	near.readOften(10)
	near.await(promised, "seat 1 has given up its branch", func() bool {
		return near.view(1).CaughtUp && near.view(1).Commit == near.view(2).Commit
	})
	near.shard(2).logEvent(replica.Transfer, 1)
	near.await(patience, "seat 1 leads", func() bool { return near.view(2).Lead == 1 })
	near.run(2 * time.Second)
	near.intercept = nil
	if !near.happens(dragsAfter+promised, func() bool { return near.shard(1).roster.Seats[0] == spare }) {
		t.Fatalf("%v after the last fault the guilty server still has its seat, and the shard two copies\n%s", dragsAfter+promised, near)
	}
}

// The leader is restarted as planned while seat 2 is down, so what seat 2 later skips spans two streams and must be
// challenged for. The client shows it receipts from there meanwhile. Those must not keep it from filling the gap.
func TestBugReceiptsKeepAWitnessFromFillingItsGap(t *testing.T) {
	knownbug.Open(t, "A9", "after its return, with no load, seat")
	t.Parallel()
	const eachSegment = 200 * time.Millisecond // to build it, send it and replay it
	u := newUnion(t, longRetention)
	away := u.backup(2)
	u.switchOff(2)
	serve := func(segments int) {
		for range segments {
			for range frame.MaxOldPositions {
				u.session.Start(readOfTheKey, promised, func(_ *session.Result, err error) { u.must(err) })
			}
			u.put(theKey, truth)
			u.shard(0).logEvent(replica.Checkpoint, 0)
		}
		u.run(patience)
	}
	serve(2)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	serve(50)
	u.delay(eachSegment, func(_, _ charter.ID, f frame.Frame) bool { return segmentIn(f) != nil })
	segments, fetched := len(u.shard(0).log.Checkpoints), 0
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil {
			fetched++
		}
	})
	u.start(u.seats[2], away, 3)
	back := u.now
	if !u.happens(10*time.Minute, func() bool { return !u.session.Awaits(back) }) || u.now-back > promised {
		t.Fatalf("%v after its return, with no load, seat 2 has made %d challenges for a log of %d segments, and its audit lags by %v\n%s",
			u.now-back, fetched, segments, u.node(2).Status(0).AuditLag, u)
	}
}

// Seat 0 crashes just as seat 1 moves. Seat 2 then goes back to a slightly older disk, which only the successor can
// show. Seat 0 has every write and only one disk is old, so the shard must serve again with no amendment.
func TestBugOneOldDiskJustAfterAMoveStopsTheShard(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.switchOff(1)
	u.await(promised, "the seat has moved", func() bool { return u.shard(0).roster.Number > 0 && u.shard(2).roster.Number > 0 })
	u.seats[1] = u.outside()
	good := u.backup(0)
	u.switchOff(0)
	u.step()
	old := u.backup(2)
	u.run(patience)
	u.start(u.seats[2], old, 2)
	u.start(u.seats[0], good, 3)
	served := false
	for began := u.now; !served && u.now < began+5*time.Minute; {
		_, err := u.try(readOfTheKey)
		served = err == nil
	}
	if !served {
		t.Fatalf("five minutes after the last fault the shard serves nothing\n%s", u)
	}
	u.expectTruth()
}
