package server

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Restarts, and disks that come back empty or old.

func TestRestartsWipesAndAnOldDiskInTurnLeaveNoTrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.writeMuch()
	for _, seat := range []replica.Seat{1, 0} {
		u.losePower(seat, 7)
		u.expectHealth()
	}
	u.start(u.seats[0], storage.NewMemory(), 9)
	u.expectHealth()
	old := u.backup(2)
	u.writeMuch()
	u.run(time.Minute)
	u.start(u.seats[2], old, 10)
	u.expectHealth()
	for seat := range replica.NoSeat {
		u.awaitDropped(seat)
	}
	u.lieAt(u.head(0).Position + 1)
	u.expectProof()
	u.expectTruth()
}

func TestPowerCutLosesNoWriteAndNoReceipt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put(theKey, "paid")
	for seat := range replica.NoSeat {
		u.losePower(seat, 9)
	}
	u.expectValue("paid")
	u.confirm()
}

func TestServerRestoredFromABackupLeadsAgain(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"recent": 2 * time.Second, "older than retention": 5 * shortRetention} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.put(theKey, "outdated")
			backup := u.backup(0)
			u.writeMuch()
			u.put(theKey, truth)
			u.run(age)
			u.expectTruth() // a reply that is lost with the disk
			u.start(u.seats[0], backup, 7)
			u.expectHealth()
		})
	}
}

// Each disk goes as soon as the last server says that it has recovered. Each blank opening begins another line.
func TestDisksThatAreLostInTurnNeedNoWaiver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seats []replica.Seat
		old   bool
	}{
		"leader, then follower": {seats: []replica.Seat{0, 1}},
		"follower, then leader": {seats: []replica.Seat{1, 0}},
		"old disks":             {seats: []replica.Seat{0, 1, 2}, old: true},
		"one, again and again":  {seats: []replica.Seat{1, 1, 1, 1}},
		"all, and again":        {seats: []replica.Seat{0, 1, 2, 0, 1, 0, 2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.put(theKey, "outdated")
			backups := [...]*storage.Memory{u.backup(0), u.backup(1), u.backup(2)}
			u.switchOff(2)
			u.put(theKey, truth)
			u.start(u.seats[2], backups[2].Clone(), 2)
			for i, seat := range c.seats {
				disk := storage.NewMemory()
				if c.old {
					disk = backups[seat]
				}
				u.loseDisk(seat, disk, uint64(3+i))
			}
			u.awaitVerdicts()
			u.expectHealth()
		})
	}
}

// Only seat 1 has acknowledged, and nothing that the leader logged with its reply has reached a witness.
func TestAcknowledgedWriteOutlivesItsLeadersDisk(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*union){
		"in step":                              func(*union) {},
		"lacking the third's acknowledgements": func(u *union) { u.part(1, 2); u.get() },
		"just restarted": func(u *union) {
			u.losePower(1, 2)
			u.await(promised, "it has joined", func() bool { return !u.view(1).Waiting })
		},
		"lacking the leader's records": func(u *union) { u.cutOff(1); u.writeMuch(); u.intercept = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.put(theKey, "outdated")
			trouble(u)
			u.cutOff(2)
			replies := u.node(0).replies
			u.lose(func(from, to charter.ID, _ frame.Frame) bool {
				return from == u.seats[0] && to != u.client && u.node(0).replies > replies
			})
			u.put(theKey, truth)
			u.intercept = nil
			u.losePower(1, 3)
			u.losePower(2, 3)
			u.start(u.seats[0], storage.NewMemory(), 3)
			u.expectTruth()
			u.awaitVerdicts()
			u.expectHealth()
		})
	}
}

// Seat 0 never restarts, so it never asks the wiped replica for a grant. That one must name it all the same.
func TestReplicaRestartsAfterItsPeerWasWiped(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.loseDisk(2, storage.NewMemory(), 7)
	u.losePower(1, 8)
	u.await(patience, "it has joined", func() bool { return !u.view(1).Waiting })
	u.expectHealth()
}

func (u *union) remind(seat replica.Seat, signed chain.Authenticator) {
	u.deliver(u.seats[2], u.seats[seat], &frame.Reminder{Roster: u.shard(seat).roster.Number, Authenticator: signed})
}

// expectRemindersInVain has seat 2 show seat 0 some of its own signatures, before and after a restart.
func (u *union) expectRemindersInVain(kept ...chain.Authenticator) {
	u.t.Helper()
	for range 2 {
		line := u.shard(0).replica.Line()
		for _, signed := range append(kept, u.head(0), u.head(1)) {
			u.remind(0, signed)
		}
		u.keep(patience, "it keeps its log", func() bool { return u.shard(0).replica.Line() == line })
		u.losePower(0, uint64(u.now))
		u.expectHealth()
	}
}

func TestSignatureFromAnEarlierLineDoesNotMakeADiskOld(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.readOften(200)
	kept := u.head(0)
	if u.loseDisk(0, storage.NewMemory(), 7); u.head(0).Position >= kept.Position {
		t.Fatal("the signature must be for a later position than the disk has")
	}
	u.expectRemindersInVain(kept)
}

func TestHolderThatReturnsIsNotMadeBlankByItsOldSignatures(t *testing.T) {
	u, spare := movingUnion(t)
	for seed := range uint64(3) {
		u.loseDisk(0, u.backup(0), 7+seed)
	}
	home, disk, kept := u.seats[0], u.backup(0), u.head(0)
	u.switchOff(0)
	u.expectSeat(0, spare)
	u.start(home, disk, 2)
	u.expectSeat(0, home)
	u.expectRemindersInVain(kept)
}

// Seat 2 keeps a request to join that nobody else has seen, from a disk that seat 0 then loses.
func TestServerThatIsShownAHigherNumberOpensAboveIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	kept := u.loseUnseenStream(0, manyRestarts)
	if u.stream(0).Number >= kept.Stream.Number {
		t.Fatal("the kept number must be the higher")
	}
	u.remind(0, kept)
	u.await(promised, "it has opened above that", func() bool { return u.stream(0).Number > kept.Stream.Number })
	u.expectHealth()
	u.expectRemindersInVain(kept)
}

// An operator has started one server twice. Each process is shown the other's number in turn.
func TestTwoProcessesWithOneKeyBackOff(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.clone(u.node(2), 7)
	clear(u.rogues) // neither signs anything false
	u.every(time.Second, func() { u.face(map[bool]*twin{true: w}[u.now/time.Second%8 < 4], u.seats[0], u.seats[1]) })
	for range 20 {
		u.run(15 * time.Second)
		u.expectTruth()
	}
	const perLoss = unseenStreams + 1
	highest := max(u.stream(2).Number, w.shard().replica.Stream().Number)
	if opened := highest/perLoss + highest%perLoss; opened < 4 || opened > 40 {
		t.Fatalf("they have opened %d streams in five minutes", opened)
	}
}

// A blank opening keeps the incarnation, and the grants of the stream before it have lower floors.
func TestGrantsForAnEarlierStreamOfAProcessDoNotCount(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var grants []func()
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if to == u.seats[2] && carries(f, replica.JoinGrant) {
			grants = append(grants, func() { u.deliver(from, to, f) })
		}
	})
	u.loseDisk(2, u.backup(2), 7)
	u.put(theKey, truth)
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.JoinGrant) }
	u.shard(2).openBlank(false)
	u.every(TickEvery, func() {
		for _, deliver := range grants {
			deliver()
		}
	})
	u.keep(patience, "it waits", func() bool { return len(grants) >= 2 && u.view(2).Waiting })
}

// needsWaiver reports whether a seat's status asks for the amendment.
func (u *union) needsWaiver(seat replica.Seat) bool {
	return slices.ContainsFunc(u.node(seat).Status(0).Waits, func(w frame.Wait) bool { return w.Lost })
}

// The two may have committed a write that the third never had.
func TestTwoWipedDisksWaitForAWaiver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wiped     [2]replica.Seat
		meanwhile func(*union)
	}{
		"the leader's and a follower's": {[2]replica.Seat{0, 1}, func(*union) {}},
		"both followers'":               {[2]replica.Seat{1, 2}, func(*union) {}},
		"while the third is away":       {[2]replica.Seat{0, 1}, func(u *union) { u.cutOff(2); u.expectNoRead(); u.intercept = nil }},
		"and then all restart": {[2]replica.Seat{0, 1}, func(u *union) {
			u.run(patience)
			for seat := range replica.NoSeat {
				u.losePower(seat, 20)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.writeMuch()
			u.run(2 * time.Second)
			for _, seat := range c.wiped {
				u.start(u.seats[seat], storage.NewMemory(), 7)
			}
			c.meanwhile(u)
			if u.expectNoRead(); !u.needsWaiver(c.wiped[0]) || !u.needsWaiver(c.wiped[1]) {
				t.Fatalf("they do not both say that a waiver is needed\n%s", u)
			}
			u.amend(u.newest().Waiver(0, u.seats))
			u.expectHealth()
			if u.needsWaiver(0) || u.needsWaiver(1) || u.needsWaiver(2) {
				t.Fatal("one still asks for a waiver")
			}
			u.expectSpare(c.wiped[0].Third(c.wiped[1]))
		})
	}
}

// Nobody is left that knows their lines, so all three could pass for a first boot.
func TestStayersThatAreWipedJustAfterAMoveDoNotStartEmpty(t *testing.T) {
	u, spare := movingUnion(t)
	disk := u.backup(0)
	u.switchOff(2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return (from == spare || to == spare) && is[*frame.Parcel](f)
	})
	u.await(absence+promised, "the seat has moved", func() bool { return u.nodes[spare].byShard[0] != nil })
	u.seats[2], u.intercept = spare, nil
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	if u.expectNoRead(); !u.needsWaiver(0) || !u.needsWaiver(1) {
		t.Fatalf("they do not both say that a waiver is needed\n%s", u)
	}
	u.start(u.seats[0], disk, 9) // the firms find a backup
	u.run(patience)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectTruth()
}

// The proof waives the rogue's grant, which was the only one with a floor.
func TestSuccessorAndAWipedStayerDoNotStartEmptyAfterAProof(t *testing.T) {
	u, spare := movingUnion(t)
	u.switchOff(2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return (from == spare || to == spare) && is[*frame.Parcel](f)
	})
	u.await(absence+promised, "the seat has moved", func() bool { return u.nodes[spare].byShard[0] != nil })
	u.seats[2] = spare
	u.lieAt(u.head(0).Position + 1)
	u.expectProof()
	u.switchOff(0)
	u.intercept = nil
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.expectNoRead()
}

// Such a server is a successor like any other, so one more lost disk must not stop the shard.
func TestServerThatLostDataAndLeftReturnsAsASuccessor(t *testing.T) {
	u, spare := movingUnion(t)
	home := u.seats[2]
	u.switchOff(2)
	u.expectSeat(2, spare)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return (from == home || to == home) && is[*frame.Parcel](f)
	})
	u.start(home, storage.NewMemory(), 7)
	s := u.nodes[home].byShard[0]
	s.openBlank(true) // as if it were shown its loss before it heard of the move
	u.await(absence+promised, "the seat has come home", func() bool { return s.seated && s.roster.Number == 2 })
	u.seats[2], u.intercept = home, nil
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.expectTruth()
}

func TestOldDiskIsKeptUntilItCanBeRefilled(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	old := u.backup(0)
	u.put(theKey, "paid")
	third := u.backup(2)
	u.switchOff(2)
	u.start(u.seats[0], old, 7)
	if u.expectNoRead(); u.shard(0).opening.shown == 0 || u.holds(0) != wire.Sum([]byte(truth)) {
		t.Fatalf("it must know that its disk is old, and keep it\n%s", u)
	}
	u.start(u.seats[2], third, 8)
	u.expectValue("paid")
	u.await(promised, "it is refilled", func() bool { return u.holds(0) == wire.Sum([]byte("paid")) })
}

// Seat 2 is the only one that could show the disk to be old, and it has no records of its own.
func TestWaiverCanNameAnOldDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	old := u.backup(0)
	u.put("after the backup", "v")
	loseAll[*frame.SnapshotPart](u)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.start(u.seats[0], old, 9)
	u.intercept = nil
	if u.expectNoRead(); !u.needsWaiver(0) || u.holds(0) != wire.Sum([]byte(truth)) {
		t.Fatalf("it must keep the only copy, and ask for a waiver\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.awaitVerdicts()
	u.expectHealth()
	u.expectSpare(0)
}

// Each of the two sees that the other has records. If both relied on that, no copy would be left.
func TestTwoOldDisksAreNotBothGivenUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.run(2 * time.Second)
	old := [...]*storage.Memory{u.backup(0), u.backup(1)}
	u.put("after the backups", "v")
	loseAll[*frame.SnapshotPart](u)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.start(u.seats[0], old[0], 8)
	u.start(u.seats[1], old[1], 9)
	u.intercept = nil
	u.keep(promised, "a copy is left", func() bool { return u.view(0).Last+u.view(1).Last+u.view(2).Last > 0 })
	if !u.needsWaiver(0) && !u.needsWaiver(1) {
		t.Fatalf("neither asks for a waiver\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectTruth()
}

func TestOldDiskIsRefilledAfterAPowerCut(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	old := u.backup(0)
	u.put(theKey, "paid")
	u.start(u.seats[0], old, 7)
	u.losePower(1, 8)
	u.losePower(2, 9)
	u.expectValue("paid")
}

func TestADisplacedServerThatStillRunsIsReported(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var log strings.Builder
	first, logger := u.node(0), slog.New(slog.NewTextHandler(&log, nil))
	warnings := func() int { return strings.Count(log.String(), "a second process") }

	u.start(u.seats[0], u.backup(0), 2)
	for _, n := range append(slices.Collect(maps.Values(u.nodes)), first) {
		n.Logger = logger
	}
	if u.run(2 * patience); warnings() != 0 {
		t.Fatalf("a restart is taken for a second process:\n%s", &log)
	}
	u.nodes[u.seats[0]] = first
	if u.run(2 * patience); warnings() != 1 {
		t.Fatalf("want one warning, and the log is:\n%s", &log)
	}
	u.start(u.seats[0], u.backup(0), 3)
	u.expectHealth()
}

// No rogue. A replica asks to join before it has heard of a waiver, and then loses its disk. What it signed then can
// show no loss, as that is from before the waiver. So its witnesses must still let it start from any disk.
func TestJoinRequestFromBeforeAWaiverDoesNotSpendIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(time.Second, func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[1] && is[*frame.Segment](f) })
	u.losePower(1, 8)
	u.run(time.Second / 2)
	u.switchOff(1)
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(time.Second) // the witnesses verify its requests only now
	u.intercept = nil
	u.start(u.seats[1], storage.NewMemory(), 9)
	u.expectHealth()
}

// No stream has the number 0. So it is no higher than that of the stream which a witness follows, even if it follows none.
func TestSignatureUnderNumberZeroStopsNoWitnessThatHasJustStarted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	vote := &replica.Message{Type: replica.PreVote, Term: u.view(0).Term + 1}
	forged := []*frame.Parcel{u.forge(2, madeUp(0), 7, frame.Item{}), u.forge(2, madeUp(0), 8, frame.Item{Entry: vote.Append(nil)})}
	u.start(u.seats[1], storage.NewMemory(), 2)
	for _, parcel := range forged {
		u.deliver(u.seats[2], u.seats[1], parcel)
	}
	u.await(promised, "it is refilled", func() bool { return u.view(1).CaughtUp })
	u.expectTruth()
}
