package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// expectStopped demands that the shard answer neither a read nor a write.
func (u *union) expectStopped() {
	u.t.Helper()
	u.expectNoRead()
	if _, err := u.try(session.Op{Kind: replica.Put, Key: []byte("another"), Value: []byte("far")}); err == nil {
		u.t.Fatalf("a write is acknowledged\n%s", u)
	}
}

// expectStoppedFor also demands that some holders' statuses name a successor.
func (u *union) expectStoppedFor(successor charter.ID, holders ...charter.ID) {
	u.t.Helper()
	u.expectStopped()
	for _, id := range holders {
		if got := u.nodes[id].Status(0).Arbiters; !slices.Contains(got, frame.Wait{For: successor, Lost: true}) {
			u.t.Fatalf("the status of server %d does not name the successor: %v", id, got)
		}
	}
}

// An oversight is a union of five whose waiver has missed the move of seat 2. Only the successor, which is down, has the confirmed write.
type oversight struct {
	*union
	successor charter.ID
	down      *Node
	moves     []charter.Move
}

// missMoveOnOldDisks has both stayers go back to disks from before the move, or from when they had just certified it.
func missMoveOnOldDisks(t *testing.T, certified bool) oversight {
	u := bootUnionOf(t, 5, promised, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.run(patience)
	leaver, images := u.node(2), [...]*storage.Memory{u.backup(0), u.backup(1)}
	u.switchOff(2)
	if certified {
		u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.ApprovalAsk](f) })
		u.await(promised, "the move is certified", func() bool { return u.shard(0).missed.certified == 1 && u.shard(1).missed.certified == 1 })
		u.step()
		u.intercept, images = nil, [...]*storage.Memory{u.backup(0), u.backup(1)}
	}
	u.awaitMove(1)
	u.put(theKey, newer)
	u.confirm()

	m := oversight{u, u.outside(), u.nodes[u.outside()], u.node(1).charter().Moves(0)}
	delete(u.nodes, m.successor)
	u.waiveOnOldDisks(images, leaver)
	return m
}

// waiveOnOldDisks has the first roster meet again, before a new client. None of them knows of a move.
func (u *union) waiveOnOldDisks(images [2]*storage.Memory, leaver *Node) {
	u.start(u.seats[0], images[0], 2)
	u.start(u.seats[1], images[1], 2)
	u.nodes[u.seats[2]] = leaver
	u.checkers[u.client] = chain.NewChecker(u.charter)
	u.startClient(12)
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
}

// missTwoMoves has a waiver miss the move to a first successor, under which a write is confirmed, and the move from there to a second.
// Both are down. The second has been refilled, and has had a later write confirmed, or else it has nothing.
func missTwoMoves(t *testing.T, refilled bool) (first, second oversight) {
	u := bootUnionOf(t, 5, promised, firstSeeds, movesSoon)
	first, second = oversight{union: u, successor: u.outside()}, oversight{union: u, successor: u.charter.Outside(0)[1]}
	u.start(second.successor, storage.NewMemory(), firstBoot)
	first.down, second.down = u.nodes[first.successor], u.nodes[second.successor]
	u.put(theKey, truth)
	u.run(patience)
	leaver, images := u.node(2), [...]*storage.Memory{u.backup(0), u.backup(1)}
	u.switchOff(2)
	u.awaitMove(1)
	u.put(theKey, map[bool]string{false: newer, true: "between"}[refilled])
	u.confirm()
	delete(u.nodes, first.successor)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return !refilled && to == second.successor && carries(f, replica.JoinGrant)
	})
	if u.await(promised, "the seat has moved again", func() bool { return u.shard(1).roster.Number == 2 }); refilled {
		u.put(theKey, newer)
		u.confirm()
	}
	delete(u.nodes, second.successor)
	u.intercept = nil
	u.waiveOnOldDisks(images, leaver)
	return first, second
}

func (m oversight) startSuccessor() {
	m.nodes[m.successor] = m.down
	m.run(2 * patience)
}

func (m oversight) tellOfMove() {
	m.deliver(m.seats[0], m.seats[1], &frame.News{Moves: m.moves})
	m.run(patience)
}

// seatSuccessor signs the waiver that `status` names, and demands the confirmed write.
func (m oversight) seatSuccessor(beside ...charter.ID) {
	m.t.Helper()
	m.amend(m.newest().Waiver(0, [...]charter.ID{beside[0], beside[1], m.successor}))
	m.expectValue(newer)
	m.awaitVerdicts() // on what the holders have given up
	m.put(theKey, "newest")
	m.confirm()
}

// Nobody that runs knows of the move. The holders cannot tell that from an arbiter that is dead, beside which a waiver must serve.
func TestPlainReadBeforeAMissedMoveIsKnownLacksNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "W33", "after it was told that")
	t.Parallel()
	missMoveOnOldDisks(t, false).expectNoOtherAnswer(newer)
}

func TestHoldersGiveWayToTheSuccessorThatAWaiverHasMissed(t *testing.T) {
	t.Parallel()
	for name, certified := range map[string]bool{"their logs end before the move": false, "their logs show it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := missMoveOnOldDisks(t, certified)
			m.put(theKey, "far")
			m.startSuccessor()
			m.expectStoppedFor(m.successor, m.seats[:]...)
			m.start(m.charter.Outside(0)[1], storage.NewMemory(), firstBoot) // the arbiter since the move, whom confirmations await
			m.seatSuccessor(m.seats[0], m.seats[1])
		})
	}
}

// The second successor has nothing, and hands over at once.
func TestShardWaitsForTheLeaverOfASecondMissedMove(t *testing.T) {
	t.Parallel()
	first, second := missTwoMoves(t, false)
	second.startSuccessor()
	first.expectStoppedFor(first.successor, first.seats[:]...)
	first.startSuccessor()
	first.run(2 * first.charter.Limits().Grace)
	first.expectStoppedFor(first.successor, first.seats[:]...)
	first.seatSuccessor(first.seats[0], first.seats[1])
}

func TestShardGoesOnFromTheLaterOfTwoMissedSuccessors(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(first, second oversight){
		"the first is gone": func(_, second oversight) {
			second.startSuccessor()
			second.amend(second.newest().Waiver(0, [...]charter.ID{second.seats[0], second.seats[1], second.successor}))
			second.expectValue(newer) // nothing is confirmed yet, as the first is the arbiter too
		},
		"both are seated": func(first, second oversight) {
			first.startSuccessor()
			second.startSuccessor()
			second.seatSuccessor(first.successor, second.seats[1])
		},
		"the first is seated while the second is silent": func(first, second oversight) {
			first.startSuccessor()
			second.startSuccessor()
			delete(first.nodes, second.successor)
			first.amend(first.newest().Waiver(0, [...]charter.ID{first.seats[0], first.seats[1], first.successor}))
			first.restartProcess(0, 3) // so that none recalls what the second has said
			first.restartProcess(1, 3)
			first.run(2 * patience)
			first.expectStoppedFor(second.successor, first.seats[0], first.seats[1], first.successor)
			second.startSuccessor()
			second.seatSuccessor(first.successor, second.seats[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			goOn(missTwoMoves(t, true))
		})
	}
}

// No disk is lost. The waiver was proposed before both moves, and the server that left in between is dead.
func TestLateWaiverWaitsForNoLeaverThatTheLogsHaveGonePast(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, promised, firstSeeds, movesSoon)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	late := u.newest().Waiver(0, u.seats)
	u.switchOff(2)
	u.awaitMove(1)
	u.put(theKey, newer)
	u.confirm()
	u.switchOffOutsider()
	u.await(promised, "the seat has moved again", func() bool { return u.shard(1).roster.Number == 2 })
	u.start(u.seats[2], storage.NewMemory(), 2)
	u.amend(late)
	u.run(promised)
	u.expectValue(newer)
}

// They have heard of the move only after `grace`, and so give way to nobody.
func TestMissedSuccessorGivesWayToNoHoldersThatHaveNotStopped(t *testing.T) {
	t.Parallel()
	m := missMoveOnOldDisks(t, false)
	m.put(theKey, "far")
	m.run(m.charter.Limits().Grace + patience)
	m.startSuccessor()
	m.amend(m.newest().Waiver(0, [...]charter.ID{m.seats[0], m.seats[1], m.successor}))
	m.run(promised)
	m.expectACopy(newer)
}

// The successor is down for most of that time, and each holder restarts. The firms then sign a waiver that brings nothing back.
func TestGraceEndsNoStopForAMissedMove(t *testing.T) {
	t.Parallel()
	m := missMoveOnOldDisks(t, false)
	grace := m.charter.Limits().Grace
	m.tellOfMove()
	m.expectStoppedFor(m.successor, m.seats[:]...)
	m.run(grace + patience)
	for seat := range replica.NoSeat {
		m.restartProcess(seat, 3)
	}
	m.startSuccessor()
	m.run(grace + patience)
	m.expectStoppedFor(m.successor, m.seats[:]...)

	spare := m.charter.Outside(0)[1]
	m.start(spare, storage.NewMemory(), firstBoot)
	m.start(m.seats[2], storage.NewMemory(), 4)
	m.amend(m.newest().Waiver(0, [...]charter.ID{spare, m.seats[1], m.seats[2]}))
	m.run(patience)
	m.expectStoppedFor(m.successor, m.seats[1])
	m.seatSuccessor(spare, m.seats[1])
}

func TestStopForAMissedMoveEndsIfTheSuccessorHasNothing(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(oversight){
		"it is back on an empty disk": func(m oversight) { m.start(m.successor, storage.NewMemory(), 2) },
		"it is evicted":               func(m oversight) { m.amend(m.naming(charter.EvictServer, m.successor)...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := missMoveOnOldDisks(t, false)
			m.tellOfMove()
			m.expectStopped()
			end(m)
			m.expectTruth()
		})
	}
}

// revealSecretMove has a rogue for arbiter and successor. It keeps its approval secret until a waiver has refilled the seat, and is
// silent from then on. No disk is lost.
func revealSecretMove(t *testing.T, beforeWaiver, afterWaiver func(*union)) *union {
	u := bootUnionOf(t, 5, promised, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.run(patience)
	rogue, spare := u.outside(), u.charter.Outside(0)[1]
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == rogue && is[*frame.News](f) })
	u.switchOff(2)
	u.await(promised, "the move is approved", func() bool { return u.nodes[rogue].charter().Roster(0).Number == 1 })
	moves := u.nodes[rogue].charter().Moves(0)
	delete(u.nodes, rogue)
	beforeWaiver(u)
	u.start(spare, storage.NewMemory(), firstBoot)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], spare}))
	u.put(theKey, newer)
	afterWaiver(u)

	u.intercept = nil
	u.deliver(rogue, u.seats[1], &frame.News{Moves: moves})
	u.await(patience, "the new holder has stopped", u.nodes[spare].byShard[0].stopped)
	return u
}

func TestRogueSuccessorOfAMissedMoveStopsNoShard(t *testing.T) {
	t.Parallel()
	u := revealSecretMove(t, func(u *union) { u.restartProcess(1, 2) }, func(*union) {})
	for range 5 {
		u.run(5 * time.Second)
		u.put("another", "v")
		u.expectValue(newer)
	}
	u.run(u.charter.Limits().Grace + patience)
	u.await(promised, "a write is confirmed after grace", u.writeUnconfirmed())
}

func TestRogueSuccessorOfAMissedMoveStopsNoShardAfterAReboot(t *testing.T) {
	knownbug.Open(t, "H171", "refused, not the leader")
	t.Parallel()
	u := revealSecretMove(t, func(*union) {}, func(u *union) { u.losePower(1, 2) })
	u.run(promised)
	u.expectValue(newer)
}

// The leaver is the rogue. It approves its move only after a waiver has replaced a stayer, and the shard has confirmed a write.
func TestMissedMoveThatIsApprovedLateStopsNoShard(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	spare, leaver := u.charter.Outside(0)[1], u.node(2)
	u.start(spare, storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.run(patience)
	u.switchOff(2)
	var move *charter.Move
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.ApprovalAsk)
		if ok {
			move = new(ask.Move)
		}
		return ok
	})
	u.await(promised, "a move is certified", func() bool { return move != nil })
	u.switchOff(1)
	u.nodes[u.seats[2]] = leaver
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], spare, u.seats[2]}))
	u.put(theKey, newer)
	u.confirm()
	u.run(patience)

	move.Approver, move.Approval = u.seats[2], leaver.signer.Sign(keys.ForMoved, move.Signed())
	u.deliver(u.seats[2], spare, &frame.News{Moves: []charter.Move{*move}})
	u.await(patience, "the move is known", func() bool { return u.node(0).charter().Knows(0, move.Next()) })
	u.run(2 * patience)
	u.expectValue(newer)
}
