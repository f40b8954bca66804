package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A comeback starts a signer of the near side's move on the far side. It is given that side, and seat 1's disk from before the move.
type comeback func(far *union, old *storage.Memory)

// forgetMove has the rogue fork across a partition that outlasts `absence`. On the near side seat 2 is replaced, and a write is
// confirmed. Then a server that signed that move loses its disk, and comes back on the far side, where nobody knows of the move.
// That side must serve, but confirm no read that misses the write.
func forgetMove(t *testing.T, comeBack comeback) (near, far *union) {
	near, far = sideOfPartition(t, 1), sideOfPartition(t, 2)
	old := near.backup(1)
	near.awaitMove(1)
	near.startClient(11)
	near.put(theKey, newer)
	near.confirm()

	comeBack(far, old)
	far.run(promised)
	far.startClient(12)
	read := far.get()
	far.run(promised)
	if _, confirmed := far.session.Confirmation(read); confirmed && string(read.Value) != newer {
		t.Fatal("a confirmed read misses a confirmed write")
	}
	return near, far
}

func (u *union) asBackup(disk *storage.Memory) *storage.Memory {
	u.must(storage.MarkBackup(disk))
	return disk
}

// askForRival has the rogue collect a move that replaces seat 1, and ask a server that has just started to approve it.
func (u *union) askForRival(approver charter.ID, disk *storage.Memory) {
	rival := u.withholdMove()
	u.start(approver, disk, 2)
	u.askApproval(approver, rival)
}

func TestServerThatForgetsAMoveHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]comeback{
		"the arbiter, empty": func(far *union, _ *storage.Memory) { far.askForRival(far.outside(), storage.NewMemory()) },
		"the arbiter, on a backup": func(far *union, _ *storage.Memory) {
			far.askForRival(far.outside(), far.asBackup(far.founderDisk(far.outside())))
		},
		"the replica that stayed, empty":       func(far *union, _ *storage.Memory) { far.start(far.seats[1], storage.NewMemory(), 2) },
		"the replica that stayed, on a backup": func(far *union, old *storage.Memory) { far.start(far.seats[1], far.asBackup(old), 2) },
		"the replica that stayed, on a disk that is shown to be old": func(far *union, _ *storage.Memory) {
			far.start(far.seats[1], far.founderDisk(far.seats[1]), 2)
		},
		"the replica that stayed, as the leaver of a rival": func(far *union, _ *storage.Memory) { far.askForRival(far.seats[1], storage.NewMemory()) },
		"the replica that stayed, and restarts again": func(far *union, _ *storage.Memory) {
			far.start(far.seats[1], storage.NewMemory(), 2)
			far.await(promised, "it is refilled", func() bool { return far.view(1).CaughtUp })
			far.losePower(1, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, far := forgetMove(t, comeBack); far.shard(2).roster.Number != 0 {
				t.Error("a rival move has taken effect")
			}
		})
	}
}

// No peer has seen anything that these disks lack, so their servers take them for their own.
func TestDiskThatGoesBackUnseenHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	forgetMove(t, func(far *union, old *storage.Memory) { far.start(far.seats[1], old, 2) })
}

// A replica loses its disk while the arbiter is down. Whoever leads, the shard heals and serves, says
// what it waits for, and confirms once that is over.
func TestLostDiskDelaysConfirmationsOnlyUntilTheArbiterIsHeard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		loser     replica.Seat
		retention time.Duration
		end       func(u *union, arbiter *Node)
	}{
		"it leads, and the arbiter returns":   {0, longRetention, func(u *union, arbiter *Node) { u.nodes[u.outside()] = arbiter }},
		"it follows, and the arbiter returns": {1, longRetention, func(u *union, arbiter *Node) { u.nodes[u.outside()] = arbiter }},
		"the firms sign a waiver, and only then it returns": {1, longRetention, func(u *union, arbiter *Node) {
			u.amend(u.newest().Waiver(0, u.seats))
			u.run(patience)
			read := u.get()
			u.keep(3*patience, "a read is unconfirmed", func() bool { waits, _ := u.session.Confirmation(read); return waits })
			u.expectAwaitedArbiters(1, u.outside())
			u.nodes[u.outside()] = arbiter
		}},
		"grace passes": {1, promised, func(u *union, _ *Node) { u.run(u.charter.Limits().Grace) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, c.retention)
			u.put(theKey, truth)
			u.confirm()
			arbiter := u.nodes[u.outside()]
			u.switchOffOutsider()
			u.start(u.seats[c.loser], storage.NewMemory(), 2)
			u.await(promised, "it is refilled, and seat 0 leads", func() bool { return u.view(c.loser).CaughtUp && u.view(c.loser).Lead == 0 })
			write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
			u.keep(3*patience, "the write is unconfirmed", func() bool { waits, _ := u.session.Confirmation(write); return waits })
			u.expectAwaitedArbiters(c.loser, u.outside())
			c.end(u, arbiter)
			u.expectValue(newer)
			u.await(promised, "a read is confirmed", func() bool {
				read := u.get()
				u.run(patience)
				_, confirmed := u.session.Confirmation(read)
				return confirmed
			})
			u.expectAwaitedArbiters(c.loser)
		})
	}
}

func (u *union) expectAwaitedArbiters(at replica.Seat, want ...charter.ID) {
	u.t.Helper()
	if got := u.node(at).Status(0).Arbiters; !slices.EqualFunc(got, want, func(w frame.Wait, id charter.ID) bool { return w.For == id }) {
		u.t.Errorf("the status says that it waits for the arbiters %v, and not %v", got, want)
	}
}

// The arbiter has asked all three holders by the time that one of them dies.
func TestArbiterThatHasLostItsDiskStillReplacesAHolderThatDiesLater(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.start(u.outside(), storage.NewMemory(), 2)
	u.run(2 * time.Second)
	u.switchOff(1)
	u.awaitMove(2)
}

// The arbiter starts first, so its first question finds nobody. The holder then runs for less than the time until its next.
func TestArbiterReplacesAHolderThatItHasMetOnlyBriefly(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	disk := u.backup(1)
	u.switchOff(1)
	u.start(u.outside(), storage.NewMemory(), 2)
	u.run(2 * TickEvery)
	u.start(u.seats[1], disk, 2)
	u.run(2 * TickEvery)
	u.switchOff(1)
	u.awaitMove(2)
}

// The next arbiter approves what it is handed, and then loses its disk.
func TestFormerArbiterHandsOverNoRival(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	old, next := near.outside(), near.charter.Outside(0)[1]
	moves := [...]*charter.Move{near.withholdMove(), far.withholdMove()}
	near.switchOff(0)
	near.amend(charter.Change{Kind: charter.DrainServer, Name: near.charter.Member(old).Name})
	near.run(patience)
	var passed []charter.Move
	near.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.ApprovalAsk); ok && from == old && to == next {
			passed = append(passed, ask.Move)
		}
		return to == next
	})
	near.start(next, storage.NewMemory(), firstBoot)
	for _, move := range [...]*charter.Move{moves[0], moves[1], moves[0]} {
		near.askApproval(old, move)
		near.step()
	}
	if !slices.Equal(passed, []charter.Move{*moves[0], *moves[0]}) {
		t.Errorf("it has handed over %d moves, and not the first one twice", len(passed))
	}
}

// Amendments come in turn. None has to wait until the one before has been waited out.
func TestEachAmendmentIsSettledAfterGrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	grace := u.charter.Limits().Grace
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	u.run(patience)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c3"})
	u.keep(grace-time.Second, "the second is not settled", func() bool { return u.node(0).settled.version < 2 })
	u.await(patience, "the second is settled", func() bool { return u.node(0).settled.version == 2 })
}

// The arbiter is a rogue that answers nothing. It holds no seat, so all three replicas are honest.
func TestSilentArbiterHoldsUpNoConfirmationAfterALostDisk(t *testing.T) {
	knownbug.Open(t, "H66", "in vain until every receipt is settled")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.await(promised, "it is refilled", func() bool { return u.view(1).CaughtUp })
	u.put(theKey, newer)
	u.confirm()
}

// waitOutSilentArbiter has seat 1 lose its disk while the arbiter is gone, and then lets four times grace go by.
func waitOutSilentArbiter(t *testing.T, eachHalfGrace func(u *union, seed uint64)) {
	t.Parallel()
	u := bootUnion(t, shortRetention, firstSeeds, noMoves)
	u.switchOffOutsider()
	u.start(u.seats[1], storage.NewMemory(), 2)
	for i := range uint64(8) {
		u.run(u.charter.Limits().Grace / 2)
		eachHalfGrace(u, 3+i)
	}
	result := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey)})
	u.run(u.charter.Limits().Grace / 2)
	if _, confirmed := u.session.Confirmation(result); !confirmed {
		t.Fatalf("the wait for the arbiter has not ended\n%s", u)
	}
}

func TestWaitForASilentArbiterEndsAfterGrace(t *testing.T) {
	waitOutSilentArbiter(t, func(*union, uint64) {})
}

func TestWaitForASilentArbiterEndsAlthoughItsReplicaKeepsRestarting(t *testing.T) {
	knownbug.Open(t, "H222", "the wait for the arbiter has not ended")
	waitOutSilentArbiter(t, func(u *union, seed uint64) { u.restartProcess(1, seed) })
}

// A restart that comes once the wait is over begins no other.
func TestWaitForASilentArbiterStaysOverAfterARestart(t *testing.T) {
	waitOutSilentArbiter(t, func(u *union, seed uint64) {
		if seed > 5 {
			u.restartProcess(1, seed)
		}
	})
}

// The arbiter is drained, and the next is first started after a holder has fallen silent. No disk is lost.
func TestNewArbiterReplacesAHolderThatNeverAnswersIt(t *testing.T) {
	knownbug.Open(t, "H66", "in vain until the seat has moved")
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.switchOff(1)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.amend(u.naming(charter.DrainServer, u.outside())...)
	u.awaitMove(2)
}
