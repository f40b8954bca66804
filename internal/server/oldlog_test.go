package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A holder that opens blank keeps its old log until it is refilled with as much. Seat 0 is the rogue, if there is one.

// reseatWithoutRogue signs a waiver that gives seat 0 to a spare server.
func (u *union) reseatWithoutRogue() {
	u.t.Helper()
	c := u.node(1).charter()
	u.must(u.session.Learn(c))
	spare := slices.IndexFunc(c.Outside(0), func(id charter.ID) bool { return u.nodes[id] != nil })
	u.seats = c.Seats(0)
	u.seats[0] = c.Outside(0)[spare]
	u.amend(u.newest().Waiver(0, u.seats))
}

// The rogue leads, and overlooks that seat 1 has opened blank. Seat 2 forgets that by a restart, and cannot ask again.
func TestTwoThatOpenBlankInTurnGoBackToTheirLogsAfterAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	first, second := u.loseUnseenStream(1, manyRestarts), u.loseUnseenStream(2, manyRestarts)
	rogue := u.rogue(0).signer.Member
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
	u.put("unseen", "v")
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == rogue && is[*frame.Parcel](f) })
	u.run(2 * time.Second)
	u.deliver(rogue, u.seats[1], &frame.Reminder{Authenticator: first})
	u.await(patience, "seat 1 has opened blank", u.shard(1).empty)
	u.part(1, 2)
	u.losePower(2, 9)
	u.run(patience)
	u.deliver(rogue, u.seats[2], &frame.Reminder{Authenticator: second})
	u.await(promised, "seat 2 has opened blank", u.shard(2).empty)
	u.switchOff(0)
	u.intercept = nil
	u.expectNoRead()
	u.reseatWithoutRogue()
	u.expectValue(paid)
	u.run(2 * patience)
	u.expectAwaitedArbiters(2, rogue) // for all that seat 2 knows, that one is honest and has the last copy
	u.start(rogue, storage.NewMemory(), 10)
	u.confirm()
}

// Seat 1 really goes back to an old disk, which only the rogue shows, while the successor has no log.
func TestOldDiskBesideARogueAndAnEmptySuccessorIsNotErased(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	u.keepSuccessorEmpty()
	old := u.backup(1)
	u.put("after the copy", "v")
	u.run(patience)
	u.start(u.seats[1], old, 7)
	u.await(promised, "seat 1 has opened blank", u.shard(1).empty)
	u.switchOff(0)
	u.expectNoRead()
	u.reseatWithoutRogue()
	u.expectValue(paid)
}

// keepSuccessorEmpty has seat 2 die and move, and the rogue withhold its join grants.
func (u *union) keepSuccessorEmpty() (rogue charter.ID) {
	rogue = u.rogue(0).signer.Member
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == rogue && carries(f, replica.JoinGrant) })
	u.switchOff(2)
	u.await(absence+promised, "the seat has moved", func() bool { return u.shard(1).roster.Number == 1 })
	u.run(patience)
	return rogue
}

// A seat has moved, and the rogue and seat 1 have written more. The rogue refills seat 1 and the successor up to a root, and
// then has itself proven guilty, which waives the floor that it gave them.
func TestRefillWithLessCostsNoOldLog(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	kept := u.loseUnseenStream(1, manyRestarts)
	rogue := u.keepSuccessorEmpty()
	u.seats = u.shard(1).roster.Seats
	u.writeMuch()
	u.put(theKey, newer)
	u.run(patience)
	u.deliver(rogue, u.seats[1], &frame.Reminder{Roster: 1, Authenticator: kept})
	u.await(promised, "seat 1 has opened blank", u.shard(1).empty)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return from == rogue && carries(f, replica.Append) && to != u.client && !u.nodes[to].byShard[0].empty()
	}
	u.await(promised, "both have a part", func() bool { return u.view(1).Last > 0 && u.view(2).Last > 0 })
	u.node(1).witness.Compare(new(u.invent(0, u.node(1).witness.Latest(rogue, 0).Position)))
	u.awaitProof(0, 1)
	u.run(promised)
	u.expectNoOtherAnswer(newer)
	if cause := u.shard(1).stallCause(); cause != frame.EntriesLost {
		t.Fatalf("the status gives cause %v, and so asks for no waiver\n%s", cause, u)
	}
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// No rogue. An old disk is being refilled, for longer than retention, when both other disks are lost.
func TestOldDiskThatIsBeingRefilledIsThereForAWaiver(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := refillingOldDisk(t)
			u.awaitDropped(1)
			u.run(shortRetention)
			u.start(u.seats[0], storage.NewMemory(), 8)
			if u.start(u.seats[2], storage.NewMemory(), 8); restarts {
				u.losePower(1, 9)
			}
			u.intercept = nil
			u.expectNoRead()
			u.amend(u.newest().Waiver(0, u.seats))
			u.expectValue(paid)
			u.confirm()
			u.losePower(1, 10)
			u.expectValue(paid)
			u.awaitDropped(1)
		})
	}
}

// refillingOldDisk returns when seat 1 has gone back to a disk with paid, has opened blank, and gets no part of a snapshot.
func refillingOldDisk(t *testing.T) *union {
	u := paidUnion(t, 4, noMoves, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.Grace = charter.Duration(shortRetention), charter.Duration(3*shortRetention)
	})
	u.awaitDropped(1)
	u.readOften(3) // so that the old log needs its senders' seals
	old := u.backup(1)
	u.put(theKey, newer)
	u.writeMuch()
	loseAll[*frame.SnapshotPart](u)
	u.start(u.seats[1], old, 7)
	u.await(promised, "seat 1 is being refilled", func() bool { return u.view(1).Offer != nil })
	return u
}

func TestOldLogIsFreedOnceTheReplicaIsRefilled(t *testing.T) {
	t.Parallel()
	u := refillingOldDisk(t)
	u.intercept = nil
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
	if u.shard(1).state.HasFallback() {
		t.Fatal("it still has its old records")
	}
	u.awaitDropped(1)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// The positions of a stream that is cut off are used again. What was asked of that stream must not be signed as another's.
func TestSegmentThatIsCutOffIsNotSigned(t *testing.T) {
	t.Parallel()
	u := refillingOldDisk(t)
	s, answered := u.shard(1), false
	closeAt := func(position uint64) {
		for s.log.Head.Position+2 < position {
			s.logEvent(replica.Forget, 0)
		}
		s.logEvent(replica.Checkpoint, 0)
	}
	closeAt(s.log.Head.Position + 100)
	start, end, _ := s.log.SegmentAt(s.log.Head.Position)
	s.buildSegment(start, end, start.Position, func(segment *evidence.Segment) {
		if answered = true; segment != nil {
			t.Errorf("it has signed position %d of stream %d", segment.End.Position, segment.End.Stream.Number)
		}
	})
	s.n.Checker.Learn(chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats)))
	if s.n.keepUp(); s.empty() {
		t.Fatal("it has not gone back, so the test shows nothing")
	}
	closeAt(start.Position)
	u.await(patience, "the request has ended", func() bool { return answered })
}

// No rogue. Seat 2 has given way, and is then started on a backup of that state. The other two lose their disks before it is refilled.
func TestFallbackOutlastsABlankOpening(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := blankBesideFallback(t)
			u.start(u.seats[0], storage.NewMemory(), 7)
			if u.start(u.seats[1], storage.NewMemory(), 8); restarts {
				u.losePower(2, 12)
			}
			u.intercept = nil
			u.run(patience)
			u.amend(u.newest().Waiver(0, u.seats))
			u.expectTruth()
			u.losePower(2, 13)
			u.startClient(13)
			u.expectTruth()
			u.confirm()
		})
	}
}

func blankBesideFallback(t *testing.T) *union {
	u, _ := halfRefilled(t)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[2] && (carries(f, replica.Append) || carries(f, replica.Offer))
	})
	u.start(u.seats[2], u.markedCopy(2), 11)
	u.await(promised, "seat 2 has opened blank", func() bool { return !u.shard(2).replica.HasFallback() })
	return u
}

func TestFallbackThatHasOutlastedABlankOpeningIsFreed(t *testing.T) {
	t.Parallel()
	u := blankBesideFallback(t)
	u.intercept = nil
	u.await(promised, "it is freed", func() bool { return !u.shard(2).state.HasFallback() })
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
	u.confirm()
}

// The rogue refills an old disk and a successor with the records, and keeps their history to itself.
// So many writes come after the old disk's copy.
func refilledWithoutHistory(t *testing.T, later int) *union {
	u := paidUnion(t, 5, soonAbsent)
	for _, value := range []string{"first", "second", "third"} {
		u.put("disputed", value)
	}
	u.writeMuch()
	rogue := u.keepSuccessorEmpty()
	u.seats = u.shard(1).roster.Seats
	old := u.backup(1)
	for range later {
		u.put("after the copy", "v")
	}
	u.run(patience)
	u.start(u.seats[1], old, 7)
	u.await(promised, "seat 1 has opened blank", u.shard(1).empty)
	u.intercept = nil
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == rogue && is[*frame.Versions](f) })
	u.await(promised, "seat 1 is refilled", func() bool { return !u.shard(1).state.HasFallback() })
	return u
}

func TestRefillWithoutHistoryCostsNoVersions(t *testing.T) {
	t.Parallel()
	u := refilledWithoutHistory(t, 1)
	u.losePower(1, 8)
	u.run(promised)
	u.expectVersions(3, 1)
}

// The same disk goes back once more, to a copy that has those versions.
func TestSecondRefillWithoutHistoryCostsNoVersions(t *testing.T) {
	t.Parallel()
	u := refilledWithoutHistory(t, 2*replica.RootEvery)
	u.run(patience)
	u.expectVersions(3, 1)
	u.start(u.seats[1], u.markedCopy(1), 9)
	u.await(promised, "seat 1 has opened blank again", u.shard(1).empty)
	u.await(promised, "seat 1 is refilled again", func() bool { return !u.shard(1).state.HasFallback() })
	u.run(promised)
	if have := u.versionsAt(1); have != 3 {
		t.Fatalf("the second refill leaves %d versions of 3", have)
	}
}

func TestOldVersionsAreFreedOnceTheHistoryIsFetched(t *testing.T) {
	t.Parallel()
	u := refillingOldDisk(t)
	copies := func() (n int) {
		oldest, err := storage.Versions(u.node(0).Disk, 0, u.shard(0).replica.NewestVersion(), replica.AlongShard, 0, 1<<20, false)
		u.must(err)
		u.must(u.node(1).Disk.Scan([]byte{0}, []byte{0xff}, func(key, row []byte) bool {
			if key[0] == 'w' && bytes.Equal(row, oldest[len(oldest)-1]) {
				n++
			}
			return true
		}))
		return n
	}
	u.intercept = nil
	if u.run(promised); copies() != 1 {
		t.Fatalf("it has %d copies of the oldest version", copies())
	}
}

// A waiver would take seat 1 back to its old log, so its copy of a newer write does not count yet. That log is said to be
// longer than the shard's, as one from a fork's lost branch can be.
func TestNothingIsRecheckedBesideAnOldLog(t *testing.T) {
	t.Parallel()
	u := refillingOldDisk(t)
	old := u.shard(1).old
	old.commit, old.last, u.intercept = 1<<20, 1<<20, nil
	u.await(promised, "seat 1 has caught up", func() bool { return u.view(1).CaughtUp })
	receipt := u.receipt()
	verdict := func() frame.Verdict {
		u.run(patience)
		report := &frame.Report{Streams: []frame.Sighting{{Stream: receipt.Authenticator.Stream, Reply: receipt.Entry}}}
		return u.node(1).witness.Report(u.client, report).Verdicts[0]
	}
	if got := verdict(); got != frame.Ahead {
		t.Fatalf("beside its old log it gives the verdict %v", got)
	}
	old.commit = 0
	if u.put("another", "v"); verdict() != frame.Confirmed {
		t.Fatal("it does not confirm once that is freed")
	}
}
