package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// The machine has stayed up, so it has the stamp of the disk that signed the move.
func TestStampVouchesForNoImageFromBeforeAMove(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	old := near.backup(1)
	near.withholdMove()
	far.stamps[far.seats[1]] = near.stamps[near.seats[1]]
	far.start(far.seats[1], old, 2)
	far.await(promised, "it has joined", func() bool { return !far.view(1).Waiting })
	far.expectUnconfirmed(far.writeUnconfirmed())
	far.expectAwaitedArbiters(1, far.outside())
}

// A snapshot of a running machine has its memory too. To its server, that is a pause.
func TestMachineThatGoesBackWithItsMemoryHidesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L48", "a confirmed read misses a confirmed write")
	t.Parallel()
	forgetMove(t, func(far *union, old *storage.Memory) {
		stamp, err := old.Get(stampRow)
		far.must(err)
		far.stamps[far.seats[1]] = string(stamp)
		far.start(far.seats[1], old, 2)
	})
}

// writeUnconfirmed makes a write, and returns whether it has since been confirmed.
func (u *union) writeUnconfirmed() (confirmed func() bool) {
	client, write := u.session, u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("far")})
	return func() bool { _, confirmed := client.Confirmation(write); return confirmed }
}

func TestOnlyAPowerCutMakesAReplicaWaitForItsArbiter(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	arbiter := u.nodes[u.outside()]
	u.switchOffOutsider()
	u.restartProcess(1, 2)
	u.await(promised, "a write is confirmed after a crash", u.writeUnconfirmed())

	u.losePower(1, 3)
	u.run(patience)
	u.restartProcess(1, 4) // which ends no doubt
	confirmed := u.writeUnconfirmed()
	u.expectUnconfirmed(confirmed)
	u.expectAwaitedArbiters(1, u.outside())
	u.nodes[u.outside()] = arbiter
	u.await(patience, "it is confirmed", confirmed)

	u.switchOffOutsider()
	u.restartProcess(1, 5) // and begins none again
	u.await(promised, "a write is confirmed after another crash", u.writeUnconfirmed())
	u.expectAwaitedArbiters(1)
}

// An arbiter comes back on the far side without the move that it has approved.
func TestArbiterThatMayHaveForgottenAMoveHelpsNoRival(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(far *union, image *storage.Memory){
		"on an image that nothing shows to be old": func(far *union, image *storage.Memory) { far.askForRival(far.outside(), image) },
		"empty, and is drained": func(far *union, _ *storage.Memory) {
			rival := far.withholdMove()
			far.start(far.outside(), storage.NewMemory(), 2)
			far.amend(charter.Change{Kind: charter.DrainServer, Name: far.charter.Member(far.outside()).Name})
			far.askApproval(far.outside(), rival)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near := sideOfPartition(t, 1)
			image := near.nodes[near.outside()].Disk.(*storage.Memory).Clone()
			image.Delete(forgotRow) // its first start is long past
			_, far := forgetMove(t, func(far *union, _ *storage.Memory) {
				delete(far.stamps, far.outside())
				comeBack(far, image)
			})
			if far.shard(2).roster.Number != 0 {
				t.Error("a rival move has taken effect")
			}
		})
	}
}

// The far side's move waits for the arbiter, so the firms there give seat 1 to its successor. No holder is left that knows of the near side's move.
func TestWaiverThatLeavesOutTheSignerOfAMoveHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, arbiterReturns := range map[string]bool{"no disk is lost": false, "the arbiter is back on an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, far := forgetMove(t, func(*union, *storage.Memory) {})
			awaited := []charter.ID{far.outside()}
			if arbiterReturns {
				far.start(far.outside(), storage.NewMemory(), 2)
				awaited = []charter.ID{far.seats[1], far.outside()}
			}
			far.amend(far.newest().Waiver(0, [...]charter.ID{far.seats[0], far.charter.Outside(0)[1], far.seats[2]}))
			far.run(patience)
			far.expectUnconfirmed(far.writeUnconfirmed())
			far.expectAwaitedArbiters(2, awaited...)
		})
	}
}

// missMove has the partition end after a waiver that has missed the move. Only the successor has the confirmed write.
func missMove(t *testing.T) (far *union, successor charter.ID) {
	near, far, confirmed := writeInDoubt(t, 0)
	far.amend(far.newest().Waiver(0, far.seats))
	far.expectUnconfirmed(confirmed)
	far.takeIn(near, near.outside())
	far.intercept = nil
	far.run(patience)
	far.expectStopped() // from which the client learns of the waiver
	return far, near.outside()
}

// goOnFrom has the firms seat a server with two new ones, and demands the confirmed write.
func (u *union) goOnFrom(successor charter.ID) {
	u.t.Helper()
	spare := u.charter.Outside(0)
	u.start(spare[2], storage.NewMemory(), firstBoot)
	u.amend(u.nodes[successor].charter().Waiver(0, [...]charter.ID{spare[1], spare[2], successor}))
	u.run(promised)
	u.startClient(13)
	u.expectValue(newer)
	u.confirm()
}

func TestShardWaitsForTheSuccessorThatAWaiverHasMissed(t *testing.T) {
	t.Parallel()
	far, successor := missMove(t)
	far.expectAwaitedArbiters(2, successor)
	far.goOnFrom(successor)
}

// The firms give it the rogue's seat, beside the two that have gone on without its writes.
func TestSuccessorThatAWaiverHasMissedGivesWayToNobody(t *testing.T) {
	t.Parallel()
	far, successor := missMove(t)
	far.amend(far.nodes[successor].charter().Waiver(0, [...]charter.ID{successor, far.seats[1], far.seats[2]}))
	far.run(patience)
	far.expectValue(newer)
	far.confirm()
	far.goOnFrom(successor)
}

// The former arbiter has run on for `grace`. The next has since approved a move by itself, for all that anyone knows, and lost its disk.
func TestMoveThatIsPassedOnLateSparesNoLeaversWord(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, movesSoon)
	next := u.charter.Outside(0)[1]
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(u.outside()).Name})
	grace, leaver := u.charter.Limits().Grace, u.node(1)
	u.run(grace + patience)
	u.switchOff(1)
	u.start(next, storage.NewMemory(), 2)
	u.keep(grace/2, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
	if !u.shard(2).replica.Marked() {
		t.Fatal("no move waits for its approval")
	}
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[1] && is[*frame.ApprovalAsk](f) })
	u.nodes[u.seats[1]] = leaver
	u.await(patience, "the arbiter has heard the leaver, and approved", func() bool { return u.shard(2).roster.Number > 0 })
}

// The arbiter hands over and is switched off. A replica that then loses its disk has the word of its two peers for that.
func TestFormerArbiterIsNotNeededOnceItHasHandedOver(t *testing.T) {
	t.Parallel()
	for _, kind := range []charter.Kind{charter.DrainServer, charter.EvictServer} {
		u := bootUnionOf(t, 5, longRetention, firstSeeds)
		u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
		u.amend(charter.Change{Kind: kind, Name: u.charter.Member(u.outside()).Name})
		u.run(3 * time.Second)
		u.switchOffOutsider()
		u.losePower(2, 2)
		u.await(promised, "a write is confirmed after a power cut", u.writeUnconfirmed())
		u.loseDisk(1, storage.NewMemory(), 2)
		u.await(promised, "a write is confirmed after a lost disk", u.writeUnconfirmed())
	}
}

// It may have handed a move to the next arbiter, of which the asker knows nothing.
func TestArbiterThatIsReplacedEndsNoDoubtOfAReplicaThatHasNotHeardSo(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return is[*frame.News](f) && to != u.outside() })
	drained := chartertest.Amended(u.charter, charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(u.outside()).Name})
	u.must(u.nodes[u.outside()].disputes.Learn(&frame.News{Amendments: drained.Amendments(0)}))
	u.loseDisk(1, storage.NewMemory(), 2)
	u.expectUnconfirmed(u.writeUnconfirmed())
}

// The rogue was the arbiter, and has since been given a seat. It tells a replica on an old disk that nothing has moved.
// That replica may have signed a second move with it, so it must hear the next roster's arbiter.
func TestArbitersWordEndsNoDoubtOfARosterThatSeatsIt(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	old, leaver, rogue := u.backup(1), u.node(2), u.outside()
	u.switchOff(2)
	u.awaitMove(1)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.RosterAsk); ok && from == u.seats[1] && to == rogue {
			u.deliver(to, from, (*frame.RosterAnswer)(ask))
		}
		return to == u.seats[1]
	})
	u.start(u.seats[1], old, 2)
	u.await(patience, "it believes the rogue", func() bool { return u.shard(1).doubt.begun && !u.shard(1).doubt.present })
	u.intercept = nil
	u.await(promised, "it has caught up", func() bool { return u.shard(1).roster.Number == 1 && u.view(1).CaughtUp })
	confirmed := u.writeUnconfirmed()
	u.expectUnconfirmed(confirmed)
	u.nodes[u.seats[2]] = leaver
	u.await(promised, "the write is confirmed", confirmed)
}
