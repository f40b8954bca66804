package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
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
