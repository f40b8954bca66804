package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// startOnAbandonedRestore has the firms sign a restore, and not use it. The three holders go down in turn, and their successors confirm a write.
// The holders then return. The first has whatever a member with some key takes from the file with the restore.
// If that is a server, it runs in the directory dir.
func startOnAbandonedRestore(t *testing.T, dir string, keyOf func(*union) *keys.Private) {
	u := paidUnion(t, 7, movesSoon)
	restored := chartertest.Amended(u.charter, charter.Change{Kind: charter.Restore, Term: time.Unix(1e9, 0).UTC().Format(time.RFC3339)})
	file, home := restored.Draft(), u.seats
	file.Unpublished = 1
	var disks [charter.Seats]*storage.Memory
	for seat := range replica.Seat(charter.Seats) {
		disks[seat] = u.stop(seat)
		stayer := u.node((seat + 1) % charter.Seats)
		u.await(promised, "the seat has moved", func() bool { return stayer.charter().Seats(0)[seat] != home[seat] })
		u.seats = stayer.charter().Seats(0)
		u.run(2 * patience)
	}
	u.put(theKey, newer)
	u.confirm()
	cfg := Config{Charter: client.StartingCharter(file, restored, keyOf(u)), Dir: dir}
	if restored.Owner(keyOf(u)).Server {
		cfg.Restores = []*charter.Charter{restored}
	}
	start, _, err := cfg.chooseCharter(disks[0])
	u.must(err)
	u.checkers[home[0]] = chain.NewChecker(start)
	u.nodes[home[0]] = u.newNode(home[0], disks[0], 2)
	u.start(home[1], disks[1], 2)
	u.start(home[2], disks[2], 2)
	u.run(2 * patience)
	u.expectNoConfirmedMiss()
}

func TestClientThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	startOnAbandonedRestore(t, t.TempDir(), func(u *union) *keys.Private { return u.keys[u.client] })
}

func firstHoldersKey(u *union) *keys.Private { return u.keys[u.charter.Home(0)[0]] }

func TestServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	startOnAbandonedRestore(t, t.TempDir(), firstHoldersKey)
}

func TestPreparedServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L197", "a confirmed read misses a confirmed write")
	t.Parallel()
	dir := t.TempDir()
	if err := backup.MarkDescribed(dir); err != nil {
		t.Fatal(err)
	}
	startOnAbandonedRestore(t, dir, firstHoldersKey)
}

func TestDiskDecidesWhichUnpublishedRestoreIsTaken(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	restore := func(c *charter.Charter, to string) *charter.Charter {
		return chartertest.Amended(c, charter.Change{Kind: charter.Restore, Term: to + "-01-01T00:00:00Z"})
	}
	founded := u.charter
	first, rival := restore(founded, "2001"), restore(founded, "2002")
	second := restore(first, "2003")
	expect := func(name string, disk storage.Reader, want *charter.Charter, restores ...*charter.Charter) {
		t.Helper()
		cfg := Config{Charter: founded, Restores: restores, Dir: t.TempDir()}
		if got, leftOut, err := cfg.chooseCharter(disk); err != nil || got != want || (leftOut == nil) != (want == restores[len(restores)-1]) {
			t.Errorf("%s starts with version %d, not %d, and leaves one out: %t (%v)", name, got.Version(), want.Version(), leftOut != nil, err)
		}
	}
	expect("an empty disk", storage.NewMemory(), founded, first)
	expect("a disk in use", u.backup(0), founded, first)
	copied := u.markedCopy(0)
	expect("a backup", copied, second, first, second)

	u.charter = first
	u.start(u.seats[0], copied, 9)
	u.run(promised)
	for name, disk := range map[string]storage.Reader{"a restored backup": u.backup(0), "a disk that has heard of the restore": u.backup(1)} {
		expect(name, disk, first, first)
		expect(name+", given a later one too,", disk, first, first, second)
		expect(name+", given another of that number,", disk, founded, rival)
	}
}
