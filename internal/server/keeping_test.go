package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Restarts, lost disks, moves and waivers, after which no server may erase a copy that the shard needs.

// paid is a value that can be searched for on a disk.
const paid = "f2 pays f3 EUR 100"

func soonAbsent(d *charter.Draft) {
	d.Limits.Absence, d.Limits.Grace = charter.Duration(absence), charter.Duration(24*time.Hour)
}

// paidUnion runs every server of so many firms. theKey holds paid, which is confirmed and under a root.
func paidUnion(t *testing.T, firms int, edits ...func(*charter.Draft)) *union {
	u := bootUnionOf(t, firms, longRetention, firstSeeds, edits...)
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	u.put(theKey, paid)
	u.writeMuch()
	u.confirm()
	return u
}

// copiesOf returns the running servers whose disks have a value.
func (u *union) copiesOf(value string) (ids []charter.ID) {
	for _, id := range u.charter.Servers() {
		if n := u.nodes[id]; n != nil {
			u.must(n.Disk.Scan([]byte{0}, []byte{0xff}, func(_, row []byte) bool {
				if bytes.Equal(row, []byte(value)) {
					ids = append(ids, id)
					return false
				}
				return true
			}))
		}
	}
	return ids
}

// expectNoOtherAnswer lets a read of theKey be refused, but not be wrong.
func (u *union) expectNoOtherAnswer(want string) {
	u.t.Helper()
	if r, err := u.try(readOfTheKey); err == nil && string(r.Value) != want {
		u.t.Errorf("the client reads %q (found: %t) as of revision %d, after it was told that %q is saved", r.Value, r.Found, r.Index, want)
	}
}

func (u *union) expectACopy(value string) {
	u.t.Helper()
	if len(u.copiesOf(value)) == 0 {
		u.t.Errorf("no server has the confirmed value %q any more", value)
	}
}

// awaitSettled waits until some seats have moved, and all three holders have caught up.
func (u *union) awaitSettled(moved func(charter.Roster) bool) {
	u.t.Helper()
	u.await(10*promised, "the seats have moved", func() bool {
		for _, n := range u.nodes {
			if s := n.byShard[0]; s != nil && s.seated && moved(s.roster) {
				u.seats = s.roster.Seats
				for _, id := range u.seats {
					if o := u.nodes[id]; o == nil || o.byShard[0] == nil || o.byShard[0].roster != s.roster || o.Status(0).Recovering > 0 {
						return false
					}
				}
				return true
			}
		}
		return false
	})
}

func (u *union) naming(kind charter.Kind, ids ...charter.ID) (changes []charter.Change) {
	for _, id := range ids {
		changes = append(changes, charter.Change{Kind: kind, Name: u.charter.Member(id).Name})
	}
	return changes
}

// drainSeat moves seat 2, and returns its leaver as soon as that knows.
func (u *union) drainSeat() charter.ID {
	leaver := u.seats[2]
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(leaver).Name})
	u.await(promised, "the seat has moved", func() bool { return !u.nodes[leaver].byShard[0].seated })
	return leaver
}

// The three servers of a shard are down in turn, two of them with a dead disk. Each seat moves, and the shard is whole
// again before the next fault. They return in turn. The last has kept its disk, and with it the others' old stream numbers.
func TestBugReturningServerMakesBothPeersEraseTheShard(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 7, soonAbsent)
	for seat := range replica.NoSeat { // as for an upgrade
		u.start(u.seats[seat], u.stop(seat), 2)
		u.run(patience)
	}
	home, disks := u.seats, [...]*storage.Memory{storage.NewMemory(), storage.NewMemory(), nil}
	for seat := range replica.NoSeat {
		if disks[seat] == nil {
			disks[seat] = u.backup(seat)
		}
		u.switchOff(seat)
		u.awaitSettled(func(r charter.Roster) bool { return r.Seats[seat] != home[seat] })
		u.expectValue(paid)
	}
	for seat := range replica.Seat(2) {
		u.start(home[seat], disks[seat], 3)
		u.awaitSettled(func(r charter.Roster) bool { return r.Seats[seat] == home[seat] })
		u.expectValue(paid)
	}
	u.start(home[2], disks[2], 3)
	u.await(promised, "the last seat is home", func() bool { return u.shard(0).roster.Seats == home })
	u.seats = home
	if u.run(promised); !u.servesWithin(promised, readOfTheKey) {
		t.Errorf("the shard has stopped, and its replicas have logs of %d, %d and %d entries", u.view(0).Last, u.view(1).Last, u.view(2).Last)
		u.amend(u.newest().Waiver(0, home)) // as status asks
	}
	u.expectValue(paid)
}

// Both servers that stay lose their disks as the seat moves. The one that leaves is sound, and had every record.
func TestBugLeaverDeletesTheLastCopy(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	leaver := u.seats[2]
	u.amend(u.naming(charter.DrainServer, leaver)...)
	u.await(promised, "the seat has moved", func() bool { return !u.nodes[leaver].byShard[0].seated })
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(promised)
	u.amend(u.newest().Waiver(0, u.seats)) // it names the leaver
	u.expectValue(paid)
}

// A seat has moved for absence, and the honest stayer dies before the successor has a log.
// One invitation from the rogue must not cost the leaver its copy.
func TestBugOneInvitationErasesALeaversCopy(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	leaver, disk := u.seats[2], u.backup(2)
	u.switchOff(2)
	u.await(absence+promised, "the seat has moved", func() bool { return u.shard(0).roster.Number == 1 })
	u.switchOff(1)
	u.start(leaver, disk, 7)
	u.await(promised, "the leaver knows", func() bool { return !u.nodes[leaver].byShard[0].seated })
	u.deliver(u.rogue(0).signer.Member, leaver, &frame.Invite{Roster: 1, Seat: 2})
	if u.run(patience); u.nodes[leaver].byShard[0].replica.View().Last == 0 {
		t.Fatal("the leaver has erased its copy, and no honest holder has one")
	}
}

// The firms take many times retention to sign the waiver that names the leaver, which restarts meanwhile.
func TestBugLeaversCopyIsOfNoUseToALateWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent, func(d *charter.Draft) { d.Limits.Retention = charter.Duration(shortRetention) })
	leaver := u.drainSeat()
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(5 * shortRetention)
	u.start(leaver, u.nodes[leaver].Disk.(*storage.Memory).Crash(), 9)
	u.run(5 * shortRetention)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}

// A waiver names three servers, and not the roster that it is meant to replace. No disk is lost.
func TestBugLateWaiverErasesAShardWhoseSeatsHaveMoved(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 7, soonAbsent)
	before := u.seats
	u.amend(u.naming(charter.DrainServer, before[:]...)...)
	waiver := u.newest().Waiver(0, before) // proposed now, and signed while the seats move
	u.awaitSettled(func(r charter.Roster) bool { return r.Number == 3 })
	u.expectValue(paid)
	u.amend(waiver)
	u.run(promised)
	u.expectNoOtherAnswer(paid)
	u.expectACopy(paid)
}

// Seat 1 is being refilled when the firms evict the other two, which stops the shard. They reseat it as the guide says.
func TestBugWaiverAfterAnEvictionErasesTheShard(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 6, soonAbsent)
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.await(promised, "it has joined", func() bool { return !u.view(1).Waiting })
	u.amend(u.naming(charter.EvictServer, u.seats[0], u.seats[2])...)
	spares := u.newest().Outside(0)
	u.seats[0], u.seats[2] = spares[0], spares[1]
	u.amend(u.newest().Waiver(0, u.seats))
	u.intercept = nil
	u.run(promised)
	u.expectNoOtherAnswer(paid)
	u.expectACopy(paid)
}

// Two disks are lost. Their servers start on empty directories, with the charter that has the waiver.
func TestTwoEmptyDirectoriesStartUnderAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, soonAbsent)
	u.switchOff(0)
	u.switchOff(1)
	u.charter = chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats))
	u.must(u.session.Learn(u.charter))
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(promised)
	u.expectValue(paid)
}

// Seat 2 is back from an absence, and still fetching. Seat 0 loses its disk, and seat 1 goes back to a recent copy.
func TestBugOldDiskIsGivenUpForAnOlderOne(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.cutOff(2)
	const later = "f3 pays f1 EUR 40"
	u.put(theKey, later)
	u.writeMuch()
	u.writeMuch()
	old := u.backup(1)
	u.put("after the copy", "v")
	u.intercept = nil
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.await(promised, "seat 2 is offered a snapshot", func() bool { return u.view(2).Offer != nil })
	u.run(patience)
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], old, 8)
	u.run(promised)
	u.intercept = nil
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(later)
}

// Each of the three holders is away for longer than absence, in turn, while history is being fetched. No disk is lost.
func TestBugHistoryIsErasedWhenSeatsMove(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 7, soonAbsent)
	u.put("disputed", "first")
	u.put("disputed", "second")
	u.do(session.Op{Kind: replica.Delete, Key: []byte("disputed")})
	u.writeMuch()
	u.confirm()
	home, disks := u.seats, map[charter.ID]*storage.Memory{}
	loseAll[*frame.Versions](u) // the history is long
	for seat := range replica.NoSeat {
		disks[home[seat]] = u.backup(seat)
		u.switchOff(seat)
		other := (seat + 1) % replica.NoSeat
		if !u.happens(absence+promised, func() bool { return u.shard(other).roster.Seats[seat] != home[seat] }) {
			break
		}
		u.expectSeat(seat, u.shard(other).roster.Seats[seat])
	}
	u.intercept = nil
	for _, id := range home {
		if disks[id] != nil {
			u.start(id, disks[id], 7)
		}
	}
	u.run(5 * promised)
	newest := u.do(session.Op{Kind: replica.Get, Key: []byte("disputed"), Heads: true}).Heads.OfKey
	most := 0
	for _, n := range u.nodes {
		versions, err := storage.Versions(n.Disk, 0, newest, replica.AlongKey, 0, 10, false)
		u.must(err)
		most = max(most, len(versions))
	}
	if most != 3 {
		t.Fatalf("no server has more than %d of the key's 3 versions", most)
	}
}

// Each honest server has once restarted while the other was out of reach, and then lost its disk and been refilled.
// The rogue has kept one signature of each. Long afterwards it shows both at once, and goes.
func TestBugOldSignaturesMakeBothHonestServersEraseTheShard(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	kept := [...]chain.Authenticator{u.loseUnseenStream(1, manyRestarts), u.loseUnseenStream(2, manyRestarts)}
	u.put(theKey, paid)
	u.confirm()
	u.run(patience)
	u.rogue(0)
	for _, signed := range kept {
		u.deliver(u.seats[0], signed.Stream.Server, &frame.Reminder{Authenticator: signed})
	}
	u.switchOff(0)
	u.run(promised)
	u.expectACopy(paid)
}

// The rogue has kept one signature of each honest server's, from before that lost a disk. It shows one, withholds
// its join grant, and then shows the other.
func TestBugOldSignaturesInTurnMakeBothHonestServersEraseTheShard(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	kept := [...]chain.Authenticator{u.loseUnseenStream(1, manyRestarts), u.loseUnseenStream(2, manyRestarts)}
	u.put(theKey, paid)
	u.confirm()
	u.rogue(0)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && carries(f, replica.JoinGrant)
	})
	for _, signed := range kept {
		u.deliver(u.seats[0], signed.Stream.Server, &frame.Reminder{Authenticator: signed})
		u.run(4 * patience)
	}
	if u.view(1).Last == 0 && u.view(2).Last == 0 {
		t.Fatal("both honest servers have erased the shard")
	}
}

// Seat 1 crashes as a seat moves. Seat 0 then goes back to a copy from after that, so only the successor, which has
// no records, can show it to be old. Seat 1 returns with every record, and does not count as having any.
func TestBugOneOldDiskHangsAShardAfterAMove(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "the seat has moved", func() bool { return u.node(0).charter().Roster(0).Number == 1 })
	u.seats = u.shard(0).roster.Seats
	disk := u.node(1).Disk.(*storage.Memory).Crash()
	u.switchOff(1)
	u.run(patience)
	old := u.backup(0)
	u.run(patience)
	u.start(u.seats[0], old, 7)
	u.start(u.seats[1], disk, 8)
	if !u.servesWithin(10*promised, readOfTheKey) {
		t.Fatalf("all three have been up for ten minutes, two on their own disks, and the shard does not serve\n%s", u)
	}
}

// Seat 0 crashes just as seat 1 moves. Seat 2 then goes back to a slightly older disk, which only the successor can
// show. Seat 0 has every write and only one disk is old, so the shard must serve again with no amendment.
func TestBugOneOldDiskJustAfterAMoveStopsTheShard(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.switchOff(1)
	u.await(promised, "the seat has moved", func() bool { return u.shard(0).roster.Number > 0 && u.shard(2).roster.Number > 0 })
	u.seats[1] = u.outside()
	good := u.backup(0)
	u.switchOff(0)
	u.step()
	old := u.backup(2)
	u.run(patience)
	u.start(u.seats[2], old, 2)
	u.start(u.seats[0], good, 3)
	served := false
	for began := u.now; !served && u.now < began+5*time.Minute; {
		_, err := u.try(readOfTheKey)
		served = err == nil
	}
	if !served {
		t.Fatalf("five minutes after the last fault the shard serves nothing\n%s", u)
	}
	u.expectTruth()
}

func (u *union) hasCopy(id charter.ID) bool { return u.nodes[id].byShard[0].hasCopy() }

func TestLeaverGivesUpItsCopyOnceAllThreeHoldersHaveTheRecords(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	leaver := u.drainSeat()
	u.await(patience, "the leaver has given up its copy", func() bool { return !u.hasCopy(leaver) })
	if holders := u.copiesOf(paid); len(holders) != charter.Seats || slices.Contains(holders, leaver) {
		t.Fatalf("the servers %v have the value", holders)
	}
}

// pinLeaversCopy has one holder never answer a leaver, and returns just before grace has passed.
func pinLeaversCopy(t *testing.T) (u *union, leaver charter.ID) {
	u = paidUnion(t, 5, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.Grace = charter.Duration(shortRetention), charter.Duration(promised)
	})
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Holding](f) })
	leaver = u.drainSeat()
	u.keep(promised-time.Second, "the leaver keeps its copy", func() bool { return u.hasCopy(leaver) })
	return u, leaver
}

// They may be those of a fork's losing branch.
func TestLeaverListsItsLastWritesWhileOneHolderPinsItsCopy(t *testing.T) {
	t.Parallel()
	u, leaver := pinLeaversCopy(t)
	if listed, err := storage.Discarded(u.nodes[leaver].Disk, 0, 0, 1); err != nil || len(listed) == 0 {
		t.Fatalf("the leaver lists none of its last writes (%v)", err)
	}
	u.intercept = nil
	u.await(patience, "it has given up its copy", func() bool { return !u.hasCopy(leaver) })
}

func TestOneHolderPinsALeaversCopyOnlyForGrace(t *testing.T) {
	knownbug.Open(t, "H280", "in vain until it has given that up")
	t.Parallel()
	u, leaver := pinLeaversCopy(t)
	u.await(patience, "it has given that up", func() bool { return !u.hasCopy(leaver) })
}

// The firms waive a server that is down. If it has committed more than the shard goes on from, they may yet want to name it.
func TestCopyThatAWaiverPassesOverIsKeptOnlyIfItHasMore(t *testing.T) {
	t.Parallel()
	for name, hasMore := range map[string]bool{"it has more": true, "it has no more": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 4, soonAbsent, noMoves)
			waived := u.seats[0]
			if u.cutOff(2); hasMore {
				u.put(theKey, newer)
			}
			u.intercept = nil
			disk := u.backup(0)
			u.switchOff(0)
			u.start(u.seats[1], storage.NewMemory(), 7)
			u.seats[0] = u.outside()
			u.amend(u.newest().Waiver(0, u.seats))
			u.expectValue(paid)
			u.start(waived, disk, 8)
			if u.run(2 * promised); u.hasCopy(waived) != hasMore {
				t.Fatalf("the server that was waived has a copy: %t", !hasMore)
			}
		})
	}
}

// The leader has answered the client, and seat 1 has yet to hear of the commit. The firms waive it, and the leader has lost its disk or not.
func TestCopyThatAWaiverPassesOverIsKeptForAWriteThatItHasOnlyAcknowledged(t *testing.T) {
	t.Parallel()
	for name, onlyCopy := range map[string]bool{"it has the only copy": true, "the leader has another": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 4, soonAbsent, noMoves)
			u.cutOff(2)
			u.put(theKey, newer)
			if v := u.view(1); v.Commit == v.Last {
				t.Fatal("seat 1 has heard of the commit")
			}
			waived, disk := u.seats[1], u.backup(1)
			if u.switchOff(1); onlyCopy {
				u.start(u.seats[0], storage.NewMemory(), 7)
			}
			u.intercept, u.seats[1] = nil, u.outside()
			u.amend(u.newest().Waiver(0, u.seats))
			u.put("after", "v")
			u.start(waived, disk, 8)
			if u.run(promised); u.hasCopy(waived) != onlyCopy || len(u.copiesOf(newer)) == 0 {
				t.Fatalf("the server that was waived has a copy: %t, and the servers %v have the write", u.hasCopy(waived), u.copiesOf(newer))
			}
		})
	}
}

// passOverSeat0 has a waiver give seat 0 away, while only its home server has the last write. That server then
// comes back after some time, and the shard has gone on. It returns that server.
func (u *union) passOverSeat0(away time.Duration) charter.ID {
	home := u.seats[0]
	u.cutOff(2)
	u.put(theKey, newer)
	u.intercept = nil
	disk := u.backup(0)
	u.switchOff(0)
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.seats[0] = u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
	u.put(theKey, sinceTheWaiver)
	u.run(away)
	u.start(home, disk, 8)
	return home
}

const sinceTheWaiver = "written since the waiver"

// Both are promised: that the copy is kept for grace, and that a seat goes home once its server is back.
func TestSeatGoesHomeToAServerThatKeepsAPassedOverCopy(t *testing.T) {
	knownbug.Open(t, "H90", "the seat has not gone home")
	u := paidUnion(t, 4, soonAbsent, briefGrace)
	home := u.passOverSeat0(u.charter.Limits().Grace + patience)
	if u.run(promised); !slices.Contains(u.copiesOf(newer), home) {
		t.Fatal("the copy that was passed over is gone")
	}
	if u.node(1).charter().Seats(0)[0] != home {
		t.Fatal("the seat has not gone home")
	}
	u.expectValue(sinceTheWaiver)
}

// That is what its warning tells the operator to do, if the holders no longer await it.
func TestWaiverSeatsAServerThatKeepsAPassedOverCopyAndUndoesNothing(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, soonAbsent, briefGrace)
	home := u.passOverSeat0(u.charter.Limits().Grace + patience)
	u.await(promised, "the server has warned of its copy", func() bool { return u.nodes[home].byShard[0].inquiry.warned })
	u.seats[0] = home
	u.amend(u.newest().Waiver(0, u.seats))
	u.awaitSettled(func(r charter.Roster) bool { return r.Seats[0] == home })
	u.expectValue(sinceTheWaiver)
	u.confirm()
}

// Seat 1 is being refilled when seat 2 loses its disk too. Seat 0 has every record, so no waiver is called for.
func TestSecondLossWaitsForTheFirstRefill(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.await(promised, "seat 1 is being refilled", func() bool { return u.view(1).Offer != nil })
	u.start(u.seats[2], storage.NewMemory(), 8)
	u.keep(promised, "seat 2 waits, and asks for no waiver", func() bool {
		return u.view(2).Waiting && !slices.ContainsFunc(u.node(2).Status(0).Waits, func(w frame.Wait) bool { return w.Lost })
	})
	u.intercept = nil
	u.await(promised, "both are refilled", func() bool { return u.view(1).CaughtUp && u.view(2).CaughtUp })
	u.expectValue(paid)
}

// Seats 0 and 1 commit a write without seat 2, and lose their disks in turn. The first has joined again when the second goes.
func TestTwoLossesInTurnAskForAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.PreVote) })
	noElection := u.intercept
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
	u.put(theKey, newer)
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.intercept = noElection
	u.await(promised, "seat 0 has joined", func() bool { return !u.view(0).Waiting })
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.intercept = nil
	if u.expectNoRead(); !slices.ContainsFunc(u.node(1).Status(0).Waits, func(w frame.Wait) bool { return w.Lost }) {
		t.Fatalf("the shard has stopped, and no status asks for a waiver\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}

// manyRestarts is more than a replica allows for when it has lost its disk.
const manyRestarts = unseenStreams + 8

// loseUnseenStream has a seat restart where no honest server hears it, and then lose its disk and be refilled.
// It returns a signature that a rogue can have kept.
func (u *union) loseUnseenStream(seat replica.Seat, restarts uint64) chain.Authenticator {
	u.cutOff(seat) // the rogue only listens
	u.losePower(seat, 7)
	if s := u.shard(seat); restarts > 1 { // only the last one's number matters
		s.opening.shown = u.stream(seat).Number + restarts - 2
		s.openIntact()
	}
	u.run(patience)
	kept := u.head(seat)
	u.intercept = nil
	u.loseDisk(seat, storage.NewMemory(), 8)
	u.run(2 * promised)
	return kept
}

// expectCopyBesideSuccessor has the rogue keep a signature from before a loss of seat 1's. Long afterwards seat 2 dies.
// The rogue shows it while the successor has no log, so that seat 1 has the only honest copy.
func expectCopyBesideSuccessor(t *testing.T, restarts uint64) *union {
	u := paidUnion(t, 5, soonAbsent)
	kept := u.loseUnseenStream(1, restarts)
	rogue := u.keepSuccessorEmpty()
	u.deliver(rogue, u.seats[1], &frame.Reminder{Roster: 1, Authenticator: kept})
	if u.run(promised); !u.hasCopy(u.seats[1]) {
		t.Fatal("the last honest copy is erased")
	}
	return u
}

func TestKeptSignatureErasesNoCopyBesideAnEmptySuccessor(t *testing.T) {
	t.Parallel()
	if u := expectCopyBesideSuccessor(t, 3); u.shard(1).empty() {
		t.Fatal("the signature has made it open blank")
	}
}

func TestKeptSignatureFromALongCrashLoopErasesNoCopy(t *testing.T) {
	t.Parallel()
	u := expectCopyBesideSuccessor(t, manyRestarts)
	u.switchOff(0)
	u.expectNoRead()
	u.reseatWithoutRogue()
	u.expectValue(paid)
}

// Seat 1 is being refilled when seat 0, its leader, starts on a backup. Seat 2 has every record, and can be elected.
func TestLeaderThatStartsOnABackupIsForgotten(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	old := u.markedCopy(0)
	u.losePower(0, 2) // so the backup opens no stream that is newer than this
	u.await(promised, "seat 0 leads again", func() bool { return u.view(0).Lead == 0 })
	u.put(theKey, newer)
	u.confirm()
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.await(promised, "seat 1 is being refilled", func() bool { return u.view(1).Offer != nil })
	u.run(patience)
	u.start(u.seats[0], old, 8)
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.Vote) }
	u.await(promised, "seat 2 has given up on its leader", func() bool { return u.view(2).Lead != 0 })
	u.run(time.Second)
	u.intercept = nil
	u.expectValue(newer)
}

// Seat 2 starts on a backup while seat 1 is being refilled, so it is kept. Seat 0 restarts, and cannot join without it.
func TestBackupThatHoldsUpARefillAsksForAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	old := u.markedCopy(2)
	u.put(theKey, newer)
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.await(promised, "seat 1 is being refilled", func() bool { return u.view(1).Offer != nil })
	u.start(u.seats[2], old, 8)
	u.losePower(0, 9)
	u.intercept = nil
	if u.expectNoRead(); !u.needsWaiver(2) {
		t.Fatalf("the shard has stopped, and no status asks for a waiver\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// The rogue leads, and keeps seat 2 one write behind. It has seat 1 give up its log, on seat 2's word. It overlooks that,
// so its own log still shows the two of them serving when it shows seat 2 a signature.
func TestLeadersLogDoesNotVouchForAPeerThatHasGivenUpItsCopy(t *testing.T) {
	t.Parallel()
	for name, parted := range map[string]bool{"the peer says so": false, "the peer is out of reach": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 4, noMoves)
			first, second := u.loseUnseenStream(1, manyRestarts), u.loseUnseenStream(2, manyRestarts)
			rogue := u.rogue(0).signer.Member
			u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
			u.put("unseen", "v")
			u.lose(func(from, to charter.ID, f frame.Frame) bool { return to == rogue && is[*frame.Parcel](f) })
			u.run(2 * time.Second)
			u.deliver(rogue, u.seats[1], &frame.Reminder{Authenticator: first})
			u.await(patience, "seat 1 has given up its log", func() bool { return u.shard(1).empty() })
			if parted {
				u.part(1, 2)
			}
			u.deliver(rogue, u.seats[2], &frame.Reminder{Authenticator: second})
			if u.run(promised); u.shard(1).empty() && u.shard(2).empty() {
				t.Fatal("both honest servers have erased the shard")
			}
		})
	}
}

// Two volumes are not mounted when the firms sign a waiver, and the third server is down. It has an older log than they have.
func TestBestCopyThatReturnsJustAfterAWaiverIsKept(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	behind := u.backup(2)
	u.switchOff(2)
	u.put(theKey, newer)
	u.put("after", "v")
	best := u.backup(1)
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
	u.start(u.seats[1], best, 8)
	u.start(u.seats[2], behind, 8)
	if u.run(promised); u.needsWaiver(1) {
		u.amend(u.newest().Waiver(0, u.seats))
	}
	u.expectValue(newer)
}

// As a seat moves, one stayer loses its disk and the other goes back to a backup. Its status lets a gateway see that the leaver has more.
func TestHolderSaysThatItsLogEndsBeforeTheLastMove(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	old := u.markedCopy(1)
	u.put(theKey, newer)
	leaver := u.drainSeat()
	if behind := u.node(1).Status(0).Behind; behind != nil {
		t.Fatalf("a sound stayer says that it is behind on %v", behind)
	}
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], old, 8)
	if u.run(promised); len(u.node(1).Status(0).Behind) != 1 || len(u.nodes[leaver].Status(0).Kept) != 1 {
		t.Fatalf("the statuses do not show the better copy\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// Seat 1 goes back to a copy, and seat 2 loses its disk. Nobody has shown seat 2 that, so it does not know.
func TestOldDiskIsNotGivenUpOnTheWordOfOnePeerAndAnEmptyOne(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	old := u.backup(1)
	u.put("after the copy", "v")
	u.confirm()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Reminder](f) })
	u.start(u.seats[1], old, 7)
	u.start(u.seats[2], storage.NewMemory(), 8)
	u.keep(promised, "seat 1 keeps its copy", func() bool { return !u.shard(1).empty() })
	if !u.shard(1).shownOld() {
		t.Fatal("its disk is not shown to be old, so the test shows nothing")
	}
}

// A holder asks a server that has not answered only now and then, so two invitations for one shard may never meet.
func TestLeaverThatKeepsItsCopyAnswersOneInvitation(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Holding](f) })
	leaver, disk := u.seats[2], u.backup(2)
	u.switchOff(2)
	u.awaitSettled(func(r charter.Roster) bool { return r.Number == 1 })
	answered := false
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		answered = answered || from == leaver && is[*frame.Progress](f)
		return from != u.seats[1] && is[*frame.Invite](f)
	})
	u.start(leaver, disk, 7)
	if u.await(promised, "the leaver has answered", func() bool { return answered }); !u.hasCopy(leaver) {
		t.Fatal("one invitation has cost the leaver its copy")
	}
}
