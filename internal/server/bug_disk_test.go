package server

import (
	"cmp"
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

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
