package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A diskCopy is what `ledgerwatch backup` makes of a server.
type diskCopy struct {
	manifest *backup.Manifest
	disk     *storage.Memory
}

func diskClock(u *union) time.Time { return time.Unix(1e9, 0).Add(u.now).UTC() }

// diskTakeCopy has a running server give a copy, with the manifest that it would send.
func diskTakeCopy(u *union, id charter.ID) (c diskCopy) {
	u.t.Helper()
	n, asks := u.nodes[id], make(chan func(backup.Snapshot), 1)
	n.Backups = asks
	asks <- func(s backup.Snapshot) {
		defer s.View.Close()
		c.disk = n.Disk.(*storage.Memory).Clone()
		c.manifest = &backup.Manifest{Union: s.Charter.Union().String(), Server: s.Charter.Member(id).Name, Time: diskClock(u), Rules: s.Charter.Rules(), Shards: s.Shards}
	}
	u.await(promised, "the copy is taken", func() bool { return c.disk != nil })
	return c
}

// diskWideUnion has so many firms, all running, and a confirmed write of the truth.
func diskWideUnion(t *testing.T, firms int) (u *union, spares []charter.ID) {
	u = bootUnionOf(t, firms, longRetention, firstSeeds)
	for _, id := range u.charter.Servers() {
		if !slices.Contains(u.seats[:], id) {
			spares = append(spares, id)
		}
		if u.nodes[id] == nil {
			u.start(id, storage.NewMemory(), firstBoot)
		}
	}
	u.put(theKey, truth)
	u.confirm()
	u.run(patience)
	return u, spares
}

// diskStart starts a server, unless it refuses the disk.
func diskStart(u *union, id charter.ID, disk storage.Disk, seed uint64) error {
	u.checkers[id] = chain.NewChecker(u.charter)
	n, err := NewNode(NodeConfig{
		Checker: u.checkers[id], Key: u.keys[id], Disk: disk, CacheBytes: 1 << 20, Host: u.host(id, seed), Logger: slog.New(slog.DiscardHandler),
		Usage: func() (time.Duration, transport.Tally) { return 0, transport.Tally{} },
	})
	if err == nil {
		u.nodes[id] = n
	}
	return err
}

// diskRestore follows "Restoring" in docs/operate/changing.md. Each server starts on its sound disk if it has one
// and accepts it, or else on its copy, or else on an empty disk.
func diskRestore(u *union, changes []charter.Change, sound, copies map[charter.ID]*storage.Memory) {
	clear(u.nodes)
	u.charter = chartertest.Amended(u.newest(), changes...)
	u.seats = u.charter.Seats(0)
	for _, id := range u.charter.Servers() {
		if sound[id] == nil || diskStart(u, id, sound[id], 9) != nil {
			u.start(id, cmp.Or(copies[id], storage.NewMemory()), 9)
		}
	}
	u.startClient(9)
	u.run(patience)
}

// diskExpectKept demands the write that was confirmed before the time which the restore names.
func diskExpectKept(u *union) {
	u.t.Helper()
	if read := u.get(); string(read.Value) != truth {
		u.t.Fatalf("the restore promised all that was written before %s, but a write that was confirmed before that is gone (found: %t)\n%s",
			u.charter.RestoredTo().Format(time.RFC3339), read.Found, u)
	}
}

// A firm that has no seat in the shard sends a backup.json which says that it has, beside two servers that never had one.
func TestBugOneFirmsManifestMakesARestoreEmptyTheShard(t *testing.T) {
	t.Parallel()
	u, spares := diskWideUnion(t, 6)
	var manifests []*backup.Manifest
	disks := map[charter.ID]*storage.Memory{}
	for _, id := range u.charter.Servers() {
		c := diskTakeCopy(u, id)
		if id == spares[0] {
			c.manifest.Time, c.manifest.Shards = diskClock(u).Add(time.Minute), []backup.Shard{{Seats: [charter.Seats]charter.ID(spares)}}
		}
		manifests, disks[id] = append(manifests, c.manifest), c.disk
	}
	changes, err := backup.Restoring(u.newest(), manifests)
	if err != nil {
		t.Log("the false manifest is refused:", err)
		return
	}
	diskRestore(u, changes, nil, disks)
	diskExpectKept(u)
}

// Two seats move after the copies are taken. The servers that left have sound disks, and keep them, as step 1 says.
func TestBugRestoreCountsOnCopiesThatSoundDisksReplace(t *testing.T) {
	knownbug.Open(t, "L3", "refused, not the leader")
	t.Parallel()
	u, _ := diskWideUnion(t, 6)
	var manifests []*backup.Manifest
	copies := map[charter.ID]*storage.Memory{}
	for _, id := range u.seats[:2] {
		c := diskTakeCopy(u, id)
		manifests, copies[id] = append(manifests, c.manifest), c.disk
	}
	for seat := range replica.Seat(2) {
		leaver := u.seats[seat]
		u.retire(charter.DrainServer, seat)
		u.await(5*promised, fmt.Sprint("seat ", seat, " has moved"), func() bool { return u.nodes[leaver].charter().Retired(leaver) })
		u.run(promised)
		u.seats = u.nodes[leaver].charter().Seats(0)
	}
	u.expectTruth()
	changes, err := backup.Restoring(u.newest(), manifests)
	if err != nil {
		t.Log("the copies are refused:", err)
		return
	}
	sound := map[charter.ID]*storage.Memory{} // the shard's three holders have lost theirs
	for _, id := range u.charter.Servers() {
		if !slices.Contains(u.seats[:], id) {
			sound[id] = u.nodes[id].Disk.(*storage.Memory).Clone()
		}
	}
	diskRestore(u, changes, sound, copies)
	diskExpectKept(u)
}

// diskRotateInPlace rotates the key of a seat's server, and starts it with the new key on the directory that it had.
// It returns 0 if the server refuses that directory, as it does any other server's.
func diskRotateInPlace(u *union, seat replica.Seat) (successor charter.ID) {
	name := u.charter.Member(u.seats[seat]).Name
	u.amend(chartertest.RotateKey(u.newest(), name))
	u.charter, successor = u.newest(), u.newest().Named(name).ID
	u.keys = append(u.keys, chartertest.KeyOf(u.charter, successor))
	if err := diskStart(u, successor, u.stop(seat), 2); err != nil {
		u.t.Log("the directory is refused:", err)
		return 0
	}
	return successor
}

// The directory is accepted, and the server stops for good as soon as a seat has moved to it.
func TestBugRotatedKeyOnItsOldDirectoryStopsOnceSeated(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	if successor := diskRotateInPlace(u, 1); successor != 0 {
		u.expectSeat(1, successor)
		u.expectHealth()
	}
}

// In seat 0 the old log replays, so the new key goes on from it, and signs its entries when a witness asks.
func TestBugRotatedKeyOnItsOldDirectoryIsFramed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.run(time.Second)
	old := u.stream(0)
	start := u.shard(0).log.Checkpoints[0]
	_, end, _ := u.shard(0).log.SegmentAt(3)
	entries, _, err := storage.ReadSegment(u.node(0).Disk, 0, start, end.Position) // any member may audit them
	u.must(err)
	successor := diskRotateInPlace(u, 0)
	if successor == 0 {
		return
	}
	u.expectSeat(0, successor)

	var signed *chain.Authenticator
	u.rogue(1)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		answer, ok := f.(*frame.Backfill)
		if ok = ok && from == successor && answer.From == 3; ok {
			signed = &answer.End
		}
		return ok
	})
	u.deliver(u.seats[1], successor, &frame.BackfillAsk{FeedAsk: frame.FeedAsk{Stream: chain.StreamOf(successor, 0, old), From: 3}})
	if u.run(time.Second); signed == nil {
		return
	}
	file := evidence.File(u.node(1).charter(), &evidence.Segment{Prev: start.Prev, Entries: entries, End: *signed})
	if v, err := evidence.Judge(u.charter, file, nil); err == nil && v.Guilt != nil {
		t.Fatalf("the verifier convicts the honest server %s: it signed %s, and the rules required %s", u.charter.Member(v.Server).Name, v.Guilt.Signed, v.Guilt.Required)
	}
}
