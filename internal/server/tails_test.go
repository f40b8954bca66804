package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// The rogue leads and keeps seat 1 behind. Every few seconds it tells seat 2 to take over, too late for that to succeed.
// Seat 1 takes those for elections on a long tail, and in the end heeds no candidacy of seat 2's. The rogue then stops.
// It has signed nothing false, and no frame between the honest replicas is lost.
func TestBugReplicaThatIsKeptBehindNeverVotesForTheOtherAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	rogue, toSecond := u.shard(0), true
	var takeOver frame.Frame
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		switch {
		case !ok || from != u.seats[0] || to == u.client:
			return false
		case to == u.seats[1]:
			u.deliverWithout(from, 1, p, func(m *replica.Message) bool { return m.Type == replica.Append || m.Type == replica.Offer })
		default:
			u.deliverWithout(from, 2, p, func(*replica.Message) bool { return !toSecond })
			if carries(f, replica.TakeOver) {
				takeOver = f
			}
		}
		return true
	})
	for u.view(2).Commit < u.view(1).Commit+replica.LongTail {
		for range 32 {
			rogue.logEvent(replica.Checkpoint, 0) // each adds an empty entry, as a write would
		}
		u.run(5 * moment)
	}
	for range 64 {
		takeOver, toSecond = nil, false
		rogue.logEvent(replica.Transfer, 2)
		if !u.happens(patience, func() bool { return takeOver != nil }) {
			break
		}
		stepDown(rogue)
		rogue.logEvent(replica.Campaign, 0)
		u.happens(patience, func() bool { return u.view(0).Lead == 0 })
		u.deliver(u.seats[0], u.seats[2], takeOver)
		u.run(3 * moment)
		toSecond = true
		rogue.logEvent(replica.Tick, 0)
		u.run(servesAfter + time.Second)
	}
	u.switchOff(0)
	u.intercept = nil
	if u.run(promised); !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

// Seat 2 gives its votes to a branch with a short log, and so counts none of those elections. The other branch wins by them, and
// hands seat 1 so many uncommitted entries that it may not stand. Nor does it vote for seat 2, whose log is behind its own.
func TestBugShardStopsForGoodAfterAForkThatLeavesALongTail(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, first := u.mirror(), u.shard(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.part(1, 2)
	u.face(w, u.seats[1])
	concealed, twin := u.intercept, w.shard()
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to == u.seats[1] && hasMessages(f) || from == u.seats[2] && carries(f, replica.PreVote)
	})
	for twin.replica.Leader() == 0 {
		twin.logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
	}
	stepDown(first)
	voted := false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from != u.seats[2] || to != u.seats[0] || !carries(f, replica.PreVoteAck) && !carries(f, replica.VoteAck) {
			return false
		}
		twin.peerAt(2).forgive()
		voted = carries(f, replica.VoteAck)
		hand(twin, u.received(from, to, f))
		return voted
	})
	for range replica.LongTail {
		stepDown(twin)
		voted = false
		twin.logEvent(replica.Campaign, 0)
		first.logEvent(replica.Campaign, 0)
		if !u.happens(patience, func() bool { return voted }) {
			break
		}
	}
	u.intercept = concealed
	u.part(0, 2)
	last := twin.replica.View().Last
	u.happens(promised, func() bool { return u.view(1).Last == last })
	u.switchOff(0)
	u.intercept, u.everyMoment = nil, nil
	u.expectProof()
	u.run(promised)
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

// With no fork, and so no proof. Seat 2 commits a long tail, and the rogue overlooks that. Seat 2 then counts none of the
// elections by which the rogue doubles what is for it still uncommitted. Seat 1 gets all of it, and may stand no more.
func TestBugShardStopsForGoodAfterElectionsThatNobodyCounts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	rogue := u.shard(0)
	rogue.logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(0).Lead == 2 && u.view(0).CaughtUp && u.view(1).CaughtUp })
	u.part(1, 2)
	commit, toFirst := u.view(0).Commit, false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		switch {
		case !ok || from == u.client || to == u.client:
			return false
		case to == u.seats[0]:
			u.deliverWithout(from, 0, p, func(m *replica.Message) bool {
				return from == u.seats[2] && m.Commit > commit || m.Type == replica.PreVote
			})
		case to == u.seats[1]:
			u.deliverWithout(from, 1, p, func(*replica.Message) bool { return !toFirst })
		default:
			u.deliverWithout(from, 2, p, func(m *replica.Message) bool { return m.Type == replica.Append })
		}
		return true
	})
	for range replica.LongTail - 8 { // checkpoints stand for the elections of TestFollowerCannotFillALeadersLogByElectingIt
		u.shard(2).logEvent(replica.Checkpoint, 0)
	}
	u.await(promised, "seat 2 has committed them", func() bool { return u.view(2).Commit == u.view(2).Last })
	rogue.logEvent(replica.Depose, 0)
	for u.happens(patience, func() bool { return u.view(0).Lead == 0 }) && u.view(0).Last < commit+2*replica.LongTail {
		rogue.peerAt(2).forgive()
		standAgain(rogue)
	}
	last := u.view(0).Last
	toFirst = true
	u.happens(promised, func() bool { return u.view(1).Last == last })
	u.switchOff(0)
	u.intercept = nil
	if u.run(promised); !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

// hasMessages reports whether a frame has any message between replicas.
func hasMessages(f frame.Frame) bool {
	p, ok := f.(*frame.Parcel)
	return ok && slices.ContainsFunc(p.Items, func(item frame.Item) bool { return item.Message != nil })
}

// forgive has a rogue's replica drop all that would keep it from holding elections with a peer.
func (peer *peerReplica) forgive() {
	peer.nuisance, peer.elections, peer.leftOneOutAt = nuisance{}, elections{}, 0
}

// Seat 1 has a long tail that seat 2 lacks, so only it can lead. Each time that seat 2 elects it, the term ends before anything
// is committed, as a rogue or the network may arrange. However often that was, seat 2 must vote for it again.
func TestElectionsThatFailOnALongTailBarNobodyForGood(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOff(0)
	u.await(patience, "seat 1 leads", func() bool { return u.view(2).Lead == 1 && u.view(2).CaughtUp })
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[1] && carries(f, replica.Append) })
	for u.view(1).Lead == 1 {
		u.shard(1).logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
	}
	first := u.view(1).Last
	u.every(100*time.Millisecond, func() {
		if u.shard(2).peerAt(1).nuisance = (nuisance{}); u.view(1).Lead == 1 {
			standAgain(u.shard(1))
		}
	})
	u.run(2 * promised)
	if won := u.view(1).Last - first; won < electionsInARow || won > 5*electionsInARow {
		t.Fatalf("in two minutes it has won %d elections", won)
	}
	u.intercept, u.everyMoment = nil, nil
	if !u.servesWithin(2*promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

func TestAYearOfElectionsWithBothPeersLeavesATailThatAFollowerTakes(t *testing.T) {
	var e elections
	last := uint64(replica.LongTail)
	for now := time.Duration(0); now < 365*24*time.Hour; now = max(now, e.pausedUntil) {
		e.note(last, 0, now)
		last += 2
	}
	if last > maxHandedTail {
		t.Fatalf("the tail has %d entries", last)
	}
}

// Writes on top of a thousand empty entries would use up the room that is kept for elections.
func TestLeaderTakesNoWriteOnALongTail(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	leader := u.shard(0)
	tail := func() uint64 { return u.view(0).Last - u.view(0).Commit }
	for tail() < replica.LongTail-1 {
		leader.logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	writes := make([]replica.Request, 3)
	for i := range writes {
		writes[i] = replica.Request{Op: replica.Delete, Client: u.client, Key: []byte(theKey), Session: 1, Seq: uint64(i + 1)}
		replica.SignWrites(chain.Signer{Member: u.client, Union: u.charter.Union(), Key: u.keys[u.client]}, []*replica.Request{&writes[i]})
	}
	leader.stepWith(&replica.Input{Kind: replica.KindRequests, Requests: writes}, arrival{}, make([][]byte, len(writes)))
	if tail() != replica.LongTail || leader.replica.Room() != 0 {
		t.Fatalf("it has %d uncommitted entries, and room for a weight of %d", tail(), leader.replica.Room())
	}
}

// commitNothingMore has seat 0 help to commit nothing, do something as leader, and step down for good.
func (u *union) commitNothingMore(meanwhile func()) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok = ok && to == u.seats[0]; ok {
			u.deliverWithout(from, 0, p, func(m *replica.Message) bool {
				return m.Type == replica.Append || m.Type == replica.Round || m.Type == replica.AppendAck && m.Index > u.view(0).Commit
			})
		}
		return ok
	})
	meanwhile()
	stepDown(u.shard(0))
	u.every(moment, func() { u.shard(0).campaignAt = u.now + time.Hour })
	u.keepApart(1, 2)
}

// keepApart gives two seats a round trip of 100 ms.
func (u *union) keepApart(a, b replica.Seat) {
	u.delay(5*moment, func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.seats[a] && to == u.seats[b] || from == u.seats[b] && to == u.seats[a]
	})
}

// The rogue leaves both others a long tail. Whenever one of them is elected, the rogue has it write a checkpoint before
// the other has answered. That takes only a few requests or messages, if it has kept the segment nearly full.
func TestLeaderThatIsElectedOnALongTailOutlastsACheckpoint(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.commitNothingMore(func() {
		for u.view(0).Lead == 0 {
			u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
		}
		u.await(patience, "both have the tail", func() bool { return min(u.view(1).Last, u.view(2).Last) == u.view(0).Last })
	})
	var term uint64
	u.every(moment, func() {
		for _, seat := range replica.Seat(0).Others() {
			if v := u.view(seat); v.Lead == seat && v.Term > term {
				term = v.Term
				u.shard(seat).logEvent(replica.Checkpoint, 0)
			}
		}
	})
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas reach each other, and do not serve\n%s", u)
	}
	u.expectTruth()
}

// The rogue leaves seat 2 one entry behind, and then sends the next leader so much that it writes a checkpoint in every round trip.
func TestFollowerThatIsBehindIsFoundAlthoughCheckpointsOvertakeItsAnswers(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.leaveOut()
	u.put(theKey, "paid")
	u.intercept = nil
	u.commitNothingMore(func() {})
	u.every(8*moment, func() {
		if u.view(1).Lead == 1 {
			u.shard(1).logEvent(replica.Checkpoint, 0)
		}
	})
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas reach each other, and do not serve\n%s", u)
	}
	u.expectValue("paid")
}

// While nobody calls, the rogue leads on a long tail and commits nothing. It keeps letting the other two elect one of themselves, and ends
// that term before its first commit. Its own terms are long enough to clear it of blame. It stops once their elections are long paused.
func TestRogueCannotHaveHonestElectionsPausedWhileAShardIsIdle(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue := u.shard(0)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		switch {
		case ok && to == u.seats[0]:
			u.deliverWithout(from, 0, p, func(m *replica.Message) bool {
				return m.Type == replica.AppendAck && !m.Rejected || m.Type == replica.PreVote || m.Type == replica.Vote
			})
			return true
		case ok && from == u.seats[0] && to != u.client && to != u.outside():
			u.deliverWithout(from, replica.Seat(slices.Index(u.seats[:], to)), p, func(m *replica.Message) bool { return m.Type.Acknowledges() })
			return true
		}
		return false
	})
	u.keepApart(1, 2)
	for u.view(0).Lead == 0 {
		rogue.logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
	}
	u.await(patience, "both have the tail", func() bool { return min(u.view(1).Last, u.view(2).Last) == u.view(0).Last })
	var ledSince time.Duration
	u.every(moment, func() {
		rogue.peers[0].forgive()
		rogue.peers[1].forgive()
		rogue.campaignAt, rogue.tickAt, rogue.peers[0].lagging, rogue.peers[1].lagging = u.now+time.Hour, u.now+time.Hour, lagging{}, lagging{}
		switch lead := u.view(0).Lead; {
		case lead == 0 && u.now-ledSince > servesAfter:
			stepDown(rogue)
		case lead != 0 && lead != replica.NoSeat:
			rogue.logEvent(replica.Depose, 0)
			ledSince = u.now
		}
	})
	longPaused := func() bool { return u.shard(1).peerAt(2).elections.pausedUntil > u.now+promised }
	u.happens(10*time.Minute, func() bool { return longPaused() && u.view(1).Lead == 0 || u.view(1).Commit > replica.LongTail })
	u.switchOff(0)
	u.intercept, u.everyMoment = nil, nil
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have always reached each other, and do not serve\n%s", u)
	}
}

// As in TestFollowerCannotFillALeadersLogByElectingIt, but seat 0 keeps being restarted, which the status advises.
// If each restart began the count again, a dozen that were minutes apart would leave a tail that seat 1 never takes.
func TestRestartsDoNotRenewARoguesElections(t *testing.T) {
	t.Parallel()
	const restarts = 4
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.switchOffOutsider()
	rogue := u.shard(2)
	u.part(0, 1)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok = ok && to == u.seats[2]; ok {
			u.deliverWithout(from, 2, p, func(m *replica.Message) bool { return from != u.seats[0] || m.Type == replica.Append })
		}
		return ok
	})
	for u.view(0).Lead == 0 {
		u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry, until it steps down
	}
	u.every(moment, func() {
		rogue.peers[0].forgive()
		if rogue.campaignAt = u.now + time.Hour; u.view(2).Lead == 0 {
			rogue.logEvent(replica.Depose, 0) // it cannot win, but the term ends
		}
	})
	u.await(promised, "the elections are paused", func() bool { return u.shard(0).peerAt(2).elections.pause > 0 })
	first := u.view(0).Last
	for i := range uint64(restarts) {
		u.start(u.seats[0], u.stop(0), 10+i)
		u.run(minElectionPause * 3 / 4)
	}
	if won := u.view(0).Last - first; won != restarts {
		t.Fatalf("%d restarts have allowed %d elections\n%s", restarts, won, u)
	}
	u.intercept, u.everyMoment = nil, nil
	u.switchOff(2)
	u.expectTruth()
}
