package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// What is committed only grows, whatever a rogue offers and whichever disk is lost. Seat 0 is the rogue, if there is one.

// hasMessage reports whether a frame has a message that matches.
func hasMessage(f frame.Frame, match func(*replica.Message) bool) bool {
	p, ok := f.(*frame.Parcel)
	return ok && slices.ContainsFunc(p.Items, func(item frame.Item) bool { return item.Message != nil && match(item.Message) })
}

// vouchForAll has the rogue, as a witness, confirm whatever it is asked about.
func (u *union) vouchForAll() {
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[0] {
			v.Spans = nil
			for i := range v.Verdicts {
				v.Verdicts[i] = frame.Confirmed
			}
		}
	})
}

// endFork switches the rogue off, mends the network, and gives the honest replicas the promised time.
func (u *union) endFork() {
	u.t.Helper()
	u.switchOff(0)
	u.intercept, u.everyMoment = nil, nil
	u.expectProof()
	u.run(promised)
}

// expectKept ends an attack on a write. One that was confirmed must be read back.
func (u *union) expectKept(confirmed func() bool) {
	u.t.Helper()
	u.endFork()
	if got := string(u.get().Value); got != "confirmed" && (confirmed() || got != truth) {
		u.t.Fatalf("a confirmed write is lost: the client reads %q\n%s", got, u)
	}
}

// leadOneTermTwice parts the honest replicas. The twin wins a term by seat 1's vote, and commits a long log by acknowledgements
// of seat 1's, which is not told so. The rogue's first process then elects seat 2 in that same term.
func (u *union) leadOneTermTwice(w *twin) {
	u.t.Helper()
	twin, commit := w.shard(), u.view(0).Commit
	u.part(1, 2)
	u.face(w, u.seats[1])
	u.diverge(w, 0, 3000) // so that all it says to seat 1 lies beyond what seat 2 verifies
	u.reelect(twin)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		tellsOfCommit := from == u.seats[0] && to == u.seats[1] && hasMessage(f, func(m *replica.Message) bool { return m.Commit > commit })
		return tellsOfCommit || from == u.seats[1] && carries(f, replica.PreVoteAck)
	})
	for range replica.RootEvery {
		twin.logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "the twin has committed a root", func() bool { return twin.replica.View().RootIndex > 0 })
	stepDown(twin)
	twin.logEvent(replica.Checkpoint, 0)
	u.awaitCertifiedFork(twin)
	u.twins = nil
	u.part(0, 1)
	u.shard(0).logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })
}

// restartAsPlanned is a planned restart, after which one peer's grant is enough.
func (u *union) restartAsPlanned(seat, peer replica.Seat) {
	u.t.Helper()
	u.shard(seat).logEvent(replica.Farewell, peer)
	u.shard(seat).logEvent(replica.Checkpoint, 0)
	u.step()
	u.restartProcess(seat, uint64(u.now))
	u.await(patience, "it has joined", func() bool { return !u.view(seat).Waiting })
}

// The rogue has seat 2 lead a term that its own twin leads too. Seat 1 acknowledges the twin's long log, and seat 2 commits
// a write and then installs that long log. Once both hold the proof, two late appends from seat 2 reach seat 1, which
// gives up what it has acknowledged, commits the write and confirms it. But seat 2 has it no more, and its log wins.
func TestBugLateAppendAfterAProofConfirmsAWriteThatIsThenLost(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, first := u.mirror(), u.shard(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.vouchForAll()
	u.run(2 * pingEvery)
	concealed := u.intercept
	u.leadOneTermTwice(w)

	// The honest replicas meet for a moment. Seat 1 finds the proof, which is late in coming to seat 2.
	u.intercept = concealed
	u.part(0, 1)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from != u.seats[0] && carries(f, replica.PreVote)
	})
	u.await(promised, "seat 1 follows seat 2", func() bool { return u.view(2).Peers[1].Match > 0 })

	// From here on seat 2's messages to seat 1 are held up.
	var late []frame.Frame
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[2] && to == u.seats[1] && carries(f, replica.Append) {
			late = append(late, f)
		}
		return from == u.seats[2] && to == u.seats[1] && hasMessage(f, func(*replica.Message) bool { return true })
	})
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("confirmed")})
	u.run(2 * time.Second)
	u.shard(2).logEvent(replica.Checkpoint, 0) // its append brings the commit index
	u.run(time.Second)

	// Seat 2 is offered the long log as a snapshot.
	heldUp := u.intercept
	u.part(1, 2)
	stepDown(u.shard(2))
	u.run(time.Second)
	elect := u.saveVote(first, 2)
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	confirmed := func() bool { _, confirmed := u.session.Confirmation(write); return confirmed }
	u.await(promised, "the rogue has made its offer", func() bool { return u.view(2).Offer != nil })
	if u.happens(promised, func() bool { return u.shard(2).replica.Installed() != 0 }) {
		t.Error("seat 2 has installed a snapshot that lacks what it had committed")
	}

	// The rogue hands seat 2 the proof, and seat 1 replays seat 2's log that far before the appends arrive.
	u.intercept = heldUp
	u.switchOff(0)
	u.deliver(u.seats[0], u.seats[2], &frame.Evidence{Item: u.node(1).disputes.Proof(u.seats[0])})
	u.await(promised, "seat 1 has seen that seat 2 has the proof", func() bool {
		theirs := u.node(1).witness.Replica(u.seats[2], 0)
		return theirs != nil && theirs.View().Peers[0].Condemned
	})
	for _, f := range late {
		u.deliver(u.seats[2], u.seats[1], f)
	}
	u.happens(2*patience, confirmed)
	u.expectKept(confirmed)
}

// The shard has had a waiver, and has long been well. Later seat 1 crashes, and nothing else. That is taken for a new
// waiver until it has caught up with a leader, so the attack of TestSnapshotAfterASkipUndoesNoConfirmedWrite works again.
func TestBugRestartLongAfterAWaiverLetsAForkUndoAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
	u.expectHealth()

	w, first := u.mirror(), u.shard(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.lose(func(from, to charter.ID, f frame.Frame) bool { // the rogue leads, and does not tell seat 1 so
		return from == u.seats[0] && to == u.seats[1] && (carries(f, replica.Round) || carries(f, replica.Append))
	})
	u.restartProcess(1, 9)
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })
	u.run(2 * pingEvery)

	u.concealFork()
	u.leadOneTermTwice(w)

	u.concealFork()
	u.part(0, 1)
	u.put(theKey, "confirmed")
	u.confirm()

	u.part(1, 2)
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(time.Second)
	elect := u.saveVote(first, 2)
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	u.happens(promised, func() bool { return u.shard(2).replica.Installed() != 0 })
	u.expectKept(func() bool { return true })
}

// This is the attack of TestSnapshotAfterASkipUndoesNoConfirmedWrite, while the honest servers have a planned restart
// in turn. A restart makes a waiver an excuse again, however long ago that was obeyed. No disk is lost.
func TestBugOldWaiverLetsASnapshotUndoAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.amend(u.newest().Waiver(0, u.seats))
	u.charter = u.newest()
	u.expectHealth()

	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	u.part(1, 2)
	u.face(w, u.seats[1])
	u.diverge(w, 0, 3000)
	stepDown(w.shard())
	w.shard().logEvent(replica.Campaign, 0)
	u.await(patience, "the twin leads the next term", func() bool { return w.shard().replica.Leader() == 0 })
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[1] && (carries(f, replica.PreVoteAck) || carries(f, replica.PreVote))
	})
	u.commitUnseen(w.shard(), 1)
	u.awaitCertifiedFork(w.shard())
	u.restartAsPlanned(1, 0)
	u.twins = nil
	u.part(0, 1)
	u.shard(0).logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })

	u.concealFork()
	u.part(0, 1)
	u.put(theKey, "confirmed")
	u.confirm()

	mayStand := false // so that no term begins before its time
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return carries(f, replica.PreVote) && !(mayStand && from == u.seats[0])
	})
	u.restartAsPlanned(2, 1)
	u.part(1, 2)
	u.run(time.Second)
	mayStand = true
	elect := u.saveVote(u.shard(0), 2)
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	u.run(promised)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	u.run(promised)
	u.expectValue("confirmed")
}

// leadRefillWithout has a write confirmed, and seat 1 lose its disk. It then elects a twin that lacks the write, which seat 1 and some others meet.
func (u *union) leadRefillWithout(others ...charter.ID) {
	w, first := u.mirror(), u.shard(0)
	u.switchOffOutsider()
	u.concealFork()
	u.vouchForAll()
	u.run(2 * pingEvery)
	first.logEvent(replica.Transfer, 2)
	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(0).Lead == 2 && u.view(0).CaughtUp })
	concealed := u.intercept
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[0] && carries(f, replica.Append) })
	u.put(theKey, "confirmed")
	u.confirm()

	// The rogue's grant comes last, so it chooses the moment at which seat 1 joins.
	grants := false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return !grants && from == u.seats[0] && carries(f, replica.JoinGrant)
	})
	u.start(u.seats[1], storage.NewMemory(), 9)
	u.await(promised, "seat 1 has seat 2's grant", func() bool { return u.view(1).Peers[2].Granted })
	u.part(1, 2)
	grants = true
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })

	u.intercept = concealed
	u.part(1, 2)
	u.face(w, append(others, u.seats[1])...)
	u.diverge(w, 0, 3000)
	u.await(patience, "one branch has the write", func() bool { return u.view(0).Last == u.view(2).Last })
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(5 * moment)
	u.saveVote(first, 2)(w.shard())
}

// A write is confirmed, so seats 1 and 2 both have it. Seat 1 then loses its disk, and the rogue refills it with a log that
// lacks the write. Seat 2 has lost nothing, and yet gives up the confirmed write, as the other log ends in a later term.
func TestBugHealthyReplicaGivesUpAConfirmedWriteForARefilledOne(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.leadRefillWithout()
	u.part(0, 2)
	u.happens(patience, func() bool { return u.view(1).CaughtUp })
	u.expectKept(func() bool { return true })
}

// One rogue, and one lost disk. The rogue refills seat 1 with a log that lacks a confirmed write, and the two then
// move the seat of the replica that has it. No replica gives way.
func TestBugRefilledReplicaUnseatsTheOneThatHasAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	u.put(theKey, truth)
	u.readOften(40)
	spare := u.outside()
	u.leadRefillWithout(spare)
	u.cutOff(2)
	u.start(spare, storage.NewMemory(), 3)
	if u.happens(absence+promised, func() bool { s := u.nodes[spare].byShard[0]; return s != nil && s.replica.View().CaughtUp }) {
		t.Error("the seat of the replica that has the write has moved")
		u.seats[2] = spare
	}
	u.switchOff(0)
	u.intercept = nil
	u.run(promised)
	u.expectValue("confirmed")
}

// One rogue, and one lost disk. Seat 1 confirms a write and loses its disk. Seat 2 grants its new stream, and only then
// gets the write and confirms it. So the log that refills seat 1 passes through all that either grant could name.
func TestBugConfirmationFromALostDiskStillCounts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	concealed := u.intercept
	u.run(2 * pingEvery)
	u.face(w)
	u.diverge(w, 0, 3000) // so that all it says to seat 1 lies beyond what seat 2 verifies

	u.cutOff(2)
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("confirmed")})
	confirmed := func() bool { _, confirmed := u.session.Confirmation(write); return confirmed }
	u.run(patience)

	u.intercept = concealed
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.client || from == u.seats[0] && to == u.seats[2] || from != u.seats[0] && is[*frame.Report](f)
	})
	u.face(w, u.seats[1], u.seats[2])
	u.start(u.seats[1], storage.NewMemory(), 9)
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })
	granted := u.shard(2).replica.Committed()

	u.intercept = concealed
	u.part(1, 2)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to != u.seats[2] })
	u.face(nil, u.seats[2])
	u.happens(promised, confirmed)
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
	for u.view(1).Term <= u.view(2).Term {
		u.reelect(w.shard())
	}
	if u.run(time.Second); !u.shard(1).replica.HasCommitted(granted) {
		t.Fatal("seat 1's log misses what seat 2 had committed at its grant, so the test shows nothing new")
	}
	u.expectKept(confirmed)
}

// As before, but the rogue first shows seat 2 an unsigned feed in which it has heard of seat 1's new stream. The reply
// is in the log that it signs later, and must not pass for one that was logged after that.
func TestUnsignedFeedMakesNoReplySeemNewerThanALostDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	concealed := u.intercept
	u.run(2 * pingEvery)
	u.face(w, u.seats[2])
	u.showOnlyFeeds(2)
	unsigned := u.intercept
	u.diverge(w, 0, 3000)
	u.part(1, 2)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to == u.seats[2] })
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("confirmed")})
	confirmed := func() bool { _, confirmed := u.session.Confirmation(write); return confirmed }
	u.run(patience)

	u.intercept = unsigned
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[1] && to == u.seats[0] && carries(f, replica.JoinRequest) && u.stream(1).Number > 1 {
			hand(u.shard(0), u.received(from, to, f)) // the branch that has the write hears of it too
		}
		return from == u.client || from != u.seats[0] && is[*frame.Report](f)
	})
	u.face(w, u.seats[1])
	u.start(u.seats[1], storage.NewMemory(), 9)
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
	if u.run(time.Second); u.node(2).witness.Replica(u.seats[0], 0).Hears(1) != u.stream(1) || u.shard(0).replica.Hears(1) != u.stream(1) {
		t.Fatal("the feed and the log must both have heard the new stream, or the test shows nothing")
	}

	u.intercept = concealed
	u.part(1, 2)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to != u.seats[2] })
	u.face(nil, u.seats[2])
	u.happens(promised, confirmed)
	for u.view(1).Term <= u.view(2).Term {
		u.reelect(w.shard())
	}
	u.run(time.Second)
	u.expectKept(confirmed)
}

// One rogue, and a disk that goes back unnoticed. It goes back to a long tail of the rogue's, in whose place it had
// committed a write. That tail must not win the next election.
func TestDiskThatGoesBackToAForkedTailUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	u.leadOneTermTwice(w)
	u.put(theKey, "confirmed")

	// Seat 2 verifies nothing of seat 1 from the moment to which that will go back.
	var old *storage.Memory
	u.switchOff(0)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if old == nil && from == u.seats[2] && carries(f, replica.Append) {
			old = u.backup(1)
		}
		return old != nil && from == u.seats[1] && to == u.seats[2] && !is[*frame.Ping](f) && !is[*frame.Evidence](f) && !is[*frame.FeedAsk](f)
	}
	u.confirm()

	stepDown(u.shard(2))
	u.start(u.seats[1], old, 9)
	u.expectKept(func() bool { return true })
}

// forkWithTail has the rogue commit a write with seat 1, and have seat 2 acknowledge a longer tail of its twin's branch.
func forkWithTail(t *testing.T) (*union, *twin) {
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.part(1, 2)
	u.face(w, u.seats[2])
	u.lose(func(from, _ charter.ID, _ frame.Frame) bool { return from == u.seats[2] })
	u.put(theKey, newer)
	u.readOften(1) // so that seat 1 hears of the commit
	for range 10 {
		w.shard().logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.run(pingEvery)
	if ahead, tail := u.view(1), u.view(2); tail.Commit >= ahead.Commit || tail.Last <= ahead.Last {
		t.Fatalf("seat 2 has no tail past seat 1's commit, so the test shows nothing\n%s", u)
	}
	return u, w
}

// The firms replace the rogue. Seat 2 cuts its tail off as it joins, so no grant of its own may have named that as a floor.
func TestTailThatIsCutUnderAWaiverIsNobodysFloor(t *testing.T) {
	t.Parallel()
	u, _ := forkWithTail(t)
	u.switchOff(0)
	u.twins, u.intercept, u.seats[0] = nil, nil, u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// The rogue keeps its seat, on the disk that has the same tail. So two replicas have a tail to cut.
func TestTwoTailsThatAreCutUnderAWaiverLoseNoWrite(t *testing.T) {
	t.Parallel()
	u, w := forkWithTail(t)
	disk := w.Disk.(*storage.Memory).Clone()
	u.switchOff(0)
	u.start(u.seats[0], disk, 9)
	amended := chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats))
	u.charter = amended
	for seat := range replica.NoSeat {
		u.start(u.seats[seat], u.backup(seat), 10)
	}
	u.must(u.session.Learn(amended))
	u.intercept = nil
	u.expectValue(newer)
}

// One rogue. To install is a local event, so the rogue need make no walk. It commits a write by an acknowledgement of seat 1's,
// installs another branch's snapshot over it, and then commits that branch with both. No honest replica ever commits the write.
func TestRoguesOwnSnapshotConfirmsNoEarlierReply(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, rogue := u.mirror(), u.shard(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	u.lose(func(from, to charter.ID, f frame.Frame) bool { // the rogue passes on the steps that seat 2 has
		relayed := (is[*frame.StridesAsk](f) || is[*frame.Strides](f)) && from != u.seats[0]
		if relayed {
			u.deliver(from, u.seats[3-slices.Index(u.seats[:], from)], f)
		}
		return relayed
	})
	u.part(1, 2)
	u.face(w, u.seats[2])
	u.diverge(w, 3000, 0) // so that the reply lies beyond what seat 2 verifies of the twin
	rogue.logEvent(replica.Checkpoint, 0)
	w.shard().logEvent(replica.Checkpoint, 0) // so that both have the same entry
	u.awaitCertifiedFork(rogue)
	u.run(time.Second)
	commit, hidden, asked := u.view(0).Commit, true, false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && hidden && from == u.seats[0] && to == u.seats[1] {
			u.deliverWithout(from, 1, p, func(m *replica.Message) bool { return m.Commit > commit || m.Type.Elects() })
			return true
		}
		return from == u.client && !asked && !is[*frame.Requests](f) || hidden && from == u.seats[1] && carries(f, replica.PreVote)
	})
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("confirmed")})
	confirmed := func() bool { _, confirmed := u.session.Confirmation(write); return confirmed }

	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })
	for range replica.RootEvery {
		u.shard(2).logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "seat 2 has committed a root", func() bool { return u.view(2).RootIndex > 0 })
	stepDown(u.shard(2))
	u.shard(2).logEvent(replica.Checkpoint, 0)
	u.twins = nil
	u.offerOnlySkips()
	stepDown(rogue)
	u.installUnchecked(0)
	u.await(promised, "the rogue has seat 2's log", func() bool { return u.view(0).Lead == 2 && u.view(0).CaughtUp })
	hidden = false
	u.shard(1).logEvent(replica.Forget, 0)
	rogue.logEvent(replica.Depose, 0)
	u.await(promised, "so has seat 1", func() bool { return u.view(1).Commit > replica.RootEvery })
	asked = true
	u.happens(promised, confirmed)
	u.expectKept(confirmed)
}
