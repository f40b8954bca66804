package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// What a waiver does to receipts that wait, and to writes that are confirmed.

// Seats 0 and 1 answer a write and a read while seat 2 is cut off. Seat 0 then dies for good, and a waiver gives its seat away.
func TestReceiptsOfADeadSignerAreSettledAfterAWaiver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		disk func(old, present *storage.Memory) *storage.Memory // on which seat 1 starts
		want string
	}{
		"the write survives":        {func(_, present *storage.Memory) *storage.Memory { return present }, newer},
		"the other disk is old":     {func(old, _ *storage.Memory) *storage.Memory { return old }, paid},
		"the other disk is no more": {func(_, _ *storage.Memory) *storage.Memory { return storage.NewMemory() }, paid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 4, noMoves)
			old := u.backup(1)
			u.cutOff(2)
			results := [...]*session.Result{u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)}), u.get()}
			u.switchOff(0)
			u.start(u.seats[1], c.disk(old, u.backup(1)), 7)
			dead := u.seats[0]
			u.intercept, u.seats[0] = nil, u.outside()
			u.amend(u.newest().Waiver(0, u.seats))
			if name == "the other disk is no more" { // only the dead one could know of a move that seat 1 has forgotten
				u.run(2 * patience)
				u.expectAwaitedArbiters(2, dead)
				u.sayNoMoveFor(dead)
			}
			u.awaitVerdicts()
			u.expectValue(c.want)
			for _, result := range results {
				if _, confirmed := u.session.Confirmation(result); confirmed != (c.want == newer) {
					t.Errorf("the shard has %q, and a result with %q is confirmed: %t", c.want, newer, confirmed)
				}
			}
		})
	}
}

// lendFollowers restarts the honest seats of a union that is a copy of another, so that they sign nothing at odds with their
// originals. It is a short cut to acknowledgements for a fork: undoing_test.go has ways to get those from the originals.
func (u *union) lendFollowers() {
	u.losePower(1, 21)
	u.losePower(2, 22)
	u.await(promised, "the rogue leads them", func() bool { return u.view(0).Lead == 0 && u.view(1).CaughtUp && u.view(2).CaughtUp })
}

// sideBranch returns a union in which a write is confirmed, and a disk of the rogue's with another branch of its stream, whose log is
// longer and which only the outside witness has signed. That log may be committed.
func sideBranch(t *testing.T, committed bool) (u *union, fork storage.Disk) {
	u = rogueUnion(t)
	return u, u.partFrom(rogueUnion(t), committed)
}

// partFrom is sideBranch for two unions that have so far run alike.
func (u *union) partFrom(far *union, committed bool) (fork storage.Disk) {
	u.switchOffOutsider()
	u.put(theKey, "confirmed")
	u.confirm()
	if committed {
		far.lendFollowers()
	}
	if far.switchOff(1); !committed {
		far.switchOff(2)
	}
	for range 3000 {
		far.shard(0).logEvent(replica.Install, 0)
	}
	for range 2 * replica.RootEvery {
		far.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
		far.step()
	}
	far.switchOff(2)
	far.signSideBranch()
	if got := far.view(0).Commit > u.view(1).Commit; got != committed {
		u.t.Fatalf("the side branch is committed: %t", got)
	}
	u.switchOff(0)
	return far.node(0).Disk
}

// rogueUnion is the same each time, so two of them are two futures of one union.
func rogueUnion(t *testing.T) *union {
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.readOften(3)
	u.rogue(0)
	return u
}

// signSideBranch has the outside witness sign all of the rogue's log.
func (u *union) signSideBranch() {
	s, end := u.shard(0), u.head(0).Position
	s.logEvent(replica.Checkpoint, 0)
	u.await(20*shortRetention, "the outside witness has signed the side branch", func() bool {
		return slices.ContainsFunc(s.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > end })
	})
}

// returnWithFork has seat 2 lose its disk, and the rogue start from its fork under a waiver that seats it.
func (u *union) returnWithFork(fork storage.Disk) {
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.amend(u.newest().Waiver(0, u.seats))
	u.start(u.seats[0], fork, 8)
	u.offerOnlySkips()
	u.ignoreReminders(0)
	u.await(promised, "the rogue has joined", func() bool { return !u.view(0).Waiting })
	u.run(promised)
	u.startClient(9)
}

func TestWaiverElectsNoForkOverAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u, fork := sideBranch(t, false)
	u.returnWithFork(fork)
	u.expectValue("confirmed")
}

func TestWaiverLetsNoCommittedForkUndoAConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, hides := range map[string]bool{"it shows its strides": false, "it says that it has none": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, fork := sideBranch(t, true)
			u.observe(func(from, _ charter.ID, f frame.Frame) {
				if strides, ok := f.(*frame.Strides); ok && hides && from == u.seats[0] {
					strides.Strides = nil
				}
			})
			u.returnWithFork(fork)
			u.expectNoRead()
			if first, second := u.shard(1).stallCause(), u.shard(2).stallCause(); first != frame.LogsDiffer || second != frame.LogsDiffer {
				t.Errorf("the statuses give the causes %v and %v\n%s", first, second, u)
			}
			u.switchOff(0)
			u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
			u.reseatWithoutRogue()
			u.expectValue("confirmed")
		})
	}
}

// The rogue's seat has moved, and a write has been confirmed since. It says that it has kept a copy, so a waiver gives it an empty seat.
func TestFormerHolderThatClaimsAnEmptySeatUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u, far := paidUnion(t, 5, soonAbsent), paidUnion(t, 5, soonAbsent)
	rogue := u.seats[0]
	u.rogues[rogue], far.rogues[rogue] = true, true
	u.switchOff(0)
	u.awaitSettled(func(r charter.Roster) bool { return r.Number == 1 })
	u.put(theKey, newer)
	u.confirm()
	far.lendFollowers()
	for far.view(0).Term <= u.view(1).Term || !far.view(0).CaughtUp {
		far.reelect(far.shard(0))
		far.run(time.Second)
	}
	far.writeMuch()
	far.run(patience)
	honest := u.seats[0]
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.seats = [...]charter.ID{rogue, honest, u.seats[2]}
	u.amend(u.newest().Waiver(0, u.seats))
	u.start(rogue, far.node(0).Disk, 8)
	u.ignoreReminders(0)
	u.neverGiveWay()
	u.keep(promised, "the rogue is kept out", func() bool { return u.view(0).Waiting })
	u.startClient(9)
	u.expectNoRead()
	u.switchOff(0)
	u.everyMoment, u.intercept = nil, nil
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// neverGiveWay has seat 0 act on every message, and stand for election, though its log is from before a move.
func (u *union) neverGiveWay() {
	u.campaignEagerly()
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if to == u.seats[0] && is[*frame.Parcel](f) && u.shard(0).heldBy(from) {
			p := u.received(from, to, f)
			for i, item := range p.Items {
				if item.Input != nil {
					item.Input.Verified = true
					u.shard(0).stepWith(item.Input, alone(evidence.SenderOf(p.Seal.Authenticator(i))), item.Values)
				}
			}
		}
		return to == u.seats[0] && is[*frame.Holding](f)
	})
	u.every(time.Second, func() { u.shard(0).logEvent(replica.Rejoin, 1); u.shard(0).logEvent(replica.Rejoin, 2) })
}
