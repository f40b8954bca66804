package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// True reads that a witness is shown late: because their client is slow, or because the witness was down.

func TestReadIsConfirmedThoughItsReportComesAfterTheRelease(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, 3*time.Second, firstSeeds, noMoves, func(d *charter.Draft) { d.Limits.Grace = charter.Duration(time.Hour) })
	u.put(theKey, truth)
	u.run(promised / 2) // a witness drops nothing just after its start
	u.confirm()
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && is[*frame.Report](f) })
	u.expectTruth()
	u.awaitDropped(0)
	u.intercept = nil
	u.confirm()
}

// Seat 1 cannot confirm until it hears seat 2's new stream. For some of these times that is just before it releases the read.
func TestReadIsConfirmedThoughThatIsPossibleOnlyJustBeforeItsRelease(t *testing.T) {
	for apart := shortRetention - patience; apart < shortRetention+patience; apart += 2 * time.Second {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			u := bootUnion(t, shortRetention, firstSeeds, noMoves)
			u.put(theKey, truth)
			u.confirm()
			u.losePower(2, 2)
			u.part(1, 2)
			u.run(time.Second)
			u.get()
			u.shard(0).logEvent(replica.Checkpoint, 0)
			u.run(apart)
			u.intercept = nil
			u.isolate(u.client)
			u.run(patience)
			u.intercept = nil
			u.confirm()
		})
	}
}

// restartWhileSeat2IsDown has seat 0 restart as planned and answer reads in each of its streams. It returns
// seat 2's disk, and a copy of seat 0's that has all of those streams.
func (u *union) restartWhileSeat2IsDown(restarts int) (away, copied *storage.Memory) {
	leads := func() bool { return u.view(0).Lead == 0 && u.view(1).Lead == 0 && u.view(0).CaughtUp }
	u.keepTokens()
	u.confirm()
	u.get()
	u.run(800 * time.Millisecond) // seat 2 has verified that read, and has not been asked about it
	away = u.node(2).Disk.(*storage.Memory).Crash()
	delete(u.nodes, u.seats[2])
	for i := range restarts + 1 {
		u.await(promised, "seat 0 leads", leads)
		u.closeSegments(2)
		u.expectTruth()
		copied = u.stop(0)
		u.start(u.seats[0], copied.Clone(), uint64(10+i))
	}
	u.await(promised, "seat 0 leads", leads)
	return away, copied
}

// rollBackAndReturn has seat 0 give up its restored log before seat 2 has replayed any more of it.
func (u *union) rollBackAndReturn(away, copied *storage.Memory) {
	u.start(u.seats[0], copied, 20)
	u.run(patience)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && segmentIn(f) != nil })
	u.start(u.seats[2], away, 21)
	u.await(promised, "seat 0 has opened blank", func() bool { return u.stream(0).Number > unseenStreams })
	u.intercept = nil
}

func TestReadsThatARestoredDiskHasAreConfirmedByAWitnessThatWasDown(t *testing.T) {
	for _, restarts := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.rollBackAndReturn(u.restartWhileSeat2IsDown(restarts))
			u.confirm()
			u.expectHealth()
		})
	}
}

// Seat 2 catches up by a snapshot, so its Raft log does not reach back to what the old streams had committed.
func TestReadsThatARestoredDiskHasAreConfirmedAfterASnapshot(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	away, copied := u.restartWhileSeat2IsDown(1)
	u.writeMuch()
	u.shard(1).logEvent(replica.Checkpoint, 0)
	u.rollBackAndReturn(away, copied)
	u.confirm()
}

// readInALostStream returns a read of the one stream that the restored disk lacks, once all receipts are settled. Its key changes, unlike that of the earlier reads.
func readInALostStream(t *testing.T) (u *union, lost *session.Result) {
	u = newUnion(t, longRetention)
	away, copied := u.restartWhileSeat2IsDown(1)
	lost = u.do(session.Op{Kind: replica.Get, Key: []byte("another")})
	u.put("another", truth)
	u.rollBackAndReturn(away, copied)
	u.awaitVerdicts()
	return u, lost
}

func TestLostStreamCostsOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	u, _ := readInALostStream(t)
	if u.session.Missed() != 1 || u.session.Unreplayed() != 1 || !u.admitsLoss(0, 2) {
		t.Errorf("one read must be given up, with an admission\n%s", u)
	}
}

func TestReadInALostStreamIsConfirmedByAWitnessThatWasDown(t *testing.T) {
	knownbug.Open(t, "H102", "a true read is given up")
	t.Parallel()
	u, lost := readInALostStream(t)
	if _, confirmed := u.session.Confirmation(lost); !confirmed {
		t.Fatal("a true read is given up")
	}
}

// The client makes no more calls, and of the servers that it knows it can reach only one that is evicted.
func TestClientWhoseWitnessesAreSilentAsksEveryServerForNews(t *testing.T) {
	expectNewsAfterARead(t, func(*union) {})
}

// The same, but one witness has confirmed the read. The other is a rogue that answers every report, and confirms nothing.
func TestClientThatIsPutOffByAWitnessAsksEveryServerForNews(t *testing.T) {
	expectNewsAfterARead(t, func(u *union) {
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			report, ok := f.(*frame.Report)
			if ok = ok && from == u.client && to == u.seats[1]; ok {
				u.answer(to, from, &frame.Verdicts{Salt: report.Salt, Verdicts: slices.Repeat([]frame.Verdict{frame.Found}, len(report.Streams))})
			}
			return ok
		})
		u.run(patience)
	})
}

func expectNewsAfterARead(t *testing.T, meanwhile func(*union)) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, noMoves)
	u.amend(u.naming(charter.EvictServer, u.outside())...)
	u.run(promised / 2)
	u.get()
	meanwhile(u)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.client && to != u.outside() || to == u.client && from != u.outside()
	})
	amended := chartertest.Amended(u.newest(), chartertest.AddClient("late", u.charter.FirmName(u.charter.Member(u.client).Firm)))
	u.must(u.nodes[u.outside()].disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	u.await(promised, "the client has the amendment", func() bool { return u.newest().Version() == amended.Version() })
}

// displaceAtSeat2 has seat 2 hear a newer process of seat 0's, while the older one goes on answering with seat 1.
func displaceAtSeat2(t *testing.T) *union {
	u := newUnion(t, longRetention)
	u.confirm()
	u.ignoreReminders(0)
	newest := u.clone(u.node(0), 100)
	u.face(newest, u.seats[2])
	u.await(patience, "seat 2 hears the newer one", func() bool { return u.shard(2).replica.Hears(0) == newest.shard().replica.Stream() })
	u.answerFrom(u.shard(0))
	return u
}

// expectConfirmedAfterLoss ends both of seat 0's processes, and their logs.
func (u *union) expectConfirmedAfterLoss(read *session.Result) {
	u.t.Helper()
	u.everyMoment = nil
	u.put(theKey, newer) // so that only a replay can confirm it
	u.switchOff(0)
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 3)
	u.awaitVerdicts()
	if _, confirmed := u.session.Confirmation(read); !confirmed {
		u.t.Errorf("the read is given up\n%s", u)
	}
}

// Each segment that the older process shows ends with messages of seat 1's that seat 2 has yet to verify.
func TestDisplacedProcessIsFollowedThoughItIsNeverIdle(t *testing.T) {
	for _, every := range []time.Duration{moment, 4 * moment, 7 * moment, 10 * moment} {
		t.Run(every.String(), func(t *testing.T) {
			t.Parallel()
			u := displaceAtSeat2(t)
			u.every(every, func() { u.session.Start(readOfTheKey, promised, func(*session.Result, error) {}) })
			u.run(time.Second)
			read := u.get()
			u.run(2 * patience)
			u.expectConfirmedAfterLoss(read)
		})
	}
}

// Seat 2 skips a part of seat 1's log, which has the messages that the older process acted on.
func TestDisplacedProcessIsFollowedSoonAfterItsWitnessHasSkipped(t *testing.T) {
	t.Parallel()
	u := displaceAtSeat2(t)
	connected := u.intercept
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[2] || to == u.seats[2] }
	u.keepBusy()
	u.run(8 * time.Second)
	read := u.get()
	u.everyMoment, u.intercept = nil, connected
	u.run(8 * time.Second)
	u.expectConfirmedAfterLoss(read)
}
