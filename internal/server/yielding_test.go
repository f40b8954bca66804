package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Logs that could take the place of a confirmed write under a waiver. Seat 0 is the rogue.

// The rogue starts from a side branch, and the others from copies that were taken after the write was confirmed.
func TestRestoreLetsNoForkUndoAWriteThatACopyHas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		oneCopy bool
		spoil   func(*frame.Strides)
	}{
		"two copies":             {false, func(*frame.Strides) {}},
		"one copy, and no steps": {true, func(f *frame.Strides) { f.Strides = nil }},
		"one copy, and forged steps": {true, func(f *frame.Strides) {
			for _, stride := range f.Strides {
				clear(stride[:len(stride)/2])
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, fork := sideBranch(t, true)
			u.observe(func(from, _ charter.ID, f frame.Frame) {
				if strides, ok := f.(*frame.Strides); ok && from == u.seats[0] {
					c.spoil(strides)
				}
			})
			third := u.backup(2)
			if c.oneCopy {
				third = storage.NewMemory()
			}
			u.restoreSeats(fork.(*storage.Memory), u.backup(1), third)
			u.offerOnlySkips()
			u.ignoreReminders(0)
			u.await(promised, "the rogue has joined", func() bool { return !u.view(0).Waiting })
			u.expectNoRead()
			u.switchOff(0)
			u.reseatWithoutRogue()
			u.expectValue("confirmed")
		})
	}
}

// copyOfALostBranch has the rogue commit a side branch with seat 2, of which a backup is taken. That seat loses its disk, is refilled,
// and helps to confirm a write. The rogue then goes away, and seat 2 is started on the backup.
func copyOfALostBranch(t *testing.T) (u *union, rogues storage.Disk) {
	u = newUnion(t, longRetention)
	w := u.branchOffWithSeat2()
	u.raiseTerm(w, 5)
	old := u.markedCopy(2)
	u.twins, u.intercept = nil, nil
	u.loseDisk(2, storage.NewMemory(), 8)
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(0)
	u.start(u.seats[2], old, 9)
	if u.run(promised); !u.needsWaiver(2) || u.view(2).Term <= u.view(1).Term {
		t.Fatalf("no status asks for a waiver, or the backup could not win, so the test shows nothing\n%s", u)
	}
	return u, w.Disk
}

func TestHonestCopyOfALostBranchUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, waive := range map[string]func(*union, storage.Disk){
		"the rogue is replaced": func(u *union, _ storage.Disk) { u.reseatWithoutRogue() },
		"the rogue comes back": func(u *union, disk storage.Disk) {
			u.amend(u.newest().Waiver(0, u.seats))
			u.start(u.seats[0], disk, 11)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, rogues := copyOfALostBranch(t)
			waive(u, rogues)
			u.expectNoRead()
			u.losePower(1, 12)
			u.amend(u.newest().Waiver(0, u.seats))
			if u.expectNoRead(); u.shard(1).stallCause() != frame.LogsDiffer {
				t.Errorf("the status gives the cause %v\n%s", u.shard(1).stallCause(), u)
			}
			u.start(u.seats[2], storage.NewMemory(), 13)
			u.expectValue(newer)
		})
	}
}

// waiveAsStatusSays signs the waiver that a gateway names beside a proof against seat 0. It replaces seat 2 if seat 1 has found that to have an old branch.
func (u *union) waiveAsStatusSays() {
	u.t.Helper()
	sound, old := u.node(1).Status(0).Stalls[0], u.node(2).Status(0).Stalls[0]
	if sound.OldBranch != u.seats[2] || sound.Damaged || !old.Damaged || old.Cause != frame.EntriesLost {
		u.reseatWithoutRogue()
		return
	}
	u.must(u.session.Learn(u.node(1).charter()))
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.outside()}))
}

func TestFirstWaiverServesBesideACopyOfALostBranch(t *testing.T) {
	t.Parallel()
	u, _ := copyOfALostBranch(t)
	u.waiveAsStatusSays()
	u.run(promised)
	u.expectValue(newer)
}

// Seat 1 is started on a backup too. For all that anyone can tell, that is the one of a lost branch.
func TestFirstWaiverServesBesideCopiesOfTwoBranches(t *testing.T) {
	knownbug.Open(t, "H94", "waiting for a join grant")
	t.Parallel()
	u, _ := copyOfALostBranch(t)
	u.start(u.seats[1], u.markedCopy(1), 10)
	u.run(promised)
	u.waiveAsStatusSays()
	u.run(promised)
	u.expectValue(newer)
}

// Seat 2's old disk has all that seat 1 has, and more, so it must keep its seat.
func TestOldDiskThatIsAheadIsNoOldBranch(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put(theKey, truth)
	u.confirm()
	u.cutOff(1)
	u.put(theKey, newer)
	u.run(patience)
	u.rogue(0)
	stream, signer := u.shard(0).stream(), u.node(0).signer
	trail := func(digest byte) evidence.Trail {
		return evidence.TrailOf(signer.Authenticate(stream, 1, wire.Hash{}, wire.Hash{digest}))
	}
	u.switchOff(0)
	u.intercept = nil
	u.start(u.seats[2], u.markedCopy(2), 9)
	u.node(1).disputes.Accuse(&evidence.Fork{A: trail(1), B: trail(2)})
	u.run(promised)
	if stall := u.node(1).Status(0).Stalls[0]; stall.OldBranch != 0 || u.shard(1).peerAt(2).versions.top.Revision == 0 {
		t.Fatalf("seat 1 says %+v, or has compared nothing\n%s", stall, u)
	}
	u.waiveAsStatusSays()
	u.expectValue(newer)
}

// With four servers, only the rogue is left to take the seat.
func TestWaiverThatReplacesAnOldBranchEndsTheWait(t *testing.T) {
	t.Parallel()
	u, _ := copyOfALostBranch(t)
	rogue := u.seats[0]
	u.reseatWithoutRogue()
	u.run(patience)
	for seat, want := range [...]charter.ID{1: u.seats[2], 2: 0} {
		if stalls := u.node(replica.Seat(seat)).Status(0).Stalls; len(stalls) != 1 || !stalls[0].Waived || stalls[0].OldBranch != want {
			t.Fatalf("seat %d says %+v", seat, stalls)
		}
	}
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], rogue}))
	u.expectValue(newer)
}

// Here the copy could not win, as its term is behind. But it would follow the rogue, whose disk has more of that branch.
// All that could prove the fork has been dropped.
func TestHonestCopyOfALostBranchHelpsNoRogueToGoOnWithIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	w := u.branchOffWithSeat2()
	for range 200 { // each adds an entry
		w.shard().logEvent(replica.Checkpoint, 0)
		u.step()
	}
	old, term, copied := u.markedCopy(2), u.view(2).Term, w.shard().log.Head.Position
	u.raiseTerm(w, 20)
	for range 4 * copied { // so that its chain seems to go on from the true one
		w.shard().logEvent(replica.Install, 0)
	}
	shown := u.certifyInNewStream(w.shard())
	u.twins, u.intercept = nil, nil
	u.loseDisk(2, storage.NewMemory(), 8)
	u.reelect(u.shard(0))
	u.put(theKey, newer)
	u.confirm()
	u.lengthen(func() bool { return u.head(0).Position > 2*copied })
	for range 2 {
		u.awaitDropped(0)
		u.run(4 * shortRetention)
	}
	if v := u.view(1); v.Term <= term || v.Term >= w.shard().replica.Term() || v.Commit > 200 {
		t.Fatalf("the test shows nothing\n%s", u)
	}
	u.switchOff(0)
	u.switchOff(2)
	u.amend(u.newest().Waiver(0, u.seats))
	u.start(u.seats[2], old, 9)
	u.startFrom(w.Disk, shown)
	u.offerOnlySkips()
	u.ignoreReminders(0)
	u.run(promised)
	u.startClient(10)
	if u.expectNoRead(); u.exposed(0, 1) {
		t.Fatal("the fork is proven, so the test shows nothing")
	}
	u.switchOff(0)
	u.start(u.seats[2], storage.NewMemory(), 13)
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// branchOffWithSeat2 returns a twin of the rogue's, which only seat 2 sees. That sees nobody else.
func (u *union) branchOffWithSeat2() *twin {
	w, helper := u.mirror(), u.seats[2]
	u.confirm()
	u.face(w, helper)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from != u.seats[0] && to != u.seats[0] && (from == helper || to == helper)
	})
	return w
}

func (u *union) raiseTerm(w *twin, elections int) {
	for range elections {
		u.reelect(w.shard())
		u.run(time.Second)
	}
}
