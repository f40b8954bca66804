package replica_test

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// skipMark has a rogue in seat 0 commit the move of seat 2 with seat 1, and the write after it with the
// leaver alone. Seat 1 learns that the move is committed, and is sent nothing more.
func (a *arena) skipMark() {
	rogue, stayer := a.Servers[0], a.Servers[1]
	rogue.Vacate(2)
	a.pass(0, 1)
	late := a.Take(between(1, 0))
	a.Replies = nil
	rogue.Serve(a.Put(a.key, "new"))
	a.pass(0, 2)
	a.Deliver(a.Take(between(2, 0))[1])
	a.Deliver(late[0])
	a.Flight = nil
	rogue.LogEvent(replica.Tick, 0)
	a.pass(0, 1)
	a.Flight = nil
	if len(a.Replies) != 1 || stayer.Vacating() == nil || stayer.View().Last >= a.Replies[0].Index {
		a.t.Fatalf("the stayer should have the move and lack the acknowledged write: %+v", stayer.View())
	}
}

// certify has both stayers certify the committed move of seat 2. All three adopt the new roster, and the
// successor starts on an empty disk.
func (a *arena) certify() (leaver *replicatest.Server) {
	if !a.Servers[0].Marked() || !a.Servers[1].Marked() || a.Servers[0].Mark() != a.Servers[1].Mark() {
		a.t.Fatal("the stayers have not committed one mark")
	}
	move := *a.Servers[1].Vacating()
	move.Mark = a.Servers[1].Mark()
	moved, err := a.Charter().Moved(chartertest.Approved(a.Charter(), move))
	if err != nil {
		a.t.Fatal(err)
	}
	a.Learn(moved)
	for _, s := range a.Servers {
		s.Adopt()
	}
	leaver, a.Flight = a.Servers[2], nil
	a.Logs = append(a.Logs, leaver.Log)
	a.Start(2)
	return leaver
}

// A rogue stayer keeps a copy from before the move, and could start the successor on that side branch.
func TestLogWithoutTheMarkTakesNoPartAfterTheMove(t *testing.T) {
	a := newArena(t)
	branch := a.Servers[0].Clone()
	a.Servers[0].Vacate(2)
	a.run()
	a.certify()
	branch.Adopt()
	a.Flight = nil
	if branch.Restart(); !branch.View().Outside || len(a.Flight) > 0 {
		t.Fatalf("the side branch takes part: %+v", branch.View())
	}
}

// Were the move certified without the mark, the rogue could pretend a loss, and the write would leave with the leaver.
func TestMoveWithoutItsMarkLosesNoWrite(t *testing.T) {
	a := newArena(t)
	if a.skipMark(); a.Servers[1].Marked() {
		t.Fatal("the stayer would certify the move")
	}
	a.Servers[0].RestartFrom(replicatest.Log{})
	a.run()
	a.certify()
	a.run()
	a.reads("new")
}

// The rogue gives the successor its grant, with a floor, and nothing else.
func TestMarkedMoveWedgesNobody(t *testing.T) {
	a := newArena(t)
	a.skipMark()
	a.run()
	a.certify()
	for range 2 {
		for _, e := range a.Take(func(e replicatest.Envelope) bool { return e.Message.Type.Joins() }) {
			a.Deliver(e)
		}
	}
	a.run(0)
	a.reads("new", 0)
}

// The rogue keeps the certificate back and pretends a loss, so as to vote for the leaver under the old roster.
func TestLeaverCannotLeadOnceTheMarkIsCommitted(t *testing.T) {
	a := newArena(t)
	rogue, leaver := a.Servers[0], a.Servers[2]
	rogue.Vacate(2)
	if a.run(); !a.Servers[1].Marked() || leaver.View().Last >= a.Servers[1].View().Commit {
		t.Fatal("the mark is not committed, or the leaver was sent it")
	}
	rogue.RestartFrom(replicatest.Log{})
	for _, e := range a.Take(func(e replicatest.Envelope) bool { return e.Message.Type.Joins() }) {
		a.Deliver(e)
	}
	a.pass(1, 0)
	leaver.LogEvent(replica.Depose, 0)
	if a.run(1); rogue.View().Waiting || leaver.View().Lead == 2 {
		t.Fatalf("the leaver leads, or the rogue has not joined:\n%+v\n%+v", leaver.View(), rogue.View())
	}
}

// A successor is blank and has lost nothing, so it does not count as a second loss.
func TestSuccessorAndOneWipedStayerNeedNoWaiver(t *testing.T) {
	for wiped := range replica.Seat(2) {
		a := newArena(t)
		a.Servers[0].Vacate(2)
		a.run()
		a.certify()
		a.Servers[wiped].RestartFrom(replicatest.Log{})
		a.run()
		for _, s := range a.Servers {
			if !s.View().CaughtUp {
				t.Fatalf("with seat %d wiped, %s has not caught up: %+v", wiped, s.Name(), s.View())
			}
		}
		a.reads("old")
	}
}

func TestWaiverEndsTheWaitAfterTwoLosses(t *testing.T) {
	a := newArena(t)
	a.Servers[0].RestartFrom(replicatest.Log{})
	a.Servers[1].RestartFrom(replicatest.Log{})
	a.run()
	for _, s := range a.Servers[:2] {
		if v := s.View(); !v.Waiting || !v.Lost || !v.Peers[1-s.Seat].Lost {
			t.Fatalf("%s should wait, and know why: %+v", s.Name(), v)
		}
	}
	a.Learn(chartertest.Amended(a.Charter(), a.Charter().Waiver(a.ID, a.Charter().Seats(a.ID))))
	for _, s := range a.Servers {
		s.Adopt()
	}
	a.run()
	a.reads("old")
}

// A server's numbers outlast its seat. If it began again at 1, its own old requests would seem to be newer.
func TestReturningHolderCarriesOnItsNumbers(t *testing.T) {
	a := newArena(t)
	a.Servers[2].Restart()
	old := a.Flight[0]
	a.run()
	a.Servers[0].Vacate(2)
	a.run()
	holder := a.certify()
	a.run()
	a.Servers[a.Servers[0].View().Lead].VacateFor(2, holder.Member)
	a.run()
	a.certify()
	a.Servers[2], a.Flight = holder, nil
	if holder.Adopt(); !holder.View().Outside {
		t.Fatal("it takes part with the log that it had when it left")
	}
	again := &replica.Input{Kind: replica.KindOpen, Stream: chain.StreamID{Number: 1}, Edition: new(holder.Edition())}
	if _, err := holder.Clone().Step(a.State, again); !errors.Is(err, replica.ErrOutOfTurn) {
		t.Fatalf("it may begin again at 1: %v", err)
	}
	if a.Deliver(old); a.Servers[old.Message.Seat].Hears(2) == old.Stream {
		t.Fatal("a request from before it left is heard")
	}
	holder.OpenBlank(false)
	if a.run(); !holder.View().CaughtUp {
		t.Fatalf("it has not come back: %+v", holder.View())
	}
	a.reads("old")
}
