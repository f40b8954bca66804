package server

import (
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
