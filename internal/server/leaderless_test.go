package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// crashLoop switches seat 2 off, and restarts seat 0 more often than a verified log has room for. It returns seat 2's disk too.
func crashLoop(t *testing.T) (*union, storage.Disk) {
	u := bootUnion(t, longRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Limits.Grace = charter.Duration(24 * time.Hour) })
	u.put(theKey, truth)
	u.writeMuch()
	u.confirm()
	disk := u.backup(2)
	u.switchOff(2)
	for i := range uint64(260) {
		u.losePower(0, 100+i)
		u.run(100 * time.Millisecond)
	}
	u.run(promised)
	return u, disk
}

// Seat 2 is gone for good, and seat 0 keeps being restarted meanwhile, as by a supervisor. The firms sign the waiver that status asks for.
func TestBugWaiverDoesNotRestartAShardAfterACrashLoop(t *testing.T) {
	t.Parallel()
	u, _ := crashLoop(t)
	u.seats[2] = u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	if !u.servesWithin(5*promised, readOfTheKey) {
		t.Fatalf("five minutes after the waiver all three are up, and the shard does not serve\n%s", u)
	}
}

// The same crash loop, but seat 2 comes back with its disk. That needs no amendment.
func TestShardGoesOnAfterACrashLoopOnceItsThirdReplicaIsBack(t *testing.T) {
	t.Parallel()
	u, disk := crashLoop(t)
	u.start(u.seats[2], disk, 7)
	if !u.servesWithin(5*promised, readOfTheKey) {
		t.Fatalf("all three have been up for five minutes, and the shard does not serve\n%s", u)
	}
	u.expectTruth()
}

// Seat 0 is being drained. Seat 1 is down for a while, and seat 2 loses its disk. Seat 0 is elected when they are back, and steps
// down when their answers are late. They cannot stand until it has refilled them, so they must elect it again.
func TestBugReplicasThatCannotStandRefuseTheirOnlyCandidate(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	drained, away := u.charter.Member(u.seats[0]), u.backup(1)
	u.switchOff(1)
	u.writeMuch()
	u.amend(chartertest.AddServer("new", u.charter.FirmName(drained.Firm)), charter.Change{Kind: charter.DrainServer, Name: drained.Name})
	u.start(u.seats[2], storage.NewMemory(), 3)
	u.start(u.seats[1], away, 2)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[0] && (carries(f, replica.AppendAck) || carries(f, replica.RoundAck))
	})
	u.await(promised, "both follow seat 0, and its successor is ready", func() bool {
		return u.view(1).Lead == 0 && u.view(2).Lead == 0 && u.shard(1).yields(0) && u.shard(2).yields(0)
	})
	u.session.Start(readOfTheKey, patience, func(*session.Result, error) {})
	u.await(promised, "it has stepped down", func() bool { return u.view(0).Lead != 0 })
	u.intercept = nil
	served := false
	for began := u.now; !served && u.now < began+10*time.Minute; {
		_, err := u.try(readOfTheKey)
		served = err == nil
	}
	if !served {
		t.Fatalf("ten minutes after the last fault the shard serves nothing\n%s", u)
	}
}

// expectStall waits until two running seats say that they have had no leader for a minute, and demands the cause that comes first.
func (u *union) expectStall(cause frame.StallCause) {
	u.t.Helper()
	u.run(promised + patience)
	var causes []frame.StallCause
	for seat := range replica.NoSeat {
		if u.node(seat) == nil {
			continue
		}
		if stalls := u.node(seat).Status(0).Stalls; len(stalls) == 1 && stalls[0].For >= promised {
			causes = append(causes, stalls[0].Cause)
		}
	}
	if len(causes) < 2 || slices.Min(causes) != cause {
		u.t.Fatalf("the replicas give the causes %v, not %v\n%s", causes, cause, u)
	}
}

func (u *union) expectNoStall() {
	u.t.Helper()
	u.await(promised, "no replica says that it has no leader", func() bool {
		return len(u.node(0).Status(0).Stalls)+len(u.node(1).Status(0).Stalls)+len(u.node(2).Status(0).Stalls) == 0
	})
}

// Seat 2 misses a write. Seat 1 loses its disk, and joins. Before it is refilled seat 0 loses its disk too, so no log reaches
// their floors. The status must say that data is lost, and the waiver that it then names must work.
func TestStatusNamesAShardThatHasLostTwoDisksInTurn(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
	u.put("other", "on two disks")
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		return carries(f, replica.Append) || carries(f, replica.Offer)
	})
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })
	u.start(u.seats[0], storage.NewMemory(), 3)
	u.intercept = nil
	u.expectStall(frame.EntriesLost)
	if !u.shard(0).damaged() || !u.shard(1).damaged() {
		t.Fatalf("a replica that has lost its disk does not say so\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectTruth()
	u.expectNoStall()
}

func TestStatusSaysWhyAShardHasNoLeader(t *testing.T) {
	t.Parallel()
	losing := func(kind replica.Type) func(*union) {
		return func(u *union) {
			u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, kind) })
			u.losePower(0, 2)
			u.losePower(1, 2)
		}
	}
	for cause, stall := range map[frame.StallCause]func(*union){
		frame.PeerUnreachable: func(u *union) { u.cutOff(2); u.losePower(0, 2) },
		frame.NotJoined:       losing(replica.JoinGrant),
		frame.NoMajority:      losing(replica.PreVote),
	} {
		u := newUnion(t, longRetention)
		u.expectNoStall()
		stall(u)
		u.expectStall(cause)
		u.intercept = nil
		u.expectTruth()
		u.expectNoStall()
	}
}
