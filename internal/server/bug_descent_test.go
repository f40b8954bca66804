package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A replica installs a snapshot only once it has followed the log's hash back to its own commit. These tests
// are about the steps of that walk being nowhere, and about what the walk leaves open after a lost disk.

func descentExpectService(u *union) {
	u.t.Helper()
	if u.run(5 * promised); !u.servesWithin(promised, readTheKey) {
		u.t.Fatalf("two honest replicas have reached each other for six minutes, and do not serve\n%s", u)
	}
	u.expectTruth()
}

// No rogue. Seat 2 was refilled after seat 1's copy was taken, so its steps do not reach back to that copy.
func TestRestoreFromCopiesOfTwoAgesServes(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	older := u.backup(1)
	u.writeMuch()
	u.run(patience)
	u.loseDisk(2, storage.NewMemory(), 3)
	u.writeMuch()
	u.run(patience)
	restore := charter.Change{Kind: charter.Restore, Term: time.Unix(1e9, 0).UTC().Format(time.RFC3339)}
	diskRestore(u, []charter.Change{restore}, nil, map[charter.ID]*storage.Memory{u.seats[1]: older, u.seats[2]: u.backup(2)})
	if !u.servesWithin(promised, readTheKey) {
		u.amend(u.newest().Waiver(0, u.seats))
	}
	descentExpectService(u)
}

// No rogue, and no lost disk. A successor has a planned restart before it has installed anything, while seat 1 is cut off.
// It then has no replay of seat 1, and so fetches no steps for it. The leader goes down.
func TestSuccessorThatRestartsHasTheStepsForItsPeer(t *testing.T) {
	u, spare := movingUnion(t)
	u.switchOff(2)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == spare && carries(f, replica.Offer) })
	u.await(absence+promised, "the successor has joined", func() bool {
		s := u.nodes[spare].byShard[0]
		return s != nil && s.seated && !s.replica.View().Waiting
	})
	u.seats[2] = spare
	root := u.view(0).RootIndex
	for range replica.RootEvery {
		u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "the leader has the next root", func() bool { return u.view(0).RootIndex > root })
	u.cutOff(1) // before it has heard so
	u.run(3 * time.Second)
	disk := u.stop(2)
	u.intercept = nil
	u.cutOff(1)
	u.start(spare, disk, 5)
	u.await(promised, "it is refilled", func() bool { return u.view(2).CaughtUp })
	u.writeMuch()
	u.shard(2).logEvent(replica.Checkpoint, 0)
	u.switchOff(0)
	u.intercept = nil
	descentExpectService(u)
}

// No rogue. Seat 2 is still fetching a root when seat 1 is refilled from a later one. The leader goes down.
func TestOverlappingRefillsLeaveNoGapInTheSteps(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	u.writeMuch()
	slow := true
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[2] && slow && is[*frame.SnapshotPart](f)
	})
	u.shard(2).openBlank(false) // as a successor does: if it had lost data, seat 1 would wait until it is refilled
	u.await(promised, "seat 2 has an offer", func() bool { return u.view(2).Offer != nil })
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Offer) })
	for range 2 * replica.RootEvery {
		u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.run(time.Second)
	u.start(u.seats[1], storage.NewMemory(), 4)
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
	slow = false
	u.await(promised, "seat 2 has installed its root", func() bool { return u.view(2).Commit > 0 })
	u.switchOff(0)
	u.intercept = nil
	descentExpectService(u)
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
	forkExpectKept(u, confirmed)
}

// One rogue, and one lost disk. The rogue refills seat 1 with a log that lacks a confirmed write, and the two then
// move the seat of the replica that has it. No replica gives way.
func TestBugRefilledReplicaUnseatsTheOneThatHasAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	u.put(theKey, truth)
	u.readOften(40)
	w, first, spare := u.mirror(), u.shard(0), u.outside()
	u.switchOffOutsider()
	u.concealFork()
	forkVouchForAll(u)
	u.run(2 * pingEvery)
	first.logEvent(replica.Transfer, 2)
	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(0).Lead == 2 && u.view(0).CaughtUp })
	concealed := u.intercept
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[0] && carries(f, replica.Append) })
	u.put(theKey, "confirmed")
	confirmed := u.confirms()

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
	u.face(w, u.seats[1], spare)
	u.diverge(w, 0, 3000)
	u.await(patience, "one branch has the write", func() bool { return u.view(0).Last == u.view(2).Last })
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(5 * moment)
	u.saveVote(first, 2)(w.shard())
	u.cutOff(2)
	u.start(spare, storage.NewMemory(), 3)
	moved := u.happens(absence+promised, func() bool { s := u.nodes[spare].byShard[0]; return s != nil && s.replica.View().CaughtUp })
	if u.switchOff(0); moved {
		u.seats[2] = spare
	}
	u.intercept = nil
	u.run(promised)
	if got := string(u.get().Value); confirmed && got != "confirmed" {
		t.Fatalf("a confirmed write is lost: the client reads %q\n%s", got, u)
	}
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
	u.await(patience, "seat 1 has certified a checkpoint", func() bool {
		return slices.ContainsFunc(rogue.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > 3000 })
	})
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
	forkExpectKept(u, confirmed)
}
