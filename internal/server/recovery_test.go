package server

import (
	"log/slog"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// expectRefused checks that a server with a charter file does not start on another's disk.
func (u *union) expectRefused(file *charter.Charter, id charter.ID, disk *storage.Memory) {
	u.t.Helper()
	_, err := NewNode(NodeConfig{
		Checker: chain.NewChecker(file), Key: chartertest.KeyOf(file, id), Disk: disk.Clone(), CacheBytes: 1 << 20, Host: u.host(id, 7), Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil || !strings.Contains(err.Error(), "belongs to server") {
		u.t.Fatalf("member %d is not refused the directory: %v", id, err)
	}
}

// expectRotation gives a seat's server a new key. That must be refused the old directory, and take the seat on an empty one.
func (u *union) expectRotation(seat replica.Seat) {
	u.t.Helper()
	old, stale := u.seats[seat], u.charter
	name := stale.Member(old).Name
	u.amend(chartertest.RotateKey(u.newest(), name))
	u.charter = u.newest()
	heir := u.charter.Named(name).ID
	u.keys = append(u.keys, chartertest.KeyOf(u.charter, heir))
	u.expectRefused(u.charter, heir, u.backup(seat))

	u.start(heir, storage.NewMemory(), 7)
	u.expectSeat(seat, heir)
	u.expectHealth()
	u.expectRefused(stale, old, u.backup(seat)) // with a file that knows of no rotation
}

// In seat 0 the old log would replay. The new key would then sign its entries when a witness asks, which convicts it.
func TestBugNewKeyOnAnOldDiskIsFramed(t *testing.T) {
	t.Parallel()
	newUnion(t, longRetention).expectRotation(0)
}

// In the other seats such a server would run until its first shard has moved to it, and never start again.
func TestBugNewKeyOnAnOldDiskStopsOnceItHasASeat(t *testing.T) {
	t.Parallel()
	newUnion(t, longRetention).expectRotation(1)
}

func TestNewKeyIsRefusedTheDirectoryOfAFounderThatNeverRan(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds)
	name := u.charter.Member(u.seats[0]).Name
	rotated := chartertest.Amended(u.charter, chartertest.RotateKey(u.charter, name))
	u.expectRefused(rotated, rotated.Named(name).ID, u.founderDisk(u.seats[0]))
}

// An amendment is signed, tried on one machine and dropped. Its replacement gives the server another number.
func TestDirectoryIsRefusedUnderAnotherMemberNumber(t *testing.T) {
	t.Parallel()
	u, fifth := bootUnion(t, longRetention, firstSeeds), chartertest.AddServer("fifth", "f1")
	dropped, kept := chartertest.Amended(u.charter, fifth), chartertest.Amended(u.charter, chartertest.AddServer("sixth", "f2"), fifth)
	disk := storage.NewMemory()
	u.must(claimDisk(disk, dropped, dropped.Named("fifth").ID))
	u.must(storage.CommitAndSync(disk))
	u.expectRefused(kept, kept.Named("fifth").ID, disk)
}
