package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// stallMove has seat 2 crash, and its move to the arbiter committed. The arbiter then falls silent, seat 1 loses power,
// and seat 2 comes back. So the move is marked, and seat 1 does not certify it.
func stallMove(t *testing.T) (u *union, arbiter *Node) {
	u = bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.confirm()
	arbiter, disk := u.nodes[u.outside()], u.node(2).Disk.(*storage.Memory).Crash()
	u.switchOff(2)
	u.await(promised, "the move is committed", func() bool { return u.shard(0).replica.Vacating() != nil })
	u.switchOffOutsider()
	u.losePower(1, 2)
	u.start(u.seats[2], disk, 2)
	u.await(promised, "the move is marked", func() bool { return u.shard(0).replica.Marked() && u.shard(1).replica.Marked() })
	return u, arbiter
}

func (u *union) awaitLevelLeaver() {
	u.t.Helper()
	u.await(promised, "the leaver has all that is committed", func() bool { return u.view(2).Commit == max(u.view(0).Commit, u.view(1).Commit) })
}

// The leaver is kept up for as long as the arbiter is silent, and the move goes on once that speaks.
func TestMoveOutlastsAPowerCutBesideASilentArbiter(t *testing.T) {
	t.Parallel()
	u, arbiter := stallMove(t)
	u.put(theKey, newer)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	if u.awaitLevelLeaver(); u.view(2).Enacted != 1 || u.shard(2).damaged() {
		t.Fatalf("the leaver has not enacted the amendment, or takes its copy for damaged\n%s", u)
	}
	u.nodes[u.outside()] = arbiter
	u.awaitMove(0)
	u.expectValue(newer)
	u.confirm()
}

func TestKeptUpLeaverHasTheWritesWhenBothStayersLoseTheirDisks(t *testing.T) {
	t.Parallel()
	u, _ := stallMove(t)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
	u.writeMuch()
	u.writeMuch()
	u.put(theKey, newer)
	u.intercept = nil
	if u.awaitLevelLeaver(); u.shard(2).replica.Installed() == 0 {
		t.Fatal("the leaver has needed no snapshot")
	}
	u.start(u.seats[0], storage.NewMemory(), 3)
	u.start(u.seats[1], storage.NewMemory(), 3)
	u.run(patience)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// markedUnion has a marked move of seat 2 wait for its approval alone, so that nobody is in doubt.
func markedUnion(t *testing.T) *union {
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	loseAll[*frame.ApprovalAsk](u)
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(u.seats[2]).Name})
	u.await(promised, "the move is marked", u.shard(0).replica.Marked)
	return u
}

// keptUpLeaver then has the leaver take a later write.
func keptUpLeaver(t *testing.T) (u *union, write *session.Result) {
	u = markedUnion(t)
	write = u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
	u.awaitLevelLeaver()
	return u, write
}

// The next roster's log need not have what follows the mark, so a rogue could refill a stayer without it.
func TestKeptUpLeaverConfirmsNothing(t *testing.T) {
	t.Parallel()
	u, write := keptUpLeaver(t)
	u.keep(3*patience, "the write is unconfirmed", func() bool { waits, _ := u.session.Confirmation(write); return waits })
	u.intercept = nil
	u.confirm()
}

func TestKeptUpLeaverHelpsToCommitNothing(t *testing.T) {
	t.Parallel()
	u, _ := keptUpLeaver(t)
	u.shard(0).peerAt(2).lagging = lagging{commit: u.view(2).Commit, resendAt: u.now + promised}
	u.put(theKey, truth)
	u.part(0, 1)
	committed := u.view(0).Commit
	u.every(moment, func() {
		if u.view(0).Last > committed { // the leaver lacks that entry, and the one before
			u.shard(0).logEvent(replica.Reoffer, 2)
		}
	})
	if _, err := u.try(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(falsehood)}); err == nil || u.view(0).Commit > committed || u.view(2).Last != committed {
		t.Fatalf("the leader has gone on with the leaver\n%s", u)
	}
}

// A stayer with an empty disk knows nothing of the move, and the leaver's log now reaches its floor.
func TestKeptUpLeaverNeverStands(t *testing.T) {
	t.Parallel()
	u, _ := keptUpLeaver(t)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[1] && carries(f, replica.PreVote) })
	u.start(u.seats[0], storage.NewMemory(), 2)
	u.every(10*moment, func() { u.shard(2).logEvent(replica.Depose, 0); u.shard(2).logEvent(replica.Campaign, 0) })
	term := u.view(2).Term
	u.keep(3*patience, "the leaver does not stand", func() bool { return u.view(2).Term == term })
	u.intercept = nil
	u.expectValue(newer)
}

// Under a waiver its log must not rank with those of the next roster, which confirm writes without it.
func TestKeptUpLeaversLogIsOfTheRosterThatItLeft(t *testing.T) {
	t.Parallel()
	u, _ := keptUpLeaver(t)
	u.intercept = nil
	u.await(promised, "the leaver knows of the move", func() bool { return u.shard(2).roster.Number == 1 && u.shard(0).roster.Number == 1 })
	if left, stayed := u.shard(2).replica, u.shard(0).replica; left.Mark() != stayed.Mark() || left.CommittedUnder() != 0 || stayed.CommittedUnder() != 1 {
		t.Fatalf("the leaver's log is of roster %d, and the stayer's of roster %d", left.CommittedUnder(), stayed.CommittedUnder())
	}
}

// The leaver hears nothing after the mark, and deposes its leader in vain. Its term is then the highest.
func TestLeaverThatHasStoodInVainIsKeptUp(t *testing.T) {
	t.Parallel()
	u := markedUnion(t)
	u.shard(2).logEvent(replica.Depose, 0)
	if u.put(theKey, newer); u.view(2).Term <= u.view(0).Term {
		t.Fatalf("the leaver's term is not the highest\n%s", u)
	}
	u.await(2*patience, "the leaver has the mark", u.shard(2).replica.StandsAside)
}

// A waiver has seated the leaver again, so its log still ends in the move that removed it. It is the only one left that has the last write.
func TestLeaverThatAWaiverHasSeatedAgainGivesWayToNoOlderLog(t *testing.T) {
	t.Parallel()
	u, _ := keptUpLeaver(t)
	u.intercept = nil
	u.awaitMove(0)
	u.amend(u.newest().Waiver(0, u.seats))
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Invite](f) })
	u.await(promised, "the leaver is refilled", func() bool { return u.shard(2).seated && u.view(2).CaughtUp })
	first, second := u.markedCopy(0), u.markedCopy(1)
	u.writeMuch()
	u.put(theKey, sinceTheWaiver)
	u.awaitLevelLeaver()
	u.switchOff(0)
	u.switchOff(1)
	u.amend(u.newest().Waiver(0, u.seats))
	u.start(u.seats[0], first, 3)
	u.start(u.seats[1], second, 3)
	u.expectValue(sinceTheWaiver)
}
