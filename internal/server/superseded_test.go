package server

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// supersedeStayer has seat 1 certify a move, which the rogue keeps. Seat 1 is then refilled on another disk, and helps to confirm a write.
func supersedeStayer(t *testing.T) (u withholding, first *Node) {
	u = newWithholding(t)
	first = u.node(1)
	u.refillFromOtherBranch()
	u.put(theKey, newer)
	u.confirm()
	return u, first
}

// bringKeptMove has the rogue go back to its first branch while the leaver is cut off, and demands the confirmed write.
func (u withholding) bringKeptMove() {
	u.t.Helper()
	u.cutOff(2)
	u.start(u.seats[0], u.branch, 9)
	u.ignoreReminders(0)
	asked := u.affirmAsRogue()
	u.run(patience)
	u.deliver(u.seats[0], u.outside(), &frame.ApprovalAsk{Move: *u.move})
	if u.run(patience); *asked == 0 {
		u.t.Fatal("the test needs an arbiter that lacks only seat 1's word")
	}
	u.intercept = nil
	u.run(promised)
	u.startClient(77)
	u.expectNoOtherAnswer(newer)
	u.expectNoMove()
	u.switchOff(0)
	u.start(u.seats[1], storage.NewMemory(), 5) // its copy is of the lost branch
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// As when a volume was not mounted for a while.
func TestDiskThatComesBackWithAMoveUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, crashes := range map[string]bool{"at its first start": false, "after a crash, and so with a stamp": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, first := supersedeStayer(t)
			u.cutOff(2)
			if u.start(u.seats[1], first.Disk.(*storage.Memory).Crash(), 3); crashes {
				u.run(time.Second)
				u.restartProcess(1, 4)
			}
			u.bringKeptMove()
		})
	}
}

// Its firm took the machine for dead, and started another. The first was only cut off.
func TestDisplacedProcessWithAMoveUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u, first := supersedeStayer(t)
	u.reach(first)
	u.bringKeptMove()
}

// The first process is shown a loss in another shard, after which it asks the arbiters of all its shards again.
func TestDisplacedProcessThatAsksAgainUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	u.restartProcess(1, 7)
	first := u.node(1)
	u.refillFromOtherBranch()
	u.put(theKey, newer)
	u.confirm()
	u.reach(first)
	first.noteForgetting()
	u.bringKeptMove()
}

// The first process has rebooted and joined, but reaches the arbiter only after the second has helped to confirm a write.
func TestArbiterNamesTheSecondProcessIfTheFirstAsksLater(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	id, arbiter := u.seats[1], u.outside()
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return to == arbiter && from != u.client })
	u.losePower(1, 2)
	u.run(patience)
	first := u.node(1)
	u.intercept = nil
	u.loseDisk(1, storage.NewMemory(), 3)
	u.put(theKey, newer)
	u.confirm()

	u.nodes[id], u.checkers[id] = first, first.Checker
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == id && to != arbiter || to == id && from != arbiter
	})
	u.run(patience)
	ask := u.nodes[arbiter].askOfStayer(id, &affirmation{move: *u.shard(1).moveTo(u.charter.Outside(0)[1], 2)})
	if !u.shard(1).inDoubt() && !u.shard(1).isDisplaced(arbiter, ask.Process) {
		t.Fatal("the arbiter would take the first process's word")
	}
}

// The arbiter would forget the question if a first process asked after it.
func TestSecondProcessConfirmsNothingUntilTheArbiterHasNotedItsStream(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, asks := f.(*frame.RosterAsk)
		return asks && from == u.seats[1] && to == u.outside() && ask.Rosters[0].Joined.Number != 0
	})
	u.loseDisk(1, storage.NewMemory(), 3)
	confirmed := u.writeUnconfirmed()
	u.expectUnconfirmed(confirmed)
	u.expectAwaitedArbiters(1, u.outside())
	u.intercept = nil
	u.await(promised, "the write is confirmed", confirmed)
}

// reach has the others reach seat 1's first process again.
func (u withholding) reach(first *Node) {
	u.nodes[u.seats[1]], u.checkers[u.seats[1]] = first, first.Checker
}

// The second process never reaches the arbiter. It leads, and so need confirm nothing itself.
func TestDisplacedProcessSpeaksForNoMoveIfOnlyTheLeaverHasAsked(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	first, arbiter := u.node(1), u.outside()
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] && to == arbiter })
	u.refillFromOtherBranch()
	u.run(patience)
	if !u.shard(1).inDoubt() || u.shard(2).doubtsEitherPeer() {
		t.Fatal("the test needs a leaver that would confirm the replies of a process in doubt")
	}
	u.start(arbiter, u.nodes[arbiter].Disk.(*storage.Memory).Crash(), 4)
	u.intercept = nil
	u.spreadNoEvidence()
	u.reach(first)
	u.bringMoveInVain(arbiter)
}

// The next arbiter has never heard of the second process.
func TestDisplacedProcessSpeaksForNoMoveToTheNextArbiter(t *testing.T) {
	t.Parallel()
	u, first := supersedeStayer(t)
	former, next := u.outside(), u.charter.Outside(0)[1]
	u.start(next, storage.NewMemory(), firstBoot)
	u.amend(u.naming(charter.DrainServer, former)...)
	u.run(patience)
	u.reach(first)
	u.bringMoveInVain(former)
	if u.nodes[next].affirmations[vacancy{0, u.move.Seat}] != nil || u.nodes[next].charter().Roster(0).Number != 0 {
		t.Error("the move has been passed on")
	}
}

// The former arbiter hands over to the first process too, and is switched off.
func TestDisplacedProcessPassesOnNoHandover(t *testing.T) {
	t.Parallel()
	u, first := supersedeStayer(t)
	former, next := u.outside(), u.charter.Outside(0)[1]
	u.start(next, storage.NewMemory(), firstBoot)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { // or the next would know of the second process itself
		ask, asks := f.(*frame.RosterAsk)
		return asks && to == next && ask.Rosters[0].Joined.Number != 0
	})
	u.run(patience)
	u.switchOff(2)
	u.switchOff(0)
	u.reach(first)
	u.amend(u.naming(charter.DrainServer, former)...)
	u.await(patience, "the former has handed over", func() bool { return u.shard(1).handedOver() == 1 })
	delete(u.nodes, former)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.MoveAsk); ok && to == u.seats[0] {
			u.answer(to, from, &frame.MoveAnswer{Token: ask.Token, Stream: 1, HandedOver: 1})
		}
		return false
	})
	u.deliver(u.seats[0], next, &frame.ApprovalAsk{Move: *u.move})
	u.keep(patience, "the move is not approved", func() bool { return u.nodes[next].charter().Roster(0).Number == 0 })
	if slices.Contains(u.nodes[next].affirmations[vacancy{0, u.move.Seat}].streams[:], 0) {
		t.Error("the next arbiter lacks a stayer's word for the move, so the test shows nothing")
	}
}

// bringMoveInVain demands that an arbiter asks seat 1 about the kept move, and approves nothing.
func (u withholding) bringMoveInVain(arbiter charter.ID) {
	u.t.Helper()
	u.cutOff(2)
	u.switchOff(0)
	u.affirmAsRogue()
	u.deliver(u.seats[0], arbiter, &frame.ApprovalAsk{Move: *u.move})
	if u.expectNoMove(); !u.shard(1).warnedOfRival {
		u.t.Error("seat 1 has not said why the move waits")
	}
}

func TestLeaverKeepsNoSeatByNamingAProcessThatNeverWas(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, movesSoon)
	leaver, forged := u.seats[2], u.head(1)
	forged.Stream.Number += unseenStreams
	u.switchOff(2)
	u.deliver(leaver, u.outside(), &frame.RosterAsk{Rosters: []frame.RosterNumber{{Past: u.charter.PastOf(0), Doubted: []chain.Authenticator{forged}}}})
	u.awaitMove(1)
	u.expectValue(paid)
}

// The leaver is down, and nobody cheats.
func TestOnlyAPowerCutMakesAMoveWaitForItsLeaver(t *testing.T) {
	t.Parallel()
	for name, power := range map[string]bool{"a crash": false, "a power cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 5, movesSoon)
			leaver := u.node(2)
			u.switchOff(2)
			move := u.withholdMove()
			if power {
				delete(u.stamps, u.seats[1])
			}
			u.restartProcess(1, 2)
			u.every(time.Second, func() { u.deliver(u.seats[0], u.outside(), &frame.ApprovalAsk{Move: *move}) })
			if power {
				withholding{union: u}.expectNoMove()
				if cause := u.shard(1).stallCause(); cause != frame.PeerUnreachable {
					t.Errorf("the status gives the cause %v", cause)
				}
				u.nodes[u.seats[2]] = leaver
			}
			u.awaitMove(1)
			u.expectValue(paid)
			u.confirm()
		})
	}
}

// Seat 1 answers the arbiter, and loses its disk. That answer arrives only once a write has been confirmed on the other branch.
func TestLateAnswerOfALostDiskApprovesNoMove(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	var late frame.Frame
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		held := from == u.seats[1] && is[*frame.MoveAnswer](f)
		if held {
			late = f
		}
		return held
	})
	u.deliver(u.seats[0], u.outside(), &frame.ApprovalAsk{Move: *u.move})
	a := u.nodes[u.outside()].affirmations[vacancy{0, u.move.Seat}]
	u.await(patience, "seat 1 has answered", func() bool { return late != nil })
	u.refillFromOtherBranch()
	u.put(theKey, newer)
	if u.confirm(); u.now > a.until {
		t.Fatal("the test needs a confirmation before the question has lapsed")
	}
	u.deliver(u.seats[1], u.outside(), late)
	u.deliver(u.seats[0], u.outside(), &frame.MoveAnswer{Token: a.token, Stream: u.stream(0).Number})
	u.expectNoMove()
	u.expectValue(newer)
}

// Seat 1 is started on another machine, and helps to move seat 2. A first process that a rogue had kept level could then certify the next move.
func TestArbiterOfALaterRosterNamesTheSecondProcess(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, movesSoon)
	u.loseDisk(1, storage.NewMemory(), 2)
	u.run(patience)
	u.switchOff(2)
	u.awaitMove(1)
	u.run(patience)
	next := u.shard(1).moveTo(0, 2)
	arbiter := u.nodes[u.node(1).charter().Arbiter(0, next.From)]
	if ask := arbiter.askOfStayer(u.seats[1], &affirmation{move: *next}); ask.Asker != u.node(1).incarnation && ask.Stream != u.stream(1) {
		t.Fatal("the next arbiter would take the first process's word")
	}
}

// moveBesideFirstProcess returns two sides that know the same move of seat 2. On the far side seat 1 is a second process, and on the near side the first.
// The rogue runs on both, and the first process has restarted with its grant alone, which keeps the two logs level. The next arbiter is on the near side.
func moveBesideFirstProcess(t *testing.T, hearsSecond bool, move func(far *union)) (near, far *union) {
	near, far = paidUnion(t, 6, movesSoon), paidUnion(t, 6, movesSoon)
	next := near.charter.Outside(0)[1]
	near.run(patience)
	near.rogue(0)
	near.switchOff(2)
	near.restartAsPlanned(1, 0)

	far.run(patience)
	if far.rogue(0); !hearsSecond {
		delete(far.nodes, next)
	}
	far.loseDisk(1, storage.NewMemory(), 2)
	far.run(patience)
	far.switchOff(2)
	if hearsSecond {
		near.start(next, far.nodes[next].Disk.(*storage.Memory).Clone(), 2)
		delete(far.nodes, next)
	}
	move(far)

	near.withholdMove()
	delete(near.nodes, near.outside())
	near.deliver(near.seats[0], near.seats[1], &frame.News{Moves: far.node(1).charter().Moves(0)})
	if near.shard(1).roster != far.shard(1).roster || near.shard(1).replica.Outside() {
		t.Fatal("the test needs a first process that is level with the move")
	}
	return near, far
}

func (u *union) certifyNextMove() {
	u.t.Helper()
	u.await(promised, "the first process certifies the next move", func() bool { return u.shard(1).roster.Number > 1 || u.shard(1).replica.Marked() })
	u.run(3 * patience)
}

func TestDisplacedProcessInALaterRosterUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, hearsSecond := range map[string]bool{"the next arbiter has heard the second": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, far := moveBesideFirstProcess(t, hearsSecond, func(far *union) { far.awaitMove(1) })
			far.startClient(11)
			write := far.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
			confirmed := far.happens(promised/2, func() bool { _, confirmed := far.session.Confirmation(write); return confirmed })
			if near.certifyNextMove(); confirmed {
				near.expectNoConfirmedMiss()
			}
			if confirmed != hearsSecond || near.shard(1).warnedOfRival != hearsSecond {
				t.Errorf("the write is confirmed: %t; the first process knows that it is displaced: %t", confirmed, near.shard(1).warnedOfRival)
			}
		})
	}
}

// leadIntoDoubt has the second process take the lead just after the move that puts it in doubt, and answer a write.
// The rogue ignores that doubt. The successor has had its pings before the move, and misses those of a while after it.
func leadIntoDoubt(t *testing.T, missedFor time.Duration) {
	var confirmed bool
	near, _ := moveBesideFirstProcess(t, false, func(far *union) {
		second, successor := far.seats[1], far.outside()
		far.nodes[successor].peer(second) // as if the two shared another shard
		far.node(1).peer(successor)
		var doubtedAt time.Duration
		far.lose(func(from, to charter.ID, f frame.Frame) bool {
			ping, pings := f.(*frame.Ping)
			if !pings || from != second || len(ping.Doubts) == 0 {
				return false
			} else if to == far.seats[0] {
				ping.Doubts = nil
			}
			doubtedAt = cmp.Or(doubtedAt, far.now)
			return to == successor && far.now < doubtedAt+missedFor
		})
		far.startClient(11)
		far.await(promised, "the successor has caught up", func() bool {
			s := far.nodes[successor].byShard[0]
			return s != nil && s.seated && s.replica.View().CaughtUp
		})
		far.shard(1).transferAt = far.now + time.Hour // it does not hand back
		far.shard(0).logEvent(replica.Transfer, 1)
		far.await(patience, "it leads, in doubt", func() bool { return far.view(0).Lead == 1 && far.shard(1).inDoubt() })
		write := far.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
		confirmed = far.happens(promised/2, func() bool { _, confirmed := far.session.Confirmation(write); return confirmed })
	})
	if near.certifyNextMove(); confirmed {
		near.expectNoConfirmedMiss()
	}
}

func TestSecondProcessThatLeadsInDoubtLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	leadIntoDoubt(t, 0)
}

func TestSecondProcessWhosePingsAreMissedLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	leadIntoDoubt(t, 3*time.Second)
}

func TestSecondProcessIsAnnouncedAgainUnderAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.loseDisk(1, storage.NewMemory(), 2)
	u.run(patience)
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(2 * patience)
	if named := u.nodes[u.outside()].processOf(0, u.shard(1).roster, 1, 1); named.Stream != u.stream(1) {
		t.Errorf("the arbiter names the stream %v, and not %v", named.Stream, u.stream(1))
	}
}

// The holder has records, and first learns of the roster from the file that it is started on.
func TestPingFromBeforeAStartOnANewRosterDeniesNoDoubt(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.run(patience)
	u.charter = chartertest.Moved(u.charter, 0, 0, u.outside())
	u.restartProcess(2, 7)
	if s := u.shard(2); s.roster.Number != 1 || !s.doubtsPeer(s.peerOf(u.seats[1])) {
		t.Errorf("under roster %d it takes the other stayer's last ping for a denial", s.roster.Number)
	}
}

// The other stayer denied any doubt under the last roster. None of its later pings arrives, and no arbiter answers.
func TestNoWayOfLearningARosterLetsAnEarlierPingDenyADoubt(t *testing.T) {
	t.Parallel()
	starts := map[string]func(u *union){
		"a crash":          func(u *union) { u.restartProcess(2, 7) },
		"a reboot":         func(u *union) { u.losePower(2, 7) },
		"a planned stop":   func(u *union) { u.start(u.seats[2], u.stop(2), 7) },
		"a stale farewell": func(u *union) { disk := u.stop(2); clear(u.tokens); u.start(u.seats[2], disk, 7) },
		"a backup":         func(u *union) { u.start(u.seats[2], u.markedCopy(2), 7) },
		"an empty disk":    func(u *union) { u.start(u.seats[2], storage.NewMemory(), 7) },
	}
	for name, start := range starts {
		for _, change := range []string{"a move", "a waiver"} {
			t.Run(change+" and "+name, func(t *testing.T) {
				t.Parallel()
				u := paidUnion(t, 5, noMoves)
				u.keepTokens()
				u.run(patience)
				stayer, successor := u.seats[1], u.outside()
				u.lose(func(from, to charter.ID, f frame.Frame) bool {
					return to == u.seats[2] && (from == stayer && is[*frame.Ping](f) || is[*frame.RosterAnswer](f))
				})
				if change == "a move" {
					u.charter = chartertest.Moved(u.charter, 0, 0, successor)
				} else {
					u.charter = chartertest.Amended(u.charter, u.charter.Waiver(0, [...]charter.ID{successor, stayer, u.seats[2]}))
				}
				doubts := func() bool { return u.shard(2).doubtsPeer(u.shard(2).peerOf(stayer)) }
				start(u)
				u.keep(patience/2, "it doubts the other stayer", doubts)
				u.restartProcess(2, 8)
				u.keep(patience/2, "it does after a crash too", doubts)
			})
		}
	}
}
