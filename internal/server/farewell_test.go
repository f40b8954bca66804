package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// stop stops a seat's server gracefully, and returns its disk as a power cut just then would leave it.
func (u *union) stop(seat replica.Seat) *storage.Memory {
	u.t.Helper()
	n := u.node(seat)
	for !n.Leave() {
		u.run(TickEvery)
	}
	delete(u.nodes, u.seats[seat])
	return n.Disk.(*storage.Memory).Crash()
}

// keepTokens has a farewell count only with its token, as on a real machine.
func (u *union) keepTokens() { u.tokens = map[charter.ID]chain.Incarnation{} }

func TestReplicasRestartGracefullyWhileTheThirdIsDown(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.keepTokens()
	away := u.backup(2)
	delete(u.nodes, u.seats[2])
	u.run(3 * time.Second)
	for i, seat := range [...]replica.Seat{0, 1, 1, 0} {
		u.start(u.seats[seat], u.stop(seat), uint64(10+i))
		u.await(3*time.Second, "it has joined on one grant", func() bool { return !u.view(seat).Waiting })
		u.expectTruth()
		u.put(fmt.Sprint("after restart ", i), truth)
	}
	u.start(u.seats[2], away, 20)
	u.expectHealth()
}

// The peer that was cut off still addresses the stream that has ended, and must come to hear the new one.
func TestPeerThatMissedAGracefulRestartHearsTheNewStream(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(0)
	u.run(3 * time.Second)
	u.start(u.seats[1], u.stop(1), 10)
	u.expectTruth()
	u.intercept = nil
	u.expectHealth()
}

// If the lead stays where it is, the follower that was cut off has no cause to hear the new stream. It must confirm all the same.
func TestFollowerThatMissedAGracefulRestartConfirms(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(2)
	u.run(3 * time.Second)
	u.start(u.seats[1], u.stop(1), 10)
	u.expectTruth()
	u.intercept = nil
	u.put("after the restart", truth)
	u.confirm()
}

// A backup that ends in a farewell is old once the next stream has run. The peer that let that stream
// join must not let a second one in from the same place.
func TestAFarewellIsGoodForOneRestart(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[2])
	u.run(3 * time.Second)
	disk := u.stop(1)
	old := disk.Clone()
	u.start(u.seats[1], disk, 10)
	u.put(theKey, "newer")
	u.start(u.seats[1], old, 11)
	u.keep(promised, "the old disk waits", func() bool { return u.view(1).Waiting })
	u.expectNobodyFramed()
}

// A replica that has lost its disk knows no floor until it has joined. If it could say farewell, it would then need only one grant.
func TestOnlyAReplicaThatHasJoinedSaysFarewell(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[0])
	u.start(u.seats[1], storage.NewMemory(), 10)
	u.run(5 * time.Second)
	u.shard(1).logEvent(replica.Farewell, 2)
	u.start(u.seats[1], u.stop(1), 11)
	u.keep(promised, "it waits for both grants", func() bool { return u.view(1).Waiting })
}

// Nor is the grant of a peer that has not joined enough: that peer may have forgotten an earlier restart.
func TestAFarewellNeedsAPeerThatHasJoined(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[2])
	u.run(3 * time.Second)
	disk := u.stop(1)
	u.losePower(0, 10)
	u.start(u.seats[1], disk, 11)
	u.keep(promised, "both wait", func() bool { return u.view(0).Waiting && u.view(1).Waiting })
}

// Seat 0 keeps its disk from a planned stop, and starts a process on it for each of its peers.
func TestFarewellCannotBeUsedByTwoProcesses(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.ignoreReminders(0)
	stopped := u.node(0)
	u.stop(0)
	for i, seat := range replica.Seat(0).Others() {
		w := u.clone(stopped, uint64(8+i))
		u.face(w, u.seats[seat])
	}
	u.run(2 * patience)
	u.expectNoSplit(u.twins...)
}

// Seat 1 goes back to a copy that was taken while it was stopped. Its farewell must not let it in on seat 0's grant alone.
func TestBugCopyFromAPlannedStopServesStaleReads(t *testing.T) {
	stop := func(u *union) (disk, old *storage.Memory) {
		u.shard(1).logEvent(replica.Farewell, 0)
		disk = u.stop(1)
		return disk, disk.Clone()
	}
	t.Run("with a rogue that has kept a process", func(t *testing.T) {
		t.Parallel()
		u := confirmedUnion(t)
		u.keepTokens()
		u.ignoreReminders(0)
		disk, old := stop(u)
		kept := u.node(0)
		u.start(u.seats[0], u.backup(0), 9)
		u.start(u.seats[1], disk, 10)
		u.put(theKey, newer)
		u.confirm()

		u.nodes[u.seats[0]] = kept
		u.part(1, 2)
		u.start(u.seats[1], old, 11)
		u.startClient(2)
		u.expectNoRead()
	})
	t.Run("with an honest server that was paused and waived", func(t *testing.T) {
		t.Parallel()
		u := confirmedUnion(t)
		u.keepTokens()
		disk, old := stop(u)
		id, paused := u.seats[0], u.node(0)
		u.switchOff(0)
		u.start(u.seats[1], disk, 10)
		u.seats[0] = u.outside()
		u.amend(u.newest().Waiver(0, u.seats))
		u.put(theKey, newer)
		u.confirm()

		u.nodes[id] = paused
		u.start(u.seats[1], old, 11)
		u.startClient(2)
		inside := map[charter.ID]bool{id: true, u.seats[1]: true, u.client: true}
		u.lose(func(from, to charter.ID, _ frame.Frame) bool { return inside[from] != inside[to] })
		u.expectNoRead()
	})
}

// A reboot loses the token, and nothing else.
func TestFarewellWithNoTokenNeedsBothGrantsAndKeepsItsLog(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	away, line := u.backup(2), u.shard(1).replica.Line().Start
	delete(u.nodes, u.seats[2])
	u.run(3 * time.Second)
	disk := u.stop(1)
	u.keepTokens()
	u.start(u.seats[1], disk, 10)
	u.keep(promised/2, "it waits for both grants", func() bool { return u.view(1).Waiting })
	u.start(u.seats[2], away, 11)
	if u.expectHealth(); u.shard(1).replica.Line().Start != line {
		t.Error("it has given up its log")
	}
}

// A limit. Seat 1 goes back, token and all, to a backup that ends in a farewell to the rogue, which has kept a process that
// never heard of the restart in between. The two serve a stale read by correct runs, while seat 2 is out of
// seat 1's reach. But that read is never confirmed, and no confirmed write is lost.
func TestOldFarewellToARogueLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.ignoreReminders(0)
	u.shard(1).logEvent(replica.Farewell, 0)
	disk := u.stop(1)
	old, kept := disk.Clone(), u.node(0)
	u.start(u.seats[0], u.backup(0), 9)
	u.start(u.seats[1], disk, 10)
	u.put(theKey, newer)
	u.confirm()

	latest := u.node(0)
	u.nodes[u.seats[0]] = kept
	u.part(1, 2)
	u.start(u.seats[1], old, 11)
	u.startClient(2)
	if result, err := u.try(readOfTheKey); err == nil && string(result.Value) != newer {
		u.keep(promised/2, "it is not confirmed", func() bool { return u.session.Awaits(u.now) || u.session.Missed() > 0 })
	}
	u.nodes[u.seats[0]], u.intercept = latest, nil
	u.ignoreReminders(0)
	u.run(promised / 2)
	u.startClient(3)
	u.expectValue(newer)
}

// The shard has no majority from the farewell until the next stream has joined, so all in between must be short.
func TestAGracefulRestartUnderLoadReplaysLittleAndEndsSoon(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[2])
	u.keepBusy()
	u.await(promised, "both open segments are long", func() bool {
		return min(u.shard(0).log.Head.Position-u.shard(0).newestCheckpoint(), u.shard(1).log.Head.Position-u.shard(1).newestCheckpoint()) > 1000
	})
	disk, entries := u.stop(1), 0
	u.run(2 * time.Second)
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if s := segmentIn(f); s != nil {
			entries += len(s.Entries)
		}
	})
	u.start(u.seats[1], disk, 10)
	began := u.now
	if u.expectTruth(); u.now-began > time.Second || entries > 4*worthClosing {
		t.Errorf("the shard answered after %v, and segments of %d entries", u.now-began, entries)
	}
}

// It logs a refusal for each request, and so always has something to write.
func TestAServerThatIsStillAskedStopsOnceItsFarewellIsSealed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	n, began := u.node(1), u.now
	for !n.Leave() {
		u.run(TickEvery)
		u.shard(1).logEvent(replica.Install, 0)
	}
	if u.now-began > lingerFor+4*TickEvery {
		t.Errorf("it stopped after %v", u.now-began)
	}
}

// No disk is lost. Seat 2 is stopped for so long that its seat begins to move, and rejoins on seat 0's grant while
// seat 1 is cut off. Seat 0 then crashes. Seat 1 never hears of seat 2's new stream, so seat 0's two grants never pair.
func TestBugShardHangsAfterAPlannedRestartDuringAMove(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) {
		d.Limits.Absence, d.Limits.Grace = charter.Duration(absence), charter.Duration(24*time.Hour)
	})
	u.put(theKey, truth)
	u.writeMuch()
	u.confirm()
	disk := u.stop(2)
	u.put(theKey, truth)
	u.await(absence+promised, "seat 1 has committed the move", func() bool { return u.shard(1).replica.Vacating() != nil })
	u.cutOff(1)
	u.start(u.seats[2], disk, 7)
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.losePower(0, 8)
	u.intercept = nil
	if !u.servesWithin(10*promised, readOfTheKey) {
		t.Fatalf("every server has been up and in reach for ten minutes, and the shard does not serve\n%s", u)
	}
}
