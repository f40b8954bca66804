package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Attacks on the fixes of hangs.

// strandMove drains seat 2. The rogue, which has one of the other seats, lets that move be committed and certifies nothing. It then forks.
func strandMove(t *testing.T, rogue replica.Seat) *union {
	u := paidUnion(t, 5, soonAbsent)
	honest, id := rogue.Third(2), u.seats[rogue]
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == id && (is[*frame.ApprovalAsk](f) || is[*frame.Consent](f) && u.shard(rogue).replica.Marked())
	})
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "the move is committed", u.shard(honest).replica.Marked)
	u.put(theKey, newer)
	u.run(patience)
	u.deliver(id, u.seats[honest], &frame.Tip{Authenticator: u.invent(rogue, u.head(rogue).Position)})
	u.awaitProof(rogue, honest)
	return u
}

// Nobody calls, so an honest leader has no cause to step down, and the leaver goes on believing in it.
func TestStatusNamesAMoveThatAnExposedStayerHasStranded(t *testing.T) {
	t.Parallel()
	for rogue := range replica.Seat(2) {
		u := strandMove(t, rogue)
		u.run(promised + patience)
		if stalls := u.node(rogue.Third(2)).Status(0).Stalls; len(stalls) != 1 || stalls[0].For < promised || stalls[0].Cause != frame.Stranded {
			t.Fatalf("the shard has stopped, and the honest stayer says %+v\n%s", stalls, u)
		}
		exposed, drained := u.seats[rogue], u.seats[2]
		u.amend(u.newest().Waiver(0, u.seats))
		u.expectValue(newer)
		u.switchOff(rogue)
		u.awaitSettled(func(r charter.Roster) bool { return r.Seats[rogue] != exposed && r.Seats[2] != drained })
		u.awaitVerdicts()
		u.expectValue(newer)
		u.confirm()
	}
}

func TestShardServesAlthoughARogueStrandsAMove(t *testing.T) {
	knownbug.Open(t, "H57", "the rogue has stopped the shard")
	u := strandMove(t, 1)
	if !u.servesWithin(promised, readOfTheKey) {
		t.Fatalf("the rogue has stopped the shard, although both honest replicas run and hold a proof\n%s", u)
	}
	u.expectValue(newer)
}

// The rogue certifies the move, and falls silent as it takes effect. Only its grant would let the successor join.
func TestShardServesAlthoughARogueKeepsASuccessorOut(t *testing.T) {
	knownbug.Open(t, "H57", "the rogue has stopped the shard")
	u := paidUnion(t, 5, soonAbsent)
	rogue := u.rogue(1)
	u.lose(func(from, _ charter.ID, _ frame.Frame) bool {
		return from == u.seats[1] && rogue.charter().Roster(0).Number > 0
	})
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.awaitMove(0)
	if !u.servesWithin(promised, readOfTheKey) {
		t.Fatalf("the rogue has stopped the shard, although the stayer, the leaver and the successor run\n%s", u)
	}
	u.expectValue(paid)
}

// Seats 0 and 1 lose their disks. If one of them is a rogue and says nothing of that, a gateway needs seat 2's word.
func TestSoundReplicaSaysThatBothItsPeersHaveLostData(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	saysSo := func() bool { stalls := u.node(2).Status(0).Stalls; return len(stalls) == 1 && stalls[0].Damaged }
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && carries(f, replica.JoinGrant)
	})
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.losePower(0, 7)
	u.keep(promised/2, "one lost disk and a grant that is withheld are no such loss", func() bool { return !saysSo() })
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 8)
	if u.expectNoRead(); !u.needsWaiver(1) || !saysSo() {
		t.Fatalf("two disks are lost, and seat 1 asks for a waiver: %t; seat 2 bears that out: %t\n%s", u.needsWaiver(1), saysSo(), u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}

// An empty root is whole as soon as it is named. Seat 2 is to leave, and the rogue stays.
func TestSuccessorIsNotReadyOnOneStayersWordForAnEmptyRoot(t *testing.T) {
	for name, invitations := range map[string]func(index uint64, root wire.Hash) [charter.Seats]*frame.Invite{
		"the rogue names it for the honest leader to supply": func(index uint64, root wire.Hash) [charter.Seats]*frame.Invite {
			return [...]*frame.Invite{{Seat: 2, Leads: true, Index: index, Root: root}, {Seat: 2, Index: index, Root: trie.Empty}, nil}
		},
		"a leaver that has lost its disk seconds the rogue": func(uint64, wire.Hash) [charter.Seats]*frame.Invite {
			return [...]*frame.Invite{nil, {Seat: 2}, {Seat: 2}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u, spare := movingUnion(t)
			u.every(time.Second, func() {
				for seat, f := range invitations(u.shard(0).state.Latest()) {
					if f != nil {
						u.deliver(u.seats[seat], spare, f)
					}
				}
			})
			u.await(patience, "two invite it", func() bool { return u.nodes[spare].invitedByTwo(0, u.now) })
			u.keep(patience, "it is not ready, as it has no records", func() bool { return !u.nodes[spare].learning.of[0].fetched })
		})
	}
}

// The rogue stays, and names the shard's first root for the honest leader to supply. Seat 2 would leave for a successor that has next to nothing.
func TestSuccessorIsNotReadyWithAnOldRoot(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, soonAbsent)
	spare, old := u.outside(), new(frame.Invite)
	old.Index, old.Root = u.shard(0).state.Latest()
	for i := range 2 * replica.RootEvery {
		u.put(fmt.Sprint("new ", i), "v") // an old root is supplied only while none of its values is overwritten
	}
	u.switchOff(2)
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if invite, ok := f.(*frame.Invite); ok && from == u.seats[1] {
			invite.Index, invite.Root = old.Index, old.Root
		}
	})
	u.await(absence+promised, "it has the old root", func() bool {
		l := u.nodes[spare].learning.of[0]
		return l != nil && l.fetch != nil && l.fetch.Want() == nil && l.index == old.Index
	})
	u.keep(patience, "it is not ready", func() bool { l := u.nodes[spare].learning.of[0]; return l != nil && !l.fetched })
	u.intercept = nil
	u.expectSeat(2, spare)
	u.expectValue(paid)
}

// As TestReadsThatAWitnessHasCommittedOutlastTheirLeadersDisk, but the leader then opens more streams than a witness holds commits for.
func TestReadsThatAWitnessHasCommittedOutlastACrashLoopOnANewDisk(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.losePower(2, 2)
	u.part(1, 2)
	var reads []*session.Result
	for i := range 40 {
		u.put(theKey, fmt.Sprint(i))
		reads = append(reads, u.get())
	}
	u.start(u.seats[0], storage.NewMemory(), 3)
	for i := range uint64(40) {
		u.run(time.Second)
		u.losePower(0, 4+i)
	}
	u.intercept = nil
	u.awaitVerdicts()
	// The feed of the last two reads had not left for seat 2, and the key of the first of those has changed (H102).
	allowed := 1
	if _, confirmed := u.session.Confirmation(reads[38]); confirmed {
		allowed = 0
	}
	if u.expectConfirmed(true, slices.Delete(reads, 38, 39)...); u.session.Missed() > allowed || u.session.Unreplayed() > 2 {
		t.Errorf("other receipts were given up\n%s", u)
	}
}

// As TestReceiptsOfADeadSignerAreSettledAfterAWaiver, with results that leave no version. After the waiver the same value is written at the same revisions.
func TestReceiptsOfADeadSignerAreNotTakenForLaterWrites(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		u := paidUnion(t, 4, noMoves)
		u.put("doomed", "v")
		revision := u.get().Revision
		u.confirm()
		disk := u.backup(1)
		u.cutOff(2)
		ops := []session.Op{
			{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)},
			readOfTheKey,
			{Kind: replica.Put, Key: []byte(theKey), Value: []byte(falsehood), If: true, Expect: revision},
			{Kind: replica.Delete, Key: []byte("doomed")},
			{Kind: replica.Get, Key: []byte("doomed")},
			{Kind: replica.Delete, Key: []byte("doomed")},
		}
		var results []*session.Result
		for _, op := range ops {
			results = append(results, u.do(op))
		}
		u.switchOff(0)
		if !lost {
			disk = u.backup(1)
		}
		u.start(u.seats[1], disk, 7)
		u.intercept, u.seats[0] = nil, u.outside()
		u.amend(u.newest().Waiver(0, u.seats))
		for range 10 {
			u.put(theKey, newer)
		}
		u.awaitVerdicts()
		for i, result := range results {
			if _, confirmed := u.session.Confirmation(result); confirmed == lost {
				t.Errorf("the writes are lost: %t; result %d is confirmed: %t", lost, i, confirmed)
			}
		}
	}
}

// endTermsWhenCalled has a rogue take the lead, and commit, but serve no call. It ends its term as soon as a follower relays one, so
// that none waits for long. It stands again at once, or lets an honest replica be elected first and deposes that.
func (u *union) endTermsWhenCalled(at replica.Seat, letsOthersWin bool) {
	rogue := u.shard(at)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		seat, leads := slices.Index(u.seats[:], to), u.view(at).Lead == at
		switch {
		case to == u.seats[at] && isCall(f):
			if leads && is[*frame.Relay](f) {
				if stepDown(rogue); !letsOthersWin {
					rogue.logEvent(replica.Campaign, 0)
				}
			}
		case ok && to == u.seats[at]:
			u.deliverWithout(from, at, p, func(m *replica.Message) bool { return m.Type == replica.PreVote || m.Type == replica.Vote })
			if !leads && !letsOthersWin && carries(f, replica.PreVote) {
				rogue.logEvent(replica.Campaign, 0)
			}
		case ok && seat >= 0 && from == u.seats[at]:
			u.deliverWithout(from, replica.Seat(seat), p, func(m *replica.Message) bool { return m.Type.Acknowledges() })
		default:
			return false
		}
		return true
	})
	u.outrun(at)
	u.every(moment, func() {
		if rogue.transferAt = u.now + time.Hour; u.view(at).Lead != at && u.view(at).Lead != replica.NoSeat {
			rogue.logEvent(replica.Depose, 0)
		}
	})
	u.await(patience, "the rogue leads", func() bool { return u.view(at).Lead == at && u.view(at).CaughtUp })
}

// A client that has waited in vain turns to the followers only every few seconds, so nine such terms and the pairing off took over a minute.
func TestLeaderCannotShakeOffRelayedCallsByEndingItsTerm(t *testing.T) {
	t.Parallel()
	for at := range replica.NoSeat {
		for _, letsOthersWin := range []bool{false, true} {
			u := newUnion(t, longRetention)
			u.run(15 * time.Second)
			u.endTermsWhenCalled(at, letsOthersWin)
			first := u.view(at).Term
			if !u.servesWithin(promised, readTheKey) {
				t.Fatalf("the rogue is at seat %d. Two honest replicas reach each other, and do not serve\n%s", at, u)
			}
			if u.view(at).Term < first+3 {
				t.Fatalf("the rogue at seat %d has ended too few terms, so the test shows nothing\n%s", at, u)
			}
			u.expectTruth()
		}
	}
}

// The rogue votes for nobody. As soon as it is asked to, its firm's client fills the candidate's segment with reads.
func TestCandidateOutlastsAFloodOfCalls(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	flooder := u.clientOf(0)
	flood := &frame.Requests{Calls: slices.Repeat([]frame.Call{{Request: replica.Request{Op: replica.Get, Client: flooder, Key: make([]byte, 1<<10)}}}, 1<<9)}
	u.keepApart(1, 2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if to == u.seats[0] && carries(f, replica.PreVote) {
			u.answer(flooder, from, flood)
		}
		return to == u.seats[0] && (carries(f, replica.PreVote) || carries(f, replica.Vote))
	})
	u.every(moment, func() { u.shard(0).campaignAt = u.now + time.Hour })
	stepDown(u.shard(0))
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas reach each other, and no candidate has outlasted the flood\n%s", u)
	}
	u.expectTruth()
}

// Seat 0 is evicted, and seat 1 restarts before that seat has moved. Only a proof or a waiver stands in for a join grant.
func TestStatusNamesAShardThatWaitsForAnEvictedServersGrant(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	loseAll[*frame.Invite](u)
	u.amend(u.naming(charter.EvictServer, u.seats[0])...)
	u.switchOff(0)
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.intercept = nil
	u.expectStall(frame.Stranded)
	u.seats[0] = u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}

// As TestHeldConfirmationOutlastsRetention, but the witness restarts, and so forgets that clients have yet to come back.
func TestHeldConfirmationOutlastsARestartOfItsWitness(t *testing.T) {
	t.Parallel()
	for _, stillHeld := range []bool{true, false} {
		u := bootUnion(t, shortRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Limits.Grace = charter.Duration(time.Hour) })
		u.put(theKey, truth)
		u.confirm()
		u.losePower(2, 2)
		u.part(1, 2)
		u.run(time.Second)
		for range 8 {
			u.get()
			u.put("other", truth)
			u.run(shortRetention / 2)
		}
		if stillHeld {
			u.losePower(1, 3)
			u.run(shortRetention)
		}
		u.intercept = nil
		u.isolate(u.client)
		if u.run(patience); !stillHeld {
			u.losePower(1, 3)
			u.run(patience)
		}
		u.intercept = nil
		u.confirm()
		u.awaitDropped(0)
	}
}

// No rogue. Every message takes 0.7 s, as among machines that are overloaded, and the leader steps down.
func TestSlowReplicasElectALeader(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(70*moment, func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) || isCall(f) })
	u.get()
	stepDown(u.shard(0))
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("three honest replicas have elected no leader that serves\n%s", u)
	}
	u.expectTruth()
}

// The leader hands over to a rogue, which acknowledges all and never stands. Its firm's client reads without a pause.
func TestReadsDoNotProlongATransfer(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.TakeOver) })
	u.delay(2*moment, func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) })
	u.every(moment, func() { u.session.Start(readTheKey, time.Second, func(*session.Result, error) {}) })
	u.shard(0).logEvent(replica.Transfer, 1)
	u.keep(time.Second/2, "the transfer goes on", func() bool { return u.view(0).Transferring })
	u.await(time.Second, "the leader gives up the transfer", func() bool { return !u.view(0).Transferring })
	u.put("other", "v")
	u.expectTruth()
}

// Only two are left, and their votes split unless one waits for the other for longer than a message takes.
func TestTwoSlowReplicasElectALeaderThatLasts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(time.Second, func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) || isCall(f) })
	u.switchOff(0)
	if !u.servesWithin(promised/3, readTheKey) {
		t.Fatalf("two honest replicas have elected no leader that serves\n%s", u)
	}
	term := u.view(1).Term
	for range 5 {
		u.run(time.Second)
		u.expectTruth()
	}
	if u.view(1).Term != term {
		t.Fatalf("the leader of term %d has not lasted\n%s", term, u)
	}
}

// The rogue answers the leader as late as counts. That must not lengthen the waits of two replicas that are quick.
func TestRogueThatAnswersLateLengthensNoWait(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(maxRoundTrip-moment, func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Parcel](f) })
	s := u.shard(0)
	s.logEvent(replica.Tick, 0)
	u.await(promised, "the rogue's answer is timed", func() bool { return s.peerAt(2).stopwatch.last > maxRoundTrip/2 })
	if took := s.quicker(u.now); took > campaignStep/2 {
		t.Fatalf("it allows %v for a round trip", took)
	}
	if stepDown(s); !u.servesWithin(2*time.Second, readTheKey) {
		t.Fatalf("two quick replicas have elected no leader within two seconds\n%s", u)
	}
}

// Ten heartbeats with no answer end a term. They must not all fit in one round trip, wherever their count stands when a call comes.
func TestSlowLeaderOutlastsItsRoundTrips(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(time.Second, func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) })
	s := u.shard(0)
	s.logEvent(replica.Tick, 0)
	term := u.view(0).Term
	for range 10 {
		u.run(4 * time.Second)
		if u.expectTruth(); u.view(0).Term != term {
			t.Fatalf("the leader of term %d has not lasted\n%s", term, u)
		}
	}
}

// The third holder is sound and has joined, but nobody is left to vote for it.
func TestStatusNamesAShardWithTwoEvictedHolders(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 6, noMoves)
	u.amend(append(u.naming(charter.EvictServer, u.seats[0]), u.naming(charter.EvictServer, u.seats[1])...)...)
	u.switchOff(0)
	u.switchOff(1)
	u.run(promised)
	if stalls := u.node(2).Status(0).Stalls; len(stalls) != 1 || stalls[0].Cause != frame.Stranded {
		t.Fatalf("the third holder says %+v", stalls)
	}
	spare := slices.DeleteFunc(slices.Clone(u.newest().Active()), func(id charter.ID) bool { return id == u.seats[2] })
	u.seats[0], u.seats[1] = spare[0], spare[1]
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}
