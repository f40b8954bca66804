package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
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
	w, helper := u.mirror(), u.seats[2]
	u.confirm()
	u.face(w, helper)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return min(from, to) != u.seats[0] && (from == helper || to == helper)
	})
	for range 5 {
		u.reelect(w.shard())
		u.run(time.Second)
	}
	old := u.markedCopy(2)
	u.twins, u.intercept = nil, nil
	u.loseDisk(2, storage.NewMemory(), 8)
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(0)
	u.start(helper, old, 9)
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
