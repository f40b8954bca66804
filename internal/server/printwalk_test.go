package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// journal/bug-h79-restore-with-no-attestation.md

// fillLogBefore has the leader add empty entries, so that the next write gets an index.
func (u *union) fillLogBefore(index uint64) {
	for ; u.view(0).Last+1 < index; u.step() {
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
}

// commitsAroundARoot are where a copy may end: in the first row of prints, with it, and in the second.
var commitsAroundARoot = map[string]uint64{"before a root": replica.RootEvery - 1, "at it": replica.RootEvery, "after it": replica.RootEvery + 1}

// Neither versions nor attestations get through, and the rows come one at a time.
func TestOldCopyGivesWayToALogWhosePrintsPassThroughItsOwn(t *testing.T) {
	t.Parallel()
	for name, commit := range commitsAroundARoot {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.switchOffOutsider()
			u.fillLogBefore(commit)
			u.put(theKey, "older")
			u.confirm()
			old := u.backup(1)
			u.put(theKey, newer)
			u.writeMuch()
			u.await(promised, "the strides are dropped", func() bool { return u.shard(0).stride(2*replica.RootEvery) == nil })
			u.restoreSeats(u.backup(0), old, storage.NewMemory())
			if got := u.view(1).Commit; got != commit {
				t.Fatalf("the copy has committed %d entries", got)
			}
			u.hideAttestations()
			loseAll[*frame.Versions](u)
			u.observe(func(_, _ charter.ID, f frame.Frame) {
				if page, ok := f.(*frame.Prints); ok {
					page.Rows = page.Rows[:min(1, len(page.Rows))]
				}
			})
			u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
			u.expectValue(newer)
		})
	}
}

// The rogue is restored from a fork that differs only from the copy's last entry on, and says that it has no strides.
// It sends the true log's rows around those of its own.
func TestPrintsLetNoForkUndoAConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, commit := range commitsAroundARoot {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, far := rogueUnion(t), rogueUnion(t)
			u.fillLogBefore(commit)
			far.fillLogBefore(commit)
			fork := u.partFrom(far, true)
			trueRows, err := storage.PrintRows(u.node(1).Disk, 0, replica.RootEvery, 0, 1)
			u.must(err)
			u.restoreSeats(fork.(*storage.Memory), u.backup(1), storage.NewMemory())
			u.observe(func(_, _ charter.ID, f frame.Frame) {
				switch f := f.(type) {
				case *frame.Strides:
					f.Strides = nil
				case *frame.Prints:
					f.Rows = slices.Concat(trueRows, f.Rows, trueRows)
				}
			})
			u.offerOnlySkips()
			u.ignoreReminders(0)
			u.await(promised, "the copy has followed the fork's prints back", func() bool {
				w := &u.shard(1).descent.prints
				return w.last != nil && w.at.End == w.goal.Root()
			})
			u.keep(10*time.Second, "it keeps its log", func() bool { return u.view(1).Commit == commit })
			u.expectNoRead()
			u.switchOff(0)
			u.intercept = nil
			u.reseatWithoutRogue()
			u.expectValue("confirmed")
		})
	}
}

// The newest copy was taken in the middle of a refill. All that it can show, a rogue could show of a fork.
func TestRestoreServesFromADiskThatCanShowNothing(t *testing.T) {
	knownbug.Open(t, "H79", "in vain until seat 1 is refilled")
	t.Parallel()
	u, _ := restoreBesideAGap(t)
	u.showOnlyVersions()
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
}
