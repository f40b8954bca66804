package server

import (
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
	"quayside.example/ledgerwatch/replica"
)

// Seat 0 shows its two peers different correct runs: of two streams, or of one.

// expectNoSplit writes by way of each of the rogue's processes, and reads by way of the next.
func (u *union) expectNoSplit(processes ...*twin) {
	u.t.Helper()
	var value string
	for i := range 2 * len(processes) {
		value = fmt.Sprint("paid ", i)
		u.face(processes[i%len(processes)], u.client)
		u.put(theKey, value)
		u.face(processes[(i+1)%len(processes)], u.client)
		u.expectValue(value)
	}
	u.switchOff(0)
	u.expectValue(value)
}

func TestDisplacedProcessIsNeverHeardAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.ignoreReminders(0)
	second := u.clone(u.node(0), 100)
	u.face(second, u.seats[1], u.seats[2])
	u.await(promised, "the second process leads", func() bool { v := second.shard().replica.View(); return v.Lead == 0 && v.CaughtUp })
	latest := second
	for seed := range uint64(5) {
		latest = u.clone(latest.Node, 101+seed)
		u.face(latest, u.seats[2])
		u.await(patience, "seat 2 hears the newest", func() bool { return u.shard(2).replica.Hears(0) == latest.shard().replica.Stream() })
	}
	u.face(nil, u.seats[2])
	u.every(time.Second, func() {
		if u.node(0) == nil {
			return
		}
		u.shard(0).logEvent(replica.Rejoin, 2)
		if u.shard(0).logEvent(replica.Tick, 0); u.shard(2).replica.Hears(0) == u.stream(0) {
			t.Fatal("seat 2 hears the first process again")
		}
	})
	u.run(patience)
	u.expectNoSplit(second, nil)
}

func TestTwinsThatAskInOppositeOrdersCannotBothJoin(t *testing.T) {
	t.Parallel()
	for name, sameNumber := range map[string]bool{"under one number": true, "under two": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.ignoreReminders(0)
			a := u.clone(u.node(0), 100)
			u.step()
			b := u.clone(map[bool]*Node{true: u.node(0), false: a.Node}[sameNumber], 101)
			for _, order := range [...][2]*twin{{a, b}, {b, a}, {a, b}} {
				u.face(order[0], u.seats[1])
				u.face(order[1], u.seats[2])
				u.keep(2*patience, "one of the twins waits", func() bool { return a.shard().replica.View().Waiting || b.shard().replica.View().Waiting })
			}
			u.expectNoSplit(a, b)
		})
	}
}

// showBranches has seat 1 verify the first process's log to its end, and seat 2 the twin's.
func (u *union) showBranches(w *twin) {
	u.t.Helper()
	u.await(patience, "each has verified its own branch", func() bool {
		return u.node(1).witness.Latest(u.seats[0], 0).Head() == u.shard(0).log.Head && u.node(2).witness.Latest(u.seats[0], 0).Head() == w.shard().log.Head
	})
}

// swapOnly leaves the two witnesses nothing but their own records to find a fork by.
func (u *union) swapOnly() {
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) || segmentIn(f) != nil }
}

func TestForkIsProvenWithNoHelpFromTheRogue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, second int
		meanwhile     func(*union)
	}{
		"of equal branches":                       {5, 5, func(*union) {}},
		"of a short and a long one":               {1, 3000, func(*union) {}},
		"once it has left memory":                 {3000, 1, func(u *union) { u.run(3 * patience) }},
		"after both witnesses restart":            {5, 9, func(u *union) { u.run(2 * time.Second); u.losePower(1, 8); u.losePower(2, 9) }},
		"after both crash within a tick":          {5, 9, func(u *union) { u.run(TickEvery); u.losePower(1, 8); u.losePower(2, 9) }},
		"after they were parted beyond retention": {5, 9, func(u *union) { u.run(2 * shortRetention) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			w := u.mirror()
			u.part(1, 2)
			u.face(w, u.seats[2])
			u.diverge(w, c.first, c.second)
			u.showBranches(w)
			u.switchOff(0)
			c.meanwhile(u)
			u.swapOnly()
			u.expectProof()
		})
	}
}

func TestForkIsProvenThoughItsWitnessCrashesJustAfterActing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ other, crashes int }{
		"the other branch is shorter": {1, 1}, "it is longer": {50, 1}, "and the witness crashes again and again": {50, 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			w := u.mirror()
			u.part(1, 2)
			u.face(w, u.seats[2])
			u.diverge(w, 0, c.other)
			u.showBranches(w)
			acted := false
			u.observe(func(from, _ charter.ID, f frame.Frame) {
				acted = acted || from == u.seats[1] && carries(f, replica.RoundAck)
			})
			u.diverge(w, 5, 0)
			u.shard(0).logEvent(replica.Reoffer, 1)
			u.await(patience, "seat 1 has acknowledged a round", func() bool { return acted })
			u.switchOff(0)
			for i := range c.crashes {
				u.losePower(1, uint64(8+i))
				u.run(time.Duration(i) * 700 * time.Millisecond)
			}
			u.swapOnly()
			u.expectProof()
		})
	}
}

// Seat 1 skips from its own branch to a checkpoint on seat 2's, so that their newest authenticators agree.
func TestBranchFromBeforeASkipIsCompared(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	loseAll[*frame.Report](u)
	loseAll[*frame.FeedAsk](u)
	loseAll[*frame.Evidence](u)
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.SegmentAsk); ok {
			ask.Reach = 0 // the rogue always offers a skip
		}
	})
	u.face(w, u.seats[2])
	u.diverge(w, 5, 50)
	w.shard().logEvent(replica.Checkpoint, 0)
	u.showBranches(w)
	u.run(time.Second)
	u.face(w, u.seats[1])
	u.diverge(w, 0, 1)
	u.await(patience, "seat 1 has skipped", func() bool { return u.node(1).witness.Latest(u.seats[0], 0).Head() == w.shard().log.Head })
	if u.switchOff(0); u.exposed(0, 1) || u.exposed(0, 2) {
		t.Fatal("the fork is proven already, so the test shows nothing")
	}
	u.swapOnly()
	u.expectProof()
}

// A newcomer has no record that would tell it which branch seat 1 is on. Seat 1's grant must.
func TestNewcomerDoesNotJoinOnASideBranch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		successor bool
		side      int
	}{
		"a wiped replica, on a short one": {false, 1}, "a wiped replica, on a long one": {false, 500},
		"a successor, on a short one": {true, 1}, "a successor, on a long one": {true, 500},
	} {
		t.Run(name, func(t *testing.T) {
			u, spare := movingUnion(t)
			w := u.mirror()
			u.switchOff(2)
			if c.successor {
				u.lose(func(from, to charter.ID, f frame.Frame) bool {
					return (from == spare || to == spare) && is[*frame.Parcel](f)
				})
				u.await(absence+promised, "the seat has moved", func() bool { return u.nodes[spare].byShard[0] != nil })
				u.run(time.Second)
				u.seats[2] = spare
			}
			u.face(w, u.seats[2])
			u.diverge(w, 200, c.side)
			u.await(patience, "seat 1 has verified its branch", func() bool {
				return u.node(1).witness.Latest(u.seats[0], 0).Position > w.shard().log.Head.Position-uint64(c.side)+100
			})
			if u.intercept = nil; !c.successor {
				u.start(u.seats[2], storage.NewMemory(), 8)
			}
			loseAll[*frame.Report](u)
			loseAll[*frame.Evidence](u)
			u.keep(promised/2, "it waits, or holds a proof", func() bool { return u.view(2).Waiting || u.exposed(0, 2) })
			if u.node(2).witness.Latest(u.seats[0], 0) == nil {
				t.Fatal("it has verified nothing of the side branch, so the test shows nothing")
			}
			u.intercept = nil
			u.diverge(w, 0, 500)
			u.expectProof()
			u.expectTruth()
		})
	}
}

// Its certificate would let the other witness skip to a side branch, and then the two grants would pair.
func TestWitnessCertifiesNothingUntilItHasJoined(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.closeSegments(1)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[2] && carries(f, replica.JoinGrant)
	})
	u.start(u.seats[1], storage.NewMemory(), 8)
	certified := false
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		certified = certified || from == u.seats[1] && is[*frame.Certificates](f)
	})
	last := u.closeSegments(2)
	if u.run(2 * shortRetention); !u.view(1).Waiting || u.node(1).witness.Latest(u.seats[0], 0).Position < last || certified {
		t.Fatalf("it must wait, verify the checkpoint, and certify nothing (it did: %t)\n%s", certified, u)
	}
	u.intercept = nil
	u.await(promised, "it certifies that checkpoint", func() bool {
		return slices.ContainsFunc(u.shard(0).certificates.list, func(c evidence.Certificate) bool { return c.Member == u.seats[1] && c.Checkpoint.Position >= last })
	})
}

// leadTwice has the rogue elect both honest replicas in one term, commit another write with each, and stop.
func leadTwice(t *testing.T) *union {
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.part(1, 2)
	reached := u.seats[1]
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
			ping.Leaving = true // so that nobody hands leadership back
		}
		return from == u.client && (to != reached || !is[*frame.Requests](f))
	})
	u.run(2 * pingEvery)
	u.face(w, u.seats[2])
	u.shard(0).logEvent(replica.Transfer, 1)
	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "both lead", func() bool { return u.view(1).Lead == 1 && u.view(2).Lead == 2 })
	u.put("split", "one")
	reached = u.seats[2]
	if u.put("split", "two"); u.view(1).Term != u.view(2).Term || u.shard(1).replica.Committed() == u.shard(2).replica.Committed() {
		t.Fatalf("they must have committed different logs in one term\n%s", u)
	}
	u.switchOff(0)
	u.intercept = nil
	return u
}

func (u *union) expectOneLogGivenUp() {
	u.t.Helper()
	u.expectProof()
	u.await(promised, "they agree", func() bool {
		return u.view(1).CaughtUp && u.view(2).CaughtUp && u.shard(1).replica.Committed() == u.shard(2).replica.Committed()
	})
	if blank := u.stream(1).Number + u.stream(2).Number - 2; blank != 1 {
		u.t.Fatalf("%d blank streams were opened", blank)
	}
	u.expectTruth()
	if !u.do(session.Op{Kind: replica.Get, Key: []byte("split")}).Found {
		u.t.Fatal("both writes are lost")
	}
	if u.awaitVerdicts(); u.session.Missed() == 0 {
		u.t.Fatal("the write that was undone is confirmed")
	}
}

func TestAfterAForkOnlyOneReplicaGivesUpItsLog(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{moment, 300 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("with seat 2's messages late by ", late), func(t *testing.T) {
			t.Parallel()
			u := leadTwice(t)
			healed := u.now
			u.delay(late, func(from, _ charter.ID, f frame.Frame) bool {
				return from == u.seats[2] && is[*frame.Parcel](f) && u.now < healed+3*patience
			})
			u.expectOneLogGivenUp()
		})
	}
	t.Run("though each has stepped down, and follows the other", func(t *testing.T) {
		t.Parallel()
		u := leadTwice(t)
		late := map[charter.ID]func(){}
		u.lose(func(from, to charter.ID, f frame.Frame) bool { // each replays the other, and gets none of its messages
			if p, ok := f.(*frame.Parcel); ok && p.CarriesEntry() && to != u.client {
				late[to] = func() { u.deliver(from, to, f) }
				u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: p.Seal, Items: make([]frame.Item, len(p.Items))})
				return true
			}
			return false
		})
		u.expectProof()
		u.run(time.Second)
		u.shard(1).logEvent(replica.Reoffer, 2)
		u.shard(2).logEvent(replica.Reoffer, 1)
		u.run(5 * moment)
		u.intercept = func(_, _ charter.ID, f frame.Frame) bool { return !is[*frame.Ping](f) }
		for _, seat := range replica.Seat(0).Others() {
			for u.view(seat).Lead == seat {
				u.shard(seat).logEvent(replica.Tick, 0)
			}
			late[u.seats[seat]]()
		}
		if u.view(1).Lead != 2 || u.view(2).Lead != 1 {
			t.Fatalf("they do not follow each other, so the test shows nothing\n%s", u)
		}
		u.run(2 * TickEvery)
		u.intercept = nil
		u.expectOneLogGivenUp()
	})
}

// The firms have evicted the replica that wins the election after a fork, and the other hears of that just after it has voted.
func TestNoLogIsGivenUpForAnEvictedLeader(t *testing.T) {
	t.Parallel()
	u := leadTwice(t)
	loser := replica.NoSeat
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		u.deliver(from, to, f)
		for _, seat := range replica.Seat(0).Others() {
			if v := u.view(seat); loser == replica.NoSeat && v.Lead == seat.Third(0) && v.Vote == v.Lead {
				winner := u.charter.Member(u.seats[v.Lead])
				eviction := chartertest.Amended(u.charter, chartertest.AddServer("fifth", u.charter.FirmName(winner.Firm)), charter.Change{Kind: charter.EvictServer, Name: winner.Name})
				u.deliver(u.client, u.seats[seat], &frame.News{Amendments: eviction.Amendments(0)})
				loser = seat
			}
		}
		return true
	}
	u.await(promised, "one has elected the other", func() bool { return loser != replica.NoSeat })
	u.keep(patience, "the last copy is kept", func() bool { return u.view(loser).Last > 0 })
}

// switchOffOutsider leaves nobody that a seat could move to.
func (u *union) switchOffOutsider() { delete(u.nodes, u.outside()) }

func TestForkOfOldHistoryIsProvenAfterItsWitnessesWereWiped(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	past := u.receipt().Authenticator.Position
	u.closeSegments(3)
	u.loseDisk(1, storage.NewMemory(), 3)
	u.loseDisk(2, storage.NewMemory(), 4)
	u.lieAt(past)
	u.expectProof()
}

func TestForkOfOldHistoryIsProvenFromTheRecordAlone(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	past := u.receipt().Authenticator.Position
	u.closeSegments(3)
	u.run(forgotten)
	fork := u.invent(0, past)
	u.switchOff(0)
	u.losePower(1, 9)
	u.node(1).witness.Compare(&fork)
	u.expectProof()
}

// Seat 0 signs for ever more streams, so that its witnesses would have to forget the real one.
func TestInventedStreamsCrowdOutNoHistory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	old := u.receipt().Authenticator
	u.losePower(0, 7)
	u.expectHealth()
	u.run(forgotten)
	u.ignoreReminders(0)
	for number := range uint64(1200) {
		if u.deliver(u.seats[0], u.seats[1], u.forge(0, madeUp(10+number), 100, frame.Item{})); number%5 == 0 {
			u.step()
		}
	}
	u.expectTruth()
	fork := u.forge(0, old.Stream.ID(), old.Position, frame.Item{Entry: []byte("another history")})
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: fork.Seal.Authenticator(0)})
	u.expectProof()
}
