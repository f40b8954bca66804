package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Moves whose newcomer is never filled, so that the leaver has the third copy of a confirmed write.

// A halfMove is a union of five in which seat 2 has moved so. Its leaver is down.
type halfMove struct {
	*union
	leaver   *Node
	newcomer charter.ID
	image    *storage.Memory // of seat 0, from before the confirmed write
}

func moveWithoutFilling(t *testing.T) halfMove {
	u := paidUnion(t, 5, movesSoon, briefGrace)
	m := halfMove{u, u.node(2), u.outside(), u.backup(0)}
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(2)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == m.newcomer && carries(f, replica.JoinGrant) })
	u.await(promised, "the seat has moved", func() bool { return u.shard(0).roster.Number == 1 && u.shard(1).roster.Number == 1 })
	u.must(u.session.Learn(u.node(0).charter()))
	return m
}

// loseStayers leaves the confirmed write on the leaver's disk alone.
func (m halfMove) loseStayers() {
	m.start(m.seats[0], m.image, 2)
	m.start(m.seats[1], storage.NewMemory(), 2)
	m.intercept = nil
	m.run(patience)
}

func (m halfMove) waiveAll() {
	m.amend(m.newest().Waiver(0, m.newest().Seats(0)))
	m.run(patience)
}

func TestWaiverAfterAMoveWaitsForTheLeaversCopy(t *testing.T) {
	t.Parallel()
	for name, beforeItDies := range map[string]func(halfMove){
		"it learns of the move with the waiver": func(halfMove) {},
		"it has learnt of the move": func(m halfMove) {
			m.lose(func(_, _ charter.ID, f frame.Frame) bool {
				return is[*frame.Invite](f) || carries(f, replica.JoinGrant)
			})
			m.nodes[m.seats[2]] = m.leaver
			m.await(promised, "it has left", func() bool { return !m.shard(2).seated })
			m.switchOff(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := moveWithoutFilling(t)
			beforeItDies(m)
			m.loseStayers()
			m.waiveAll()
			m.expectValue(paid)
			m.expectNoConfirmedMiss()
			m.nodes[m.seats[2]] = m.leaver
			m.run(patience)
			m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1], m.newcomer)
			m.run(m.charter.Limits().Grace + patience)
			m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1], m.newcomer)
			m.seatLastCopy()
		})
	}
}

// The leaver is dead in one case, and a rogue that claims to have more in the other.
func TestWaiverWaitsForNoLeaverIfALogShowsItsMove(t *testing.T) {
	t.Parallel()
	for _, claims := range []bool{false, true} {
		m := moveWithoutFilling(t)
		m.start(m.seats[1], storage.NewMemory(), 2)
		if m.intercept = nil; claims {
			m.claimMore(m.seats[2])
		}
		m.waiveAll()
		m.expectValue(newer)
		m.await(promised, "a write is confirmed", m.writeUnconfirmed())
	}
}

func TestEvictionEndsTheWaitForALeaver(t *testing.T) {
	t.Parallel()
	m := moveWithoutFilling(t)
	m.loseStayers()
	m.waiveAll()
	confirmed := m.writeUnconfirmed()
	m.keep(patience, "nothing is confirmed", func() bool { return !confirmed() })
	m.amend(m.naming(charter.EvictServer, m.seats[2])...)
	m.await(promised, "a write is confirmed", confirmed)
}

// inviteLeaverBack lets the newcomer die, and returns once the leaver has made way for what it is to learn. Some frames are lost.
func (m halfMove) inviteLeaverBack(lost func(frame.Frame) bool) (newcomer *Node) {
	newcomer = m.nodes[m.newcomer]
	delete(m.nodes, m.newcomer)
	m.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == m.seats[2] && lost(f) || to != m.seats[2] && is[*frame.Invite](f)
	})
	m.nodes[m.seats[2]] = m.leaver
	m.await(promised, "the leaver has made way", func() bool { return m.shard(2).empty() })
	return newcomer
}

func TestLeaverThatIsInvitedBackKeepsItsCopyUntilItIsRefilled(t *testing.T) {
	t.Parallel()
	learning := func(m halfMove) *Node { return m.inviteLeaverBack(is[*frame.SnapshotPart]) }
	for name, play := range map[string]func(halfMove){
		"the waiver seats it": func(m halfMove) {
			newcomer := learning(m)
			m.restartProcess(2, 3)
			m.loseStayers()
			m.nodes[m.newcomer] = newcomer
			if !slices.Contains(m.node(2).Status(0).Kept, 0) {
				m.t.Fatal("the leaver does not say that it has kept a copy")
			}
			m.seatLastCopy()
		},
		"a first waiver leaves it out": func(m halfMove) {
			newcomer := learning(m)
			m.loseStayers()
			m.nodes[m.newcomer] = newcomer
			m.waiveAll()
			m.expectNoConfirmedMiss()
			m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1])
			m.seatLastCopy()
		},
		"the seat has moved back": func(m halfMove) {
			newcomer := m.inviteLeaverBack(func(f frame.Frame) bool { return carries(f, replica.JoinGrant) })
			m.await(promised, "it has the seat", func() bool { return m.shard(2).seated })
			m.must(m.session.Learn(m.node(2).charter()))
			m.loseStayers()
			m.nodes[m.newcomer] = newcomer
			m.seatLastCopy()
		},
		"nothing is lost": func(m halfMove) {
			m.inviteLeaverBack(func(frame.Frame) bool { return false })
			m.await(promised, "it is refilled, and keeps one copy", func() bool { return m.view(2).CaughtUp && !m.shard(2).state.HasFallback() })
			m.expectValue(newer)
		},
		"the newcomer is filled after all": func(m halfMove) {
			m.nodes[m.newcomer] = learning(m)
			m.intercept = nil
			m.lose(func(_, to charter.ID, f frame.Frame) bool { return to == m.seats[2] && is[*frame.SnapshotPart](f) })
			m.await(promised, "it has given up its copy", func() bool { return !m.shard(2).hasCopy() && !m.shard(2).state.HasFallback() })
			m.intercept = nil
			m.await(5*promised, "it has its seat again", func() bool { return m.shard(2).seated && m.view(2).CaughtUp })
			m.expectValue(newer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(moveWithoutFilling(t))
		})
	}
}

// No seat can move meanwhile, as every invitation is lost.
func TestLeaverKeepsItsCopyBeyondGraceWhileTheNewcomerIsSilent(t *testing.T) {
	t.Parallel()
	m := moveWithoutFilling(t)
	newcomer := m.nodes[m.newcomer]
	delete(m.nodes, m.newcomer)
	loseAll[*frame.Invite](m.union)
	m.nodes[m.seats[2]] = m.leaver
	m.run(m.charter.Limits().Grace + 2*patience)
	m.loseStayers()
	m.nodes[m.newcomer] = newcomer
	m.seatLastCopy()
}

func TestLeaverThatGoesBackToItsCopyAdmitsNoLoss(t *testing.T) {
	knownbug.Open(t, "A90", "no longer true that the leaver has admitted no loss")
	t.Parallel()
	m := moveWithoutFilling(t)
	m.nodes[m.newcomer] = m.inviteLeaverBack(is[*frame.SnapshotPart])
	m.run(time.Second)
	m.intercept = nil
	m.amend(m.newest().Waiver(0, m.seats))
	m.keep(promised, "the leaver has admitted no loss", func() bool { return !m.admitsLoss(2, 2) })
}

// Only the newcomer knows of the move. It is down when the firms replace the leaver, and then tells of it.
func TestWaiverThatMissesAMoveWaitsForItsLeaversCopy(t *testing.T) {
	t.Parallel()
	m := moveWithoutFilling(t)
	newcomer, spare := m.nodes[m.newcomer], m.charter.Outside(0)[1]
	delete(m.nodes, m.newcomer)
	m.start(spare, storage.NewMemory(), 2)
	m.checkers[m.client] = chain.NewChecker(m.charter)
	m.startClient(12)
	m.loseStayers()
	m.amend(m.newest().Waiver(0, [...]charter.ID{m.seats[0], m.seats[1], spare}))
	m.nodes[m.newcomer] = newcomer
	m.run(2 * patience)
	m.expectNoConfirmedMiss()
	m.nodes[m.seats[2]] = m.leaver
	m.run(patience)
	m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1])
	m.seatLastCopy()
}

// A write is confirmed without the leaver, which a waiver then seats on its own disk. It is not refilled before a second leaves out seat 0.
func TestLeaverThatIsSeatedOnItsOldCopyAnswersForNoLaterWrite(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, movesSoon)
	leaver := u.node(2)
	u.switchOff(2)
	u.awaitMove(0)
	u.must(u.session.Learn(u.node(0).charter()))
	u.put(theKey, newer)
	u.confirm()
	delete(u.nodes, u.outside())
	u.amend(u.newest().Waiver(0, u.seats))
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Parcel](f) })
	u.nodes[u.seats[2]] = leaver
	if u.run(patience); !u.shard(2).seated || len(leaver.Status(0).Intact) > 0 {
		t.Error("the leaver has no seat, or says that it has every confirmed write")
	}
	u.switchOff(0)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.charter.Outside(0)[1], u.seats[1], u.seats[2]}))
	if u.run(patience); !slices.Contains(leaver.awaitedToHandOver(0), u.seats[0]) {
		t.Error("the leaver hands over without the word of the holder that is left out")
	}
}

// Neither the server that the first waiver seats nor the next in that seat is ever filled.
func TestLaterMoveHidesNoHolderThatAWaiverHasLeftOut(t *testing.T) {
	t.Parallel()
	t.Run("it returns after the second waiver", func(t *testing.T) { moveOnFromAWaiver(t, false) })
	t.Run("it returns before that", func(t *testing.T) { moveOnFromAWaiver(t, true) })
}

func moveOnFromAWaiver(t *testing.T, returnsEarly bool) {
	u := paidUnion(t, 6, movesSoon)
	m, first := halfMove{union: u, leaver: u.node(2), image: u.backup(0)}, u.charter.Outside(0)[2]
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(2)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return !slices.Contains(u.seats[:], to) && carries(f, replica.Append)
	})
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], first}))
	u.run(patience)
	unfilled := u.nodes[first]
	delete(u.nodes, first)
	u.await(promised, "that seat has moved", func() bool { return u.shard(0).movedSinceWaiver() && u.shard(1).movedSinceWaiver() })
	u.must(u.session.Learn(u.node(0).charter()))
	m.loseStayers()
	if u.nodes[first] = unfilled; returnsEarly {
		u.nodes[u.seats[2]] = m.leaver
		u.run(patience)
	}
	m.waiveAll()
	m.expectNoConfirmedMiss()
	m.nodes[m.seats[2]] = m.leaver
	m.run(patience)
	m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1])
	m.seatLastCopy()
}

// The holder that is left out is up, and sees two holders with its writes. Those lose their disks before the newcomer is filled,
// and ask it while it still goes by their former word.
func TestWordOfALeftOutHolderIsAskedAgainAfterALaterWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	m, newcomer := halfMove{union: u, image: u.backup(0)}, u.charter.Outside(0)[1]
	u.put(theKey, newer)
	u.confirm()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == newcomer && is[*frame.SnapshotPart](f) })
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], newcomer}))
	u.run(patience)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Holding](f) })
	u.start(u.seats[0], m.image, 2)
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.run(patience)
	u.intercept = nil
	m.waiveAll()
	m.expectNoConfirmedMiss()
	m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1])
	m.seatLastCopy()
}

// Two disks are lost before the newcomer is filled, and the firms take longer than grace to sign. The holder that is left out runs from then on.
func TestGraceEndsNoWaitForAHolderThatCannotYetAnswer(t *testing.T) {
	t.Parallel()
	t.Run("it was down until then", func(t *testing.T) { signLate(t, true) })
	t.Run("it had seen its writes on those disks", func(t *testing.T) { signLate(t, false) })
}

func signLate(t *testing.T, wasDown bool) {
	u := paidUnion(t, 5, noMoves, briefGrace)
	m, newcomer := halfMove{union: u, leaver: u.node(2), image: u.backup(0)}, u.charter.Outside(0)[1]
	u.put(theKey, newer)
	u.confirm()
	if wasDown {
		u.switchOff(2)
	}
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == newcomer && is[*frame.SnapshotPart](f) })
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], newcomer}))
	u.run(patience)
	m.loseStayers()
	u.nodes[u.seats[2]] = m.leaver
	u.run(u.charter.Limits().Grace + patience)
	u.restartProcess(1, 3)
	m.waiveAll()
	m.expectNoConfirmedMiss()
	m.expectStoppedFor(m.seats[2], m.seats[0], m.seats[1])
	m.seatLastCopy()
}

// No disk is lost. A server that a waiver once named in vain is the arbiter in the end, and one that has handed over is switched off.
func TestServerWithNoSeatForgetsNobodysWordAtAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 8, noMoves)
	waive := func(seats ...charter.ID) { u.amend(u.newest().Waiver(0, [charter.Seats]charter.ID(seats))) }
	first, second, spares := u.seats[0], u.seats[1], u.charter.Outside(0)
	neverFilled := u.nodes[spares[2]]
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == spares[2] && is[*frame.Parcel](f) })
	waive(first, second, spares[2])
	waive(first, second, spares[0])
	u.intercept = nil
	u.run(3 * patience)
	waive(first, spares[1], spares[0])
	u.run(3 * patience)
	delete(u.nodes, second)
	waive(first, spares[1], spares[4])
	if u.run(3 * patience); slices.Contains(neverFilled.awaitedToHandOver(0), second) {
		t.Error("it waits again for a server that had handed over")
	}
}
