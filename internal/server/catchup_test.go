package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Witnesses and replicas that have fallen behind, and what it costs them to catch up.

func TestWipedFollowerCatchesUpBySnapshot(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*union){
		"of a leader that has its whole log": func(*union) {},
		"of a leader that restarted before its retained log": func(u *union) {
			u.start(u.seats[0], u.backup(0), 7)
			opened := u.head(0).Position
			u.expectHealth()
			u.writeMuch()
			u.await(10*shortRetention, "the restart is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > opened })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.writeMuch()
			if history(u); u.view(0).Base == 0 {
				t.Fatal("the leader still has every entry, so it would send no snapshot")
			}
			u.start(u.seats[2], storage.NewMemory(), 8)
			u.expectHealth()

			// With seat 1 cut off, the follower serves the truth from its own copy.
			u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] || to == u.seats[1] }
			u.shard(0).logEvent(replica.Transfer, 2)
			u.await(patience, "the follower leads", func() bool { return u.view(2).Lead == 2 })
			u.expectTruth()
		})
	}
}

func TestWitnessCutOffUnderLoadCatchesUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.everyMoment = func() {
		op := session.Op{Kind: replica.Get, Key: []byte(theKey)}
		if u.now%(200*time.Millisecond) == 0 {
			op = session.Op{Kind: replica.Put, Key: fmt.Append(nil, "other ", u.now), Value: []byte("v")}
		}
		if u.now%(50*time.Millisecond) == 0 {
			u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) })
		}
	}
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[2] || to == u.seats[2] }
	u.run(2 * time.Minute)
	u.intercept = nil

	// Challenges that went unanswered during the cut need a moment. After that nobody is suspected.
	u.await(patience, "all are trusted", u.allTrusted)
	for end := u.now + promised/2; u.now < end; u.step() {
		if !u.heldAs(0, dispute.Trusted) || !u.heldAs(1, dispute.Trusted) || !u.heldAs(2, dispute.Trusted) {
			t.Fatalf("a server is suspected while the witness catches up\n%s", u)
		}
	}
	u.everyMoment = nil
	u.expectHealth()
}

func TestWitnessThatMissedReleasedHistoryCatchesUp(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]func(u *union, old *storage.Memory){
		"after a cut":       func(*union, *storage.Memory) {},
		"after a restart":   func(u *union, _ *storage.Memory) { u.losePower(1, 9) },
		"with an old disk":  func(u *union, old *storage.Memory) { u.start(u.seats[1], old, 9) },
		"with an empty one": func(u *union, _ *storage.Memory) { u.start(u.seats[1], storage.NewMemory(), 9) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			old := u.backup(1)
			u.put(theKey, truth)
			u.cutOff(1)
			u.writeMuch()
			u.awaitDropped(0)
			u.awaitDropped(2)
			u.intercept = nil
			back(u, old)
			u.expectHealth()
			u.expectSpare(2)
		})
	}
}

// The third replica gives its grant, with what that takes, and is then gone.
func TestReplicaThatLostItsDiskIsRefilledByTheLeaderAlone(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]func(*union) *storage.Memory{
		"an empty one": func(*union) *storage.Memory { return storage.NewMemory() },
		"an old one":   func(u *union) *storage.Memory { return u.backup(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			disk := disk(u)
			u.writeMuch()
			u.awaitDropped(0)
			u.start(u.seats[1], disk, 9)
			u.await(patience, "it has joined", func() bool { return !u.view(1).Waiting })
			u.switchOff(2)
			u.await(patience, "it has the records", func() bool { return u.view(1).CaughtUp })
			u.expectTruth()
		})
	}
}

func TestFollowerTakesTheSnapshotOfALeaderThatWentBackToABackup(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	backup := u.backup(0)
	u.put("after the backup", "v")
	u.run(forgotten)
	u.loseDisk(0, backup, 2)
	u.cutOff(1)
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	for range 3 {
		u.writeMuch()
	}
	u.node(0).witness.Compare(new(u.invent(2, u.head(2).Position)))
	u.awaitProof(2, 0)
	u.switchOff(2)
	u.intercept = nil
	u.await(promised, "seat 1 has caught up", func() bool { return u.view(1).CaughtUp && u.view(1).RootIndex > 0 })
	u.expectTruth()
}

// A blank replica may take minutes to fetch a shard, and its peers cannot restart without its grant.
func TestVerifyingNeverWaitsForRecords(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.writeMuch()
	u.awaitDropped(0)
	u.awaitDropped(1)
	loseAll[*frame.SnapshotPart](u)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(patience, "it has joined", func() bool { return !u.view(2).Waiting })
	for _, seat := range []replica.Seat{1, 0} {
		u.writeMuch()
		u.losePower(seat, 8)
		u.await(patience, "its peer has joined again", func() bool { return !u.view(seat).Waiting })
		u.expectTruth()
	}
	if u.view(2).RootIndex > 0 {
		t.Fatal("it has the records, so the test shows nothing")
	}
}

// Seat 1 has missed large appends, and must replay them in seat 2's stream before it can give its vote.
func TestFeedInlinesAnInputOfAnySize(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.part(0, 1)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return segmentIn(f) != nil })
	largest := 0
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if carries(f, replica.Append) {
			largest = max(largest, len(f.(*frame.Parcel).Items[0].Entry))
		}
	})
	for i := range 100 {
		u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Appendf(nil, "%01000d", i)}, promised, func(*session.Result, error) {})
	}
	u.put(theKey, "paid")
	if u.switchOff(0); largest < 16<<10 {
		t.Fatalf("the largest append has %d bytes, so the test shows nothing", largest)
	}
	u.await(patience, "seat 2 leads", func() bool { return u.view(1).Lead == 2 })
	u.expectValue("paid")
}

func TestWipedWitnessStartsAtTheNewestCertifiedCheckpoint(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.closeSegments(2)
	u.losePower(0, 2) // so that a stream ends short of a checkpoint, and another continues it
	u.expectHealth()
	open := u.closeSegments(3)
	u.confirm()
	shown := u.watchSegments(u.seats[0], u.seats[1])
	u.loseDisk(1, storage.NewMemory(), 3)
	if u.expectHealth(); slices.Min(*shown) < open {
		t.Errorf("the last segment starts at %d, and it was shown those from %v", open, *shown)
	}
}

func TestWitnessReplaysFromTheBeginningIfNothingIsCertified(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	loseAll[*frame.Certificates](u)
	u.closeSegments(3)
	u.writeMuch()
	u.loseDisk(1, storage.NewMemory(), 3)
	u.expectHealth()
}

func TestLostPartOfAFeedCostsNoSegment(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) && to == u.seats[2] })
	for range 10 {
		u.get()
	}
	u.intercept = nil
	leader, follower := u.watchSegments(u.seats[0], u.seats[2]), u.watchSegments(u.seats[1], u.seats[2])
	if u.expectHealth(); len(*leader)+len(*follower) > 0 {
		t.Errorf("it was shown segments from %v and %v", *leader, *follower)
	}
}

// Each loss leaves a gap in the feed, also while that is being sent again for the last one.
func TestFeedThatKeepsLosingPartsTakesNoSegment(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var lostAt time.Duration
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok = ok && from == u.seats[0] && to != u.client && len(p.Feeds) > 0 && len(p.Items) > 0; ok && u.now > lostAt+400*time.Millisecond {
			lostAt = u.now
		}
		return ok && u.now == lostAt
	}
	term, shown := u.view(0).Term, u.watchSegments(u.seats[0], u.seats[1])
	for end := u.now + 4*patience; u.now < end; {
		u.expectTruth()
	}
	if len(*shown) > 0 || u.view(0).Term != term {
		t.Fatalf("it took %d segments and %d elections", len(*shown), u.view(0).Term-term)
	}
}

// Each time, the third replica gets an acknowledgement in that the follower cannot
// replay, and then leaves the shard to that follower.
func TestWithheldFeedOfTheThirdReplicaCostsNoSegmentOfTheLeader(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var silent bool
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[0] && to == u.seats[1] && segmentIn(f) != nil {
			t.Fatal("the follower needed a segment of the leader's")
		}
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[2] && (silent || to == u.seats[1])
	}
	for range 40 {
		silent = !silent
		u.put(theKey, truth)
		u.expectTruth()
		u.run(100 * time.Millisecond)
	}
	if v := u.view(1); v.Lead != 0 || u.distrusted(0) {
		t.Fatalf("the leader was deposed or suspected\n%s", u)
	}
}

func TestWitnessThatMissedSomeRootsTakesEachSegmentOnce(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	disk := u.backup(2)
	delete(u.nodes, u.seats[2])
	u.writeMuch()
	shown := u.watchSegments(u.seats[0], u.seats[2])
	u.loseDisk(2, disk, 3)
	if u.expectHealth(); len(slices.Compact(slices.Clone(*shown))) < len(*shown) {
		t.Errorf("it was shown segments from %v", *shown)
	}
}

func TestWitnessThatAwaitsASnapshotDoesNotFetchAFollowerAgainAndAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	for range 3 {
		u.writeMuch()
	}
	u.shard(1).logEvent(replica.Checkpoint, 0)
	u.run(3 * shortRetention) // so that no retained segment starts from the empty root
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, part := f.(*frame.SnapshotPart); return part }
	u.start(u.seats[2], storage.NewMemory(), 3)
	u.run(time.Second)
	shown := u.watchSegments(u.seats[1], u.seats[2])
	for i, end := 0, u.now+patience; u.now < end; i++ {
		u.put(fmt.Sprint("meanwhile ", i), "v")
	}
	if slices.Sort(*shown); len(*shown)-len(slices.Compact(slices.Clone(*shown))) > 1 {
		t.Errorf("it was shown segments from %v", *shown)
	}
	u.intercept = nil
	u.expectHealth()
}

func TestWitnessThatWasPausedConfirmsTheReceiptsKeptForIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to == u.seats[2] }
	u.get()
	u.run(shortRetention / 2)
	paused := u.node(2)
	delete(u.nodes, u.seats[2])
	u.run(shortRetention * 3 / 2)
	u.nodes[u.seats[2]] = paused
	u.run(time.Second)
	u.intercept = nil
	u.await(promised, "every receipt is settled", func() bool { return !u.session.Awaits(u.now) })
	if n := u.missed(); n > 0 {
		t.Errorf("%d receipts were given up", n)
	}
}

func TestBothWitnessesAreShownOneSegment(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	built := map[*evidence.Segment]bool{}
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if s := segmentIn(f); s != nil && from == u.seats[0] && s.Full.Handover != nil {
			built[s] = true
		}
	})
	u.losePower(0, 2)
	if u.expectHealth(); len(built) != 1 || len(u.node(0).defence.built.list) > 0 {
		t.Errorf("its opening was built %d times, and %d segments are still kept", len(built), len(u.node(0).defence.built.list))
	}
}

func TestPowerCutCostsEachWitnessNoSegmentTwice(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	loseAll[*frame.Parcel](u)
	u.shard(0).logEvent(replica.Tick, 0) // so that the old stream is not verified to its end
	u.step()
	end := u.head(0)
	for seat := range replica.NoSeat {
		u.losePower(seat, 9)
	}
	u.intercept = nil
	shown := u.watchSegments(u.seats[0], u.seats[1])
	u.node(1).witness.Compare(&end)
	if u.expectHealth(); len(*shown) > 2 || len(*shown) == 2 && (*shown)[0] == (*shown)[1] { // an opening ends one, and begins the next
		t.Errorf("it was shown segments from %v", *shown)
	}
}

func TestExposedServerAsksForNoMoreSegments(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.outside()) // so that it keeps its seat
	u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position)))
	u.await(promised, "it has heard of the proof", func() bool { return u.node(0).disputes.State(u.seats[0]) == dispute.Exposed })
	shown := u.watchSegments(u.seats[1], u.seats[0])
	u.readOften(5)
	u.node(0).witness.Compare(new(u.head(1)))
	if u.run(4 * patience); len(*shown) > 0 {
		t.Errorf("it was shown segments from %v", *shown)
	}
}

// Seat 2 was away for the whole of a stream, and must still confirm its receipts.
func TestReceiptsOfAStreamThatAWitnessMissedAreConfirmed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	backup := u.backup(0)
	u.writeMuch()
	u.run(5 * shortRetention)
	u.loseDisk(0, backup, 7)
	u.cutOff(2)
	u.await(promised, "it leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	u.readOften(10)
	u.writeMuch()
	u.losePower(0, 8)
	u.intercept = nil
	u.writeMuch()
	u.confirm()
	u.expectHealth()
}

func TestFollowerWhoseOffersAreOvertakenBecomesLevel(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	open, rationed := 0, false
	u.every(moment, func() {
		for i := 0; i < 40 && open < 400; i++ {
			open++
			op := session.Op{Kind: replica.Put, Key: fmt.Appendf(nil, "%0200d", (int(u.now/moment)*40+i)%500), Value: []byte("v")}
			u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err); open-- })
		}
		rationed = rationed || u.shard(0).rationed
	})
	u.delay(200*time.Millisecond, func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.SnapshotPart](f) })
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(2*rationFor, "it is level", func() bool {
		return u.view(2).CaughtUp && u.view(0).Peers[2].Match+2*replica.MaxRequests >= u.view(0).Last
	})
	if !rationed {
		t.Fatal("it caught up with no rationing, so the test shows nothing")
	}
	u.await(time.Second, "the rationing ends", func() bool { return !u.shard(0).rationed })
}
