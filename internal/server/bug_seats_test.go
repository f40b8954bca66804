package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Restarts, lost disks, moves and amendments that lose a write, give a wrong answer, or stop a shard.

// seatsPaid is a value that can be searched for on a disk.
const seatsPaid = "f2 pays f3 EUR 100"

func seatsSoonAbsent(d *charter.Draft) {
	d.Limits.Absence, d.Limits.Grace = charter.Duration(absence), charter.Duration(24*time.Hour)
}

// seatsUnion runs every server of so many firms. theKey holds seatsPaid, which is confirmed and under a root.
func seatsUnion(t *testing.T, firms int, edits ...func(*charter.Draft)) *union {
	u := bootUnionOf(t, firms, longRetention, firstSeeds, edits...)
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	u.put(theKey, seatsPaid)
	u.writeMuch()
	u.confirm()
	return u
}

// seatsCopies returns the running servers whose disks have a value.
func seatsCopies(u *union, value string) (ids []charter.ID) {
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

// seatsExpectNoOtherAnswer lets a read of theKey be refused, but not be wrong.
func seatsExpectNoOtherAnswer(u *union, want string) {
	u.t.Helper()
	if r, err := u.try(readOfTheKey); err == nil && string(r.Value) != want {
		u.t.Errorf("the client reads %q (found: %t) as of revision %d, after it was told that %q is saved", r.Value, r.Found, r.Index, want)
	}
}

func seatsExpectACopy(u *union, value string) {
	u.t.Helper()
	if len(seatsCopies(u, value)) == 0 {
		u.t.Errorf("no server has the confirmed value %q any more", value)
	}
}

// seatsAwaitSettled waits until some seats have moved, and all three holders have caught up.
func seatsAwaitSettled(u *union, moved func(charter.Roster) bool) {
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

func seatsNaming(u *union, kind charter.Kind, ids ...charter.ID) (changes []charter.Change) {
	for _, id := range ids {
		changes = append(changes, charter.Change{Kind: kind, Name: u.charter.Member(id).Name})
	}
	return changes
}

// Both servers that stay lose their disks as the seat moves. The one that leaves is sound, and had every record.
func TestBugLeaverDeletesTheLastCopy(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 5, seatsSoonAbsent)
	leaver := u.seats[2]
	u.amend(seatsNaming(u, charter.DrainServer, leaver)...)
	u.await(promised, "the seat has moved", func() bool { return !u.nodes[leaver].byShard[0].seated })
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(promised)
	u.amend(u.newest().Waiver(0, u.seats)) // it names the leaver
	u.expectValue(seatsPaid)
}

// A waiver names three servers, and not the roster that it is meant to replace. No disk is lost.
func TestBugLateWaiverErasesAShardWhoseSeatsHaveMoved(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 7, seatsSoonAbsent)
	before := u.seats
	u.amend(seatsNaming(u, charter.DrainServer, before[:]...)...)
	waiver := u.newest().Waiver(0, before) // proposed now, and signed while the seats move
	seatsAwaitSettled(u, func(r charter.Roster) bool { return r.Number == 3 })
	u.expectValue(seatsPaid)
	u.amend(waiver)
	u.run(promised)
	seatsExpectNoOtherAnswer(u, seatsPaid)
	seatsExpectACopy(u, seatsPaid)
}

// Seat 1 is being refilled when the firms evict the other two, which stops the shard. They reseat it as the guide says.
func TestBugWaiverAfterAnEvictionErasesTheShard(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 6, seatsSoonAbsent)
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[1], storage.NewMemory(), 7)
	u.await(promised, "it has joined", func() bool { return !u.view(1).Waiting })
	u.amend(seatsNaming(u, charter.EvictServer, u.seats[0], u.seats[2])...)
	spares := u.newest().Outside(0)
	u.seats[0], u.seats[2] = spares[0], spares[1]
	u.amend(u.newest().Waiver(0, u.seats))
	u.intercept = nil
	u.run(promised)
	seatsExpectNoOtherAnswer(u, seatsPaid)
	seatsExpectACopy(u, seatsPaid)
}

// Each honest server has once restarted while the other was out of reach, and then lost its disk and been refilled.
// The rogue has kept one signature of each. Long afterwards it shows both at once, and goes.
func TestBugOldSignaturesMakeBothHonestServersEraseTheShard(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	var kept []chain.Authenticator
	for _, seat := range replica.Seat(0).Others() {
		u.cutOff(seat) // the rogue only listens
		u.losePower(seat, 7)
		u.run(patience)
		kept = append(kept, u.head(seat))
		u.intercept = nil
		u.loseDisk(seat, storage.NewMemory(), 8)
		u.run(2 * promised)
	}
	u.put(theKey, seatsPaid)
	u.confirm()
	u.run(patience)
	u.rogue(0)
	for _, signed := range kept {
		u.deliver(u.seats[0], signed.Stream.Server, &frame.Reminder{Authenticator: signed})
	}
	u.switchOff(0)
	u.run(promised)
	seatsExpectACopy(u, seatsPaid)
}

// Seat 2 is back from an absence, and still fetching. Seat 0 loses its disk, and seat 1 goes back to a recent copy.
func TestBugOldDiskIsGivenUpForAnOlderOne(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 4, noMoves)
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
	u := seatsUnion(t, 7, seatsSoonAbsent)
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

// seatsRestart is a planned restart, after which one peer's grant is enough.
func seatsRestart(u *union, seat, peer replica.Seat) {
	u.t.Helper()
	u.shard(seat).logEvent(replica.Farewell, peer)
	u.shard(seat).logEvent(replica.Checkpoint, 0)
	u.step()
	u.losePower(seat, uint64(u.now))
	u.await(patience, "it has joined", func() bool { return !u.view(seat).Waiting })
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
	u.await(patience, "seat 1 has certified a checkpoint", func() bool {
		return slices.ContainsFunc(w.shard().certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > 3000 })
	})
	seatsRestart(u, 1, 0)
	u.twins = nil
	u.part(0, 1)
	u.shard(0).logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })

	u.concealFork()
	u.part(0, 1)
	if u.put(theKey, "confirmed"); !u.confirms() {
		u.expectRecovery()
		return
	}

	mayStand := false // so that no term begins before its time
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return carries(f, replica.PreVote) && !(mayStand && from == u.seats[0])
	})
	seatsRestart(u, 2, 1)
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

// The three servers of a shard are down in turn, two of them with a dead disk. Each seat moves, and the shard is whole
// again before the next fault. They return in turn. The last has kept its disk, and with it the others' old stream numbers.
func TestBugReturningServerMakesBothPeersEraseTheShard(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 7, seatsSoonAbsent)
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
		seatsAwaitSettled(u, func(r charter.Roster) bool { return r.Seats[seat] != home[seat] })
		u.expectValue(seatsPaid)
	}
	for seat := range replica.Seat(2) {
		u.start(home[seat], disks[seat], 3)
		seatsAwaitSettled(u, func(r charter.Roster) bool { return r.Seats[seat] == home[seat] })
		u.expectValue(seatsPaid)
	}
	u.start(home[2], disks[2], 3)
	u.await(promised, "the last seat is home", func() bool { return u.shard(0).roster.Seats == home })
	u.seats = home
	if u.run(promised); !u.servesWithin(promised, readOfTheKey) {
		t.Errorf("the shard has stopped, and its replicas have logs of %d, %d and %d entries", u.view(0).Last, u.view(1).Last, u.view(2).Last)
		u.amend(u.newest().Waiver(0, home)) // as status asks
	}
	u.expectValue(seatsPaid)
}

// Seat 1 crashes as a seat moves. Seat 0 then goes back to a copy from after that, so only the successor, which has
// no records, can show it to be old. Seat 1 returns with every record, and does not count as having any.
func TestBugOneOldDiskHangsAShardAfterAMove(t *testing.T) {
	t.Parallel()
	u := seatsUnion(t, 5, seatsSoonAbsent)
	u.amend(seatsNaming(u, charter.DrainServer, u.seats[2])...)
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
