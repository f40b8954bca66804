package server

import (
	"fmt"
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
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Attacks on amendments and on the moving of seats.

func (u *union) retire(kind charter.Kind, seat replica.Seat) {
	u.t.Helper()
	u.amend(charter.Change{Kind: kind, Name: u.charter.Member(u.seats[seat]).Name})
}

// A leader that could certify a move by itself would keep one back, and later show
// it to some members as the rival of the move that replaces it.
func TestConsentAloneMovesNoSeat(t *testing.T) {
	u, spare := movingUnion(t)
	var move *charter.Move
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool {
		consent, ok := f.(*frame.Consent)
		if ok {
			move = new(consent.Move)
		}
		return ok
	}
	delete(u.nodes, u.seats[2])
	u.await(absence+promised, "the follower consents", func() bool { return move != nil })
	for _, purpose := range []keys.Purpose{keys.ForConsent, keys.ForMoved} {
		move.Signatures[0] = u.node(0).signer.Sign(purpose, move.Digest())
		u.askApproval(spare, move)
		approved := *move
		approved.Approver, approved.Approval = move.Leaver(), u.keys[move.Leaver()].Sign(keys.ForMoved, u.charter.Union(), move.Digest())
		u.deliver(u.seats[0], spare, &frame.News{Moves: []charter.Move{*move, approved}})
	}
	if u.run(patience); u.nodes[spare].charter().Roster(0).Number != 0 {
		t.Fatal("a seat has moved that the follower never committed")
	}
}

// The leader has the move committed, and lets the follower see no commit beyond it.
func TestStayerCertifiesNoMoveWithoutItsMark(t *testing.T) {
	u, spare := movingUnion(t)
	u.switchOff(2)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		r := u.shard(1).replica
		if consent, ok := f.(*frame.Consent); ok && !r.Marked() && consent.Move.Mark != (wire.Hash{}) {
			t.Fatal("the follower has certified the move")
		}
		return r.Vacating() != nil && is[*frame.Parcel](f)
	})
	u.await(absence+promised, "the follower has committed the move", func() bool { return u.shard(1).replica.Vacating() != nil })
	u.keep(promised/2, "the mark is not committed, and no seat has moved", func() bool {
		return !u.shard(1).replica.Marked() && u.node(0).charter().Roster(0).Number == 0
	})
	u.intercept = nil
	u.expectSeat(2, spare)
	u.expectSpare(0)
}

// Two stayers may each take the other for the leader, and must not pass a consent back and forth.
func TestFollowerAnswersNoConsent(t *testing.T) {
	u, _ := movingUnion(t)
	var sent []*frame.Consent
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool {
		consent, ok := f.(*frame.Consent)
		if ok {
			sent = append(sent, consent)
		}
		return ok
	}
	delete(u.nodes, u.seats[2])
	u.await(absence+promised, "the follower consents", func() bool { return len(sent) > 0 })
	const echoes = 20
	for range echoes {
		u.deliver(u.seats[0], u.seats[1], sent[0])
	}
	if u.step(); len(sent) > echoes {
		t.Errorf("the follower has sent %d consents", len(sent))
	}
}

func TestColludersCannotMoveASeatForEver(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	c, honest := u.charter, [...]charter.ID{u.outside(), u.seats[2]}
	news := new(frame.News)
	for i := range charter.MaxMoves + 1 {
		move := chartertest.Move(c, 0, 2, honest[i%2])
		news.Moves = append(news.Moves, move)
		c, _ = c.Moved(move)
	}
	if u.node(2).disputes.Learn(news) == nil || u.node(2).charter().Roster(0).Number != charter.MaxMoves {
		t.Fatal("an honest server keeps every move")
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectHealth()
}

// Two stayers can give members different lineages of rosters. That is a limit, but it convicts nobody.
func TestRivalMovesFrameNobody(t *testing.T) {
	u, spare := movingUnion(t)
	u.amend(chartertest.AddServer("rival", u.charter.FirmName(u.charter.Member(spare).Firm)))
	c := u.newest()
	delete(u.nodes, u.seats[2])
	u.deliver(u.seats[0], spare, &frame.News{Moves: []charter.Move{chartertest.Move(c, 0, 2, spare)}})
	rival, answers := chartertest.Moved(c, 0, 2, c.Named("rival").ID), 0
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == spare {
			if answer, ok := e.Item.(*evidence.Answer); ok && answer.Segment != nil {
				if _, err := answer.Segment.Convict(chain.NewChecker(chartertest.Moved(rival, 0, 2, spare))); err == nil {
					t.Error("the successor's log convicts it under the rival lineage")
				}
				answers++
			}
		}
		return false
	}
	u.expectSeat(2, spare)
	dispute.StartAudit(u.session.Disputes(), u.head(2), func() {})
	u.await(promised, "the successor has shown its log", func() bool { return answers > 0 })
}

func TestServerOnARivalLineIsNotSuspectedForGood(t *testing.T) {
	u, spare := movingUnion(t)
	u.amend(chartertest.AddServer("rival", u.charter.FirmName(u.charter.Member(spare).Firm)))
	c := u.newest()
	delete(u.nodes, u.seats[2])
	u.deliver(u.seats[0], spare, &frame.News{Moves: []charter.Move{chartertest.Move(c, 0, 2, c.Named("rival").ID)}})
	u.must(u.session.Learn(chartertest.Moved(c, 0, 2, spare)))
	read := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: u.client, Key: []byte(theKey)}}}
	u.session.Disputes().Ask(&evidence.Challenge{Accused: spare, Send: &evidence.SendDemand{Entry: read.Append(nil), Values: [][]byte{nil}}}, func(*evidence.Answer, evidence.Outcome) {})
	if u.run(4 * patience); u.session.Disputes().State(spare) != dispute.Trusted || u.node(1).disputes.State(spare) != dispute.Trusted {
		t.Fatal("it is suspected over a shard that it has never held")
	}
}

// Colluders can go on moving seats on a lineage that a waiver has superseded.
func TestRivalLinesDoNotHideTheMovesAfterAWaiver(t *testing.T) {
	u, spare := movingUnion(t)
	u.amend(chartertest.AddServer("rival", u.charter.FirmName(u.charter.Member(spare).Firm)))
	old := u.newest()
	u.amend(old.Waiver(0, u.seats))
	u.expectTruth()
	u.run(patience)
	u.deliver(u.seats[0], u.seats[1], &frame.News{Moves: []charter.Move{chartertest.Move(old, 0, 2, spare)}})
	for i := range 4 {
		old = chartertest.Moved(old, 0, 2, [...]charter.ID{old.Named("rival").ID, u.seats[2]}[i%2])
	}
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, news := f.(*frame.News)
		return news && from == u.client
	}
	u.must(u.session.Learn(old))
	delete(u.nodes, u.seats[2])
	u.expectSeat(2, spare)
	u.await(promised, "the client knows of the move", func() bool { return u.newest().Seats(0)[2] == spare })
}

func (u *union) invitation(seat int) *frame.Invite {
	return &frame.Invite{Seat: seat, Leads: true, Index: 1 << 40, Root: wire.Sum([]byte(falsehood))}
}

// Such a fetch would fill the disk, or never end and leave no room for real ones.
func TestOneReplicaCannotHaveAServerFetchRecords(t *testing.T) {
	u, spare := movingUnion(t)
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if _, asks := f.(*frame.SnapshotAsk); asks && from == spare {
			t.Fatal("it fetches on the word of one")
		}
		return false
	}
	u.everyMoment = func() { u.deliver(u.seats[0], spare, u.invitation(2)) }
	u.run(patience)
}

func TestLeaverCannotDivertItsSuccessor(t *testing.T) {
	u, spare := movingUnion(t)
	rogue := u.invitation(2)
	delete(u.nodes, u.seats[2])
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, invites := f.(*frame.Invite)
		if invites { // the rogue always has the last word
			rogue.Seat = int(u.now/time.Second) % charter.Seats
			u.deliver(from, to, f)
			u.deliver(u.seats[2], to, rogue)
		}
		return invites
	}
	u.expectSeat(2, spare)
}

func TestLeaverCannotKeepItsSeatByLeading(t *testing.T) {
	u, spare := movingUnion(t)
	rogue := u.seats[0]
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, progress := f.(*frame.Progress)
		return progress && to == rogue
	}
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(rogue).Firm)), charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(rogue).Name})
	u.expectSeat(0, spare)
}

// The successor tells only the leaver that it is ready. So the leaver passes the lead on, and is handed it back.
func TestSuccessorCannotForceElectionAfterElection(t *testing.T) {
	u, leaver := movingUnion(t)
	rogue := u.seats[0] // once it has lost its seat, that is due to come home to it
	u.switchOff(0)
	u.expectSeat(0, leaver)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Progress); ok {
			p.Ready = to == leaver
		}
		return false
	}
	u.start(rogue, storage.NewMemory(), uint64(u.now))
	u.run(time.Minute)
	before := u.shard(1).replica.Term()
	u.run(time.Minute)
	if terms := u.shard(1).replica.Term() - before; terms > 4 {
		t.Fatalf("there were %d elections in a minute", terms)
	}
}

func TestSuccessorCannotKeepAShardShort(t *testing.T) {
	t.Parallel()
	for name, answers := range map[string]func(u *union, to charter.ID, p *frame.Progress) bool{
		"by being ready for one replica only": func(u *union, to charter.ID, p *frame.Progress) bool {
			p.Ready = to == u.seats[1]
			return true
		},
		"by falling silent now and then": func(u *union, _ charter.ID, p *frame.Progress) bool {
			p.Ready = false
			return u.now%(2*time.Minute) > 7*time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			u, rogue := movingUnion(t)
			u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
			u.charter = u.newest()
			fifth := u.charter.Named("fifth").ID
			u.keys = append(u.keys, chartertest.KeyOf(u.charter, fifth))
			u.start(fifth, storage.NewMemory(), firstBoot)
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				switch f := f.(type) {
				case *frame.Progress:
					return from == rogue && !answers(u, to, f)
				case *frame.SnapshotAsk: // the honest one needs a while
					return from == fifth && u.now%time.Minute < 50*time.Second
				}
				return false
			}
			delete(u.nodes, u.seats[2])
			u.await(12*time.Minute, "the next in line has the seat", func() bool { return u.node(0).charter().Seats(0)[2] == fifth })
		})
	}
}

// A successor that hears only one of the stayers may be cut off from the other, or that
// one may be passing it over to get a friend. Only a shunned seat is worth that risk.
func TestSuccessorThatOneStayerCannotReachIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, evicted := range map[string]bool{"for an evicted seat": true, "not yet for an absent one": false} {
		t.Run(name, func(t *testing.T) {
			u, _ := movingUnion(t)
			u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
			u.charter = u.newest()
			fifth := u.charter.Named("fifth").ID
			u.keys = append(u.keys, chartertest.KeyOf(u.charter, fifth))
			u.start(fifth, storage.NewMemory(), firstBoot)
			if delete(u.nodes, u.seats[2]); evicted {
				u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(u.seats[2]).Name})
			}
			first := u.newest().Successors(0, 2)[0]
			u.intercept = func(from, to charter.ID, _ frame.Frame) bool {
				return from == first && to == u.seats[1] || from == u.seats[1] && to == first
			}
			u.run(absence + promised)
			if moved := u.node(0).charter().Seats(0)[2] != u.seats[2]; moved != evicted {
				t.Fatalf("the seat has moved: %t\n%s", moved, u)
			}
		})
	}
}

// It tells each stayer in turn that the other does not invite it. The next in line then says so truly.
func TestSuccessorCannotKeepAShunnedSeatEmptyByPlayingTheStayersOff(t *testing.T) {
	u, _ := movingUnion(t)
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
	u.charter = u.newest()
	fifth := u.charter.Named("fifth").ID
	u.keys = append(u.keys, chartertest.KeyOf(u.charter, fifth))
	u.start(fifth, storage.NewMemory(), firstBoot)
	delete(u.nodes, u.seats[2])
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(u.seats[2]).Name})
	line, start := u.newest().Successors(0, 2), u.now
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Progress); ok && from == line[0] {
			minute := (u.now - start) / time.Minute % 4
			p.Ready, p.Unseconded = false, minute%2 == 0 && to == u.seats[minute/2]
		}
		return false
	}
	u.await(12*time.Minute, "the next in line has the seat", func() bool { return u.node(0).charter().Seats(0)[2] == line[1] })
}

func TestBusyClientHearsOfAnAmendmentFromItsWitnesses(t *testing.T) {
	u, _ := movingUnion(t)
	u.expectTruth()
	amended := chartertest.Amended(u.newest(), chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)))
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, status := f.(*frame.Status); return status }
	u.must(u.node(0).disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	for i := 0; i < 3*int(patience/time.Second); i++ {
		u.expectTruth()
		u.run(time.Second)
	}
	if u.newest().Version() != amended.Version() {
		t.Fatal("the client still has the old charter")
	}
}

// Such a waiver looks harmless to the firms that are asked to sign it.
func TestWaiverThatReordersSeatsLosesNothing(t *testing.T) {
	u, _ := movingUnion(t)
	u.seats = [...]charter.ID{u.seats[1], u.seats[2], u.seats[0]}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectHealth()
	u.expectSpare(0)
}

// Under load a follower never has all of its log committed, and looks as if it were catching up.
func TestBusyLeaderCannotIgnoreAnAmendment(t *testing.T) {
	u, _ := movingUnion(t)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, news := f.(*frame.News)
		return news && to == u.seats[0]
	}
	u.everyMoment = func() {
		u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "busy ", u.now), Value: []byte("v")}, time.Second, func(*session.Result, error) {})
	}
	u.run(time.Second)
	u.must(u.session.Learn(chartertest.Amended(u.newest(), charter.Change{Kind: charter.RevokeClient, Name: "c2"})))
	u.await(3*patience, "the amendment is enacted", func() bool { return u.view(1).Enacted == 1 && u.view(2).Enacted == 1 })
}

func TestRevokedClientCannotAudit(t *testing.T) {
	u, _ := movingUnion(t)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	revoked, checker := u.charter.Named("c2").ID, u.node(0).Checker
	ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0)}}
	ch.Sign(chain.Signer{Member: revoked, Union: u.charter.Union(), Key: u.keys[revoked]})
	encoded, _ := frame.Encode(checker, &frame.Evidence{Item: ch})
	if _, err := frame.Decode(checker, revoked, u.seats[0], encoded); err == nil {
		t.Fatal("it can still learn the shard's keys")
	}
}

// A former holder's firm may take another seat, and so be one of its witnesses.
func TestFormerHoldersReplyIsNotAccepted(t *testing.T) {
	u, spare := movingUnion(t)
	rogue, former := u.seats[0], u.node(0)
	delete(u.nodes, rogue)
	u.expectSeat(0, spare)
	u.expectTruth()
	u.run(shortRetention)
	u.seats[0], u.nodes[rogue] = rogue, former
	u.everyMoment = func() { former.lastTick, former.outbox = u.now, outbox{} }
	if got := u.lieAt(30, accomplice); got != truth {
		t.Fatalf("the client read %q", got)
	}
}

func TestFormerHolderCannotCrowdOutItsSuccessor(t *testing.T) {
	u, spare := movingUnion(t)
	rogue := u.seats[0]
	var streams []*frame.Parcel
	for seed := range uint64(3) {
		u.start(rogue, u.backup(0), 2+seed)
		u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
		u.writeMuch()
		u.readOften(100)
		streams = append(streams, &frame.Parcel{Feeds: []frame.Feed{{Number: u.stream(0).Number}}, Seal: &chain.Parcel{Incarnation: u.node(0).incarnation}})
	}
	u.everyMoment = func() {
		for _, p := range streams {
			u.deliver(rogue, u.seats[1], p)
			u.node(1).peer(rogue) // as if they shared another shard
		}
	}
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(rogue).Firm)), charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(rogue).Name})
	u.expectSeat(0, spare)
	delete(u.nodes, rogue)
	u.run(patience)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if ch := challengeIn(f); (ch != nil && ch.Accused == spare || is[*frame.SegmentAsk](f)) && from == u.seats[1] && to == spare {
			t.Fatal("the witness cannot follow the successor's feed")
		}
		return false
	}
	u.readOften(10)
}

// Two of a shard's servers are drained. The one whose turn comes second takes no part in
// the other's move, and gives no ground for suspicion.
func TestLeaverCannotKeepItsSeatByStallingAnothersMove(t *testing.T) {
	u, spare := movingUnion(t)
	rogue := u.seats[2]
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		_, consent := f.(*frame.Consent)
		return consent && from == rogue
	}
	var changes []charter.Change
	for _, id := range []charter.ID{u.seats[1], rogue} {
		m := u.charter.Member(id)
		changes = append(changes, chartertest.AddServer(m.Name+"b", u.charter.FirmName(m.Firm)), charter.Change{Kind: charter.DrainServer, Name: m.Name})
	}
	u.amend(changes...)
	u.await(22*time.Minute, "its seat has moved", func() bool { return u.node(0).charter().Seats(0)[2] == spare })
}

// The leader stays and answers, so nothing else sends the client for news.
func TestFormerWitnessCannotKeepAClientFromItsSuccessor(t *testing.T) {
	u, spare := movingUnion(t)
	rogue := u.seats[2]
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(rogue).Firm)), charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(rogue).Name})
	u.run(10 * time.Second)
	u.await(promised, "the seat has moved", func() bool { return u.node(0).charter().Seats(0)[2] == spare })
	u.run(10 * time.Second)
	u.startClient(99) // with the founding charter
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if r, ok := f.(*frame.Report); ok && to == rogue {
			u.deliver(rogue, from, &frame.Verdicts{Salt: r.Salt, Verdicts: make([]frame.Verdict, len(r.Streams))})
		}
		return from == u.client && to == rogue
	}
	u.readOften(3)
	if u.newest().Seats(0)[2] != spare {
		t.Fatal("the client takes the word of a server that has left")
	}
}

// Two seats are due. The successor of one tells only its holder that it is ready, so each holder yields, and takes the other for fit.
func TestSuccessorCannotHaveTwoLeaversPassTheLeadToAndFro(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	rogue := u.charter.Successors(0, 0)[0]
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Progress); ok && from == rogue {
			p.Ready = to == u.seats[0]
		}
	})
	for _, id := range u.seats[:2] {
		u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(id).Name})
	}
	if u.run(15 * time.Minute); u.view(2).Term > 20 {
		t.Fatalf("there were %d elections", u.view(2).Term)
	}
}
