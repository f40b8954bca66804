package server

import (
	"bytes"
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

// One honest disk goes back, and a rogue follower says that its own has too. So no fork can be proven.
// It brings the next result itself, and signs its acknowledgement anew in the stream that had the write.
func TestAFollowersOldStreamHidesNoLoss(t *testing.T) {
	u, forged := waryUnion(t), 0
	old := u.shard(1).stream()
	u.goBackUnseen(false, func() { u.put(theKey, newer) })
	u.asAnotherClient(u.writeMuch)
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 })
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		relayed, ok := f.(*frame.Relayed)
		if !ok {
			return to == u.client && is[*frame.Parcel](f)
		} else if from != old.Server || relayed.Receipt.Ack.Authenticator.Stream.Server != from {
			return true
		}
		ack := *relayed.Receipt.Ack
		ack.Authenticator.Stream, forged = old, forged+1
		relayed.Receipt.Ack = u.signAnew(&ack, func(*replica.Message) {})
		return false
	})
	if u.expectGoneBack(); forged == 0 {
		t.Fatal("the rogue has brought no result")
	}
}

// The rogue leader signs the write far ahead in its stream. Its follower's disk goes back, and the rogue goes on
// from an earlier position. It never reaches the write's again, so no two of its signatures contradict each other.
func TestALeadersEarlierPositionHidesNoLoss(t *testing.T) {
	for name, restarts := range map[string]bool{"the client runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			u := waryUnion(t)
			w := u.mirror()
			u.confirm()
			u.twins = nil
			u.cutOff(2)
			old := u.backup(1)
			u.pad(4000)
			u.put(theKey, newer)
			u.nodes[u.seats[0]], u.intercept = w.Node, nil
			u.start(u.seats[1], old, 9)
			if u.asAnotherClient(func() { u.run(patience); u.writeOften("other", 8) }); restarts {
				u.restartWaryClient(10)
			}
			u.expectGoneBack()
		})
	}
}

// As before, but the rogue also keeps back a call that began before the write. It answers that once others
// have lifted the other branch's revision above the write's, so that this result would take the write's place as the highest.
func TestAnOlderCallsResultHidesNoLoss(t *testing.T) {
	u := waryUnion(t)
	w := u.mirror()
	u.confirm()
	u.twins = nil
	u.cutOff(2)
	old := u.backup(1)
	u.pad(4000)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && isCall(f) })
	ended := false
	u.session.Start(session.Op{Kind: replica.Get, Key: []byte("other")}, promised/2, func(*session.Result, error) { ended = true })
	u.step()
	u.intercept = nil
	u.cutOff(2)
	if u.put(theKey, newer); ended {
		t.Fatal("the test needs a call that outlasts the write")
	}
	u.nodes[u.seats[0]], u.intercept = w.Node, nil
	u.start(u.seats[1], old, 9)
	u.asAnotherClient(func() { u.run(patience); u.writeOften("other", 8) })
	u.await(promised, "the older call has ended", func() bool { return ended })
	u.expectGoneBack()
}

// The reply to a write is held up until the disks that had it have gone back, and the client has seen the shard get further without it.
func TestALateResultOfALostBranchIsNotAccepted(t *testing.T) {
	t.Parallel()
	t.Run("no rogue", func(t *testing.T) {
		u := waryUnion(t)
		u.expectLateWriteKept(func(write func()) { u.goBackUnseen(false, write) })
	})
	t.Run("the leader has signed it far ahead", func(t *testing.T) {
		u := waryUnion(t)
		w := u.mirror()
		u.confirm()
		u.twins = nil
		u.expectLateWriteKept(func(write func()) {
			u.cutOff(2)
			old := u.backup(1)
			u.pad(4000)
			write()
			u.nodes[u.seats[0]], u.intercept = w.Node, nil
			u.start(u.seats[1], old, 9)
		})
	})
}

// expectLateWriteKept has the shard lose a write whose reply is on its way. Once the client is told of that write, it must be there.
func (u *union) expectLateWriteKept(loseIt func(write func())) {
	put := session.Op{Kind: replica.Put, Key: []byte("a late write"), Value: []byte(newer)}
	var late *frame.Parcel
	var told *session.Result
	loseIt(func() {
		u.lose(func(_, to charter.ID, f frame.Frame) bool {
			if p, ok := f.(*frame.Parcel); ok && to == u.client && len(p.Items) > 0 {
				late = p
			}
			return to == u.client
		})
		u.session.Start(put, promised, func(r *session.Result, _ error) { told = r })
		u.await(patience, "it is answered", func() bool { return late != nil })
	})
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		encoded, _ := frame.Encode(u.checkers[from], f)
		return from == u.client && bytes.Contains(encoded, put.Key)
	})
	u.asAnotherClient(func() { u.run(patience); u.writeOften("other", 8) })
	u.get()
	u.deliver(u.seats[0], u.client, late)
	u.run(time.Second)
	u.intercept = nil
	u.await(promised, "the client is told of its write", func() bool { return told != nil })
	if got := u.do(session.Op{Kind: replica.Get, Key: put.Key}); got.Revision != told.Index {
		u.t.Fatalf("the client was told of a write at revision %d, and reads revision %d", told.Index, got.Revision)
	}
}

func TestAShardIsNamedWhileNoTwoHoldersKnowAPoint(t *testing.T) {
	u := waryUnion(t)
	u.restartAllSeats()
	u.sayOfPoints(frame.Forgotten, u.seats[0], u.seats[1])
	if _, err := u.try(readOfTheKey); err == nil || len(u.session.Undecided()) != 1 {
		t.Fatalf("the client names %v, and is told: %v", u.session.Undecided(), err)
	}
	u.intercept = nil
	if u.expectTruth(); u.session.Undecided() != nil {
		t.Fatal("the shard is still named")
	}
}

// The client reaches only seat 0. The rogue in seat 1 learns the ID of its ask, and has a client of its own firm ask about another point under that.
func TestAnotherFirmsAskTakesNoStatementFromAClient(t *testing.T) {
	u := waryUnion(t)
	u.restartAllSeats()
	u.reachOnly(0)
	u.sayOfPoints(frame.Forgotten, u.seats[1])
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.PointAsk); ok && from == u.client && to == u.seats[0] && ask.Detour {
			u.deliver(u.clientOf(1), to, &frame.PointAsk{ID: ask.ID, Point: replica.ShortPoint{Index: 1}, Detour: true})
		}
	})
	u.expectTruth()
}

// A statement is signed at the cost of the firm that passes the ask on.
func TestAFloodOfAsksHasFewStatementsSigned(t *testing.T) {
	u, statements := waryUnion(t), 0
	u.restartAllSeats()
	u.reachOnly(0)
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if is[*frame.PointStatement](f) && from == u.seats[2] {
			statements++
		}
	})
	for id := range uint64(4 * maxDetours) {
		if u.deliver(u.clientOf(1), u.seats[0], &frame.PointAsk{ID: id, Point: replica.ShortPoint{Index: 1}, Detour: true}); id%128 == 0 {
			u.step()
		}
	}
	if u.run(3 * moment); statements > maxDetours {
		t.Fatalf("one firm has had a peer sign %d statements within a second", statements)
	}
	u.expectTruth()
}

// The rogue hands over a single row just before each of the honest peer's answers, which then begins with one that has been passed.
func TestARogueThatSendsOneRowSpoilsNoAnswerOfAnother(t *testing.T) {
	u, answers := waryUnion(t), 0
	for range 3 {
		u.writeMuch()
	}
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		prints, ok := f.(*frame.Prints)
		if ok && from == u.seats[1] && len(prints.Rows) > 0 {
			answers++
			u.deliver(u.seats[0], to, &frame.Prints{Rows: prints.Rows[:1]})
		}
		return ok && from == u.seats[0]
	})
	u.loseDisk(2, storage.NewMemory(), 9)
	u.await(promised, "it has the prints", func() bool { return u.view(2).CaughtUp && !u.shard(2).lacksPrints() })
	if answers != 1 {
		t.Fatalf("it took %d answers of the honest peer, each of which had all", answers)
	}
}

// Only the acknowledgement says which waiver a result comes after. A follower that brings the result can sign one that names an earlier roster.
func TestAFollowerCannotPutAResultBeforeAWaiver(t *testing.T) {
	u, forged := waryUnion(t), 0
	u.amend(u.newest().Waiver(0, u.seats))
	u.asAnotherClient(func() { u.put(theKey, truth); u.confirm() })
	u.goBackUnseen(false, func() {
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			if relayed, ok := f.(*frame.Relayed); ok && relayed.Receipt.Ack.Authenticator.Stream.Server == from && forged == 0 {
				relayed.Receipt.Ack, forged = u.signAnew(relayed.Receipt.Ack, func(m *replica.Message) { m.Roster = 0 }), 1
			}
			return to == u.client && is[*frame.Parcel](f)
		})
		u.put(theKey, newer)
	})
	if u.expectGoneBack(); forged == 0 {
		t.Fatal("the rogue has brought no result")
	}
}

// A replica that has left a fork's lost branch must not vouch for it.
func TestNoPrintOfALostBranchIsKept(t *testing.T) {
	t.Parallel()
	u := forkedTrades(t, func(*union) {})
	lost, _ := u.shard(1).replica.CommittedAt(u.shard(1).replica.Committed().Root())
	u.await(promised, "seat 1 denies its old point", func() bool { return u.shard(1).findPoint(lost.Short()) == frame.Misses })
	kept := u.shard(2).replica.Committed().Short()
	u.await(promised, "it has the other's", func() bool { return u.shard(1).findPoint(kept) == frame.Passes })
	if lost.Index == 0 || u.shard(1).findPoint(lost.Short()) != frame.Misses {
		t.Fatalf("it has not lost the point at %d", lost.Index)
	}
}

// A recordingSpool keeps every record.
type recordingSpool struct{ records [][]byte }

func (s *recordingSpool) Keep(record []byte) uint64 {
	s.records = append(s.records, slices.Clone(record))
	return uint64(len(s.records))
}
func (*recordingSpool) Done(uint64)   {}
func (*recordingSpool) Failing() bool { return false }

// The client has only the receipt when it is confirmed. A proof then excuses the write, unless the client knows it for confirmed.
func TestAWriteThatIsConfirmedAfterARestartBindsAShardThatHadAWaiver(t *testing.T) {
	u, spool := waryUnion(t), new(recordingSpool)
	u.amend(u.newest().Waiver(0, u.seats))
	u.put(theKey, truth)
	u.confirm()
	var own *session.Session
	u.goBackAfterAProof(func() {
		u.session.Spool = spool
		u.put(theKey, newer)
		u.restartWaryClient(10)
		for ticket, record := range spool.records {
			u.session.Recover(record, uint64(ticket))
		}
		u.confirm()
		own = u.session
		u.startClient(11) // for the reads that set the fork up, which would be confirmed too
	})
	u.awaitProof(0, 1)
	u.session, u.checkers[u.client] = own, own.Checker
	own.Disputes().Accuse(u.node(1).disputes.Proof(u.seats[0]).(evidence.Proof))
	u.expectGoneBack()
}
