package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// In all of these tests seat 0 is the one rogue, and seats 1 and 2 are honest.

// forkHas reports whether a frame has a message that matches.
func forkHas(f frame.Frame, match func(*replica.Message) bool) bool {
	p, ok := f.(*frame.Parcel)
	return ok && slices.ContainsFunc(p.Items, func(item frame.Item) bool { return item.Message != nil && match(item.Message) })
}

// forkVouchForAll has the rogue, as a witness, confirm whatever it is asked about.
func forkVouchForAll(u *union) {
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[0] {
			v.Spans = nil
			for i := range v.Verdicts {
				v.Verdicts[i] = frame.Confirmed
			}
		}
	})
}

// forkEnd switches the rogue off, mends the network, and gives the honest replicas the promised time.
func forkEnd(u *union) {
	u.t.Helper()
	u.switchOff(0)
	u.intercept, u.everyMoment = nil, nil
	u.expectProof()
	u.run(promised)
}

// forkExpectKept ends an attack on a write. One that was confirmed must be read back.
func forkExpectKept(u *union, confirmed func() bool) {
	u.t.Helper()
	forkEnd(u)
	if got := string(u.get().Value); confirmed() && got != "confirmed" {
		u.t.Fatalf("a confirmed write is lost: the client reads %q\n%s", got, u)
	}
}

// forkOneTermTwice parts the honest replicas. The twin wins a term by seat 1's vote, and commits a long log by acknowledgements
// of seat 1's, which is not told so. The rogue's first process then elects seat 2 in that same term.
func forkOneTermTwice(u *union, w *twin) {
	u.t.Helper()
	twin, commit := w.shard(), u.view(0).Commit
	u.part(1, 2)
	u.face(w, u.seats[1])
	u.diverge(w, 0, 3000) // so that all it says to seat 1 lies beyond what seat 2 verifies
	u.reelect(twin)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		tellsOfCommit := from == u.seats[0] && to == u.seats[1] && forkHas(f, func(m *replica.Message) bool { return m.Commit > commit })
		return tellsOfCommit || from == u.seats[1] && carries(f, replica.PreVoteAck)
	})
	for range replica.RootEvery {
		twin.logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "the twin has committed a root", func() bool { return twin.replica.View().RootIndex > 0 })
	stepDown(twin)
	twin.logEvent(replica.Checkpoint, 0)
	u.await(patience, "seat 1 has certified a checkpoint", func() bool {
		return slices.ContainsFunc(twin.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > 3000 })
	})
	u.twins = nil
	u.part(0, 1)
	u.shard(0).logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })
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
	forkVouchForAll(u)
	u.run(2 * pingEvery)
	concealed := u.intercept
	forkOneTermTwice(u, w)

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
		return from == u.seats[2] && to == u.seats[1] && forkHas(f, func(*replica.Message) bool { return true })
	})
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("confirmed")})
	u.run(2 * time.Second)
	u.shard(2).logEvent(replica.Checkpoint, 0) // its append brings the commit index
	u.run(time.Second)

	// Seat 2 takes the long log as a snapshot.
	heldUp := u.intercept
	u.part(1, 2)
	stepDown(u.shard(2))
	u.run(time.Second)
	elect := u.saveVote(first, 2)
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	confirmed := func() bool { _, confirmed := u.session.Confirmation(write); return confirmed }
	if !u.happens(promised, func() bool { return u.shard(2).replica.Installed() != 0 }) {
		forkExpectKept(u, confirmed)
		return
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
	forkExpectKept(u, confirmed)
}

// The shard has had a waiver, and has long been well. Later seat 1 loses power, and nothing else. That is taken for a new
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
	u.losePower(1, 9)
	u.await(promised, "seat 1 has joined", func() bool { return !u.view(1).Waiting })
	u.run(2 * pingEvery)

	u.concealFork()
	forkOneTermTwice(u, w)

	u.concealFork()
	u.part(0, 1)
	if u.put(theKey, "confirmed"); !u.confirms() {
		u.expectRecovery()
		return
	}

	u.part(1, 2)
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(time.Second)
	elect := u.saveVote(first, 2)
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	u.happens(promised, func() bool { return u.shard(2).replica.Installed() != 0 })
	forkExpectKept(u, func() bool { return true })
}

// A write is confirmed, so seats 1 and 2 both have it. Seat 1 then loses its disk, and the rogue refills it with a log that
// lacks the write. Seat 2 has lost nothing, and yet gives up the confirmed write, as the other log ends in a later term.
func TestBugHealthyReplicaGivesUpAConfirmedWriteForARefilledOne(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, first := u.mirror(), u.shard(0)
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
	u.face(w, u.seats[1])
	u.diverge(w, 0, 3000)
	u.await(patience, "one branch has the write", func() bool { return u.view(0).Last == u.view(2).Last })
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(5 * moment)
	u.saveVote(first, 2)(w.shard())
	u.part(0, 2)
	u.happens(patience, func() bool { return u.view(1).CaughtUp })
	forkExpectKept(u, func() bool { return true })
}

// Both branches of a fork get past a root, and one has more than 64 MiB of values at revisions that the other has used too.
// After the proof the replica with the shorter log is offered a snapshot, which its storage refuses for ever.
func TestBugShardStopsForGoodAfterAForkWithLargeValues(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.part(1, 2)
	u.face(w, u.seats[1])
	for range replica.RootEvery {
		w.shard().logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "seat 1 has a root", func() bool { return u.view(1).RootIndex > 0 })
	large := bytes.Repeat([]byte("v"), replica.MaxValue)
	for i := range 65 {
		u.do(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "large ", i), Value: large})
	}
	u.writeMuch()
	u.shard(2).logEvent(replica.Checkpoint, 0)
	forkEnd(u)
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

// forkGiveWay ends a fork, and returns as soon as one honest replica has made way for the other's log, with no part of
// a snapshot yet. Both had committed the truth, and it was confirmed before the fork began.
func forkGiveWay(t *testing.T) (u *union, winner replica.Seat) {
	u = leadTwice(t)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.SnapshotPart](f) })
	u.expectProof()
	u.happens(promised, func() bool { return u.view(1).Last == 0 || u.view(2).Last == 0 })
	if u.intercept, winner = nil, 1; u.view(1).Last == 0 {
		winner = 2
	}
	return u, winner
}

// The replica that gives way after a fork erases its records before it has any others. The other one then loses its disk.
func TestBugOneLostDiskAfterAForkEmptiesTheShard(t *testing.T) {
	t.Parallel()
	u, winner := forkGiveWay(t)
	u.await(patience, "the other has joined", func() bool { return !u.view(3 - winner).Waiting })
	u.start(u.seats[winner], storage.NewMemory(), 9)
	u.run(promised)
	if result, err := u.try(readOfTheKey); err == nil && string(result.Value) != truth {
		u.confirm()
		t.Fatalf("the client reads %q (found: %t), and that is confirmed\n%s", result.Value, result.Found, u)
	}
}

// As before, but the firms evict the other replica, and reseat the shard with the one that gave way.
func TestBugEvictionAfterAForkLosesEveryRecord(t *testing.T) {
	t.Parallel()
	u, winner := forkGiveWay(t)
	evicted, seats := u.charter.Member(u.seats[winner]), u.seats
	seats[0] = u.outside()
	u.switchOff(winner)
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	u.charter, seats[winner] = u.newest(), u.newest().Named("fifth").ID
	u.keys = append(u.keys, make([]*keys.Private, int(seats[winner])+1-len(u.keys))...)
	u.keys[seats[winner]] = chartertest.Key("fifth")
	u.start(seats[0], storage.NewMemory(), firstBoot)
	u.start(seats[winner], storage.NewMemory(), firstBoot)
	u.amend(u.newest().Waiver(0, seats))
	u.seats = seats
	u.run(promised)
	if result := u.get(); string(result.Value) != truth {
		t.Fatalf("a record that was confirmed before the fork is lost: the client reads %q (found: %t)\n%s", result.Value, result.Found, u)
	}
}
