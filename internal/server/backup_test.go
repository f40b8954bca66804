package server

import (
	"log/slog"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// confirmedUnion moves no seat. Its truth is confirmed, and under a root.
func confirmedUnion(t *testing.T) *union {
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.writeMuch()
	u.confirm()
	return u
}

// takeBackup is `ledgerwatch backup`.
func (u *union) takeBackup(seat replica.Seat) storage.Disk {
	n, dir, quiet := u.node(seat), u.t.TempDir(), slog.New(slog.DiscardHandler)
	snapshot, to := backup.Snapshot{View: u.backup(seat).View(), Charter: n.charter()}, filepath.Join(u.t.TempDir(), "copy")
	go backup.Serve(u.t.Context(), dir, n.charter().Member(n.signer.Member).Name, func() (backup.Snapshot, bool) { return snapshot, true }, quiet)
	_, err := backup.Take(u.t.Context(), dir, to, 1<<30)
	u.must(err)
	disk, err := storage.OpenDisk(to, storage.Options{Logger: quiet})
	u.must(err)
	u.t.Cleanup(func() { _ = disk.Close() })
	return disk
}

// What `ledgerwatch backup` has made is known to be old. A server that starts on it must not take it for the disk that it stopped with.
func TestBugCopiesAreTakenForCurrentDisks(t *testing.T) {
	t.Run("three copies", func(t *testing.T) {
		t.Parallel()
		u := confirmedUnion(t)
		u.run(patience)
		disks := [...]storage.Disk{u.takeBackup(0), u.takeBackup(1), u.takeBackup(2)}
		u.put(theKey, newer)
		u.confirm()
		for seat, id := range u.seats {
			u.start(id, disks[seat], 7)
		}
		u.startClient(8)
		u.expectNoRead()
		if waits := u.node(0).Status(0).Waits; len(waits) == 0 || !waits[0].Lost {
			t.Errorf("the status asks for no waiver: %v", waits)
		}
		u.amend(u.newest().Waiver(0, u.seats))
		u.expectHealth()
	})
	t.Run("a copy and an empty disk, while the third was away", func(t *testing.T) {
		t.Parallel()
		u := confirmedUnion(t)
		u.cutOff(2)
		u.run(patience)
		disk := u.takeBackup(0)
		u.put(theKey, newer)
		u.start(u.seats[0], disk, 7)
		u.start(u.seats[1], storage.NewMemory(), 7)
		u.intercept = nil
		u.startClient(8)
		u.expectNoRead()
	})
}

// markedCopy is takeBackup in memory.
func (u *union) markedCopy(seat replica.Seat) *storage.Memory {
	disk := u.backup(seat)
	u.must(storage.MarkBackup(disk))
	return disk
}

func TestBackupMarkOutlastsRestartsAndAWaiverThatTheCopyKnows(t *testing.T) {
	t.Parallel()
	u := confirmedUnion(t)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectHealth()
	disks := [...]*storage.Memory{u.markedCopy(0), u.markedCopy(1), u.markedCopy(2)}
	u.put(theKey, newer)
	for seat, id := range u.seats {
		u.start(id, disks[seat], 7)
	}
	u.run(patience)
	for seat := range replica.NoSeat {
		u.losePower(seat, 8)
	}
	u.startClient(8)
	u.expectNoRead()
}

// expectBackupRefilled starts seat 1 on a backup of an idle shard, so that no peer has a signature which it lacks.
func expectBackupRefilled(t *testing.T, crashed ...replica.Seat) {
	t.Parallel()
	u := confirmedUnion(t)
	u.run(promised)
	u.start(u.seats[1], u.markedCopy(1), 7)
	for _, seat := range crashed {
		u.losePower(seat, 8)
	}
	u.expectHealth()
	if u.losePower(1, 9); u.shard(1).isUnvouchedBackup() {
		t.Error("the mark has outlived the refill")
	}
}

func TestOneBackupIsRefilledWithNoWaiver(t *testing.T) { expectBackupRefilled(t) }

func TestOneBackupIsRefilledAfterAPowerCut(t *testing.T) { expectBackupRefilled(t, 0, 2) }

// With four firms the next arbiter is the holder that has died, so a successor that seemed to have lost data would wait for it.
func TestFormerHolderOnABackupReplacesADeadHolderAndConfirms(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, movesSoon)
	former, away := u.outside(), u.node(2)
	u.switchOff(2)
	u.awaitMove(0)
	u.nodes[u.seats[2]] = away
	u.await(promised, "the stand-in has given the shard back", func() bool {
		s := u.nodes[former].byShard[0]
		return !s.seated && !s.hasCopy()
	})
	u.run(patience)
	u.start(former, u.asBackup(u.nodes[former].Disk.(*storage.Memory).Clone()), 7)
	u.run(patience)
	u.switchOff(1)
	u.await(promised, "it is seated again", func() bool { return u.nodes[former].byShard[0].seated })
	u.run(patience)
	u.put(theKey, newer)
	u.confirm()
}

// It may be the only disk that survives, since its server was down.
func TestManifestListsTheCopyOfAServerWhoseSeatHasMoved(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, movesSoon)
	leaver, disk := u.seats[2], u.stop(2)
	u.awaitMove(1)
	u.charter = u.node(1).charter()
	clear(u.nodes)
	u.start(leaver, disk, 2)
	var got backup.Snapshot
	asks := make(chan func(backup.Snapshot), 1)
	asks <- func(s backup.Snapshot) { got = s }
	u.nodes[leaver].Backups = asks
	u.nodes[leaver].giveSnapshot()
	defer got.View.Close()
	if want := (backup.Shard{Seats: u.charter.Home(0), Leaderless: true}); len(got.Shards) != 1 || got.Shards[0] != want {
		t.Errorf("it lists %+v, and not %+v", got.Shards, want)
	}
}
