package server

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// emptiedUnion has had a confirmed write, and its three holders have then started on empty disks.
func emptiedUnion(t *testing.T) *union {
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	for _, id := range u.seats {
		u.start(id, storage.NewMemory(), 7)
	}
	u.run(patience)
	return u
}

// markLost stops a seat's server, runs `init --shard 0`, and starts it.
func (u *union) markLost(seat replica.Seat) {
	disk, id := u.backup(seat), u.seats[seat]
	u.must(MarkLost(disk, u.node(seat).charter(), id, 0))
	u.start(id, disk, uint64(u.now))
	u.run(patience)
}

// expectNoElection checks that all three logs stay empty, and that each holder says so.
func (u *union) expectNoElection() {
	u.t.Helper()
	u.keep(promised/2, "every log is empty", func() bool { return u.shard(0).empty() && u.shard(1).empty() && u.shard(2).empty() })
	for seat := range replica.NoSeat {
		if empty := u.node(seat).Status(0).Empty; len(empty) != 1 {
			u.t.Errorf("seat %d says that it has these empty logs: %v", seat, empty)
		}
	}
}

func TestBugThreeEmptyDisksServeAnEmptyShard(t *testing.T) {
	for name, fresh := range map[string]bool{"to the client that wrote": false, "to another client": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := emptiedUnion(t)
			if fresh {
				u.startClient(8)
			}
			u.expectNoRead()
			if r, err := u.try(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("paid twice"), If: true}); err == nil {
				t.Errorf("a create-if-absent of a key that exists is answered, at revision %d", r.Index)
			}
			u.expectNoElection()
		})
	}
}

func TestShardServesAgainWhenItsVolumesAreMounted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	disks := [...]*storage.Memory{u.backup(0), u.backup(1), u.backup(2)}
	for _, id := range u.seats {
		u.start(id, storage.NewMemory(), 7)
	}
	u.expectNoElection()
	for seat, id := range u.seats {
		u.start(id, disks[seat], 8)
	}
	u.expectTruth()
}

func TestWaiverAloneStartsNoShardEmpty(t *testing.T) {
	t.Parallel()
	u := emptiedUnion(t)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectNoElection()
}

// The rogue has marked its own disk, and so stands. It also tells the others to stand.
func TestRogueGetsNoEmptyLogElected(t *testing.T) {
	t.Parallel()
	u := emptiedUnion(t)
	u.rogue(0)
	u.shard(0).founder.present = true
	asked := false
	u.observe(func(_, _ charter.ID, f frame.Frame) { asked = asked || carries(f, replica.PreVote) })
	if u.expectNoElection(); !asked {
		t.Fatal("the rogue never stood")
	}
	for _, m := range []replica.Message{{Type: replica.TakeOver}, {Type: replica.Vote}} {
		if s := u.shard(1); s.heeds(s.peerAt(0), &m, u.now) {
			t.Errorf("an empty replica heeds %v", m.Type)
		}
	}
	logged := u.head(1).Position
	if u.shard(1).logEvent(replica.Depose, 0); u.head(1).Position != logged {
		t.Error("an empty replica would depose a leader")
	}
}

func TestLostShardStartsAgainByTwoMarksAndALaterWaiver(t *testing.T) {
	t.Parallel()
	u := emptiedUnion(t)
	u.markLost(0)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectNoElection() // one mark is too few
	u.markLost(1)
	u.expectNoElection() // and the second is from after the waiver
	u.amend(u.newest().Waiver(0, u.seats))
	u.startClient(8)
	u.put(theKey, truth)
	u.expectHealth()
	u.expectNoFounderMarks()
}

func (u *union) expectNoFounderMarks() {
	u.t.Helper()
	for seat := range replica.NoSeat {
		if row, err := u.backup(seat).Get(founderRow(0)); row != nil || err != nil {
			u.t.Errorf("seat %d still has a founder's mark (%v)", seat, err)
		}
	}
}

// Two operators believe that the shard is lost, but the third server has it.
func TestMarksForALostShardDisplaceNoCopy(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for seat := range replica.Seat(2) {
		u.start(u.seats[seat], storage.NewMemory(), 7)
	}
	u.markLost(0)
	u.markLost(1)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectHealth()
	u.expectNoFounderMarks()
}

func TestFounderThatLosesItsDiskAtOnceIsRefilled(t *testing.T) {
	t.Parallel()
	u := emptiedUnion(t)
	for seat := range replica.Seat(2) {
		u.start(u.seats[1+seat], u.founderDisk(u.seats[1+seat]), 8)
	}
	u.start(u.seats[0], storage.NewMemory(), 8)
	u.startClient(8)
	u.put(theKey, truth)
	u.await(promised, "it has the log", func() bool { return !u.shard(0).empty() })
}

func TestOnlyAFoundersUnusedDiskCanBeInitialised(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	amended := chartertest.Amended(u.charter, chartertest.AddServer("fifth", "f1"))
	for want, err := range map[string]error{
		"has been used":          MarkFounder(u.backup(0), u.charter, u.seats[0]),
		"initialised before":     MarkFounder(u.founderDisk(u.seats[0]), u.charter, u.seats[0]),
		"added by an amendment":  MarkFounder(storage.NewMemory(), amended, amended.Named("fifth").ID),
		"that shard is not lost": u.node(0).checkEmpty([]charter.Shard{0}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
