package server

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

const absence = 30 * time.Second

// movingUnion is a union with records to fetch, whose seats move after a short absence.
func movingUnion(t *testing.T) (u *union, spare charter.ID) {
	t.Parallel()
	u = bootUnion(t, shortRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	u.put(theKey, truth)
	u.writeMuch()
	return u, u.outside()
}

func (u *union) newest() *charter.Charter { return u.checkers[u.client].Charter() }

// amend has the client spread an amendment, and waits for every running server to know it.
func (u *union) amend(changes ...charter.Change) {
	u.t.Helper()
	amended := chartertest.Amended(u.newest(), changes...)
	u.must(u.session.Learn(amended))
	u.await(promised, "every server knows the amendment", func() bool {
		for _, n := range u.nodes {
			if n.charter().Version() < amended.Version() {
				return false
			}
		}
		return true
	})
}

// expectSeat waits, under a trickle of writes, for a server to hold a seat and be caught up.
func (u *union) expectSeat(seat replica.Seat, id charter.ID) {
	u.t.Helper()
	writes, done := 0, 0
	u.await(absence+promised, fmt.Sprintf("member %d holds seat %d", id, seat), func() bool {
		if u.now%(200*time.Millisecond) == 0 {
			writes++
			u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "meanwhile ", writes), Value: []byte("v")}, promised, func(_ *session.Result, err error) { u.must(err); done++ })
		}
		s := u.nodes[id].byShard[0]
		return s != nil && s.seated && s.seat == seat && s.replica.View().CaughtUp
	})
	u.seats[seat] = id
	u.await(promised, "the writes are done", func() bool { return done == writes })
}

// expectSpare checks that the shard keeps its records with one seat's server stopped.
func (u *union) expectSpare(seat replica.Seat) {
	u.t.Helper()
	id := u.seats[seat]
	disk := u.backup(seat)
	delete(u.nodes, id)
	u.expectTruth()
	u.put("after", "v")
	u.start(id, disk, uint64(u.now))
}

func TestAbsentServersSeatMovesAwayAndBack(t *testing.T) {
	u, spare := movingUnion(t)
	home, disk := u.seats[0], u.backup(0)
	delete(u.nodes, home)
	u.run(absence / 2)
	if u.node(1).charter().Roster(0).Number != 0 {
		t.Fatal("the seat has moved too soon")
	}
	u.expectSeat(0, spare)
	u.expectSpare(1)

	u.run(patience)
	receipt := u.get().Receipt()
	if v, err := evidence.Judge(u.charter, receipt, nil); err != nil || v.Server != spare {
		t.Fatalf("the founding charter is not enough for the successor's receipt: %+v, %v", v, err)
	}

	u.start(home, disk, 2)
	u.expectSeat(0, home)
	u.expectHealth()
	u.await(2*promised, "the stand-in has dropped its log", func() bool { return len(u.nodes[spare].byShard[0].log.Checkpoints) == 1 })
	u.start(spare, u.nodes[spare].Disk.(*storage.Memory).Clone(), 3)
	u.expectHealth()
}

func TestServerTakesAnotherSeatOfTheSameShard(t *testing.T) {
	u, spare := movingUnion(t)
	for _, seat := range []replica.Seat{2, 1} {
		home, disk := u.seats[seat], u.backup(seat)
		delete(u.nodes, home)
		u.expectSeat(seat, spare)
		u.start(home, disk, 2)
		u.expectSeat(seat, home)
	}
	u.expectHealth()
}

func TestExposedServersSeatIsRefilled(t *testing.T) {
	u, spare := movingUnion(t)
	u.lieAt(u.head(0).Position + 1)
	u.expectProof()
	delete(u.nodes, u.seats[0])
	// The proof waives its grant.
	u.start(u.seats[1], u.backup(1), 2)
	u.expectTruth()
	u.expectSeat(0, spare)
	u.expectSpare(2)
	u.expectHealth()
}

// The absent server may hold the only copy of a write, so only the firms can do without it.
func TestShardThatWaitsForAGrantMovesOnlyByAmendment(t *testing.T) {
	u, spare := movingUnion(t)
	delete(u.nodes, u.seats[2])
	u.start(u.seats[1], u.backup(1), 2)
	if u.run(3 * absence); !u.view(1).Waiting || u.node(0).charter().Roster(0).Number != 0 {
		t.Fatalf("the shard has gone on without a grant\n%s", u)
	}
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], spare}))
	u.expectSeat(2, spare)
	u.expectSpare(0)
	u.expectHealth()
}

// A replica goes back to before a move, and meets the server that left, which knows nothing of it.
func TestOldRosterCannotBeRevived(t *testing.T) {
	u, spare := movingUnion(t)
	left, leftDisk, oldDisk, third := u.seats[0], u.backup(0), u.backup(1), u.seats[2]
	delete(u.nodes, left)
	u.expectSeat(0, spare)
	u.put(theKey, "newer")
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, news := f.(*frame.News)
		return news || from == spare || to == spare
	}
	u.start(left, leftDisk, 2)
	u.start(u.seats[1], oldDisk, 2)
	for end := u.now + promised; u.now < end; u.step() {
		if !u.view(1).Waiting || !u.nodes[left].byShard[0].replica.View().Waiting {
			t.Fatalf("member %d has let in a replica of the old roster\n%s", third, u)
		}
	}
	if u.intercept = nil; string(u.get().Value) != "newer" {
		t.Fatal("a write is lost")
	}
}

func TestKeyRotationDrainsTheOldKey(t *testing.T) {
	u, _ := movingUnion(t)
	old, receipt := u.seats[0], u.get().Receipt()
	name := u.charter.Member(old).Name
	u.amend(chartertest.RotateKey(u.newest(), name))
	successor := u.newest().Named(name).ID
	u.keys = append(u.keys, chartertest.KeyOf(u.newest(), successor))
	u.charter = u.newest()
	u.start(successor, storage.NewMemory(), firstBoot)
	u.expectSeat(0, successor)
	u.expectHealth()
	if v, err := evidence.Judge(u.newest(), receipt, nil); err != nil || v.Server != old {
		t.Fatalf("the old key's receipt no longer verifies: %+v, %v", v, err)
	}
}

func TestAccessRules(t *testing.T) {
	u, _ := movingUnion(t)
	u.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: theKey, Read: []string{"*"}}}})
	var refused error
	u.session.Start(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(falsehood)}, promised, func(_ *session.Result, err error) { refused = err })
	if u.run(time.Second); !errors.Is(refused, session.ErrDenied) {
		t.Fatalf("a forbidden write ends with %v", refused)
	}
	u.put("elsewhere", "v")
	u.expectHealth()
}

// An honest client checks the rules itself, and sends nothing that they forbid. This one does not.
func TestServersApplyAccessRulesToAClientThatDoesNot(t *testing.T) {
	u, _ := movingUnion(t)
	other := []string{u.charter.Member(u.charter.Clients()[1]).Name}
	u.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: theKey, Read: other, Write: other}}})
	u.await(promised, "the amendment is enacted", func() bool { return u.view(0).Enacted == 1 })
	var statuses []replica.Status
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if !ok || to != u.client {
			return false
		}
		for _, item := range p.Items {
			if reply, err := replica.ParseReply(item.Entry); err == nil {
				statuses = append(statuses, reply.Status)
			}
		}
		return true
	})
	read := replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}
	write := replica.Request{Op: replica.Delete, Client: u.client, Key: []byte(theKey), Session: 1 << 60, Seq: 1}
	replica.SignWrites(chain.Signer{Member: u.client, Union: u.charter.Union(), Key: u.keys[u.client]}, []*replica.Request{&write})
	u.deliver(u.client, u.seats[0], &frame.Requests{Calls: []frame.Call{{Request: read}, {Request: write}}})
	if u.run(time.Second); !slices.Equal(statuses, []replica.Status{replica.Denied, replica.Denied}) {
		t.Fatalf("a forbidden read and a forbidden write end with %v", statuses)
	}
}

func TestLeaderThatIgnoresAnAmendmentIsDeposed(t *testing.T) {
	u, _ := movingUnion(t)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, news := f.(*frame.News)
		return news && to == u.seats[0]
	}
	u.must(u.session.Learn(chartertest.Amended(u.newest(), charter.Change{Kind: charter.RevokeClient, Name: "c2"})))
	u.await(promised, "the amendment is enacted", func() bool { return u.view(1).Enacted == 1 && u.view(2).Enacted == 1 })
	if u.run(promised); u.view(1).Lead == 0 {
		t.Fatalf("it leads again\n%s", u)
	}
}

func TestLeavingServerHandsOver(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	began := u.now
	u.await(promised, "it has left", u.node(0).Leave)
	if lead := u.view(1).Lead; lead == 0 || lead == replica.NoSeat || u.now-began >= maxLeave {
		t.Fatalf("it left without handing over\n%s", u)
	}
	disk := u.backup(0)
	delete(u.nodes, u.seats[0])
	u.expectTruth()
	u.start(u.seats[0], disk, 2)
	u.expectHealth()
}

func TestAnOldCharterIsNoGroundForSuspicion(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.amend(chartertest.AddClient("newcomer", "f1"))
	u.readOften(1)
	u.startClient(99) // with the founding charter
	audit := dispute.StartAudit(u.session.Disputes(), u.head(0), func() {})
	u.await(patience, "the audit ends", func() bool { return audit.Done })
	if !u.allTrusted() {
		t.Fatalf("somebody is distrusted\n%s", u)
	}
}

// A server may have audited a stream from outside before it takes a seat, and is sent the receipts
// that the last holder left unconfirmed.
func TestSuccessorConfirmsTheReceiptsFromBeforeItCame(t *testing.T) {
	t.Parallel()
	for name, audited := range map[string]bool{"having audited them from outside": true, "having never seen them": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
			spare := u.outside()
			u.switchOff(2)
			u.put(theKey, truth)
			if u.writeMuch(); audited {
				u.deliver(u.seats[0], spare, &frame.Tip{Why: frame.ToRelease, Authenticator: u.head(0)})
			}
			u.expectSeat(2, spare)
			u.confirm()
		})
	}
}

func TestAClosedPortEndsTheWaitForSilence(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[0])
	for seat := replica.Seat(1); seat < replica.NoSeat; seat++ {
		u.deliver(u.seats[0], u.seats[seat], new(frame.Ping))
	}
	u.await(deadAfter/2, "seat 1 leads", func() bool { return u.view(2).Lead == 1 })
	u.expectTruth()
}

func TestShunnedWitnessSuspectsNobodyAndSoonStopsFetching(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention) // or its peers would ask it for releases, and so for an audit
	delete(u.nodes, u.outside())    // so that it keeps its seat
	u.put(theKey, truth)
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
	u.retire(charter.EvictServer, 2)
	u.put(theKey, truth)
	u.node(2).witness.Compare(new(u.head(0)))
	work := func(d time.Duration) {
		for end := u.now + d; u.now < end; u.run(100 * time.Millisecond) {
			u.put(theKey, truth)
			if disputes := u.node(2).disputes; disputes.State(u.seats[0]) != dispute.Trusted || disputes.State(u.seats[1]) != dispute.Trusted {
				t.Fatalf("it suspects an honest server\n%s", u)
			}
		}
	}
	work(8 * patience)
	leader, follower := u.watchSegments(u.seats[0], u.seats[2]), u.watchSegments(u.seats[1], u.seats[2])
	if work(4 * patience); len(*leader)+len(*follower) > 0 {
		t.Errorf("it is still shown segments, from %v and %v", *leader, *follower)
	}
}

func TestSuccessorIsInvitedAsSoonAsAPeerIsExposed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.await(patience, "the chores are done", func() bool { return u.node(1).choresAt > u.now+900*time.Millisecond })
	u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position)))
	u.awaitProof(0, 1)
	u.await(2*TickEvery, "it invites a successor", func() bool { return findSuccessor(u.shard(1).successors, u.outside()) != nil })
}

// The successor has audited more of a stayer's stream than that one's backup holds. The
// other stayer fails once the seat has moved.
func TestSuccessorThatAuditedBeyondABackupTakesItsSnapshot(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	spare := u.outside()
	u.put(theKey, truth)
	u.writeMuch()
	u.put("before the backup", "v")
	backup := u.backup(0)
	u.put("after the backup", "v")
	head := u.head(0)
	u.deliver(u.seats[0], spare, &frame.Tip{Why: frame.ToRelease, Authenticator: head})
	u.await(promised, "the successor has audited the leader", func() bool { return u.nodes[spare].witness.Latest(u.seats[0], 0) != nil })
	u.run(forgotten)

	u.start(u.seats[0], backup, 2)
	u.expectHealth()
	delete(u.nodes, u.seats[2])
	u.intercept = func(_, to charter.ID, f frame.Frame) bool { // it is too soon to catch up
		p, ok := f.(*frame.Parcel)
		return ok && to == spare && slices.ContainsFunc(p.Items, func(i frame.Item) bool { return i.Message != nil && i.Message.Type == replica.Offer })
	}
	u.await(absence+promised, "the successor has joined", func() bool {
		s := u.nodes[spare].byShard[0]
		return s != nil && s.seated && !s.replica.View().Waiting
	})
	delete(u.nodes, u.seats[1])
	u.seats[2], u.intercept = spare, nil
	u.await(promised, "the successor has caught up", func() bool { return u.view(2).CaughtUp })
	u.expectTruth()
}

// An evicted server is sent no feed, and may be switched off at any moment.
func TestEvictedServerActsOnNoForgedMessage(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	audited := u.head(0).Position
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, invites := f.(*frame.Invite); return invites }
	evicted := u.charter.Member(u.seats[2])
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	u.readOften(10)
	request := &replica.Message{Type: replica.JoinRequest, Seat: 2, To: u.stream(2)}
	before := u.head(2).Position
	u.deliver(u.seats[0], u.seats[2], u.forge(0, u.stream(0), audited+20, frame.Item{Entry: request.Append(nil)}))
	if u.step(); u.head(2).Position != before {
		t.Fatal("it has logged a message that it has not replayed")
	}
}

// The witnesses have not verified the leader's last reply when it goes down. One of them restarts, and
// so has no replay, but that does not mean that the reply is lost.
func TestLastReplyOfALeaderThatLostItsSeatIsConfirmedWhenItReturns(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	spare := u.outside()
	u.put(theKey, truth)
	u.confirm()
	leader, before := u.seats[0], u.head(0).Position
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		replied := u.head(0).Position > before && u.view(0).Owed == 0
		return replied && from == leader && u.charter.Member(to).Server
	})
	if reply := u.receipt().Authenticator; u.node(1).witness.Latest(leader, 0).Position >= reply.Position {
		t.Fatal("the reply is verified already")
	}
	disk := u.backup(0)
	delete(u.nodes, leader)
	u.intercept = nil
	u.expectSeat(0, spare)
	u.losePower(1, 5)
	u.run(absence / 2)
	u.start(leader, disk, 6)
	if u.awaitVerdicts(); u.missed() > 0 {
		t.Fatalf("receipts were given up\n%s", u)
	}
}

// Two seats are due to go home. The home server of either may be a rogue that answers, and never gets ready.
func TestSeatDoesNotWaitForAnotherSeatsSuccessor(t *testing.T) {
	for staller := range replica.Seat(2) {
		t.Run(fmt.Sprint(staller), func(t *testing.T) {
			t.Parallel()
			u := bootUnionOf(t, 5, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
			u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
			u.put(theKey, truth)
			home := u.seats
			for seat := range replica.Seat(2) {
				delete(u.nodes, home[seat])
				u.await(absence+promised, "the seat has moved", func() bool { return u.shard(2).roster.Seats[seat] != home[seat] })
				u.expectSeat(seat, u.shard(2).roster.Seats[seat])
			}
			u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
				if p, ok := f.(*frame.Progress); ok && from == home[staller] {
					p.Ready = false
				}
				return false
			}
			u.start(home[staller], storage.NewMemory(), 2)
			u.run(3 * patience)
			u.start(home[1-staller], storage.NewMemory(), 3)
			u.expectSeat(1-staller, home[1-staller])
			u.expectTruth()
		})
	}
}

// The home server of seat 0 comes and goes until its return is put off for minutes. That of seat 1 has left only once.
func TestSeatThatComesAndGoesKeepsNoOtherFromHome(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	home := u.seats
	leave := func(seat replica.Seat) *storage.Memory {
		disk := u.backup(seat)
		delete(u.nodes, home[seat])
		u.await(absence+promised, "the seat has moved", func() bool { return u.shard(2).roster.Seats[seat] != home[seat] })
		u.expectSeat(seat, u.shard(2).roster.Seats[seat])
		return disk
	}
	disk := leave(1)
	for boot := range uint64(3) {
		u.start(home[0], leave(0), 2+boot)
		u.await(10*promised, "seat 0 is home", func() bool { return u.shard(2).roster.Seats[0] == home[0] })
		u.expectSeat(0, home[0])
	}
	u.start(home[0], leave(0), 6)
	u.start(home[1], disk, 2)
	u.expectSeat(1, home[1])
	u.keep(promised, "seat 0 is kept away", func() bool { return u.shard(2).roster.Seats[0] != home[0] })
	u.expectTruth()
}

// A shard loses all three disks, and its operators found it again by mistake, so its stream numbers start again. A backup from before then holds higher ones.
func TestBackupFromBeforeAShardStartedAgainDisplacesNoGoodDisk(t *testing.T) {
	u, spare := movingUnion(t)
	for seed := range uint64(3) {
		u.losePower(1, 2+seed)
		u.run(patience)
	}
	backup := u.backup(2)
	for seat, id := range u.seats {
		u.start(id, u.founderDisk(id), uint64(5+seat))
	}
	u.startClient(8)
	u.put(theKey, newer)
	delete(u.nodes, u.seats[0])
	u.expectSeat(0, spare)

	good := u.stream(1)
	u.loseDisk(2, backup, 9)
	if u.expectValue(newer); u.stream(1) != good {
		t.Fatalf("a good disk was given up\n%s", u)
	}
}

// Seat 2 is rolled back, and the leader then does not hear its pings. No witness can follow the old disk's log, or release it.
func TestRogueCannotKeepAnOldDiskFromBeingGivenUp(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, shortRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	backup := u.backup(2)
	u.put("after the backup", "v")
	u.run(patience)
	u.rogue(0)
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[2] && to == u.seats[0] }
	u.run(patience)
	u.start(u.seats[2], backup, 2)
	u.await(promised, "it has opened blank", func() bool { return u.view(2).Lost })
	u.awaitDropped(2)
}

// Seat 2 is away while the leader answers, and the leader then loses its disk. So seat 2 never sees that stream.
func TestWriteIsConfirmedThoughItsStreamIsLost(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.cutOff(2)
	write := u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)})
	read := u.get()
	u.put(theKey, newer)
	u.run(patience)
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 2)
	u.awaitVerdicts()
	if _, confirmed := u.session.Confirmation(write); !confirmed {
		t.Error("the write is not confirmed")
	}
	if _, confirmed := u.session.Confirmation(read); confirmed {
		t.Error("the read is confirmed, though nothing shows seat 2 that it was recent")
	}
}
